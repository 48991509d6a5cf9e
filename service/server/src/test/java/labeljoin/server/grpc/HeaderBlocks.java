package labeljoin.server.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Random header blocks of one connection from Netty's encoder, and Netty's decoder for them. */
final class HeaderBlocks {
  private static final List<String> PSEUDO_HEADERS =
      List.of(":method", ":path", ":scheme", ":authority", ":protocol");
  private static final List<String> REGULAR_HEADERS =
      List.of("content-type", "grpc-encoding", "authorization", "grpc-timeout", "accept", "x");
  private static final List<String> QUESTIONABLE_HEADERS =
      List.of(":status", ":x", ":path", "te", "te", "TE", "connection", "Upgrade", "Content-Type");
  private static final List<String> VALUES =
      List.of("POST", "GET", "/", "/index.html", "application/grpc", "trailers", "Trailers", "");

  private final SplittableRandom random;
  private final DefaultHttp2HeadersEncoder encoder;

  /** Netty's decoder, which also refuses the pseudo-headers that no request has. */
  static final class ReferenceDecoder extends DefaultHttp2HeadersDecoder {
    ReferenceDecoder() {
      super(/* validateHeaders= */ true, FrameReader.MAX_HEADER_BLOCK_BYTES);
    }

    @Override
    protected Http2Headers newHeaders() {
      return new DefaultHttp2Headers(/* validate= */ false) {
        @Override
        public Http2Headers add(CharSequence name, CharSequence value) {
          if (name.toString().startsWith(":") && !PSEUDO_HEADERS.contains(name.toString())) {
            throw new IllegalArgumentException("no request has " + name);
          }
          return super.add(name, value);
        }
      };
    }
  }

  HeaderBlocks(SplittableRandom random) {
    this.random = random;
    int huffmanThreshold = List.of(0, 6, Integer.MAX_VALUE).get(random.nextInt(3));
    encoder =
        new DefaultHttp2HeadersEncoder(
            (_, _) -> random.nextInt(10) == 0,
            /* ignoreMaxHeaderListSize= */ true,
            16,
            huffmanThreshold);
  }

  static CallHeaders toCallHeaders(Http2Headers fields) {
    return new CallHeaders(
        (AsciiString) fields.get(":method"),
        (AsciiString) fields.get(":path"),
        (AsciiString) fields.get("content-type"),
        (AsciiString) fields.get("grpc-encoding"),
        (AsciiString) fields.get("authorization"));
  }

  static String describeError(Http2Exception error) {
    return (error instanceof Http2Exception.StreamException ? "stream " : "connection ")
        + error.error();
  }

  byte[] createBlock() throws Http2Exception {
    if (random.nextInt(30) == 0) {
      encoder.maxHeaderTableSize(random.nextBoolean() ? 4096 : random.nextInt(300));
    }
    List<AsciiString> fields = new ArrayList<>();
    addFields(fields, PSEUDO_HEADERS, random.nextInt(5));
    addFields(fields, REGULAR_HEADERS, random.nextInt(7));
    addFields(fields, QUESTIONABLE_HEADERS, random.nextInt(5) / 4);
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(
        1, ReadOnlyHttp2Headers.trailers(false, fields.toArray(AsciiString[]::new)), block);
    return ByteBufUtil.getBytes(block);
  }

  private void addFields(List<AsciiString> fields, List<String> names, int count) {
    for (int index = 0; index < count; index++) {
      fields.add(new AsciiString(names.get(random.nextInt(names.size()))));
      byte[] bytes = new byte[random.nextInt(random.nextInt(40) == 0 ? 6000 : 40)];
      random.nextBytes(bytes);
      fields.add(
          switch (random.nextInt(6)) {
            case 0 -> new AsciiString(bytes);
            case 1 -> new AsciiString(random.nextInt(1_000_000) + "u");
            default -> new AsciiString(VALUES.get(random.nextInt(VALUES.size())));
          });
    }
  }
}
