package labeljoin.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalReaderTest {
  private static final WalFileId FILE = new WalFileId(1, 2);
  private static final int STREAM_COUNT = 3;

  private final ByteWriter content = new ByteWriter(0);
  private long readByteCount;

  @ParameterizedTest
  @CsvSource({"100, 1.0", "9000, 1.0", "100000, 0.5"})
  void readsEachOfInterleavedStreams(int maxChunkBytes, double maxReadShare) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    List<Chunk> chunks = new ArrayList<>();
    long[] lengths = new long[STREAM_COUNT];
    for (int index = 0; index < 300; index++) {
      int stream = random.nextInt(STREAM_COUNT);
      byte[] data = new byte[random.nextInt(1, maxChunkBytes)];
      random.nextBytes(data);
      chunks.add(new Chunk(createStreamId(stream), 0, lengths[stream], true, data));
      lengths[stream] += data.length;
    }
    WalFormat.encodeCommit(chunks, FILE, 0, 4096, content);
    WalReader reader = new WalReader(createProxy(Disk.class));
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      String streamId = createStreamId(stream);
      var span = new WalReader.Span(FILE, 0, content.getSize(), lengths[stream]);
      readByteCount = 0;
      assertThat(reader.readChunks(streamId, 0, lengths[stream], List.of(span)))
          .extracting(chunk -> ByteBuffer.wrap(chunk.data().toByteArray()))
          .isEqualTo(
              chunks.stream()
                  .filter(chunk -> chunk.streamId().equals(streamId))
                  .map(chunk -> ByteBuffer.wrap(chunk.data().toByteArray()))
                  .toList());
      assertThat((double) readByteCount).isLessThanOrEqualTo(maxReadShare * content.getSize());
    }
  }

  private static String createStreamId(int stream) {
    return StreamIds.createId("n".repeat(1 + 20 * stream), StreamKind.PREDICTIONS, 1, 2, 3);
  }

  /** Returns a disk or a file that can only open, read and close {@code content}. */
  private <T> T createProxy(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals("read")) {
                ByteBuffer target = (ByteBuffer) arguments[1];
                readByteCount += target.remaining();
                target.put(content.getArray(), (int) (long) arguments[0], target.remaining());
              }
              return method.getName().equals("open") ? createProxy(DiskFile.class) : null;
            }));
  }
}
