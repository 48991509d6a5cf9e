package labeljoin.cli.api;

import static labeljoin.cli.api.ApiCaller.createLabel;
import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.client.LabeljoinClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code labeljoin erase} on three processes, and a restore of an earlier backup. */
class EraseCommandTest {
  private static final String CONFIG =
      """
      clock: {speed: 3600}
      features: [{name: card, type: string}, {name: account, type: int64}]
      aggregates: [{name: card_count, key: card, function: count, window: 60d}]
      label_sources: [{name: issuer}]
      windows: [1h]
      """;

  @TempDir private Path directory;
  private ApiCaller api;

  @Test
  void erasesFromReadsAndAggregatesAndFromAnEarlierBackup() throws Exception {
    try (TestCluster cluster = TestCluster.start(CONFIG, 3)) {
      api = new ApiCaller(cluster.get());
      Instant eventTime = readClock();
      for (String requestId : List.of("a1", "a2", "b1", "c1")) {
        api.score(requestId, eventTime, Map.of("card", requestId.substring(0, 1) + "=card"));
      }
      api.score("old", eventTime.minus(Duration.ofDays(170)), Map.of("card", "a=card"));
      api.sendLabels("issuer", List.of(createLabel("a1", eventTime, "fraud", 0)));
      waitUntil(
          "the payments have examples",
          () -> {
            api.sendWatermark("issuer", readClock());
            return api.getLines("/v1/examples?window=1h").size() == 5;
          });
      long earlierCut = api.flush().get("cut").asLong();
      Path backups = Files.createDirectory(directory.resolve("backups"));
      runAdminCommand(cluster, "backup", "--to=" + backups);
      Path erasures = directory.resolve("erasures.txt");
      assertBadInputIsRefused(cluster);
      runAdminCommand(cluster, "retention", "set", "160d");
      waitUntil(
          "the old payment has expired",
          () -> api.send("/v1/predictions/old", null).statusCode() == 404);

      for (int count = 0; count < 2; count++) {
        assertThat(
                runAdminCommand(
                    cluster, "erase", "--feature", "card=a=card", "--output=" + erasures))
            .contains("Erased 2 request ids.");
      }
      Path requestIds =
          Files.writeString(directory.resolve("ids.txt"), "\r\n\ufeff\"b1\" \r\nunsent");
      for (int count = 0; count < 2; count++) {
        assertThat(
                runAdminCommand(
                    cluster, "erase", "--request-ids=" + requestIds, "--output=" + erasures))
            .contains(
                "Erased 1 request id.", "1 request id matched no prediction", "line 3: \"unsent\"");
      }

      assertThat(Files.readAllLines(erasures)).containsExactly("a1", "a2", "b1", "unsent");
      assertErased(earlierCut);
      assertThat(api.getLines("/v1/example-changes"))
          .extracting(change -> change.get("request_id").asText())
          .containsExactly("c1");
      assertThat(api.getLines("/v1/example-changes?include_deleted=true&after_cut=" + earlierCut))
          .allSatisfy(
              change ->
                  assertThat(change.fieldNames())
                      .toIterable()
                      .containsExactly("request_id", "event_time", "window", "cut", "deleted"))
          .extracting(change -> change.get("request_id").asText())
          .containsExactlyInAnyOrder("a1", "a2", "b1");
      try (LabeljoinClient client =
          LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect()) {
        List<Boolean> deleted = new ArrayList<>();
        client
            .readExampleChanges(
                ExampleChangesRequest.newBuilder()
                    .setAfterCut(earlierCut)
                    .setIncludeDeleted(true)
                    .build())
            .forEachRemaining(batch -> deleted.addAll(batch.getDeletedList()));
        assertThat(deleted).containsExactly(true, true, true);
      }
      assertThat(readCardCount("a=card")).isZero();
      assertThat(readCardCount("c=card")).isOne();
      assertReusedIdNeedsAnOption(cluster);

      cluster.replaceByRestore("--from=" + backups, "--erasures=" + erasures);
      api = new ApiCaller(cluster.get());
      assertErased(earlierCut);
      assertThat(api.send("/v1/predictions/old", null).statusCode()).isEqualTo(404);

      // The restored cluster's erasures must apply to a second restore of its source's backup.
      String output =
          CommandRunner.runCommand(
              List.of(
                  "erase",
                  "--feature=card=none",
                  "--url=" + String.join(",", cluster.get().getScorerUrls()),
                  "--ca-file=" + cluster.get().getDirectory().getAuthorityCertificate(),
                  "--token-file=" + cluster.get().getDirectory().getTokenFile("admin")));
      assertThat(output).contains("Erased 0");
      assertThat(api.get("/v1/admin/erasures/1").get("lineage_id").asText())
          .isEqualTo(readLineageId(erasures));
    }
  }

