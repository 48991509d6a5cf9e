package labeljoin.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import labeljoin.cli.Main;
import labeljoin.cli.TestCluster;
import labeljoin.cli.common.UsageException;
import labeljoin.cli.tools.ToolsMain;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.testkit.CommandOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each command that sends traffic, briefly, against real processes. */
class LoadCommandsTest {
  private static final String SMALL_NODES =
      " --node-option=-Xmx512m --node-option=-XX:ActiveProcessorCount=2"
          + " --node-option=-XX:TieredStopAtLevel=1 --node-option=-Dlabeljoin.warmup=false";

  @TempDir private Path directory;

  private static String runCommand(String command, String arguments) {
    return runCommand(List.of((command + " " + arguments).split(" ", -1)));
  }

  /** Returns the standard output, or throws the error message as a {@link UsageException}. */
  private static String runCommand(List<String> arguments) {
    CommandOutput output =
        CommandOutput.capture(
            errors ->
                Main.createCommandLine(ToolsMain.SUBCOMMANDS)
                    .setErr(errors)
                    .execute(arguments.toArray(String[]::new)));
    return output.getText(UsageException::new);
  }

  @Test
  void chaosRunPassesItsAudit() throws Exception {
    assertThat(runCommand("chaos", "--seconds 20 --rate 200 --seed 1" + SMALL_NODES))
        .startsWith("Audit passed")
        .contains("one example per window", "manifest counts", "rescoring")
        .containsPattern("\\d{4} over HTTP, \\d{4} over gRPC");
  }

  @Test
  void benchEndsWithItsFiguresAsJson() throws Exception {
    String output =
        runCommand(
            "bench",
            "--rate 300 --seconds 3 --pending 18000 --warmup-seconds 2 --consumer --seed 1"
                + SMALL_NODES);
    JsonNode figures = new ObjectMapper().readTree(output.lines().toList().getLast());
    assertThat(figures.required("audit_passed").asBoolean()).isTrue();
    assertThat(figures.required("pending_count").asLong()).isBetween(17_999L, 18_001L);
    assertThat(figures.required("cpu_micros_per_authorization").asDouble()).isPositive();
    assertThat(figures.required("audited_example_count").asLong()).isGreaterThan(18_000);
    assertThat(figures.required("p99_ms_by_second")).hasSize(3);
  }

  @Test
  void benchAttributesEveryLateRequestOfGatewaysWhileNodeIsKilled() throws Exception {
    String output =
        runCommand(
            "bench",
            "--rate 300 --seconds 3 --pending 18000 --warmup-seconds 2 --seed 1 --fault kill"
                + " --protocol grpc-unary --connections 6"
                + SMALL_NODES);
    JsonNode figures = new ObjectMapper().readTree(output.lines().toList().getLast());
    assertThat(figures.required("audit_passed").asBoolean()).isTrue();
    assertThat(
            figures
                .required("late_seconds")
                .valueStream()
                .mapToLong(second -> second.required("over_25_ms_count").asLong())
                .sum())
        .isEqualTo(figures.required("over_25_ms_count").asLong());
  }

  @Test
  void benchAuditsTheAggregatesOfTheNetworkWorkload() throws Exception {
    String output =
        runCommand(
            "bench",
            "--workload network --cards 200 --rate 100 --seconds 4 --warmup-seconds 2 --seed 1"
                + " --connections 6 --node-option=-Dlabeljoin.aggregates.deadlineMillis=3000"
                + SMALL_NODES);
    JsonNode figures = new ObjectMapper().readTree(output.lines().toList().getLast());
    assertThat(figures.required("audit_passed").asBoolean()).isTrue();
    assertThat(figures.required("live_count").asLong()).isEqualTo(4 * 200 + 6 * 100);
    assertThat(figures.required("audited_aggregate_count").asLong()).isPositive();
    assertThat(figures.required("on_time_share").asDouble())
        .isLessThanOrEqualTo(1 - figures.required("over_25_ms_count").asLong() / 400.0 + 0.01);
  }

  @Test
  void benchPrintsItsConfigurationWithoutCallingTheClusterAtUrl() {
    String url = "http://127.0.0.1:" + LoopbackPorts.reserveBasePort(1);
    assertThat(runCommand("bench", "--print-config --url " + url)).contains("label_sources:");
  }

