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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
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
import labeljoin.connectors.kafka.TopicReaderRunner;
import labeljoin.connectors.label.LabelMapping;
import labeljoin.connectors.label.LabelSink;
import labeljoin.server.runtime.LoopbackPorts;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs connectors between a real broker and a real cluster. Each test has its own topic and source,
 * of the same name.
 */
class KafkaConnectorTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-01T02:00:00Z}
      features: []
      label_sources: [{name: rewind, partitions: 2}, {name: malformed, partitions: 2}, {name: idle, partitions: 2}, {name: deleted, partitions: 2}, {name: aborted, partitions: 2}, {name: expired, partitions: 2}, {name: grown, partitions: 2}, {name: recreated, partitions: 2}, {name: removed, partitions: 2}, {name: restored, partitions: 2}, {name: replaced, partitions: 2}, {name: rejected, partitions: 2}, {name: early, partitions: 2}, {name: upgraded, partitions: 2}, {name: mapped, partitions: 2}, {name: deposed}, {name: compacted}, {name: truncated, partitions: 2}, {name: frozen}, {name: reference, partitions: 2}, {name: outage, partitions: 2}, {name: marked, partitions: 2}, {name: unavailable, partitions: 2}, {name: accepted, partitions: 2}, {name: trusted, partitions: 2}, {name: epoch, partitions: 2}, {name: lagging, partitions: 2}, {name: delayed}, {name: ordered}, {name: added, partitions: 2}, {name: outdated, partitions: 2}, {name: grouped, partitions: 2}]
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

  private String acceptedTopicId;
  private LabelSink sink;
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
    admin = Admin.create(broker.getProperties());
    admin
        .createTopics(
            Stream.of(
                    "rewind",
                    "malformed",
                    "idle",
                    "deleted",
                    "aborted",
                    "expired",
                    "grown",
                    "recreated",
                    "removed",
                    "restored",
                    "replaced",
                    "rejected",
                    "early",
                    "mapped",
                    "epoch",
                    "grouped",
                    "marked",
                    "reference",
                    "outage",
                    "truncated",
                    "unavailable",
                    "accepted",
                    "trusted",
                    "transactional",
                    "outdated",
                    "added",
                    "upgraded")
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

    List<ConsumerRecord<String, String>> rejected = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            broker.getProperties(), new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("malformed.rejected", 0)));
      consumer.seekToBeginning(consumer.assignment());
      waitUntil(
          "the rejected messages arrive",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(rejected::add);
            return rejected.size() >= malformed.size();
          });
    }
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

  /** Deleting a group leaves the broker in the same state as the expiry of its offsets does. */
  @Test
  void stopsWhenMessagesWereDeletedAfterTheOffsetsExpired() throws Exception {
    TopicPartition partition = new TopicPartition("expired", 0);
    Running first = startConnector("expired", null);
    sendWatermarks("expired", TIME);
    first.stop();
    long heldBefore = countHeldLabels();
    sendLabels("expired", 0, 10);
    admin.deleteConsumerGroups(List.of("expired")).all().get();
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3))).all().get();

    assertStops(startConnector("expired", 0L), "offsets have expired", "0=3");
    assertStops(startConnector("expired", 0L, Map.of(0, 2L)), "offsets have expired", "0=3");
    api.flush();
    assertThat(readWatermark("expired", 0)).isEqualTo(TIME);

    startConnector("expired", null, Map.of(0, 5L));
    sendWatermarks("expired", TIME.plusSeconds(1));
    assertThat(countHeldLabels()).as("all but the two deleted labels").isEqualTo(heldBefore + 8);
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
  void readsARecreatedTopicOnlyOnceItsIdIsAccepted() throws Exception {
    Running first = startConnector("recreated", null);
    sendLabels("recreated", 0, 10);
    sendWatermarks("recreated", TIME);
    first.stop();
    long heldBefore = countHeldLabels();
    admin.deleteTopics(List.of("recreated")).all().get();
    String newId =
        admin
            .createTopics(List.of(new NewTopic("recreated", 2, (short) 1)))
            .topicId("recreated")
            .get()
            .toString();
    try (KafkaProducer<String, String> fresh = createProducer(broker.getProperties())) {
      for (int index = 10; index < 30; index++) {
        fresh.send(
            new ProducerRecord<>(
                "recreated", index % 2, null, formatLabel("recreated" + index, TIME)));
      }
    }
    assertFails(startConnector("recreated", 0L), "--accept-topic-id=" + newId);
    api.flush();
    assertThat(readWatermark("recreated", 0)).isEqualTo(TIME);

    // A connector that was paused meanwhile can commit the old topic's offsets to the new one.
    admin
        .alterConsumerGroupOffsets(
            "recreated", Map.of(new TopicPartition("recreated", 0), new OffsetAndMetadata(6)))
        .all()
        .get();
    acceptedTopicId = newId;
    startConnector("recreated", 0L);
    waitUntil(
        "the watermarks advance",
        () ->
            readWatermark("recreated", 0).isAfter(TIME)
                && readWatermark("recreated", 1).isAfter(TIME));
    assertThat(countHeldLabels()).isEqualTo(heldBefore + 20);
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
  void readsAgainWhatAClusterFromABackupLacks(@TempDir Path backup) throws Exception {
    startConnector("replaced", 0L);
    waitUntil("a watermark arrives", () -> readWatermark("replaced", 0).isAfter(TIME));
    CommandRunner.runCommand(
        List.of("backup", "--to=" + backup, "--url=" + cluster.get().getScorerUrls().getFirst()));
    Instant time = sendCurrentLabel(broker.getProperties(), "replaced", 0);
    assertArrivesBeforeItsWatermark("replaced", time, 0);
    cluster.replaceByRestore("--from=" + backup, "--insecure");
    resumeAllSources();
    assertArrivesBeforeItsWatermark("replaced", time, 0);
  }

  @Test
  void aDeletionThatWasAcceptedBeforeARestoreStopsTheConnectorAfterIt(@TempDir Path backup)
      throws Exception {
    Running running = startConnector("outdated", null, Map.of(0, 5L));
    sendWatermarks("outdated", TIME);
    CommandRunner.runCommand(
        List.of("backup", "--to=" + backup, "--url=" + cluster.get().getScorerUrls().getFirst()));
    sendLabels("outdated", 0, 10);
    sendWatermarks("outdated", TIME.plusSeconds(1));
    join(
        admin
            .deleteRecords(
                Map.of(new TopicPartition("outdated", 0), RecordsToDelete.beforeOffset(5)))
            .all());
    cluster.replaceByRestore("--from=" + backup, "--insecure");
    try {
      assertFails(running, "which the restored cluster may lack");
      sendLabels("added", 0, 4);
      join(
          admin
              .deleteRecords(
                  Map.of(new TopicPartition("added", 1), RecordsToDelete.beforeOffset(1)))
              .all());
      assertFails(startConnector("added", null), "which the restored cluster may lack");
    } finally {
      resumeAllSources();
    }
    client
        .sendLabels(
            LabelBatch.newBuilder()
                .setSource("added")
                .setWatermarkMs(TIME.toEpochMilli())
                .setRange(StreamRange.newBuilder().setStream("other").setStreamId("other"))
                .build())
        .join();
    api.flush();
    assertThat(readWatermark("added", 0))
        .as("held by the stopped connector's topic")
        .isEqualTo(Instant.MIN);

    startConnector("outdated", null, Map.of(0, 5L));
    sendWatermarks("outdated", TIME.plusSeconds(2));
  }

  /** The other tests share the restored cluster. */
  private static void resumeAllSources() {
    api.flush();
    api.get("/v1/status")
        .get("sources")
        .fieldNames()
        .forEachRemaining(
            name ->
                api.post("/v1/admin/sources/" + name + "/resume?accept_rejected=true", Map.of()));
  }

  @Test
  void continuesFromTheOffsetsOfAnEarlierRelease() throws Exception {
    TopicPartition partition = new TopicPartition("upgraded", 0);
    long heldBefore = countHeldLabels();
    sendLabels("upgraded", 0, 10);
    admin
        .alterConsumerGroupOffsets("upgraded", Map.of(partition, new OffsetAndMetadata(3)))
        .all()
        .get();
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2))).all().get();
    assertStops(startConnector("upgraded", null), "has not read", "0=2");
    startConnector("upgraded", null, Map.of(0, 2L));
    sendWatermarks("upgraded", TIME);
    assertThat(countHeldLabels()).as("all but the two deleted labels").isEqualTo(heldBefore + 8);
  }

  @Test
  void manyRejectedMessagesHoldTheWatermarksUntilAnOperatorResumes() throws Exception {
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
                .contains("sources resume rejected"));
    assertThat(runCommand("sources", "list")).containsPattern("rejected +2 +12 +held");
    assertThat(api.getText("/metrics"))
        .contains("labeljoin_rejected_messages{source=\"rejected\"} 12");

    runCommand("sources", "resume", "rejected");
    waitUntil("the held watermark is applied", () -> readWatermark("rejected", 0).isAfter(TIME));
  }

  @Test
  void retriesALabelThatIsSlightlyEarly() throws Exception {
    startConnector("early", null);
    sendWatermarks("early", TIME);
    producer.send(
        new ProducerRecord<>(
            "early", 0, null, formatLabel("early", readClusterTime().plusSeconds(64))));
    sendWatermarks("early", TIME.plusSeconds(1));
    assertThat(api.get("/v1/predictions/early").get("labels")).hasSize(1);
    assertThat(api.get("/v1/status").at("/source_states/early/rejected_count").asInt(-1)).isZero();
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
  void anAcceptedDeletionDoesNotOutliveItsTopic() throws Exception {
    Running first = startConnector("accepted", null, Map.of(0, 80L));
    sendWatermarks("accepted", TIME);
    first.stop();
    admin.deleteTopics(List.of("accepted")).all().get();
    acceptedTopicId =
        admin
            .createTopics(List.of(new NewTopic("accepted", 2, (short) 1)))
            .topicId("accepted")
            .get()
            .toString();
    sendCurrentLabel(broker.getProperties(), "accepted", 0);
    admin
        .deleteRecords(Map.of(new TopicPartition("accepted", 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    Running second = startConnector("accepted", 0L, Map.of(0, 80L));
    assertStops(second, "it is new", "0=1");
    api.flush();
    assertThat(readWatermark("accepted", 0)).isEqualTo(TIME);

    startConnector("accepted", null, Map.of(0, 1L));
    sendWatermarks("accepted", TIME.plusSeconds(1));
  }

  /** The cluster is given an earlier id of the topic, as after a restore and its resume. */
  @Test
  void aDeletionThatWasAcceptedBeforeTheTopicIdStopsTheConnector() throws Exception {
    acceptedTopicId =
        join(admin.createTopics(List.of(new NewTopic("renewed", 2, (short) 1))).topicId("renewed"))
            .toString();
    waitUntil(
        "the broker has the topic",
        () -> broker.hasPartition("renewed", 0) && broker.hasPartition("renewed", 1));
    sendLabels("renewed", 0, 4);
    join(
        admin
            .deleteRecords(
                Map.of(new TopicPartition("renewed", 1), RecordsToDelete.beforeOffset(1)))
            .all());
    // CONFIG has the most sources that are allowed, so this one is shared until the topic is
    // retired.
    sink = new LabelSink(client, "epoch");
    for (int partition = 0; partition < 2; partition++) {
      client
          .sendLabels(
              LabelBatch.newBuilder()
                  .setSource(sink.source())
                  .setPartition(partition)
                  .setRange(StreamRange.newBuilder().setStream("renewed").setStreamId("earlier"))
                  .build())
          .join();
    }
    try {
      for (int start = 0; start < 2; start++) {
        Running running = startConnector("renewed", null, Map.of(1, 1L));
        waitUntil(
            "the connector stops or reads",
            () -> running.result.isDone() || readCommittedOffsets("renewed").contains(2L));
        assertThat(readCommittedOffsets("renewed")).isEmpty();
        assertFails(running, "--accept-deleted-before is outdated");
      }
      assertStops(startConnector("renewed", null), "it is new", "1=1");

      Running running = startConnector("renewed", null, Map.of(1, 1L));
      waitUntil(
          "both partitions are read",
          () -> readCommittedOffsets("renewed").equals(List.of(2L, 2L)));
      running.stop();
    } finally {
      api.post("/v1/admin/sources/epoch/resume?retire_topic=renewed", Map.of());
    }
  }

  @Test
  void noWatermarkPassesTheUnreadMessagesBeforeAnUnmarkedOffset() throws Exception {
    sendLabels("trusted", 0, 2);
    admin
        .alterConsumerGroupOffsets(
            "trusted", Map.of(new TopicPartition("trusted", 0), new OffsetAndMetadata(1)))
        .all()
        .get();
    startConnector("trusted", null);
    sendWatermarks("trusted", TIME);
    assertThat(api.send("/v1/predictions/trusted0", null).statusCode()).isEqualTo(200);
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
  void transactionMarkersDoNotSplitARunOfRejections() {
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
    // CONFIG has the most sources that are allowed, and no other test sends to this one.
    sink = new LabelSink(client, "compacted");
    startConnector("transactional", null);
    waitUntil(
        "all rejections are counted",
        () -> api.get("/v1/status").at("/source_states/compacted/rejected_count").asInt() == 10);
    assertThat(api.get("/v1/status").at("/source_states/compacted/watermarks_held").asBoolean())
        .isTrue();
  }

  /** The cluster and the group are given offsets that the topic lacks, as after its truncation. */
  @Test
  void countsTheRejectionsAtOffsetsThatATruncationFreed() throws Exception {
    skipsRejected = true;
    TopicPartition partition = new TopicPartition("truncated", 0);
    String topicId =
        join(admin.describeTopics(List.of("truncated")).allTopicNames())
            .get("truncated")
            .topicId()
            .toString();
    client
        .sendLabelsForReceipt(
            LabelBatch.newBuilder()
                .setSource("truncated")
                .setRange(
                    StreamRange.newBuilder()
                        .setStream("truncated")
                        .setStreamId(topicId)
                        .setEndOffset(200))
                .build())
        .join();
    join(
        admin
            .alterConsumerGroupOffsets("truncated", Map.of(partition, new OffsetAndMetadata(200)))
            .all());
    assertFails(startConnector("truncated", null), "Kafka has lost messages");

    join(
        admin
            .alterConsumerGroupOffsets("truncated", Map.of(partition, new OffsetAndMetadata(0)))
            .all());
    producer.send(new ProducerRecord<>("truncated", 0, null, "not json"));
    startConnector("truncated", null);
    sendWatermarks("truncated", TIME);
    assertThat(api.get("/v1/status").at("/source_states/truncated/rejected_count").asInt())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 200", "true, 0, 200", "true, 1, 200", "false, 1, 1"})
  void countsTheRejectionsOfEveryTruncatedPartition(
      boolean isResetBeforeTheStart, long resetOffset, long secondStoredOffset) throws Exception {
    String topic = "tails-" + isResetBeforeTheStart + resetOffset + secondStoredOffset;
    String topicId =
        join(admin.createTopics(List.of(new NewTopic(topic, 2, (short) 1))).topicId(topic))
            .toString();
    waitUntil(
        "the broker has the topic",
        () -> broker.hasPartition(topic, 0) && broker.hasPartition(topic, 1));
    try (TestCluster ownCluster = TestCluster.start(CONFIG, 3);
        LabeljoinClient ownClient =
            LabeljoinClient.builder(List.of(ownCluster.get().getNode("n1").grpcAddress()))
                .connect()) {
      sink = new LabelSink(ownClient, "truncated");
      ApiCaller ownApi = new ApiCaller(ownCluster.get());
      for (int partition = 0; partition < 2; partition++) {
        ownClient
            .sendLabelsForReceipt(
                LabelBatch.newBuilder()
                    .setSource("truncated")
                    .setPartition(partition)
                    .setRange(
                        StreamRange.newBuilder()
                            .setStream(topic)
                            .setStreamId(topicId)
                            .setEndOffset(partition == 0 ? 200 : secondStoredOffset))
                    .build())
            .join();
      }
      producer.send(new ProducerRecord<>(topic, 0, null, "not json"));
      producer.send(new ProducerRecord<>(topic, 1, null, "not json"));
      producer.flush();
      if (!isResetBeforeTheStart) {
        setGroupOffsets(topic, 200, secondStoredOffset);
        assertFails(startConnector(topic, null), "Kafka has lost messages");
      }
      setGroupOffsets(topic, resetOffset, resetOffset);
      Running running = startConnector(topic, null);
      producer.send(new ProducerRecord<>(topic, 0, null, formatLabel("last", TIME)));
      producer.send(new ProducerRecord<>(topic, 1, null, formatLabel("last", TIME)));
      waitUntil(
          "both partitions are read",
          () ->
              join(admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata())
                  .values()
                  .stream()
                  .allMatch(position -> position.offset() == 2));
      ownApi.flush();
      assertThat(ownApi.get("/v1/status").at("/source_states/truncated/rejected_count").asInt())
          .isEqualTo(2);
      running.stop();
    }
  }

  @Test
  void detectsATruncationAfterAResetAndNewMessages() throws Exception {
    countsTheRejectionsOfEveryTruncatedPartition(/* isResetBeforeTheStart= */ true, 1, 1);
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
    try (TestCluster ownCluster = TestCluster.start(CONFIG, 3);
        LabeljoinClient ownClient =
            LabeljoinClient.builder(List.of(ownCluster.get().getNode("n1").grpcAddress()))
                .connect()) {
      ApiCaller ownApi = new ApiCaller(ownCluster.get());
      sink = new LabelSink(ownClient, "truncated");
      IntSupplier readRejectedCount =
          () -> {
            ownApi.flush();
            return ownApi.get("/v1/status").at("/source_states/truncated/rejected_count").asInt();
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
        ownClient
            .sendLabels(
                LabelBatch.newBuilder()
                    .setSource("truncated")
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

  /** The consumer throws from whichever call receives the result of its validation. */
  @Test
  void reportsATruncationThatTheConsumerFindsOutsideAPoll() {
    String topic = "positioned";
    join(admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1))).all());
    waitUntil("the broker has the topic", () -> broker.hasPartition(topic, 0));
    Map<String, Object> properties = new HashMap<>(kafkaProperties);
    properties.putAll(
        Map.of("group.id", topic, "auto.offset.reset", "none", "enable.auto.commit", false));
    KafkaConnector.Settings settings =
        new KafkaConnector.Settings(
            kafkaProperties, topic, topic, topic + ".rejected", null, Map.of(), null, null, false);
    AtomicInteger failureCount = new AtomicInteger();
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer()) {
          @Override
          public long position(TopicPartition partition, Duration timeout) {
            failureCount.incrementAndGet();
            throw new LogTruncationException("truncated", Map.of(partition, 200L), Map.of());
          }
        }) {
      assertThatThrownBy(
              () ->
                  TopicReaderRunner.runReader(
                      settings,
                      new LabelSink(client, "epoch"),
                      admin,
                      consumer,
                      () -> failureCount.get() > 10))
          .isInstanceOf(ConnectorException.class)
          .hasMessageContaining("Kafka has lost messages");
    } finally {
      api.post("/v1/admin/sources/epoch/resume?retire_topic=" + topic, Map.of());
    }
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
  void validLabelsContinueWhileTheRejectedTopicIsUnavailable(@TempDir Path directory)
      throws Exception {
    skipsRejected = true;
    createTopicAndStopSecondBroker(
        directory, new NewTopic("unavailable.rejected", Map.of(0, List.of(2))));
    producer.send(new ProducerRecord<>("unavailable", 0, null, "not json")).get();
    startConnector("unavailable", null);
    waitUntil(
        "the message is rejected",
        () -> api.get("/v1/status").at("/source_states/unavailable/rejected_count").asInt() == 1);

    sendLabels("unavailable", 0, 2);
    sendWatermarks("unavailable", TIME);
    assertThat(api.get("/v1/predictions/unavailable0").get("labels")).hasSize(1);
    assertThat(
            join(admin.listConsumerGroupOffsets("unavailable").partitionsToOffsetAndMetadata())
                .getOrDefault(new TopicPartition("unavailable", 0), new OffsetAndMetadata(0))
                .offset())
        .isZero();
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
  void waitsForAClusterThatIsDownAtItsStart() throws Exception {
    cluster.get().stop();
    try {
      Running running = startConnector("outage", null);
      // The client gives a call up after 30 s.
      assertThatThrownBy(() -> running.result.get(35, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      cluster.get().startAll();
      api.flush();
    }
    sendWatermarks("outage", TIME);
  }

  @Test
  void aTopicWhoseBrokersAreDownAtTheFirstStartHoldsItsSource() throws Exception {
    try (TestCluster ownCluster = TestCluster.start(CONFIG, 3);
        LabeljoinClient ownClient =
            LabeljoinClient.builder(List.of(ownCluster.get().getNode("n1").grpcAddress()))
                .connect()) {
      sink = new LabelSink(ownClient, "ordered");
      ApiCaller ownApi = new ApiCaller(ownCluster.get());
      LabelBatch.Builder otherTopic =
          LabelBatch.newBuilder()
              .setSource("ordered")
              .setRange(
                  StreamRange.newBuilder()
                      .setStream("other")
                      .setStreamId("other")
                      .setPartitionCount(1));
      assertFails(startConnector("mistyped", null), "does not exist");
      assertFails(startConnector("first,second", null), "cannot read topic");
      ownClient.sendLabelsForReceipt(otherTopic.setWatermarkMs(TIME.toEpochMilli()).build()).join();

      kafkaProperties =
          Map.of("bootstrap.servers", "127.0.0.1:" + LoopbackPorts.reserveBasePort(1));
      Running unreachable = startConnector("unreachable", null);
      waitUntil(
          "the status names the topic",
          () -> ownApi.get("/v1/status").toString().contains("topic unreachable holds back"));
      ownClient
          .sendLabelsForReceipt(otherTopic.setWatermarkMs(TIME.toEpochMilli() + 1).build())
          .join();
      assertThat(
              Instant.parse(
                  ownApi
                      .get("/v1/cuts/" + ownApi.flush().get("cut"))
                      .at("/sources/ordered/watermarks/0")
                      .asText()))
          .isEqualTo(TIME);
      unreachable.stop();

      ownApi.post("/v1/admin/sources/ordered/resume?retire_topic=unreachable", Map.of());
      kafkaProperties = Map.of("bootstrap.servers", "127.0.0.1");
      assertFails(startConnector("misconfigured", null), "cannot read topic");
      waitUntil(
          "the status names the topic whose connector has failed",
          () -> ownApi.get("/v1/status").toString().contains("topic misconfigured holds back"));
    }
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
                name,
                name + groupSuffix,
                name + ".rejected",
                maxLatenessMillis,
                acceptedStartOffsets,
                acceptedTopicId,
                mapping,
                skipsRejected),
            sink == null ? new LabelSink(client, name) : sink);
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
