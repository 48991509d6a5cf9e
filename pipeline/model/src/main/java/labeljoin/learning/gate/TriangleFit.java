package labeljoin.learning.gate;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.learning.gate.FaultSearch.Fault;
import labeljoin.learning.gate.Triangle.Cell;
import org.jspecify.annotations.Nullable;

/**
 * Fits each event day's level and each source's curve to the triangles, in turn:
 *
 * <pre>labels[source, event day, report day] ~ Poisson(exposure * level * weekday factors * curve)
 * </pre>
 *
 * <p>It starts from the last round's fit, and keeps its unit, in which the former curves are
 * stated.
 */
final class TriangleFit {
  private static final int MAX_ITERATION_COUNT = 40;
  private static final double TOLERANCE = 0.003;

  /** The weight, in labels, of the prior that fraud does not depend on the weekday. */
  private static final double WEEKDAY_PRIOR_COUNT = 400;

  /** The same for the weekday of a source's reports. */
  private static final double REPORT_WEEKDAY_PRIOR_COUNT = 20;

  private final List<Triangle> triangles;
  private final List<DelayCurve> curves;
  private final int firstDay;
  private final int today;
  private final double[] weekdayFactors = new double[7];
  private double[] levels;
  private final double[] exposureVariances;
  private double[] stepVariances;

  /** {@code lastLevels} are by event day, and may lack any. */
  TriangleFit(
      List<Triangle> triangles,
      List<DelayCurve> curves,
      NavigableMap<Integer, Double> lastLevels,
      int firstDay,
      int today,
      IntToDoubleFunction getExposureVariance) {
    exposureVariances = IntStream.range(firstDay, today).mapToDouble(getExposureVariance).toArray();
    stepVariances = exposureVariances;
    this.triangles = triangles;
    this.curves = curves;
    this.firstDay = firstDay;
    this.today = today;
    double lastLevel = lastLevels.isEmpty() ? 1 : lastLevels.lastEntry().getValue();
    levels =
        IntStream.range(firstDay, today)
            .mapToDouble(day -> lastLevels.getOrDefault(day, lastLevel))
            .toArray();
    Arrays.fill(weekdayFactors, 1);
  }

  List<Triangle> getTriangles() {
    return triangles;
  }

  List<DelayCurve> getCurves() {
    return curves;
  }

  int getFirstDay() {
    return firstDay;
  }

  int getToday() {
    return today;
  }

  /** Returns the level of {@code eventDay}, or of the nearest fitted day. */
  double getLevel(int eventDay) {
    return levels[Math.clamp(eventDay - firstDay, 0, levels.length - 1)];
  }

  /** Returns the variance of the log level's step to each day from {@code fromDay} on. */
  double[] getStepVariances(int fromDay) {
    return IntStream.range(fromDay, today)
        .mapToDouble(day -> stepVariances[Math.max(0, day - firstDay)])
        .toArray();
  }

  /** Returns the same with the day's weekday factor. */
  double getDailyLevel(int eventDay) {
    return getLevel(eventDay) * weekdayFactors[Math.floorMod(eventDay, 7)];
  }

  /** Fits without the cells of {@code suspect}, and sets each cell's expected count and weight. */
  void fitWithout(@Nullable Fault suspect) {
    double change = Double.MAX_VALUE;
    for (int iteration = 0;
        iteration < MAX_ITERATION_COUNT && (iteration < 2 || change > TOLERANCE);
        iteration++) {
      fitCurves(suspect);
      IntStream.range(0, curves.size()).forEach(source -> fitReportWeekdays(source, suspect));
      change = fitLevels(suspect);
    }
    fitCurves(suspect);
  }

  /** Moves the unit so that the mean level is 1, and returns the levels by event day. */
  NavigableMap<Integer, Double> normalizeLevels() {
    double mean = computeSettledMean(levels);
    curves.forEach(curve -> curve.scaleRates(mean));
    TreeMap<Integer, Double> result = new TreeMap<>();
    IntStream.range(0, levels.length)
        .forEach(index -> result.put(firstDay + index, levels[index] / mean));
    return result;
  }

