package labeljoin.connectors.table;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads a delimited text file row by row, in bounded memory.
 *
 * <p>The caller names the columns that it requires. The header is the first line that has them all
 * under a comma, semicolon, tab or bar, so neither the delimiter nor the number of title lines is
 * guessed. Column names match in any case, and with or without spaces, hyphens and underscores.
 * Blank rows and repetitions of the header are skipped.
 */
public final class TableReader implements RowReader {
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_TITLE_LINE_COUNT = 50;

  private static final int MAX_SUGGESTED_FOOTER_ROW_COUNT = 10;
  private static final Pattern NAME_SEPARATORS = Pattern.compile("[\\h\\v_-]");

  /** What becomes of white space at the ends of a quoted id or string. */
  public enum Padding {
    KEEP,
    STRIP
  }

  /**
   * What a file's content cannot show.
   *
   * @param titleLineCount how many lines at the start hold no data, whatever they look like
   * @param footerRowCount how many rows at the end, not counting blank ones, hold no data
   * @param backslashEscapes whether a backslash escapes the next character
   * @param literalQuotes whether a quote is an ordinary character
   * @param padding null if padding is an error
   */
  public record Dialect(
      int titleLineCount,
      int footerRowCount,
      boolean backslashEscapes,
      boolean literalQuotes,
      @Nullable Padding padding) {
    public static final Dialect DEFAULT = new Dialect(0, 0, false, false, null);

    /** {@link LineReader} never returns NUL. */
    char getQuote() {
      return literalQuotes ? '\0' : '"';
    }
  }

  private record Header(List<String> names, char delimiter, long lineNumber) {}

  /** One row; {@code lineNumber} is that of its first line, from 1. */
  public final class Row implements NamedRow {
    private final TextRecord values;
    private final long lineNumber;

    // Other threads parse the cells. The reader's fields share cache lines with its changing state.
    private final List<String> names = header.names();
    private final Path path = file;
    private final Map<String, Integer> indexes = indexesByName;

    private Row(TextRecord values, long lineNumber) {
      this.values = values;
      this.lineNumber = lineNumber;
    }

    @Override
    public long getLineNumber() {
      return lineNumber;
    }

    @Override
    public List<String> getColumnNames() {
      return names;
    }

    @Override
    public int findColumn(String name) {
      Integer index = indexes.get(name);
      return index != null ? index : indexes.computeIfAbsent(name, TableReader.this::findColumn);
    }

    @Override
    public Cell getCell(int columnIndex) {
      return new Cell(getText(values.get(columnIndex)), path, lineNumber, names.get(columnIndex));
    }

    @Override
    public Cell getStringCell(int columnIndex) {
      String value = values.get(columnIndex);
      if (RecordReader.stripPadding(value).length() == value.length()
          || dialect.padding() == Padding.STRIP) {
        return getCell(columnIndex);
      }
      Cell padded = new Cell(value, path, lineNumber, names.get(columnIndex));
      if (dialect.padding() == null) {
        throw padded.createError(
            "has padding inside its quotes; pass --padding keep if live payments have it too, or else --padding strip");
      }
      return padded;
    }

    @Override
    public int getCharCount() {
      return values.getStart(values.size()) - values.getStart(0);
    }

    @Override
    public boolean isEmpty(int columnIndex) {
      return values.getStart(columnIndex) == values.getEnd(columnIndex);
    }

    @Override
    public float findPlainFloat(int columnIndex, boolean acceptsPoint) {
      return PlainNumbers.parseFloat(
          values.text, values.getStart(columnIndex), values.getEnd(columnIndex), acceptsPoint);
    }

    @Override
    public double findPlainDouble(int columnIndex, boolean acceptsPoint) {
      return PlainNumbers.parseDouble(
          values.text, values.getStart(columnIndex), values.getEnd(columnIndex), acceptsPoint);
    }

    @Override
    public long findPlainInteger(int columnIndex, boolean acceptsPoint) {
      return PlainNumbers.parseInteger(
          values.text, values.getStart(columnIndex), values.getEnd(columnIndex), acceptsPoint);
    }

    @Override
    public int copyPlainText(int columnIndex, byte[] target, int offset, int maxLength) {
      char[] chars = values.text;
      int start = values.getStart(columnIndex);
      int length = values.getEnd(columnIndex) - start;
      if (length == 0
          || length > maxLength
          || chars[start] == '='
          || chars[start] == '\\'
          || RecordReader.isPadding(chars[start])
          || RecordReader.isPadding(chars[start + length - 1])) {
        return -1;
      }
      int allBits = 0;
      for (int index = 0; index < length; index++) {
        allBits |= chars[start + index];
        target[offset + index] = (byte) chars[start + index];
      }
      return allBits < 0x80 ? length : -1;
    }
  }

