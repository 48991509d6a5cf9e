package labeljoin.workload.traffic;

import java.util.ArrayList;
import java.util.List;
import labeljoin.workload.api.Pipeline;

/**
 * Maps a sequence number to its event time. The rate is piecewise constant, times an optional daily
 * cycle. Instances are immutable.
 */
public final class ArrivalSchedule {
  private static final int PEAK_HOUR = 18;

  /**
   * From {@code startTime} on, a day has {@code paymentsPerDay} payments.
   *
   * @param firstSequence the payment at {@code startTime}, or NaN if no gap precedes it
   */
  private record RateChange(long startTime, double paymentsPerDay, double firstSequence) {}

  private final List<RateChange> changes;
  private final double dailyAmplitude;

  /** The share of a day's payments that precede each hour, from 0 to 1. */
  private final double[] cumulativeShares = new double[25];

  private final double[] firstSequences;
  private final double[] startPhases;

  private ArrivalSchedule(List<RateChange> changes, double dailyAmplitude) {
    this.changes = changes;
    this.dailyAmplitude = dailyAmplitude;
    for (int hour = 0; hour < 24; hour++) {
      double cycle = StrictMath.cos(2 * Math.PI * (hour - PEAK_HOUR) / 24);
      cumulativeShares[hour + 1] = cumulativeShares[hour] + (1 + dailyAmplitude * cycle) / 24;
    }
    cumulativeShares[24] = 1;
    startPhases = changes.stream().mapToDouble(change -> toPhase(change.startTime())).toArray();
    firstSequences = new double[changes.size()];
    for (int index = 1; index < changes.size(); index++) {
      double dayCount = startPhases[index] - startPhases[index - 1];
      firstSequences[index] =
          Double.isNaN(changes.get(index).firstSequence())
              ? firstSequences[index - 1] + dayCount * changes.get(index - 1).paymentsPerDay()
              : changes.get(index).firstSequence();
    }
  }

  /** Returns a constant rate, with payment 0 at {@code startTime}. */
  public static ArrivalSchedule of(long startTime, double paymentsPerDay) {
    return new ArrivalSchedule(List.of(createChange(startTime, paymentsPerDay, 0)), 0);
  }

  /** Makes the rate 1.6 times the mean at 18:00 UTC, and 0.4 times at 06:00. */
  public ArrivalSchedule withDailyPeak() {
    return new ArrivalSchedule(changes, 0.6);
  }

  /** Sets the rate from {@code time} on, which must not precede an earlier change. */
  public ArrivalSchedule withRateFrom(long time, double paymentsPerDay) {
    return withChange(createChange(time, paymentsPerDay, Double.NaN));
  }

  /** Delays {@code sequence} to {@code time}, and sets the rate from then on. */
  public ArrivalSchedule withGapBefore(long sequence, long time, double paymentsPerDay) {
    if (time < getEventTime(sequence)) {
      throw new IllegalArgumentException("time " + time + " precedes that of payment " + sequence);
    }
    return withChange(createChange(time, paymentsPerDay, (double) sequence));
  }

  private ArrivalSchedule withChange(RateChange change) {
    long time = change.startTime();
    if (time < changes.getLast().startTime()) {
      throw new IllegalArgumentException("time " + time + " precedes the last rate change");
    }
    List<RateChange> extended = new ArrayList<>(changes);
    extended.add(change);
    return new ArrivalSchedule(List.copyOf(extended), dailyAmplitude);
  }

  /** Multiplies the rate by {@code factor} between {@code fromTime} and {@code toTime}. */
  public ArrivalSchedule withSurge(long fromTime, long toTime, double factor) {
    double rate = changes.getLast().paymentsPerDay();
    return withRateFrom(fromTime, factor * rate).withRateFrom(toTime, rate);
  }

  public long getStartTime() {
    return changes.getFirst().startTime();
  }

  /** Returns the event time of {@code sequence}; it never decreases with the sequence. */
  public long getEventTime(long sequence) {
    int index = findChange(sequence);
    double phase = getPhase(index, sequence);
    long time = (long) Math.floor(phase) * Pipeline.DAY + Math.round(toMillisOfDay(phase));
    return Math.max(changes.get(index).startTime(), time);
  }

  /**
   * Returns how far into the millisecond of its event time {@code sequence} is due, so that the
   * payments of one millisecond are evenly spaced on a clock of speed 1.
   */
  public int getSubMillisNanos(long sequence) {
    double millis = toMillisOfDay(getPhase(findChange(sequence), sequence)) + 0.5;
    return (int) ((millis - Math.floor(millis)) * 1e6);
  }

  /** Returns the number of payments with an event time of at most {@code time}. */
  public long countPaymentsUntil(long time) {
    long low = 0;
    long high = 1;
    while (getEventTime(high) <= time) {
      high *= 2;
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getEventTime(middle) <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the days since the epoch, with each fraction of a day weighted by its traffic. */
  private double toPhase(long time) {
    long timeOfDay = Math.floorMod(time, Pipeline.DAY);
    int hour = (int) (timeOfDay / Pipeline.HOUR);
    double fraction = (double) (timeOfDay % Pipeline.HOUR) / Pipeline.HOUR;
    double hourShare = cumulativeShares[hour + 1] - cumulativeShares[hour];
    return Math.floorDiv(time, Pipeline.DAY) + cumulativeShares[hour] + fraction * hourShare;
  }

  private int findChange(long sequence) {
    int index = firstSequences.length - 1;
    while (index > 0 && sequence < firstSequences[index]) {
      index--;
    }
    return index;
  }

  private double getPhase(int changeIndex, long sequence) {
    return startPhases[changeIndex]
        + (sequence - firstSequences[changeIndex]) / changes.get(changeIndex).paymentsPerDay();
  }

  private double toMillisOfDay(double phase) {
    double share = phase - Math.floor(phase);
    int hour = Math.min(23, (int) (share * 24));
    while (share < cumulativeShares[hour]) {
      hour--;
    }
    while (hour < 23 && share >= cumulativeShares[hour + 1]) {
      hour++;
    }
    double hourShare = cumulativeShares[hour + 1] - cumulativeShares[hour];
    double hours = hour + (share - cumulativeShares[hour]) / hourShare;
    return hours * Pipeline.HOUR;
  }

  private static RateChange createChange(long time, double paymentsPerDay, double firstSequence) {
    if (!(paymentsPerDay > 0)) {
      throw new IllegalArgumentException("paymentsPerDay must be positive: " + paymentsPerDay);
    }
    return new RateChange(time, paymentsPerDay, firstSequence);
  }
}
