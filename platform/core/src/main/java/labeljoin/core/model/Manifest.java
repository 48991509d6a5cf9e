package labeljoin.core.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
  /** The note of a version that only changes the threshold of the version that it names. */
  public static final String NEW_THRESHOLD_NOTE = "new_threshold_for";

  /** Such a version's note that has {@link #getModelEffectiveFrom}. */
  public static final String MODEL_EFFECTIVE_FROM_NOTE = "model_effective_from";

  /** The notes of a version that serves the model of the version that they name. */
  public static final String ROLLBACK_NOTE = "rollback_of";

  public static final String PIN_NOTE = "pin_of";

  /** Returns {@code effectiveFrom} of the last version that changed more than the threshold. */
  public long getModelEffectiveFrom() {
    String note = notes.get(MODEL_EFFECTIVE_FROM_NOTE);
    return note == null ? effectiveFrom : Times.parseTime(MODEL_EFFECTIVE_FROM_NOTE, note);
  }

  /** Returns a mutable copy of the notes, without those of a new threshold. */
  public Map<String, String> copyModelNotes() {
    Map<String, String> copy = new TreeMap<>(notes);
    copy.remove(NEW_THRESHOLD_NOTE);
    copy.remove(MODEL_EFFECTIVE_FROM_NOTE);
    return copy;
  }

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
