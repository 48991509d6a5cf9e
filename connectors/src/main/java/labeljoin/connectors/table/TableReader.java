package labeljoin.connectors.table;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a delimited text file, which may be gzipped, row by row. The text is UTF-8.
 *
 * <p>The caller names the columns that it requires. The header is the first line that has them all
 * under a comma, semicolon, tab or bar, so neither the delimiter nor the number of title lines is
 * guessed. Column names match in any case, and with spaces or hyphens for underscores. Blank rows
 * are skipped.
 */
public final class TableReader implements Closeable {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_LINE_COUNT = 50;
  private static final int MAX_HEADER_LENGTH = 1 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  private record Header(List<String> names, char delimiter, long lineNumber) {}

  /** One row; {@code lineNumber} is that of its last line, from 1. */
  public final class Row {
    private final CSVRecord values;
    private final long lineNumber;

    private Row(CSVRecord values, long lineNumber) {
      this.values = values;
      this.lineNumber = lineNumber;
    }

    public long getLineNumber() {
      return lineNumber;
    }

    public Cell getCell(int columnIndex) {
      return new Cell(
          values.get(columnIndex).strip(), file, lineNumber, header.names().get(columnIndex));
    }
  }

  private final Path file;
  private final Header header;
  private final CSVParser parser;
  private final Iterator<CSVRecord> records;

  private TableReader(Path file, BufferedReader text, Collection<String> requiredColumns)
      throws IOException {
    this.file = file;
    header = readHeader(text, requiredColumns);
    parser = createFormat(header.delimiter()).parse(text);
    records = parser.iterator();
  }

  /** Throws {@link TableException} if no line has all of {@code requiredColumns}. */
  public static TableReader open(Path file, Collection<String> requiredColumns) throws IOException {
    BufferedReader text = openText(file);
    try {
      return new TableReader(file, text, requiredColumns);
    } catch (IOException | RuntimeException e) {
      text.close();
      throw e instanceof TableException known ? known : describeFailure(file, e);
    }
  }

  /** Returns the names as the header spells them; an unnamed column has an empty one. */
  public List<String> getColumnNames() {
    return header.names();
  }

  /** Returns the index of the column {@code name}, or -1 if there is none. */
  public int findColumn(String name) {
    int[] indexes = findColumns(header.names(), name);
    if (indexes.length > 1) {
      throw new TableException(
          file + ", line " + header.lineNumber() + ": two columns are named " + name);
    }
    return indexes.length == 0 ? -1 : indexes[0];
  }

  /** Returns the next row that is not blank, or null at the end. */
  public @Nullable Row readRow() {
    try {
      while (records.hasNext()) {
        CSVRecord values = records.next();
        if (!Arrays.stream(values.values()).allMatch(String::isBlank)) {
          long lineNumber = header.lineNumber() + parser.getCurrentLineNumber();
          checkWidth(values, lineNumber);
          return new Row(values, lineNumber);
        }
      }
      return null;
    } catch (UncheckedIOException e) {
      throw describeFailure(file, e.getCause());
    }
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private void checkWidth(CSVRecord values, long lineNumber) {
    int expectedCount = header.names().size();
    if (values.size() < expectedCount
        || (values.size() > expectedCount
            && !values.stream().skip(expectedCount).allMatch(String::isBlank))) {
      throw new TableException(
          "%s, line %d: has %d values, but the header has %d"
              .formatted(file, lineNumber, values.size(), expectedCount));
    }
  }

  private Header readHeader(BufferedReader text, Collection<String> requiredColumns)
      throws IOException {
    List<String> closestNames = List.of();
    List<String> closestMissing = List.copyOf(requiredColumns);
    for (int lineNumber = 1; lineNumber <= MAX_TITLE_LINE_COUNT; lineNumber++) {
      String line = text.readLine();
      if (line == null || line.length() > MAX_HEADER_LENGTH) {
        break;
      }
      for (char delimiter : DELIMITERS) {
        List<String> names = splitNames(line, delimiter);
        List<String> missing =
            requiredColumns.stream().filter(name -> findColumns(names, name).length == 0).toList();
        if (missing.isEmpty()) {
          return new Header(names, delimiter, lineNumber);
        }
        if (missing.size() < closestMissing.size()
            || (missing.size() == closestMissing.size() && names.size() > closestNames.size())) {
          closestNames = names;
          closestMissing = missing;
        }
      }
    }
    throw new TableException(
        file
            + " has no column "
            + String.join(", ", closestMissing)
            + "; its columns seem to be "
            + closestNames);
  }

  private static List<String> splitNames(String line, char delimiter) throws IOException {
    try (CSVParser lineParser = createFormat(delimiter).parse(new StringReader(line))) {
      List<String> names = new ArrayList<>();
      lineParser.forEach(record -> record.forEach(name -> names.add(name.strip())));
      while (!names.isEmpty() && names.getLast().isEmpty()) {
        names.removeLast();
      }
      return List.copyOf(names);
    } catch (UncheckedIOException unbalancedQuotes) {
      return List.of();
    }
  }

  private static int[] findColumns(List<String> names, String name) {
    return IntStream.range(0, names.size())
        .filter(index -> normalizeName(names.get(index)).equals(normalizeName(name)))
        .toArray();
  }

  private static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
  }

  private static CSVFormat createFormat(char delimiter) {
    return CSVFormat.DEFAULT
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .get();
  }

  /** Opens a UTF-8 file, plain or gzip, after any byte-order mark. */
  public static BufferedReader openText(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new TableException(file + " is not a file");
    }
    InputStream bytes = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES);
    bytes.mark(2);
    boolean isGzip = (bytes.read() | bytes.read() << 8) == GZIPInputStream.GZIP_MAGIC;
    bytes.reset();
    BOMInputStream content =
        BOMInputStream.builder()
            .setInputStream(isGzip ? new GZIPInputStream(bytes, BUFFER_BYTES) : bytes)
            .get();
    return new BufferedReader(
        new InputStreamReader(content, StandardCharsets.UTF_8.newDecoder()), BUFFER_BYTES);
  }

  private static TableException describeFailure(Path file, @Nullable Throwable cause) {
    Throwable failure = Objects.requireNonNull(cause);
    return new TableException(
        failure instanceof CharacterCodingException
            ? file + " is not UTF-8 text; save it as \"CSV UTF-8\""
            : file + " cannot be read: " + failure.getMessage(),
        failure);
  }
}
