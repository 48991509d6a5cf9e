package labeljoin.server.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static labeljoin.server.grpc.BatchTags.DATA;

import com.google.protobuf.WireFormat;
import java.util.Arrays;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteReader;

/**
 * One column of a {@link PaymentBatch}. Its values stay in their wire encoding, in a buffer that
 * later batches reuse, so a batch's columns are no larger than its message. Read the rows in
 * ascending order.
 */
final class BatchColumn {

  int valueCount;
  int missingStart;
  int missingLength;

  /** The numbers, or the lengths of the strings, packed. */
  private byte[] packed = new byte[0];

  private int packedLength;
  private int wireType;
  private int dataStart;
  private int dataLength;
  private boolean ascii;

  private final WireReader cursor = new WireReader();
  private int cursorRow;
  private long cursorValue;

  /** The sum of the values before {@code cursorRow}, which is the offset of its string. */
  private int cursorOffset;

  void clear() {
    valueCount = 0;
    missingStart = 0;
    missingLength = 0;
    packedLength = 0;
    dataStart = 0;
    dataLength = 0;
    rewindCursor();
  }

  int getCapacityBytes() {
    return packed.length;
  }

  /**
   * Reads one occurrence of a repeated field, packed or not, whose values have {@code
   * valueWireType}.
   */
  void readValues(WireReader input, int tag, int valueWireType) {
    wireType = valueWireType;
    if (WireFormat.getTagWireType(tag) == wireType) {
      int start = input.position;
      input.readNumber(wireType);
      appendValues(input, start, 1);
    } else if (WireFormat.getTagWireType(tag) == WIRETYPE_LENGTH_DELIMITED) {
      int outerEnd = input.enterDelimited();
      int start = input.position;
      int width = wireType == WIRETYPE_FIXED32 ? Float.BYTES : Long.BYTES;
      int count = wireType == WIRETYPE_VARINT ? 0 : (input.end - start) / width;
      input.position += count * width;
      for (; input.hasField(); count++) {
        input.readNumber(wireType);
      }
      appendValues(input, start, count);
      input.end = outerEnd;
    } else {
      input.skipField(tag);
    }
  }

  /** Reads one occurrence of a {@link StringColumn}. */
  void readStrings(WireReader input) {
    int outerEnd = input.enterDelimited();
    while (input.hasField()) {
      int tag = input.readTag();
      if (tag == DATA) {
        dataStart = input.skipDelimited();
        dataLength = input.position - dataStart;
      } else if (WireFormat.getTagFieldNumber(tag) == StringColumn.LENGTHS_FIELD_NUMBER) {
        readValues(input, tag, WIRETYPE_VARINT);
      } else {
        input.skipField(tag);
      }
    }
    input.end = outerEnd;
  }

  /** Refuses lengths that do not match the data. The values must number at most a batch's rows. */
  void locateStrings(String field, WireReader input) {
    long end = 0;
    for (int row = 0; row < valueCount; row++) {
      end += Integer.toUnsignedLong((int) getValue(row));
    }
    rewindCursor();
    if (end != dataLength) {
      throw ServiceException.invalid(
          field + " has " + dataLength + " bytes of data, but its lengths sum to " + end);
    }
    ascii = input.isAscii(dataStart, dataLength);
  }

  /** Returns a number's wire bits, or a string's length. */
  long getValue(int row) {
    for (; cursorRow < row; cursorRow++) {
      cursorOffset += (int) cursorValue;
      cursorValue = cursor.readNumber(wireType);
    }
    return cursorValue;
  }

  /** Returns the same for a column of 32-bit values, in any order of rows. */
  int getFixed32(int row) {
    return ByteReader.getInt(packed, row * Float.BYTES);
  }

  long getFixed64(int row) {
    return ByteReader.getLong(packed, row * Long.BYTES);
  }

  /** Returns whether a column of float32 values has no missing, infinite or NaN value. */
  boolean hasOnlyFiniteFloats() {
    int maxMagnitude = 0;
    for (int row = 0; row < valueCount; row++) {
      maxMagnitude = Math.max(maxMagnitude, getFixed32(row) & Integer.MAX_VALUE);
    }
    return missingLength == 0 && Float.isFinite(Float.intBitsToFloat(maxMagnitude));
  }

  int getStringStart(int row) {
    getValue(row);
    return dataStart + cursorOffset;
  }

  /** Returns the length of a row's string, or refuses one that is not UTF-8. */
  int getValidLength(String field, int row, WireReader input) {
    int start = getStringStart(row);
    int length = (int) getValue(row);
    if (!ascii) {
      input.checkUtf8(field, start, length);
    }
    return length;
  }

  boolean isMissing(int row, WireReader input) {
    return row >> 3 < missingLength
        && (input.array[missingStart + (row >> 3)] >> (row & 7) & 1) != 0;
  }

  /** Copies the input from {@code start}. Beyond the largest batch, values are only counted. */
  private void appendValues(WireReader input, int start, int count) {
    valueCount += count;
    if (valueCount > PaymentBatchReader.MAX_ROW_COUNT) {
      return;
    }
    int length = input.position - start;
    if (packedLength + length > packed.length) {
      packed = Arrays.copyOf(packed, Math.max(packedLength + length, 2 * packed.length));
    }
    System.arraycopy(input.array, start, packed, packedLength, length);
    packedLength += length;
    rewindCursor();
  }

  private void rewindCursor() {
    cursor.reset(packed, 0, packedLength);
    cursorRow = -1;
    cursorValue = 0;
    cursorOffset = 0;
  }
}
