package labeljoin.server.grpc;

import com.google.common.base.Utf8;
import com.google.protobuf.WireFormat;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteReader;

/** Reads protobuf fields in place. Malformed input is refused with {@link #refuseMalformed}. */
final class WireReader {
  private static final String MALFORMED = "the request is not a valid message: ";
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final byte[] NO_BYTES = new byte[0];

  byte[] array = NO_BYTES;
  int position;

  /** The end of the message that is being read. */
  int end;

  static ServiceException refuseMalformed(String cause) {
    return ServiceException.invalid(MALFORMED + cause);
  }

  static boolean isMalformed(ServiceException refusal) {
    return refusal.getMessage().startsWith(MALFORMED);
  }

  void reset(byte[] newArray, int offset, int length) {
    array = newArray;
    selectRange(offset, offset + length);
  }

  void selectRange(int start, int newEnd) {
    position = start;
    end = newEnd;
  }

  /** Lets go of the message. */
  void release() {
    reset(NO_BYTES, 0, 0);
  }

  boolean hasField() {
    return position < end;
  }

  int readTag() {
    return (int) readVarint();
  }

  long readVarint() {
    if (position < end && array[position] >= 0) {
      return array[position++];
    }
    return readLongVarint();
  }

  private long readLongVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
      byte next = array[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw refuseMalformed("a varint is truncated or too long");
  }

  int readFixed32() {
    return ByteReader.getInt(array, skipBytes(Integer.BYTES));
  }

  long readFixed64() {
    return ByteReader.getLong(array, skipBytes(Long.BYTES));
  }

  /** Returns the bits of a value that is not length-delimited. */
  long readNumber(int wireType) {
    return wireType == WireFormat.WIRETYPE_FIXED32
        ? readFixed32()
        : wireType == WireFormat.WIRETYPE_FIXED64 ? readFixed64() : readVarint();
  }

  /** Skips a length-delimited value, and returns its start. It ends at {@link #position}. */
  int skipDelimited() {
    return skipBytes((int) readVarint());
  }

  /** Starts to read a length-delimited value. Assign the result to {@link #end} afterwards. */
  int enterDelimited() {
    int outerEnd = end;
    int start = skipDelimited();
    selectRange(start, position);
    return outerEnd;
  }

  /** No message of this API has groups, which proto3 lacks. */
  void skipField(int tag) {
    if (WireFormat.getTagFieldNumber(tag) == 0) {
      throw refuseMalformed("a field has the number 0");
    }
    switch (WireFormat.getTagWireType(tag)) {
      case WireFormat.WIRETYPE_VARINT -> readVarint();
      case WireFormat.WIRETYPE_FIXED64 -> skipBytes(Long.BYTES);
      case WireFormat.WIRETYPE_LENGTH_DELIMITED -> skipDelimited();
      case WireFormat.WIRETYPE_FIXED32 -> skipBytes(Integer.BYTES);
      default ->
          throw refuseMalformed("a field has the wire type " + WireFormat.getTagWireType(tag));
    }
  }

  boolean isAscii(int start, int length) {
    long allBits = 0;
    int index = start;
    for (; index < start + length - Long.BYTES; index += Long.BYTES) {
      allBits |= ByteReader.getLong(array, index);
    }
    int restLength = start + length - index;
    if (index <= array.length - Long.BYTES && restLength > 0) {
      // The shift drops the bytes after the string.
      allBits |= ByteReader.getLong(array, index) << (Byte.SIZE * -restLength);
    } else {
      for (; index < start + length; index++) {
        allBits |= array[index];
      }
    }
    return (allBits & HIGH_BITS) == 0;
  }

  void checkUtf8(String field, int start, int length) {
    if (!isAscii(start, length) && !Utf8.isWellFormed(array, start, length)) {
      throw ServiceException.invalid(field + " is not valid UTF-8");
    }
  }

  private int skipBytes(int length) {
    if (length < 0 || length > end - position) {
      throw refuseMalformed("a field is truncated");
    }
    position += length;
    return position - length;
  }
}
