package labeljoin.cli.connector;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.StreamRange;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.kafka.KafkaConnector;
import labeljoin.connectors.kafka.LabelTarget;
import labeljoin.connectors.label.LabelMapping;
import labeljoin.server.runtime.LoopbackPorts;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs connectors between a real broker and a real cluster. Each test has its own topic and source,
 * of the same name. {@code TopicReaderTest} has the cases that do not depend on a broker's
 * behaviour.
 */
class KafkaConnectorTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-01T02:00:00Z}
      features: []
      label_sources: [{name: malformed, partitions: 2}, {name: idle, partitions: 2}, {name: deleted, partitions: 2}, {name: aborted, partitions: 2}, {name: grown, partitions: 2}, {name: removed, partitions: 2}, {name: restored, partitions: 2}, {name: deposed}, {name: compacted}, {name: frozen}, {name: reference, partitions: 2}, {name: marked, partitions: 2}, {name: epoch, partitions: 2}, {name: lagging, partitions: 2}, {name: delayed}, {name: ordered}, {name: transactional}, {name: refilled, partitions: 2}, {name: unread}, {name: grouped, partitions: 2}, {name: oversized, partitions: 2}]
      """;
  private static final Instant TIME = Instant.parse("2026-01-01T00:00:00Z");

  private static TestCluster cluster;
  private static TestBroker broker;
  private static Admin admin;
  private static KafkaProducer<String, String> producer;
  private static LabeljoinClient client;
  private static ApiCaller api;

  private record Running(KafkaConnector connector, Future<?> result) {
    void stop() throws Exception {
      connector.stop();
      result.get();
    }
  }

  private String sourceName;
  private boolean skipsRejected;
  private String groupSuffix = "";
  private LabelMapping mapping;
  private Map<String, Object> kafkaProperties = broker.getConnectorProperties();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Running> connectors = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    broker = new TestBroker(directory);
    cluster = TestCluster.start(CONFIG, 3);
    api = new ApiCaller(cluster.get());
    client = LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect();
    // Connectors must treat added sources like those of the file.
    for (String name : List.of("rewind", "rejected", "mapped")) {
      api.post("/v1/admin/sources", Map.of("name", name, "partitions", 2));
    }
    admin = Admin.create(broker.getProperties());
    admin
        .createTopics(
            Stream.of(
                    "rewind",
                    "malformed",
                    "idle",
                    "deleted",
                    "aborted",
                    "grown",
                    "removed",
                    "restored",
                    "rejected",
                    "mapped",
                    "epoch",
                    "grouped",
                    "marked",
                    "oversized",
                    "reference",
                    "transactional")
                .map(name -> new NewTopic(name, 2, (short) 1))
                .toList())
        .all()
        .get();
    producer =
        new KafkaProducer<>(broker.getProperties(), new StringSerializer(), new StringSerializer());
  }

  @AfterAll
  static void stop() throws Exception {
    try (TestBroker _ = broker;
        TestCluster _ = cluster;
        Admin _ = admin;
        LabeljoinClient _ = client) {
      producer.close();
    }
  }

  @AfterEach
  void stopConnectors() {
    connectors.forEach(running -> running.connector.stop());
    threads.close();
  }

  @Test
  void convertsEventsByAMappingAndResolvesTheirAliases() throws Exception {
    Path examples = Path.of("../../examples/disputes");
    mapping = LabelMapping.readFile(examples.resolve("adyen.yaml"));
    api.score("mapped-payment", TIME, Map.of());
    api.post(
        "/v1/aliases",
        Map.of("aliases", List.of(Map.of("alias", "PSP2", "request_id", "mapped-payment"))));
    for (String event : Files.readAllLines(examples.resolve("adyen.ndjson"))) {
      producer.send(new ProducerRecord<>("mapped", 0, null, event));
    }
    startConnector("mapped", null);
    sendWatermarks("mapped", TIME.plusSeconds(3600));
    api.flush();

    assertThat(api.get("/v1/predictions/mapped-payment").get("labels").findValuesAsText("label"))
        .containsExactlyInAnyOrder("fraud", "withdrawn");
    assertThat(api.getLines("/v1/held-labels?source=mapped"))
        .extracting(label -> label.get("alias").asText())
        .containsExactly("PSP1");
  }

  @Test
  void storesEachLabelOnceThroughRebalancesAndARewind() throws Exception {
    long heldBefore = countHeldLabels();
    Running first = startConnector("rewind", null);
    sendLabels("rewind", 0, 2000);
    waitUntil("the first labels are joined", () -> countHeldLabels() > heldBefore);
    Running second = startConnector("rewind", null);
    sendLabels("rewind", 2000, 4000);
    while (admin
            .describeConsumerGroups(List.of("rewind"))
            .all()
            .get()
            .get("rewind")
            .members()
            .size()
        < 2) {
      sendLabels("rewind", 3990, 4000);
    }
    first.stop();
    sendLabels("rewind", 4000, 6000);
    sendWatermarks("rewind", TIME);
    assertThat(countHeldLabels()).isEqualTo(heldBefore + 6000);
    second.stop();

    admin
        .alterConsumerGroupOffsets(
            "rewind",
            Map.of(
                new TopicPartition("rewind", 0),
                new OffsetAndMetadata(0),
                new TopicPartition("rewind", 1),
                new OffsetAndMetadata(0)))
        .all()
        .get();
    startConnector("rewind", null);
    sendWatermarks("rewind", TIME.plusSeconds(1));
    assertThat(countHeldLabels()).isEqualTo(heldBefore + 6000);
  }

  @Test
  void keepsMalformedMessagesWithTheirReasonAndContinues() throws Exception {
    skipsRejected = true;
    long heldBefore = countHeldLabels();
    List<String> malformed =
        List.of(
            "not json",
            formatLabel("x", TIME).replace("fraud", "maybe"),
            formatLabel("y", TIME.plus(Duration.ofDays(365))));
    sendLabels("malformed", 0, 10);
    malformed.forEach(value -> producer.send(new ProducerRecord<>("malformed", 0, null, value)));
    sendLabels("malformed", 10, 20);
    startConnector("malformed", null);
    sendWatermarks("malformed", TIME);
    assertThat(countHeldLabels()).isEqualTo(heldBefore + 20);

    List<ConsumerRecord<String, String>> rejected =
        readMessages("malformed.rejected", malformed.size());
    assertThat(rejected).extracting(ConsumerRecord::value).isEqualTo(malformed);
    assertThat(rejected)
        .extracting(
            record ->
                new String(
                    record.headers().lastHeader("labeljoin.reason").value(),
                    StandardCharsets.UTF_8))
        .satisfiesExactly(
            reason -> assertThat(reason).contains("not valid JSON"),
            reason -> assertThat(reason).startsWith("label must"),
            reason -> assertThat(reason).contains("label_time"));
  }

  @Test
  void namesTheOriginOfAMessageThatTheRejectedTopicRefuses() throws Exception {
    skipsRejected = true;
    join(
        admin
            .createTopics(
                List.of(
                    new NewTopic("oversized.rejected", 1, (short) 1)
                        .configs(Map.of("max.message.bytes", "2000"))))
            .all());
    String incompressible =
        new Random(1).ints(2000).mapToObj(Integer::toHexString).collect(Collectors.joining());
    producer.send(new ProducerRecord<>("oversized", 0, null, incompressible)).get();
    startConnector("oversized", null);
    sendWatermarks("oversized", TIME);

    ConsumerRecord<String, String> reference = readMessages("oversized.rejected", 1).getFirst();
    assertThat(reference.value()).isEmpty();
    assertThat(reference.headers().lastHeader("labeljoin.origin").value())
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("oversized/0/0");
    waitUntil(
        "the offsets are committed",
        () -> readCommittedOffsets("oversized").equals(List.of(1L, 2L)));
  }

  @Test
  void advancesAnIdlePartitionButNotABlockedOne() throws Exception {
    Map<String, Object> properties = new HashMap<>(broker.getProperties());
    properties.put("transactional.id", "blocker");
    try (KafkaProducer<String, String> blocker =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      blocker.initTransactions();
      blocker.beginTransaction();
      blocker.send(new ProducerRecord<>("idle", 1, null, formatLabel("blocked", TIME))).get();
      startConnector("idle", 60_000L);
      Instant laterWatermark = readClusterTime().minusSeconds(58);
      waitUntil(
          "the idle partition advances", () -> readWatermark("idle", 0).isAfter(laterWatermark));
      assertThat(readWatermark("idle", 0)).isBefore(readClusterTime().minusMillis(59_900));
      assertThat(readWatermark("idle", 1)).isEqualTo(Instant.MIN);
      blocker.commitTransaction();
    }
    waitUntil("the blocked partition advances", () -> readWatermark("idle", 1).isAfter(TIME));
    assertThat(api.get("/v1/predictions/blocked").get("labels")).hasSize(1);
  }

  @Test
  void stopsWhenUnreadMessagesWereDeleted() throws Exception {
    TopicPartition partition = new TopicPartition("deleted", 0);
    sendLabels("deleted", 0, 10);
    admin
        .alterConsumerGroupOffsets("deleted", Map.of(partition, new OffsetAndMetadata(1)))
        .all()
        .get();
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3))).all().get();
    assertStops(startConnector("deleted", 0L), "has not read", "0=3");
    assertThat(readWatermark("deleted", 0)).isEqualTo(Instant.MIN);

    startConnector("deleted", null, Map.of(0, 3L));
    sendWatermarks("deleted", TIME);
  }

  private static void assertStops(Running running, String cause, String startOffsets) {
    assertThatThrownBy(() -> running.result.get(90, TimeUnit.SECONDS))
        .cause()
        .isInstanceOf(ConnectorException.class)
        .hasMessageContainingAll("deleted messages", cause)
        .hasMessageEndingWith("--accept-deleted-before " + startOffsets);
  }

  @Test
  void commitsPositionsThatNoMessageHasMoved() throws Exception {
    Map<String, Object> properties = new HashMap<>(broker.getProperties());
    properties.put("transactional.id", "aborter");
    try (KafkaProducer<String, String> aborter =
        new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
      aborter.initTransactions();
      aborter.beginTransaction();
      aborter.send(new ProducerRecord<>("aborted", 1, null, formatLabel("aborted", TIME))).get();
      aborter.abortTransaction();
    }
    startConnector("aborted", null);
    // The aborted message and its marker have one offset each.
    waitUntil(
        "the positions are committed",
        () -> readCommittedOffsets("aborted").equals(List.of(0L, 2L)));
  }

  @Test
  void growsTheSourceBeforeAWatermarkCanPassAnAddedPartition() throws Exception {
    startConnector("grown", 0L);
    waitUntil("a watermark arrives", () -> readWatermark("grown", 0).isAfter(TIME));
    long cutBefore = api.flush().get("cut").asLong();
    admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(3))).all().get();
    Instant time = sendCurrentLabel(broker.getProperties(), "grown", 2);
    assertArrivesBeforeItsWatermark("grown", time, 0);
    assertThat(api.get("/v1/predictions/grown").at("/labels/0/partition").asInt()).isEqualTo(2);
    assertThat(readWatermark("grown", 2)).isAfter(time);
    assertThat(api.get("/v1/cuts/" + cutBefore).at("/sources/grown/watermarks")).hasSize(2);
  }

  @Test
  void stopsWhenItsTopicIsDeletedAndDoesNotCreateIt() throws Exception {
    Running running = startConnector("removed", 0L);
    waitUntil("a watermark arrives", () -> readWatermark("removed", 0).isAfter(TIME));
    admin.deleteTopics(List.of("removed")).all().get();
    assertFails(running, "topic removed was deleted");
    assertThat(admin.listTopics().names().get()).doesNotContain("removed");
  }

  @Test
  void readsAgainWhatARestoreHasUndone(@TempDir Path backup) throws Exception {
    startConnector("restored", 0L);
    waitUntil("a watermark arrives", () -> readWatermark("restored", 0).isAfter(TIME));
    cluster.backUp(backup);
    Instant time = sendCurrentLabel(broker.getProperties(), "restored", 0);
    assertArrivesBeforeItsWatermark("restored", time, 0);
    cluster.restore(backup);
    assertArrivesBeforeItsWatermark("restored", time, 0);
  }

  @Test
  void rejectedMessagesHoldTheirPartitionUntilAnOperatorResumes() throws Exception {
    startConnector("rejected", null);
    sendWatermarks("rejected", TIME);
    for (int index = 0; index < 12; index++) {
      producer.send(
          new ProducerRecord<>("rejected", 0, null, "{\"type\": \"charge.dispute.created\"}"));
    }
    producer.send(
        new ProducerRecord<>(
            "rejected", 0, null, "{\"watermark\": \"" + TIME.plusSeconds(1) + "\"}"));
    waitUntil("the messages are read", () -> readCommittedOffsets("rejected").contains(14L));
    api.flush();
    assertThat(readWatermark("rejected", 0)).isEqualTo(TIME);
    waitUntil(
        "the status names the hold",
        () ->
            api.get("/v1/status")
                .get("wait_reasons")
                .toString()
                .contains("rejected partition 0 is held, since the message at offset 1 of topic"));
    assertThat(runCommand("sources", "list"))
        .containsPattern("rejected +2 +12 +held in partition 0 at offset 1 of rejected");
    assertThat(api.getText("/metrics"))
        .contains(
            "labeljoin_rejected_messages{source=\"rejected\"} 12",
            "labeljoin_held_offset{source=\"rejected\"} 1");
    assertThat(api.flush().at("/sources/rejected/rejected_count").asInt()).isEqualTo(12);

    runCommand("sources", "resume", "rejected");
    waitUntil("the held watermark is applied", () -> readWatermark("rejected", 0).isAfter(TIME));
  }

  @Test
  void deposedLeaderDoesNotAdvanceTheWatermark(@TempDir Path directory) throws Exception {
    // This creates the topic of offsets, so that the group's coordinator stays on the first broker.
    readCommittedOffsets("deposed");
    try (TcpProxy controllerLink =
            new TcpProxy(broker.getControllerProxyPort(), broker.getControllerPort());
        TestBroker second = new TestBroker(directory, controllerLink.getPort())) {
      waitUntil(
          "the second broker has joined", () -> join(admin.describeCluster().nodes()).size() == 2);
      admin
          .createTopics(
              List.of(
                  new NewTopic("deposed", Map.of(0, List.of(2, 1))),
                  new NewTopic("deposed.rejected", Map.of(0, List.of(1)))))
          .all()
          .get();
      // Any client may take its metadata from the broker that is about to be cut off.
      kafkaProperties = second.getProperties();
      waitUntil("the second broker has the topics", () -> second.hasPartition("deposed", 0));
      Running running = startConnector("deposed", 0L);
      waitUntil("a watermark arrives", () -> readWatermark("deposed", 0).isAfter(TIME));
      controllerLink.cutConnections();
      waitUntil(
          "the first broker leads",
          () -> {
            try (Admin fresh = Admin.create(broker.getProperties())) {
              return join(fresh.describeCluster().nodes()).size() == 1;
            }
          });
      Instant time = sendCurrentLabel(broker.getProperties(), "deposed", 0);
      assertArrivesBeforeItsWatermark("deposed", time, 0);
      running.stop();
    }
  }

  @Test
  void commitsTheLeaderEpochThatRevealsATruncation() {
    startConnector("epoch", null);
    sendWatermarks("epoch", TIME);
    waitUntil(
        "the offsets are committed", () -> readCommittedOffsets("epoch").equals(List.of(1L, 1L)));
    assertThat(
            join(admin.listConsumerGroupOffsets("epoch").partitionsToOffsetAndMetadata()).values())
        .allMatch(offset -> offset.leaderEpoch().isPresent());
  }

  @Test
  void commitsTheLeaderEpochAfterATransaction() {
    TopicPartition partition = new TopicPartition("marked", 0);
    Map<String, Object> properties = new HashMap<>(broker.getProperties());
    properties.put("transactional.id", "marker");
    try (KafkaProducer<String, String> marker = createProducer(properties)) {
      marker.initTransactions();
      marker.beginTransaction();
      marker.send(new ProducerRecord<>("marked", 0, null, formatLabel("marked", TIME)));
      marker.commitTransaction();
    }
    startConnector("marked", null);
    waitUntil(
        "the marker's offset is committed",
        () -> {
          OffsetAndMetadata position =
              join(admin.listConsumerGroupOffsets("marked").partitionsToOffsetAndMetadata())
                  .getOrDefault(partition, new OffsetAndMetadata(0));
          assertThat(position.offset() == 0 || position.leaderEpoch().isPresent())
              .as("%s has an epoch", position)
              .isTrue();
          return position.offset() == 2;
        });
  }

  @Test
  void countsRejectionsButNoTransactionMarkers() {
    Map<String, Object> properties = new HashMap<>(broker.getProperties());
    properties.put("transactional.id", "transactional");
    try (KafkaProducer<String, String> writer = createProducer(properties)) {
      writer.initTransactions();
      for (int partition = 0; partition < 2; partition++) {
        for (int index = 0; index < 5; index++) {
          writer.beginTransaction();
          writer.send(new ProducerRecord<>("transactional", partition, null, "not json"));
          writer.commitTransaction();
        }
        for (int index = 0; index < 1000; index++) {
          producer.send(
              new ProducerRecord<>(
                  "transactional", partition, null, formatLabel("transactional" + index, TIME)));
        }
      }
    }
    producer.flush();

    startConnector("transactional", null);
    waitUntil(
        "all rejections are counted",
        () ->
            api.get("/v1/status").at("/source_states/transactional/rejected_count").asInt() == 10);
    assertThat(api.get("/v1/status").at("/source_states/transactional/watermarks_held").asBoolean())
        .isTrue();
  }

  /**
   * Every message has a later leader epoch than 0. So an offset above 0 with that epoch, which the
   * cluster is given, is one whose messages Kafka has lost and replaced.
   */
  @Test
  void detectsATruncationByTheLeaderEpochThatTheClusterHas(@TempDir Path directory)
      throws Exception {
    String topic = "refilled";
    createTopicAndStopSecondBroker(
        directory, new NewTopic(topic, Map.of(0, List.of(2, 1), 1, List.of(2, 1))));
    join(admin.createTopics(List.of(new NewTopic(topic + ".rejected", 1, (short) 1))).all());
    String topicId =
        join(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic).topicId().toString();
    for (int index = 0; index < 6; index++) {
      producer
          .send(
              new ProducerRecord<>(
                  topic,
                  index % 2,
                  null,
                  index < 2 ? "not json" : formatLabel(topic + index, TIME)))
          .get();
    }

    IntSupplier readRejectedCount =
        () -> {
          api.flush();
          return api.get("/v1/status").at("/source_states/refilled/rejected_count").asInt();
        };
    setGroupOffsets(topic, 0, 0);
    appendAndReadLabels(topic);
    int expectedCount = 2;
    assertThat(readRejectedCount.getAsInt()).isEqualTo(expectedCount);
    OffsetAndMetadata committed =
        join(admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata())
            .get(new TopicPartition(topic, 0));

    record Case(long storedOffset, OffsetAndMetadata groupOffset) {}
    for (Case truncation :
        List.of(
            new Case(3, new OffsetAndMetadata(0)),
            new Case(3, new OffsetAndMetadata(2)),
            new Case(3, new OffsetAndMetadata(4)),
            new Case(4, new OffsetAndMetadata(4)),
            // As after a restore, these offsets have their epoch.
            new Case(3, committed),
            new Case(4, committed))) {
      client
          .sendLabels(
              LabelBatch.newBuilder()
                  .setSource(topic)
                  .setRange(
                      StreamRange.newBuilder()
                          .setStream(topic)
                          .setStreamId(topicId)
                          .setStartOffset(truncation.storedOffset)
                          .setEndOffset(truncation.storedOffset)
                          .setEndLeaderEpoch(0)
                          .setTruncatesStream(true))
                  .build())
          .join();
      join(
          admin
              .alterConsumerGroupOffsets(
                  topic,
                  Map.of(
                      new TopicPartition(topic, 0),
                      truncation.groupOffset,
                      new TopicPartition(topic, 1),
                      new OffsetAndMetadata(2)))
              .all());
      appendAndReadLabels(topic);
      assertThat(readRejectedCount.getAsInt())
          .as("partition 0 alone is read again after %s", truncation)
          .isEqualTo(++expectedCount);
    }
  }

  /**
   * Appends a label to both partitions, which have one length, and reads until it is committed.
   * Starts the connector again if it reports a truncation.
   */
  private void appendAndReadLabels(String topic) throws Exception {
    producer.send(new ProducerRecord<>(topic, 0, null, formatLabel(topic, TIME))).get();
    long endOffset =
        producer.send(new ProducerRecord<>(topic, 1, null, formatLabel(topic, TIME))).get().offset()
            + 1;
    BooleanSupplier isRead =
        () -> readCommittedOffsets(topic).equals(List.of(endOffset, endOffset));
    Running first = startConnector(topic, null);
    waitUntil("the connector stops or reads", () -> first.result.isDone() || isRead.getAsBoolean());
    if (first.result.isDone()) {
      assertFails(first, "Kafka has lost messages");
      startConnector(topic, null);
      waitUntil("the connector reads", isRead);
    }
    connectors.getLast().stop();
  }

  private static void setGroupOffsets(String topic, long firstOffset, long secondOffset) {
    join(
        admin
            .alterConsumerGroupOffsets(
                topic,
                Map.of(
                    new TopicPartition(topic, 0),
                    new OffsetAndMetadata(firstOffset),
                    new TopicPartition(topic, 1),
                    new OffsetAndMetadata(secondOffset)))
            .all());
  }

  @Test
  void refusesACompactedTopic() throws Exception {
    admin
        .createTopics(
            List.of(
                new NewTopic("compacted", 1, (short) 1)
                    .configs(Map.of("cleanup.policy", "compact,delete"))))
        .all()
        .get();
    waitUntil("the broker has the topic", () -> broker.hasPartition("compacted", 0));
    assertFails(startConnector("compacted", 0L), "cleanup.policy");
  }

  @Test
  void aPartitionUnderItsMinimumOfReplicasGetsNoWatermark(@TempDir Path directory)
      throws Exception {
    createTopicAndStopSecondBroker(
        directory,
        new NewTopic("frozen", Map.of(0, List.of(1, 2)))
            .configs(Map.of("min.insync.replicas", "2")));
    admin.createTopics(List.of(new NewTopic("frozen.rejected", 1, (short) 1))).all().get();
    startConnector("frozen", 0L);
    waitUntil("the connector reads", () -> !readCommittedOffsets("frozen").isEmpty());

    Instant time = readClusterTime().plusSeconds(3);
    startConnector("reference", 0L);
    waitUntil("a whole partition advances", () -> readWatermark("reference", 0).isAfter(time));
    assertThat(readWatermark("frozen", 0)).isEqualTo(Instant.MIN);
  }

  @Test
  void aWatermarkWaitsForALabelThatAnInSyncFollowerLacks(@TempDir Path directory) throws Exception {
    readCommittedOffsets("lagging");
    try (TcpProxy controllerLink =
            new TcpProxy(broker.getControllerProxyPort(), broker.getControllerPort());
        TestBroker _ =
            new TestBroker(
                directory,
                controllerLink.getPort(),
                "replica.fetch.min.bytes=1000000",
                "replica.fetch.wait.max.ms=500000",
                "replica.socket.timeout.ms=600000")) {
      waitForBrokerCount(2);
      join(
          admin
              .createTopics(
                  List.of(
                      new NewTopic("lagging", Map.of(0, List.of(1, 2), 1, List.of(1, 2))),
                      new NewTopic("lagging.rejected", Map.of(0, List.of(1)))))
              .all());
      Map<String, Object> properties = new HashMap<>(broker.getProperties());
      properties.put("acks", "1");
      Instant time = sendCurrentLabel(properties, "lagging", 0);
      startConnector("lagging", 0L);
      waitUntil("the empty partition advances", () -> readWatermark("lagging", 1).isAfter(time));
      Instant laterTime = readClusterTime().plusSeconds(2);
      waitUntil("it advances again", () -> readWatermark("lagging", 1).isAfter(laterTime));

      assertThat(
              readWatermark("lagging", 0).isAfter(time)
                  && api.send("/v1/predictions/lagging", null).statusCode() == 404)
          .as("the watermark has passed an absent label")
          .isFalse();
    } finally {
      waitForBrokerCount(1);
    }
  }

  /** Delays a message that has a key for longer than the connector waits. */
  public static final class SlowPartitioner extends RoundRobinPartitioner {
    @Override
    public int partition(
        String topic,
        Object key,
        byte[] keyBytes,
        Object value,
        byte[] valueBytes,
        Cluster brokers) {
      if (key != null) {
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
      }
      return 0;
    }
  }

  @Test
  void commitsAgainAfterASlowWriteOfARejectedMessage() throws Exception {
    join(admin.createTopics(List.of(new NewTopic("delayed", 1, (short) 1))).all());
    kafkaProperties = new HashMap<>(kafkaProperties);
    kafkaProperties.putAll(Map.of("linger.ms", "400", "partitioner.class", SlowPartitioner.class));
    producer.send(new ProducerRecord<>("delayed", "slow", "not json")).get();
    startConnector("delayed", null);
    waitUntil(
        "the message is rejected",
        () -> api.get("/v1/status").at("/source_states/delayed/rejected_count").asInt() == 1);

    waitUntil(
        "an offset is committed while every poll has a rejected message",
        () -> {
          producer.send(new ProducerRecord<>("delayed", "not json"));
          return readCommittedOffsets("delayed").stream().anyMatch(offset -> offset > 1);
        });
  }

  /** Records the properties of the producer that uses it. */
  public static final class RecordingPartitioner extends RoundRobinPartitioner {
    private static final CompletableFuture<Map<String, ?>> PROPERTIES = new CompletableFuture<>();

    @Override
    public void configure(Map<String, ?> properties) {
      PROPERTIES.complete(properties);
    }
  }

  /** With more, a new topic of rejected messages can refuse the first for good (KAFKA-15591). */
  @Test
  void keepsOneWriteOfRejectedMessagesInFlight() throws Exception {
    join(admin.createTopics(List.of(new NewTopic("ordered", 1, (short) 1))).all());
    kafkaProperties = new HashMap<>(kafkaProperties);
    kafkaProperties.put("partitioner.class", RecordingPartitioner.class);
    producer.send(new ProducerRecord<>("ordered", "not json")).get();
    startConnector("ordered", null);
    Object inFlightCount =
        RecordingPartitioner.PROPERTIES
            .get(90, TimeUnit.SECONDS)
            .get("max.in.flight.requests.per.connection");
    assertThat(inFlightCount).hasToString("1");
    // The defaults would stop the connector in a broker outage of one or two minutes.
    for (String timeoutName : List.of("delivery.timeout.ms", "max.block.ms")) {
      assertThat(RecordingPartitioner.PROPERTIES.get().get(timeoutName))
          .hasToString(Integer.toString(Integer.MAX_VALUE));
    }
  }

  @Test
  void oneOfTwoGroupsOfATopicIsRefused() throws Exception {
    Running first = startConnector("grouped", null);
    sendWatermarks("grouped", TIME);
    groupSuffix = "-second";
    Running second = startConnector("grouped", null);
    waitUntil("a connector stops", () -> first.result.isDone() || second.result.isDone());
    boolean isFirstRefused = first.result.isDone();
    assertFails(isFirstRefused ? first : second, "already reads topic grouped");

    (isFirstRefused ? second : first).stop();
    groupSuffix = "-third";
    startConnector("grouped", null);
    sendWatermarks("grouped", TIME.plusSeconds(1));
  }

  @Test
  void aTopicWhoseBrokersAreDownAtTheFirstStartHoldsItsSource() throws Exception {
    sourceName = "unread";

    LabelBatch.Builder otherTopic =
        LabelBatch.newBuilder()
            .setSource("unread")
            .setRange(
                StreamRange.newBuilder()
                    .setStream("other")
                    .setStreamId("other")
                    .setPartitionCount(1));
    assertFails(startConnector("mistyped", null), "does not exist");
    assertFails(startConnector("first,second", null), "cannot read topic");
    client.sendLabelsForReceipt(otherTopic.setWatermarkMs(TIME.toEpochMilli()).build()).join();

    kafkaProperties = Map.of("bootstrap.servers", "127.0.0.1:" + LoopbackPorts.reserveBasePort(1));
    Running unreachable = startConnector("unreachable", null);
    waitUntil(
        "the status names the topic",
        () -> api.get("/v1/status").toString().contains("topic unreachable holds back"));
    client.sendLabelsForReceipt(otherTopic.setWatermarkMs(TIME.toEpochMilli() + 1).build()).join();
    assertThat(
            Instant.parse(
                api.get("/v1/cuts/" + api.flush().get("cut"))
                    .at("/sources/unread/watermarks/0")
                    .asText()))
        .isEqualTo(TIME);
    // It would wait a minute for the brokers.
    unreachable.connector.stop();
    unreachable.result.cancel(/* mayInterruptIfRunning= */ true);

    api.post("/v1/admin/sources/unread/resume?retire_topic=unreachable", Map.of());
    kafkaProperties = Map.of("bootstrap.servers", "127.0.0.1");
    assertFails(startConnector("misconfigured", null), "cannot read topic");
    waitUntil(
        "the status names the topic whose connector has failed",
        () -> api.get("/v1/status").toString().contains("topic misconfigured holds back"));
  }

  private static void createTopicAndStopSecondBroker(Path directory, NewTopic topic)
      throws Exception {
    // This creates the topic of offsets, so that the group's coordinator stays on the first broker.
    readCommittedOffsets(topic.name());
    try (TcpProxy controllerLink =
            new TcpProxy(broker.getControllerProxyPort(), broker.getControllerPort());
        TestBroker _ = new TestBroker(directory, controllerLink.getPort())) {
      waitForBrokerCount(2);
      admin.createTopics(List.of(topic)).all().get();
    }
    waitForBrokerCount(1);
  }

  private static void waitForBrokerCount(int count) {
    waitUntil(
        "there are " + count + " brokers",
        () -> join(admin.describeCluster().nodes()).size() == count);
  }

  private static <T> T join(KafkaFuture<T> result) {
    return result.toCompletionStage().toCompletableFuture().join();
  }

  private static String runCommand(String... arguments) {
    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments), Stream.of("--url", cluster.get().getScorerUrls().getFirst()))
            .toList());
  }

  private static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  /**
   * Sends a label whose id is the topic's name, and returns a label time that is after its arrival
   * in Kafka.
   */
  private static Instant sendCurrentLabel(
      Map<String, Object> properties, String topic, int partition) throws Exception {
    try (KafkaProducer<String, String> fresh = createProducer(properties)) {
      fresh.partitionsFor(topic);
      Instant time = readClusterTime().plusSeconds(1);
      fresh.send(new ProducerRecord<>(topic, partition, null, formatLabel(topic, time))).get();
      return time;
    }
  }

  private static void assertArrivesBeforeItsWatermark(String name, Instant time, int partition) {
    waitUntil("the watermark passes the label", () -> readWatermark(name, partition).isAfter(time));
    assertThat(api.get("/v1/predictions/" + name).get("labels")).hasSize(1);
  }

  private static void assertFails(Running running, String cause) {
    assertThatThrownBy(() -> running.result.get(90, TimeUnit.SECONDS))
        .cause()
        .isInstanceOf(ConnectorException.class)
        .hasMessageContaining(cause);
  }

  private static List<ConsumerRecord<String, String>> readMessages(String topic, int count) {
    List<ConsumerRecord<String, String>> messages = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            broker.getProperties(), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      consumer.seekToBeginning(consumer.assignment());
      waitUntil(
          "the messages arrive",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(messages::add);
            return messages.size() >= count;
          });
    }
    return messages;
  }

  private static List<Long> readCommittedOffsets(String groupId) {
    return admin
        .listConsumerGroupOffsets(groupId)
        .partitionsToOffsetAndMetadata()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .values()
        .stream()
        .map(OffsetAndMetadata::offset)
        .sorted()
        .toList();
  }

  private Running startConnector(String name, Long maxLatenessMillis) {
    return startConnector(name, maxLatenessMillis, Map.of());
  }

  private Running startConnector(
      String name, Long maxLatenessMillis, Map<Integer, Long> acceptedStartOffsets) {
    KafkaConnector connector =
        new KafkaConnector(
            new KafkaConnector.Settings(
                kafkaProperties,
                sourceName == null ? name : sourceName,
                name,
                name + groupSuffix,
                name + ".rejected",
                maxLatenessMillis,
                acceptedStartOffsets,
                /* acceptedTopicId= */ null,
                mapping,
                skipsRejected),
            LabelTarget.wrapClient(client));
    connectors.add(
        new Running(
            connector,
            threads.submit(
                () -> {
                  connector.run();
                  return true;
                })));
    return connectors.getLast();
  }

  private static void sendLabels(String topic, int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      producer.send(new ProducerRecord<>(topic, index % 2, null, formatLabel(topic + index, TIME)));
    }
    producer.flush();
  }

  /** Returns once the cluster has them. */
  private static void sendWatermarks(String name, Instant watermark) {
    IntStream.range(0, 2)
        .forEach(
            partition ->
                producer.send(
                    new ProducerRecord<>(
                        name, partition, null, "{\"watermark\": \"" + watermark + "\"}")));
    waitUntil(
        "the watermarks arrive",
        () -> readWatermark(name, 0).equals(watermark) && readWatermark(name, 1).equals(watermark));
  }

  private static String formatLabel(String requestId, Instant time) {
    return "{\"request_id\": \"%s\", \"label_time\": \"%s\", \"label\": \"fraud\"}"
        .formatted(requestId, time);
  }

  private static Instant readWatermark(String source, int partition) {
    JsonNode watermark =
        api.get("/v1/status").get("sources").get(source).get("watermarks").get(partition);
    return watermark.isNull() ? Instant.MIN : Instant.parse(watermark.asText());
  }

  private static Instant readClusterTime() {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }

  private static long countHeldLabels() {
    api.flush();
    return api.get("/v1/status").get("held_label_count").asLong();
  }
}
