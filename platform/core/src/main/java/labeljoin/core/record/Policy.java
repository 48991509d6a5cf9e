package labeljoin.core.record;

import org.jspecify.annotations.Nullable;

/**
 * The rule that turns a score into a decision (rule 15).
 *
 * @param threshold the lowest score that is declined. With a {@code declineRate} it applies to the
 *     versions that have none of their own
 * @param declineRate the share of payments to decline, or 0 for a fixed threshold
 * @param exploreShare the probability of approval from the threshold on
 */
public record Policy(
    float threshold, double declineRate, float exploreShare, @Nullable ExploreLimit exploreLimit) {
  public static final float DEFAULT_EXPLORE_SHARE = 0.05f;

  /** The threshold that no score reaches. */
  public static final float NO_THRESHOLD = Float.POSITIVE_INFINITY;

  private static final long DRAW_SALT = 0x6578_706C_6F72_6521L;

  /** A payment whose numeric feature is above {@code maxValue} is never explored. */
  public record ExploreLimit(int featureIndex, double maxValue) {
    boolean isExceededBy(PredictionRecord record) {
      return featureIndex < record.getFeatureCount()
          && record.isPresent(featureIndex)
          && record.getNumber(featureIndex)
              > (record.getType(featureIndex) == FeatureType.FLOAT32 ? (float) maxValue : maxValue);
    }
  }

  /** Returns the hasher of the draws, which are independent of partitions and training samples. */
  public static IdHasher createDrawHasher(long idHashKey) {
    return new IdHasher(idHashKey ^ DRAW_SALT);
  }

  public boolean hasDeclineRate() {
    return declineRate > 0;
  }

  public Policy withThreshold(Threshold newThreshold) {
    return new Policy(newThreshold.score(), declineRate, exploreShare, exploreLimit);
  }

  /** Returns the probability with which {@code record} is approved if it reaches the threshold. */
  public float getExploreProbability(PredictionRecord record) {
    return exploreLimit != null && exploreLimit.isExceededBy(record) ? 0 : exploreShare;
  }

  /** Returns the decision on the scored {@code record}, packed by {@link Decisions}. */
  public float decidePayment(PredictionRecord record, IdHasher drawHasher) {
    if (record.score < threshold) {
      return Decisions.pack(true, 1);
    }
    long hash = drawHasher.hash(record.requestId, 0, record.requestIdLength);
    float probability = getExploreProbability(record);
    return Decisions.pack((hash >>> 11) * 0x1p-53 < probability, probability);
  }
}
