package labeljoin.connectors.table;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a time whose date, time of day and zone may each have a column. Pass every row to {@link
 * #observe} first. It refuses a row that has a further part of the time in a column that was not
 * named, since ignoring that part would shift the time by hours.
 */
public final class TimeColumns {
  private static final Pattern ZONE_COLUMN_NAME =
      Pattern.compile(
          "(?i)(?:.*[ _-])?(?:tz|time[ _-]?zone|(?:utc|gmt|tz)[ _-]?offset)|.*timezone"
              + "|(?:.*[ _-])?(?:tz|time[ _-]?zone)[ _-]?(?:name|id|code|offset)");
  private static final Pattern ZONE_SHAPE =
      Pattern.compile("[A-Z]{1,3}T|[A-Z]\\w+/[\\w/+-]+|(?:UTC|GMT)[-+][\\d:]+|[-+]\\d\\d:?\\d\\d");
  private static final Pattern TIME_OF_DAY = Pattern.compile("\\d{1,2}:\\d\\d(?:[:. ].*)?");
  private static final Pattern MIDNIGHT = Pattern.compile("\\d[T ]00:00:00");
  private static final List<String> AMBIGUOUS_ZONES = List.of("CST", "IST", "BST", "AST");

  /** It counts as a time zone column only where its value has {@link #ZONE_SHAPE}. */
  private static final String AMBIGUOUS_COLUMN_NAME = "zone";

  private static final long YEAR_10000_SECONDS = 253_402_300_800L;

  private record OtherColumns(List<String> columnNames, int[] indexes) {}

  private final List<String> names;
  private final TimeParser.Format format;
  private final @Nullable ZoneId zone;
  private final TimeParser parser;
  private volatile OtherColumns otherColumns = new OtherColumns(List.of(), new int[0]);

  /**
   * Creates a reader of the columns {@code names}, whose values are joined in that order.
   *
   * @param zone the zone of times that have none. Null is UTC, unless the row suggests otherwise
   */
  public TimeColumns(List<String> names, TimeParser.Format format, @Nullable ZoneId zone) {
    this.names = List.copyOf(names);
    this.format = format;
    this.zone = zone;
    parser = new TimeParser(format, Objects.requireNonNullElse(zone, ZoneOffset.UTC));
  }

  /** Returns a new reader of the column {@code name}, with this one's format and zone. */
  public TimeColumns withName(String name) {
    return new TimeColumns(List.of(name), format, zone);
  }

  public List<String> getNames() {
    return names;
  }

  public void observe(NamedRow row) {
    if (findTimestamp(row) == null) {
      parser.observe(getCell(row));
    }
    checkOtherColumns(row);
  }

  public long parse(NamedRow row) {
    // A caller may have observed only the first rows, so local times are checked here too.
    Temporal timestamp = findTimestamp(row);
    if (timestamp instanceof Instant time) {
      return time.toEpochMilli();
    } else if (timestamp instanceof LocalDateTime time) {
      checkOtherColumns(row);
      try {
        return parser.toMillis(time);
      } catch (DateTimeException e) {
        throw getCell(row).createError("is not a valid time: " + e.getMessage());
      }
    }
    Cell time = getCell(row);
    if (!time.text().endsWith("Z")) {
      checkOtherColumns(row);
    }
    return parser.parse(time);
  }

  public boolean isDateOnly(NamedRow row) {
    return findTimestamp(row) == null && parser.isDateOnly(getCell(row));
  }

  /** Returns whether {@code row}, which was read as {@code time}, is how a date is stored. */
  public boolean isMidnight(NamedRow row, long time) {
    return parser.isStartOfDay(time) || MIDNIGHT.matcher(getCell(row).text()).find();
  }

  /** Returns a stored time that needs no text, since its year is an ordinary one. */
  private @Nullable Temporal findTimestamp(NamedRow row) {
    int index = names.size() == 1 ? row.findColumn(names.getFirst()) : -1;
    Temporal timestamp = index < 0 ? null : row.findTimestamp(index);
    long seconds =
        switch (timestamp) {
          case Instant time -> time.getEpochSecond();
          case LocalDateTime time -> time.toEpochSecond(ZoneOffset.UTC);
          case null, default -> -1;
        };
    return seconds >= 0 && seconds < YEAR_10000_SECONDS ? timestamp : null;
  }

  /** Returns whether {@code row} has a time under any format. */
  public boolean mayHaveTime(NamedRow row) {
    return parser.mayBeTime(getCell(row));
  }

  /** Returns whether {@code row}, which was read as {@code time}, may be another one in range. */
  public boolean isAmbiguous(NamedRow row, long time, long minTime, long maxTime) {
    return time < minTime
        ? parser.mayBeCurrent(getCell(row), minTime, maxTime)
        : parser.isInRangeYearFirst(minTime, maxTime)
            && parser.findTime(getCell(row), TimeParser.Format.YMD).orElse(time) != time;
  }

  /** Throws {@link TableException} if the observed dates are closer with their years first. */
  public void checkYearOrder(Path file) {
    if (parser.isShorterYearFirst()) {
      throw new TableException(
          "%s, column %s: is ambiguous; pass --time-format dmy or ymd"
              .formatted(file, names.getFirst()));
    }
  }

  /** Returns the joined value. */
  public Cell getCell(NamedRow row) {
    Cell first = row.getCell(names.getFirst());
    if (names.size() == 1) {
      // The text of a large double has an exponent. A float is too coarse for a time.
      return first.text().indexOf('E') > 0
              && row.findFloatingPoint(row.findColumn(names.getFirst())) instanceof Double number
          ? new Cell(
              BigDecimal.valueOf(number).toPlainString(),
              first.file(),
              first.lineNumber(),
              first.column())
          : first;
    }
    List<Cell> parts = names.stream().map(row::getCell).toList();
    return new Cell(
        joinParts(parts, Cell::text, " ").strip(),
        first.file(),
        first.lineNumber(),
        joinParts(parts, Cell::column, " + "));
  }

  private static String joinParts(
      List<Cell> parts, Function<Cell, String> getText, String separator) {
    return parts.stream().map(getText).collect(Collectors.joining(separator));
  }

  /** Returns the indexes of the columns that may hold a part of the time, although not named. */
  public IntStream listOtherColumns(List<String> columnNames, ToIntFunction<String> findColumn) {
    int nextIndex = findColumn.applyAsInt(names.getLast()) + 1;
    return IntStream.range(0, columnNames.size())
        .filter(
            index ->
                index == nextIndex
                    || isZoneColumnName(columnNames.get(index))
                    || columnNames.get(index).equalsIgnoreCase(AMBIGUOUS_COLUMN_NAME));
  }

  @SuppressWarnings("ReferenceEquality") // The rows of one pass share their list of names.
  private void checkOtherColumns(NamedRow row) {
    if (zone != null) {
      return;
    }
    OtherColumns others = otherColumns;
    if (others.columnNames != row.getColumnNames()) {
      List<String> columnNames = row.getColumnNames();
      others =
          new OtherColumns(columnNames, listOtherColumns(columnNames, row::findColumn).toArray());
      otherColumns = others;
    }
    for (int index : others.indexes) {
      Cell other = row.getCell(index);
      if (other.text().indexOf(':') > 0
          && TIME_OF_DAY.matcher(other.text()).matches()
          && isDateOnly(row)) {
        throw createError(other, "the time of day", getCell(row));
      } else if (isZoneOtherThanUtc(other) && TimeParser.isLocalDateTime(getCell(row))) {
        throw createError(other, "the time zone", getCell(row));
      }
    }
  }

  private static boolean isZoneColumnName(String name) {
    return (name.indexOf('z') >= 0
            || name.indexOf('Z') >= 0
            || name.endsWith("set")
            || name.endsWith("SET"))
        && ZONE_COLUMN_NAME.matcher(name).matches();
  }

  private static boolean isZoneOtherThanUtc(Cell cell) {
    boolean hasZoneName = isZoneColumnName(cell.column());
    if (cell.isMissing() || (!hasZoneName && !hasZoneShape(cell.text()))) {
      return false;
    }
    return TimeZones.findZone(cell.text())
        .map(found -> !found.normalized().equals(ZoneOffset.UTC))
        .orElse(
            hasZoneName
                || cell.column().equalsIgnoreCase(AMBIGUOUS_COLUMN_NAME)
                || AMBIGUOUS_ZONES.contains(cell.text()));
  }

  private static boolean hasZoneShape(String text) {
    char first = text.charAt(0);
    return ((first >= 'A' && first <= 'Z') || first == '+' || first == '-')
        && ZONE_SHAPE.matcher(text).matches();
  }

  private static TableException createError(Cell other, String part, Cell time) {
    return other.createError(
        "seems to be %s of column %s. Repeat --time-column for each part of the time, or pass --time-zone to ignore this column"
            .formatted(part, time.column()));
  }
}