  private final Path file;
  private final Dialect dialect;
  private final LineReader text;
  private final List<String> titleLines = new ArrayList<>();
  private final Header header;
  private final ParallelRecords records;

  /** A record with this many values has every required column. */
  private final int minValueCount;

  private final Map<String, Integer> indexesByName = new ConcurrentHashMap<>();

  /** The rows that were read ahead, since they may be the footer. */
  private final ArrayDeque<Row> pendingRows = new ArrayDeque<>();

  /** The first line of the malformed record that follows {@link #pendingRows}, or 0. */
  private long malformedLineNumber;

  private TableReader(
      Path file, Dialect dialect, LineReader text, Collection<String> requiredColumns) {
    this.file = file;
    this.dialect = dialect;
    this.text = text;
    header = readHeader(requiredColumns);
    minValueCount =
        1
            + requiredColumns.stream()
                .mapToInt(name -> findColumns(header.names(), name)[0])
                .max()
                .orElse(-1);
    records =
        new ParallelRecords(
            text,
            header.delimiter(),
            dialect,
            ParallelRecords.BLOCK_CHARS,
            values -> isBlank(values) || isHeader(values));
  }

  /** Throws {@link TableException} if no line has all of {@code requiredColumns}. */
  public static TableReader open(TextFile file, Dialect dialect, Collection<String> requiredColumns)
      throws IOException {
    LineReader text = file.openLines();
    try {
      return new TableReader(file.getPath(), dialect, text, requiredColumns);
    } catch (RuntimeException e) {
      text.close();
      throw e;
    }
  }

  @Override
  public List<String> getColumnNames() {
    return header.names();
  }

  @Override
  public int findColumn(String name) {
    int[] indexes = findColumns(header.names(), name);
    if (indexes.length > 1) {
      throw new TableException(
          file + ", line " + header.lineNumber() + ": two columns are named " + name);
    }
    return indexes.length == 0 ? -1 : indexes[0];
  }

