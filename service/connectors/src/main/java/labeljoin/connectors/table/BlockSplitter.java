package labeljoin.connectors.table;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts delimited text into blocks of whole records, so that several threads can parse it. It only
 * follows the quotes. If it ever cut inside a value, the parser would refuse that block for its
 * unclosed quote, so no record can be misread.
 */
final class BlockSplitter {
  /** A record of doubled quotes takes twice its length. */
  private static final int MAX_BLOCK_CHARS = 2 * LineReader.MAX_RECORD_CHARS + 2;

  /** What a parser must expect of a {@link Block}. */
  enum Syntax {
    /** Each quote follows RFC 4180. */
    STRICT,
    /** A quote has padding or text beside it. */
    RELAXED,
    /** The first record does not end within the limit. */
    OVERSIZED
  }

  /** The first {@code length} of {@code chars}, which start on a line counted from 1. */
  record Block(char[] chars, int length, long firstLineNumber, Syntax syntax, boolean isLast) {}

  private final Reader text;
  private final char delimiter;
  private final char quote;
  private final int blockChars;
  private char[] buffer;
  private int limit;
  private long nextLineNumber = 1;
  private boolean hasEnded;

  // The results of scanBuffer.
  private int recordsEnd;
  private int recordsLineCount;
  private Syntax syntax = Syntax.STRICT;

  BlockSplitter(Reader text, char delimiter, char quote, int blockChars) {
    this.text = text;
    this.delimiter = delimiter;
    this.quote = quote;
    this.blockChars = blockChars;
    buffer = new char[blockChars];
  }

  /** Returns null at the end. */
  @Nullable Block readBlock() {
    while (!hasEnded) {
      boolean isFull = fillBuffer();
      scanBuffer();
      if (isFull && recordsEnd > 0) {
        return takeRecords();
      } else if (isFull && buffer.length < MAX_BLOCK_CHARS) {
        buffer = Arrays.copyOf(buffer, Math.min(MAX_BLOCK_CHARS, 2 * buffer.length));
      } else {
        hasEnded = true;
        return new Block(
            buffer, limit, nextLineNumber, isFull ? Syntax.OVERSIZED : syntax, /* isLast= */ true);
      }
    }
    return null;
  }

  private Block takeRecords() {
    Block block = new Block(buffer, recordsEnd, nextLineNumber, syntax, /* isLast= */ false);
    nextLineNumber += recordsLineCount;
    limit -= recordsEnd;
    buffer = new char[Math.max(blockChars, limit + 1)];
    System.arraycopy(block.chars, recordsEnd, buffer, 0, limit);
    return block;
  }

  /** Returns false if the text ends before the buffer does. */
  private boolean fillBuffer() {
    try {
      for (int count; limit < buffer.length; limit += count) {
        if ((count = text.read(buffer, limit, buffer.length - limit)) < 0) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Finds the last end of a record that another character follows. */
  private void scanBuffer() {
    recordsEnd = 0;
    syntax = Syntax.STRICT;
    int lineCount = 0;
    boolean isQuoted = false;
    for (int index = findSpecialChar(0); index < limit; ) {
      char character = buffer[index];
      int next = index + 1 < limit ? buffer[index + 1] : -1;
      int width = 1;
      if (character != quote) {
        boolean endsLine = character == '\n' || (character == '\r' && next != '\n');
        lineCount += endsLine ? 1 : 0;
        if (endsLine && !isQuoted && next >= 0) {
          recordsEnd = index + 1;
          recordsLineCount = lineCount;
        }
      } else if (!isQuoted) {
        isQuoted = startsValue(index);
      } else if (next == quote) {
        width = 2;
      } else {
        isQuoted = false;
        syntax = next < 0 || endsValue((char) next) ? syntax : Syntax.RELAXED;
      }
      index = findSpecialChar(index + width);
    }
  }

  /** Skips the characters above the quote, which are nearly all. */
  private int findSpecialChar(int start) {
    char[] chars = buffer;
    int index = start;
    for (int end = limit; index < end && chars[index] > '"'; ) {
      index++;
    }
    return index;
  }

  /** Returns whether only padding is between the quote at {@code index} and its value's start. */
  private boolean startsValue(int index) {
    int start = index;
    while (start > 0 && buffer[start - 1] <= ' ' && !endsValue(buffer[start - 1])) {
      start--;
    }
    boolean startsValue = start == 0 || endsValue(buffer[start - 1]);
    syntax = startsValue && start == index ? syntax : Syntax.RELAXED;
    return startsValue;
  }

  private boolean endsValue(char character) {
    return character == delimiter || character == '\n' || character == '\r';
  }
}
