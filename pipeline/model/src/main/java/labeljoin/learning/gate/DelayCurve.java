package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.learning.gate.Triangle.Cell;
import org.jspecify.annotations.Nullable;

/**
 * One source's labels per unit of exposure at level 1, by delay in days.
 *
 * <pre>
 * usual -- a change in reporting --> changed -- the labels return, or are accepted --> usual
 * </pre>
 *
 * <p>While the source is changed, the fraud rate is computed from its former curve. The new one is
 * fitted all the same, so the source goes on showing how the level moves.
 */
final class DelayCurve {
  /** What the cells from an onset on are used for. */
  enum Use {
    USUAL,
    CHANGED,
    EXCLUDED
  }

  /** A cell belongs to the last period that contains it. */
  record Period(Onset onset, Use use) {}

  /**
   * The saved form.
   *
   * @param formerRates those before the last change, up to the longest delay that was observed.
   *     They fill in for the delays that have not been observed since
   * @param formerExposures by delay: the exposure on which they were fitted
   * @param declared whether the operator has declared the change a fault
   */
  record State(
      List<Period> periods,
      double[] rates,
      double[] formerRates,
      double[] formerExposures,
      boolean declared) {}

  /** Neighbouring delays share a prior rate. */
  private static final int[] BIN_STARTS = {
    0, 1, 2, 3, 4, 5, 6, 8, 10, 13, 16, 20, 24, 28, 33, 39, 46, 53, 61, 75, 90, 105
  };

  /** The cells of this many report days are judged by the curve, rather than confirm it. */
  static final int RECENT_DAY_COUNT = 7;

  /** Keeps the rate of a delay without labels above 0. */
  private static final double MIN_BIN_COUNT = 0.05;

  /** The least variation of a day's labels beyond that of a Poisson count. */
  private static final double MIN_NOISE_SIGMA = 0.1;

  /** A Poisson count with a lower mean is too far from normal for {@link #CHI_SQUARED_MEDIAN}. */
  private static final double MIN_NORMAL_COUNT = 5;

  /** With one degree of freedom. */
  private static final double CHI_SQUARED_MEDIAN = 0.455;

  private final List<Period> periods;
  private final double[] rates;
  private double[] formerRates;
  private double[] formerExposures;
  private boolean declared;

  /** By delay: the exposure on which the last fit observed it, at the level of its days. */
  private final double[] exposures;

  private double dispersion = 1;

  DelayCurve(int maxDelay, @Nullable State state) {
    periods = new ArrayList<>(state == null ? List.of() : state.periods());
    rates = state == null ? new double[maxDelay + 1] : state.rates();
    formerRates = state == null ? new double[0] : state.formerRates();
    formerExposures = state == null ? new double[0] : state.formerExposures();
    declared = state != null && state.declared();
    exposures = new double[rates.length];
    if (state == null) {
      Arrays.fill(rates, 1);
    }
  }

  State getState() {
    return new State(List.copyOf(periods), rates, formerRates, formerExposures, declared);
  }

  /** Returns the onset of the change that has been neither accepted nor undone, or null. */
  @Nullable Onset getChange() {
    return periods.isEmpty() || periods.getLast().use() != Use.CHANGED
        ? null
        : periods.getLast().onset();
  }

  boolean isDeclaredFaulty() {
    return declared;
  }

  /** Returns the rates that count as fraud. */
  double[] getUsualRates() {
    double[] usualRates = new double[rates.length];
    Arrays.setAll(usualRates, delay -> exposures[delay] > 0 ? rates[delay] : 0);
    System.arraycopy(formerRates, 0, usualRates, 0, getChange() == null ? 0 : formerRates.length);
    return usualRates;
  }

  double[] getRates() {
    return rates;
  }

  int findMedianDelay() {
    double[] sums = accumulateRates(getUsualRates());
    return (int)
        Arrays.stream(sums, 1, sums.length).filter(sum -> 2 * sum < sums[rates.length]).count();
  }

  /** Returns the exposure on which the usual rate of {@code delay} was fitted. */
  double getExposure(int delay) {
    double formerExposure = delay < formerExposures.length ? formerExposures[delay] : 0;
    return getChange() != null && formerExposure > 0
        ? formerExposure
        : Math.max(exposures[delay], formerExposure);
  }

  double getDispersion() {
    return dispersion;
  }

