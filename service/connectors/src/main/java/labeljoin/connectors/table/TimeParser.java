package labeljoin.connectors.table;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses the times of one column into milliseconds since the epoch. Pass every cell to {@link
 * #observe} first: "01/02/2024" can only be read once another value has shown the order of day and
 * month. What the column leaves ambiguous is an error, never a guess.
 */
public final class TimeParser {
  /** How to read the spellings that are ambiguous by themselves. */
  public enum Format {
    AUTO,
    /** The day precedes the month. */
    DMY,
    MDY,
    /** The year comes first, also where it has two digits. */
    YMD,
    EPOCH_SECONDS,
    EPOCH_MILLIS,
    /** Days since 1899-12-30, as spreadsheets store dates. */
    SPREADSHEET
  }

  private static final String ISO_SHAPE = "0000-00-00T00:00:00.000000000";
  private static final int ISO_SECONDS_LENGTH = ISO_SHAPE.indexOf('.');
  private static final Pattern NUMBER = Pattern.compile("\\d{1,15}(?:[.,]\\d{1,15})?");
  private static final Pattern COMPACT_DATE =
      Pattern.compile(
          "((?:19|20)\\d\\d)(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])"
              + "(?:[T _-]?([01]\\d|2[0-3])(?:([0-5]\\d)(?:([0-5]\\d)(?:[.,]?(\\d{3}))?)?)?(Z|[-+]\\d{4})?)?");

  /** Such as 14072026, 07142026 or 260714. */
  private static final Pattern UNSEPARATED_DATE =
      Pattern.compile(
          "(?:%2$s%1$s|%1$s%2$s)(?:19|20)?\\d\\d|\\d\\d%1$s%2$s"
              .formatted("(?:0[1-9]|1[0-2])", "(?:0[1-9]|[12]\\d|3[01])"));

  private static final List<Format> DATE_ORDERS = List.of(Format.DMY, Format.MDY, Format.YMD);
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?"
              + "(?<first>\\d{1,4}|[a-z]{3,9})(?:st|nd|rd|th)?(?<separator>[-/. ]) ?"
              + "(?<second>\\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ] ?(?<third>\\d{1,4})"
              + "(?:(?:t|,? +(?:at )?)(?<hour>\\d{1,2}):(?<minute>\\d\\d)"
              + "(?::(?<seconds>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?(?:[ \u202f]?(?<half>[ap])m(?![a-z]))?"
              + " ?(?:(?<zone>[a-z+-][\\w+:/-]*)(?: ?[\\[(][\\w/ +-]+[\\])])?)?)?",
          Pattern.CASE_INSENSITIVE);

  /** Epoch seconds pass this value in the year 5138; epoch milliseconds passed it in 1973. */
  private static final double MIN_EPOCH_MILLIS = 1e11;

  private static final double MAX_EPOCH_MILLIS = 1e14;

  /** Spreadsheet dates from 1982 to 2091. */
  private static final double MIN_SPREADSHEET_DAYS = 30_000;

  private static final double MAX_SPREADSHEET_DAYS = 70_000;
  private static final LocalDateTime SPREADSHEET_EPOCH = LocalDate.of(1899, 12, 30).atStartOfDay();

  private final Format format;
  private final ZoneId zone;

  /** Whether a repeated or skipped local time gets any offset, for a check of plausibility. */
  private boolean isLenient;

  private boolean hasDayFirst;
  private boolean hasMonthFirst;
  private boolean mayBeYearFirst = true;

  /** The number of compact dates less the number of other numbers. */
  private long compactDateMargin;

  private boolean mayBeSpreadsheetDays = true;
  private boolean mayBeUnseparatedDates = true;

  /** The column's times under each order. An invalid date counts as {@code Long.MAX_VALUE}. */
  private final Map<Format, LongSummaryStatistics> timesByOrder = new EnumMap<>(Format.class);

  private @Nullable Cell largestNumber;

  /** {@code zone} applies to the times that have no offset. */
  public TimeParser(Format format, ZoneId zone) {
    this.format = format;
    this.zone = zone;
  }

  public void observe(Cell cell) {
    if (hasIsoShape(cell.text())) {
      return;
    }
    if (NUMBER.matcher(cell.text()).matches()) {
      double value = parseNumber(cell).doubleValue();
      compactDateMargin += COMPACT_DATE.matcher(cell.text()).matches() ? 1 : -1;
      mayBeSpreadsheetDays &= value >= MIN_SPREADSHEET_DAYS && value < MAX_SPREADSHEET_DAYS;
      mayBeUnseparatedDates =
          mayBeUnseparatedDates && UNSEPARATED_DATE.matcher(cell.text()).matches();
      if (largestNumber == null || value > parseNumber(largestNumber).doubleValue()) {
        largestNumber = cell;
      }
      return;
    }
    Matcher match = DATE_TIME.matcher(cell.text());
    if (match.matches() && hasAmbiguousOrder(match)) {
      hasDayFirst |= Integer.parseInt(match.group("first")) > 12;
      hasMonthFirst |= Integer.parseInt(match.group("second")) > 12;
      mayBeYearFirst &= !hasMonthFirst && Integer.parseInt(match.group("third")) <= 31;
    }
    if (format == Format.AUTO && match.matches() && match.group("first").length() <= 2) {
      for (Format order : DATE_ORDERS) {
        LongSummaryStatistics times =
            timesByOrder.computeIfAbsent(order, _ -> new LongSummaryStatistics());
        if (times.getMax() != Long.MAX_VALUE) {
          times.accept(findTime(cell, order).orElse(Long.MAX_VALUE));
        }
      }
    }
  }

  /**
   * Returns whether {@code cell}, which was read as a time before {@code minTime}, may be a later
   * one. A date may if the whole column is valid and not after {@code maxTime} in another order. A
   * number may be any digits of a date, unless one as long is an epoch time from {@code minTime}
   * on.
   */
  boolean mayBeCurrent(Cell cell, long minTime, long maxTime) {
    if (NUMBER.matcher(cell.text()).matches()) {
      return (format == Format.AUTO || DATE_ORDERS.contains(format))
          && !isDateOfDigits(cell.text())
          && (largestNumber == null
              || parseNumber(largestNumber).toBigInteger().toString().length()
                  != parseNumber(cell).toBigInteger().toString().length()
              || parse(largestNumber) < minTime);
    }
    return timesByOrder.entrySet().stream()
        .filter(order -> order.getValue().getMax() <= maxTime)
        .anyMatch(order -> findTime(cell, order.getKey()).orElse(Long.MIN_VALUE) >= minTime);
  }

  /** Returns whether every observed date is from {@code minTime} to {@code maxTime} as YMD. */
  boolean isInRangeYearFirst(long minTime, long maxTime) {
    LongSummaryStatistics times = timesByOrder.get(Format.YMD);
    return times != null && times.getMin() >= minTime && times.getMax() <= maxTime;
  }

  /** Returns whether the observed dates are valid as YMD, and then span less time than as DMY. */
  boolean isShorterYearFirst() {
    LongSummaryStatistics yearFirst = timesByOrder.get(Format.YMD);
    LongSummaryStatistics dayFirst = timesByOrder.get(Format.DMY);
    return yearFirst != null
        && dayFirst != null
        && yearFirst.getMax() != Long.MAX_VALUE
        && yearFirst.getMax() - yearFirst.getMin() < dayFirst.getMax() - dayFirst.getMin();
  }

  /** Returns whether {@code cell} is a time under any format. */
  boolean mayBeTime(Cell cell) {
    return Arrays.stream(Format.values()).anyMatch(other -> findTime(cell, other).isPresent());
  }

  OptionalLong findTime(Cell cell, Format otherFormat) {
    try {
      TimeParser other = new TimeParser(otherFormat, zone);
      other.isLenient = true;
      return OptionalLong.of(other.parse(cell));
    } catch (TableException invalid) {
      return OptionalLong.empty();
    }
  }

  /** The most common spelling, for which the patterns would take most of an import's time. */
  private static boolean hasIsoShape(String text) {
    int end = text.length() - (text.endsWith("Z") ? 1 : 0);
    boolean matches =
        end == ISO_SECONDS_LENGTH || (end > ISO_SECONDS_LENGTH + 1 && end <= ISO_SHAPE.length());
    for (int index = 0; index < end && matches; index++) {
      char expected = ISO_SHAPE.charAt(index);
      char actual = text.charAt(index);
      matches =
          expected == '0'
              ? actual >= '0' && actual <= '9'
              : actual == expected || (expected == 'T' && actual == ' ');
    }
    return matches;
  }

  private long parseIsoTime(String text) {
    int millis = 0;
    for (int index = ISO_SECONDS_LENGTH + 1; index <= ISO_SECONDS_LENGTH + 3; index++) {
      millis =
          10 * millis
              + (index < text.length() ? Math.max(0, Character.digit(text.charAt(index), 10)) : 0);
    }
    LocalDateTime time =
        LocalDateTime.of(
            Integer.parseInt(text, 0, 4, 10),
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10),
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10));
    return toMillis(time, text.endsWith("Z") ? ZoneOffset.UTC : zone) + millis;
  }

  public long parse(Cell cell) {
    try {
      if (hasIsoShape(cell.text())) {
        return parseIsoTime(cell.text());
      } else if (cell.text().isEmpty()) {
        throw cell.createError("is empty; if the file ends with totals, pass --footer-rows");
      }
      Matcher compact = COMPACT_DATE.matcher(cell.text());
      boolean isNumber = NUMBER.matcher(cell.text()).matches();
      if (compact.matches() && (!isNumber || hasCompactDates())) {
        return parseCompactDate(cell, compact);
      } else if (isNumber && isDateOfDigits(cell.text())) {
        return toStartOfDay(parseUnseparatedDate(cell.text()), zone);
      } else if (isNumber && hasCompactDates()) {
        throw cell.createError("is not a date such as 20260131, as the column's other values are");
      } else if (isNumber) {
        return parseEpoch(cell);
      }
      Matcher match = DATE_TIME.matcher(cell.text());
      if (!match.matches()) {
        throw cell.createError("is not a time, such as 2026-01-31 14:30:00 or epoch seconds");
      }
      return match.group("hour") == null
          ? toStartOfDay(parseDate(cell, match), zone)
          : toMillis(
              parseDate(cell, match).atTime(parseTimeOfDay(match)),
              parseZone(cell, match.group("zone")));
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      throw cell.createError("is not a valid time: " + e.getMessage());
    }
  }

  private boolean hasCompactDates() {
    return format == Format.YMD
        || (compactDateMargin >= 0 && (format == Format.AUTO || DATE_ORDERS.contains(format)));
  }

  /** Returns whether the number {@code text} is read as the digits of a date. */
  private boolean isDateOfDigits(String text) {
    return (hasCompactDates() && COMPACT_DATE.matcher(text).matches())
        || (DATE_ORDERS.contains(format) && UNSEPARATED_DATE.matcher(text).matches());
  }

  private LocalDate parseUnseparatedDate(String text) {
    String first = text.substring(0, 2);
    String second = text.substring(2, 4);
    String third = text.substring(4);
    return format == Format.YMD
        ? createDate(first, second, third)
        : format == Format.DMY
            ? createDate(third, second, first)
            : createDate(third, first, second);
  }

  private long parseEpoch(Cell cell) {
    BigDecimal value = parseNumber(cell);
    if (format == Format.SPREADSHEET) {
      long seconds = Math.round(value.doubleValue() * 86_400);
      LocalDateTime time = SPREADSHEET_EPOCH.plusSeconds(seconds);
      return isDateOnly(cell) ? toStartOfDay(time.toLocalDate(), zone) : toMillis(time, zone);
    } else if (value.doubleValue() >= MAX_EPOCH_MILLIS) {
      throw cell.createError("is too large for epoch seconds or milliseconds");
    } else if (format == Format.AUTO && mayBeSpreadsheetDays) {
      throw cell.createError("is ambiguous; pass --time-format epoch_seconds or spreadsheet");
    } else if (format == Format.AUTO && mayBeUnseparatedDates) {
      throw cell.createError("is ambiguous; pass --time-format dmy, mdy, ymd or epoch_seconds");
    }
    boolean isMillis =
        format == Format.EPOCH_MILLIS
            || (format != Format.EPOCH_SECONDS && value.doubleValue() >= MIN_EPOCH_MILLIS);
    return value.movePointRight(isMillis ? 0 : 3).longValue();
  }

  private long parseCompactDate(Cell cell, Matcher match) {
    if (format != Format.YMD && match.group(4) != null && match.group(5) == null) {
      throw cell.createError("is ambiguous; pass --time-format ymd or epoch_seconds");
    }
    int[] parts =
        IntStream.rangeClosed(1, 7)
            .map(group -> Integer.parseInt(Objects.requireNonNullElse(match.group(group), "0")))
            .toArray();
    if (match.group(4) == null) {
      return toStartOfDay(LocalDate.of(parts[0], parts[1], parts[2]), zone);
    }
    return toMillis(
            LocalDateTime.of(parts[0], parts[1], parts[2], parts[3], parts[4], parts[5]),
            parseZone(cell, match.group(8)))
        + parts[6];
  }

  private ZoneId parseZone(Cell cell, @Nullable String name) {
    return name == null
        ? zone
        : TimeZones.findZone(name)
            .orElseThrow(
                () ->
                    cell.createError(
                        "has the time zone %s, which is unknown or denotes several; write an offset such as +02:00, or a region such as Europe/Paris"
                            .formatted(name)));
  }

  /** Returns whether {@code cell} is a date without a time of day. */
  boolean isDateOnly(Cell cell) {
    String text = cell.text();
    if (hasIsoShape(text)) {
      return false;
    } else if (NUMBER.matcher(text).matches()) {
      return format == Format.SPREADSHEET
          ? parseNumber(cell).stripTrailingZeros().scale() <= 0
          : text.length() <= "yyyymmdd".length() && isDateOfDigits(text);
    }
    Matcher match = DATE_TIME.matcher(text);
    return match.matches() && match.group("hour") == null;
  }

  /** Returns whether {@code cell} is a date and a time of day without a zone. */
  static boolean isLocalDateTime(Cell cell) {
    Matcher match = DATE_TIME.matcher(cell.text());
    Matcher compact = COMPACT_DATE.matcher(cell.text());
    return compact.matches()
        ? compact.group(4) != null && compact.group(8) == null
        : match.matches() && match.group("hour") != null && match.group("zone") == null;
  }

  private LocalDate parseDate(Cell cell, Matcher match) {
    String first = match.group("first");
    String second = match.group("second");
    String third = match.group("third");
    if (isNumeric(first) && (first.length() == 4 || format == Format.YMD)) {
      return createDate(first, second, third);
    } else if (format == Format.AUTO
        && mayBeYearFirst
        && hasAmbiguousOrder(match)
        && first.length() == 2
        && third.length() == 2
        && match.group("separator").equals("-")) {
      throw cell.createError("is ambiguous; pass --time-format ymd, dmy or mdy");
    }
    boolean isDayFirst = hasAmbiguousOrder(match) ? isDayFirst(cell, match) : isNumeric(first);
    return isDayFirst ? createDate(third, second, first) : createDate(third, first, second);
  }

  /** Dates with points put the day first, in every locale that uses them. */
  private boolean isDayFirst(Cell cell, Matcher match) {
    if (format == Format.DMY || format == Format.MDY) {
      return format == Format.DMY;
    } else if (hasDayFirst && hasMonthFirst) {
      throw cell.createError("is in a column that has both day-first and month-first dates");
    } else if (!hasDayFirst && !hasMonthFirst && !match.group("separator").equals(".")) {
      throw cell.createError("is ambiguous; pass --time-format dmy or mdy");
    }
    return !hasMonthFirst;
  }

  private static LocalDate createDate(String year, String month, String day) {
    if (year.length() != 2 && year.length() != 4) {
      throw new DateTimeException("the year must have 2 or 4 digits");
    }
    int yearNumber = Integer.parseInt(year);
    if (year.length() == 2) {
      yearNumber += yearNumber < 70 ? 2000 : 1900;
    }
    return LocalDate.of(yearNumber, parseMonth(month), Integer.parseInt(day));
  }

  private static Month parseMonth(String text) {
    if (isNumeric(text)) {
      return Month.of(Integer.parseInt(text));
    }
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(() -> new DateTimeException(text + " is not an English month name"));
  }

  private static LocalTime parseTimeOfDay(Matcher match) {
    int hour = Integer.parseInt(match.group("hour"));
    String half = match.group("half");
    if (half != null) {
      if (hour > 12) {
        throw new DateTimeException("an hour with AM or PM must be at most 12");
      }
      hour = hour % 12 + (half.equalsIgnoreCase("p") ? 12 : 0);
    }
    String fraction = Objects.requireNonNullElse(match.group("fraction"), "");
    return LocalTime.of(
        hour,
        Integer.parseInt(match.group("minute")),
        Integer.parseInt(Objects.requireNonNullElse(match.group("seconds"), "0")),
        Integer.parseInt((fraction + "000000000").substring(0, 9)));
  }

  private static boolean hasAmbiguousOrder(Matcher match) {
    String first = match.group("first");
    return first.length() <= 2 && isNumeric(first) && isNumeric(match.group("second"));
  }

  private static boolean isNumeric(String text) {
    return Character.isDigit(text.charAt(0));
  }

  private static BigDecimal parseNumber(Cell cell) {
    return new BigDecimal(cell.text().replace(',', '.'));
  }

  /** Returns whether {@code time} is the start of a day in the column's zone, or in UTC. */
  boolean isStartOfDay(long time) {
    return Stream.of(zone, ZoneOffset.UTC)
        .anyMatch(
            candidate ->
                toStartOfDay(LocalDate.ofInstant(Instant.ofEpochMilli(time), candidate), candidate)
                    == time);
  }

  /** Applies the zone of the times that have none. */
  long toMillis(LocalDateTime time) {
    return toMillis(time, zone);
  }

  /** Throws {@link DateTimeException} if a clock change repeats or skips {@code time}. */
  private long toMillis(LocalDateTime time, ZoneId timeZone) {
    ZoneOffsetTransition change =
        isLenient || timeZone instanceof ZoneOffset
            ? null
            : timeZone.getRules().getTransition(time);
    if (change != null) {
      throw new DateTimeException(
          "a clock change in %s %s it; write its offset, %s or %s, or export the times in UTC"
              .formatted(
                  timeZone,
                  change.isGap() ? "skips" : "repeats",
                  change.getOffsetBefore(),
                  change.getOffsetAfter()));
    }
    return time.atZone(timeZone).toInstant().toEpochMilli();
  }

  /** A day has one start, even if a clock change repeats or skips its midnight. */
  private static long toStartOfDay(LocalDate date, ZoneId timeZone) {
    return date.atStartOfDay(timeZone).toInstant().toEpochMilli();
  }
}
