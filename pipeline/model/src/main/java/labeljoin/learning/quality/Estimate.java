package labeljoin.learning.quality;

/** A point estimate with its 95% interval. */
public record Estimate(double estimate, double low, double high) {
  Estimate multiply(double factor) {
    return new Estimate(estimate * factor, low * factor, high * factor);
  }

  Estimate clamp(double min, double max) {
    return new Estimate(
        Math.clamp(estimate, min, max), Math.clamp(low, min, max), Math.clamp(high, min, max));
  }

  /**
   * Moves the upper limit to where a logarithmic scale puts it, at most twice as far. That suits a
   * figure whose standard error grows with its value.
   */
  Estimate skewUpward() {
    double margin = high - estimate;
    double skewed = estimate > 0 ? estimate * StrictMath.expm1(margin / estimate) : margin;
    return new Estimate(estimate, low, estimate + Math.min(2 * margin, skewed));
  }

  /** Returns this estimate with an interval that also contains that of {@code other}. */
  Estimate extendInterval(Estimate other) {
    return new Estimate(estimate, Math.min(low, other.low), Math.max(high, other.high));
  }
}
