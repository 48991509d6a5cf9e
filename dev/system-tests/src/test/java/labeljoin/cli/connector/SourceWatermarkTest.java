package labeljoin.cli.connector;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.LabelValue;
import labeljoin.api.v1.StreamRange;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends a real cluster the batches that a connector would. Each test has its own source. */
class SourceWatermarkTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-02T00:00:00Z}
      features: []
      windows: [1h]
      label_sources: [{name: gaps}, {name: items}, {name: rare}, {name: backlog}, {name: withdrawn}, {name: unreadable}, {name: migrated}, {name: widened}, {name: joined}, {name: full}, {name: mirrored}, {name: inherited}, {name: repeated}, {name: recreated}, {name: shrunk}, {name: burst}, {name: held}, {name: mixed}, {name: uneven, partitions: 2}, {name: split}, {name: shared}, {name: aliased}, {name: resized}, {name: moved}, {name: upgraded}, {name: narrowed}, {name: regrown}, {name: diluted, partitions: 5}, {name: spread, partitions: 4}]
      """;
  private static final Instant TIME = Instant.parse("2026-01-01T00:00:00Z");
  private static final Instant LATER_TIME = TIME.plusSeconds(7200);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(CONFIG, 3);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void aBacklogDoesNotDiluteABurstOfRejections() throws Exception {
    LabelBatch.Builder batch = createBatch("burst", "topic", 0, 8100, TIME);
    addLabels(batch, 8000);
    LongStream.range(8000, 8100).forEach(batch.getRangeBuilder()::addRejectedOffsets);
    sendBatch(cluster, batch);
    assertThat(readWatermark(cluster, "burst")).isBefore(TIME);
  }

  @Test
  void aRunOfRejectionsHoldsItsSourceAcrossPartitions() throws Exception {
    for (int partition = 3; partition >= 0; partition--) {
      LabelBatch.Builder batch =
          createBatch("spread", "topic", 0, 10_000, TIME).setPartition(partition);
      addLabels(batch, 9988);
      batch.getRangeBuilder().setPartitionCount(4).addAllRejectedOffsets(List.of(500L, 501L, 502L));
      LongStream.rangeClosed(1, 9)
          .forEach(index -> batch.getRangeBuilder().addRejectedOffsets(500 + 1000 * index));
      sendBatch(cluster, batch);
    }
    assertThat(readWatermark(cluster, "spread", 1)).isEqualTo(TIME);
    assertThat(readWatermark(cluster, "spread", 0)).isBefore(TIME);
  }

  @Test
  @ExpectedToFail(
      value = "clients-25b: a backlog dilutes a run with under three messages a partition",
      withExceptions = AssertionError.class)
  void aRunOfRejectionsHoldsItsSourceWithTwoInEachPartition() throws Exception {
    for (int partition = 4; partition >= 0; partition--) {
      LabelBatch.Builder batch =
          createBatch("diluted", "topic", 0, 1000, TIME).setPartition(partition);
      addLabels(batch, 998);
      batch.getRangeBuilder().setPartitionCount(5).addAllRejectedOffsets(List.of(500L, 501L));
      sendBatch(cluster, batch);
    }
    assertThat(readWatermark(cluster, "diluted")).isBefore(TIME);
  }

  @Test
  void theItemsOfValidMessagesDoNotDiluteTheRejections() throws Exception {
    for (int partition = 9; partition >= 0; partition--) {
      LabelBatch.Builder batch = createBatch("items", "topic", 0, 5, TIME).setPartition(partition);
      addLabels(batch, 400);
      batch.getRangeBuilder().setPartitionCount(10).addRejectedOffsets(2);
      sendBatch(cluster, batch);
    }
    assertThat(readWatermark(cluster, "items")).isBefore(TIME);
  }

  @Test
  void otherLabelsDoNotDiluteTheRejectedFraudLabels() throws Exception {
    sendSparseRejections("rare", 0, LabelValue.LABEL_VALUE_FRAUD, true, TIME);
    assertThat(readWatermark(cluster, "rare")).isEqualTo(TIME);
    sendSparseRejections("rare", 1, LabelValue.LABEL_VALUE_LEGIT, true, TIME);
    sendBatch(cluster, createBatch("rare", "topic", 20_000, 20_000, LATER_TIME));
    assertThat(readWatermark(cluster, "rare")).isEqualTo(TIME);

    new ApiCaller(cluster.get()).post("/v1/admin/sources/rare/resume", Map.of());
    sendSparseRejections("rare", 2, LabelValue.LABEL_VALUE_FRAUD, true, LATER_TIME);
    assertThat(readWatermark(cluster, "rare")).isEqualTo(LATER_TIME);
  }

  @Test
  @ExpectedToFail(
      value = "clients-101b: a rejected message without a readable label counts against all labels",
      withExceptions = AssertionError.class)
  void otherLabelsDoNotDiluteTheRejectionsOfUnreadableMessages() throws Exception {
    sendSparseRejections("unreadable", 0, LabelValue.LABEL_VALUE_LEGIT, false, TIME);
    sendBatch(cluster, createBatch("unreadable", "topic", 10_000, 10_000, LATER_TIME));
    assertThat(readWatermark(cluster, "unreadable")).isBefore(LATER_TIME);
  }

  @Test
  @ExpectedToFail(
      value = "clients-111: the fraud labels of a whole batch enter the sample",
      withExceptions = AssertionError.class)
  void earlierFraudLabelsOfABatchDoNotDiluteARunOfRejectedOnes() throws Exception {
    LabelBatch.Builder batch = createBatch("backlog", "topic", 0, 3000, TIME);
    addLabels(batch, 2990);
    batch.getLabelsBuilderList().stream()
        .skip(2000)
        .forEach(label -> label.setValue(LabelValue.LABEL_VALUE_LEGIT));
    for (long offset = 2000; offset < 3000; offset += 100) {
      batch.getRangeBuilder().addRejectedOffsets(offset).addRejectedFraudOffsets(offset);
    }
    sendBatch(cluster, batch);
    sendBatch(cluster, createBatch("backlog", "topic", 3000, 3000, LATER_TIME));
    assertThat(readWatermark(cluster, "backlog")).isBefore(LATER_TIME);
  }

  @Test
  @ExpectedToFail(
      value = "clients-112: only the fraud labels have a sample of their own",
      withExceptions = AssertionError.class)
  void fraudLabelsDoNotDiluteTheRejectionsOfOtherLabels() throws Exception {
    sendSparseRejections("withdrawn", 0, LabelValue.LABEL_VALUE_FRAUD, false, TIME);
    sendBatch(cluster, createBatch("withdrawn", "topic", 10_000, 10_000, LATER_TIME));
    assertThat(readWatermark(cluster, "withdrawn")).isBefore(LATER_TIME);
  }

  /** Sends 10,000 offsets in ten batches, each of which has 999 labels and one rejection. */
  private static void sendSparseRejections(
      String source, int index, LabelValue value, boolean mayBeFraud, Instant watermark)
      throws Exception {
    for (long offset = 10_000L * index; offset < 10_000L * (index + 1); offset += 1000) {
      LabelBatch.Builder batch = createBatch(source, "topic", offset, offset + 1000, watermark);
      addLabels(batch, 999);
      batch.getLabelsBuilderList().forEach(label -> label.setValue(value));
      batch.getRangeBuilder().addRejectedOffsets(offset);
      if (mayBeFraud) {
        batch.getRangeBuilder().addRejectedFraudOffsets(offset);
      }
      sendBatch(cluster, batch);
    }
  }

  @Test
  void aGapBetweenBatchesDoesNotDiluteABurstOfRejections() throws Exception {
    LabelBatch.Builder first = createBatch("gaps", "topic", 0, 1000, TIME.minusSeconds(1));
    addLabels(first, 995);
    LongStream.of(991, 993, 995, 997, 999).forEach(first.getRangeBuilder()::addRejectedOffsets);
    sendBatch(cluster, first);
    LabelBatch.Builder second = createBatch("gaps", "topic", 1000, 5010, TIME);
    second.getRangeBuilder().addGapBounds(1000).addGapBounds(5000);
    addLabels(second, 5);
    LongStream.of(5001, 5003, 5005, 5007, 5009)
        .forEach(second.getRangeBuilder()::addRejectedOffsets);
    sendBatch(cluster, second);
    assertThat(readWatermark(cluster, "gaps")).isEqualTo(TIME.minusSeconds(1));
  }

  @Test
  void aWatermarkCountsOnceThePartitionThatHeldItIsRemoved() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    api.post("/v1/admin/sources/shrunk/resize", Map.of("partitions", 2));
    api.sendWatermark("shrunk", TIME);
    assertThat(readWatermark(cluster, "shrunk")).isBefore(TIME);
    api.post("/v1/admin/sources/shrunk/resize", Map.of("partitions", 1));
    assertThat(readWatermark(cluster, "shrunk")).isEqualTo(TIME);
  }

  @Test
  void aTopicThatIsCreatedAgainWithFewerPartitionsAdvances() throws Exception {
    LabelBatch.Builder wide = createBatch("recreated", "topic", 0, 1, TIME);
    wide.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, wide);
    sendBatch(cluster, wide.setPartition(1));
    LabelBatch.Builder narrow = createBatch("recreated", "topic", 0, 1, LATER_TIME);
    narrow.getRangeBuilder().setStreamId("second").setReplacesStream(true);
    sendBatch(cluster, narrow);
    assertThat(readWatermark(cluster, "recreated")).isEqualTo(LATER_TIME);
  }

  @Test
  void aNarrowerTopicInheritsTheLowestWatermarkOfTheOneThatItReplaces() throws Exception {
    sendUnevenWatermarks("inherited");
    LabelBatch.Builder narrow = createBatch("inherited", "topic", 0, 0, TIME).clearWatermarkMs();
    narrow.getRangeBuilder().setStreamId("second").setReplacesStream(true);
    sendBatch(cluster, narrow);
    assertThat(readWatermark(cluster, "inherited")).isEqualTo(TIME);
  }

  @Test
  void aRetiredTopicLeavesNoWatermarkOfItsFastestPartition() throws Exception {
    sendUnevenWatermarks("migrated");
    new ApiCaller(cluster.get())
        .post("/v1/admin/sources/migrated/resume?retire_topic=topic", Map.of());
    sendBatch(cluster, createBatch("migrated", "new", 0, 1, TIME));
    assertThat(readWatermark(cluster, "migrated")).isEqualTo(TIME);
    sendBatch(cluster, createBatch("migrated", "new", 1, 2, LATER_TIME));
    assertThat(readWatermark(cluster, "migrated")).isEqualTo(LATER_TIME);
  }

  @Test
  void aTopicThatIsCreatedAgainInheritsNoWatermarkOfAPartition() throws Exception {
    sendUnevenWatermarks("widened");
    LabelBatch.Builder batch = createBatch("widened", "topic", 0, 1, LATER_TIME);
    batch.getRangeBuilder().setPartitionCount(3).setStreamId("second").setReplacesStream(true);
    sendBatch(cluster, batch.setPartition(2));
    sendBatch(cluster, batch.setPartition(1));
    sendBatch(cluster, batch.setPartition(0).setWatermarkMs(TIME.toEpochMilli()));
    assertThat(readWatermark(cluster, "widened")).isEqualTo(TIME);
    sendBatch(cluster, batch.setWatermarkMs(LATER_TIME.toEpochMilli()));
    assertThat(readWatermark(cluster, "widened")).isEqualTo(LATER_TIME);
  }

  @Test
  void anAddedTopicHoldsAPartitionThatWasAheadOfItsFeed() throws Exception {
    sendUnevenWatermarks("joined");
    LabelBatch.Builder added = createBatch("joined", "added", 0, 1, TIME);
    added.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, added);
    sendBatch(cluster, added.setPartition(1).setWatermarkMs(LATER_TIME.toEpochMilli()));
    sendBatch(cluster, createBatch("joined", "topic", 1, 2, LATER_TIME).setPartition(1));
    assertThat(readWatermark(cluster, "joined")).isEqualTo(TIME);
    sendBatch(cluster, added.setPartition(0));
    assertThat(readWatermark(cluster, "joined")).isEqualTo(LATER_TIME);
  }

  @Test
  void aResizeBelowATopicsPartitionCountReleasesNoWatermark() throws Exception {
    sendUnevenWatermarks("repeated");
    new ApiCaller(cluster.get()).post("/v1/admin/sources/repeated/resize", Map.of("partitions", 1));
    sendBatch(
        cluster,
        LabelBatch.newBuilder()
            .setSource("repeated")
            .setRange(StreamRange.newBuilder().setStream("topic")));
    assertThat(readWatermark(cluster, "repeated")).isEqualTo(TIME);
    sendBatch(cluster, createBatch("repeated", "narrow", 0, 1, LATER_TIME));
    assertThat(readWatermark(cluster, "repeated")).isEqualTo(TIME);
  }

  private static void sendUnevenWatermarks(String source) throws Exception {
    LabelBatch.Builder batch = createBatch(source, "topic", 0, 1, LATER_TIME);
    batch.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, batch);
    sendBatch(cluster, batch.setPartition(1).setWatermarkMs(TIME.toEpochMilli()));
  }

  @Test
  void aWatermarkWithoutOffsetsReleasesNoHeldOne() throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      LabelBatch.Builder batch =
          createBatch("held", "topic", 0, 20, LATER_TIME).setPartition(partition);
      LongStream.range(0, 20)
          .forEach(batch.getRangeBuilder().setPartitionCount(2)::addRejectedOffsets);
      sendBatch(cluster, batch);
    }
    new ApiCaller(cluster.get()).sendWatermark("held", TIME);
    assertThat(readWatermark(cluster, "held")).isBeforeOrEqualTo(TIME);
  }

  @Test
  void aTopicCountsForAPartitionThatItHasNotReported() throws Exception {
    sendBatch(cluster, createBatch("uneven", "growing", 0, 1, TIME));
    LabelBatch.Builder wide = createBatch("uneven", "wide", 0, 1, LATER_TIME);
    wide.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, wide);
    sendBatch(cluster, wide.setPartition(1));
    assertThat(readWatermark(cluster, "uneven", 1)).isEqualTo(TIME);

    LabelBatch.Builder grown = createBatch("uneven", "growing", 1, 1, LATER_TIME);
    grown.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, grown);
    sendBatch(cluster, wide);
    assertThat(readWatermark(cluster, "uneven", 1)).isEqualTo(TIME);

    grown.setPartition(1).getRangeBuilder().setStartOffset(0);
    sendBatch(cluster, grown);
    assertThat(readWatermark(cluster, "uneven", 1)).isEqualTo(LATER_TIME);
  }

  @Test
  void aRunOfRejectionsHoldsItsSourceAcrossTwoSamples() throws Exception {
    LabelBatch.Builder first = createBatch("split", "topic", 0, 1000, TIME);
    addLabels(first, 994);
    first.getRangeBuilder().addAllRejectedOffsets(List.of(0L, 995L, 996L, 997L, 998L, 999L));
    sendBatch(cluster, first);
    LabelBatch.Builder second = createBatch("split", "topic", 1000, 1005, LATER_TIME);
    LongStream.range(1000, 1005).forEach(second.getRangeBuilder()::addRejectedOffsets);
    sendBatch(cluster, second);
    assertThat(readWatermark(cluster, "split")).isEqualTo(TIME);

    new ApiCaller(cluster.get()).post("/v1/admin/sources/split/resume", Map.of());
    LabelBatch.Builder third = createBatch("split", "topic", 1005, 1006, LATER_TIME);
    third.getRangeBuilder().addRejectedOffsets(1005);
    sendBatch(cluster, third);
    assertThat(readWatermark(cluster, "split")).isEqualTo(LATER_TIME);
  }

  @Test
  void anotherPartitionsWatermarkReleasesNoHeldOne() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    api.post("/v1/admin/sources/mixed/resize", Map.of("partitions", 2));
    sendBatch(cluster, createBatch("mixed", "topic", 0, 1, TIME));
    LabelBatch.Builder batch = createBatch("mixed", "topic", 1, 21, LATER_TIME);
    LongStream.range(1, 21).forEach(batch.getRangeBuilder()::addRejectedOffsets);
    sendBatch(cluster, batch);
    sendBatch(
        cluster,
        LabelBatch.newBuilder()
            .setSource("mixed")
            .setPartition(1)
            .setWatermarkMs(LATER_TIME.toEpochMilli()));
    assertThat(readWatermark(cluster, "mixed")).isEqualTo(TIME);
  }

  @Test
  void aSourceWithTwoTopicsHasTheLowerWatermark() throws Exception {
    sendBatch(cluster, createBatch("shared", "first", 0, 1, TIME));
    sendBatch(cluster, createBatch("shared", "second", 0, 1, LATER_TIME));
    assertThat(readWatermark(cluster, "shared")).isEqualTo(TIME);
    ApiCaller api = new ApiCaller(cluster.get());
    waitUntil(
        "the status names the topic",
        () -> api.getText("/v1/status").contains("--retire-topic first"));

    CommandRunner.runCommand(
        List.of(
            "sources",
            "resume",
            "shared",
            "--retire-topic=first",
            "--url=" + cluster.get().getScorerUrls().getFirst()));
    sendBatch(cluster, createBatch("shared", "second", 1, 1, LATER_TIME));
    assertThat(readWatermark(cluster, "shared")).isEqualTo(LATER_TIME);
  }

  @Test
  void aNinthTopicIsRefusedWithoutARetry() throws Exception {
    LabelBatch.Builder announcement = LabelBatch.newBuilder().setSource("full");
    for (int index = 0; index < 8; index++) {
      announcement.getRangeBuilder().setStream("topic" + index);
      sendBatch(cluster, announcement);
    }
    announcement.getRangeBuilder().setStream("topic8");
    assertThatThrownBy(() -> sendBatch(cluster, announcement))
        .cause()
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining("at most 8 topics");
  }

  @Test
  void twoAcceptedIdsOfATopicDoNotReplaceEachOther() throws Exception {
    LabelBatch.Builder first = createBatch("mirrored", "topic", 0, 1, TIME);
    first.getRangeBuilder().setGroup("group").setReplacesStream(true);
    LabelBatch.Builder second = first.clone().setWatermarkMs(LATER_TIME.toEpochMilli());
    second.getRangeBuilder().setStreamId("second");
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect()) {
      client.sendLabels(first.build()).join();
      Future<LabelReceipt> receipt = client.sendLabelsForReceipt(second.build());
      while (!receipt.isDone()) {
        client.sendLabels(first.build()).join();
      }
      assertThat(receipt.get().getOtherGroup()).isEqualTo("group");
    }
    assertThat(readWatermark(cluster, "mirrored")).isEqualTo(TIME);
  }

  @Test
  void aRetiredTopicLeavesNoPartitionBehind() throws Exception {
    LabelBatch.Builder wide = createBatch("narrowed", "wide", 0, 1, TIME);
    wide.getRangeBuilder().setPartitionCount(3);
    sendBatch(cluster, wide);
    sendBatch(cluster, createBatch("narrowed", "narrow", 0, 1, TIME));
    new ApiCaller(cluster.get())
        .post("/v1/admin/sources/narrowed/resume?retire_topic=wide", Map.of());
    sendBatch(cluster, createBatch("narrowed", "narrow", 1, 1, LATER_TIME));
    assertThat(readWatermark(cluster, "narrowed")).isEqualTo(LATER_TIME);
  }

  @Test
  void theOnlyTopicLeavesNoPartitionBehind() throws Exception {
    LabelBatch.Builder wide = createBatch("moved", "wide", 0, 1, TIME);
    wide.getRangeBuilder().setPartitionCount(3);
    sendBatch(cluster, wide);
    new ApiCaller(cluster.get()).post("/v1/admin/sources/moved/resume?retire_topic=wide", Map.of());
    sendBatch(cluster, createBatch("moved", "narrow", 0, 1, LATER_TIME));
    assertThat(readWatermark(cluster, "moved")).isEqualTo(LATER_TIME);
  }

  @Test
  void aConnectorWithoutAGroupSharesItsTopic() throws Exception {
    LabelBatch.Builder named = createBatch("upgraded", "topic", 0, 1, TIME);
    named.getRangeBuilder().setGroup("group");
    sendBatch(cluster, named);
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect()) {
      Future<?> receipt =
          client.sendLabels(createBatch("upgraded", "topic", 1, 2, LATER_TIME).build());
      while (!receipt.isDone()) {
        client.sendLabels(named.build()).join();
      }
    }
    assertThat(readWatermark(cluster, "upgraded")).isEqualTo(LATER_TIME);
  }

  @Test
  void aTopicThatIsRetiredAfterAResizeHoldsNoPartitionThatReturns() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    LabelBatch.Builder retired = createBatch("regrown", "retired", 0, 1, TIME).setPartition(1);
    retired.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, retired);
    api.post("/v1/admin/sources/regrown/resize", Map.of("partitions", 1));
    api.post("/v1/admin/sources/regrown/resume?retire_topic=retired", Map.of());

    LabelBatch.Builder batch = createBatch("regrown", "topic", 0, 1, LATER_TIME);
    batch.getRangeBuilder().setPartitionCount(2);
    sendBatch(cluster, batch);
    sendBatch(cluster, batch.setPartition(1));
    assertThat(readWatermark(cluster, "regrown")).isEqualTo(LATER_TIME);
  }

  @Test
  void aRetiredTopicUndoesNoResize() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    api.post("/v1/admin/sources/resized/resize", Map.of("partitions", 4));
    LabelBatch.Builder batch = createBatch("resized", "topic", 0, 1, TIME);
    batch.getRangeBuilder().setPartitionCount(4);
    sendBatch(cluster, batch);
    api.post("/v1/admin/sources/resized/resume?retire_topic=topic", Map.of());
    assertThat(api.get("/v1/status").at("/source_states/resized/partitions").asInt()).isEqualTo(4);
  }

  @Test
  void aConnectorWaitsForTheImportedLabelsThatARestoreLost(@TempDir Path backup) throws Exception {
    try (TestCluster restored = TestCluster.start(CONFIG, 3)) {
      sendBatch(restored, createBatch("shared", "topic", 0, 1, TIME));
      CommandRunner.runCommand(
          List.of(
              "backup", "--to=" + backup, "--url=" + restored.get().getScorerUrls().getFirst()));
      new ApiCaller(restored.get())
          .sendLabels(
              "shared", List.of(ApiCaller.createLabel("lost", TIME.plusSeconds(1), "fraud", 0)));
      restored.replaceByRestore("--from=" + backup, "--insecure");
      new ApiCaller(restored.get()).flush();
      sendBatch(restored, createBatch("shared", "topic", 1, 2, LATER_TIME));
      assertThat(readWatermark(restored, "shared")).isEqualTo(TIME);

      new ApiCaller(restored.get()).post("/v1/admin/sources/shared/resume", Map.of());
      sendBatch(restored, createBatch("shared", "topic", 2, 2, LATER_TIME));
      assertThat(readWatermark(restored, "shared")).isEqualTo(LATER_TIME);
    }
  }

  @Test
  void aResizeAfterARestoreReleasesNoWatermarkBeforeTheResume(@TempDir Path backup)
      throws Exception {
    try (TestCluster restored = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(restored.get());
      api.post("/v1/admin/sources/shrunk/resize", Map.of("partitions", 2));
      api.sendWatermark("shrunk", TIME);
      CommandRunner.runCommand(
          List.of(
              "backup", "--to=" + backup, "--url=" + restored.get().getScorerUrls().getFirst()));
      restored.replaceByRestore("--from=" + backup, "--insecure");
      api = new ApiCaller(restored.get());
      api.post("/v1/admin/sources/shrunk/resize", Map.of("partitions", 1));
      assertThat(readWatermark(restored, "shrunk")).isBefore(TIME);
      api.post("/v1/admin/sources/shrunk/resume", Map.of());
      assertThat(readWatermark(restored, "shrunk")).isEqualTo(TIME);
    }
  }

  @Test
  void noTopicIsReplacedBetweenARestoreAndTheResume(@TempDir Path backup) throws Exception {
    try (TestCluster restored = TestCluster.start(CONFIG, 3)) {
      sendBatch(restored, createBatch("recreated", "topic", 0, 1, TIME));
      CommandRunner.runCommand(
          List.of(
              "backup", "--to=" + backup, "--url=" + restored.get().getScorerUrls().getFirst()));
      restored.replaceByRestore("--from=" + backup, "--insecure");
      ApiCaller api = new ApiCaller(restored.get());
      api.flush();
      LabelBatch.Builder batch = createBatch("recreated", "topic", 0, 1, LATER_TIME);
      batch.getRangeBuilder().setStreamId("second").setReplacesStream(true);
      assertThat(sendBatch(restored, batch).getKnownStreamId()).isEqualTo("topic");
      api.post("/v1/admin/sources/recreated/resume", Map.of());
      sendBatch(restored, batch);
      assertThat(readWatermark(restored, "recreated")).isEqualTo(LATER_TIME);
    }
  }

  @Test
  void theResumeAfterARestoreEndsNoHoldForRejectedMessages(@TempDir Path backup) throws Exception {
    try (TestCluster restored = TestCluster.start(CONFIG, 3)) {
      CommandRunner.runCommand(
          List.of(
              "backup", "--to=" + backup, "--url=" + restored.get().getScorerUrls().getFirst()));
      restored.replaceByRestore("--from=" + backup, "--insecure");
      new ApiCaller(restored.get()).flush();
      LabelBatch.Builder batch = createBatch("burst", "topic", 0, 20, TIME);
      LongStream.range(0, 20).forEach(batch.getRangeBuilder()::addRejectedOffsets);
      sendBatch(restored, batch);

      String url = "--url=" + restored.get().getScorerUrls().getFirst();
      assertThatThrownBy(() -> CommandRunner.runCommand(List.of("sources", "resume", "burst", url)))
          .hasMessageContaining("--accept-rejected");
      sendBatch(restored, createBatch("burst", "topic", 20, 20, TIME));
      assertThat(readWatermark(restored, "burst")).isBefore(TIME);

      CommandRunner.runCommand(List.of("sources", "resume", "burst", "--accept-rejected", url));
      sendBatch(restored, createBatch("burst", "topic", 20, 20, TIME));
      assertThat(readWatermark(restored, "burst")).isEqualTo(TIME);
    }
  }

  @Test
  @ExpectedToFail(
      value = "K24: a watermark passes a label whose alias has not arrived",
      withExceptions = AssertionError.class)
  void aWatermarkWaitsForTheAliasOfALabel() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    api.score("late-alias", TIME, Map.of());
    api.sendLabels(
        "aliased",
        List.of(Map.of("alias", "late", "label_time", TIME.toString(), "label", "fraud")));
    api.sendWatermark("aliased", LATER_TIME);
    assertThat(readWatermark(cluster, "aliased")).isBefore(LATER_TIME);
  }

  private static LabelBatch.Builder createBatch(
      String source, String topic, long startOffset, long endOffset, Instant watermark) {
    return LabelBatch.newBuilder()
        .setSource(source)
        .setWatermarkMs(watermark.toEpochMilli())
        .setRange(
            StreamRange.newBuilder()
                .setStream(topic)
                .setStreamId(topic)
                .setPartitionCount(1)
                .setStartOffset(startOffset)
                .setEndOffset(endOffset));
  }

  private static void addLabels(LabelBatch.Builder batch, int count) {
    LongStream.range(0, count)
        .forEach(
            index ->
                batch.addLabels(
                    Label.newBuilder()
                        .setRequestId("r" + index)
                        .setLabelTimeMs(TIME.toEpochMilli())
                        .setValue(LabelValue.LABEL_VALUE_FRAUD)));
  }

  private static LabelReceipt sendBatch(TestCluster target, LabelBatch.Builder batch)
      throws Exception {
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(target.get().getNode("n1").grpcAddress())).connect()) {
      return client.sendLabelsForReceipt(batch.build()).join();
    }
  }

  private static Instant readWatermark(TestCluster target, String source) throws Exception {
    return readWatermark(target, source, 0);
  }

  private static Instant readWatermark(TestCluster target, String source, int partition)
      throws Exception {
    ApiCaller api = new ApiCaller(target.get());
    JsonNode watermark =
        api.get("/v1/cuts/" + api.flush().get("cut"))
            .at("/sources/" + source + "/watermarks/" + partition);
    return watermark.isNull() ? Instant.MIN : Instant.parse(watermark.asText());
  }
}
