package labeljoin.aggregates.store;

/** A value that is assembled from its newest part to its oldest. */
public final class ValueBuffer {
  private static final int INITIAL_BYTES = 16 << 10;

  /** Unused bytes follow the value, so that a reader may load whole words near its end. */
  private static final int PADDING_BYTES = 256;

  private byte[] array = new byte[INITIAL_BYTES + PADDING_BYTES];
  private int offset = INITIAL_BYTES;

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return array.length - PADDING_BYTES - offset;
  }

  void clear() {
    offset = array.length - PADDING_BYTES;
  }

  void prependBytes(byte[] source, int sourceOffset, int length) {
    if (length > offset) {
      int oldLength = getLength();
      int end = Math.multiplyExact(2, oldLength + length);
      byte[] larger = new byte[end + PADDING_BYTES];
      System.arraycopy(array, offset, larger, end - oldLength, oldLength);
      array = larger;
      offset = end - oldLength;
    }
    offset -= length;
    System.arraycopy(source, sourceOffset, array, offset, length);
  }
}
