package labeljoin.learning.learner.pattern;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import labeljoin.learning.learner.pattern.FraudPattern.Condition;
import labeljoin.learning.learner.tree.BinRanges;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;

/**
 * Fits the bounds and the odds of the patterns by maximum likelihood, given the trees' margins, and
 * keeps {@link Observations#addedOdds} equal to their sum.
 */
public final class PatternFit {
  private static final int MAX_STEP_COUNT = 20;
  private static final double TOLERANCE = 0.01;
  private static final double INITIAL_ODDS = 0.01;
  private static final double MIN_ODDS = 1e-9;
  private static final double MAX_ODDS = 100;

  // In units of log-likelihood.
  private static final double END_PENALTY = 11;
  private static final double ADDITION_MARGIN = 1;
  private static final double REMOVAL_MARGIN = 1;
  private static final double WIDENING_LOSS = 1;
  private static final double CONFIRMATION_MARGIN = 2;
  private static final double MIN_PERIOD_GAIN = 10;
  private static final double MIN_COUNT_GAIN = 7;

  private static final double NARROWING_FACTOR = 2.5;
  private static final int WORK_PER_ROW = 60;

  private record Choice(Condition condition, double gain) {}

  private final List<Column> columns;
  private final Observations observations;
  private final List<FraudPattern> patterns = new ArrayList<>();
  private final int timeColumnIndex;
  private long workCount;

  /** The first so many patterns are known from other evidence than this sample. */
  private int knownCount;

  public PatternFit(List<Column> columns, Observations observations, TimeIndex times) {
    this.columns = columns;
    this.observations = observations;
    timeColumnIndex = times.getColumnIndex();
  }

  public long getWorkCount() {
    return workCount;
  }

  public List<FraudPattern> getPatterns() {
    return patterns;
  }

  /** Call it before {@link #addPattern}. */
  public void addKnownPattern(FraudPattern pattern) {
    patterns.add(pattern);
    applyOdds(pattern, 1);
    knownCount++;
  }

  public void addPattern(List<Condition> conditions) {
    FraudPattern pattern = fitOdds(new FraudPattern(conditions, INITIAL_ODDS));
    patterns.add(pattern);
    applyOdds(pattern, 1);
  }

  public void refinePatterns() {
    for (int index = 0; index < patterns.size(); index++) {
      FraudPattern pattern = patterns.get(index);
      applyOdds(pattern, -1);
      pattern = fitOdds(fitConditions(fitOdds(pattern)));
      patterns.set(index, pattern);
      applyOdds(pattern, 1);
    }
  }

  private void applyOdds(FraudPattern pattern, int sign) {
    for (int row : pattern.selectRows(columns)) {
      observations.addedOdds[row] =
          Math.max(0, observations.addedOdds[row] + sign * pattern.addedOdds());
    }
  }

  private FraudPattern fitOdds(FraudPattern pattern) {
    int[] rows = pattern.selectRows(columns);
    double odds = pattern.addedOdds();
    for (int iteration = 0; iteration < MAX_STEP_COUNT; iteration++) {
      double step = observations.computeAddedOddsStep(rows, odds);
      odds = Math.clamp(odds * StrictMath.exp(step), MIN_ODDS, MAX_ODDS);
      workCount += (long) WORK_PER_ROW * rows.length / 2;
      if (Math.abs(step) < TOLERANCE) {
        break;
      }
    }
    return new FraudPattern(pattern.conditions(), odds);
  }

  /** Moves or drops each condition in turn, and then adds one if it gains enough. */
  private FraudPattern fitConditions(FraudPattern initial) {
    FraudPattern pattern = initial;
    for (int index = 0; index < pattern.conditions().size(); index++) {
      int columnIndex = pattern.conditions().get(index).columnIndex();
      FraudPattern others = pattern.withoutCondition(index);
      int[] rows = others.selectRows(columns);
      double[] sums = sumGains(columnIndex, rows, computeGains(rows, pattern.addedOdds()));
      if (index == 0) {
        pattern = others.withCondition(0, choosePeriod(sums));
        continue;
      }
      Choice choice = chooseCondition(columnIndex, sums);
      if (choice.gain() > -REMOVAL_MARGIN || others.conditions().size() == 1) {
        pattern = others.withCondition(index, choice.condition());
      } else {
        pattern = others;
        index--;
      }
    }
    return pattern.conditions().size() > PatternSearch.MAX_CONDITION_COUNT
        ? pattern
        : addCondition(pattern);
  }