  @Test
  void replayLearnsFromEarlierBatchesOnly() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder table = new StringBuilder("Time;Amount;Fraud\r\n");
    for (int row = 0; row < 6000; row++) {
      int amount = random.nextInt(100);
      table.append(row * 60 + ";" + amount + ",5;" + (amount >= 95 ? 1 : 0) + "\r\n");
    }
    Path input = Files.writeString(directory.resolve("payments.csv"), table);
    Path scores = directory.resolve("scores.csv");
    String output =
        runCommand(
            "replay",
            input
                + " --time-column time --label-column fraud --label-delay 1h --batch 1d --from 1970-01-04 --output "
                + scores
                + SMALL_NODES);
    Matcher quality = Pattern.compile("1,680 rows, \\d+ fraud: ROC AUC ([0-9.]+)").matcher(output);
    assertThat(quality.find()).as(output).isTrue();
    assertThat(Double.parseDouble(quality.group(1))).isGreaterThan(0.95);
    List<String> lines = Files.readAllLines(scores);
    assertThat(lines).hasSize(6001);
    assertThat(lines.subList(1, 1441)).allMatch(line -> line.endsWith(",0"));
  }

  @Test
  void aSecondReplayOnOneClusterReportsNoQuality() throws Exception {
    StringBuilder table = new StringBuilder("time,amount,fraud\n");
    for (int row = 0; row < 100; row++) {
      table.append(row * 60 + "," + row + "," + (row % 10 == 0 ? 1 : 0) + "\n");
    }
    String arguments =
        Files.writeString(directory.resolve("payments.csv"), table)
            + " --time-column time --label-column fraud --label-delay 1h --batch 1d";
    try (TestCluster cluster =
        TestCluster.start(runCommand("replay", arguments + " --print-config"), 3)) {
      arguments += " --url " + String.join(",", cluster.get().getScorerUrls());

      assertThat(runCommand("replay", arguments)).contains("ROC AUC").doesNotContain("too high");
      assertThat(runCommand("replay", arguments))
          .contains("the quality is unknown")
          .doesNotContain("ROC AUC");
    }
  }

  @Test
  void replayNeitherTrainsOnNorMeasuresDeclinedPayments() throws Exception {
    StringBuilder table = new StringBuilder("time,country,outcome\n");
    for (int row = 0; row < 12_000; row++) {
      String cells = row % 20 == 0 ? "XX,fraud" : row % 4 == 0 ? "XX,declined" : "DE,legit";
      table.append(row * 30 + "," + cells + "\n");
    }
    Path input = Files.writeString(directory.resolve("declines.csv"), table);
    Path scores = directory.resolve("scores.csv");
    String output =
        runCommand(
            "replay",
            input
                + " --time-column time --label-column outcome --label-delay 1h --batch 1d --output "
                + scores
                + SMALL_NODES);
    List<String> lines = Files.readAllLines(scores);
    double meanScore =
        IntStream.range(2900, 3000)
            .mapToDouble(index -> Double.parseDouble(lines.get(4 * index + 1).split(",", -1)[3]))
            .average()
            .orElseThrow();
    // As legitimate payments, the declined ones would give their country a rate of 0.2.
    assertThat(meanScore).isGreaterThan(0.5);
    assertThat(lines.get(5)).contains(",declined,");
    assertThat(output).contains("9,600 rows, 600 fraud");
  }

  @Test
  void replayNamesBadRowsBeforeItStartsCluster() throws IOException {
    Path input =
        Files.writeString(
            directory.resolve("bad.csv"), "id,time,x,fraud\na,2026-01-01,1,0\na,2026-01-02,2,1\n");
    assertThatThrownBy(
            () ->
                runCommand(
                    "replay",
                    input
                        + " --id-column id --time-column time --label-column fraud --label-delay 1d"))
        .isInstanceOf(UsageException.class)
        .hasMessageEndingWith("line 3, column id: \"a\" is also the id on line 2");
  }

  @Test
  void replayRefusesDatesThatAreCloserWithTheirYearsFirst() throws IOException {
    Path input = directory.resolve("order.csv");
    String arguments =
        input + " --time-column time --label-column fraud --label-delay 1d --print-config";
    Files.writeString(input, "time,x,fraud\n26/03/14,1,0\n26/03/15,2,1\n");
    assertThatThrownBy(() -> runCommand("replay", arguments)).hasMessageContaining("--time-format");
    assertThat(runCommand("replay", arguments + " --time-format ymd")).contains("2026-03-");
    Files.writeString(input, "time,x,fraud\n14/03/26,1,0\n15/03/26,2,1\n");
    assertThat(runCommand("replay", arguments)).contains("2026-03-");
  }

  @Test
  void printConfigFailsIfItsOutputIsNotWritten() throws IOException {
    Path input =
        Files.writeString(
            directory.resolve("unwritten.csv"), "time,x,fraud\n2026-01-01,0.5,0\n2026-01-02,1,1\n");
    for (String command :
        List.of(
            "bench",
            "chaos",
            "replay " + input + " --time-column time --label-column fraud --label-delay 1d")) {
      CommandOutput output =
          CommandOutput.capture(
              errors -> {
                // This is the captured stream.
                System.out.close();
                return Main.createCommandLine(ToolsMain.SUBCOMMANDS)
                    .setErr(errors)
                    .execute((command + " --print-config").split(" ", -1));
              });
      assertThat(output.errors()).as(command).contains("could not be written");
      assertThat(output.exitCode()).isEqualTo(1);
    }
  }

  @Test
  void replayOfLabelDatesHasAWindowThatTheyEnter() throws IOException {
    Path input =
        Files.writeString(
            directory.resolve("dates.csv"),
            "time,x,fraud,reported\n2026-01-01 09:00,1,0,\n2026-01-02 09:00,2,1,2026-01-02\n");
    assertThat(
            runCommand(
                "replay",
                input
                    + " --time-column time --label-column fraud --label-time-column reported --print-config"))
        .contains("1441m");
  }

  @Test
  void replayInfersTypesThatKeepCodesDistinct() throws IOException {
    Path input =
        Files.writeString(
            directory.resolve("codes.csv"),
            "time,bin,ip,x,X,fraud\n2026-01-01,41111111,192.168.100.200,0.5,a,0\n2026-01-02,41111112,10.0.0.1,1,b,1\n");
    assertThat(
            runCommand(
                "replay",
                input + " --time-column time --label-column fraud --label-delay 1d --print-config"))
        .containsPattern("(?s)bin.*int64.*ip.*string.*x.*float32.*X.*string");
  }
}
