package labeljoin.core.model;

/**
 * The fraud rate of the approved payments by the label counts alone, with a nominal 95% interval.
 * The interval spans every plausible cause of a change, and assumes that the delay prior is about
 * right.
 *
 * @param priorShare the share of the estimate that rests on {@code training.delay_prior}
 */
public record RateInterval(double estimate, double low, double high, double priorShare) {}
