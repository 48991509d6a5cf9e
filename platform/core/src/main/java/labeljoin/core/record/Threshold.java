package labeljoin.core.record;

/**
 * Where a {@link Policy} begins to decline.
 *
 * @param sparedTieShare the share of the payments with exactly {@code score} that count as below it
 */
public record Threshold(float score, float sparedTieShare) {
  public static final Threshold NONE = new Threshold(Policy.NO_THRESHOLD, 0);

  /** Returns the share of the payments with {@code paymentScore} that reach this threshold. */
  public double getReachingShare(float paymentScore) {
    return paymentScore == score ? 1 - sparedTieShare : paymentScore > score ? 1 : 0;
  }
}
