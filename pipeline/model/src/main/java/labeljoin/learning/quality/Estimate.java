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

  /** Returns this estimate with an interval that also contains that of {@code other}. */
  Estimate extendInterval(Estimate other) {
    return new Estimate(estimate, Math.min(low, other.low), Math.max(high, other.high));
  }
}
