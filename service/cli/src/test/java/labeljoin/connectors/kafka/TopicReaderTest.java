package labeljoin.connectors.kafka;

import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.StreamRange;
import labeljoin.client.Refusals;
import labeljoin.connectors.ConnectorException;
import labeljoin.control.source.FakeCluster;
import labeljoin.core.cluster.SourceStates.HeldPartition;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the poll loop between a fake topic and the controller's rules, on a simulated clock. */
class TopicReaderTest {
  private static final long TIME = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final long LATER_TIME = TIME + 1000;
  private static final int POLLS_PER_STEP = 8;
  private static final long POLL_MILLIS = 2000;

  private long now = TIME + 3_600_000;
  private int pollCount;
  private final FakeTopic topic = new FakeTopic();
  private final FakeCluster cluster = new FakeCluster(() -> now);
  private LabelTarget target = cluster;
  private MockProducer<byte[], byte[]> rejectedTopic = createProducer(/* acknowledges= */ true);
  private Function<Runnable, FakeTopic.FakeConsumer> consumerFactory =
      beforePoll -> topic.new FakeConsumer(beforePoll);
  private Map<Integer, Long> acceptedStartOffsets = Map.of();
  private @Nullable String acceptedTopicId;
  private boolean skipsRejected;
  private TopicWatcher.MetadataReader metadataReader =
      (_, _, _) -> new BrokerSurvey.Answer<>(FakeTopic.PARTITIONS.size(), List.of());

  @Test
  void aWatermarkWaitsForAPartitionThatOnlyAReplicaKnows() throws Exception {
    appendWatermarks(TIME);
    runReader();
    metadataReader =
        (_, _, _) -> new BrokerSurvey.Answer<>(FakeTopic.PARTITIONS.size() + 1, List.of());
    appendWatermarks(LATER_TIME);
    runReader();
    // The added partition shares the first one's watermark.
    assertThat(cluster.getWatermarks()).containsExactly(TIME, LATER_TIME);
  }

  /** Each of the brokers 100 to 103 knows the next one, and only one is current. */
  @ParameterizedTest
  @ValueSource(ints = {100, 101, 102, 103})
  void aWatermarkWaitsForAPartitionThatNoReplicaKnows(int currentId) throws Exception {
    appendWatermarks(TIME);
    runReader();
    metadataReader =
        (broker, _, _) -> {
          if (broker.id() == 99) {
            throw new IOException("timeout");
          }
          return new BrokerSurvey.Answer<>(
              FakeTopic.PARTITIONS.size() + (broker.id() == currentId ? 1 : 0),
              List.of(
                  broker,
                  new Node(99, "silent", 1),
                  new Node(Math.clamp(broker.id() + 1, 100, 103), "next", 1)));
        };
    appendWatermarks(LATER_TIME);
    runReader();
    assertThat(cluster.getWatermarks()).containsExactly(TIME, LATER_TIME);
  }

  @Test
  void aWatermarkWaitsUntilAReplicaAnswers() throws Exception {
    AtomicBoolean answers = new AtomicBoolean();
    metadataReader =
        (_, _, _) -> {
          if (!answers.get()) {
            throw new IOException("timeout");
          }
          return new BrokerSurvey.Answer<>(FakeTopic.PARTITIONS.size(), List.of());
        };
    appendLabels(0, 2);
    appendWatermarks(TIME);
    runReader(
        () -> {
          assertThat(cluster.getWatermarks()).containsOnly(NONE);
          answers.set(true);
        });
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    assertThat(cluster.getLabelIds()).hasSize(2);
  }

  @Test
  void stopsOnceItsTopicIsCompacted() {
    assertThatThrownBy(() -> runReader(() -> topic.cleanupPolicy = "compact,delete"))
        .isInstanceOf(ConnectorException.class)
        .hasMessageContaining("cleanup.policy compact,delete");
  }

  @Test
  void aRejectedMessageHoldsOnlyTheLaterWatermarksOfItsPartition() throws Exception {
    appendWatermarks(TIME);
    topic.appendMessage(1, "not json");
    appendLabels(0, 2);
    appendWatermarks(LATER_TIME);
    runReader();
    assertThat(cluster.getWatermarks()).containsExactly(LATER_TIME, TIME);
    assertThat(cluster.getState().heldPartitions())
        .containsExactly(new HeldPartition(1, FakeTopic.NAME, 1L));
    assertThat(cluster.getLabelIds()).hasSize(2);
    assertThat(rejectedTopic.history()).hasSize(1);
    cluster.resumeSource();
    assertThat(cluster.getWatermarks()).containsOnly(LATER_TIME);
  }

