package labeljoin.core.config;

import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;

/**
 * Event times are milliseconds since the epoch; this class converts them, and durations, from and
 * to text.
 */
public final class Times {
  /** A frontier or watermark that is null. It is below every time. */
  public static final long NONE = Long.MIN_VALUE;

  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|h|d)");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Times() {}

  /** Parses an RFC 3339 time, truncated to the millisecond. An error names {@code field}. */
  public static long parseTime(String field, String text) {
    return TimeParser.parseTime(field, text.toCharArray(), 0, text.length());
  }

  /** Returns {@code times}, or a copy that {@link #NONE} extends to {@code length}. */
  public static long[] extendArray(long[] times, int length) {
    if (times.length >= length) {
      return times;
    }
    long[] extended = Arrays.copyOf(times, length);
    Arrays.fill(extended, times.length, length, NONE);
    return extended;
  }

  public static String formatTime(long time) {
    return Instant.ofEpochMilli(time).toString();
  }

  /** Parses a duration such as {@code 15m} into milliseconds. An error names {@code field}. */
  public static long parseDuration(String field, String text) {
    Matcher matcher = DURATION.matcher(text);
    if (!matcher.matches()) {
      throw ServiceException.invalid(
          field + " must be a whole number followed by ms, s, m, h or d, not \"" + text + "\"");
    }
    return Long.parseLong(matcher.group(1))
        * Objects.requireNonNull(UNIT_MILLIS.get(matcher.group(2)));
  }
}
