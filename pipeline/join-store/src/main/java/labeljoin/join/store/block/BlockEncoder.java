package labeljoin.join.store.block;

import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.column.BytesEncoder;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.column.Slices;

/**
 * Splits records into two column groups, which {@link SealedBlock} reads.
 *
 * <pre>
 * keys:    event time | arrival cut | request id
 * payload: attempt | model version | score | derived count | derived features | decision | send id
 *          | merchant id | shape (feature count and presence bitmap) | features | remainder
 * </pre>
 *
 * <p>The remainder holds the features that have no column: those that the schema does not have yet,
 * and all of them in a block that is too sparse for columns. An absent value repeats a present one,
 * so that it does not affect the column's encoding.
 */
final class BlockEncoder {
  private static final int MAX_CELLS_PER_PRESENT_VALUE = 4;

  private static final byte[] NO_RECORDS = {};

  private final ColumnWriter writer = new ColumnWriter();
  private final BytesEncoder encoder;
  private final Slices values;

  /** By row, the offset of the next field. */
  private final int[] positions;

  private final int[] shapeOffsets;
  private final boolean[] present;
  private byte[] array = NO_RECORDS;
  private int rowCount;

  BlockEncoder(int capacity) {
    encoder = new BytesEncoder(writer, capacity);
    values = new Slices(capacity);
    positions = new int[capacity];
    shapeOffsets = new int[capacity];
    present = new boolean[capacity];
  }

  int getCapacity() {
    return positions.length;
  }

  static boolean isPresent(byte[] array, int shapeOffset, int feature) {
    return feature < ByteReader.getUnsignedShort(array, shapeOffset)
        && (array[shapeOffset + Short.BYTES + (feature >> 3)] >> (feature & 7) & 1) != 0;
  }

  /** Appends both groups to {@code output}, and returns the length of the first. */
  int encodeBlock(OpenBlock block, FeatureType[] types, ByteWriter output) {
    block.records.truncate(block.records.reserve(Slices.PADDING_BYTES));
    array = block.records.getArray();
    values.array = array;
    rowCount = block.rowCount;
    System.arraycopy(block.offsets, 0, positions, 0, rowCount);
    int start = output.getSize();

    writer.beginGroup(rowCount);
    writer.addLongs(block.eventTimes);
    writer.addLongs(block.arrivalCuts);
    encoder.addIdentifiers(takePrefixed(1));
    writer.finishGroup(output);
    int keyBytes = output.getSize() - start;

    takeFixed(Long.BYTES);
    writer.beginGroup(rowCount);
    encoder.addIntegers(takeFixed(Integer.BYTES), Integer.BYTES);
    encoder.addIntegers(takeFixed(Integer.BYTES), Integer.BYTES);
    encoder.addFloats(takeFixed(Float.BYTES), Float.BYTES);
    encodeDerivedFeatures();
    encoder.addStrings(takePrefixed(1));
    encodeFeatures(types);
    encodeRemainder(block);
    writer.finishGroup(output);
    array = NO_RECORDS;
    values.array = NO_RECORDS;
    return keyBytes;
  }

  private void encodeDerivedFeatures() {
    System.arraycopy(positions, 0, shapeOffsets, 0, rowCount);
    encoder.addIntegers(takeFixed(1), 1);
    int maxCount = 0;
    for (int row = 0; row < rowCount; row++) {
      maxCount = Math.max(maxCount, array[shapeOffsets[row]] & 0xFF);
    }
    writer.writeParameter(maxCount);
    for (int index = 0; index < maxCount; index++) {
      for (int row = 0; row < rowCount; row++) {
        present[row] = index < (array[shapeOffsets[row]] & 0xFF);
      }
      encoder.addFloats(takePresent(Float.BYTES), Float.BYTES);
    }
  }

