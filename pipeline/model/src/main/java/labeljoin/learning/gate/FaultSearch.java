package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.gate.Triangle.Cell;
import org.jspecify.annotations.Nullable;

/**
 * Weighs the hypothesis that the level explains every label against those of a fault.
 *
 * <p>A fault says that the cells of one source, or of all, carry no information on the level from
 * some onset on. Gamma-distributed multipliers explain them instead: one for all of them, one for
 * each group of delays, or one for each cell. So a change that one source shows is a fault as soon
 * as the others contradict it, and one that moves the labels of earlier payments is a fault at
 * once.
 */
final class FaultSearch {
  /** A change in the reporting of {@code sourceIndexes}. */
  record Fault(List<Integer> sourceIndexes, Onset onset) {}

  private static final class Hypothesis {
    final @Nullable Fault fault;
    final LevelFilter.Posterior level;
    final double logWeight;
    double probability;

    Hypothesis(@Nullable Fault fault, LevelFilter.Posterior level, double logWeight) {
      this.fault = fault;
      this.level = level;
      this.logWeight = logWeight + level.logEvidence();
    }
  }

  /** Hypotheses with this probability together are plausible. */
  static final double MIN_PLAUSIBLE_PROBABILITY = 0.1;

  /** For each day and kind of onset. */
  private static final double FAULT_PROBABILITY = 0.003;

  private static final double COMMON_FAULT_PROBABILITY = 1e-3;

  /** Of onsets that explain the labels equally, the latest is taken. */
  private static final double AGE_PENALTY = 0.01;

  /** Above this multiplier the prior has a power-law tail, since a flood may have any size. */
  private static final double MAX_GAMMA_MULTIPLIER = 3;

  private static final double CELL_SHAPE = 0.2;

  /** The days before the earliest onset that show the former level. */
  private static final int LEAD_DAY_COUNT = 35;

  static final int GROUP_COUNT = 8;

  private final List<Triangle> triangles;
  private final TriangleFit fit;
  private final int firstOnsetDay;
  private final int firstDay;
  private final int today;

  /** By event day from {@code firstDay}: the weighted labels, and those expected at level 1. */
  private final double[][] totals;

  private final double[] stepVariances;

  private final List<Hypothesis> hypotheses = new ArrayList<>();

  /**
   * Compares the onsets in {@code [firstOnsetDay, today)}.
   *
   * @param triangles by source, fitted
   */
  FaultSearch(List<Triangle> triangles, TriangleFit fit, int firstOnsetDay, int today) {
    this.triangles = triangles;
    this.fit = fit;
    this.firstOnsetDay = firstOnsetDay;
    this.today = today;
    firstDay = Math.min(firstOnsetDay, today - 21) - LEAD_DAY_COUNT;
    totals = new double[2][today - firstDay];
    stepVariances = fit.getStepVariances(firstDay);
    triangles.forEach(triangle -> triangle.cells.forEach(cell -> addCell(totals, cell, 1)));
    hypotheses.add(
        new Hypothesis(null, LevelFilter.filterDays(totals[0], totals[1], stepVariances), 0));
    List<Integer> reportingIndexes =
        IntStream.range(0, triangles.size())
            .filter(index -> triangles.get(index).hasLabels())
            .boxed()
            .toList();
    for (int index : reportingIndexes) {
      addFaults(List.of(index), false, FAULT_PROBABILITY);
      addFaults(List.of(index), true, FAULT_PROBABILITY);
    }
    if (reportingIndexes.size() > 1) {
      addFaults(reportingIndexes, true, COMMON_FAULT_PROBABILITY);
    }
    double maximum =
        hypotheses.stream().mapToDouble(hypothesis -> hypothesis.logWeight).max().orElseThrow();
    hypotheses.forEach(
        hypothesis -> hypothesis.probability = StrictMath.exp(hypothesis.logWeight - maximum));
    double total = hypotheses.stream().mapToDouble(hypothesis -> hypothesis.probability).sum();
    hypotheses.forEach(hypothesis -> hypothesis.probability /= total);
  }

