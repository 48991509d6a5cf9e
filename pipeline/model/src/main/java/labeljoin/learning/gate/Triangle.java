package labeljoin.learning.gate;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.learning.declaration.ReportCalendar;
import org.jspecify.annotations.Nullable;

/**
 * One source's fraud labels by event day and report day: a run-off triangle.
 *
 * <p>A day on which the source is closed is merged into its next open day, and the days since its
 * last open one are not observed yet. A day is closed by the declared calendar, if it has no label,
 * if its weekday usually has few, or if it has few and the next days make up for them. Merging a
 * day that was open delays evidence, and biases none.
 */
final class Triangle {
  /** The labels of one event day on one open day. The fit sets the fields that are not final. */
  static final class Cell {
    final int eventDay;
    final int reportDay;

    /** The labels became due with a delay from this one up to that of {@code reportDay}. */
    final int firstDelay;

    final double count;
    final double paymentExposure;

    /** The same with the factor of the report's weekday. */
    double exposure;

    /** At level 1. */
    double expectedCount;

    /** From 0 to 1: how far the cell counts as evidence on the level. */
    double weight;

    private Cell(int eventDay, int reportDay, int firstDelay, double count, double exposure) {
      this.eventDay = eventDay;
      this.reportDay = reportDay;
      this.firstDelay = firstDelay;
      this.count = count;
      this.exposure = exposure;
      paymentExposure = exposure;
    }

    int getLastDelay() {
      return reportDay - eventDay;
    }
  }

  /** A weekday with a lower share of the mean day's labels is closed. */
  private static final double MIN_OPEN_SHARE = 0.55;

  /** A longer run of days without labels is an outage, unless the source has had another. */
  private static final int MAX_CLOSED_DAY_COUNT = 14;

  final List<Cell> cells = new ArrayList<>();

  /** The weekdays on which the labels show the source to be open. */
  final List<DayOfWeek> openWeekdays;

  /** Whether the declared calendar has had no open day since the first payments. */
  final boolean awaitsFirstReport;

  /**
   * Reads the report days in {@code [firstDay, endDay)}.
   *
   * @param getExposure returns an event day's payments, weighted by their risk for this source
   */
  Triangle(
      LabelHistory history,
      int sourceIndex,
      int firstDay,
      int endDay,
      @Nullable ReportCalendar calendar,
      IntToDoubleFunction getExposure) {
    awaitsFirstReport =
        calendar != null && IntStream.range(firstDay + 1, endDay).noneMatch(calendar::isOpen);
    int dayCount = Math.max(0, endDay - firstDay);
    long[][] counts = new long[dayCount][];
    Arrays.setAll(counts, index -> history.getFraudCounts(sourceIndex, firstDay + index));
    long[] totals = Arrays.stream(counts).mapToLong(day -> Arrays.stream(day).sum()).toArray();
    double[] exposures =
        IntStream.range(firstDay, firstDay + dayCount).mapToDouble(getExposure).toArray();
    double[] medians = computeWeekdayMedians(totals);
    openWeekdays = findOpenWeekdays(medians, firstDay);
    boolean[] postponed = findPostponedDays(totals, medians);
    boolean[] inOutage = findOutages(totals);
    Set<Integer> retractedDays =
        history.findRetractedDays(sourceIndex, firstDay, firstDay + dayCount);
    IntToDoubleFunction getLiveShare = history.estimateLiveShares(sourceIndex);
    int firstIndex = 0;
    for (int index = 0; index < dayCount; index++) {
      int reportDay = firstDay + index;
      if ((calendar != null && !calendar.isOpen(reportDay))
          || !openWeekdays.contains(LocalDate.ofEpochDay(reportDay).getDayOfWeek())
          || postponed[index]
          || (totals[index] == 0 && !inOutage[index])) {
        continue;
      }
      boolean retracted = retractedDays.contains(reportDay);
      for (int event = Math.max(0, index - history.getMaxDelay());
          event <= index && !retracted;
          event++) {
        double count = 0;
        for (int merged = Math.max(event, firstIndex); merged <= index; merged++) {
          count +=
              getLiveShare.applyAsDouble(firstDay + merged)
                  * (double) counts[merged][merged - event];
        }
        if (exposures[event] > 0) {
          cells.add(
              new Cell(
                  firstDay + event,
                  reportDay,
                  Math.max(0, firstIndex - event),
                  count,
                  exposures[event]));
        }
      }
      firstIndex = index + 1;
    }
  }

