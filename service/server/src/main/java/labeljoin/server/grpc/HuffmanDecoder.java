package labeljoin.server.grpc;

/**
 * Decodes the Huffman strings of HPACK. The code in appendix B of RFC 7541 is canonical, so the
 * lengths of its symbols determine it.
 */
final class HuffmanDecoder {
  private static final int END_OF_STRING = 256;
  private static final int MIN_CODE_BITS = 5;
  private static final int MAX_CODE_BITS = 30;

  /** By symbol. */
  private static final byte[] CODE_LENGTHS = {
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5,
    6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5,
    6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22, 23, 23,
    23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22, 21, 20,
    22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22, 22,
    22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26,
    27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25,
    25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26, 30
  };

  /** In the order of their codes. */
  private static final short[] SYMBOLS = new short[CODE_LENGTHS.length];

  /** By length, the end of its codes, which are extended to {@link #MAX_CODE_BITS} with zeros. */
  private static final int[] CODE_LIMITS = new int[MAX_CODE_BITS + 1];

  /** By length, a symbol's index in {@link #SYMBOLS} less its code. */
  private static final int[] INDEX_OFFSETS = new int[MAX_CODE_BITS + 1];

  static {
    int code = 0;
    int index = 0;
    for (int length = MIN_CODE_BITS; length <= MAX_CODE_BITS; length++, code <<= 1) {
      INDEX_OFFSETS[length] = index - code;
      for (short symbol = 0; symbol < CODE_LENGTHS.length; symbol++) {
        if (CODE_LENGTHS[symbol] == length) {
          SYMBOLS[index++] = symbol;
          code++;
        }
      }
      CODE_LIMITS[length] = code << (MAX_CODE_BITS - length);
    }
  }

  private HuffmanDecoder() {}

  static int getMaxDecodedLength(int encodedLength) {
    return encodedLength * Byte.SIZE / MIN_CODE_BITS;
  }

  /** Returns the decoded length, or -1 if the string has wrong padding or the end symbol. */
  static int decodeString(byte[] source, int offset, int length, byte[] target) {
    // The unread bits start at the highest.
    long bits = 0;
    int bitCount = 0;
    int count = 0;
    for (int index = offset; index < offset + length; index++) {
      bitCount += Byte.SIZE;
      bits |= (source[index] & 0xFFL) << (Long.SIZE - bitCount);
      while (bitCount >= MIN_CODE_BITS) {
        int window = (int) (bits >>> (Long.SIZE - MAX_CODE_BITS));
        int codeLength = MIN_CODE_BITS;
        while (window >= CODE_LIMITS[codeLength]) {
          codeLength++;
        }
        if (codeLength > bitCount) {
          break;
        }
        int symbol = SYMBOLS[INDEX_OFFSETS[codeLength] + (window >>> (MAX_CODE_BITS - codeLength))];
        if (symbol == END_OF_STRING) {
          return -1;
        }
        target[count++] = (byte) symbol;
        bits <<= codeLength;
        bitCount -= codeLength;
      }
    }
    return bitCount < Byte.SIZE && Long.numberOfLeadingZeros(~bits) == bitCount ? count : -1;
  }
}
