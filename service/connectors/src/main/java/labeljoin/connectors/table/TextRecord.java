package labeljoin.connectors.table;

import java.util.AbstractList;

/** The values of one record, as ranges of its block's characters. */
final class TextRecord extends AbstractList<String> {
  final char[] text;

  /** The record's first line, from 1 at the start of the split text. */
  final long lineNumber;

  /** The start of the first value, and then the end of each. */
  private final int[] bounds;

  TextRecord(char[] text, int[] bounds, long lineNumber) {
    this.text = text;
    this.bounds = bounds;
    this.lineNumber = lineNumber;
  }

  int getStart(int index) {
    return bounds[index];
  }

  int getEnd(int index) {
    return bounds[index + 1];
  }

  @Override
  public String get(int index) {
    return new String(text, getStart(index), getEnd(index) - getStart(index));
  }

  @Override
  public int size() {
    return bounds.length - 1;
  }

  /** Shortens the last value if it ends with {@code suffix}. */
  void removeSuffix(char suffix) {
    int count = size();
    if (count > 0 && bounds[count] > bounds[count - 1] && text[bounds[count] - 1] == suffix) {
      bounds[count]--;
    }
  }
}