  private static String readLineageId(Path erasures) throws IOException {
    return Files.readString(Path.of(erasures + ".expiry")).split(" ", 2)[0];
  }

  private void assertReusedIdNeedsAnOption(TestCluster cluster) {
    Instant eventTime = readClock();
    Instant earlierTime = eventTime.minus(Duration.ofDays(10));
    api.score("reused", earlierTime, Map.of("card", "other"));
    api.score("reused", eventTime, Map.of("card", "e"));
    api.score("twice", earlierTime, Map.of("card", "e"));
    api.score("twice", eventTime, Map.of("card", "e"));

    assertThatThrownBy(() -> runAdminCommand(cluster, "erase", "--feature=card=e"))
        .hasMessageContaining("1 of the request ids also have a payment without the value");
    assertThat(api.get("/v1/predictions/twice").get("records")).hasSize(2);

    assertThat(runAdminCommand(cluster, "erase", "--feature=card=e", "--reused-ids=keep"))
        .contains("Erased 1 request id.", "Kept all", "\"reused\"");
    assertThat(api.send("/v1/predictions/twice", null).statusCode()).isEqualTo(404);
    assertThat(api.get("/v1/predictions/reused").get("records")).hasSize(2);

    runAdminCommand(cluster, "erase", "--feature=card=e", "--reused-ids=erase", "--all-matches");
    assertThat(api.send("/v1/predictions/reused", null).statusCode()).isEqualTo(404);
  }

  private void assertBadInputIsRefused(TestCluster cluster) throws IOException {
    Path longId = Files.writeString(directory.resolve("long.txt"), "c1\n" + "x".repeat(129));
    Map.of(
            List.of("erase"), "either --feature or --request-ids",
            List.of("erase", "--feature=card"), "NAME=VALUE",
            List.of("erase", "--feature=crad=c"), "is unknown",
            List.of("erase", "--feature=account=x"), "int64",
            List.of("erase", "--request-ids=" + longId), "line 2",
            List.of(
                    "erase",
                    "--feature=card=c=card",
                    "--output=" + directory.resolve("missing/out")),
                "missing")
        .forEach(
            (arguments, cause) ->
                assertThatThrownBy(() -> runAdminCommand(cluster, arguments.toArray(String[]::new)))
                    .hasMessageContaining(cause));
  }

  /** Also writes erased ids again. */
  private void assertErased(long earlierCut) {
    assertThat(api.getLines("/v1/examples?window=1h&cut=" + earlierCut))
        .extracting(example -> example.get("request_id").asText())
        .containsExactly("c1");
    api.score("unsent", readClock(), Map.of("card", "d=card"));
    api.sendLabels("issuer", List.of(createLabel("a2", readClock(), "fraud", 0)));
    api.flush();
    for (String requestId : List.of("a1", "a2", "b1", "unsent")) {
      assertThat(api.send("/v1/predictions/" + requestId, null).statusCode()).isEqualTo(404);
    }
  }

  /** Returns the count without the payments that read it, any of which may have no value. */
  private long readCardCount(String card) {
    // No payment counts for an earlier one.
    Instant[] eventTime = {readClock()};
    JsonNode[] count = {null};
    waitUntil(
        "the count has a value",
        () -> {
          eventTime[0] = eventTime[0].minusMillis(1);
          String requestId = "probe-" + card.charAt(0) + eventTime[0].toEpochMilli();
          api.score(requestId, eventTime[0], Map.of("card", card));
          api.flush();
          count[0] =
              api.get("/v1/predictions/" + requestId).at("/records/0/derived_features/card_count");
          return count[0].isNumber();
        });
    return count[0].asLong();
  }

  private static String runAdminCommand(TestCluster cluster, String... arguments) {

    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--url=" + String.join(",", cluster.get().getScorerUrls())))
            .toList());
  }

  private Instant readClock() {
    return Instant.parse(api.get("/v1/status").get("now").asText());
  }
}
