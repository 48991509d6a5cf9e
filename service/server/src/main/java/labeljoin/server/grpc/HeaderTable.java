package labeljoin.server.grpc;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The HPACK table of one connection's requests. Each call's timeout adds an entry, so a table of
 * objects misses the cache for every field. This one keeps an entry in one {@code int}, and a value
 * only if it routes a call. An entry holds, from the high bits: the value's length, the name's
 * length, whether the value is invalid, and the kind of the name.
 */
final class HeaderTable {
  static final int MAX_BYTES = Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE;
  static final int ENTRY_OVERHEAD_BYTES = 32;

  // The kinds of names. Those up to AUTHORIZATION route a call.
  static final int METHOD = 0;
  static final int PATH = 1;
  static final int CONTENT_TYPE = 2;
  static final int ENCODING = 3;
  static final int AUTHORIZATION = 4;
  static final int TRANSFER_ENCODINGS = 5;
  static final int OTHER_PSEUDO_HEADER = 6;
  static final int OTHER = 7;

  /** A header of HTTP/1's connections, or a pseudo-header that no request has. */
  static final int FORBIDDEN = 8;

  private static final int KIND_MASK = 15;
  private static final int INVALID_VALUE = 16;
  private static final int NAME_LENGTH_SHIFT = 5;
  private static final int VALUE_LENGTH_SHIFT = 18;
  private static final int LENGTH_MASK = (1 << 13) - 1;

  private static final int STATIC_ENTRY_COUNT = 61;
  private static final int SLOT_MASK = MAX_BYTES / ENTRY_OVERHEAD_BYTES - 1;

  /** The name of each kind up to {@link #OTHER_PSEUDO_HEADER}, and then the others of that kind. */
  private static final AsciiString[] NAMES =
      Stream.of(
              ":method",
              ":path",
              "content-type",
              "grpc-encoding",
              "authorization",
              "te",
              ":scheme",
              ":authority",
              ":protocol")
          .map(AsciiString::cached)
          .toArray(AsciiString[]::new);

  private static final int[] STATIC_ENTRIES = new int[STATIC_ENTRY_COUNT + 1];
  private static final AsciiString[] STATIC_VALUES = new AsciiString[STATIC_ENTRIES.length];

  static {
    for (int index = 1; index <= STATIC_ENTRY_COUNT; index++) {
      Map.Entry<CharSequence, CharSequence> field = decodeStaticField(index);
      AsciiString name = AsciiString.of(field.getKey());
      STATIC_VALUES[index] = AsciiString.of(field.getValue());
      STATIC_ENTRIES[index] =
          setValue(describeName(name), STATIC_VALUES[index].length(), STATIC_VALUES[index]);
    }
  }

  /** Two rings. The newest entry is before {@code addedCount}. */
  private final int[] entries = new int[SLOT_MASK + 1];

  private final @Nullable AsciiString[] values = new AsciiString[entries.length];
  private int addedCount;
  private int entryCount;
  private int byteCount;
  private int capacityBytes = MAX_BYTES;

  /** Returns an entry without a value. A length beyond any table's capacity saturates. */
  static int describeName(AsciiString name) {
    return Math.min(name.length(), LENGTH_MASK) << NAME_LENGTH_SHIFT | classifyName(name);
  }

  /** Returns {@code entry} with another value, which may be null unless {@link #needsValue}. */
  static int setValue(int entry, int valueLength, @Nullable AsciiString value) {
    boolean isInvalid =
        getKind(entry) == TRANSFER_ENCODINGS
            && !HttpHeaderValues.TRAILERS.contentEqualsIgnoreCase(value);
    return Math.min(valueLength, LENGTH_MASK) << VALUE_LENGTH_SHIFT
        | (entry & (LENGTH_MASK << NAME_LENGTH_SHIFT | KIND_MASK))
        | (isInvalid ? INVALID_VALUE : 0);
  }

  static int getKind(int entry) {
    return entry & KIND_MASK;
  }

