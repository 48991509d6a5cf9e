package labeljoin.learning.learner.maturity;

import java.util.List;
import java.util.LongSummaryStatistics;
import labeljoin.core.config.PipelineConfig;
import labeljoin.learning.learner.sample.SampledRow;

/**
 * How the number of fraud labels develops from each window to the next, over all payments: the
 * chain-ladder method.
 *
 * <p>Step j leads from window j to j + 1, and is estimated from rows that have both, so it has no
 * right-truncation bias. While those are few, the {@link StepEvidence} of younger rows fills in.
 */
public final class DevelopmentFactors {
  /** The weight of the prior, in flagged rows. */
  static final double PRIOR_COUNT = 2;

  private static final int MIN_HISTORY_COUNT = 20;
  private static final double MAX_OPEN_COUNT = 40;
  private static final long WEEK_MILLIS = 7 * 86_400_000L;

  /** Young rows count as at most this much fraud, because their rate differs during an attack. */
  private static final double MAX_YOUNG_COUNT = 20;

  /**
   * What the predictions whose second window is open say about a step.
   *
   * @param openShare the early share, from the {@link OpenStepEstimator}
   * @param youngFraudCount their labels 1 at the first window
   * @param rateRatio the first window's fraud rate over that of the second, in all examples
   */
  public record StepEvidence(double openShare, double youngFraudCount, double rateRatio) {}

  /** By step: P(label 1 at window j | label 1 at window j + 1). */
  final double[] earlyShares;

  /** By step: P(label 1 at window j + 1 | label 1 at window j). */
  final double[] confirmedShares;

  /** By step: the event times of the frauds that have completed it. */
  private final List<LongSummaryStatistics> closedTimes;

  private final int[] earlyCounts;
  private final int[] lateCounts;
  private final int[] bothCounts;
  private final double[] exposures;

  /** By step: the early flags whose reversal in that step would have been seen. */
  private final int[] watchedCounts;

  public DevelopmentFactors(List<SampledRow> flaggedRows, List<StepEvidence> steps) {
    int stepCount = steps.size();

    closedTimes = steps.stream().map(_ -> new LongSummaryStatistics()).toList();
    earlyShares = new double[stepCount];
    confirmedShares = new double[stepCount];
    earlyCounts = new int[stepCount];
    lateCounts = new int[stepCount];
    bothCounts = new int[stepCount];
    exposures = new double[stepCount + 1];
    watchedCounts = new int[stepCount];
    flaggedRows.forEach(this::countRow);
    estimateShares(steps, flaggedRows);
  }

  static boolean hasStep(SampledRow row, int step) {
    return row.isEmitted(step) && row.isEmitted(step + 1);
  }

  /**
   * Returns whether {@code row} tells if an early flag survives the step. In imported history a
   * reversed flag is not visible at all, so those rows count only while the others are few.
   */
  boolean showsConfirmation(SampledRow row, int step) {
    return hasStep(row, step)
        && row.wasFraudAt(step)
        && (row.firstWatchedStage() <= step || watchedCounts[step] < 2 * MIN_HISTORY_COUNT);
  }

  /** Returns the expected number of labels 1 at the window for each at the longest window. */
  public double getExposure(int windowIndex) {
    return exposures[windowIndex];
  }

  /**
   * Returns by what factor the window's exposure may be too low, because a step's history covers
   * only part of a week.
   */
  double computePartialWeekFactor(PipelineConfig config, int windowIndex) {
    double factor = 1;
    for (int step = windowIndex; step < earlyShares.length; step++) {
      if (!hasFullWeek(step)) {
        double priorShare =
            config.delayPrior().computeShare((double) config.windows().get(step).lengthMillis())
                / config
                    .delayPrior()
                    .computeShare((double) config.windows().get(step + 1).lengthMillis());
        factor *= Math.max(1, priorShare / earlyShares[step]);
      }
    }
    return factor;
  }

  /**
   * Returns the window's exposure by the delay prior alone, unless its next step has enough labels.
   */
  public double computePriorExposure(PipelineConfig config, int windowIndex) {
    return windowIndex == earlyShares.length || hasEnoughLabels(windowIndex)
        ? exposures[windowIndex]
        : config
                .delayPrior()
                .computeShare((double) config.windows().get(windowIndex).lengthMillis())
            / config.delayPrior().computeShare((double) config.windows().getLast().lengthMillis());
  }

