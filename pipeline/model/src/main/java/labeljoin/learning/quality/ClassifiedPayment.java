package labeljoin.learning.quality;

/**
 * A payment with its indexes in a {@link ClassifiedSample}.
 *
 * @param newCategory the index of its new category, or {@link NewCategories#NONE}
 * @param signs a random bit for each replicate; empty unless it has had a fraud label
 */
record ClassifiedPayment(
    Payment payment, int bucket, int delayClass, int newCategory, long[] signs) {
  /**
   * Variances come from a linearised wild bootstrap. Each fraud has a random sign in each
   * replicate, which moves its own term and, through the delay curves, those of all younger frauds.
   * The variance of any sum is the mean square of its <b>deviations</b>.
   */
  static final int REPLICATE_COUNT = 2 * Long.SIZE;

  /** Adds {@code factor} times its sign to each replicate of {@code deviations}. */
  void addSigns(double factor, double[] deviations) {
    for (int replicate = 0; factor != 0 && replicate < REPLICATE_COUNT; replicate++) {
      deviations[replicate] += factor * (2 * (signs[replicate / Long.SIZE] >>> replicate & 1) - 1);
    }
  }

  static void addDeviations(double factor, double[] source, double[] target) {
    for (int replicate = 0; factor != 0 && replicate < REPLICATE_COUNT; replicate++) {
      target[replicate] += factor * source[replicate];
    }
  }
}