  static boolean needsValue(int entry) {
    return getKind(entry) <= TRANSFER_ENCODINGS;
  }

  static boolean isPseudoHeader(int entry) {
    return ((1 << METHOD | 1 << PATH | 1 << OTHER_PSEUDO_HEADER) >> getKind(entry) & 1) != 0;
  }

  /** Returns whether section 8.2.2 or 8.3 of RFC 9113 makes a request with the field malformed. */
  static boolean isInvalid(int entry) {
    return (entry & (INVALID_VALUE | FORBIDDEN)) != 0;
  }

  static int getByteCount(int entry) {
    return (entry >>> VALUE_LENGTH_SHIFT)
        + (entry >>> NAME_LENGTH_SHIFT & LENGTH_MASK)
        + ENTRY_OVERHEAD_BYTES;
  }

  /** {@code index} is HPACK's. */
  int getEntry(int index) throws Http2Exception {
    if (index == 0 || index > STATIC_ENTRY_COUNT + entryCount) {
      throw Http2Exception.connectionError(
          Http2Error.COMPRESSION_ERROR, "the header table has no index %d", index);
    }
    return index <= STATIC_ENTRY_COUNT ? STATIC_ENTRIES[index] : entries[getSlot(index)];
  }

  /** Requires an index whose entry {@link #needsValue}. */
  @Nullable AsciiString getValue(int index) {
    return index <= STATIC_ENTRY_COUNT ? STATIC_VALUES[index] : values[getSlot(index)];
  }

  void addEntry(int entry, @Nullable AsciiString value) {
    int entryBytes = getByteCount(entry);
    evictEntries(capacityBytes - entryBytes);
    if (entryBytes <= capacityBytes) {
      if (value != null) {
        values[addedCount & SLOT_MASK] = value;
      }
      entries[addedCount++ & SLOT_MASK] = entry;
      entryCount++;
      byteCount += entryBytes;
    }
  }

  void setCapacity(int newCapacityBytes) throws Http2Exception {
    if (newCapacityBytes > MAX_BYTES) {
      throw Http2Exception.connectionError(
          Http2Error.COMPRESSION_ERROR,
          "the header table's size %d exceeds %d",
          newCapacityBytes,
          MAX_BYTES);
    }
    capacityBytes = newCapacityBytes;
    evictEntries(capacityBytes);
  }

  private void evictEntries(int maxByteCount) {
    while (entryCount > 0 && byteCount > maxByteCount) {
      int slot = (addedCount - entryCount--) & SLOT_MASK;
      byteCount -= getByteCount(entries[slot]);
      if (needsValue(entries[slot])) {
        values[slot] = null;
      }
    }
  }

  private int getSlot(int index) {
    return (addedCount + STATIC_ENTRY_COUNT - index) & SLOT_MASK;
  }

  private static int classifyName(AsciiString name) {
    for (int index = 0; index < NAMES.length; index++) {
      if (NAMES[index].length() == name.length()
          && (index == TRANSFER_ENCODINGS
              ? NAMES[index].contentEqualsIgnoreCase(name)
              : NAMES[index].contentEquals(name))) {
        return Math.min(index, OTHER_PSEUDO_HEADER);
      }
    }
    return (!name.isEmpty() && name.charAt(0) == ':')
            || HttpHeaderValidationUtil.isConnectionHeader(name, /* ignoreTeHeader= */ true)
        ? FORBIDDEN
        : OTHER;
  }

  /** Netty does not export its static table. */
  private static Map.Entry<CharSequence, CharSequence> decodeStaticField(int index) {
    try {
      return new DefaultHttp2HeadersDecoder(/* validateHeaders= */ false)
          .decodeHeaders(1, Unpooled.wrappedBuffer(new byte[] {(byte) (0x80 | index)}))
          .iterator()
          .next();
    } catch (Http2Exception e) {
      throw new IllegalStateException("Netty cannot decode the static index " + index, e);
    }
  }
}
