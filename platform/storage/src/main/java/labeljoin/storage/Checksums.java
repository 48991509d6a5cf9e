package labeljoin.storage;

/** Continues a CRC-32C from a stored value, which {@link java.util.zip.CRC32C} cannot. */
final class Checksums {
  /** Polynomials are bit-reversed: the highest bit is the coefficient of x^0. */
  private static final int POLYNOMIAL = 0x82F6_3B78;

  private static final int X_TO_THE_8 = Integer.MIN_VALUE >>> Byte.SIZE;

  private Checksums() {}

  /** Returns the checksum of the concatenation of two ranges, from the checksum of each. */
  static int combineChecksums(int firstChecksum, int secondChecksum, long secondLength) {
    int shifted = firstChecksum;
    int power = X_TO_THE_8;
    for (long remaining = secondLength; remaining != 0; remaining >>>= 1) {
      shifted = (remaining & 1) == 0 ? shifted : multiplyPolynomials(shifted, power);
      power = multiplyPolynomials(power, power);
    }
    return shifted ^ secondChecksum;
  }

  private static int multiplyPolynomials(int left, int right) {
    int product = 0;
    int term = right;
    for (int remaining = left; remaining != 0; remaining <<= 1) {
      product ^= remaining < 0 ? term : 0;
      term = (term >>> 1) ^ (-(term & 1) & POLYNOMIAL);
    }
    return product;
  }
}
