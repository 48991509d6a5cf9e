package labeljoin.connectors.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;

/**
 * Encodes backslash escapes, which the CSV parser lacks, as a marker and a digit. A backslash that
 * starts no escape sequence, as in {@code C:\data}, is text.
 */
final class BackslashReader extends Reader {
  /** {@link LineReader} never returns this character. */
  private static final char MARKER = LineReader.UNDECODABLE;

  private static final String ESCAPED_CHARS = "\\\"rnt\r\n\t";
  private static final String DECODED_CHARS = "\\\"\r\n\t\r\n\t";

  private final BufferedReader text;
  private final String escapedChars;
  private int pendingChar = -1;

  BackslashReader(Reader text, char delimiter) {
    this.text = new BufferedReader(text);
    escapedChars = ESCAPED_CHARS + delimiter;
  }

  /** Decodes a range of {@code value} into {@code target}, and returns its end there. */
  static int decodeValue(
      char[] value, int start, int end, char delimiter, char[] target, int targetStart) {
    int targetEnd = targetStart;
    for (int index = start; index < end; ) {
      char character = value[index++];
      if (character == MARKER) {
        int code = value[index++] - '0';
        character = code < DECODED_CHARS.length() ? DECODED_CHARS.charAt(code) : delimiter;
      }
      target[targetEnd++] = character;
    }
    return targetEnd;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    int count = 0;
    for (int character; count < length && (character = readChar()) >= 0; count++) {
      target[offset + count] = (char) character;
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private int readChar() throws IOException {
    int character = pendingChar >= 0 ? pendingChar : text.read();
    pendingChar = -1;
    if (character == '\\') {
      text.mark(1);
      int index = escapedChars.indexOf(text.read());
      if (index >= 0) {
        pendingChar = '0' + index;
        return MARKER;
      }
      text.reset();
    }
    return character;
  }
}