  /** Returns whether the frauds that have completed the step span a week. */
  private boolean hasFullWeek(int step) {
    LongSummaryStatistics times = closedTimes.get(step);
    return times.getCount() > 0 && times.getMax() - times.getMin() >= WEEK_MILLIS;
  }

  /**
   * Returns whether the step rests on history rather than on the prior. Frauds that completed it
   * without a label count too, since they show that its share is low.
   */
  public boolean hasHistory(int step) {
    return closedTimes.get(step).getCount() >= MIN_HISTORY_COUNT;
  }

  /** Returns whether enough frauds had their labels in the step to fit a model of it. */
  boolean hasEnoughLabels(int step) {
    return Math.max(earlyCounts[step], lateCounts[step]) >= MIN_HISTORY_COUNT;
  }

  /**
   * The prior fades with history, since many young rows would multiply even a small false share.
   */
  private static double estimateShare(
      double count, double totalCount, double priorShare, double minPriorCount) {
    double priorCount =
        Math.max(minPriorCount, PRIOR_COUNT * MIN_HISTORY_COUNT / (MIN_HISTORY_COUNT + totalCount));
    return (count + priorCount * priorShare) / (totalCount + priorCount);
  }

  /**
   * Returns the step's count of early fraud, shrunk toward the rate of all predictions. If few
   * closed rows were reported early, the young rows' fraud would otherwise be divided by a share
   * that is mostly noise.
   */
  private double poolEarlyCount(int step, StepEvidence evidence) {
    double expectedCount = evidence.rateRatio() * lateCounts[step];
    if (expectedCount <= 0) {
      return bothCounts[step];
    }
    double youngCount = evidence.youngFraudCount();
    double weight = youngCount / (1 + youngCount / MAX_YOUNG_COUNT);
    return (bothCounts[step] + weight) / (1 + weight / expectedCount);
  }

  /**
   * Returns the weight of {@code openShare}, in frauds. The few closed rows of a pilot or a test
   * must not outweigh it, unless they contradict it.
   */
  private double computeOpenWeight(int step, double openShare) {
    double earlyCount = bothCounts[step] + openShare;
    double logRatio =
        OpenStepEstimator.computeLogLikelihoodRatio(
            earlyCount,
            lateCounts[step] - bothCounts[step],
            earlyCount * Math.max(1e-9, 1 / openShare - 1));
    return Math.max(
        MIN_HISTORY_COUNT - lateCounts[step],
        MAX_OPEN_COUNT * OpenStepEstimator.computeTrust(logRatio));
  }

  private void countRow(SampledRow row) {
    for (int step = 0; step < earlyCounts.length; step++) {
      if (hasStep(row, step)) {
        closedTimes.get(step).accept(row.eventTime());
        earlyCounts[step] += row.wasFraudAt(step) ? 1 : 0;
        watchedCounts[step] += row.wasFraudAt(step) && row.firstWatchedStage() <= step ? 1 : 0;
        lateCounts[step] += row.wasFraudAt(step + 1) ? 1 : 0;
        bothCounts[step] += row.wasFraudAt(step) && row.wasFraudAt(step + 1) ? 1 : 0;
      }
    }
  }

  private void estimateShares(List<StepEvidence> steps, List<SampledRow> flaggedRows) {
    for (int step = 0; step < earlyShares.length; step++) {
      double bothCount = poolEarlyCount(step, steps.get(step));
      earlyShares[step] =
          estimateShare(
              bothCount,
              bothCount + lateCounts[step] - bothCounts[step],
              steps.get(step).openShare(),
              computeOpenWeight(step, steps.get(step).openShare()));
      int flagCount = 0;
      int confirmedCount = 0;
      for (SampledRow row : flaggedRows) {
        if (showsConfirmation(row, step)) {
          flagCount++;
          confirmedCount += row.wasFraudAt(step + 1) ? 1 : 0;
        }
      }
      confirmedShares[step] = estimateShare(confirmedCount, flagCount, 1, 0);
    }
    exposures[earlyShares.length] = 1;
    for (int step = earlyShares.length - 1; step >= 0; step--) {
      exposures[step] = exposures[step + 1] * earlyShares[step] / confirmedShares[step];
    }
  }
}
