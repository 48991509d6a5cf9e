package labeljoin.learning.learner.sample;

import java.util.function.Predicate;
import labeljoin.core.join.Outcome;
import org.jspecify.annotations.Nullable;

/** Converts a prediction's outcomes, by window index, to bit masks. */
public final class OutcomeMasks {
  private OutcomeMasks() {}

  static int getEmittedMask(@Nullable Outcome[] outcomes) {
    return computeMask(outcomes, outcome -> true);
  }

  /** Returns the index of the longest emitted window, or -1 if none is emitted. */
  public static int getStage(@Nullable Outcome[] outcomes) {
    return 31 - Integer.numberOfLeadingZeros(getEmittedMask(outcomes));
  }

  static int getFraudMask(@Nullable Outcome[] outcomes) {
    return computeMask(outcomes, Outcome::isObservedFraud);
  }

  public static int getDeclinedMask(@Nullable Outcome[] outcomes) {
    return computeMask(outcomes, outcome -> outcome.weight() == 0);
  }

  /** Returns whether the longest emitted window shows the payment as stopped. */
  public static boolean isStopped(@Nullable Outcome[] outcomes) {
    return (getDeclinedMask(outcomes) & Integer.highestOneBit(getEmittedMask(outcomes))) != 0;
  }

  /** Returns the observed label of the longest emitted window, or 0 if there is none. */
  public static int getNewestLabel(@Nullable Outcome[] outcomes) {
    return Integer.bitCount(
        getFraudMask(outcomes) & Integer.highestOneBit(getEmittedMask(outcomes)));
  }

  /** Like {@link #getNewestLabel}, with the label of a stopped payment too. */
  public static int getReportedLabel(@Nullable Outcome[] outcomes) {
    return Integer.bitCount(
        computeMask(outcomes, outcome -> outcome.label() == 1)
            & Integer.highestOneBit(getEmittedMask(outcomes)));
  }

  private static int computeMask(@Nullable Outcome[] outcomes, Predicate<Outcome> condition) {
    int mask = 0;
    for (int windowIndex = 0; windowIndex < outcomes.length; windowIndex++) {
      Outcome outcome = outcomes[windowIndex];
      if (outcome != null && condition.test(outcome)) {
        mask |= 1 << windowIndex;
      }
    }
    return mask;
  }
}
