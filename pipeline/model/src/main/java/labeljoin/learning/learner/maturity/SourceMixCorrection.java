package labeljoin.learning.learner.maturity;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Column;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the exposures of a new merchant or string value whose fraud other sources report than
 * usual.
 *
 * <p>No row of such a segment has completed the later steps, so the {@link MaturityModel} gives it
 * their usual growth, which comes from the slow sources. But those sources' earliest labels already
 * show whether they report the segment. So its fraud rate is compared with that of the other rows
 * source by source, within each stage and event day. The mean of these ratios, weighted by the
 * sources' shares of mature fraud, is the ratio that the exposures must give. They are only raised.
 *
 * <p>On a young cluster no row has completed the last steps, so every segment is new to them. Their
 * growth is attributed to the sources that reported in the last completed step.
 */
public final class SourceMixCorrection {
  /** The longest window that this many frauds have reached gives the sources' shares. */
  private static final int MIN_MATURE_FRAUD_COUNT = 200;

  /** A segment is new if it has this many frauds, but fewer that have reached that window. */
  private static final int MIN_SEGMENT_FRAUD_COUNT = 20;

  /** The log-likelihood ratio against one rate ratio for all sources. */
  private static final double MIN_LOG_RATIO = 6;

  /** The weight, in frauds, of the prior that a source's ratio equals the mean ratio. */
  private static final double PRIOR_COUNT = 1;

  private static final int MAX_SEGMENT_COUNT = 32;
  private static final int ITERATION_COUNT = 30;
  private static final int WORK_PER_ROW = 4;

  private final List<SampledRow> rows;
  private final double[] weights;
  private final int[] fraudRows;
  private final int matureStage;

  /** The number of values of {@link SampledRow#firstSourceNumber}. */
  private final int sourceCount;

  /** The frauds that are reported after {@code matureStage}, for each one within it. */
  private final double openGrowth;

  /** The same by the delay prior, if that is more and the next step has no history. */
  private final double maxOpenGrowth;

  /** By row: the index of its stage and event day. */
  private final int[] cohortIndexes;

  private final int cohortCount;
  private long workCount;

