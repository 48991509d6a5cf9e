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
   * @param logged whether they are the logged ones. Those come from many versions, so {@code model}
   *     then stands for them where the delays of different periods are compared
   * @param trainedUntil the latest payment that it can have learned from, or {@link Times#NONE}
   */
  public record Subject(String name, Model model, boolean logged, long trainedUntil) {
    public static Subject createServed(Model newest) {
      return new Subject(SERVED, newest, true, Times.NONE);
    }

    public static Subject createRescored(String name, Model model, long trainedUntil) {
      return new Subject(name, model, false, trainedUntil);
    }
  }
}
