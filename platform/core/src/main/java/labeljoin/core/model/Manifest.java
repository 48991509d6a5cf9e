package labeljoin.core.model;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.record.PolicySchedule;
import org.jspecify.annotations.Nullable;

/**
 * The immutable description of a published model.
 *
 * @param windows by window index, as of {@code cut}
 * @param notes further facts for the operator, such as the use of a prior or a rollback
 * @param threshold null unless the policy had a decline rate when the version was published
 */
public record Manifest(
    int version,
    int parentVersion,
    long cut,
    long effectiveFrom,
    String sha256,
    double completenessThreshold,
    List<WindowSummary> windows,
    Map<String, String> notes,
    PolicySchedule.@Nullable VersionThreshold threshold) {
  /**
   * Returns the latest time that its examples cover, with their windows. No model is trained on an
   * added window.
   */
  public long computeTrainedUntil(PipelineConfig config) {
    return computeTrainedUntil(windows, config);
  }

  public static long computeTrainedUntil(List<WindowSummary> windows, PipelineConfig config) {
    return IntStream.range(0, Math.min(windows.size(), config.omitAddedWindows().windows().size()))
        .filter(window -> windows.get(window).frontier() != Times.NONE)
        .mapToLong(
            window -> windows.get(window).frontier() + config.windows().get(window).lengthMillis())
        .max()
        .orElse(Times.NONE);
  }

  /** One window's state; the counts run from the cluster's start. */
  public record WindowSummary(
      long frontier, double completeness, long exampleCount, long positiveCount) {}
}
