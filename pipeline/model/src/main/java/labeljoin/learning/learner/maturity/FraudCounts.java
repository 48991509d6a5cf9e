package labeljoin.learning.learner.maturity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import org.jspecify.annotations.Nullable;

/**
 * Counts of examples and labels since the start. They inform the maturity prior, and tell when a
 * fit is outdated.
 */
public final class FraudCounts {
  /** A fit is outdated when a count has grown by this factor and by {@code MIN_GROWTH}. */
  private static final double GROWTH_FACTOR = 1.5;

  private static final int MIN_GROWTH = 4;
  private static final int QUANTILE_COUNT = 32;

  /**
   * Counts by window.
   *
   * @param exampleCounts estimated from the sample
   * @param fraudCounts examples with label 1
   * @param reportedCounts predictions with label 1, whether or not the example has been emitted
   * @param backlogs by step; null in a new learner, and in release 0.3.0
   */
  public record State(
      long[] exampleCounts,
      long[] fraudCounts,
      long[] fraudCountsAtFit,
      long[] reportedCounts,
      long predictionCount,
      @Nullable List<ReportBacklog> backlogs) {}

  private final PipelineConfig config;
  private final long[] exampleCounts;
  private final long[] fraudCounts;
  private final long[] fraudCountsAtFit;
  private final long[] reportedCounts;
  private final List<ReportBacklog> backlogs;
  private long predictionCount;

  public FraudCounts(PipelineConfig config, State state) {
    this.config = config;
    exampleCounts = state.exampleCounts();
    fraudCounts = state.fraudCounts();
    fraudCountsAtFit = state.fraudCountsAtFit();
    reportedCounts = state.reportedCounts();
    predictionCount = state.predictionCount();
    backlogs =
        Objects.requireNonNullElseGet(
            state.backlogs(),
            () -> Stream.generate(ReportBacklog::new).limit(exampleCounts.length - 1L).toList());
  }

  public static State createState(PipelineConfig config) {
    int windowCount = config.windows().size();
    return new State(
        new long[windowCount],
        new long[windowCount],
        new long[windowCount],
        new long[windowCount],
        0,
        null);
  }

  public State getState() {
    return new State(
        exampleCounts, fraudCounts, fraudCountsAtFit, reportedCounts, predictionCount, backlogs);
  }

  public void addActivity(JoinActivity activity) {
    predictionCount += activity.predictionCount();
    for (int step = 0; step < backlogs.size(); step++) {
      for (DailyCount count : activity.dailyCounts()) {
        backlogs.get(step).addCount(count, config.windows().get(step).lengthMillis());
      }
    }
    Arrays.setAll(
        reportedCounts, window -> reportedCounts[window] + activity.reportedFraudCounts()[window]);
  }

  public void addChange(TrainingChange change) {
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
  public List<DevelopmentFactors.StepEvidence> summarizeSteps(
      TrainingSample sample, List<SampledRow> rows, long cutTime) {
    OpenStepEstimator estimator = new OpenStepEstimator(config.delayPrior());
    int today =
        DailyCount.toDay(sample.getFrontiers()[0] + config.windows().getFirst().lengthMillis());
    List<DevelopmentFactors.StepEvidence> steps = new ArrayList<>();
    for (int step = 0; step < exampleCounts.length - 1; step++) {
      double closedShare = Math.min(1, exampleCounts[step + 1] / (exampleCounts[step] + 1.0));
      steps.add(
          new DevelopmentFactors.StepEvidence(
              backlogs
                  .get(step)
                  .chooseOpenShare(
                      estimateOpenShare(estimator, step, sample, rows, cutTime), today),
              fraudCounts[step] * (1 - closedShare),
              fraudCounts[step] * closedShare / Math.max(1, fraudCounts[step + 1])));
    }
    return steps;
  }

  /**
   * Reports have arrived up to the window's frontier at least, and up to the cut's time at most.
   */
  private double estimateOpenShare(
      OpenStepEstimator estimator,
      int step,
      TrainingSample sample,
      List<SampledRow> rows,
      long cutTime) {
    double startMillis = config.windows().get(step).lengthMillis();
    long frontier = Math.max(sample.getFrontiers()[step], rows.getFirst().eventTime());
    double[] eventTimes = findTimeQuantiles(sample, rows, frontier);
    double earlyCount = fraudCounts[step] + 1.0;
    double pendingCount = Math.max(0, reportedCounts[step] - earlyCount);
    // The predictions without an example follow the frontier, at the rate of the newer half of the
    // others.
    double pendingMillis =
        Math.min(
            (double) cutTime - frontier,
            2
                * (eventTimes[QUANTILE_COUNT - 1] - eventTimes[QUANTILE_COUNT / 2 - 1])
                * pendingCount
                / earlyCount);
    double pendingTime = (double) Math.min(frontier, rows.getLast().eventTime());
    double[] pendingTimes = new double[QUANTILE_COUNT];
    Arrays.setAll(
        pendingTimes, index -> pendingTime + pendingMillis * (index + 0.5) / QUANTILE_COUNT);
    return estimator.estimateEarlyShare(
        startMillis,
        (double) config.windows().get(step + 1).lengthMillis(),
        (double) Math.max(0, reportedCounts[step + 1] - reportedCounts[step]),
        new OpenStepEstimator.Cohort(eventTimes, frontier + startMillis, earlyCount),
        List.of(
            new OpenStepEstimator.Cohort(eventTimes, (double) cutTime, earlyCount),
            new OpenStepEstimator.Cohort(pendingTimes, (double) cutTime, pendingCount)));
  }

  /** Returns evenly spaced quantiles of the predictions' event times up to {@code maxTime}. */
  private static double[] findTimeQuantiles(
      TrainingSample sample, List<SampledRow> rows, long maxTime) {
    double[] weights =
        rows.stream()
            .takeWhile(row -> row.eventTime() <= maxTime)
            .mapToDouble(sample::getWeight)
            .toArray();
    double totalWeight = Arrays.stream(weights).sum();
    double[] times = new double[QUANTILE_COUNT];
    int row = 0;
    double passedWeight = weights[0];
    for (int index = 0; index < times.length; index++) {
      while (row < weights.length - 1
          && passedWeight < totalWeight * (index + 0.5) / times.length) {
        passedWeight += weights[++row];
      }
      times[index] = (double) rows.get(row).eventTime();
    }
    return times;
  }

  /** Returns the share of the examples of {@code window} with label 1; 0 for window -1. */
  public double getFraudRate(int window) {
    return window < 0 ? 0 : fraudCounts[window] / (exampleCounts[window] + 1.0);
  }

  public long getPredictionCount() {
    return predictionCount;
  }

  /** Returns an estimate of the number of predictions that have had an example. */
  public long getExampleCount() {
    return exampleCounts[0];
  }

  public void markFit() {
    System.arraycopy(fraudCounts, 0, fraudCountsAtFit, 0, fraudCounts.length);
  }

  /** Returns whether some window's fraud has grown markedly since {@link #markFit}. */
  public boolean hasGrownSinceFit() {
    return IntStream.range(0, fraudCountsAtFit.length)
        .anyMatch(window -> hasGrown(fraudCountsAtFit[window], fraudCounts[window]));
  }

  /** Returns whether the fraud of all windows together has. */
  public boolean hasTotalGrownSinceFit() {
    return hasGrown(LongStream.of(fraudCountsAtFit).sum(), LongStream.of(fraudCounts).sum());
  }

  private static boolean hasGrown(long countAtFit, long count) {
    return count >= GROWTH_FACTOR * countAtFit + MIN_GROWTH;
  }
}
