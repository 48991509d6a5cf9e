package labeljoin.join.store.column;

import java.util.Arrays;
import java.util.stream.IntStream;
import labeljoin.core.format.ByteReader;

/** Chooses the encoding of each {@link BytesColumn} from its values. All encodings are lossless. */
public final class BytesEncoder {
  /** The adjacent float columns that are read together: one cache line of each row. */
  public static final int MAX_GATHERED_COUNT = 16;

  private final ColumnWriter writer;

  /** For each pair of gathered columns, a word for each row. */
  private final long[][] gathered;

  private int gatheredCount;
  private int nextGatheredIndex;
  private final long[] numbers;
  private final long[] scratch;
  private final FloatScaler scaler;
  private final int[] allRows;
  private final Dictionary dictionary;

  public BytesEncoder(ColumnWriter writer, int capacity) {
    this.writer = writer;
    numbers = new long[capacity];
    scratch = new long[capacity];
    scaler = new FloatScaler(writer, capacity);
    gathered = new long[MAX_GATHERED_COUNT / 2][capacity];
    allRows = IntStream.range(0, capacity).toArray();
    dictionary = new Dictionary(capacity);
  }

  /** Adds strings that are expected to be distinct. */
  public void addIdentifiers(Slices values) {
    if (!DecimalTextColumn.tryEncode(writer, values, numbers)) {
      addDistinctStrings(values);
    }
  }

  public void addStrings(Slices values) {
    if (!DecimalTextColumn.tryEncode(writer, values, numbers)
        && !tryDictionary(values, writer.getRowCount() * 7 / 8)) {
      addDistinctStrings(values);
    }
  }

  /** Adds little-endian integers of 1, 4 or 8 bytes. The lengths of {@code values} are not read. */
  public void addIntegers(Slices values, int byteCount) {
    readNumbers(values, byteCount);
    IntegerColumn.encode(writer, byteCount, numbers);
  }

  /**
   * Reads {@code count} adjacent floats of 4 bytes from each offset. They must be the next columns
   * that are added. A column by itself would load a cache line for each value.
   */
  public void gatherFloats(byte[] array, int[] offsets, int count) {
    int rowCount = writer.getRowCount();
    for (int start = 0; start < rowCount; start += ColumnWriter.MINIBLOCK_ROW_COUNT) {
      int end = Math.min(rowCount, start + ColumnWriter.MINIBLOCK_ROW_COUNT);
      for (int pair = 0; 2 * pair < count; pair++) {
        long[] words = gathered[pair];
        for (int row = start; row < end; row++) {
          words[row] = ByteReader.getLong(array, offsets[row] + pair * Long.BYTES);
        }
      }
    }
    gatheredCount = count;
    nextGatheredIndex = 0;
  }

  public boolean hasGatheredFloats() {
    return nextGatheredIndex < gatheredCount;
  }

  /** Adds floats of 4 or 8 bytes. The lengths of {@code values} are overwritten. */
  public void addFloats(Slices values, int byteCount) {
    readFloats(values, byteCount);
    if (scaler.tryEncode(byteCount == Float.BYTES, scratch)) {
      return;
    }
    readNumbers(values, byteCount);
    Arrays.fill(values.lengths, 0, writer.getRowCount(), byteCount);
    if (!tryDictionary(values, writer.getRowCount() / 4)) {
      IntegerColumn.encode(writer, byteCount, numbers);
    }
  }

  private void readFloats(Slices values, int byteCount) {
    double[] floats = scaler.values;
    if (hasGatheredFloats()) {
      long[] words = gathered[nextGatheredIndex / 2];
      int shift = nextGatheredIndex++ % 2 * Integer.SIZE;
      for (int row = 0, rowCount = writer.getRowCount(); row < rowCount; row++) {
        floats[row] = Float.intBitsToFloat((int) (words[row] >>> shift));
      }
      return;
    }
    byte[] array = values.array;
    int[] offsets = values.offsets;
    for (int row = 0, rowCount = writer.getRowCount(); row < rowCount; row++) {
      floats[row] =
          byteCount == Float.BYTES
              ? Float.intBitsToFloat(ByteReader.getInt(array, offsets[row]))
              : Double.longBitsToDouble(ByteReader.getLong(array, offsets[row]));
    }
  }

  private void readNumbers(Slices values, int byteCount) {
    int unusedBits = Long.SIZE - Byte.SIZE * byteCount;
    byte[] array = values.array;
    int[] offsets = values.offsets;
    for (int row = 0, rowCount = writer.getRowCount(); row < rowCount; row++) {
      numbers[row] = ByteReader.getLong(array, offsets[row]) << unusedBits >> unusedBits;
    }
  }

  private boolean tryDictionary(Slices values, int maxDistinctCount) {
    if (!dictionary.indexValues(values, writer.getRowCount(), maxDistinctCount, scratch)) {
      return false;
    }
    Encoding.DICTIONARY.write(writer);
    writer.addLongs(scratch, new ValueRange(0, dictionary.getDistinctCount() - 1));
    TableColumn.encodeTable(writer, values, dictionary.firstRows, dictionary.getDistinctCount());
    return true;
  }

  private void addDistinctStrings(Slices values) {
    if (!HexTextColumn.tryEncode(writer, values, numbers, scratch)) {
      Encoding.TABLE.write(writer);
      TableColumn.encodeTable(writer, values, allRows, writer.getRowCount());
    }
  }
}
