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

  private final BufferedReader text;
  private final String escapedChars;
  private final String decodedChars;
  private int pendingChar = -1;

  BackslashReader(Reader text, char delimiter) {
    this.text = new BufferedReader(text);
    escapedChars = "\\\"rnt\r\n\t" + delimiter;
    decodedChars = "\\\"\r\n\t\r\n\t" + delimiter;
  }

  String decodeValue(String value) {
    StringBuilder decoded = new StringBuilder();
    for (int index = 0; index < value.length(); ) {
      char character = value.charAt(index++);
      decoded.append(
          character == MARKER ? decodedChars.charAt(value.charAt(index++) - '0') : character);
    }
    return decoded.toString();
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
