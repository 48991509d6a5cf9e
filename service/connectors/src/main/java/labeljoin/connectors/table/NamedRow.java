package labeljoin.connectors.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of a delimited file, or an object of an NDJSON file. */
public interface NamedRow {
  List<String> getColumnNames();

  /** Returns the index of the column {@code name}, or -1 if there is none. */
  int findColumn(String name);

  Cell getCell(int columnIndex);

  default long getLineNumber() {
    return getCell(0).lineNumber();
  }

  /** Returns the cell of an id or a string feature, whose padding may be part of the value. */
  default Cell getStringCell(int columnIndex) {
    return getCell(columnIndex);
  }

  default Cell getStringCell(String name) {
    int index = findColumn(name);
    return index < 0 ? getCell(name) : getStringCell(index);
  }

  /** Returns the value if the file stores it as a finite float or double; otherwise null. */
  default @Nullable Number findFloatingPoint(int columnIndex) {
    return null;
  }

  /** Returns whether the file stores the cell as text, whose decimal mark is its writer's. */
  default boolean isText(int columnIndex) {
    return true;
  }

  /** Returns the cell of a column that the row must have. */
  default Cell getCell(String name) {
    return getCell(findColumn(name));
  }
}
