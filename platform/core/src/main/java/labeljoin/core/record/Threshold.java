package labeljoin.core.record;

/** The lowest score that a {@link Policy} declines. */
public record Threshold(float score) {
  public static final Threshold NONE = new Threshold(Policy.NO_THRESHOLD);

  public boolean isReachedBy(float paymentScore) {
    return paymentScore >= score;
  }
}
