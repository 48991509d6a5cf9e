package labeljoin.server.grpc;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.common.primitives.Bytes;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Collects the HTTP/2 frames of one connection, so that all replies of an event-loop iteration
 * share one buffer and one system call. Header blocks use no dynamic table, so the usual ones are
 * constants.
 */
final class FrameWriter {
  /** Every peer accepts frames of this size. */
  static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

  /** {@code :status} 200, and the content type with an indexed name. */
  static final byte[] RESPONSE_HEADERS =
      Bytes.concat(new byte[] {(byte) 0x88, 0x0f, 0x10}, encodeString("application/grpc"));

  static final byte[] OK_TRAILERS = encodeHeader("grpc-status", "0");

  private static final int MAX_BUFFER_BYTES = 64 << 10;

  /** Data waits for the socket, so only a client that reads nothing causes this much output. */
  private static final long MAX_UNSENT_BYTES = 2 << 20;

  /** Keeps a header block within one frame, and within the 8 KiB that clients accept. */
  private static final int MAX_DESCRIPTION_CHARS = 600;

  private static final int EMPTY_TABLE_UPDATE = 0x20;
  private static final Escaper DESCRIPTION_ESCAPER =
      new PercentEscaper(" !\"#$&'()*+,-./:;<=>?@[\\]^_`{|}~", false);

  private final Channel channel;
  private final Runnable flushTask = this::flush;
  private @Nullable ByteBuf output;
  private boolean flushScheduled;
  private boolean tableUpdateDue;

  FrameWriter(Channel channel) {
    this.channel = channel;
  }

  static byte[] encodeTrailers(Status status) {
    if (status.isOk()) {
      return OK_TRAILERS;
    }
    String description = Objects.requireNonNullElse(status.getDescription(), "");
    // Encoding replaces a surrogate that truncation has separated from its pair.
    byte[] utf8 =
        description
            .substring(0, Math.min(description.length(), MAX_DESCRIPTION_CHARS))
            .getBytes(StandardCharsets.UTF_8);
    return Bytes.concat(
        encodeHeader("grpc-status", Integer.toString(status.getCode().value())),
        encodeHeader(
            "grpc-message", DESCRIPTION_ESCAPER.escape(new String(utf8, StandardCharsets.UTF_8))),
        encodeHeader("grpc-accept-encoding", "gzip"),
        status.getCause() instanceof ServiceException refusal && !refusal.getReason().isEmpty()
            ? encodeHeader("labeljoin-reason", refusal.getReason())
            : new byte[0]);
  }

  static byte[] encodeHeader(String name, String value) {
    return Bytes.concat(new byte[1], encodeString(name), encodeString(value));
  }

  /** Returns an HPACK string literal, whose length is an integer with a prefix of 7 bits. */
  private static byte[] encodeString(String ascii) {
    ByteWriter literal = new ByteWriter(ascii.length() + 3);
    literal.writeByte(Math.min(ascii.length(), 127));
    for (int rest = ascii.length() - 127; rest >= 0; rest = rest < 128 ? -1 : rest >> 7) {
      literal.writeByte(rest < 128 ? rest : (rest & 127) | 128);
    }
    literal.writeBytes(ascii.getBytes(StandardCharsets.US_ASCII));
    return literal.toByteArray();
  }

  /** A peer that changes its table's size expects the next header block to acknowledge that. */
  void acknowledgeTableSize() {
    tableUpdateDue = true;
  }

  void writeHeaders(int streamId, byte[] block, boolean endsStream) {
    int flags = Http2Flags.END_HEADERS | (endsStream ? Http2Flags.END_STREAM : 0);
    ByteBuf frame =
        beginFrame(
            Http2FrameTypes.HEADERS, flags, streamId, block.length + (tableUpdateDue ? 1 : 0));
    if (tableUpdateDue) {
      frame.writeByte(EMPTY_TABLE_UPDATE);
      tableUpdateDue = false;
    }
    frame.writeBytes(block);
  }

  void writeData(int streamId, byte[] array, int offset, int length) {
    beginFrame(Http2FrameTypes.DATA, 0, streamId, length).writeBytes(array, offset, length);
  }

  void writeReset(int streamId, Http2Error error) {
    beginFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Integer.BYTES).writeInt((int) error.code());
  }

  void writeWindowUpdate(int streamId, int byteCount) {
    beginFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Integer.BYTES).writeInt(byteCount);
  }

  void writeSettings(Http2Settings settings) {
    ByteBuf frame =
        beginFrame(
            Http2FrameTypes.SETTINGS, 0, 0, Http2CodecUtil.SETTING_ENTRY_LENGTH * settings.size());
    settings.forEach((key, value) -> frame.writeChar(key).writeInt(value.intValue()));
  }

  void writeSettingsAck() {
    beginFrame(Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0, 0);
  }

  void writePing(long data, boolean isAck) {
    beginFrame(Http2FrameTypes.PING, isAck ? Http2Flags.ACK : 0, 0, Long.BYTES).writeLong(data);
  }

  void writeGoAway(int lastStreamId, Http2Error error) {
    beginFrame(Http2FrameTypes.GO_AWAY, 0, 0, 2 * Integer.BYTES)
        .writeInt(lastStreamId)
        .writeInt((int) error.code());
  }

  /** Sends what is collected, and closes the connection. */
  void goAway(int lastStreamId, Http2Error error) {
    writeGoAway(lastStreamId, error);
    flush();
    channel.close();
  }

  private ByteBuf beginFrame(byte type, int flags, int streamId, int length) {
    if (output != null && output.readableBytes() >= MAX_BUFFER_BYTES) {
      passOutput();
    }
    if (output == null) {
      output =
          channel
              .alloc()
              .ioBuffer(Math.max(256, length >= MAX_FRAME_BYTES ? MAX_BUFFER_BYTES + 256 : length));
    }
    if (!flushScheduled) {
      flushScheduled = true;
      channel.eventLoop().execute(flushTask);
    }
    return output.writeInt(length << 8 | type).writeByte(flags).writeInt(streamId);
  }

  private void passOutput() {
    ByteBuf frames = output;
    output = null;
    if (frames != null) {
      channel.write(frames, channel.voidPromise());
    }
  }

  private void flush() {
    flushScheduled = false;
    passOutput();
    channel.flush();
    if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
      channel.close();
    }
  }
}
