package labeljoin.join.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import labeljoin.core.format.Codec;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.format.PooledBytes;
import labeljoin.join.query.QueryProtocol;
import org.junit.jupiter.api.Test;

class PackedMessagesTest {
  private static final List<byte[]> ARRAYS = List.of(new byte[] {1, 2, 3}, new byte[0]);

  @Test
  void encodesShuffleReplies() {
    checkRoundTrip(new ShuffleProtocol.Reply(List.of(), List.of()));
    checkRoundTrip(
        new ShuffleProtocol.Reply(
            List.of(
                new ShuffleProtocol.Part(
                    0, 1L << 40, ARRAYS.stream().map(PooledBytes::wrap).toList(), true),
                new ShuffleProtocol.Part(3, 7, List.of(), false)),
            List.of(1, 2)));
  }

  @Test
  void encodesScanReplies() {
    checkRoundTrip(
        new QueryProtocol.ScanReply(
            List.of(
                new QueryProtocol.Page(-1, 2, new byte[] {4}, List.of(), false),
                new QueryProtocol.Page(5, -6, new byte[0], ARRAYS, true))));
  }

  private static void checkRoundTrip(PackedMessage message) {
    byte[] encoded = Codec.encode(message);
    assertThat(encoded).hasSize(message.estimateSize());
    assertThat(Codec.decode(encoded, message.getClass()))
        .usingRecursiveComparison()
        .isEqualTo(message);
    for (int length = 0; length < encoded.length; length++) {
      int truncatedLength = length;
      assertThatThrownBy(() -> Codec.decode(encoded, 0, truncatedLength, message.getClass()))
          .isInstanceOf(CorruptDataException.class);
    }
  }
}
