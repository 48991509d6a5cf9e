package labeljoin.aggregates.index;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/**
 * Merges {@link UltraLogLog} states eight registers at a time, with the library's result. The
 * library branches on each register, and cannot read a state inside a stored page.
 *
 * <pre>
 * register: highest rank + precision - 1 (6 bits) | whether the two ranks below it occurred; or 0
 * </pre>
 */
final class SketchRegisters {
  /** Its product with a byte has that byte in each of the eight lanes. */
  private static final long LANES = 0x0101_0101_0101_0101L;

  private SketchRegisters() {}

  /** Adds the state that starts at {@code offset} of {@code source} to {@code target}. */
  static void mergeRegisters(byte[] source, int offset, byte[] target) {
    for (int index = 0; index < target.length; index += Long.BYTES) {
      long added = ByteReader.getLong(source, offset + index);
      ByteWriter.setLong(target, index, mergeWords(ByteReader.getLong(target, index), added));
    }
  }

  /** Returns {@code register} once it has got {@code hash}, whose highest bits select it. */
  static byte addHash(byte register, long hash, int precision) {
    long rank = Long.numberOfLeadingZeros(~(~hash << precision));
    return (byte) mergeWords(register & 0xFF, (rank + precision - 1) << 2);
  }

  private static long mergeWords(long first, long second) {
    long isFirstHigher = expandLowBits(((getRanks(first) | LANES << 7) - getRanks(second)) >>> 7);
    long higher = selectLanes(isFirstHigher, first, second);
    long lower = first ^ second ^ higher;
    long distance = getRanks(higher) - getRanks(lower);
    // The three ranks of the lower register, shifted right by the distance. An empty register is
    // more than three ranks below any other, and must stay empty beside another empty one.
    long bits = (lower & 3 * LANES) | 4 * LANES;
    bits = selectLanes(expandLowBits(distance), bits >>> 1, bits) & 7 * LANES;
    bits = selectLanes(expandLowBits(distance >>> 1), bits >>> 2, bits);
    long isDistant = expandLowBits((distance + (0x80 - 4) * LANES) >>> 7);
    return higher | (bits & ~isDistant & 3 * LANES);
  }

  private static long getRanks(long registers) {
    return registers >>> 2 & 0x3F * LANES;
  }

  /** Sets all bits of each lane to its lowest. */
  private static long expandLowBits(long word) {
    long lowBits = word & LANES;
    return (lowBits << Byte.SIZE) - lowBits;
  }

  private static long selectLanes(long mask, long ifSet, long ifClear) {
    return ifClear ^ ((ifSet ^ ifClear) & mask);
  }
}
