package labeljoin.connectors.table;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;

/** A file of rows with named columns, which can be read several times. */
public interface Table extends Closeable {
  Path getPath();

  /** Starts a pass. Throws {@link TableException} if one of {@code requiredColumns} is absent. */
  RowReader openRows(Collection<String> requiredColumns) throws IOException;

  /** Returns whether the file stores numbers as such, so that their text has a decimal point. */
  boolean hasTypedNumbers();

  /** Returns the keys of the file's own metadata. */
  default Set<String> readMetadataKeys() throws IOException {
    return Set.of();
  }

  /** A delimited text file. */
  record Delimited(TextFile file, TableReader.Dialect dialect) implements Table {
    @Override
    public Path getPath() {
      return file.getPath();
    }

    @Override
    public RowReader openRows(Collection<String> requiredColumns) throws IOException {
      return TableReader.open(file, dialect, requiredColumns);
    }

    @Override
    public boolean hasTypedNumbers() {
      return false;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