  /** Returns the group of a delay: 0, 1, 2 to 3, 4 to 7 and so on. */
  static int getGroup(int delay) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(delay);
  }

  /** Returns today's level without a fault. */
  double getFaultlessLevel() {
    return StrictMath.exp(hypotheses.getFirst().level.logMean());
  }

  /** Returns the standard error of today's log level without a fault. */
  double getFaultlessLogError() {
    return hypotheses.getFirst().level.logError();
  }

  /** Returns the most probable fault if one of its sources is plausible, or null. */
  @Nullable Fault findPlausibleFault() {
    return hypotheses.stream()
        .skip(1)
        .max(Comparator.comparingDouble(hypothesis -> hypothesis.probability))
        .map(hypothesis -> hypothesis.fault)
        .filter(fault -> computeProbability(fault) >= MIN_PLAUSIBLE_PROBABILITY)
        .orElse(null);
  }

  /** Returns the probability that the sources of {@code fault} have one, with whatever onset. */
  double computeProbability(Fault fault) {
    return hypotheses.stream()
        .filter(
            hypothesis ->
                hypothesis.fault != null
                    && hypothesis.fault.sourceIndexes().containsAll(fault.sourceIndexes()))
        .mapToDouble(hypothesis -> hypothesis.probability)
        .sum();
  }

  /** Returns a quantile of the hypotheses' estimates of today's level. */
  double computeLevelQuantile(double probability) {
    double logLevel = 0;
    double sum = 0;
    for (Hypothesis hypothesis :
        hypotheses.stream()
            .sorted(Comparator.comparingDouble(other -> other.level.logMean()))
            .toList()) {
      logLevel = sum < probability ? hypothesis.level.logMean() : logLevel;
      sum += hypothesis.probability;
    }
    return StrictMath.exp(logLevel);
  }

  /** Adds a hypothesis for each onset, the newest first, since each has the cells of the last. */
  private void addFaults(List<Integer> sourceIndexes, boolean byReportDay, double probability) {
    List<Cell> cells = new ArrayList<>();
    double[][] remaining = {totals[0].clone(), totals[1].clone()};
    double[] logEvidences = new double[Math.max(0, today - firstOnsetDay)];
    Onset first = new Onset(byReportDay, firstOnsetDay);
    Comparator<Cell> newestFirst =
        Comparator.comparingInt(cell -> -(byReportDay ? cell.reportDay : cell.eventDay));
    for (int sourceIndex : sourceIndexes) {
      List<Cell> own =
          triangles.get(sourceIndex).cells.stream()
              .filter(
                  cell -> cell.eventDay >= firstDay && cell.weight > 0 && first.containsCell(cell))
              .sorted(newestFirst)
              .toList();
      addEvidences(own, byReportDay, logEvidences);
      cells.addAll(own);
    }
    cells.sort(newestFirst);
    for (int age = 0, next = 0; age < logEvidences.length; age++) {
      Onset onset = new Onset(byReportDay, today - 1 - age);
      int previous = next;
      while (next < cells.size() && onset.containsCell(cells.get(next))) {
        addCell(remaining, cells.get(next++), -1);
      }
      // An onset on a closed day has the cells of the next open one.
      if (next > previous) {
        hypotheses.add(
            new Hypothesis(
                new Fault(sourceIndexes, onset),
                LevelFilter.filterDays(remaining[0], remaining[1], stepVariances),
                StrictMath.log(probability) - AGE_PENALTY * age + logEvidences[age]));
      }
    }
  }

  /** Adds, by the age of the onset, the evidence of one source's cells under free multipliers. */
  private void addEvidences(List<Cell> cells, boolean byReportDay, double[] logEvidences) {
    double[] counts = new double[GROUP_COUNT];
    double[] expectedCounts = new double[GROUP_COUNT];
    double byCell = 0;
    double levelTerm = 0;
    for (int age = 0, next = 0; age < logEvidences.length; age++) {
      Onset onset = new Onset(byReportDay, today - 1 - age);
      for (; next < cells.size() && onset.containsCell(cells.get(next)); next++) {
        Cell cell = cells.get(next);
        // The multipliers apply to a level that no onset can have moved. That of the week before an
        // onset rests on the labels after it, and would explain them at no cost.
        double level =
            fit.getLevel(Math.min(cell.eventDay, firstOnsetDay - 1 - DelayCurve.RECENT_DAY_COUNT));
        double count = cell.weight * cell.count;
        double expectedCount = cell.weight * cell.expectedCount * level;
        counts[getGroup(cell.getLastDelay())] += count;
        expectedCounts[getGroup(cell.getLastDelay())] += expectedCount;
        byCell += computeGammaEvidence(count, expectedCount, CELL_SHAPE);
        levelTerm += count == 0 ? 0 : count * StrictMath.log(level);
      }
      double overall =
          computeGammaEvidence(Arrays.stream(counts).sum(), Arrays.stream(expectedCounts).sum(), 1);
      double byGroup =
          IntStream.range(0, GROUP_COUNT)
              .mapToDouble(group -> computeGammaEvidence(counts[group], expectedCounts[group], 1))
              .sum();
      double maximum = Math.max(byCell, Math.max(overall, byGroup));
      double sum =
          StrictMath.exp(overall - maximum)
              + StrictMath.exp(byGroup - maximum)
              + StrictMath.exp(byCell - maximum);
      logEvidences[age] += levelTerm + maximum + StrictMath.log(sum / 3);
    }
  }

  private void addCell(double[][] sums, Cell cell, int sign) {
    if (cell.eventDay >= firstDay) {
      sums[0][cell.eventDay - firstDay] += sign * cell.weight * cell.count;
      sums[1][cell.eventDay - firstDay] += sign * cell.weight * cell.expectedCount;
    }
  }

  /**
   * Returns the log evidence of a Poisson count whose mean has a Gamma multiplier with mean 1,
   * without the terms that {@link LevelFilter} omits too.
   */
  private static double computeGammaEvidence(double count, double expectedCount, double shape) {
    double scale =
        count == 0 ? 1 : Math.clamp(count / (MAX_GAMMA_MULTIPLIER * expectedCount), 1, 1e12);
    double evidence = -shape * StrictMath.log1p(scale * expectedCount / shape);
    return count == 0
        ? evidence
        : evidence
            + computeLogGamma(count + shape)
            - computeLogGamma(shape)
            - count * StrictMath.log(expectedCount + shape / scale)
            - StrictMath.log(scale);
  }

  /** Stirling's series, three steps of the recurrence further on. */
  private static double computeLogGamma(double x) {
    double y = x + 3;
    return (y - 0.5) * StrictMath.log(y)
        - y
        + 1 / (12 * y)
        + StrictMath.log(Math.sqrt(2 * Math.PI) / (x * (x + 1) * (x + 2)));
  }
}
