package labeljoin.aggregates.store;

/** A value that is assembled from its newest part to its oldest, at the end of an array. */
public final class ValueBuffer {
  private static final int INITIAL_BYTES = 16 << 10;

  private byte[] array = new byte[INITIAL_BYTES];
  private int offset = INITIAL_BYTES;

  /** The value is the bytes from {@link #getOffset} to the end of this array. */
  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return array.length - offset;
  }

  void clear() {
    offset = array.length;
  }

  void prependBytes(byte[] source, int sourceOffset, int length) {
    if (length > offset) {
      int oldLength = getLength();
      byte[] larger = new byte[Math.multiplyExact(2, oldLength + length)];
      System.arraycopy(array, offset, larger, larger.length - oldLength, oldLength);
      array = larger;
      offset = larger.length - oldLength;
    }
    offset -= length;
    System.arraycopy(source, sourceOffset, array, offset, length);
  }
}
