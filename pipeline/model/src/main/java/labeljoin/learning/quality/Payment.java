package labeljoin.learning.quality;

import labeljoin.core.join.StoppedPayments;
import labeljoin.core.record.Decisions;
import org.jspecify.annotations.Nullable;

/**
 * One sampled payment.
 *
 * @param ageMillis how long its labels have had to arrive
 * @param weight the inverse of its probability of being sampled
 * @param decision packed by {@link Decisions}
 * @param stopped whether it was labelled {@code declined}, or its chance of approval is unknown
 * @param labelChangeAges the ascending ages at which its label became 1, then 0, and so on
 * @param scores by model; needed only within the period
 * @param featureCodes by feature, from {@link #encodeNumber} or {@link #encodeString}
 * @param amount not negative
 * @param segmentValue see {@link QualityReport.Segment}
 */
public record Payment(
    long ageMillis,
    double weight,
    float decision,
    boolean stopped,
    long[] labelChangeAges,
    float[] scores,
    short[] featureCodes,
    double amount,
    @Nullable Object segmentValue) {
  /** The code of a missing value, which is below that of every number. */
  public static final short MISSING_CODE = Short.MIN_VALUE;

  private static final double MIN_PROBABILITY = 1e-7;

  /** Returns the upper 16 bits of {@code value} as a float, in a form that keeps their order. */
  public static short encodeNumber(double value) {
    int bits = Float.floatToIntBits((float) value) >> 16;
    return (short) (bits < 0 ? bits ^ Short.MAX_VALUE : bits);
  }

  public static short encodeString(String value) {
    return (short) ((value.hashCode() * 0x9E3779B9) >>> 16);
  }

  public Payment withWeight(double newWeight) {
    return new Payment(
        ageMillis,
        newWeight,
        decision,
        stopped,
        labelChangeAges,
        scores,
        featureCodes,
        amount,
        segmentValue);
  }

  /** Returns whether its label counts, and has been 1. A declined one counts through others. */
  boolean hasHadFraudLabel() {
    return labelChangeAges.length > 0 && labelChangeAges[0] <= ageMillis && isObserved();
  }

  /** Returns whether its label counts, and is 1. */
  boolean isReportedFraud() {
    return isFraudAt(ageMillis) && isObserved();
  }

  boolean isFraudAt(long age) {
    int changeCount = 0;
    while (changeCount < labelChangeAges.length && labelChangeAges[changeCount] <= age) {
      changeCount++;
    }
    return changeCount % 2 == 1;
  }

  boolean isObserved() {
    return !StoppedPayments.isStopped(decision, stopped);
  }

  /** Returns whether a draw approved it, whatever the caller then did. */
  boolean isExplored() {
    return decision > 0 && decision < 1;
  }

  /** Returns whether its policy gave it an {@code approve_probability} below 1. */
  boolean mayBeDeclined() {
    return Decisions.isPresent(decision) && Decisions.getApproveProbability(decision) < 1;
  }

  /** Implements rule 15. */
  boolean isMeasured() {
    return isObserved() || Decisions.isRandomDecline(decision);
  }

  /** Returns {@code score} within the range in which its logit is finite. */
  static double clampScore(double score) {
    return Math.clamp(score, MIN_PROBABILITY, 1 - MIN_PROBABILITY);
  }

  static double computeLogit(double score) {
    double probability = clampScore(score);
    return StrictMath.log(probability / (1 - probability));
  }
}