  List<Cell> selectCells(Predicate<Cell> condition) {
    return cells.stream().filter(condition).toList();
  }

  boolean hasLabels() {
    return cells.stream().anyMatch(cell -> cell.count > 0);
  }

  /** Returns the median labels by the remainder of the day's index, or zeros in a first week. */
  private static double[] computeWeekdayMedians(long[] totals) {
    double[] medians = new double[7];
    for (int offset = 0; offset < 7 && totals.length >= 7; offset++) {
      long[] sorted =
          IntStream.iterate(offset, index -> index < totals.length, index -> index + 7)
              .mapToLong(index -> totals[index])
              .sorted()
              .toArray();
      medians[offset] = (sorted[sorted.length / 2] + sorted[(sorted.length - 1) / 2]) / 2.0;
    }
    return medians;
  }

  /**
   * Marks each run of days with few labels that the next days make up for, and all but the last of
   * those days. If there have been several, so may the newest days with few labels be one.
   */
  private static boolean[] findPostponedDays(long[] totals, double[] medians) {
    boolean[] postponed = new boolean[totals.length];
    double dailyMean = computeMedianWeek(totals) / 7;
    IntToDoubleFunction getUsualCount = index -> Math.max(dailyMean, medians[index % 7]);
    List<Integer> runLengths = new ArrayList<>();
    for (int start = 0, end = 0; start < totals.length; start = Math.max(start + 1, end)) {
      double shortfall = 0;
      for (end = start;
          end < totals.length && totals[end] <= MIN_OPEN_SHARE * getUsualCount.applyAsDouble(end);
          end++) {
        shortfall += getUsualCount.applyAsDouble(end) - (double) totals[end];
      }
      int runLength = end - start;
      if (end == totals.length) {
        Arrays.fill(
            postponed,
            start,
            end,
            runLengths.stream().filter(length -> length >= runLength).count() > 1);
      }
      double surplus = 0;
      for (;
          end < totals.length
              && surplus < shortfall / Discrepancy.MIN_FACTOR
              && totals[end] > Discrepancy.MIN_FACTOR * getUsualCount.applyAsDouble(end);
          end++) {
        surplus += (double) totals[end] - getUsualCount.applyAsDouble(end);
      }
      if (shortfall >= Nowcast.MIN_FRAUD_COUNT && surplus >= shortfall / 3) {
        Arrays.fill(postponed, start, end - 1, true);
        runLengths.add(runLength);
      }
    }
    return postponed;
  }

  /** Returns the median labels of seven days in a row, or 0 in a first week. */
  private static double computeMedianWeek(long[] totals) {
    long[] sums =
        IntStream.rangeClosed(7, totals.length)
            .mapToLong(end -> Arrays.stream(totals, end - 7, end).sum())
            .sorted()
            .toArray();
    return sums.length == 0 ? 0 : (double) sums[sums.length / 2];
  }

  private static List<DayOfWeek> findOpenWeekdays(double[] medians, int firstDay) {
    double mean = Arrays.stream(medians).average().orElseThrow();
    return IntStream.range(0, 7)
        .filter(offset -> medians[offset] + Math.sqrt(medians[offset] + 1) >= MIN_OPEN_SHARE * mean)
        .mapToObj(offset -> LocalDate.ofEpochDay((long) firstDay + offset).getDayOfWeek())
        .sorted()
        .toList();
  }

  /** Marks the longest run of days without labels, if it is over twice as long as any other. */
  private static boolean[] findOutages(long[] totals) {
    record Run(int start, int length) {}
    List<Run> runs = new ArrayList<>(List.of(new Run(0, 0)));
    for (int start = 0, end = 0; end <= totals.length; end++) {
      if (end == totals.length || totals[end] > 0) {
        runs.add(new Run(start, end - start));
        start = end + 1;
      }
    }
    runs.sort(Comparator.comparingInt(Run::length).reversed());
    boolean[] inOutage = new boolean[totals.length];
    Run longest = runs.getFirst();
    if (longest.length() > Math.max(MAX_CLOSED_DAY_COUNT, 2 * runs.get(1).length())) {
      Arrays.fill(inOutage, longest.start(), longest.start() + longest.length(), true);
    }
    return inOutage;
  }
}
