package labeljoin.core.record;

/**
 * The body of a {@link LogEntries#BATCH} entry: up to 64 records by column, in about half of their
 * size. Any row can be read without the others, and without the schema.
 * journal/decisions/log-entry-columns.md has the measurements.
 *
 * <pre>
 * body:    row count (u8) | id hashes (i64 each) | time of scoring (i64) | request ids
 *          | event times | attempts | model versions | scores | derived count (u8) | derived features
 *          | decisions, send ids (if counted)
 *          | merchant ids | feature column count (u16) | features | 8 bytes of padding
 * ids:     1 (u8) | 16 bytes for each UUID in lower case, or 0 (u8) | strings
 * feature: index (u16) | size of a value in a record (u8) | mask of the present rows (i64, if
 *          SPARSE is set in the size) | numbers or strings, for the present rows
 * numbers: flags and width (u8) | base (i64, if HAS_BASE) | offsets from it, of that width
 * strings: numbers, which are the lengths | the bytes of all
 * </pre>
 */
final class BatchFormat {
  /** One bit of a mask for each. */
  static final int MAX_ROW_COUNT = Long.SIZE;

  /** Lets the reader load any number as a whole word. */
  static final int PADDING_BYTES = Long.BYTES;

  static final int SPARSE = 0x80;
  static final int WIDTH_MASK = 0x0F;
  static final int HAS_BASE = 0x10;

  /** The numbers are integers, each of which converts to the value's float. */
  static final int INTEGRAL = 0x20;

  private BatchFormat() {}

  /** Returns a mask of the lowest {@code count} bits, from 0 to 64. */
  static long getLowBits(int count) {
    return count == 0 ? 0 : -1L >>> -count;
  }

  static long convertToFloatBits(long integer, int valueBytes) {
    return valueBytes == Float.BYTES
        ? Float.floatToRawIntBits((float) integer)
        : Double.doubleToRawLongBits((double) integer);
  }
}