  /** Starts a change, whose former rates are those of the last fit unless one is open. */
  void openChange(Onset onset) {
    if (getChange() == null) {
      int delayCount = countObservedDelays();
      formerRates = Arrays.copyOf(rates, delayCount);
      formerExposures = Arrays.copyOf(exposures, delayCount);
    }
    replaceUse(Use.CHANGED, Use.EXCLUDED);
    periods.add(new Period(onset, Use.CHANGED));
  }

  /** Starts a fault of which it is not known whether it also concerns the earlier payments. */
  void openFault(int day) {
    openChange(new Onset(true, day));
    openChange(new Onset(false, day));
  }

  /** Leaves out the cells from {@code start} up to {@code end}, whose cause is unknown. */
  void excludeCells(Onset start, Onset end) {
    periods.add(new Period(start, Use.EXCLUDED));
    periods.add(new Period(end, Use.USUAL));
  }

  void declareFault() {
    declared = getChange() != null;
  }

  /** Makes the changed labels the usual ones. */
  void acceptChange() {
    Onset onset = periods.getLast().onset();
    periods.clear();
    periods.add(new Period(new Onset(true, Integer.MIN_VALUE), Use.EXCLUDED));
    periods.add(new Period(onset, Use.USUAL));
    declared = false;
  }

  /** Ends the change, since the labels from {@code onset} on are the usual ones. */
  void closeChange(Onset onset) {
    System.arraycopy(formerRates, 0, rates, 0, formerRates.length);
    replaceUse(Use.CHANGED, Use.EXCLUDED);
    periods.add(new Period(onset, Use.USUAL));
    declared = false;
  }

  /** Forgets the periods that no cell from {@code firstDay} on belongs to. */
  void dropPeriods(int firstDay) {
    while (periods.size() > 1 && periods.get(1).onset().day() <= firstDay) {
      periods.removeFirst();
    }
  }

  void scaleRates(double factor) {
    for (double[] values : List.of(rates, formerRates)) {
      Arrays.setAll(values, delay -> factor * values[delay]);
    }
  }

  /**
   * Makes one step of expectation maximization, and sets each cell's expected count and weight. As
   * in the Mantel-Haenszel method, a cell counts as far as its rate is known from other cells.
   *
   * @param isSuspect true for the cells that must not move the curve
   */
  void fitCells(
      List<Cell> cells, IntToDoubleFunction getLevel, Predicate<Cell> isSuspect, int today) {
    Use fittedUse = getChange() == null ? Use.USUAL : Use.CHANGED;
    double[] counts = new double[rates.length];
    double[] settledExposures = new double[rates.length];
    double[] allExposures = new double[rates.length];
    double[] sums = accumulateRates(rates);
    double dailyExposure = 0;
    Arrays.fill(exposures, 0);
    for (Cell cell : cells) {
      double exposure = cell.exposure * getLevel.applyAsDouble(cell.eventDay);
      dailyExposure += exposure / cells.size();
      double share = isSuspect.test(cell) ? 0 : 1;
      double countPerRate = share * cell.count / sumRates(sums, cell);
      for (int delay = cell.firstDelay;
          delay <= cell.getLastDelay() && getUse(cell) == fittedUse;
          delay++) {
        counts[delay] += countPerRate * rates[delay];
        exposures[delay] += share * exposure;
        settledExposures[delay] += cell.reportDay < today - RECENT_DAY_COUNT ? share * exposure : 0;
        allExposures[delay] += exposure;
      }
    }
    for (int delay = 0; delay < formerRates.length; delay++) {
      // The former curve counts as a day of labels only until the delay has been observed as long.
      double exposure = Math.max(0, dailyExposure - exposures[delay]);
      counts[delay] += exposure * formerRates[delay];
      exposures[delay] += exposure;
    }
    double[] weights = new double[rates.length];
    double[] suspectWeights = new double[rates.length];
    for (int bin = 0; bin < BIN_STARTS.length && BIN_STARTS[bin] < rates.length; bin++) {
      int from = BIN_STARTS[bin];
      int to =
          bin + 1 < BIN_STARTS.length ? Math.min(rates.length, BIN_STARTS[bin + 1]) : rates.length;
      double exposure = Arrays.stream(exposures, from, to).sum();
      double count = Math.max(MIN_BIN_COUNT, Arrays.stream(counts, from, to).sum());
      for (int delay = from; delay < to && exposure > 0; delay++) {
        // The bin's rate is a Gamma prior, so that enough labels can show a fixed delay within it.
        rates[delay] =
            (counts[delay] + Nowcast.MIN_FRAUD_COUNT)
                / (exposures[delay] + Nowcast.MIN_FRAUD_COUNT * exposure / count);
      }
      double settled = Arrays.stream(settledExposures, from, to).sum();
      Arrays.fill(weights, from, to, settled / (Double.MIN_NORMAL + exposure));
      Arrays.fill(
          suspectWeights,
          from,
          to,
          settled / (Double.MIN_NORMAL + Arrays.stream(allExposures, from, to).sum()));
    }
    double dailyCount = 0;
    for (int delay = 0; delay < rates.length; delay++) {
      dailyCount += exposures[delay] > 0 ? dailyExposure * rates[delay] : 0;
    }
    sums = accumulateRates(rates);
    // The cells of a change that has ended fit neither curve, and their noise would hide that end.
    Predicate<Cell> isSettled =
        cell ->
            getUse(cell) == Use.USUAL
                && !isSuspect.test(cell)
                && cell.reportDay < today - RECENT_DAY_COUNT;
    dispersion = 1 + estimateNoiseVariance(cells, isSettled, getLevel, today) * dailyCount;
    double[] usualSums = accumulateRates(getUsualRates());
    // Added labels may be false, so a changed source is no more evidence than it was.
    double trust =
        getChange() == null
            ? 1
            : Math.min(1, usualSums[rates.length] / sums[Math.max(1, countObservedDelays())]);
    for (Cell cell : cells) {
      Use use = getUse(cell);
      cell.expectedCount = cell.exposure * sumRates(use == fittedUse ? sums : usualSums, cell);
      cell.weight =
          (use == fittedUse
                  ? trust * (isSuspect.test(cell) ? suspectWeights : weights)[cell.getLastDelay()]
                  : use == Use.USUAL ? 1 : 0)
              / dispersion;
    }
  }

