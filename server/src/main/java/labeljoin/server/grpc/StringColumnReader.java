package labeljoin.server.grpc;

import com.google.protobuf.UnsafeByteOperations;
import labeljoin.api.v1.StringColumn;
import labeljoin.core.ServiceException;
import labeljoin.node.api.RequestRules;

/** Reads the rows of a {@link StringColumn}. */
final class StringColumnReader {
  final byte[] data;
  final int[] offsets;
  private final String field;
  private final boolean ascii;

  /** Refuses a column whose lengths do not match {@code rowCount} or its data. */
  StringColumnReader(String field, StringColumn column, int rowCount) {
    PaymentBatchReader.checkValueCount(field, column.getLengthsCount(), rowCount);
    this.field = field;
    data = column.getData().toByteArray();
    offsets = new int[rowCount + 1];
    long end = 0;
    for (int row = 0; row < rowCount; row++) {
      end += Integer.toUnsignedLong(column.getLengths(row));
      offsets[row + 1] = (int) end;
    }
    if (end != data.length) {
      throw ServiceException.invalid(
          field + " has " + data.length + " bytes of data, but its lengths sum to " + end);
    }
    int allBits = 0;
    for (byte value : data) {
      allBits |= value;
    }
    ascii = allBits >= 0;
  }

  int getOffset(int row) {
    return offsets[row];
  }

  /** Returns the length of a row's value, or refuses one that is not UTF-8. */
  int getValidLength(int row) {
    int length = offsets[row + 1] - offsets[row];
    if (!ascii && !UnsafeByteOperations.unsafeWrap(data, offsets[row], length).isValidUtf8()) {
      throw ServiceException.invalid(field + " is not valid UTF-8");
    }
    return length;
  }

  /** Copies an id into {@code target}, and returns its length. */
  int copyId(int row, byte[] target) {
    int length = getValidLength(row);
    RequestRules.checkIdLength(field, length);
    System.arraycopy(data, offsets[row], target, 0, length);
    return length;
  }
}
