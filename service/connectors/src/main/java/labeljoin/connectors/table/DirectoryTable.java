package labeljoin.connectors.table;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The part files under a directory as one table, as warehouses export it. All have the same format
 * and columns. A subdirectory {@code name=value} adds a column, as in Hive. Names that start with a
 * dot or an underscore are no parts, nor are empty files that can be complete.
 */
public final class DirectoryTable implements Table {
  /** Opens one part. Only one is open at a time in each pass. */
  public interface PartOpener {
    Table openPart(FileSnapshot file) throws IOException;
  }

  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
  private static final String S3_DIRECTORY_SUFFIX = "_$folder$";
  private static final Set<String> NONEMPTY_EXTENSIONS = Set.of("parquet", "gz");

  private final Path directory;
  private final PartOpener opener;
  private final List<Path> partPaths;
  private final boolean hasTypedNumbers;

  /** They outlive their passes, so that a later pass detects a replaced part. */
  private final Map<Path, FileSnapshot> snapshots = new HashMap<>();

  public DirectoryTable(Path directory, PartOpener opener) throws IOException {
    this.directory = directory;
    this.opener = opener;
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      files = paths.filter(path -> !Files.isDirectory(path) && !isHidden(path)).sorted().toList();
    }
    Map<Boolean, List<Path>> filesByEmptiness =
        files.stream().collect(Collectors.partitioningBy(DirectoryTable::isEmptyFile));
    partPaths = filesByEmptiness.getOrDefault(false, List.of());
    TransactionalTables.checkParts(directory, partPaths);
    if (partPaths.isEmpty()) {
      throw new TableException(directory + " is a directory without a data file");
    }
    try (Table first = openPart(partPaths.getFirst())) {
      hasTypedNumbers = first.hasTypedNumbers();
    }
    filesByEmptiness.getOrDefault(true, List.of()).forEach(this::checkEmptyFile);
  }

  @Override
  public Path getPath() {
    return directory;
  }

  @Override
  public RowReader openRows(Collection<String> requiredColumns) throws IOException {
    return new Reader(requiredColumns);
  }

  @Override
  public boolean hasTypedNumbers() {
    return hasTypedNumbers;
  }

  @Override
  public void close() {}

  private Table openPart(Path path) throws IOException {
    FileSnapshot file = snapshots.get(path);
    if (file == null) {
      file = FileSnapshot.open(path);
      snapshots.put(path, file);
    }
    return opener.openPart(file);
  }

  private boolean isHidden(Path path) {
    return listSegments(path)
        .anyMatch(name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
  }

  private static boolean isEmptyFile(Path path) {
    if (!Files.isRegularFile(path)) {
      throw new TableException(
          path + " is a link without a target, or no regular file; restore or remove it");
    }
    try {
      return Files.size(path) == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Plain text may be empty, and so may a marker. A Parquet or gzip part has been truncated. */
  private void checkEmptyFile(Path path) {
    String extension = MoreFiles.getFileExtension(path);
    if (NONEMPTY_EXTENSIONS.contains(extension.toLowerCase(Locale.ROOT))
        || (hasTypedNumbers
            && extension.equals(MoreFiles.getFileExtension(partPaths.getFirst()))
            && !path.toString().endsWith(S3_DIRECTORY_SUFFIX))) {
      throw new TableException(
          path + " is empty, which no complete Parquet or gzip file is; restore or remove it");
    }
  }

  private Stream<String> listSegments(Path path) {
    return StreamSupport.stream(directory.relativize(path).spliterator(), false)
        .map(Path::toString);
  }

  private Map<String, String> readDirectoryValues(Path path) {
    Map<String, String> values = new LinkedHashMap<>();
    List<String> segments = listSegments(path).toList();
    for (String segment : segments.subList(0, segments.size() - 1)) {
      String[] nameAndValue = segment.split("=", 2);
      if (nameAndValue.length == 2) {
        values.put(decodeSegment(path, nameAndValue[0]), decodeSegment(path, nameAndValue[1]));
      }
    }
    return values;
  }

  private static String decodeSegment(Path path, String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw new TableException(
          path + ": the directory name " + text + " is not percent-encoded", e);
    }
  }

  /** One open part. Its columns are the file's, and then those of its directories. */
  private final class Part {
    final Path path;
    final Table table;
    final RowReader rows;
    final List<String> names;
    final List<String> directoryNames;
    final List<String> directoryValues;

    Part(Path path, Collection<String> requiredColumns) throws IOException {
      this.path = path;
      Map<String, String> values = readDirectoryValues(path);
      List<String> keys = List.copyOf(values.keySet());
      table = openPart(path);
      try {
        TransactionalTables.checkPart(directory, table);
        rows =
            table.openRows(
                requiredColumns.stream()
                    .filter(name -> TableReader.findColumns(keys, name).length == 0)
                    .toList());
      } catch (IOException | RuntimeException e) {
        table.close();
        throw e;
      }
      // Some writers keep the column in the file too.
      values.keySet().removeIf(name -> rows.findColumn(name) >= 0);
      directoryNames = List.copyOf(values.keySet());
      directoryValues = List.copyOf(values.values());
      names = new ArrayList<>(rows.getColumnNames());
      names.addAll(directoryNames);
    }

    int getFileColumnCount() {
      return names.size() - directoryNames.size();
    }

    int findColumn(String name) {
      int index = rows.findColumn(name);
      int[] directoryIndexes =
          index >= 0 ? new int[0] : TableReader.findColumns(directoryNames, name);
      return directoryIndexes.length == 0 ? index : getFileColumnCount() + directoryIndexes[0];
    }

    NamedRow extendRow(NamedRow row) {
      return directoryNames.isEmpty() ? row : new ExtendedRow(this, row);
    }

    void close() throws IOException {
      try (table) {
        rows.close();
      }
    }
  }

  private final class Reader implements RowReader {
    private final Collection<String> requiredColumns;
    private final Part first;
    private Part current;
    private int partIndex;
    private @Nullable Set<Integer> selectedIndexes;

    Reader(Collection<String> requiredColumns) throws IOException {
      this.requiredColumns = requiredColumns;
      first = new Part(partPaths.getFirst(), requiredColumns);
      current = first;
    }

    @Override
    public List<String> getColumnNames() {
      return first.names;
    }

    @Override
    public int findColumn(String name) {
      return first.findColumn(name);
    }

    @Override
    public void selectColumns(Set<Integer> columnIndexes) {
      selectedIndexes = columnIndexes;
      current.rows.selectColumns(columnIndexes);
    }

    @Override
    public @Nullable NamedRow readRow() {
      NamedRow row;
      while ((row = current.rows.readRow()) == null && partIndex + 1 < partPaths.size()) {
        openNextPart();
      }
      return row == null ? null : current.extendRow(row);
    }

    /** Ends this pass, since it visits every part. */
    @Override
    public void checkTitles(Predicate<NamedRow> isData) {
      while (true) {
        current.rows.checkTitles(row -> isData.test(current.extendRow(row)));
        if (partIndex + 1 == partPaths.size()) {
          return;
        }
        openNextPart();
      }
    }

    @Override
    public boolean usesSemicolons() {
      return first.rows.usesSemicolons();
    }

    private void openNextPart() {
      try {
        current.close();
        current = new Part(partPaths.get(++partIndex), requiredColumns);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (current.table.hasTypedNumbers() != hasTypedNumbers
          || current.rows.usesSemicolons() != usesSemicolons()) {
        throw new TableException(current.path + " has another format than " + first.path);
      } else if (!current.names.equals(first.names)) {
        throw new TableException(
            "%s has the columns %s, but %s has %s; import them separately"
                .formatted(current.path, current.names, first.path, first.names));
      } else if (selectedIndexes != null) {
        current.rows.selectColumns(selectedIndexes);
      }
    }

    @Override
    public void close() throws IOException {
      current.close();
    }
  }

  private record ExtendedRow(Part part, NamedRow row) implements NamedRow {
    @Override
    public List<String> getColumnNames() {
      return part.names;
    }

    @Override
    public int findColumn(String name) {
      return part.findColumn(name);
    }

    @Override
    public long getLineNumber() {
      return row.getLineNumber();
    }

    @Override
    public Cell getCell(int columnIndex) {
      return isInFile(columnIndex)
          ? row.getCell(columnIndex)
          : new Cell(
              isEmpty(columnIndex) ? "" : getDirectoryValue(columnIndex),
              part.path,
              getLineNumber(),
              part.names.get(columnIndex));
    }

    @Override
    public Cell getStringCell(int columnIndex) {
      return isInFile(columnIndex) ? row.getStringCell(columnIndex) : getCell(columnIndex);
    }

    @Override
    public @Nullable Number findFloatingPoint(int columnIndex) {
      return isInFile(columnIndex) ? row.findFloatingPoint(columnIndex) : null;
    }

    @Override
    public @Nullable Temporal findTimestamp(int columnIndex) {
      return isInFile(columnIndex) ? row.findTimestamp(columnIndex) : null;
    }

    @Override
    public boolean isEmpty(int columnIndex) {
      return isInFile(columnIndex)
          ? row.isEmpty(columnIndex)
          : getDirectoryValue(columnIndex).equals(HIVE_NULL);
    }

    @Override
    public int getCharCount() {
      return row.getCharCount();
    }

    @Override
    public float findPlainFloat(int columnIndex, boolean acceptsPoint) {
      return isInFile(columnIndex) ? row.findPlainFloat(columnIndex, acceptsPoint) : Float.NaN;
    }

    @Override
    public double findPlainDouble(int columnIndex, boolean acceptsPoint) {
      return isInFile(columnIndex) ? row.findPlainDouble(columnIndex, acceptsPoint) : Double.NaN;
    }

    @Override
    public long findPlainInteger(int columnIndex, boolean acceptsPoint) {
      return isInFile(columnIndex) ? row.findPlainInteger(columnIndex, acceptsPoint) : NO_INTEGER;
    }

    @Override
    public int copyPlainText(int columnIndex, byte[] target, int offset, int maxLength) {
      return isInFile(columnIndex) ? row.copyPlainText(columnIndex, target, offset, maxLength) : -1;
    }

    @Override
    public boolean isText(int columnIndex) {
      return !isInFile(columnIndex) || row.isText(columnIndex);
    }

    private String getDirectoryValue(int columnIndex) {
      return part.directoryValues.get(columnIndex - part.getFileColumnCount());
    }

    private boolean isInFile(int columnIndex) {
      return columnIndex < part.getFileColumnCount();
    }
  }
}
