package labeljoin.aggregates.copy;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;

/** Collects the answers of a copy's shards. The thread of the last one sends the reply. */
final class PendingAnswers {
  private static final byte[] NO_ANSWERS = {};

  private final CompletableFuture<Answers> result;
  private final Answers header;
  private final byte[][] contents;

  /** The creator holds one count, and calls {@link #countDown} once it expects nothing further. */
  private final AtomicInteger remainingCount = new AtomicInteger(1);

  PendingAnswers(Answers header, int contentCount, CompletableFuture<Answers> result) {
    this.result = result;
    this.header = header;
    contents = new byte[contentCount][];
    Arrays.fill(contents, NO_ANSWERS);
  }

  /** Returns the receiver of one content, which any thread may call. */
  Consumer<byte[]> expectContent(int index) {
    remainingCount.incrementAndGet();
    return answers -> {
      contents[index] = answers;
      countDown();
    };
  }

  void countDown() {
    if (remainingCount.decrementAndGet() == 0) {
      result.complete(header.withContents(Arrays.asList(contents)));
    }
  }
}
