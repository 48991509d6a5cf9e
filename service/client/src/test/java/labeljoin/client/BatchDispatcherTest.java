package labeljoin.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.ScoreBatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchDispatcherTest {
  private static final long MILLISECOND_NANOS = 1_000_000;
  private static final int LARGE_BATCH_ROW_COUNT = 40;

  /** The scorers that were sent the batch, in order. */
  private final List<String> receivers = new ArrayList<>();

  private final Map<String, ClientCall.Listener<?>> callsByAddress = new HashMap<>();
  private final List<Runnable> pendingReplies = new ArrayList<>();
  private final ClientCounters counters = new ClientCounters(1);

  /** The index of the row that gets {@link #rowErrorCode} in each batch that has it. */
  private int unavailableRow = Integer.MAX_VALUE;

  private Status.Code rowErrorCode = Status.Code.UNAVAILABLE;
  private int sentRowCount;
  private long lastBatchId;
  private long nowNanos;

  @Test
  void hedgesSlowlyBeyondThreeFakeChannels() {
    BatchDispatcher dispatcher =
        new BatchDispatcher(Duration.ofMillis(10), new ClientCounters(1), () -> nowNanos);
    dispatcher.setScorers(List.of("a", "b", "c", "d", "e", "f"), FakeChannel::new);
    long startNanos = nowNanos;
    dispatcher.maintainConnections(startNanos);
    dispatcher.dispatch(createBatch(), startNanos);

    List<Integer> sendCountByMillisecond = new ArrayList<>();
    for (int millis = 0; millis <= 250; millis++) {
      dispatcher.checkPendingBatches(startNanos + millis * MILLISECOND_NANOS);
      sendCountByMillisecond.add(receivers.size());
    }

    assertThat(sendCountByMillisecond.get(30)).isEqualTo(3);
    assertThat(sendCountByMillisecond.get(110)).isEqualTo(3);
    assertThat(sendCountByMillisecond.get(140)).isEqualTo(4);
    assertThat(receivers).hasSize(5).doesNotHaveDuplicates();
  }

  @Test
  void hedgesTheBatchesOfAReconnectedScorerUntilItAnswersPromptly() {
    BatchDispatcher dispatcher = createDispatcherWithReconnectedScorer();
    int promptCount = ColdStartTracker.PROMPT_REPLY_COUNT;

    assertThat(sendBatches(dispatcher, 6, 0)).isEqualTo(Map.of("a", 2L, "b", 3L, "c", 3L));
    sendBatches(dispatcher, 3, 2000 * MILLISECOND_NANOS);
    sendBatches(dispatcher, 3 * promptCount, 0);
    assertThat(receivers).hasSize(4 * promptCount);
    assertThat(sendBatches(dispatcher, 6, 0)).isEqualTo(Map.of("a", 2L, "b", 2L, "c", 2L));
  }

  @Test
  void stopsHedgingAtOnceForAScorerThatStaysSlow() {
    BatchDispatcher dispatcher = createDispatcherWithReconnectedScorer();
    for (int round = 0; round < ColdStartTracker.MAX_REPLY_COUNT / 100; round++) {
      sendBatches(dispatcher, 3, 2000 * MILLISECOND_NANOS);
      sendBatches(dispatcher, 3 * 99, 0);
      assertThat(receivers).hasSize(4 * 99);
    }
    assertThat(sendBatches(dispatcher, 6, 0)).isEqualTo(Map.of("a", 2L, "b", 2L, "c", 2L));
  }

  @Test
  void sendsFewBatchesToAScorerThatAnswersFarLaterThanTheOthers() {
    BatchDispatcher dispatcher =
        new BatchDispatcher(Duration.ofMillis(50), counters, () -> nowNanos);
    dispatcher.setScorers(List.of("a", "b", "c"), FakeChannel::new);
    dispatcher.maintainConnections(nowNanos);
    List<String> firstReceivers = new ArrayList<>();
    for (int count = 0; count < 330; count++) {
      receivers.clear();
      dispatcher.dispatch(createBatch(), nowNanos);
      firstReceivers.add(receivers.getFirst());
      boolean isSlow = receivers.getFirst().equals("b");
      if (count >= 15) {
        assertThat(receivers).hasSize(isSlow ? 2 : 1);
      }
      nowNanos += 5 * MILLISECOND_NANOS;
      if (pendingReplies.size() == 2) {
        pendingReplies.removeLast().run();
      }
      nowNanos += (isSlow ? 25 : 0) * MILLISECOND_NANOS;
      pendingReplies.removeFirst().run();
    }
    assertThat(firstReceivers.stream().filter("b"::equals).count()).isBetween(10L, 16L);
    assertThat(firstReceivers.stream().filter("a"::equals).count()).isBetween(155L, 165L);
  }

  @Test
  void retriesOnlyTheRowsThatAreUnavailable() {
    BatchDispatcher dispatcher = createConnectedDispatcher("a");
    List<PendingBatch.Row> rows = createRows(3, 5000);
    unavailableRow = 1;
    dispatcher.dispatch(new PendingBatch(++lastBatchId, rows), nowNanos);

    pendingReplies.remove(0).run();

    assertThat(rows).map(row -> row.result().isDone()).containsExactly(true, false, true);
    dispatcher.checkPendingBatches(nowNanos);
    assertThat(sentRowCount).isEqualTo(4);
    pendingReplies.remove(0).run();
    assertThat(rows).allSatisfy(row -> assertThat(row.result()).isCompleted());
    assertThat(counters.pendingSlots.availablePermits()).isEqualTo(1 + rows.size());
  }

  @Test
  void keepsUsingAScorerThatRefusesOneRowRepeatedly() {
    BatchDispatcher dispatcher = createConnectedDispatcher("a");
    List<PendingBatch.Row> rows = createRows(2, 5000);
    unavailableRow = 0;
    dispatcher.dispatch(new PendingBatch(++lastBatchId, rows), nowNanos);

    for (int millis = 0; millis <= 5000; millis++, nowNanos += MILLISECOND_NANOS) {
      dispatcher.checkPendingBatches(nowNanos);
      if (!pendingReplies.isEmpty()) {
        pendingReplies.remove(0).run();
      }
    }

    assertThat(rows.get(1).result()).isCompleted();
    assertThat(rows.get(0).result()).isCompletedExceptionally();
    assertThat(sentRowCount).isLessThan(100);
    receivers.clear();
    dispatcher.dispatch(createBatch(), nowNanos);
    assertThat(receivers).containsExactly("a");
  }

  /** The link carries one batch in 10 ms, and a caller submits one in 2 ms. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5000})
  void keepsItsGoodputUnderOverload(int timeoutMillis) {
    BatchDispatcher dispatcher = createConnectedDispatcher("a");
    int durationMillis = 30_000;
    List<CompletableFuture<ScoreResult>> results = new ArrayList<>();

    for (int millis = 0; millis < durationMillis; millis++, nowNanos += MILLISECOND_NANOS) {
      if (millis % 2 == 0) {
        List<PendingBatch.Row> rows = createRows(LARGE_BATCH_ROW_COUNT, timeoutMillis);
        results.add(rows.get(0).result());
        dispatcher.dispatch(new PendingBatch(++lastBatchId, rows), nowNanos);
      }
      if (millis % 10 == 0) {
        if (!pendingReplies.isEmpty()) {
          pendingReplies.remove(0).run();
        }
        dispatcher.checkPendingBatches(nowNanos);
      }
    }

    assertThat(
            results.stream()
                .filter(result -> result.isDone() && !result.isCompletedExceptionally())
                .count())
        .isGreaterThan(durationMillis / 10 / 2);
    assertThat(pendingReplies.size()).isLessThan(1000);
  }

  @Test
  void reportsABacklogWhileEveryWindowIsFull() {
    BatchDispatcher dispatcher = createConnectedDispatcher("a");
    for (int index = 0; index < 500; index++) {
      dispatcher.dispatch(
          new PendingBatch(++lastBatchId, createRows(LARGE_BATCH_ROW_COUNT, 5000)), nowNanos);
    }
    CompletableFuture<Boolean> backlogEnd = dispatcher.getBacklogEnd();

    dispatcher.checkPendingBatches(nowNanos);
    assertThat(backlogEnd).isNotDone();
    pendingReplies.forEach(Runnable::run);
    dispatcher.checkPendingBatches(nowNanos);

    assertThat(backlogEnd).isDone();
    assertThat(receivers).hasSize(500);
  }

  @ParameterizedTest
  @CsvSource({
    "accepts,OK",
    "refuses,INVALID_ARGUMENT",
    "fails,UNAVAILABLE",
    "disconnects,UNAVAILABLE",
    "is silent,UNAVAILABLE"
  })
  void theRefusalOfAHedgeWaitsForTheFirstSend(String firstOutcome, Status.Code expectedCode) {
    BatchDispatcher dispatcher =
        new BatchDispatcher(Duration.ofMillis(10), counters, () -> nowNanos);
    dispatcher.setScorers(List.of("a", "b"), FakeChannel::new);
    dispatcher.maintainConnections(nowNanos);
    List<PendingBatch.Row> rows = createRows(2, 1000);
    unavailableRow = firstOutcome.equals("accepts") ? Integer.MAX_VALUE : 0;
    rowErrorCode =
        firstOutcome.equals("fails") ? Status.Code.UNAVAILABLE : Status.Code.INVALID_ARGUMENT;
    dispatcher.dispatch(new PendingBatch(1, rows), nowNanos);
    unavailableRow = 0;
    rowErrorCode = Status.Code.INVALID_ARGUMENT;
    nowNanos += 20 * MILLISECOND_NANOS;
    dispatcher.checkPendingBatches(nowNanos);
    pendingReplies.get(1).run();
    assertThat(rows.get(0).result()).isNotDone();
    assertThat(rows.get(1).result()).isCompleted();

    switch (firstOutcome) {
      case "disconnects" ->
          callsByAddress.get(receivers.get(0)).onClose(Status.UNAVAILABLE, new Metadata());
      case "is silent" -> dispatcher.checkPendingBatches(nowNanos + 1000 * MILLISECOND_NANOS);
      default -> pendingReplies.get(0).run();
    }

    assertThat(
            rows.get(0)
                .result()
                .handle(
                    (result, failure) ->
                        failure == null
                            ? Status.Code.OK
                            : ((LabeljoinException) failure).getCode()))
        .isCompletedWithValue(expectedCode);
    assertThat(dispatcher.hasPendingBatches()).isFalse();
  }

  /** Each reply's score is its resend number. Sends are answered, lost or left in any order. */
  @Test
  void returnsOnlyTheReplyOfTheHighestSend() {
    int resentCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      BatchDispatcher dispatcher = createDispatcherWithThreeScorers();
      PendingBatch.Row row = createRows(1, 60_000).getFirst();
      dispatcher.dispatch(new PendingBatch(++lastBatchId, List.of(row)), nowNanos);
      while (!row.result().isDone()) {
        nowNanos += random.nextInt(15) * MILLISECOND_NANOS;
        dispatcher.maintainConnections(nowNanos);
        dispatcher.checkPendingBatches(nowNanos);
        if (random.nextInt(10) == 0) {
          String address = receivers.get(random.nextInt(receivers.size()));
          callsByAddress.get(address).onClose(Status.UNAVAILABLE, new Metadata());
        } else if (random.nextBoolean() && !pendingReplies.isEmpty()) {
          pendingReplies.remove(random.nextInt(pendingReplies.size())).run();
        }
      }

      assertThat(row.result().join().score()).as("seed %d", seed).isEqualTo(receivers.size() - 1);
      resentCount += receivers.size() > 1 ? 1 : 0;
    }
    assertThat(resentCount).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 25, 40, 200, 1000})
  void hedgesDoNotSupersedeEveryReplyOfSlowScorers(int latencyMillis) {
    BatchDispatcher dispatcher = createDispatcherWithThreeScorers();
    PendingBatch.Row row = createRows(1, 2 * latencyMillis + 25).getFirst();
    dispatcher.dispatch(new PendingBatch(++lastBatchId, List.of(row)), nowNanos);
    List<Integer> sendMillis = new ArrayList<>();
    for (int millis = 0, replyCount = 0; !row.result().isDone(); millis++) {
      dispatcher.checkPendingBatches(nowNanos);
      while (sendMillis.size() < receivers.size()) {
        sendMillis.add(millis);
      }
      if (replyCount < sendMillis.size() && sendMillis.get(replyCount) + latencyMillis <= millis) {
        pendingReplies.get(replyCount++).run();
      }
      nowNanos += MILLISECOND_NANOS;
    }

    assertThat(row.result()).isCompleted();
    assertThat(receivers).hasSizeLessThan(4);
  }

  private BatchDispatcher createDispatcherWithThreeScorers() {
    receivers.clear();
    pendingReplies.clear();
    BatchDispatcher dispatcher =
        new BatchDispatcher(Duration.ofMillis(10), counters, () -> nowNanos);
    dispatcher.setScorers(List.of("a", "b", "c"), FakeChannel::new);
    dispatcher.maintainConnections(nowNanos);
    return dispatcher;
  }

  private BatchDispatcher createConnectedDispatcher(String address) {
    BatchDispatcher dispatcher =
        new BatchDispatcher(Duration.ofSeconds(60), counters, () -> nowNanos);
    dispatcher.setScorers(List.of(address), FakeChannel::new);
    dispatcher.maintainConnections(nowNanos);
    return dispatcher;
  }

  /** Each row has about 250 bytes. */
  private List<PendingBatch.Row> createRows(int rowCount, int timeoutMillis) {
    ScoreRequest request =
        new ScoreRequest(new FeatureSchema(List.of()), "p".repeat(120), 0, "m".repeat(120));
    long deadlineNanos = nowNanos + timeoutMillis * MILLISECOND_NANOS;
    return Stream.generate(
            () -> new PendingBatch.Row(request, deadlineNanos, new CompletableFuture<>()))
        .limit(rowCount)
        .toList();
  }

  private BatchDispatcher createDispatcherWithReconnectedScorer() {
    BatchDispatcher dispatcher =
        new BatchDispatcher(Duration.ofSeconds(1), new ClientCounters(1), () -> nowNanos);
    dispatcher.setScorers(List.of("a", "b", "c"), FakeChannel::new);
    dispatcher.maintainConnections(nowNanos);
    Objects.requireNonNull(callsByAddress.get("a")).onClose(Status.UNAVAILABLE, new Metadata());
    nowNanos += 1000 * MILLISECOND_NANOS;
    dispatcher.maintainConnections(nowNanos);
    return dispatcher;
  }

  /** Answers each batch after {@code latencyNanos}, and returns the number of sends by scorer. */
  private Map<String, Long> sendBatches(BatchDispatcher dispatcher, int count, long latencyNanos) {
    receivers.clear();
    for (int index = 0; index < count; index++) {
      dispatcher.dispatch(createBatch(), nowNanos - latencyNanos);
      pendingReplies.forEach(Runnable::run);
      pendingReplies.clear();
    }
    return receivers.stream()
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }

  private PendingBatch createBatch() {
    ScoreRequest request = new ScoreRequest(new FeatureSchema(List.of()), "pay-1", 0, "m-1");
    long deadlineNanos = nowNanos + 5000 * MILLISECOND_NANOS;
    return new PendingBatch(
        ++lastBatchId,
        List.of(new PendingBatch.Row(request, deadlineNanos, new CompletableFuture<>())));
  }

  private ScoreBatch createReply(PaymentBatch batch) {
    ScoreBatch.Builder reply = ScoreBatch.newBuilder().setBatchId(batch.getBatchId());
    int rowCount = batch.getEventTimesMsCount();
    sentRowCount += rowCount;
    for (int row = 0; row < rowCount; row++) {
      reply.addScores((float) batch.getResendNumber()).addModelVersions(0);
    }
    if (unavailableRow < rowCount) {
      reply
          .addRowErrorsBuilder()
          .addRows(unavailableRow)
          .getErrorBuilder()
          .setCode(rowErrorCode.value());
    }
    return reply.build();
  }

  /** Answers the empty probe at once, and a batch when its pending reply is run. */
  private final class FakeChannel extends ManagedChannel {
    private final String address;

    FakeChannel(String address) {
      this.address = address;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      return new ClientCall<>() {
        private @Nullable Listener<R> listener;

        @Override
        public void start(Listener<R> responseListener, Metadata headers) {
          listener = responseListener;
          callsByAddress.put(address, responseListener);
        }

        @Override
        public void sendMessage(Q message) {
          long batchId = ((PaymentBatch) message).getBatchId();
          ScoreBatch reply = createReply((PaymentBatch) message);
          Runnable sendReply =
              () ->
                  Objects.requireNonNull(listener)
                      .onMessage(method.parseResponse(reply.toByteString().newInput()));
          if (batchId == 0) {
            sendReply.run();
          } else {
            receivers.add(address);
            pendingReplies.add(sendReply);
          }
        }

        @Override
        public void request(int messageCount) {}

        @Override
        public void cancel(@Nullable String message, @Nullable Throwable cause) {}

        @Override
        public void halfClose() {}
      };
    }

    @Override
    public String authority() {
      return address;
    }

    @Override
    public ManagedChannel shutdown() {
      return this;
    }

    @Override
    public ManagedChannel shutdownNow() {
      return this;
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
