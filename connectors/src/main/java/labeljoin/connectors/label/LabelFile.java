package labeljoin.connectors.label;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TimeParser;
import org.jspecify.annotations.Nullable;

/** The labels of a CSV or NDJSON file, plain or gzip. Opening it validates every row. */
public final class LabelFile {
  private static final int MAX_ID_BYTES = 128;
  private static final Pattern REVISION = Pattern.compile("(\\d{1,10})(?:[.,]0+)?");

  /**
   * What a spreadsheet makes of a long number. The digits are lost, so the label would match no
   * payment.
   */
  private static final Pattern ROUNDED_ID = Pattern.compile("\\d[.,]\\d+E\\+\\d+");

  /**
   * Where a label's fields are.
   *
   * @param fixedValue the value of every row, in which case {@code labelColumn} is not read
   * @param revisionColumn used if the file has it
   */
  public record Mapping(
      String idColumn,
      String timeColumn,
      String labelColumn,
      String revisionColumn,
      @Nullable LabelValue fixedValue) {}

  /** A label and its line in the file. */
  public record Row(Label label, long lineNumber) {}

  private record Cells(Cell id, Cell time, @Nullable Cell label, @Nullable Cell revision) {}

  private final Path file;
  private final Mapping mapping;
  private final TimeParser times;
  private long rowCount;

  /** Throws {@link TableException}, which names the line and the cause, on the first bad row. */
  public LabelFile(Path file, Mapping mapping, TimeParser times) throws IOException {
    this.file = file;
    this.mapping = mapping;
    this.times = times;
    readCells(cells -> times.observe(cells.time));
    read(row -> rowCount++);
  }

  public Path getPath() {
    return file;
  }

  public long getRowCount() {
    return rowCount;
  }

  public void read(Consumer<Row> consumer) throws IOException {
    readCells(cells -> consumer.accept(new Row(parseLabel(cells), cells.id.lineNumber())));
  }

  private Label parseLabel(Cells cells) {
    String id = cells.id.getRequiredText();
    if (id.getBytes(StandardCharsets.UTF_8).length > MAX_ID_BYTES
        || !StandardCharsets.UTF_8.newEncoder().canEncode(id)) {
      throw cells.id.createError("must be valid Unicode of at most " + MAX_ID_BYTES + " bytes");
    }
    if (ROUNDED_ID.matcher(id).matches()) {
      throw cells.id.createError(
          "is an id that a spreadsheet has rounded; export the column as text");
    }
    return Label.newBuilder()
        .setRequestId(id)
        .setLabelTimeMs(times.parse(cells.time))
        .setValue(
            cells.label == null
                ? Objects.requireNonNull(mapping.fixedValue)
                : parseValue(cells.label))
        .setRevision(parseRevision(cells.revision))
        .build();
  }

  private static LabelValue parseValue(Cell cell) {
    Optional<LabelValue> named = LabelValues.find(cell.text());
    try {
      return named.orElseGet(
          () -> cell.parseBoolean() ? LabelValue.LABEL_VALUE_FRAUD : LabelValue.LABEL_VALUE_LEGIT);
    } catch (TableException notBoolean) {
      throw cell.createError(
          "must be fraud, legit or declined; or 1 or true for fraud, and 0 or false for legit");
    }
  }

  private static int parseRevision(@Nullable Cell cell) {
    if (cell == null || cell.isMissing()) {
      return 0;
    }
    Matcher match = REVISION.matcher(cell.text());
    if (!match.matches() || Long.parseLong(match.group(1)) > Integer.MAX_VALUE) {
      throw cell.createError("must be a whole number from 0 to " + Integer.MAX_VALUE);
    }
    return Integer.parseInt(match.group(1));
  }

  private void readCells(Consumer<Cells> consumer) throws IOException {
    try {
      if (isNdjson()) {
        readNdjson(consumer);
      } else {
        readTable(consumer);
      }
    } catch (CharacterCodingException e) {
      throw new TableException(file + " is not UTF-8 text; save it as UTF-8");
    }
  }

  private boolean isNdjson() throws IOException {
    try (BufferedReader text = TableReader.openText(file)) {
      int first = readNonBlank(text);
      if (first == '[' && readNonBlank(text) == '{') {
        throw new TableException(
            file + " is a JSON array; write one object a line instead, as `jq -c '.[]'` does");
      }
      return first == '{';
    }
  }

  private static int readNonBlank(BufferedReader text) throws IOException {
    int character = text.read();
    while (character >= 0 && Character.isWhitespace(character)) {
      character = text.read();
    }
    return character;
  }

  private void readTable(Consumer<Cells> consumer) throws IOException {
    List<String> required =
        mapping.fixedValue == null
            ? List.of(mapping.idColumn, mapping.timeColumn, mapping.labelColumn)
            : List.of(mapping.idColumn, mapping.timeColumn);
    try (TableReader table = TableReader.open(file, required)) {
      int[] columns = required.stream().mapToInt(table::findColumn).toArray();
      int revisionColumn = table.findColumn(mapping.revisionColumn);
      for (TableReader.Row row = table.readRow(); row != null; row = table.readRow()) {
        consumer.accept(
            new Cells(
                row.getCell(columns[0]),
                row.getCell(columns[1]),
                columns.length > 2 ? row.getCell(columns[2]) : null,
                revisionColumn < 0 ? null : row.getCell(revisionColumn)));
      }
    }
  }

  private void readNdjson(Consumer<Cells> consumer) throws IOException {
    try (BufferedReader text = TableReader.openText(file)) {
      long lineNumber = 1;
      for (String line = text.readLine(); line != null; line = text.readLine(), lineNumber++) {
        if (!line.isBlank()) {
          consumer.accept(parseLine(line, lineNumber));
        }
      }
    }
  }

  private Cells parseLine(String line, long lineNumber) {
    JsonNode object;
    try {
      object = JsonObjects.parse(line.getBytes(StandardCharsets.UTF_8));
    } catch (ConnectorException e) {
      throw new TableException(file + ", line " + lineNumber + " " + e.getMessage());
    }
    Function<String, Cell> getCell =
        name -> {
          JsonNode value =
              object.properties().stream()
                  .filter(field -> field.getKey().equalsIgnoreCase(name))
                  .map(Map.Entry::getValue)
                  .findFirst()
                  .orElse(null);
          return new Cell(
              value == null || value.isNull() ? "" : value.asText(), file, lineNumber, name);
        };
    return new Cells(
        getCell.apply(mapping.idColumn),
        getCell.apply(mapping.timeColumn),
        mapping.fixedValue == null ? getCell.apply(mapping.labelColumn) : null,
        getCell.apply(mapping.revisionColumn));
  }
}