  /** A narrower region has higher odds, so each condition is tried with those too. */
  private FraudPattern addCondition(FraudPattern pattern) {
    int[] rows = pattern.selectRows(columns);
    FraudPattern best = pattern;
    double bestGain = Double.NaN;
    for (double odds : new double[] {pattern.addedOdds(), NARROWING_FACTOR * pattern.addedOdds()}) {
      double[] gains = computeGains(rows, odds);
      double totalGain = Arrays.stream(gains).sum();
      bestGain = Double.isNaN(bestGain) ? totalGain + ADDITION_MARGIN : bestGain;
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        if (!BinRanges.isEligible(columns.get(columnIndex))) {
          continue;
        }
        Choice choice = chooseCondition(columnIndex, sumGains(columnIndex, rows, gains));
        if (totalGain + choice.gain() > bestGain) {
          bestGain = totalGain + choice.gain();
          best = pattern.withCondition(pattern.conditions().size(), choice.condition());
        }
      }
    }
    return best;
  }

  /**
   * Removes each pattern that chance or a constant effect explains, and returns whether there was
   * one. The search can mistake an effect that the trees had not learned in full for a new one, and
   * refinement then moves it to whatever fits best.
   */
  public boolean removeUnconfirmedPatterns() {
    int patternCount = patterns.size();
    for (int index = patternCount - 1; index >= 0; index--) {
      FraudPattern pattern = patterns.get(index);
      applyOdds(pattern, -1);
      if (isConfirmed(pattern, index < knownCount)) {
        applyOdds(pattern, 1);
      } else {
        patterns.remove(index);
        knownCount -= index < knownCount ? 1 : 0;
      }
    }
    return patterns.size() < patternCount;
  }

  private boolean isConfirmed(FraudPattern pattern, boolean known) {
    double penalty =
        pattern.conditions().stream()
            .mapToDouble(
                condition -> BinRanges.computePenalty(columns.get(condition.columnIndex())))
            .reduce(CONFIRMATION_MARGIN, Double::sum);
    double gain = computeTotalGain(pattern);
    if (known) {
      return gain >= CONFIRMATION_MARGIN;
    }
    return gain >= penalty
        && gain - computeTotalGain(pattern.withoutCondition(0)) >= MIN_PERIOD_GAIN
        && hasMoreFraud(pattern);
  }

  /**
   * Returns whether the region's fraud has risen relative to the other payments. Its fraud rate
   * also rises when its legitimate payments pause, as some do at certain hours, and those will
   * return.
   */
  private boolean hasMoreFraud(FraudPattern pattern) {

    Condition period = pattern.conditions().getFirst();
    PeriodHistogram histogram = new PeriodHistogram(columns.get(timeColumnIndex));
    BitSet regionRows = new BitSet();
    Arrays.stream(pattern.withoutCondition(0).selectRows(columns)).forEach(regionRows::set);
    for (int row = 0; row < observations.getCount(); row++) {
      boolean inRegion = regionRows.get(row);
      histogram.addRow(
          row,
          period.containsRow(columns, row),
          inRegion && observations.labels[row] ? 1 : 0,
          inRegion ? 0 : observations.computeProbability(row, observations.margins[row]));
    }
    workCount += (long) WORK_PER_ROW * observations.getCount() / 2;
    int binCount = histogram.accumulateCounts();
    return histogram.computeStatistic(0, binCount - 1, 0) >= MIN_COUNT_GAIN;
  }

  private double computeTotalGain(FraudPattern pattern) {
    return Arrays.stream(computeGains(pattern.selectRows(columns), pattern.addedOdds())).sum();
  }

  /**
   * Returns the best range by {@code sums}, those of {@link #sumGains}, and its penalized gain over
   * no condition.
   */
  private Choice chooseCondition(int columnIndex, double[] sums) {
    Column column = columns.get(columnIndex);
    int[] best = {1, 1};
    BinRanges.visitRanges(
        column,
        (lowBin, highBin) -> {
          if (sums[highBin + 1] - sums[lowBin] > sums[best[1] + 1] - sums[best[0]]) {
            best[0] = lowBin;
            best[1] = highBin;
          }
        });
    double gain = sums[best[1] + 1] - sums[best[0]];
    double limit = gain - WIDENING_LOSS;
    int lastBin = sums.length - 2;
    // The likeliest bound is at the outermost fraud, and the true one lies beyond it.
    if (!column.categorical()) {
      while (best[0] > 1 && sums[best[1] + 1] - sums[best[0] - 1] > limit) {
        best[0]--;
      }
      while (best[1] < lastBin && sums[best[1] + 2] - sums[best[0]] > limit) {
        best[1]++;
      }
    }
    return new Choice(
        new Condition(columnIndex, best[0], best[1]),
        gain - sums[lastBin + 1] - BinRanges.computePenalty(column));
  }

  /** Returns the best range of time bins. It ends before the newest only if that gains clearly. */
  private Condition choosePeriod(double[] sums) {
    int lastBin = sums.length - 2;
    Condition best = new Condition(timeColumnIndex, 0, lastBin);
    double bestGain = Double.NEGATIVE_INFINITY;
    int startBin = 0;
    for (int endBin = 0; endBin <= lastBin; endBin++) {
      startBin = sums[endBin] < sums[startBin] ? endBin : startBin;
      double gain = sums[endBin + 1] - sums[startBin] - (endBin == lastBin ? 0 : END_PENALTY);
      if (gain > bestGain) {
        bestGain = gain;
        best = new Condition(timeColumnIndex, startBin, endBin);
      }
    }
    return best;
  }

  /** Returns, for each of {@code rows}, the log-likelihood that adding {@code odds} gains. */
  private double[] computeGains(int[] rows, double odds) {
    double[] gains = new double[rows.length];
    for (int index = 0; index < rows.length; index++) {
      gains[index] = observations.computeAddedOddsGain(rows[index], odds);
    }
    workCount += (long) WORK_PER_ROW * rows.length;
    return gains;
  }

  /** Returns, by bin, the sum of the gains in the bins below it. */
  private double[] sumGains(int columnIndex, int[] rows, double[] gains) {
    Column column = columns.get(columnIndex);
    double[] sums = new double[column.upperKeys().length + 1];
    for (int index = 0; index < rows.length; index++) {
      sums[(column.bins()[rows[index]] & 0xFF) + 1] += gains[index];
    }
    for (int bin = 1; bin < sums.length; bin++) {
      sums[bin] += sums[bin - 1];
    }
    workCount += rows.length;
    return sums;
  }
}
