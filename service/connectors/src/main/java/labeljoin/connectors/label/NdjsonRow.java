package labeljoin.connectors.label;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import org.jspecify.annotations.Nullable;

/** One line of an NDJSON file. Its names match as those of a table's columns do. */
final class NdjsonRow implements NamedRow {
  private final Path file;
  private final long lineNumber;
  private final JsonNode object;
  private final List<String> names;

  private NdjsonRow(Path file, long lineNumber, JsonNode object) {
    this.file = file;
    this.lineNumber = lineNumber;
    this.object = object;
    names = object.properties().stream().map(Map.Entry::getKey).toList();
  }

  /** Returns the row of {@code line}, or with a {@code mapping} a row for each of its labels. */
  static List<NdjsonRow> parseLine(
      Path file, long lineNumber, String line, @Nullable LabelMapping mapping) {
    try {
      JsonNode object = JsonObjects.parse(line);
      return (mapping == null ? List.of(object) : mapping.convertEvent(object))
          .stream().map(label -> new NdjsonRow(file, lineNumber, label)).toList();
    } catch (ConnectorException e) {
      throw new TableException(file + ", line " + lineNumber + " " + e.getMessage());
    }
  }

  @Override
  public List<String> getColumnNames() {
    return names;
  }

  @Override
  public int findColumn(String name) {
    int foundIndex = -1;
    for (int index = 0; index < names.size(); index++) {
      if (TableReader.isSameName(names.get(index), name)) {
        if (foundIndex >= 0) {
          throw createError("two fields are named " + name);
        }
        foundIndex = index;
      }
    }
    return foundIndex;
  }

  @Override
  public Cell getCell(int columnIndex) {
    Cell cell = getStringCell(columnIndex);
    return new Cell(cell.text().strip(), file, lineNumber, cell.column(), cell.isExact());
  }

  @Override
  public Cell getStringCell(int columnIndex) {
    JsonNode value = object.get(names.get(columnIndex));
    String text =
        value.isNull() ? "" : value.isContainerNode() ? value.toString() : formatScalar(value);
    return new Cell(text, file, lineNumber, names.get(columnIndex), !value.isFloatingPointNumber());
  }

  @Override
  public Cell getCell(String name) {
    int index = findColumn(name);
    if (index < 0) {
      throw createError("has no field " + name + "; its fields are " + names);
    }
    return getCell(index);
  }

  /** Returns whether the field {@code name}, which the row must have, is a JSON string. */
  boolean isString(String name) {
    return object.get(getCell(name).column()).isTextual();
  }

  private static String formatScalar(JsonNode value) {
    return value.isBigDecimal() && Math.abs(value.decimalValue().scale()) < 20
        ? value.decimalValue().toPlainString()
        : value.asText();
  }

  private TableException createError(String cause) {
    return new TableException(file + ", line " + lineNumber + ": " + cause);
  }
}
