package labeljoin.core.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Adds up a node that has every role, with every buffer full. */
class MemoryBudgetTest {
  @ParameterizedTest
  @ValueSource(longs = {256, 512, 1024, 8192, 65_536})
  void leavesHalfOfTheHeapBesideTheBuffersThatCanStopTheNode(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;
    assertThat(sumBytes(heapBytes, false)).isLessThan(heapBytes / 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {512, 1024, 1536, 2048, 8192, 65_536})
  void fitsAllBuffersIntoTheHeap(long heapMebibytes) {
    long heapBytes = heapMebibytes << 20;
    assertThat(sumBytes(heapBytes, false) + sumBytes(heapBytes, true)).isLessThan(heapBytes);
  }

  /** docs/learning.md gives the sample's limit. A checkpoint holds its encoding as well. */
  @Test
  @ExpectedToFail(
      value = "K30, K70: the training sample is outside the budget",
      withExceptions = AssertionError.class)
  void fitsTheLargestTrainingSampleBesideAllBuffers() {
    long heapBytes = 512 << 20;
    long sampleBytes = 128 << 20;
    assertThat(sumBytes(heapBytes, false) + sumBytes(heapBytes, true) + 2 * sampleBytes)
        .isLessThan(heapBytes);
  }

  private static long sumBytes(long heapBytes, boolean isolated) {
    return Stream.of(MemoryBudget.values())
        .filter(budget -> isIsolated(budget) == isolated)
        .mapToLong(budget -> countInstances(budget) * budget.getBytes(heapBytes))
        .sum();
  }

  /** Returns whether a role holds the buffer, which fails alone when the heap is nearly full. */
  private static boolean isIsolated(MemoryBudget budget) {
    return switch (budget) {
      case UNLOGGED_RECORDS, REQUEST_INPUT, UNREAD_REPLIES, OLD_MODELS, LOG_QUEUE, SCAN_PAGES ->
          false;
      default -> true;
    };
  }

  private static int countInstances(MemoryBudget budget) {
    return switch (budget) {
      // Three kinds of stream, and two queues of the write-ahead log.
      case LOG_QUEUE -> 5;
      case REQUEST_INPUT, CUT_BACKLOG, TRAINING_CHANGES -> 2;
      // One partition with its key filters.
      case PARTITION_BUFFERS -> 7;
      default -> 1;
    };
  }
}
