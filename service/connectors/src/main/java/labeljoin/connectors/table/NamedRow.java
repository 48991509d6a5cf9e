package labeljoin.connectors.table;

import java.time.temporal.Temporal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of a delimited or Parquet file, or an object of an NDJSON file.
 *
 * <p>A {@link Cell} has all that the rules of a value need. The methods for <i>plain</i> values are
 * a fast path that creates no object, for the usual cells that no rule changes or refuses. They may
 * decline any cell. Their {@code acceptsPoint} is {@link NumberParser#acceptsPlainPoint}.
 */
public interface NamedRow {
  long NO_INTEGER = Long.MIN_VALUE;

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

  /**
   * Returns an {@code Instant} or a {@code LocalDateTime} if the file stores one; otherwise null.
   */
  default @Nullable Temporal findTimestamp(int columnIndex) {
    return null;
  }

  /** Returns the length of the text that this row keeps in memory, unused columns included. */
  default int getCharCount() {
    return 0;
  }

  /** If this is true, the cell's text is empty. In a typed file, it tells null from "". */
  default boolean isEmpty(int columnIndex) {
    return false;
  }

  /** Returns the nearest float of a plain number; otherwise NaN. */
  default float findPlainFloat(int columnIndex, boolean acceptsPoint) {
    return Float.NaN;
  }

  /** Returns the nearest double of a plain number; otherwise NaN. */
  default double findPlainDouble(int columnIndex, boolean acceptsPoint) {
    return Double.NaN;
  }

  /** Returns a plain integer; otherwise {@link #NO_INTEGER}. */
  default long findPlainInteger(int columnIndex, boolean acceptsPoint) {
    return NO_INTEGER;
  }

  /**
   * Copies plain ASCII text of 1 to {@code maxLength} bytes, and returns its length; otherwise -1.
   */
  default int copyPlainText(int columnIndex, byte[] target, int offset, int maxLength) {
    return -1;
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
