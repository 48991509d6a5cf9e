package labeljoin.learning.trainer;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.TrainingChange;

/**
 * Removes the added windows from what the learner and the gate see. Such a window lacks the
 * examples of earlier predictions, and the learner's stages need each prediction in every window.
 * The windows of configuration version 0 are the first {@code count}.
 */
record TrainedWindows(int count) {
  JoinActivity selectActivity(JoinActivity activity) {
    return new JoinActivity(
        activity.predictionCount(),
        Arrays.copyOf(activity.exampleCounts(), count),
        Arrays.copyOf(activity.reportedFraudCounts(), count),
        activity.labelCounts(),
        activity.dailyCounts());
  }

  /** Omits the predictions whose examples changed only in an added window. */
  List<TrainingChange> selectChanges(List<TrainingChange> changes) {
    return changes.stream()
        .map(
            change ->
                new TrainingChange(
                    change.idHash(),
                    change.eventTime(),
                    change.sampleWeight(),
                    change.record(),
                    change.previousRecord(),
                    Arrays.copyOf(change.before(), count),
                    Arrays.copyOf(change.after(), count)))
        .filter(
            change ->
                !Arrays.equals(change.before(), change.after())
                    || (change.previousRecord() != null
                        && Arrays.stream(change.before()).anyMatch(Objects::nonNull)))
        .toList();
  }
}
