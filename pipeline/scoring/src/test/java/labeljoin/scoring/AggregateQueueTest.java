package labeljoin.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;
import labeljoin.learning.model.Artifacts;
import labeljoin.testkit.ManualClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An open-loop caller, and copies that answer {@link #CAPACITY} requests a millisecond. */
final class AggregateQueueTest {
  private static final int CAPACITY = 100;
  private static final int BULK_ROW = -1;
  private static final PredictionRecord RECORD = new PredictionRecord(new FeatureType[0]);
  private static final Version VERSION =
      new Version(0, 0, 0, Artifacts.load(Artifacts.createPrior(), List.of()));
  private static final ScoreListener LISTENER =
      new ScoreListener() {
        @Override
        public void onScored(int row, float score, int modelVersion, float decision) {}

        @Override
        public void onFailed(int row, ServiceException failure) {}
      };

  private final ManualClock clock = new ManualClock();
  private final Copies copies = new Copies();
  private final AggregateQueue queue =
      new AggregateQueue(copies, clock, Runnable::run, (requests, _, _) -> countAnswers(requests));
  private int nowMillis;
  private int answeredCount;
  private int answeredBulkCount;
  private int maxWaitMillis;

  @ParameterizedTest
  @ValueSource(ints = {150, 300, 1000})
  void anOverloadShedsOnlyItsExcessAndEndsWithIt(int requestsPerMillisecond) {
    runForMillis(4000, requestsPerMillisecond);
    resetCounts();
    runForMillis(1000, requestsPerMillisecond);

    assertThat(answeredCount).isGreaterThan(950 * CAPACITY);
    assertThat(copies.shedCount).isGreaterThan(900 * (requestsPerMillisecond - CAPACITY));
    assertThat(maxWaitMillis).isLessThanOrEqualTo(10 + 10 * requestsPerMillisecond / CAPACITY);

    runForMillis(200, CAPACITY / 2);
    resetCounts();
    runForMillis(1000, CAPACITY * 9 / 10);
    assertThat(copies.shedCount).isZero();
  }

  /** The whole window would wait for 512 ms, which is beyond the deadline. */
  @Test
  void theWindowShrinksToWhatSlowCopiesAnswerInTimeAndGrowsAgain() {
    copies.capacity = 1;
    runForMillis(5000, 3);
    resetCounts();
    runForMillis(5000, 3);

    assertThat(answeredCount).isGreaterThan(4500);
    assertThat(maxWaitMillis).isLessThan(200);

    copies.capacity = CAPACITY;
    runForMillis(200, CAPACITY / 2);
    resetCounts();
    runForMillis(1000, CAPACITY * 9 / 10);
    assertThat(copies.shedCount).isZero();
  }

  @Test
  void oneLargeCallIsNotShed() {
    addCall(false, 1000 * CAPACITY);
    runForMillis(1010, 0);

    assertThat(answeredCount).isEqualTo(1000 * CAPACITY);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void aRoundEndsWithItsLastBatchWhileALaterOneIsInProgress() {
    addCall(false, 2 * CAPACITY);
    queue.sendBatches();
    addCall(false, 2 * CAPACITY);
    queue.sendBatches();

    copies.sentBatches.remove().result.complete(new Lease(clock, 0));
    assertThat(queue.takeEndOfRound()).isFalse();
    copies.sentBatches.remove().result.complete(new Lease(clock, 0));
    assertThat(queue.takeEndOfRound()).isTrue();
    assertThat(queue.takeEndOfRound()).isFalse();
  }

  @Test
  void aBulkLoadWaitsAndDelaysOthersByAtMostTheWindow() {
    for (int count = 0; count < 30; count++) {
      addCall(true, 10 * CAPACITY);
      runForMillis(5, CAPACITY / 2);
    }
    runForMillis(2000, CAPACITY / 2);

    assertThat(answeredBulkCount).isEqualTo(300 * CAPACITY);
    assertThat(copies.shedCount).isZero();
    assertThat(maxWaitMillis).isLessThan(2 * AggregateWindow.MAX_REQUEST_COUNT / CAPACITY);
  }

  @Test
  void aLastingOverloadShedsTheExcessOfABulkLoadWithFewCallsInProgress() {
    int sentCount = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      while (sentCount < 2 * CAPACITY * millis
          && sentCount - answeredBulkCount - copies.shedCount < 100 * CAPACITY) {
        addCall(true, CAPACITY);
        sentCount += CAPACITY;
        queue.sendBatches();
      }
      runForMillis(1, 0);
    }

    assertThat(answeredBulkCount).isGreaterThan(9500 * CAPACITY);
    assertThat(copies.shedCount).isGreaterThan(9500 * CAPACITY);
  }

  private void resetCounts() {
    answeredCount = 0;
    maxWaitMillis = 0;
    copies.shedCount = 0;
  }

  private void runForMillis(int durationMillis, int requestsPerMillisecond) {
    for (int count = 0; count < durationMillis; count++) {
      for (int request = 0; request < requestsPerMillisecond; request++) {
        addCall(false, 1);
      }
      queue.sendBatches();
      clock.nowNanos = 1_000_000L * ++nowMillis;
      copies.answerBatches();
    }
  }

  /** A request's row is its arrival time, unless it is of a bulk load. */
  private void addCall(boolean isBulk, int rowCount) {
    queue.startCall(isBulk, /* isMemoryShort= */ false);
    var request =
        new AggregateQueue.Request(RECORD, VERSION, LISTENER, isBulk ? BULK_ROW : nowMillis);
    for (int row = 0; row < rowCount; row++) {
      if (!queue.isWindowFull()) {
        queue.addRequest(request);
      } else if (!queue.tryShedRequest()) {
        queue.addToBacklog(() -> request);
      }
    }
  }

  private void countAnswers(List<AggregateQueue.Request> requests) {
    for (AggregateQueue.Request request : requests) {
      if (request.row() == BULK_ROW) {
        answeredBulkCount++;
      } else {
        answeredCount++;
        maxWaitMillis = Math.max(maxWaitMillis, nowMillis - request.row());
      }
    }
  }

  private final class Copies implements Aggregates {
    private final Queue<SentBatch> sentBatches = new ArrayDeque<>();
    private int credit;
    int capacity = CAPACITY;
    int shedCount;

    void answerBatches() {
      credit = sentBatches.isEmpty() ? 0 : credit + capacity;
      while (!sentBatches.isEmpty() && sentBatches.element().requestCount <= credit) {
        credit -= sentBatches.element().requestCount;
        sentBatches.remove().result.complete(new Lease(clock, 0));
      }
    }

    @Override
    public long getDeadlineMillis() {
      return 200;
    }

    @Override
    public Batch createBatch() {
      return new SentBatch();
    }

    @Override
    public Runnable createFlusher() {
      return () -> {};
    }

    @Override
    public void countShedRequests(int requestCount) {
      shedCount += requestCount;
    }

    @Override
    public boolean isInUse() {
      return true;
    }

    @Override
    public boolean isComputed(int featureIndex) {
      return true;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public CompletableFuture<Long> readAppliedCut() {
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public Aggregates createDryRun() {
      return this;
    }
  }

  private final class SentBatch implements Aggregates.Batch {
    final CompletableFuture<Lease> result = new CompletableFuture<>();
    int requestCount;

    @Override
    public void addRecord(PredictionRecord record) {
      requestCount++;
    }

    @Override
    public CompletableFuture<Lease> submit() {
      copies.sentBatches.add(this);
      return result;
    }

    @Override
    public void setNextValues(PredictionRecord record) {}
  }
}