  /**
   * Creates the correction of one fit.
   *
   * @param getExposure returns a stage's mean exposure
   * @param getMinExposure returns the same without the evidence of the open steps' reports so far
   */
  public SourceMixCorrection(
      TrainingSample sample,
      List<SampledRow> rows,
      IntToDoubleFunction getExposure,
      IntToDoubleFunction getMinExposure) {
    this.rows = rows;
    weights =
        rows.stream().mapToDouble(row -> row.isDeclined() ? 0 : sample.getWeight(row)).toArray();
    fraudRows = IntStream.range(0, rows.size()).filter(row -> rows.get(row).isFraud()).toArray();
    int[] stages = Arrays.stream(fraudRows).map(row -> rows.get(row).getStage()).sorted().toArray();
    matureStage =
        stages.length < MIN_MATURE_FRAUD_COUNT ? 0 : stages[stages.length - MIN_MATURE_FRAUD_COUNT];
    sourceCount = 1 + rows.stream().mapToInt(SampledRow::firstSourceNumber).max().orElse(0);
    openGrowth = Math.max(0, 1 / getExposure.applyAsDouble(matureStage) - 1);
    maxOpenGrowth = Math.max(openGrowth, 1 / getMinExposure.applyAsDouble(matureStage) - 1);
    Map<Long, Integer> cohorts = new HashMap<>();
    cohortIndexes = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      long day = DailyCount.toDay(rows.get(row).eventTime());
      cohortIndexes[row] =
          cohorts.computeIfAbsent(
              day * Integer.SIZE + rows.get(row).getStage(), _ -> cohorts.size());
    }
    cohortCount = cohorts.size();
  }

  public long getWorkCount() {
    return workCount;
  }

  /** Corrects {@code exposures}, by row, in the new segments that have the most frauds. */
  public void correctExposures(List<Column> columns, double[] exposures) {
    if (matureStage == 0) {
      return;
    }
    record Segment(Column column, int bin, int fraudCount, boolean established) {}
    List<Segment> segments = new ArrayList<>();
    for (Column column : columns.stream().filter(Column::categorical).toList()) {
      int[] counts = new int[column.upperKeys().length];
      int[] matureCounts = new int[counts.length];
      for (int row : fraudRows) {
        counts[column.bins()[row] & 0xFF]++;
        matureCounts[column.bins()[row] & 0xFF] += rows.get(row).getStage() >= matureStage ? 1 : 0;
      }
      for (int bin = 1; bin < counts.length - 1; bin++) {
        boolean established = matureCounts[bin] >= MIN_SEGMENT_FRAUD_COUNT;
        if (counts[bin] >= MIN_SEGMENT_FRAUD_COUNT && (!established || openGrowth > 0)) {
          segments.add(new Segment(column, bin, counts[bin], established));
        }
      }
    }
    double previousCount = projectMatureFrauds(exposures);
    segments.stream()
        .sorted(
            Comparator.comparing(Segment::established)
                .thenComparingInt(segment -> -segment.fraudCount()))
        .limit(MAX_SEGMENT_COUNT)
        .forEachOrdered(
            segment -> correctSegment(segment.column().bins(), (byte) segment.bin(), exposures));
    // If the reports so far have lowered the mean growth, the corrected segments explain that.
    double factor =
        Math.max(
            projectMatureFrauds(exposures) / previousCount, (1 + openGrowth) / (1 + maxOpenGrowth));
    for (int row = 0; row < exposures.length; row++) {
      exposures[row] *= rows.get(row).getStage() <= matureStage ? factor : 1;
    }
  }

  /** Returns the final number of frauds of the rows that have reached {@code matureStage}. */
  private double projectMatureFrauds(double[] exposures) {
    return Arrays.stream(fraudRows)
        .filter(row -> rows.get(row).getStage() >= matureStage)
        .mapToDouble(row -> weights[row] / exposures[row])
        .sum();
  }

  /**
   * Returns each source's share of the final frauds outside a segment, or null if too few of those
   * have reached {@code matureStage}.
   */
  private double @Nullable [] estimateFinalShares(byte[] bins, byte bin) {
    Totals mature = new Totals();
    Totals late = new Totals();
    double totalCount = 0;
    double totalLateCount = 0;
    for (int row : fraudRows) {
      if (rows.get(row).getStage() >= matureStage) {
        int lateFactor = rows.get(row).wasFraudAt(matureStage - 1) ? 0 : 1;
        totalCount += weights[row];
        totalLateCount += lateFactor * weights[row];
        if (bins[row] != bin) {
          mature.addFraud(row, 1);
          late.addFraud(row, lateFactor);
        }
      }
    }
    if (!(mature.computeEffectiveCount() >= MIN_SEGMENT_FRAUD_COUNT)) {
      return null;
    }
    double lateScale =
        late.fraudCount == 0
            ? 0
            : Math.min(
                openGrowth * totalCount / totalLateCount,
                maxOpenGrowth * mature.fraudCount / late.fraudCount);
    return IntStream.range(0, sourceCount)
        .mapToDouble(
            source ->
                (mature.sourceCounts[source] + lateScale * late.sourceCounts[source])
                    / (mature.fraudCount + lateScale * late.fraudCount))
        .toArray();
  }

  private void correctSegment(byte[] bins, byte bin, double[] exposures) {
    workCount += (long) WORK_PER_ROW * bins.length;
    Totals inside = new Totals();
    Totals outside = new Totals();
    for (int row = 0; row < bins.length; row++) {
      Totals side = bins[row] == bin ? inside : outside;
      side.paymentCounts[cohortIndexes[row]] += weights[row];
      side.exposureSums[cohortIndexes[row]] += weights[row] * exposures[row];
    }
    double countByExposure = 0;
    for (int row : fraudRows) {
      int cohort = cohortIndexes[row];
      if (outside.exposureSums[cohort] == 0) {
        continue;
      }
      if (bins[row] == bin) {
        inside.addFraud(row, 1);
      } else {
        outside.addFraud(row, inside.paymentCounts[cohort] / outside.paymentCounts[cohort]);
        countByExposure +=
            weights[row] * inside.exposureSums[cohort] / outside.exposureSums[cohort];
      }
    }
    if (!(outside.computeEffectiveCount() >= MIN_SEGMENT_FRAUD_COUNT
        && computeLogRatio(inside, outside) >= MIN_LOG_RATIO)) {
      return;
    }
    double[] finalShares = estimateFinalShares(bins, bin);
    if (finalShares == null) {
      return;
    }
    // A lower exposure would take a slow source's sooner labels for many times more fraud.
    double factor =
        Math.max(
            1,
            inside.fraudCount
                / countByExposure
                / estimateMatureRatio(inside, outside, countByExposure, finalShares));
    for (int row = 0; row < bins.length; row++) {
      if (bins[row] == bin && rows.get(row).getStage() <= matureStage) {
        exposures[row] = Math.min(factor * exposures[row], Math.max(1, exposures[row]));
      }
    }
  }

  /** Returns the log-likelihood ratio against equal shares of the sources on both sides. */
  private double computeLogRatio(Totals inside, Totals outside) {
    double totalCount = inside.computeEffectiveCount() + outside.computeEffectiveCount();
    double logRatio = 0;
    for (int source = 0; source < sourceCount; source++) {
      double pooledShare =
          (inside.computeEffectiveCount() * inside.computeShare(source)
                  + outside.computeEffectiveCount() * outside.computeShare(source))
              / totalCount;
      for (Totals side : List.of(inside, outside)) {
        double share = side.computeShare(source);
        logRatio +=
            share > 0
                ? side.computeEffectiveCount() * share * StrictMath.log(share / pooledShare)
                : 0;
      }
    }
    return logRatio;
  }

  /**
   * Returns the segment's mature fraud rate over that of the other rows. A source whose labels are
   * not due yet gets the mean ratio. The frauds of one that hardly reports the other rows keep the
   * usual exposure, at which those rows would have {@code countByExposure} frauds.
   */
  private double estimateMatureRatio(
      Totals inside, Totals outside, double countByExposure, double[] matureShares) {
    double ratio = inside.fraudCount / outside.fraudCount;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      double meanRatio = 0;
      for (int source = 0; source < sourceCount; source++) {
        double count = inside.sourceCounts[source];
        double expectedCount = outside.sourceCounts[source];
        if (count > ratio * expectedCount
            && outside.computeShare(source) * outside.computeEffectiveCount()
                < MIN_SEGMENT_FRAUD_COUNT) {
          meanRatio +=
              matureShares[source] * ratio + (count - ratio * expectedCount) / countByExposure;
        } else {
          meanRatio +=
              matureShares[source] * (count + PRIOR_COUNT) / (expectedCount + PRIOR_COUNT / ratio);
        }
      }
      ratio = meanRatio;
    }
    return ratio;
  }

  /** The rows inside or outside a segment. The frauds are scaled to the segment's payments. */
  private final class Totals {
    private final double[] paymentCounts = new double[cohortCount];
    private final double[] exposureSums = new double[cohortCount];
    private final double[] sourceCounts = new double[sourceCount];
    private double fraudCount;
    private double squaredWeightSum;

    void addFraud(int row, double scale) {
      double weight = scale * weights[row];
      sourceCounts[rows.get(row).firstSourceNumber()] += weight;
      fraudCount += weight;
      squaredWeightSum += weight * weight;
    }

    double computeShare(int source) {
      return sourceCounts[source] / fraudCount;
    }

    /** Returns the effective sample size of the frauds, or NaN without any. */
    double computeEffectiveCount() {
      return fraudCount * fraudCount / squaredWeightSum;
    }
  }
}
