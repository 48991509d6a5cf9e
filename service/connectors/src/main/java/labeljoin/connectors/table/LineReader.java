package labeljoin.connectors.table;

import java.io.EOFException;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a {@link TextFile}, in bounded memory. A failure is a {@link TableException} that
 * names the line.
 */
public final class LineReader extends Reader {
  /** The noncharacter that the decoder emits for invalid bytes, so that their line is known. */
  static final char UNDECODABLE = '\uffff';

  /** Twice the largest payment, which has 2,000 features of 1,024 bytes. */
  static final int MAX_RECORD_CHARS = 4 << 20;

  private final Path path;
  private final Charset encoding;
  private final Reader text;
  private final char[] buffer = new char[8192];
  private int position;
  private int limit;
  private long lineBreakCount;
  private boolean followsCarriageReturn;

  LineReader(Path path, Charset encoding, Reader text) {
    this.path = path;
    this.encoding = encoding;
    this.text = text;
  }

  /** Returns the next line without its terminator, or null at the end. */
  public @Nullable String readLine() {
    StringBuilder line = new StringBuilder();
    while (fillBuffer()) {
      char character = takeChar();
      if (character == '\r' && fillBuffer() && buffer[position] == '\n') {
        character = takeChar();
      }
      if (character == '\r' || character == '\n') {
        return line.toString();
      } else if (line.length() == MAX_RECORD_CHARS) {
        throw createError("is longer than " + MAX_RECORD_CHARS + " characters");
      }
      line.append(character);
    }
    return line.isEmpty() ? null : line.toString();
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (!fillBuffer()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(buffer, position, target, offset, count);
    for (int end = position + count; position < end; ) {
      takeChar();
      skipPlainChars(end);
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  /** Passes the characters before {@code end} that are neither invalid nor a line break. */
  private void skipPlainChars(int end) {
    int index = position;
    while (index < end && buffer[index] > '\r' && buffer[index] != UNDECODABLE) {
      index++;
    }
    followsCarriageReturn &= index == position;
    position = index;
  }

  private char takeChar() {
    char character = buffer[position++];
    if (character == UNDECODABLE || character == 0) {
      throw createError(
          "is not %s text%s; save the file as \"CSV UTF-8\", or pass --encoding, such as windows-1252"
              .formatted(encoding, character == 0 ? ", since it has a NUL" : ""));
    } else if (character == '\r' || (character == '\n' && !followsCarriageReturn)) {
      lineBreakCount++;
    }
    followsCarriageReturn = character == '\r';
    return character;
  }

  private boolean fillBuffer() {
    if (position == limit) {
      position = 0;
      try {
        limit = Math.max(0, text.read(buffer));
      } catch (IOException e) {
        throw describeFailure(path, e);
      }
    }
    return position < limit;
  }

  private TableException createError(String cause) {
    return new TableException(path + ", line " + (lineBreakCount + 1) + ": " + cause);
  }

  static TableException describeFailure(Path path, IOException failure) {
    return new TableException(
        path
            + (failure instanceof EOFException
                ? " is a truncated gzip file"
                : " cannot be read: " + failure.getMessage()),
        failure);
  }
}
