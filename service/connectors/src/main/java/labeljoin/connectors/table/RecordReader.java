package labeljoin.connectors.table;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.CharArrayReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.connectors.table.BlockSplitter.Block;
import labeljoin.connectors.table.BlockSplitter.Syntax;

/** Splits a block of text into records. A value keeps only the padding inside its quotes. */
final class RecordReader extends AbstractBaseCsvCallbackHandler<Boolean> {
  private static final char DOS_END_OF_FILE = '\032';

  /**
   * The records of a block, up to the first that is malformed or oversized.
   *
   * @param malformedLineNumber the first line of that one, or 0
   */
  record Result(List<TextRecord> records, long malformedLineNumber) {}

  private final Block block;
  private final char delimiter;
  private final TableReader.Dialect dialect;
  private final List<TextRecord> records = new ArrayList<>();

  /** The values of all records, one after another. */
  private final char[] text;

  private int textLength;

  /** The start of the current record's first value, and then the end of each. */
  private int[] bounds = new int[16];

  private int valueCount;
  private int charCount;

  private RecordReader(Block block, char delimiter, TableReader.Dialect dialect) {
    this.block = block;
    this.delimiter = delimiter;
    this.dialect = dialect;
    text = new char[block.length()];
  }

  /** Any backslash escapes of {@code block} must have passed a {@link BackslashReader}. */
  static Result parseBlock(Block block, char delimiter, TableReader.Dialect dialect) {
    return block.syntax() == Syntax.OVERSIZED
        ? new Result(List.of(), block.firstLineNumber())
        : new RecordReader(block, delimiter, dialect).readRecords();
  }

  private Result readRecords() {
    try {
      CsvReader.builder()
          .fieldSeparator(delimiter)
          .quoteCharacter(dialect.getQuote())
          // This option selects a parser that is several times slower.
          .trimWhitespacesAroundQuotes(block.syntax() == Syntax.RELAXED)
          .allowUnclosedQuote(false)
          .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
          .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
          .skipEmptyLines(false)
          .maxBufferSize(LineReader.MAX_RECORD_CHARS)
          .build(this, new CharArrayReader(block.chars(), 0, block.length()))
          .forEach(_ -> {});
    } catch (CsvParseException e) {
      return new Result(records, getLineNumber());
    }
    if (block.isLast() && !records.isEmpty()) {
      records.getLast().removeSuffix(DOS_END_OF_FILE);
    }
    return new Result(records, 0);
  }

  private long getLineNumber() {
    return block.firstLineNumber() + getStartingLineNumber() - 1;
  }

  @Override
  protected void handleBegin(long startingLineNumber) {
    bounds[0] = textLength;
    valueCount = 0;
    charCount = 0;
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
    charCount += length + 1;
    if (charCount > LineReader.MAX_RECORD_CHARS) {
      throw new CsvParseException("the record exceeds MAX_RECORD_CHARS");
    }
    int start = offset;
    int end = offset + length;
    while (!quoted && start < end && isPadding(buffer[start])) {
      start++;
    }
    while (!quoted && start < end && isPadding(buffer[end - 1])) {
      end--;
    }
    if (dialect.backslashEscapes()) {
      textLength = BackslashReader.decodeValue(buffer, start, end, delimiter, text, textLength);
    } else {
      System.arraycopy(buffer, start, text, textLength, end - start);
      textLength += end - start;
    }
    if (++valueCount == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * valueCount);
    }
    bounds[valueCount] = textLength;
  }

  @Override
  protected Boolean buildRecord() {
    TextRecord record =
        new TextRecord(text, Arrays.copyOf(bounds, valueCount + 1), getLineNumber());
    if (valueCount == 1 && textLength == bounds[0] + 1) {
      record.removeSuffix(DOS_END_OF_FILE);
    }
    return records.add(record);
  }

  static String stripPadding(String value) {
    int start = 0;
    int end = value.length();
    while (start < end && isPadding(value.charAt(start))) {
      start++;
    }
    while (start < end && isPadding(value.charAt(end - 1))) {
      end--;
    }
    return value.substring(start, end);
  }

  static boolean isPadding(char character) {
    boolean isPrintableAscii = character > ' ' && character < 0x7f;
    return !isPrintableAscii
        && (Character.isWhitespace(character)
            || Character.isSpaceChar(character)
            || character == '\u200b'
            || character == '\ufeff');
  }
}
