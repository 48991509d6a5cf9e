package labeljoin.learning.report;

import java.util.List;
import labeljoin.core.config.Times;
import labeljoin.core.model.Model;
import org.jspecify.annotations.Nullable;

/**
 * Selects a quality report. Times are {@code [fromTime, toTime)}.
 *
 * @param subjects not empty
 * @param by a feature or {@code merchant_id}; null for no segments
 */
public record QualityQuery(
    long fromTime,
    long toTime,
    List<Subject> subjects,
    List<Double> declineRates,
    @Nullable String by,
    @Nullable String amountFeature) {
  /** The name of the logged scores. */
  public static final String SERVED = "served";

  /**
   * The scores to evaluate.
   *
   * @param model null for the logged scores
   * @param trainedUntil the latest payment that it can have learned from, or {@link Times#NONE}
   * @param imported if true, {@code trainedUntil} is only the time by which the cluster had the
   *     model
   * @param derivesFeatures whether the model's own tables fill in the merchant features that a
   *     record lacks. Those tables have the record's own label, and are too new for it
   */
  public record Subject(
      String name,
      @Nullable Model model,
      long trainedUntil,
      boolean imported,
      boolean derivesFeatures) {
    public static final Subject LOGGED = new Subject(SERVED, null, Times.NONE, false);

    public Subject(String name, @Nullable Model model, long trainedUntil, boolean imported) {
      this(name, model, trainedUntil, imported, false);
    }
  }
}
