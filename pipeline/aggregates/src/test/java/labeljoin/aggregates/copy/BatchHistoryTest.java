package labeljoin.aggregates.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.aggregates.copy.AggregateProtocol.SyncReply;
import labeljoin.aggregates.copy.AggregateProtocol.SyncRequest;
import org.junit.jupiter.api.Test;

class BatchHistoryTest {
  private static final long INCARNATION = 1;
  private static final int MAX_BYTES = 64 << 10;

  @Test
  void aRetainedBatchIsIntactWhileSegmentsAreReused() {
    SplittableRandom random = new SplittableRandom(1);
    BatchHistory history = new BatchHistory(INCARNATION);
    history.setMaxBytes(MAX_BYTES);
    List<byte[]> contents = new ArrayList<>();
    int oldestId = 0;
    for (int id = 0; id < 5000; id++) {
      byte[] content = new byte[random.nextInt(1 << random.nextInt(15))];
      random.nextBytes(content);
      contents.add(content);
      int split = random.nextInt(content.length + 1);
      List<byte[]> sections =
          List.of(
              Arrays.copyOf(content, split), Arrays.copyOfRange(content, split, content.length));
      assertThat(history.addBatch(id, sections, 0)).isTrue();
      assertThat(history.addBatch(id, sections, 0)).isFalse();

      while (!history.containsBatch(oldestId)) {
        assertThat(requestBatch(history, id + 1, oldestId++).hasGap()).isTrue();
      }
      for (int readId : new int[] {oldestId, random.nextInt(oldestId, id + 1), id}) {
        assertThat(requestBatch(history, id + 1, readId).contents())
            .containsExactly(contents.get(readId));
      }
    }
    assertThat(contents.stream().skip(oldestId).mapToInt(content -> content.length).sum())
        .isBetween(MAX_BYTES / 2, MAX_BYTES);
  }

  private static SyncReply requestBatch(BatchHistory history, long position, long id) {
    return history.createReply(new SyncRequest(0, INCARNATION, position, new long[] {id}, true, 0));
  }
}