  /**
   * Returns the relative variance of a day's labels beyond that of a Poisson count, from the sums
   * of the settled cells by report day and group of delays. It is a lower confidence bound of their
   * median, which an earlier attack or flood does not raise.
   */
  private double estimateNoiseVariance(
      List<Cell> cells, Predicate<Cell> isSettled, IntToDoubleFunction getLevel, int today) {
    int dayCount = cells.isEmpty() ? 0 : today - cells.getFirst().reportDay;
    double[] counts = new double[dayCount * FaultSearch.GROUP_COUNT];
    double[] expectedCounts = new double[counts.length];
    double[] sums = accumulateRates(getUsualRates());
    for (Cell cell : cells) {
      if (isSettled.test(cell)) {
        int index =
            (today - 1 - cell.reportDay) * FaultSearch.GROUP_COUNT
                + FaultSearch.getGroup(cell.getLastDelay());
        counts[index] += cell.count;
        expectedCounts[index] +=
            cell.exposure * getLevel.applyAsDouble(cell.eventDay) * sumRates(sums, cell);
      }
    }
    double[] variances =
        IntStream.range(0, counts.length)
            .filter(index -> expectedCounts[index] >= MIN_NORMAL_COUNT)
            .mapToDouble(
                index -> {
                  double error = counts[index] / expectedCounts[index] - 1;
                  return error * error / CHI_SQUARED_MEDIAN - 1 / expectedCounts[index];
                })
            .sorted()
            .toArray();
    int rank = (int) Math.max(0, variances.length / 2.0 - Math.sqrt(variances.length));
    return Math.clamp(
        variances.length == 0 ? 0 : variances[rank], MIN_NOISE_SIGMA * MIN_NOISE_SIGMA, 1);
  }

  Use getUse(Cell cell) {
    for (int index = periods.size() - 1; index >= 0; index--) {
      if (periods.get(index).onset().containsCell(cell)) {
        return periods.get(index).use();
      }
    }
    return Use.USUAL;
  }

  /** Returns, by delay, the sum of the rates of the shorter delays. */
  static double[] accumulateRates(double[] rates) {
    double[] sums = new double[rates.length + 1];
    Arrays.setAll(sums, delay -> delay == 0 ? 0 : sums[delay - 1] + rates[delay - 1]);
    return sums;
  }

  static double sumRates(double[] sums, Cell cell) {
    return Math.max(Double.MIN_NORMAL, sums[cell.getLastDelay() + 1] - sums[cell.firstDelay]);
  }

  private int countObservedDelays() {
    return (int) Arrays.stream(exposures).takeWhile(exposure -> exposure > 0).count();
  }

  private void replaceUse(Use oldUse, Use newUse) {
    periods.replaceAll(
        period -> period.use() == oldUse ? new Period(period.onset(), newUse) : period);
  }
}
