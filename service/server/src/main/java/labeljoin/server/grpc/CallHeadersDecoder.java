package labeljoin.server.grpc;

import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes and validates the HPACK header blocks of one connection, as RFC 7541 and Netty's decoder
 * do. While the fields that route a call stay the same, it returns the same object.
 */
final class CallHeadersDecoder {
  private static final int INDEXED = 0x80;
  private static final int LITERAL_WITH_INDEXING = 0x40;
  private static final int SIZE_UPDATE = 0x20;
  private static final int HUFFMAN = 0x80;

  /** Far above any valid index, length or size. */
  private static final int MAX_INTEGER_BITS = 28;

  private final HeaderTable table = new HeaderTable();
  private CallHeaders lastHeaders = new CallHeaders(null, null, null, null, null);

  /** The position in one block, and the last string that was read. */
  private static final class Cursor {
    final byte[] array;
    final int end;
    int position;
    byte[] text;
    int textOffset;
    int textLength;

    Cursor(byte[] array, int position, int end) {
      this.array = array;
      this.position = position;
      this.end = end;
      text = array;
    }

    int peekByte() throws Http2Exception {
      if (position == end) {
        throw refuseBlock("it is truncated");
      }
      return array[position] & 0xFF;
    }

    int readInteger(int prefixMask) throws Http2Exception {
      int value = peekByte() & prefixMask;
      position++;
      return value < prefixMask ? value : value + readContinuation();
    }

    void readString() throws Http2Exception {
      boolean isHuffman = peekByte() >= HUFFMAN;
      textLength = readInteger(HUFFMAN - 1);
      if (textLength > end - position) {
        throw refuseBlock("a string is truncated");
      }
      text = array;
      textOffset = position;
      position += textLength;
      if (isHuffman) {
        decodeHuffman();
      }
    }

    /** Returns the last string, which is {@code known} if that is equal. */
    AsciiString copyText(@Nullable AsciiString known) {
      return known != null
              && Arrays.equals(
                  text,
                  textOffset,
                  textOffset + textLength,
                  known.array(),
                  known.arrayOffset(),
                  known.arrayOffset() + known.length())
          ? known
          : new AsciiString(text, textOffset, textLength, /* copy= */ true);
    }

    private int readContinuation() throws Http2Exception {
      int value = 0;
      for (int shift = 0; shift < MAX_INTEGER_BITS; shift += 7) {
        int next = peekByte();
        position++;
        value |= (next & 0x7F) << shift;
        if (next < 0x80) {
          return value;
        }
      }
      throw refuseBlock("an integer is too long");
    }

    private void decodeHuffman() throws Http2Exception {
      text = new byte[HuffmanDecoder.getMaxDecodedLength(textLength)];
      textLength = HuffmanDecoder.decodeString(array, textOffset, textLength, text);
      textOffset = 0;
      if (textLength < 0) {
        throw refuseBlock("a Huffman string is malformed");
      }
    }
  }

  /** A malformed request is a stream error, after which the table is still in step. */
  CallHeaders decodeBlock(int streamId, byte[] array, int offset, int length)
      throws Http2Exception {
    Cursor input = new Cursor(array, offset, offset + length);
    while (input.position < input.end && input.peekByte() >> 5 == SIZE_UPDATE >> 5) {
      table.setCapacity(input.readInteger(SIZE_UPDATE - 1));
    }
    @Nullable AsciiString[] values = new AsciiString[HeaderTable.AUTHORIZATION + 1];
    boolean hasRegularField = false;
    boolean isMalformed = false;
    while (input.position < input.end) {
      int entry =
          input.peekByte() >= INDEXED ? readIndexed(input, values) : readLiteral(input, values);
      boolean isPseudoHeader = HeaderTable.isPseudoHeader(entry);
      isMalformed |= HeaderTable.isInvalid(entry) || (isPseudoHeader && hasRegularField);
      hasRegularField |= !isPseudoHeader;
    }
    if (isMalformed) {
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, "the header fields are malformed");
    }
    return toHeaders(values);
  }

  private int readIndexed(Cursor input, @Nullable AsciiString[] values) throws Http2Exception {
    int index = input.readInteger(INDEXED - 1);
    int entry = table.getEntry(index);
    int kind = HeaderTable.getKind(entry);
    if (kind < values.length && values[kind] == null) {
      values[kind] = table.getValue(index);
    }
    return entry;
  }

  private int readLiteral(Cursor input, @Nullable AsciiString[] values) throws Http2Exception {
    int first = input.peekByte();
    boolean addsEntry = first >= LITERAL_WITH_INDEXING;
    if (!addsEntry && first >= SIZE_UPDATE) {
      throw refuseBlock("a size update follows a field");
    }
    int nameIndex = input.readInteger(addsEntry ? 0x3F : 0x0F);
    int entry = nameIndex == 0 ? readName(input) : table.getEntry(nameIndex);
    int kind = HeaderTable.getKind(entry);
    input.readString();
    AsciiString value = HeaderTable.needsValue(entry) ? input.copyText(getLastValue(kind)) : null;
    if (kind < values.length && values[kind] == null) {
      values[kind] = value;
    }
    entry = HeaderTable.setValue(entry, input.textLength, value);
    if (addsEntry) {
      table.addEntry(entry, value);
    }
    return entry;
  }

  private static int readName(Cursor input) throws Http2Exception {
    input.readString();
    return HeaderTable.describeName(
        new AsciiString(input.text, input.textOffset, input.textLength, /* copy= */ false));
  }

  private @Nullable AsciiString getLastValue(int kind) {
    return switch (kind) {
      case HeaderTable.METHOD -> lastHeaders.method();
      case HeaderTable.PATH -> lastHeaders.path();
      case HeaderTable.CONTENT_TYPE -> lastHeaders.contentType();
      case HeaderTable.ENCODING -> lastHeaders.encoding();
      case HeaderTable.AUTHORIZATION -> lastHeaders.authorization();
      default -> null;
    };
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the text would read it from memory.
  private CallHeaders toHeaders(@Nullable AsciiString[] values) {
    if (values[HeaderTable.METHOD] != lastHeaders.method()
        || values[HeaderTable.PATH] != lastHeaders.path()
        || values[HeaderTable.CONTENT_TYPE] != lastHeaders.contentType()
        || values[HeaderTable.ENCODING] != lastHeaders.encoding()
        || values[HeaderTable.AUTHORIZATION] != lastHeaders.authorization()) {
      lastHeaders =
          new CallHeaders(
              values[HeaderTable.METHOD],
              values[HeaderTable.PATH],
              values[HeaderTable.CONTENT_TYPE],
              values[HeaderTable.ENCODING],
              values[HeaderTable.AUTHORIZATION]);
    }
    return lastHeaders;
  }

  private static Http2Exception refuseBlock(String cause) {
    return Http2Exception.connectionError(
        Http2Error.COMPRESSION_ERROR, "a header block is not valid HPACK: %s", cause);
  }
}