  @Override
  public @Nullable Row readRow() {
    readAhead(dialect.footerRowCount() + 1);
    if (pendingRows.size() <= dialect.footerRowCount()) {
      return null;
    }
    Row row = pendingRows.removeFirst();
    int expectedCount = header.names().size();
    if (row.values.size() < expectedCount
        || (row.values.size() > expectedCount
            && !row.values.stream().skip(expectedCount).allMatch(String::isBlank))) {
      throw createWidthError(row);
    }
    return row;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  /** Sorting a file moves rows before its header. A row may start on any line, and span several. */
  @Override
  public void checkTitles(Predicate<NamedRow> isData) {
    for (int index = 0; index < titleLines.size(); index++) {
      long lineNumber = dialect.titleLineCount() + index + 1L;
      TextRecord values =
          splitRecord(
              String.join("\n", titleLines.subList(index, titleLines.size())), header.delimiter());
      if (values.size() >= minValueCount && isData.test(new Row(values, lineNumber))) {
        throw new TableException(
            "%s, line %d: is the header, but line %d is a valid row. Move the header above every row, or pass --title-rows %d if the lines before it are titles"
                .formatted(
                    file,
                    header.lineNumber(),
                    lineNumber,
                    dialect.titleLineCount() + titleLines.size()));
      }
    }
    titleLines.stream()
        .filter(line -> !line.isBlank())
        .forEach(
            line ->
                LoggerFactory.getLogger(TableReader.class)
                    .info("skipped a title: {}", Cell.quoteText(line)));
  }

  @Override
  public boolean usesSemicolons() {
    return header.delimiter() == ';';
  }

  /** Returns whether two names denote the same column. */
  public static boolean isSameName(String first, String second) {
    return first.equals(second) || normalizeName(first).equals(normalizeName(second));
  }

  private void readAhead(int rowCount) {
    while (pendingRows.size() < rowCount) {
      if (malformedLineNumber > 0) {
        throw new TableException(
            "%s, line %d: has a quote that is not closed, text after a closing quote, or a row of more than %d characters. Double each quote inside a value, or pass --backslash-escapes if it is written as \\\". If the file quotes no values, pass --literal-quotes"
                .formatted(
                    file, header.lineNumber() + malformedLineNumber, LineReader.MAX_RECORD_CHARS));
      }
      RecordReader.Result block = records.readBlock();
      if (block == null) {
        return;
      }
      for (TextRecord values : block.records()) {
        pendingRows.addLast(new Row(values, header.lineNumber() + values.lineNumber));
      }
      malformedLineNumber = block.malformedLineNumber();
    }
  }

  private static boolean isBlank(List<String> values) {
    for (String value : values) {
      if (!getText(value).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Concatenated exports repeat the header. */
  private boolean isHeader(List<String> values) {
    List<String> names = header.names();
    int index = 0;
    while (index < Math.min(names.size(), values.size())
        && getText(values.get(index)).equals(names.get(index))) {
      index++;
    }
    return index == names.size();
  }

  /**
   * Removes padding, and the formula {@code ="text"} that keeps digits as text in a spreadsheet.
   */
  private static String getText(String value) {
    String text = RecordReader.stripPadding(value);
    return text.startsWith("=\"") && text.indexOf('"', 2) == text.length() - 1
        ? text.substring(2, text.length() - 1)
        : text;
  }

  private TableException createWidthError(Row row) {
    int expectedCount = header.names().size();
    readAhead(MAX_SUGGESTED_FOOTER_ROW_COUNT);
    boolean mayBeFooter =
        pendingRows.size() < MAX_SUGGESTED_FOOTER_ROW_COUNT
            && pendingRows.stream().allMatch(later -> later.values.size() != expectedCount);
    return new TableException(
        "%s, line %d: has %d values, but the header has %d%s"
            .formatted(
                file,
                row.lineNumber,
                row.values.size(),
                expectedCount,
                mayBeFooter
                    ? ". If a footer starts there, pass --footer-rows " + (pendingRows.size() + 1)
                    : ""));
  }

  private Header readHeader(Collection<String> requiredColumns) {
    List<String> closestNames = List.of();
    List<String> closestMissing = List.copyOf(requiredColumns);
    // The lines since an unclosed quote: a header with a line break in a name, or mere titles.
    String openRecord = "";
    String line;
    for (long lineNumber = 1;
        titleLines.size() < MAX_TITLE_LINE_COUNT && (line = text.readLine()) != null;
        lineNumber++) {
      if (lineNumber <= dialect.titleLineCount()) {
        continue;
      }
      String record = openRecord + line;
      boolean hasOpenQuote = record.chars().filter(character -> character == '"').count() % 2 == 1;
      openRecord =
          hasOpenQuote && record.length() < LineReader.MAX_RECORD_CHARS ? record + "\n" : "";
      for (char delimiter : DELIMITERS) {
        List<String> recordNames = splitNames(record, delimiter);
        List<String> names =
            requiredColumns.stream().allMatch(name -> findColumns(recordNames, name).length > 0)
                ? recordNames
                : splitNames(line, delimiter);
        List<String> missing =
            requiredColumns.stream().filter(name -> findColumns(names, name).length == 0).toList();
        if (missing.isEmpty()) {
          return new Header(List.copyOf(names), delimiter, lineNumber);
        }
        if (missing.size() < closestMissing.size()
            || (missing.size() == closestMissing.size() && names.size() > closestNames.size())) {
          closestNames = names;
          closestMissing = missing;
        }
      }
      titleLines.add(line);
    }
    if (closestNames.isEmpty()) {
      throw new TableException(file + " has no header row");
    }
    throw new TableException(
        file
            + " has no column "
            + String.join(", ", closestMissing)
            + "; its columns seem to be "
            + closestNames);
  }

  private List<String> splitNames(String record, char delimiter) {
    return splitRecord(record, delimiter).reversed().stream()
        .map(TableReader::getText)
        .dropWhile(String::isEmpty)
        .toList()
        .reversed();
  }

  /** Returns the first record of {@code lines}, or no values if it is malformed. */
  private TextRecord splitRecord(String lines, char delimiter) {
    List<TextRecord> parsed = ParallelRecords.parseText(lines, delimiter, dialect).records();
    return parsed.isEmpty() ? new TextRecord(new char[0], new int[1], 1) : parsed.getFirst();
  }

  /** Returns the indexes of the {@code names} that denote the column {@code name}. */
  public static int[] findColumns(List<String> names, String name) {
    return IntStream.range(0, names.size())
        .filter(index -> isSameName(names.get(index), name))
        .toArray();
  }

  private static String normalizeName(String name) {
    return NAME_SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
