package labeljoin.connectors.label;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.LineReader;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TextFile;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.request.FieldNames;
import org.jspecify.annotations.Nullable;

/** The labels of a table or an NDJSON file. Construction validates every row, in bounded memory. */
public final class LabelFile {
  private static final int CHUNK_ROW_COUNT = 512;
  private static final int PARSER_COUNT = 8;
  private static final String LABEL_ID_COLUMN = "label_id";
  private static final String EVENT_TIME_COLUMN = "event_time";
  private static final String DATE_ONLY_COLUMN = "date_only";
  private static final String DEFAULT_REVISION_COLUMN = "revision";
  private static final FieldNames REVISION_NAME = new FieldNames(0, DEFAULT_REVISION_COLUMN);

  private static final Pattern JSON_INTEGER = Pattern.compile("-?\\d+");
  private static final Pattern DECIMAL_COMMA_INTEGER = Pattern.compile("\\d+,0{1,2}");

  /**
   * Where a label's fields are.
   *
   * @param revisionColumn null for the column {@code revision}, which the file need not have
   * @param labelIdColumn null for none
   * @param eventTimes null for none
   * @param fixedValue the value of every row, in which case the file need not have {@code
   *     labelColumn}
   * @param aliased whether {@code idColumn} holds aliases
   * @param events converts each line of NDJSON to the rows that have these columns
   * @param excluded those of the columns {@code label_id} and {@code event_time} that are ignored
   */
  public record Mapping(
      String idColumn,
      TimeColumns times,
      String labelColumn,
      @Nullable String revisionColumn,
      @Nullable String labelIdColumn,
      @Nullable TimeColumns eventTimes,
      @Nullable LabelValue fixedValue,
      boolean aliased,
      @Nullable LabelMapping events,
      List<String> excluded) {
    public static Mapping createForEvents(LabelMapping events) {
      var times = new TimeColumns(List.of("label_time"), TimeParser.Format.AUTO, ZoneOffset.UTC);
      var eventTimes =
          new TimeColumns(List.of(EVENT_TIME_COLUMN), TimeParser.Format.AUTO, ZoneOffset.UTC);
      return new Mapping(
          events.getKeyName(),
          times,
          "label",
          null,
          LABEL_ID_COLUMN,
          eventTimes,
          null,
          events.isAliased(),
          events,
          List.of());
    }

    /** Returns whether the columns have the names of {@code POST /v1/labels}. */
    private boolean hasApiNames() {
      return idColumn.equals(aliased ? "alias" : "request_id")
          && times.getNames().equals(List.of("label_time"));
    }

    /** Returns the mapping that also reads the optional fields of {@code POST /v1/labels}. */
    private Mapping withApiFields() {
      return new Mapping(
          idColumn,
          times,
          labelColumn,
          revisionColumn,
          labelIdColumn == null && isUnused(LABEL_ID_COLUMN) ? LABEL_ID_COLUMN : labelIdColumn,
          eventTimes == null && isUnused(EVENT_TIME_COLUMN)
              ? times.withName(EVENT_TIME_COLUMN)
              : eventTimes,
          fixedValue,
          aliased,
          events,
          excluded);
    }

    /** Returns whether no option names {@code column}. */
    private boolean isUnused(String column) {
      return Stream.of(
              List.of(idColumn, labelColumn),
              times.getNames(),
              listNamedOptionalColumns(),
              excluded)
          .allMatch(names -> TableReader.findColumns(names, column).length == 0);
    }

    /** Returns the columns that a row may leave empty, but that the file must have. */
    private List<String> listNamedOptionalColumns() {
      return Stream.of(
              revisionColumn,
              labelIdColumn,
              eventTimes == null ? null : eventTimes.getNames().getFirst())
          .filter(name -> name != null && events == null)
          .toList();
    }
  }

  /**
   * The times that are plausible, inclusive.
   *
   * @param skipsExpired whether a row before {@code minTime} is left out, and not an error
   */
  public record TimeRange(long minTime, long maxTime, boolean skipsExpired) {
    /** Returns false for an expired time that is skipped, and throws for any other outside. */
    public boolean contains(TimeColumns times, NamedRow row, long time) {
      checkNotAhead(times, row, time);
      if (times.isAmbiguous(row, time, minTime, maxTime)) {
        throw times
            .getCell(row)
            .createError(
                "is ambiguous: it may be %s, or another time within retention. Pass --time-format dmy, mdy, ymd, epoch_seconds or epoch_millis"
                    .formatted(Times.formatTime(time)));
      } else if (time < minTime && !skipsExpired) {
        throw times
            .getCell(row)
            .createError(
                "is %s, but the cluster keeps no payment before %s; check --time-format, or pass --skip-expired to leave out such rows"
                    .formatted(Times.formatTime(time), Times.formatTime(minTime)));
      }
      return time >= minTime;
    }

    public void checkNotAhead(TimeColumns times, NamedRow row, long time) {
      if (time > maxTime) {
        throw times
            .getCell(row)
            .createError(
                "is %s, which is ahead of the cluster clock; check --time-format and --time-zone"
                    .formatted(Times.formatTime(time)));
      }
    }
  }

