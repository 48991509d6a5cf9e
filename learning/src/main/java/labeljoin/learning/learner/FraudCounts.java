package labeljoin.learning.learner;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;

/**
 * Counts of examples and labels since the start. They inform the maturity prior, and tell when a
 * fit is outdated.
 */
final class FraudCounts {
  /** A fit is outdated when a count has grown by this factor and by {@code MIN_GROWTH}. */
  private static final double GROWTH_FACTOR = 1.5;

  private static final int MIN_GROWTH = 4;
  private static final int AGE_POINT_COUNT = 32;

  /** The trend of a step is taken to last until this multiple of the oldest prediction's age. */
  private static final double TREND_HORIZON = 2;

  /**
   * Counts by window.
   *
   * @param exampleCounts estimated from the sample
   * @param fraudCounts examples with label 1
   * @param reportedCounts predictions with label 1, whether or not the example has been emitted
   */
  record State(
      long[] exampleCounts,
      long[] fraudCounts,
      long[] fraudCountsAtFit,
      long[] reportedCounts,
      long predictionCount) {}

  private final PipelineConfig config;
  private final long[] exampleCounts;
  private final long[] fraudCounts;
  private final long[] fraudCountsAtFit;
  private final long[] reportedCounts;
  private long predictionCount;

  FraudCounts(PipelineConfig config, State state) {
    this.config = config;
    exampleCounts = state.exampleCounts();
    fraudCounts = state.fraudCounts();
    fraudCountsAtFit = state.fraudCountsAtFit();
    reportedCounts = state.reportedCounts();
    predictionCount = state.predictionCount();
  }

  static State createState(PipelineConfig config) {
    int windowCount = config.windows().size();
    return new State(
        new long[windowCount],
        new long[windowCount],
        new long[windowCount],
        new long[windowCount],
        0);
  }

  State getState() {
    return new State(exampleCounts, fraudCounts, fraudCountsAtFit, reportedCounts, predictionCount);
  }

  void addActivity(JoinActivity activity) {
    predictionCount += activity.predictionCount();
    Arrays.setAll(
        reportedCounts, window -> reportedCounts[window] + activity.reportedFraudCounts()[window]);
  }

  void addChange(TrainingChange change) {
    for (int window = 0; window < exampleCounts.length; window++) {
      Outcome before = change.before()[window];
      Outcome after = change.after()[window];
      exampleCounts[window] += before == null && after != null ? change.sampleWeight() : 0;
      fraudCounts[window] +=
          (after == null ? 0 : after.label()) - (before == null ? 0 : before.label());
    }
  }

  /**
   * Returns the evidence on each step from a window to the next.
   *
   * @param rows the sample, ordered by event time and not empty
   */
  List<DevelopmentFactors.StepEvidence> summarizeSteps(List<SampledRow> rows, long cutTime) {
    return IntStream.range(0, exampleCounts.length - 1)
        .mapToObj(
            step -> {
              double closedShare =
                  Math.min(1, exampleCounts[step + 1] / (exampleCounts[step] + 1.0));
              return new DevelopmentFactors.StepEvidence(
                  estimateOpenShare(step, rows, cutTime),
                  fraudCounts[step] * (1 - closedShare),
                  fraudCounts[step] * closedShare / Math.max(1, fraudCounts[step + 1]));
            })
        .toList();
  }

  /**
   * Returns the share of the next window's fraud that window {@code step} shows, estimated without
   * waiting for the next window to close; 1 if no fraud has been reported between them.
   *
   * <p>Those reports are censored by each prediction's age. They are taken to arrive evenly over
   * the logarithm of the delay, up to {@code TREND_HORIZON}.
   */
  private double estimateOpenShare(int step, List<SampledRow> rows, long cutTime) {
    double startDelay = Math.max(1, config.windows().get(step).lengthMillis());
    double endDelay = config.windows().get(step + 1).lengthMillis();
    double maxAge = cutTime - rows.getFirst().eventTime();
    double minAge =
        rows.reversed().stream()
            .filter(row -> row.isEmitted(step))
            .mapToDouble(row -> cutTime - row.eventTime())
            .findFirst()
            .orElse(0);
    double lateCount = reportedCounts[step + 1] - reportedCounts[step];
    if (lateCount <= 0 || minAge < startDelay || maxAge <= startDelay) {
      return 1;
    }
    double meanElapsed =
        IntStream.range(0, AGE_POINT_COUNT)
            .mapToDouble(index -> minAge + (maxAge - minAge) * (index + 0.5) / AGE_POINT_COUNT)
            .map(age -> StrictMath.log(Math.min(age, endDelay) / startDelay))
            .average()
            .orElseThrow();
    double horizon = StrictMath.log(Math.min(TREND_HORIZON * maxAge, endDelay) / startDelay);
    // If the frontier lags, late labels also come from predictions that have no example yet.
    double emittedShare =
        Math.min(1, exampleCounts[step] / (1 + predictionCount * (1 - startDelay / maxAge)));
    // Early in a step a few labels are multiplied many times, so one standard error is taken off.
    double certainCount = Math.max(0, lateCount - Math.sqrt(lateCount) - 1);
    double earlyCount = fraudCounts[step] + 1.0;
    return earlyCount / (earlyCount + certainCount * emittedShare * horizon / meanElapsed);
  }

  void markFit() {
    System.arraycopy(fraudCounts, 0, fraudCountsAtFit, 0, fraudCounts.length);
  }

  /** Returns whether some window's fraud has grown markedly since {@link #markFit}. */
  boolean hasGrownSinceFit() {
    return IntStream.range(0, fraudCountsAtFit.length)
        .anyMatch(
            window -> fraudCounts[window] >= GROWTH_FACTOR * fraudCountsAtFit[window] + MIN_GROWTH);
  }
}