  private void encodeFeatures(FeatureType[] types) {
    System.arraycopy(positions, 0, shapeOffsets, 0, rowCount);
    int[] presentCounts = takeShapes(types.length);
    encoder.addStrings(values);
    int columnCount = 0;
    long valueCount = 0;
    for (int count : presentCounts) {
      columnCount += count > 0 ? 1 : 0;
      valueCount += count;
    }
    boolean sparse = (long) columnCount * rowCount > MAX_CELLS_PER_PRESENT_VALUE * valueCount;
    writer.writeParameter(sparse ? 0 : columnCount);
    for (int feature = 0; feature < types.length && !sparse; feature++) {
      int runLength = 0;
      while (!encoder.hasGatheredFloats()
          && runLength < Math.min(BytesEncoder.MAX_GATHERED_COUNT, types.length - feature)
          && types[feature + runLength] == FeatureType.FLOAT32
          && presentCounts[feature + runLength] == rowCount) {
        runLength++;
      }
      if (runLength > 1) {
        encoder.gatherFloats(array, positions, runLength);
      }
      if (presentCounts[feature] > 0) {
        encodeFeature(feature, types[feature], presentCounts[feature] == rowCount);
      }
    }
  }

  private void encodeFeature(int feature, FeatureType type, boolean alwaysPresent) {
    int valueBytes = type.getValueBytes();
    if (!alwaysPresent) {
      for (int row = 0; row < rowCount; row++) {
        present[row] = isPresent(array, shapeOffsets[row], feature);
      }
      takePresent(valueBytes);
    } else if (valueBytes == 0) {
      takePrefixed(Short.BYTES);
    } else {
      takeFixed(valueBytes);
    }
    writer.writeParameter(feature);
    writer.writeParameter(type == FeatureType.STRING ? Short.BYTES : 0);
    switch (type) {
      case FLOAT32, FLOAT64 -> encoder.addFloats(values, valueBytes);
      case INT64, BOOL -> encoder.addIntegers(values, valueBytes);
      case STRING -> encoder.addStrings(values);
    }
  }

  private void encodeRemainder(OpenBlock block) {
    for (int row = 0; row < rowCount; row++) {
      values.offsets[row] = positions[row];
      values.lengths[row] = block.offsets[row + 1] - positions[row];
      if (values.lengths[row] < 0) {
        throw new IllegalStateException(
            "a record in block " + block.id + " does not fit the schema");
      }
    }
    encoder.addIdentifiers(values);
  }

  /** Takes each row's shape, and returns how many rows have each of the first features. */
  private int[] takeShapes(int featureCount) {
    int[] presentCounts = new int[featureCount];
    int firstRow = 0;
    for (int row = 0; row < rowCount; row++) {
      int count = ByteReader.getUnsignedShort(array, positions[row]);
      values.offsets[row] = positions[row];
      values.lengths[row] = Short.BYTES + Math.ceilDiv(count, Byte.SIZE);
      positions[row] += values.lengths[row];
      if (!values.hasEqualValues(firstRow, row)) {
        countPresent(firstRow, row - firstRow, presentCounts);
        firstRow = row;
      }
    }
    countPresent(firstRow, rowCount - firstRow, presentCounts);
    return presentCounts;
  }

  private void countPresent(int row, int repeatCount, int[] presentCounts) {
    for (int feature = 0; feature < presentCounts.length; feature++) {
      presentCounts[feature] += isPresent(array, shapeOffsets[row], feature) ? repeatCount : 0;
    }
  }

  private Slices takeFixed(int byteCount) {
    System.arraycopy(positions, 0, values.offsets, 0, rowCount);
    for (int row = 0; row < rowCount; row++) {
      positions[row] += byteCount;
    }
    return values;
  }

  private Slices takePrefixed(int prefixBytes) {
    for (int row = 0; row < rowCount; row++) {
      takePrefixedValue(row, prefixBytes);
    }
    return values;
  }

  private void takePrefixedValue(int row, int prefixBytes) {
    int position = positions[row];
    int length =
        ByteReader.getUnsignedShort(array, position) & ((1 << (Byte.SIZE * prefixBytes)) - 1);
    values.offsets[row] = position + prefixBytes;
    values.lengths[row] = length;
    positions[row] = position + prefixBytes + length;
  }

  /** Takes a value from each {@link #present} row, of which there is at least one. */
  private Slices takePresent(int valueBytes) {
    int presentRow = 0;
    for (int row = 0; row < rowCount; row++) {
      if (!present[row]) {
        continue;
      }
      presentRow = row;
      if (valueBytes == 0) {
        takePrefixedValue(row, Short.BYTES);
      } else {
        values.offsets[row] = positions[row];
        positions[row] += valueBytes;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      if (!present[row]) {
        values.offsets[row] = values.offsets[presentRow];
        values.lengths[row] = values.lengths[presentRow];
      }
    }
    return values;
  }
}
