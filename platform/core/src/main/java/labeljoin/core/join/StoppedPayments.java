package labeljoin.core.join;

import labeljoin.core.record.Decisions;

/**
 * Defines which outcomes were observed (rule 15). A payment is <i>stopped</i> if its decision is a
 * decline, or if any source has labelled it {@code declined}. Its other labels then count for
 * nothing, since only some stopped payments get one, and which ones depends on their outcome.
 */
public final class StoppedPayments {
  private StoppedPayments() {}

  /**
   * {@code decision} is packed by {@link Decisions}. The join resolves {@code hasDeclinedLabel}.
   */
  public static boolean isStopped(float decision, boolean hasDeclinedLabel) {
    return hasDeclinedLabel || (Decisions.isPresent(decision) && !Decisions.isApproval(decision));
  }

  /** Returns the number of payments that an observed one with {@code decision} stands for. */
  public static double getInversePropensity(float decision) {
    return Decisions.isApproval(decision) ? 1 / Decisions.getApproveProbability(decision) : 1;
  }
}