  private void fitCurves(@Nullable Fault suspect) {
    for (int source = 0; source < curves.size(); source++) {
      List<Cell> cells = triangles.get(source).cells;
      curves.get(source).fitCells(cells, this::getDailyLevel, selectCells(suspect, source), today);
      cells.forEach(cell -> cell.expectedCount *= weekdayFactors[Math.floorMod(cell.eventDay, 7)]);
    }
  }

  /** A source may work off its weekend's backlog over several days. */
  private void fitReportWeekdays(int source, @Nullable Fault suspect) {
    List<Cell> cells = triangles.get(source).cells;
    Predicate<Cell> isSuspect = selectCells(suspect, source);
    double[][] sums = new double[2][7];
    for (Cell cell : cells) {
      double weight = isSuspect.test(cell) ? 0 : cell.weight;
      cell.expectedCount *= cell.paymentExposure / cell.exposure;
      sums[0][Math.floorMod(cell.reportDay, 7)] += weight * cell.count;
      sums[1][Math.floorMod(cell.reportDay, 7)] +=
          weight * cell.expectedCount * getLevel(cell.eventDay);
    }
    double ratio = (Arrays.stream(sums[0]).sum() + 1) / (Arrays.stream(sums[1]).sum() + 1);
    for (Cell cell : cells) {
      int weekday = Math.floorMod(cell.reportDay, 7);
      double factor =
          (sums[0][weekday] + REPORT_WEEKDAY_PRIOR_COUNT)
              / (ratio * sums[1][weekday] + REPORT_WEEKDAY_PRIOR_COUNT);
      cell.exposure = factor * cell.paymentExposure;
      cell.expectedCount *= factor;
    }
  }

  /** Returns the largest relative change of a level. */
  private double fitLevels(@Nullable Fault suspect) {
    double[] counts = new double[levels.length];
    double[] expectedCounts = new double[levels.length];
    for (int source = 0; source < curves.size(); source++) {
      Predicate<Cell> isSuspect = selectCells(suspect, source);
      for (Cell cell : triangles.get(source).cells) {
        double weight = isSuspect.test(cell) ? 0 : cell.weight;
        counts[cell.eventDay - firstDay] += weight * cell.count;
        expectedCounts[cell.eventDay - firstDay] += weight * cell.expectedCount;
      }
    }
    stepVariances = LevelFilter.estimateVariances(counts, expectedCounts, exposureVariances);
    double[] oldLevels = levels;
    levels = LevelFilter.smoothLevels(counts, expectedCounts, stepVariances);
    fitWeekdays(counts, expectedCounts);
    double scale = computeSettledMean(oldLevels) / computeSettledMean(levels);
    Arrays.setAll(levels, index -> scale * levels[index]);
    return IntStream.range(0, levels.length)
        .mapToDouble(index -> Math.abs(levels[index] / oldLevels[index] - 1))
        .max()
        .orElse(0);
  }

  private void fitWeekdays(double[] counts, double[] expectedCounts) {
    double[][] sums = new double[2][7];
    for (int index = 0; index < levels.length; index++) {
      int weekday = Math.floorMod(firstDay + index, 7);
      sums[0][weekday] += counts[index];
      sums[1][weekday] += levels[index] * expectedCounts[index] / weekdayFactors[weekday];
    }
    Arrays.setAll(
        weekdayFactors,
        weekday ->
            (sums[0][weekday] + WEEKDAY_PRIOR_COUNT) / (sums[1][weekday] + WEEKDAY_PRIOR_COUNT));
    double mean = Arrays.stream(weekdayFactors).average().orElseThrow();
    Arrays.setAll(weekdayFactors, weekday -> weekdayFactors[weekday] / mean);
  }

  /** Returns the geometric mean of the older half, which new labels hardly move. */
  private static double computeSettledMean(double[] values) {
    return StrictMath.exp(
        Arrays.stream(values, 0, values.length / 2).map(StrictMath::log).average().orElseThrow());
  }

  static Predicate<Cell> selectCells(@Nullable Fault fault, int sourceIndex) {
    return fault != null && fault.sourceIndexes().contains(sourceIndex)
        ? fault.onset()::containsCell
        : _ -> false;
  }
}
