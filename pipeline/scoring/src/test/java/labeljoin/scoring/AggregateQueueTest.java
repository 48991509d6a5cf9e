package labeljoin.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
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
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An open-loop caller, and copies that answer {@link #CAPACITY} requests a millisecond. */
final class AggregateQueueTest {
  private static final int CAPACITY = 100;
  private static final int DEADLINE_MILLIS = 200;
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
      new AggregateQueue(
          copies,
          clock,
          Runnable::run,
          (requests, values, _) ->
              countResults(requests, values instanceof SentBatch batch && batch.result.isDone()));
  private int nowMillis;
  private int answeredCount;
  private int answeredBulkCount;
  private int maxWaitMillis;
  private int maxBulkWaitMillis;
  private int unansweredCount;
  private int waitingCount;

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

  @ParameterizedTest
  @ValueSource(ints = {150, 1000})
  void oneLargeCallGetsAllValuesThatTheCopiesGiveWithinTheDeadline(int workMillis) {
    addCall(false, workMillis * CAPACITY);
    runForMillis(DEADLINE_MILLIS, 0);

    assertThat(answeredCount)
        .isGreaterThanOrEqualTo(Math.min(workMillis, DEADLINE_MILLIS - 2) * CAPACITY);
    assertThat(answeredCount + unansweredCount).isEqualTo(workMillis * CAPACITY);
    assertThat(queue.isEmpty()).isTrue();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 200);
  }

  /**
   * The usual load takes up to two thirds of the largest window, at any latency below the hedge.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noRequestWaitsBeyondTheDeadlineAndValuesReturnWithin5Seconds(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int usualDelayMillis = random.nextInt(DEADLINE_MILLIS / 2 - 10);
    int usualCallSize = random.nextInt(1, 100);
    int usualPeriodMillis = Math.ceilDiv(usualCallSize * (usualDelayMillis + 10), 340);
    boolean isBulk = random.nextBoolean();
    for (int phase = 0; phase < 4; phase++) {
      copies.delayMillis = random.nextInt(2 * DEADLINE_MILLIS);
      copies.capacity = random.nextInt(4) == 0 ? 1 : CAPACITY;
      int callSize = 1 << random.nextInt(14);
      int periodMillis = Math.ceilDiv(callSize, 1 << random.nextInt(9));
      sendCalls(random.nextInt(2000), periodMillis, callSize, random.nextBoolean());
    }
    copies.delayMillis = usualDelayMillis;
    copies.capacity = CAPACITY;
    sendCalls(5000, usualPeriodMillis, usualCallSize, isBulk);
    unansweredCount = 0;
    sendCalls(1000, usualPeriodMillis, usualCallSize, isBulk);
    runForMillis(DEADLINE_MILLIS, 0);

    assertThat(Math.max(maxWaitMillis, maxBulkWaitMillis)).isLessThanOrEqualTo(DEADLINE_MILLIS);
    assertThat(unansweredCount).isZero();
    assertThat(waitingCount).isZero();
  }

  @Test
  void promptCopiesCostOneTimerForEachDeadline() {
    runForMillis(10 * DEADLINE_MILLIS, CAPACITY / 2);

    assertThat(copies.timerCount).isLessThanOrEqualTo(11);
  }

  private void sendCalls(int durationMillis, int periodMillis, int callSize, boolean isBulk) {
    for (int millis = 0; millis < durationMillis; millis++) {
      if (millis % periodMillis == 0) {
        addCall(isBulk, callSize);
      }
      runForMillis(1, 0);
    }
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
      addCall(true, 5 * CAPACITY);
      runForMillis(5, CAPACITY / 2);
    }
    runForMillis(2000, CAPACITY / 2);

    assertThat(answeredBulkCount).isEqualTo(150 * CAPACITY);
    assertThat(copies.shedCount).isZero();
    assertThat(maxWaitMillis).isLessThan(2 * AggregateWindow.MAX_REQUEST_COUNT / CAPACITY);
  }

  /** Its backlog outlasts the deadline, so only the bulk load lacks values. */
  @Test
  void anOverloadingBulkLoadDelaysOthersByAtMostTheWindow() {
    for (int count = 0; count < 30; count++) {
      addCall(true, 10 * CAPACITY);
      runForMillis(5, CAPACITY / 2);
    }
    runForMillis(2000, CAPACITY / 2);
    runForMillis(DEADLINE_MILLIS, 0);

    assertThat(answeredCount).isEqualTo(2150 * CAPACITY / 2);
    assertThat(maxWaitMillis).isLessThan(2 * AggregateWindow.MAX_REQUEST_COUNT / CAPACITY);
    // The bulk load is 4 times the spare capacity, so its wait reaches the deadline after 4/3 of
    // it.
    assertThat(answeredBulkCount).isGreaterThanOrEqualTo(DEADLINE_MILLIS * 4 / 3 * CAPACITY / 2);
    assertThat(answeredBulkCount + unansweredCount).isEqualTo(300 * CAPACITY);
    assertThat(maxBulkWaitMillis).isLessThanOrEqualTo(DEADLINE_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "review-1: the oldest bulk requests are sent just before their deadline, and expire",
      withExceptions = AssertionError.class)
  void anOverloadingBulkLoadGetsTheSpareCapacityUntilItsLastDeadline() {
    int durationMillis = 900;
    for (int millis = 0; millis < durationMillis; millis += 5) {
      addCall(true, 10 * CAPACITY);
      runForMillis(5, CAPACITY / 2);
    }
    runForMillis(2000, CAPACITY / 2);

    int spareRequestCount = (durationMillis + DEADLINE_MILLIS) * CAPACITY / 2;
    assertThat(answeredBulkCount).isGreaterThanOrEqualTo(spareRequestCount * 9 / 10);
  }

  @Test
  void aLastingOverloadShedsTheExcessOfABulkLoadWithFewCallsInProgress() {
    int sentCount = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      while (sentCount < 2 * CAPACITY * millis && waitingCount < 100 * CAPACITY) {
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
      copies.runTimers();
    }
  }

  /** A request's row is its arrival time, or the complement of that in a bulk load. */
  private void addCall(boolean isBulk, int rowCount) {
    queue.startCall(isBulk, /* isMemoryShort= */ false);
    var request =
        new AggregateQueue.Request(RECORD, VERSION, LISTENER, isBulk ? ~nowMillis : nowMillis);
    for (int row = 0; row < rowCount; row++) {
      if (queue.tryShedRequest()) {
        unansweredCount++;
        continue;
      }
      waitingCount++;
      if (queue.isWindowFull()) {
        queue.addToBacklog(() -> request);
      } else {
        queue.addRequest(request);
      }
    }
  }

  private void countResults(List<AggregateQueue.Request> requests, boolean isAnswered) {
    waitingCount -= requests.size();
    unansweredCount += isAnswered ? 0 : requests.size();
    for (AggregateQueue.Request request : requests) {
      if (request.row() < 0) {
        answeredBulkCount += isAnswered ? 1 : 0;
        maxBulkWaitMillis = Math.max(maxBulkWaitMillis, nowMillis - ~request.row());
      } else {
        answeredCount += isAnswered ? 1 : 0;
        maxWaitMillis = Math.max(maxWaitMillis, nowMillis - request.row());
      }
    }
  }

  private record Timer(long dueMillis, Runnable task) {}

  private final class Copies implements Aggregates {
    private final Queue<SentBatch> sentBatches = new ArrayDeque<>();
    private final Queue<Timer> timers =
        new PriorityQueue<>(Comparator.comparingLong(Timer::dueMillis));
    private int credit;
    int delayMillis;
    int timerCount;
    int capacity = CAPACITY;
    int shedCount;

    void answerBatches() {
      credit = sentBatches.isEmpty() ? 0 : credit + capacity;
      while (!sentBatches.isEmpty() && sentBatches.element().requestCount <= credit) {
        credit -= sentBatches.element().requestCount;
        SentBatch batch = sentBatches.remove();
        Runnable answer = () -> batch.result.complete(new Lease(clock, 0));
        if (delayMillis == 0) {
          answer.run();
        } else {
          timers.add(new Timer(nowMillis + delayMillis, answer));
        }
      }
    }

    void runTimers() {
      while (!timers.isEmpty() && timers.element().dueMillis <= nowMillis) {
        timers.remove().task.run();
      }
    }

    @Override
    public CompletableFuture<?> createDelay(long timerDelayMillis) {
      timerCount++;
      CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
      timers.add(new Timer(nowMillis + timerDelayMillis, () -> elapsed.complete(true)));
      return elapsed;
    }

    @Override
    public long getDeadlineMillis() {
      return DEADLINE_MILLIS;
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
    public Lease stopWaiting() {
      return new Lease(clock, 0);
    }

    @Override
    public void setNextValues(PredictionRecord record) {}
  }
}
