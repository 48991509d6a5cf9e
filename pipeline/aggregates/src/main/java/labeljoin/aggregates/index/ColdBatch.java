package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import java.util.function.Consumer;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * A batch whose reads have missed the page cache. The kernel fetches those pages in parallel, and
 * the requests are tried again by a timer, so that other batches do not wait.
 */
final class ColdBatch {
  private static final long MIN_DELAY_MICROS = 100;

  /** After this long it reads and waits, which also reports a failure of the device. */
  private static final long TIMEOUT_MICROS = 200_000;

  private final SeriesIndex index;
  private final EventLoop loop;
  private final byte[] requests;
  private final byte[] otherAnswers;

  /** For each cold request, its offset and that of its answer among {@link #otherAnswers}. */
  private final IntList offsets;

  private final @Nullable ByteWriter[] coldAnswers;
  private final Consumer<byte[]> onAnswers;
  private long waitedMicros;

  ColdBatch(
      SeriesIndex index,
      EventLoop loop,
      byte[] requests,
      byte[] otherAnswers,
      IntList offsets,
      Consumer<byte[]> onAnswers) {
    this.onAnswers = onAnswers;
    this.index = index;
    this.loop = loop;
    this.requests = requests;
    this.otherAnswers = otherAnswers;
    this.offsets = offsets;
    coldAnswers = new ByteWriter[offsets.size() / 2];
  }

  void scheduleAttempt() {
    long delayMicros = MIN_DELAY_MICROS + waitedMicros / 16;
    waitedMicros += delayMicros;
    loop.scheduleMicros(delayMicros, this::answerColdRequests);
  }

  private void answerColdRequests() {
    boolean isComplete = true;
    for (int cold = 0; cold < coldAnswers.length; cold++) {
      if (coldAnswers[cold] == null) {
        coldAnswers[cold] = tryAnswerRequest(offsets.getInt(2 * cold));
        isComplete &= coldAnswers[cold] != null;
      }
    }
    if (isComplete) {
      onAnswers.accept(joinAnswers());
    } else {
      scheduleAttempt();
    }
  }

  private @Nullable ByteWriter tryAnswerRequest(int start) {
    ByteWriter answer = new ByteWriter(256);
    if (waitedMicros >= TIMEOUT_MICROS) {
      index.writeAnswer(requests, start, answer);
      return answer;
    }
    boolean isAnswered = index.tryWriteAnswer(requests, start, answer);
    index.finishOperation();
    return isAnswered ? answer : null;
  }

  private byte[] joinAnswers() {
    ByteWriter answers = new ByteWriter(2 * otherAnswers.length);
    int offset = 0;
    for (int cold = 0; cold < coldAnswers.length; cold++) {
      int end = offsets.getInt(2 * cold + 1);
      answers.writeBytes(otherAnswers, offset, end - offset);
      ByteWriter answer = Objects.requireNonNull(coldAnswers[cold]);
      answers.writeBytes(answer.getArray(), 0, answer.getSize());
      offset = end;
    }
    answers.writeBytes(otherAnswers, offset, otherAnswers.length - offset);
    return answers.toByteArray();
  }
}
