package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;

/** Wherever its input is split, the reader reports the frames and errors that Netty's does. */
class FrameReaderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final ChannelHandlerContext context =
      new EmbeddedChannel(new ChannelInboundHandlerAdapter()).pipeline().firstContext();

  @Test
  void readsRandomConnections() throws Http2Exception {
    int eventCount = 0;
    for (int count = 0; count < 100; count++) {
      eventCount += compareReaders(createFrames(60, FrameWriter.MAX_FRAME_BYTES));
    }
    assertThat(eventCount).isGreaterThan(4000);
  }

  @Test
  void readsOrRefusesMutatedConnections() throws Http2Exception {
    for (int count = 0; count < 20; count++) {
      new Fuzzer(List.of(createFrames(8, 10)))
          .checkInputs(500, UnsupportedOperationException.class, this::compareReaders);
    }
  }

  private byte[] createFrames(int count, int maxDataBytes) throws Http2Exception {
    HeaderBlocks blocks = new HeaderBlocks(random);
    ByteBuf frames = Unpooled.buffer();
    for (int streamId = 1; streamId < 2 * count; streamId += 2) {
      int endFlag = random.nextInt(2) * Http2Flags.END_STREAM;
      int wholeFlags = endFlag | Http2Flags.END_HEADERS;
      byte[] data = new byte[Math.min(maxDataBytes, random.nextInt(1 << random.nextInt(16)))];
      random.nextBytes(data);
      int kind = random.nextInt(8);
      byte[] block = kind < 4 ? blocks.createBlock() : new byte[0];
      if (kind == 0 || block.length > FrameWriter.MAX_FRAME_BYTES / 2) {
        int split = block.length / 2;
        writeFrame(frames, Http2FrameTypes.HEADERS, endFlag, streamId, Arrays.copyOf(block, split));
        byte[] rest = Arrays.copyOfRange(block, split, block.length);
        writeFrame(frames, Http2FrameTypes.CONTINUATION, Http2Flags.END_HEADERS, streamId, rest);
      } else if (kind == 1) {
        byte[] payload = Bytes.concat(new byte[] {1, 0, 0, 0, 0, 9}, block, new byte[1]);
        int flags = wholeFlags | Http2Flags.PADDED | Http2Flags.PRIORITY;
        writeFrame(frames, Http2FrameTypes.HEADERS, flags, streamId, payload);
      } else if (kind < 4) {
        writeFrame(frames, Http2FrameTypes.HEADERS, wholeFlags, streamId, block);
      } else if (kind == 4) {
        writeFrame(frames, Http2FrameTypes.PING, 0, 0, Arrays.copyOf(data, Long.BYTES));
      } else if (kind == 5) {
        byte[] payload = {2, 7, 0, 0};
        writeFrame(frames, Http2FrameTypes.DATA, endFlag | Http2Flags.PADDED, streamId, payload);
      } else {
        writeFrame(frames, Http2FrameTypes.DATA, endFlag, streamId, data);
      }
    }
    return ByteBufUtil.getBytes(frames);
  }

  private static void writeFrame(ByteBuf frames, int type, int flags, int streamId, byte[] data) {
    frames.writeMedium(data.length).writeByte(type).writeByte(flags).writeInt(streamId);
    frames.writeBytes(data);
  }

  /** Returns the number of events. */
  private int compareReaders(byte[] frames) {
    List<String> expected = readWithNetty(frames);
    assertThat(readInPlace(frames)).isEqualTo(expected);
    return expected.size();
  }

  private static String describeData(int streamId, byte[] data, int padding, boolean endsStream) {
    return List.of(streamId, data.length, Arrays.hashCode(data), padding, endsStream).toString();
  }

  private List<String> readInPlace(byte[] frames) {
    List<String> events = new ArrayList<>();
    FrameReader reader =
        new FrameReader() {
          @Override
          void onHeaders(int streamId, CallHeaders headers, boolean endsStream) {
            events.add(List.of(streamId, headers, endsStream).toString());
          }

          @Override
          void onData(
              int streamId, byte[] data, int offset, int length, int padding, boolean endsStream) {
            byte[] bytes = Arrays.copyOfRange(data, offset, offset + length);
            events.add(describeData(streamId, bytes, padding, endsStream));
          }

          @Override
          void onStreamError(int streamId, Http2Error error) {
            events.add(streamId + " " + error);
          }

          @Override
          public void onPingRead(ChannelHandlerContext ignored, long data) {
            events.add("ping " + data);
          }
        };
    ByteBuf input =
        Unpooled.wrappedBuffer(
            Bytes.concat(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()), frames));
    try {
      while (input.isReadable()) {
        int length = 1 + random.nextInt(1 << random.nextInt(19));
        reader.readInput(context, input.readSlice(Math.min(length, input.readableBytes())));
      }
    } catch (Http2Exception e) {
      events.add(HeaderBlocks.describeError(e));
    } finally {
      reader.close();
    }
    return events;
  }

  private List<String> readWithNetty(byte[] frames) {
    List<String> events = new ArrayList<>();
    Http2FrameAdapter listener =
        new Http2FrameAdapter() {
          @Override
          public void onHeadersRead(
              ChannelHandlerContext ignored,
              int streamId,
              Http2Headers fields,
              int dependency,
              short weight,
              boolean exclusive,
              int padding,
              boolean endsStream) {
            onHeadersRead(ignored, streamId, fields, padding, endsStream);
          }

          @Override
          public void onHeadersRead(
              ChannelHandlerContext ignored,
              int streamId,
              Http2Headers fields,
              int padding,
              boolean endsStream) {
            events.add(
                List.of(streamId, HeaderBlocks.toCallHeaders(fields), endsStream).toString());
          }

          @Override
          public int onDataRead(
              ChannelHandlerContext ignored,
              int streamId,
              ByteBuf data,
              int padding,
              boolean endsStream) {
            events.add(describeData(streamId, ByteBufUtil.getBytes(data), padding, endsStream));
            return 0;
          }

          @Override
          public void onPingRead(ChannelHandlerContext ignored, long data) {
            events.add("ping " + data);
          }

          @Override
          public void onPushPromiseRead(
              ChannelHandlerContext ignored,
              int streamId,
              int promisedId,
              Http2Headers fields,
              int padding)
              throws Http2Exception {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "a push");
          }
        };
    ByteBuf input = Unpooled.wrappedBuffer(frames);
    try (var reader = new DefaultHttp2FrameReader(new HeaderBlocks.ReferenceDecoder())) {
      while (!tryReadAll(reader, input, listener, events)) {
        // A stream error leaves the later frames unread.
      }
    } catch (Http2Exception e) {
      events.add(HeaderBlocks.describeError(e));
    }
    return events;
  }

  private boolean tryReadAll(
      DefaultHttp2FrameReader reader,
      ByteBuf input,
      Http2FrameAdapter listener,
      List<String> events)
      throws Http2Exception {
    try {
      reader.readFrame(context, input, listener);
      return true;
    } catch (Http2Exception.StreamException e) {
      events.add(e.streamId() + " " + e.error());
      return false;
    }
  }
}
