package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;

/** The decoder returns the fields that Netty's does, or the same kind of error. */
class CallHeadersDecoderTest {
  private static final String CONNECTION_ERROR = "connection COMPRESSION_ERROR";

  private final Set<String> errors = new HashSet<>();

  @Test
  void decodesRandomConnections() throws Http2Exception {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 60; count++) {
      compareDecoders(createBlocks(random, 300));
    }
    assertThat(errors).containsExactly("stream PROTOCOL_ERROR");
  }

  @Test
  void decodesOrRefusesMutatedBlocks() throws Http2Exception {
    SplittableRandom random = new SplittableRandom(2);
    for (int count = 0; count < 20; count++) {
      List<byte[]> blocks = createBlocks(random, 6);
      new Fuzzer(List.of(Bytes.concat(blocks.get(2), new byte[] {(byte) 0x90})))
          .checkInputs(
              500,
              UnsupportedOperationException.class,
              mutated -> {
                blocks.set(2, mutated);
                compareDecoders(blocks);
              });
    }
    assertThat(errors).contains(CONNECTION_ERROR);
  }

  @Test
  void returnsOneObjectWhileTheRoutingFieldsRepeat() throws Http2Exception {
    CallHeadersDecoder decoder = new CallHeadersDecoder();
    // POST, the path "/a" and the authorization "t" or "u", as literals that are not indexed.
    byte[] block = HexFormat.of().parseHex("83" + "04022f61" + "1f080174");
    CallHeaders first = decoder.decodeBlock(1, block, 0, block.length);
    assertThat(decoder.decodeBlock(3, block, 0, block.length)).isSameAs(first);
    block[block.length - 1]++;
    assertThat(String.valueOf(decoder.decodeBlock(5, block, 0, block.length).authorization()))
        .isEqualTo("u");
  }

  private static List<byte[]> createBlocks(SplittableRandom random, int count)
      throws Http2Exception {
    HeaderBlocks source = new HeaderBlocks(random);
    List<byte[]> blocks = new ArrayList<>();
    while (blocks.size() < count) {
      blocks.add(source.createBlock());
    }
    return blocks;
  }

  private void compareDecoders(List<byte[]> blocks) {
    CallHeadersDecoder decoder = new CallHeadersDecoder();
    HeaderBlocks.ReferenceDecoder reference = new HeaderBlocks.ReferenceDecoder();
    Object expected = null;
    for (int index = 0; index < blocks.size() && !CONNECTION_ERROR.equals(expected); index++) {
      byte[] block = blocks.get(index);
      try {
        expected =
            HeaderBlocks.toCallHeaders(reference.decodeHeaders(1, Unpooled.wrappedBuffer(block)));
      } catch (Http2Exception e) {
        expected = HeaderBlocks.describeError(e);
        errors.add(HeaderBlocks.describeError(e));
      }
      Object actual;
      try {
        actual = decoder.decodeBlock(1, Bytes.concat(new byte[3], block, block), 3, block.length);
      } catch (Http2Exception e) {
        actual = HeaderBlocks.describeError(e);
      }
      assertThat(actual).as("block %d", index).isEqualTo(expected);
    }
  }
}