  /** A label, its file and its line in that. */
  public record Row(Label label, Path path, long lineNumber) {
    /** Returns the label's alias or request id. */
    public String getKey() {
      return label.getAlias().isEmpty() ? label.getRequestId() : label.getAlias();
    }
  }

  private final Table table;
  private final Mapping mapping;
  private final TimeRange range;
  private final @Nullable TextFile ndjson;
  private final List<String> unseenColumns;

  /** The option that would read each column that may change a label's meaning, by its name. */
  private final Map<String, String> optionsByUnusedColumn = new TreeMap<>();

  private long totalRowCount;
  private long rowCount;
  private long skippedLineCount;

  /** Throws {@link TableException}, which names the line and the cause, on the first bad row. */
  public LabelFile(Table table, Mapping mapping, TimeRange range) throws IOException {
    this.table = table;
    this.range = range;
    unseenColumns = new ArrayList<>(mapping.listNamedOptionalColumns());
    ndjson =
        table instanceof Table.Delimited text
                && (detectNdjson(text.file()) || mapping.events != null)
            ? text.file()
            : null;
    this.mapping = ndjson != null && mapping.hasApiNames() ? mapping.withApiFields() : mapping;
    if (this.mapping.labelIdColumn == null && mapping.isUnused(LABEL_ID_COLUMN)) {
      optionsByUnusedColumn.put(LABEL_ID_COLUMN, "--label-id-column");
    }
    if (this.mapping.eventTimes == null && mapping.isUnused(EVENT_TIME_COLUMN)) {
      optionsByUnusedColumn.put(EVENT_TIME_COLUMN, "--event-time-column");
    }
    if (ndjson == null) {
      if (mapping.events != null) {
        throw new TableException(getPath() + " is not one NDJSON file, which --mapping needs");
      }
      try (RowReader rows = openRows()) {
        rows.checkTitles(this::mayBeLabel);
      }
    }
    readRows(rows -> rows.forEachOrdered(this::observeRow));
    if (!unseenColumns.isEmpty() && totalRowCount > 0) {
      throw new TableException(getPath() + " has no field " + unseenColumns.getFirst());
    }
    read(_ -> rowCount++);
  }

  public Path getPath() {
    return table.getPath();
  }

  /** Returns the number of labels that {@link #read} yields. */
  public long getRowCount() {
    return rowCount;
  }

  /** Returns the number of lines in which a {@link LabelMapping} has found no label. */
  public long getSkippedLineCount() {
    return skippedLineCount;
  }

  public long getExpiredRowCount() {
    return totalRowCount - rowCount;
  }

  /**
   * Parses the rows on several threads, and passes them to {@code consumer} in order on this one.
   */
  public void read(Consumer<Row> consumer) throws IOException {
    readRows(
        rows ->
            rows.gather(Gatherers.windowFixed(CHUNK_ROW_COUNT))
                .gather(Gatherers.mapConcurrent(PARSER_COUNT, this::parseChunk))
                .forEachOrdered(chunk -> chunk.forEach(consumer)));
  }

  private List<Row> parseChunk(List<NamedRow> rows) {
    List<Row> labels = new ArrayList<>(rows.size());
    for (NamedRow row : rows) {
      Label label = parseLabel(row);
      if (range.contains(mapping.times, row, label.getLabelTimeMs())) {
        Cell id = row.getCell(mapping.idColumn);
        labels.add(new Row(label, id.file(), id.lineNumber()));
      }
    }
    return labels;
  }

  private boolean mayBeLabel(NamedRow row) {
    return !row.getCell(mapping.idColumn).text().isEmpty()
        && mapping.times.mayHaveTime(row)
        && (mapping.fixedValue != null
            || LabelValues.findValue(row.getCell(mapping.labelColumn)).isPresent());
  }

  private void observeRow(NamedRow row) {
    mapping.times.observe(row);
    if (mapping.eventTimes != null && hasValue(row, mapping.eventTimes.getNames().getFirst())) {
      mapping.eventTimes.observe(row);
    }
    optionsByUnusedColumn.forEach(
        (column, option) -> {
          if (hasValue(row, column)) {
            throw row.getCell(column)
                .createError(
                    "may be the label's %1$s; pass %2$s %1$s to read it, or --exclude %1$s to ignore it"
                        .formatted(column, option));
          }
        });
    unseenColumns.removeIf(name -> row.findColumn(name) >= 0);
    boolean hasRevision = row.findColumn(getRevisionColumn()) >= 0;
    if (!hasRevision && (ndjson != null || totalRowCount == 0)) {
      for (int index = 0; index < row.getColumnNames().size(); index++) {
        try {
          REVISION_NAME.checkSpelling(row.getColumnNames().get(index));
        } catch (ServiceException misspelled) {
          throw row.getCell(index)
              .createError("seems to be a revision; name its column with --revision-column");
        }
      }
    }
    totalRowCount++;
  }

