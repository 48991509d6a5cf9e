package labeljoin.core.join;

import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * The net change of one prediction's examples between two cuts. {@code (eventTime, idHash, record)}
 * orders changes independently of the partitioning.
 *
 * <p>Unlike an example, an outcome has weight 0 also if another label has overridden a {@code
 * declined}, and keeps the label that applies.
 *
 * @param sampleWeight 1 if the prediction had ever had a fraud label by the later cut, otherwise
 *     2^sampleShift
 * @param record the encoded {@link PredictionRecord} at the later cut. It has no decision if the
 *     prediction's records differ in {@code approve_probability}
 * @param previousRecord the record at the earlier cut if it differs, otherwise null
 * @param before by window index: the example at the earlier cut, or null if it had not been emitted
 * @param after by window index: the example at the later cut, or null if it has not been emitted
 */
public record TrainingChange(
    long idHash,
    long eventTime,
    int sampleWeight,
    byte[] record,
    byte @Nullable [] previousRecord,
    @Nullable Outcome[] before,
    @Nullable Outcome[] after) {
  /**
   * Returns the change that removes an erased prediction from the samples. It has no record, and
   * {@code after} is as of the cut before the erasure. Only the manifests' counts use its outcomes.
   */
  public static TrainingChange createErasure(
      long idHash, long eventTime, @Nullable Outcome[] before, @Nullable Outcome[] after) {
    return new TrainingChange(idHash, eventTime, 0, new byte[0], null, before, after);
  }

  /** Returns this change with weight 0 in each outcome whose record's decision is a decline. */
  public TrainingChange applyDecision() {
    return new TrainingChange(
        idHash,
        eventTime,
        sampleWeight,
        record,
        previousRecord,
        applyDecision(before, previousRecord == null ? record : previousRecord),
        applyDecision(after, record));
  }

  private static @Nullable Outcome[] applyDecision(@Nullable Outcome[] outcomes, byte[] record) {
    if (!StoppedPayments.isStopped(PredictionRecord.readDecision(record), false)) {
      return outcomes;
    }
    @Nullable Outcome[] stopped = outcomes.clone();
    for (int window = 0; window < outcomes.length; window++) {
      Outcome outcome = outcomes[window];
      stopped[window] = outcome == null ? null : outcome.withoutWeight();
    }
    return stopped;
  }

  public boolean isErasure() {
    return sampleWeight == 0;
  }
}
