package labeljoin.cli.connector;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import labeljoin.api.v1.AliasBatch;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.StreamRange;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the path from the APIs through the controller to the cuts, on a real cluster. The tests of
 * {@code control.source} have the rules.
 */
class SourceWatermarkTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-01-02T00:00:00Z}
      features: []
      windows: [1h, 1d]
      label_sources: [{name: aliased}, {name: full, min_delay: 1h}, {name: shared, min_delay: 1h}, {name: resized, min_delay: 1h}]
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
  void cutsShowEachPartitionsOwnWatermark() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    api.post("/v1/admin/sources/resized/resize", Map.of("partitions", 3));
    api.sendWatermark("resized", LATER_TIME);
    api.post(
        "/v1/labels", Map.of("source", "resized", "partition", 2, "watermark", TIME.toString()));
    JsonNode source = api.flush().at("/sources/resized");
    assertThat(source.get("watermarks")).hasToString("[null,null,null]");
    assertThat(
            source
                .get("own_watermarks")
                .valueStream()
                .map(time -> time.isNull() ? null : Instant.parse(time.asText())))
        .containsExactly(LATER_TIME, null, TIME);
    assertThat(
            CommandRunner.runCommand(
                List.of("status", "--url=" + cluster.get().getScorerUrls().getFirst())))
        .containsPattern("resized +1 +none");
    assertThat(api.get("/v1/status").at("/source_states/resized/blocking_partitions"))
        .hasToString("[1,2,0]");
  }

  @Test
  void aRestoredSourceWaitsForItsResumeAndThenForItsRejectedMessages(@TempDir Path backup)
      throws Exception {
    try (TestCluster restored = TestCluster.start(CONFIG, 3)) {
      sendBatch(restored, createBatch("shared", "topic", 0, 1, TIME));
      CommandRunner.runCommand(
          List.of(
              "backup", "--to=" + backup, "--url=" + restored.get().getScorerUrls().getFirst()));
      restored.replaceByRestore("--from=" + backup, "--insecure");
      ApiCaller api = new ApiCaller(restored.get());
      api.flush();
      Map<String, String> aliasWatermark = Map.of("watermark", TIME.toString());
      assertThat(api.send("/v1/aliases", aliasWatermark).statusCode()).isEqualTo(409);
      api.post("/v1/admin/sources", Map.of("name", "added"));
      assertThat(
              api.send("/v1/labels", Map.of("source", "added", "watermark", TIME.toString()))
                  .statusCode())
          .isEqualTo(409);
      sendBatch(restored, createBatch("shared", "topic", 1, 2, LATER_TIME));
      assertThat(readWatermark(restored, "shared")).isEqualTo(TIME);
      api.post("/v1/admin/sources/shared/resume", Map.of());
      assertThat(readWatermark(restored, "shared")).isEqualTo(LATER_TIME);

      LabelBatch.Builder batch = createBatch("full", "topic", 0, 20, TIME);
      batch.getRangeBuilder().addRejectedOffsets(7);
      sendBatch(restored, batch);
      String url = "--url=" + restored.get().getScorerUrls().getFirst();
      assertThatThrownBy(() -> CommandRunner.runCommand(List.of("sources", "resume", "full", url)))
          .hasMessageContaining("--accept-rejected");
      assertThat(readWatermark(restored, "full")).isBefore(TIME);
      assertThatThrownBy(
              () ->
                  CommandRunner.runCommand(
                      List.of(
                          "sources",
                          "resume",
                          "full",
                          "--accept-rejected",
                          "--rejected-count=0",
                          url)))
          .hasMessageContaining("has had 1 rejected messages");
      CommandRunner.runCommand(List.of("sources", "resume", "full", "--accept-rejected", url));
      assertThat(readWatermark(restored, "full")).isEqualTo(TIME);

      for (String source : List.of("aliased", "resized", "added")) {
        assertThat(api.send("/v1/aliases", aliasWatermark).statusCode()).isEqualTo(409);
        api.post("/v1/admin/sources/" + source + "/resume", Map.of());
      }
      api.post("/v1/aliases", aliasWatermark);
    }
  }

  @Test
  void anExampleWaitsForTheAliasOfItsLabel() throws Exception {
    ApiCaller api = new ApiCaller(cluster.get());
    Instant aliasTime = TIME.minusSeconds(1);
    api.post("/v1/aliases", Map.of("watermark", aliasTime.toString()));
    api.score("late-alias", TIME, Map.of());
    api.sendLabels(
        "aliased",
        List.of(Map.of("alias", "late", "label_time", TIME.toString(), "label", "fraud")));
    api.sendWatermark("aliased", LATER_TIME);
    JsonNode cut = api.flush();
    assertThat(Instant.parse(cut.get("alias_watermark").asText())).isEqualTo(aliasTime);
    assertThat(Instant.parse(cut.at("/windows/1h/frontier").asText())).isEqualTo(aliasTime);
    assertThat(api.get("/v1/predictions/late-alias").get("examples")).isEmpty();
    assertThat(api.get("/v1/status").get("wait_reason_codes").toString())
        .contains("alias_watermark_lagging");

    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect()) {
      AliasBatch.Builder batch = AliasBatch.newBuilder().setWatermarkMs(TIME.toEpochMilli());
      batch.addAliasesBuilder().setAlias("late").setRequestId("late-alias");
      assertThat(client.sendAliases(batch.build()).join()).isEqualTo(1);
      assertThat(client.flush().join().getAliasWatermarkMs()).isEqualTo(TIME.toEpochMilli());
    }
    JsonNode example = api.get("/v1/predictions/late-alias").at("/examples/0");
    assertThat(example.get("label").asInt()).isEqualTo(1);
    assertThat(example.get("revision").asInt()).isEqualTo(1);
    assertThat(api.send("/v1/aliases", Map.of("watermark", "2030-01-01T00:00:00Z")).statusCode())
        .isEqualTo(400);
  }

  @Test
  void importsAliasesOnlyFromAFileWhoseRowsAreAllValid(@TempDir Path directory) throws Exception {
    try (TestCluster ownCluster = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(ownCluster.get());
      api.score("pay-1", TIME, Map.of());
      api.sendLabels(
          "aliased",
          List.of(Map.of("alias", "007", "label_time", TIME.toString(), "label", "fraud")));
      Path file = directory.resolve("aliases.csv");
      List<String> command =
          List.of(
              "aliases",
              "import",
              file.toString(),
              "--alias-column=ARN",
              "--watermark=" + TIME,
              "--url=" + ownCluster.get().getScorerUrls().getFirst());
      Files.writeString(file, "ARN;Request ID\n007;pay-1\n7,4E+22;pay-2\n");
      assertThatThrownBy(() -> CommandRunner.runCommand(command))
          .hasMessageContaining("line 3, column ARN");
      assertThat(api.flush().has("alias_watermark")).isFalse();
      assertThat(api.get("/v1/predictions/pay-1").get("labels")).isEmpty();

      Files.writeString(file, "ARN;Request ID\n007;pay-1\n");
      CommandRunner.runCommand(command);
      assertThat(Instant.parse(api.flush().get("alias_watermark").asText())).isEqualTo(TIME);
      assertThat(api.get("/v1/predictions/pay-1").get("labels")).hasSize(1);
    }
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

  private static LabelReceipt sendBatch(TestCluster target, LabelBatch.Builder batch)
      throws Exception {
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(target.get().getNode("n1").grpcAddress())).connect()) {
      return client.sendLabelsForReceipt(batch.build()).join();
    }
  }

  private static Instant readWatermark(TestCluster target, String source) throws Exception {

    ApiCaller api = new ApiCaller(target.get());
    JsonNode watermark =
        api.get("/v1/cuts/" + api.flush().get("cut")).at("/sources/" + source + "/watermarks/0");
    return watermark.isNull() ? Instant.MIN : Instant.parse(watermark.asText());
  }
}