  private String getRevisionColumn() {
    return Objects.requireNonNullElse(mapping.revisionColumn, DEFAULT_REVISION_COLUMN);
  }

  private Label parseLabel(NamedRow row) {
    Label.Builder label = Label.newBuilder();
    String key = parseId(row, mapping.idColumn);
    if (mapping.labelIdColumn != null && hasValue(row, mapping.labelIdColumn)) {
      label.setLabelId(parseId(row, mapping.labelIdColumn));
    }
    if (mapping.eventTimes != null && hasValue(row, mapping.eventTimes.getNames().getFirst())) {
      label.setEventTimeMs(parseEventTime(mapping.eventTimes, row));
    }
    return (mapping.aliased ? label.setAlias(key) : label.setRequestId(key))
        .setLabelTimeMs(mapping.times.parse(row))
        .setDateOnly(
            mapping.times.isDateOnly(row)
                || (hasValue(row, DATE_ONLY_COLUMN)
                    && row.getCell(DATE_ONLY_COLUMN).parseBoolean()))
        .setValue(parseValue(row))
        .setRevision(parseRevision(row))
        .build();
  }

  private static boolean hasValue(NamedRow row, String column) {
    int index = row.findColumn(column);
    return index >= 0 && !row.getCell(index).isMissing();
  }

  private long parseEventTime(TimeColumns eventTimes, NamedRow row) {
    if (eventTimes.isDateOnly(row)) {
      throw eventTimes.getCell(row).createError("is a date, but must be the payment's exact time");
    }
    long time = eventTimes.parse(row);
    range.checkNotAhead(eventTimes, row, time);
    return time;
  }

  /** A JSON string is exact. Any other id may have passed through a numeric type. */
  private String parseId(NamedRow row, String column) {
    Cell cell = row.getStringCell(column);
    String id = cell.parseId();
    if (row instanceof NdjsonRow object) {
      if (!object.isString(column) && !JSON_INTEGER.matcher(id).matches()) {
        throw cell.createError("must be a string or an integer");
      }
    } else if (!table.hasTypedNumbers()) {
      cell.checkExportedId("import it from NDJSON or Parquet");
    }
    return id;
  }

  private LabelValue parseValue(NamedRow row) {
    if (mapping.fixedValue == null) {
      return LabelValues.parseCell(row.getCell(mapping.labelColumn));
    }
    if (row.findColumn(mapping.labelColumn) >= 0) {
      Cell cell = row.getCell(mapping.labelColumn);
      if (LabelValues.findValue(cell).orElse(mapping.fixedValue) != mapping.fixedValue) {
        throw cell.createError("contradicts --label");
      }
    }
    return mapping.fixedValue;
  }

  private int parseRevision(NamedRow row) {
    if (!hasValue(row, getRevisionColumn())) {
      return 0;
    }
    return row.getCell(getRevisionColumn())
        .applyRule(
            text ->
                LabelValues.parseRevision(
                    DECIMAL_COMMA_INTEGER.matcher(text).matches() ? text.replace(',', '.') : text));
  }

  private boolean detectNdjson(TextFile file) throws IOException {
    try (LineReader text = file.openLines()) {
      int first = readNonBlank(text);
      if (first == '[' && readNonBlank(text) == '{') {
        throw new TableException(
            getPath() + " is a JSON array; write one object a line instead, as `jq -c '.[]'` does");
      }
      return first == '{';
    }
  }

  private static int readNonBlank(LineReader text) throws IOException {
    int character = text.read();
    while (character >= 0 && Character.isWhitespace(character)) {
      character = text.read();
    }
    return character;
  }

  private void readRows(Consumer<Stream<NamedRow>> consumer) throws IOException {
    if (ndjson != null) {
      readNdjson(ndjson, consumer);
      return;
    }
    try (RowReader rows = openRows()) {
      consumer.accept(rows.streamRows());
    }
  }

  private RowReader openRows() throws IOException {
    List<String> required = new ArrayList<>(List.of(mapping.idColumn));
    required.addAll(mapping.times.getNames());
    if (mapping.fixedValue == null) {
      required.add(mapping.labelColumn);
    }
    required.addAll(mapping.listNamedOptionalColumns());
    return table.openRows(required);
  }

  private void readNdjson(TextFile file, Consumer<Stream<NamedRow>> consumer) throws IOException {
    try (LineReader text = file.openLines()) {
      skippedLineCount = 0;
      consumer.accept(
          LongStream.iterate(1, lineNumber -> lineNumber + 1)
              .mapToObj(lineNumber -> readEvent(text, lineNumber))
              .takeWhile(Objects::nonNull)
              .flatMap(List::stream));
    }
  }

  /** Returns the rows of the next line, or null at the end. */
  private @Nullable List<NdjsonRow> readEvent(LineReader text, long lineNumber) {
    String line = text.readLine();
    if (line == null || line.isBlank()) {
      return line == null ? null : List.of();
    }
    List<NdjsonRow> rows = NdjsonRow.parseLine(getPath(), lineNumber, line, mapping.events);
    skippedLineCount += rows.isEmpty() ? 1 : 0;
    return rows;
  }
}
