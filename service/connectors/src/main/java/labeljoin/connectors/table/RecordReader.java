package labeljoin.connectors.table;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits delimited text into records. A value keeps only the padding inside its quotes. */
final class RecordReader extends AbstractBaseCsvCallbackHandler<List<String>> {
  private static final String DOS_END_OF_FILE = "\032";

  private final @Nullable BackslashReader escapes;
  private final Iterator<List<String>> records;
  private List<String> values = new ArrayList<>();
  private int charCount;
  private long lineNumber;

  RecordReader(Reader text, char delimiter, TableReader.Dialect dialect) {
    escapes = dialect.backslashEscapes() ? new BackslashReader(text, delimiter) : null;
    records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            // LineReader never returns NUL.
            .quoteCharacter(dialect.literalQuotes() ? '\0' : '"')
            .trimWhitespacesAroundQuotes(true)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .skipEmptyLines(false)
            .maxBufferSize(LineReader.MAX_RECORD_CHARS)
            .build(this, escapes == null ? text : escapes)
            .iterator();
  }

  /** Returns the first line, from 1, of the record that was last read or failed. */
  long getLineNumber() {
    return lineNumber;
  }

  /**
   * Returns null at the end. Throws {@link CsvParseException} for a malformed or oversized record.
   */
  @Nullable List<String> readRecord() {
    try {
      List<String> record = records.hasNext() ? records.next() : null;
      lineNumber = getStartingLineNumber();
      if (record != null
          && !record.isEmpty()
          && record.getLast().endsWith(DOS_END_OF_FILE)
          && (record.equals(List.of(DOS_END_OF_FILE)) || !records.hasNext())) {
        String last = record.removeLast();
        record.add(last.substring(0, last.length() - 1));
      }
      return record;
    } catch (CsvParseException e) {
      lineNumber = getStartingLineNumber();
      throw e.getCause() instanceof TableException unreadable ? unreadable : e;
    }
  }

  @Override
  protected void handleBegin(long startingLineNumber) {
    values = new ArrayList<>(values.size());
    charCount = 0;
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
    charCount += length + 1;
    if (charCount > LineReader.MAX_RECORD_CHARS) {
      throw new CsvParseException("the record exceeds MAX_RECORD_CHARS");
    }
    String text = new String(buffer, offset, length);
    String value = quoted ? text : stripPadding(text);
    values.add(escapes == null ? value : escapes.decodeValue(value));
  }

  @Override
  protected List<String> buildRecord() {
    return values;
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

  private static boolean isPadding(char character) {
    boolean isPrintableAscii = character > ' ' && character < 0x7f;
    return !isPrintableAscii
        && (Character.isWhitespace(character)
            || Character.isSpaceChar(character)
            || character == '\u200b'
            || character == '\ufeff');
  }
}
