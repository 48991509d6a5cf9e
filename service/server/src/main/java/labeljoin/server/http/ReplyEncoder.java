package labeljoin.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import labeljoin.core.format.ByteWriter;
import labeljoin.server.connection.ChannelOutput;
import labeljoin.server.http.json.JsonValues;

/**
 * Encodes the HTTP/1.1 framing of replies. Netty's encoder would build a header map and several
 * buffers for each score.
 */
final class ReplyEncoder {
  static final byte[] CONTINUE = toAscii("HTTP/1.1 100 Continue\r\n\r\n");
  static final byte[] LAST_CHUNK = toAscii("0\r\n\r\n");

  private static final byte[] CRLF = toAscii("\r\n");
  private static final byte[] CONTENT_LENGTH = toAscii("content-length: ");
  private static final byte[] HEAD_END = toAscii("\r\n\r\n");
  private static final byte[] JSON_OK = encodeStart(200, Reply.JSON);
  private static final byte[] JSON_UNAVAILABLE = encodeStart(503, Reply.JSON);

  private ReplyEncoder() {}

  static void writeComplete(ChannelOutput output, Exchange exchange, Reply.Complete reply) {
    ByteWriter head = output.getBuffer();
    appendHeaders(head, exchange, reply.status(), reply.contentType(), reply.extraHeaders());
    head.writeBytes(CONTENT_LENGTH);
    JsonValues.writeInteger(head, reply.body().length);
    head.writeBytes(HEAD_END);
    if (!exchange.headOnly) {
      output.writeShared(reply.body());
    }
  }

  static ByteBuf encodeHead(Exchange exchange, int status, String contentType, String headers) {
    ByteWriter output = new ByteWriter(256);
    appendHeaders(output, exchange, status, contentType, headers);
    output.writeBytes(CRLF);
    return Unpooled.wrappedBuffer(output.toByteArray());
  }

  private static void appendHeaders(
      ByteWriter output, Exchange exchange, int status, String contentType, String headers) {
    boolean json = contentType.equals(Reply.JSON);
    if (json && status == 200) {
      output.writeBytes(JSON_OK);
    } else if (json && status == 503) {
      output.writeBytes(JSON_UNAVAILABLE);
    } else {
      output.writeBytes(encodeStart(status, contentType));
    }
    if (!exchange.keepAlive) {
      JsonValues.writeAscii(output, "connection: close\r\n");
    } else if (exchange.http10) {
      JsonValues.writeAscii(output, "connection: keep-alive\r\n");
    }
    if (!headers.isEmpty()) {
      output.writeBytes(toAscii(headers));
    }
  }

  private static byte[] encodeStart(int status, String contentType) {
    return toAscii(
        "HTTP/1.1 "
            + HttpResponseStatus.valueOf(status)
            + "\r\ncontent-type: "
            + contentType
            + "\r\n");
  }

  static ByteBuf encodeChunk(byte[] data) {
    return Unpooled.wrappedBuffer(toAscii(Integer.toHexString(data.length) + "\r\n"), data, CRLF);
  }

  private static byte[] toAscii(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