  @Test
  void aMessageThatTheClusterRefusesHoldsItsPartition() throws Exception {
    appendWatermarks(TIME);
    topic.appendMessage(0, formatLabel("next year", now + Duration.ofDays(365).toMillis()));
    appendWatermarks(LATER_TIME);
    runReader();
    assertThat(cluster.getWatermarks()).containsExactly(TIME, LATER_TIME);
  }

  /** Each call takes 100 ms, and the group's members must poll every 10 s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void pollsInTimeThroughABacklogOfRefusedMessages(int seed) throws Exception {
    Random random = new Random(seed);
    int validCount = 0;
    for (int index = 0; index < 200; index++) {
      boolean isValid = random.nextInt(4) == 0;
      validCount += isValid ? 1 : 0;
      long time = isValid ? TIME : now + Duration.ofDays(1).toMillis();
      topic.appendMessage(random.nextInt(2), formatLabel("p" + index, time));
    }
    AtomicInteger callCount = new AtomicInteger();
    target =
        createTarget(
            batch -> {
              now += 100;
              assertThat(callCount.incrementAndGet()).as("calls since a poll").isLessThan(100);
              return cluster.sendBatch(batch);
            });
    consumerFactory =
        beforePoll ->
            topic
            .new FakeConsumer(
                () -> {
                  callCount.set(0);
                  beforePoll.run();
                });
    runReader(Collections.<Runnable>nCopies(10, () -> {}).toArray(Runnable[]::new));
    assertThat(cluster.getLabelIds()).hasSize(validCount);
    assertThat(cluster.getState().rejectedCount()).isEqualTo(200 - validCount);
    assertThat(rejectedTopic.history()).hasSize(200 - validCount);
  }

  @Test
  void aTombstoneIsNeitherALabelNorRejected() throws Exception {
    topic.appendMessage(0, null);
    appendWatermarks(TIME);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    assertThat(cluster.getState().rejectedCount()).isZero();
    assertThat(rejectedTopic.history()).isEmpty();
  }

  @Test
  void aSkippedMessageIsKeptAndCountedButHoldsNothing() throws Exception {
    skipsRejected = true;
    topic.appendMessage(0, "not json");
    appendWatermarks(TIME);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    assertThat(cluster.getState().rejectedCount()).isEqualTo(1);
    assertThat(rejectedTopic.history()).hasSize(1);
  }

  @Test
  void stopsWhenUnreadMessagesWereDeleted() throws Exception {
    appendLabels(0, 10);
    appendWatermarks(TIME);
    topic.resetGroupOffsets(1);
    topic.deleteBefore(0, 3);
    assertStopsForDeletion("has not read", "0=3");
    assertThat(cluster.getWatermarks()[0]).isEqualTo(NONE);

    acceptedStartOffsets = Map.of(0, 3L);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
  }

  @Test
  void stopsWhenMessagesWereDeletedAfterTheOffsetsExpired() throws Exception {
    appendWatermarks(TIME);
    runReader();
    appendLabels(0, 10);
    appendWatermarks(LATER_TIME);
    topic.groupOffsets.clear();
    topic.deleteBefore(0, 3);

    assertStopsForDeletion("offsets have expired", "0=3");
    acceptedStartOffsets = Map.of(0, 2L);
    assertStopsForDeletion("offsets have expired", "0=3");
    assertThat(cluster.getWatermarks()[0]).isEqualTo(TIME);

    acceptedStartOffsets = Map.of(0, 5L);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(LATER_TIME);
    assertThat(cluster.getLabelIds()).as("all but the two deleted labels").hasSize(8);
  }

  @Test
  void continuesFromTheOffsetsOfAnEarlierRelease() throws Exception {
    appendLabels(0, 10);
    appendWatermarks(TIME);
    topic.resetGroupOffsets(3);
    topic.deleteBefore(0, 2);
    assertStopsForDeletion("has not read", "0=2");
    acceptedStartOffsets = Map.of(0, 2L);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    assertThat(cluster.getLabelIds()).as("all but the two deleted labels").hasSize(8);
  }

  @Test
  void noWatermarkPassesTheUnreadMessagesBeforeTheGroupsOffset() throws Exception {
    appendLabels(0, 2);
    appendWatermarks(TIME);
    topic.resetGroupOffsets(1);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    assertThat(cluster.getLabelIds()).hasSize(2);
  }

  @Test
  void readsARecreatedTopicOnlyOnceItsIdIsAccepted() throws Exception {
    appendLabels(0, 10);
    appendWatermarks(TIME);
    runReader();
    topic.recreateTopic();
    appendLabels(10, 30);
    appendWatermarks(LATER_TIME);
    assertStops("--accept-topic-id=" + topic.getId());
    assertThat(cluster.getWatermarks()).containsOnly(TIME);

    // A connector that was paused meanwhile can commit the old topic's offsets to the new one.
    topic.resetGroupOffsets(6);
    acceptedTopicId = topic.getId();
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(LATER_TIME);
    assertThat(cluster.getLabelIds()).hasSize(30);
  }

  @Test
  void anAcceptedDeletionDoesNotOutliveItsTopic() throws Exception {
    acceptedStartOffsets = Map.of(0, 80L);
    appendWatermarks(TIME);
    runReader();
    topic.recreateTopic();
    acceptedTopicId = topic.getId();
    appendLabels(0, 1);
    appendWatermarks(LATER_TIME);
    topic.deleteBefore(0, 1);
    assertStopsForDeletion("it is new", "0=1");
    assertThat(cluster.getWatermarks()[0]).isEqualTo(TIME);

    acceptedStartOffsets = Map.of(0, 1L);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(LATER_TIME);
  }

  @Test
  void aDeletionThatWasAcceptedBeforeTheTopicIdStopsTheConnector() throws Exception {
    runReader();
    topic.recreateTopic();
    acceptedTopicId = topic.getId();
    appendLabels(0, 4);
    topic.deleteBefore(1, 1);
    acceptedStartOffsets = Map.of(1, 1L);
    for (int start = 0; start < 2; start++) {
      assertStops("--accept-deleted-before is outdated");
      assertThat(topic.groupOffsets).isEmpty();
    }
    acceptedStartOffsets = Map.of();
    assertStopsForDeletion("it is new", "1=1");
    acceptedStartOffsets = Map.of(1, 1L);
    runReader();
    assertThat(topic.listGroupOffsets()).containsExactly(2L, 2L);
  }

  @Test
  void readsAgainWhatARestoreHasUndone() throws Exception {
    appendWatermarks(TIME);
    runReader();
    FakeCluster.Backup backup = cluster.createBackup();
    appendLabels(0, 4);
    appendWatermarks(LATER_TIME);
    runReader(() -> cluster.restoreBackup(backup));
    assertThat(cluster.getLabelIds()).hasSize(4);
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    cluster.resumeSource();
    assertThat(cluster.getWatermarks()).containsOnly(LATER_TIME);
  }

  @Test
  void aDeletionThatWasAcceptedBeforeARestoreStopsTheConnectorAfterIt() throws Exception {
    acceptedStartOffsets = Map.of(0, 5L);
    appendWatermarks(TIME);
    runReader();
    FakeCluster.Backup backup = cluster.createBackup();
    appendLabels(0, 10);
    appendWatermarks(LATER_TIME);
    assertThatThrownBy(
            () ->
                runReader(
                    () -> {
                      topic.deleteBefore(0, 5);
                      cluster.restoreBackup(backup);
                    }))
        .hasMessageContaining("which the restored cluster may lack");

    cluster.resumeSource();
    assertThat(cluster.getWatermarks()[0]).isEqualTo(TIME);
    runReader();
    assertThat(cluster.getWatermarks()).containsOnly(LATER_TIME);
  }

  @Test
  void aTopicWhoseConnectorStopsAfterARestoreHoldsEveryPartition() {
    cluster.restoreBackup(cluster.createBackup());
    appendLabels(0, 4);
    topic.deleteBefore(1, 1);
    assertStops("which the restored cluster may lack");
    cluster.resumeSource();
    for (int partition = 0; partition < 2; partition++) {
      StreamRange.Builder range = StreamRange.newBuilder().setStream("other").setStreamId("other");
      cluster
          .sendBatch(
              LabelBatch.newBuilder()
                  .setPartition(partition)
                  .setWatermarkMs(TIME)
                  .setRange(range)
                  .build())
          .join();
    }
    assertThat(cluster.getWatermarks()).containsOnly(NONE);
  }

  @Test
  void retriesALabelThatIsSlightlyEarly() throws Exception {
    topic.appendMessage(0, formatLabel("early", now + 70_000));
    appendWatermarks(TIME);
    runReader(() -> {});
    assertThat(cluster.getLabelIds()).containsExactly("early");
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
    assertThat(cluster.getState().rejectedCount()).isZero();
  }

  /** Both partitions lose their messages, and get a malformed one and a label instead. */
  @ParameterizedTest
  @CsvSource({"false, 0, 200", "true, 0, 200", "true, 1, 200", "false, 1, 1", "true, 1, 1"})
  void countsTheRejectionsOfEveryTruncatedPartition(
      boolean isResetBeforeTheStart, long resetOffset, long secondStoredOffset) throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      cluster.putOffsetWithoutEpoch(
          partition, FakeTopic.NAME, topic.getId(), partition == 0 ? 200 : secondStoredOffset);
      topic.appendMessage(partition, "not json");
    }
    if (!isResetBeforeTheStart) {
      topic.resetGroupOffsets(200, secondStoredOffset);
      assertStops("Kafka has lost messages");
    }
    topic.resetGroupOffsets(resetOffset, resetOffset);
    appendLabels(0, 2);
    runReader();
    assertThat(topic.listGroupOffsets()).containsExactly(2L, 2L);
    assertThat(cluster.getState().rejectedCount()).isEqualTo(2);
  }

  @Test
  void readsAnOffsetWithoutAnEpochAgainFromTheFirstRetainedMessage() throws Exception {
    appendLabels(0, 10);
    topic.deleteBefore(0, 2);
    topic.resetGroupOffsets(5, 5);
    cluster.putOffsetWithoutEpoch(0, FakeTopic.NAME, topic.getId(), 5);
    cluster.putOffsetWithoutEpoch(1, FakeTopic.NAME, topic.getId(), 5);
    FakeCluster.Backup backup = cluster.createBackup();
    runReader(
        () -> {
          assertThat(cluster.getLabelIds()).as("all but the two deleted labels").hasSize(8);
          cluster.restoreBackup(backup);
        });
    assertThat(cluster.getLabelIds()).as("after a restore of those offsets").hasSize(8);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "3, false", "4, false", "4, true"})
  void detectsATruncationByTheLeaderEpochThatTheClusterHas(long groupOffset, boolean hasEpoch)
      throws Exception {
    appendLabels(0, 6);
    runReader();
    topic.truncateLog(0, 1);
    topic.appendMessage(0, "not json");
    IntStream.range(0, 3)
        .forEach(index -> topic.appendMessage(0, formatLabel("new" + index, TIME)));
    topic.groupOffsets.put(
        FakeTopic.PARTITIONS.getFirst(),
        new OffsetAndMetadata(groupOffset, hasEpoch ? Optional.of(1) : Optional.empty(), ""));
    try {
      runReader();
    } catch (ConnectorException e) {
      assertThat(e).hasMessageContaining("Kafka has lost messages");
      runReader();
    }
    assertThat(cluster.getLabelIds()).contains("new0", "new1", "new2");
    assertThat(cluster.getState().rejectedCount()).isEqualTo(1);
  }

  /** The consumer throws from whichever call receives the result of its validation. */
  @Test
  void reportsATruncationThatTheConsumerFindsOutsideAPoll() {
    consumerFactory =
        beforePoll ->
            topic.new FakeConsumer(beforePoll) {
              @Override
              public synchronized long position(TopicPartition partition, Duration timeout) {
                throw new LogTruncationException("truncated", Map.of(partition, 200L), Map.of());
              }
            };
    assertStops("Kafka has lost messages");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void validLabelsContinueWhileTheRejectedTopicIsUnavailable(boolean skips) throws Exception {
    skipsRejected = skips;
    rejectedTopic = createProducer(/* acknowledges= */ false);
    topic.appendMessage(0, "not json");
    runReader(
        () -> {
          appendLabels(0, 2);
          appendWatermarks(TIME);
        });
    assertThat(cluster.getLabelIds()).hasSize(2);
    assertThat(cluster.getWatermarks()).containsExactly(skips ? TIME : NONE, TIME);
    assertThat(topic.groupOffsets).isEmpty();
  }

  @Test
  void stopsIfAnotherGroupReadsItsTopic() {
    target =
        createTarget(
            _ ->
                CompletableFuture.completedFuture(
                    LabelReceipt.newBuilder().setOtherGroup("first").build()));
    assertStops("group first already reads topic labels");
  }

  @Test
  void readsOnceTheClusterIsAvailableAgain() throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    target =
        createTarget(
            batch ->
                callCount.incrementAndGet() % 3 == 0
                    ? cluster.sendBatch(batch)
                    : CompletableFuture.failedFuture(
                        Refusals.createFailure(Status.Code.UNAVAILABLE, "no scorer answers")));
    appendLabels(0, 2);
    appendWatermarks(TIME);
    runReader();
    assertThat(cluster.getLabelIds()).hasSize(2);
    assertThat(cluster.getWatermarks()).containsOnly(TIME);
  }

  @Test
  void waitsForAClusterThatIsDownAtItsStart() throws Exception {
    CompletableFuture<KafkaConnector> connector = new CompletableFuture<>();
    AtomicInteger callCount = new AtomicInteger();
    target =
        createTarget(
            _ -> {
              if (callCount.incrementAndGet() == 2) {
                connector.join().stop();
              }
              return CompletableFuture.failedFuture(
                  Refusals.createFailure(Status.Code.UNAVAILABLE, "no scorer answers"));
            });
    connector.complete(new KafkaConnector(createSettings(), target));
    connector.join().run();
    assertThat(callCount).hasValue(2);
  }

  private LabelTarget createTarget(Function<LabelBatch, CompletableFuture<LabelReceipt>> reply) {
    return new LabelTarget() {
      @Override
      public CompletableFuture<LabelReceipt> sendBatch(LabelBatch batch) {
        return reply.apply(batch);
      }

      @Override
      public CompletableFuture<Discovery> getDiscovery() {
        return cluster.getDiscovery();
      }
    };
  }

  private KafkaConnector.Settings createSettings() {
    return new KafkaConnector.Settings(
        Map.of(),
        "issuer",
        FakeTopic.NAME,
        "group",
        "rejected",
        null,
        acceptedStartOffsets,
        acceptedTopicId,
        null,
        skipsRejected);
  }

  /**
   * Starts a reader, and lets it reach the end of the topic before and after each of {@code steps}.
   */
  private void runReader(Runnable... steps) throws Exception {
    pollCount = 0;
    Runnable beforePoll =
        () -> {
          now += POLL_MILLIS;
          int stepCount = ++pollCount / POLLS_PER_STEP;
          if (pollCount % POLLS_PER_STEP == 0 && stepCount <= steps.length) {
            steps[stepCount - 1].run();
          }
        };
    new TopicReader(
            createSettings(),
            target,
            new TopicWatcher(topic.createAdmin(), metadataReader, FakeTopic.NAME),
            consumerFactory.apply(beforePoll),
            new RejectedMessages("rejected", rejectedTopic),
            null,
            () -> TimeUnit.MILLISECONDS.toNanos(now),
            () -> pollCount > POLLS_PER_STEP * (steps.length + 1))
        .run();
  }

  private void assertStops(String cause) {
    assertThatThrownBy(this::runReader)
        .isInstanceOf(ConnectorException.class)
        .hasMessageContaining(cause);
  }

  private void assertStopsForDeletion(String cause, String startOffsets) {
    assertThatThrownBy(this::runReader)
        .isInstanceOf(ConnectorException.class)
        .hasMessageContainingAll("deleted messages", cause)
        .hasMessageEndingWith("--accept-deleted-before " + startOffsets);
  }

  private void appendLabels(int firstIndex, int endIndex) {
    IntStream.range(firstIndex, endIndex)
        .forEach(index -> topic.appendMessage(index % 2, formatLabel("p" + index, TIME)));
  }

  private void appendWatermarks(long time) {
    for (int partition = 0; partition < 2; partition++) {
      topic.appendMessage(partition, "{\"watermark\": \"" + Instant.ofEpochMilli(time) + "\"}");
    }
  }

  private static String formatLabel(String requestId, long time) {
    return "{\"request_id\": \"%s\", \"label_time\": \"%s\", \"label\": \"fraud\"}"
        .formatted(requestId, Instant.ofEpochMilli(time));
  }

  private static MockProducer<byte[], byte[]> createProducer(boolean acknowledges) {
    return new MockProducer<>(
        acknowledges, null, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
