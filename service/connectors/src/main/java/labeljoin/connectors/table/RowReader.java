package labeljoin.connectors.table;

import java.io.Closeable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One pass over a {@link Table}. A row that it has returned may be read on any thread. */
public interface RowReader extends Closeable {
  /** Returns the names as the file spells them; an unnamed column has an empty one. */
  List<String> getColumnNames();

  /** Returns the index of the column {@code name}, or -1 if there is none. */
  int findColumn(String name);

  /** Declares, before the first row, that no other column will be read. */
  default void selectColumns(Set<Integer> columnIndexes) {}

  /** Returns the next data row, or null at the end. */
  @Nullable NamedRow readRow();

  default Stream<NamedRow> streamRows() {
    return Stream.<@Nullable NamedRow>generate(this::readRow).takeWhile(Objects::nonNull);
  }

  /**
   * Throws {@link TableException} if {@code isData} accepts a record before the header. Otherwise
   * it logs those lines as titles.
   */
  default void checkTitles(Predicate<NamedRow> isData) {}

  /** Returns whether the delimiter is that of the locales with a decimal comma. */
  default boolean usesSemicolons() {
    return false;
  }
}
