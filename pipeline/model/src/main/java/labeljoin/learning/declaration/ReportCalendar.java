package labeljoin.learning.declaration;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import labeljoin.core.join.DailyCount;

/**
 * The UTC days on which a source reports. What is due on another day is expected on the next one.
 *
 * @param weekdays not empty
 * @param holidays days from the epoch
 */
public record ReportCalendar(List<DayOfWeek> weekdays, List<Integer> holidays) {
  public ReportCalendar {
    weekdays = weekdays.stream().distinct().sorted().toList();
    holidays = holidays.stream().distinct().sorted().toList();
  }

  /** Returns a name such as {@code mon}. */
  public static String abbreviateWeekday(DayOfWeek day) {
    return day.name().substring(0, 3).toLowerCase(Locale.ROOT);
  }

  /** Returns the share of the time in {@code [fromTime, toTime)} on which the source is open. */
  public double computeOpenShare(long fromTime, long toTime) {
    long openMillis = 0;
    for (int day = DailyCount.toDay(fromTime); day <= DailyCount.toDay(toTime); day++) {
      long startTime = day * DailyCount.DAY_MILLIS;
      openMillis +=
          isOpen(day)
              ? Math.min(toTime, startTime + DailyCount.DAY_MILLIS) - Math.max(fromTime, startTime)
              : 0;
    }
    return (double) openMillis / (toTime - fromTime);
  }

  /**
   * Returns the latest time, up to {@code time}, by which the source had reported all that was due.
   * The backlog of closed days may take the whole of the next open one.
   */
  public long findTimeWithoutBacklog(long time) {
    int day = DailyCount.toDay(time);
    if (isOpen(day) && isOpen(day - 1)) {
      return time;
    }
    while (!isOpen(day - 1)) {
      day--;
    }
    return day * DailyCount.DAY_MILLIS;
  }

  /** Returns whether the source reports on {@code day}, which counts from the epoch. */
  public boolean isOpen(int day) {
    return weekdays.contains(LocalDate.ofEpochDay(day).getDayOfWeek()) && !holidays.contains(day);
  }
}
