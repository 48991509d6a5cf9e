package labeljoin.learning.learner.sample;

import com.fasterxml.jackson.annotation.JsonInclude;
import labeljoin.core.join.StoppedPayments;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;

/**
 * One prediction with its current examples. Bit k of a mask is window k.
 *
 * @param servedScore the record's score
 * @param emittedMask not 0
 * @param reversedMask windows whose label was 1 while it was the newest, and is 0 now
 * @param firstWatchedStage the first stage in which a reversal would have been seen; above 0 for a
 *     prediction that arrived with its history
 * @param flaggedImportance the factor on its inclusion probability if it is flagged
 * @param negativeImportance the same if its label is 0
 * @param firstSourceNumber 1 + the source index of its shortest window with label 1; 0 without one,
 *     and in a row of release 0.3.0
 * @param retainedScore see {@link TrainingSample#retainScore}; 0 without one
 * @param revisedToFraud whether a revision has given label 1 to an example that had been emitted
 */
public record SampledRow(
    long eventTime,
    long idHash,
    byte[] record,
    float servedScore,
    int emittedMask,
    int fraudMask,
    int declinedMask,
    int reversedMask,
    int firstWatchedStage,
    float flaggedImportance,
    float negativeImportance,
    int firstSourceNumber,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) float retainedScore,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean revisedToFraud) {
  SampledRow withRetainedScore(float score) {
    return new SampledRow(
        eventTime,
        idHash,
        record,
        servedScore,
        emittedMask,
        fraudMask,
        declinedMask,
        reversedMask,
        firstWatchedStage,
        flaggedImportance,
        negativeImportance,
        firstSourceNumber,
        score,
        revisedToFraud);
  }

  SampledRow withImportances(double flagged, double negative) {
    return new SampledRow(
        eventTime,
        idHash,
        record,
        servedScore,
        emittedMask,
        fraudMask,
        declinedMask,
        reversedMask,
        firstWatchedStage,
        (float) flagged,
        (float) negative,
        firstSourceNumber,
        retainedScore,
        revisedToFraud);
  }

  /** Returns this row with {@code fraud} as the label of every emitted window. */
  SampledRow withLabel(boolean fraud) {
    return new SampledRow(
        eventTime,
        idHash,
        record,
        servedScore,
        emittedMask,
        fraud ? emittedMask : 0,
        0,
        0,
        firstWatchedStage,
        flaggedImportance,
        negativeImportance,
        firstSourceNumber,
        retainedScore,
        revisedToFraud);
  }

  /** Returns this row as stopped in every emitted window. */
  SampledRow withoutLabel() {
    return new SampledRow(
        eventTime,
        idHash,
        record,
        servedScore,
        emittedMask,
        0,
        emittedMask,
        0,
        firstWatchedStage,
        flaggedImportance,
        negativeImportance,
        0,
        retainedScore,
        revisedToFraud);
  }

  /** Returns the record's decision, packed by {@link Decisions}. */
  public float getDecision() {
    return PredictionRecord.readDecision(record);
  }

  /** Returns the number of payments that this one stands for, if a policy explored it; else 1. */
  public double getInversePropensity() {
    return StoppedPayments.getInversePropensity(getDecision());
  }

  /** Returns whether the row was declined, and no explored payment stands for it (rule 15). */
  public boolean isUnmeasured() {
    return isDeclined() && !Decisions.isRandomDecline(getDecision());
  }

  /** Returns the index of the longest emitted window, whose example supersedes the others. */
  public int getStage() {
    return 31 - Integer.numberOfLeadingZeros(emittedMask);
  }

  public boolean isFraud() {
    return (fraudMask >> getStage() & 1) != 0;
  }

  public boolean isDeclined() {
    return (declinedMask >> getStage() & 1) != 0;
  }

  /** Returns whether any window has or had label 1. */
  boolean isFlagged() {
    return (fraudMask | reversedMask) != 0;
  }

  public boolean isEmitted(int windowIndex) {
    return (emittedMask >> windowIndex & 1) != 0;
  }

  /** Returns the label that training used while {@code windowIndex} was the row's stage. */
  public boolean wasFraudAt(int windowIndex) {
    return windowIndex == getStage()
        ? isFraud()
        : ((fraudMask | reversedMask) >> windowIndex & 1) != 0;
  }

  /**
   * Returns a uniform number in [0, 1) that is below 2^-s exactly if the join's sample of shift s
   * has the row.
   */
  double getPriority() {
    return (Long.reverse(idHash) >>> 11) * 0x1p-53;
  }
}
