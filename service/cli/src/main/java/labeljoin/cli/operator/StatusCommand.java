package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import labeljoin.adminclient.OperatorClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints {@code /v1/status} for a person. */
@Command(
    name = "status",
    description = "Shows a running cluster's progress, and what it waits for.")
public final class StatusCommand extends OperatorCommand {
  @Option(names = "--json", description = "Print the reply of /v1/status instead.")
  private boolean json;

  @Override
  protected void runCommand(OperatorClient client, PrintWriter output) {
    JsonNode status = client.getJson("/v1/status?allow_stale=true");
    if (json) {
      output.println(status.toPrettyString());
      return;
    }
    printStages(output, status);
    output.println();
    printSummary(output, status);
    output.println();
    printWindows(output, status);
    output.println();
    printSources(output, status);
    output.println();
    status.path("wait_reasons").forEach(reason -> output.println("Waiting: " + reason.asText()));
    status
        .path("training_warnings")
        .forEach(warning -> output.println("Warning: " + warning.asText()));
    status
        .path("training_suggestions")
        .forEach(text -> output.println("Suggestion: " + text.asText()));
    JsonNode nowcast = status.path("fraud_rate_nowcast");
    if (nowcast.isObject()) {
      output.printf(
          Locale.ROOT,
          "By the labels, %.3g%% of approved payments are fraud (%.3g%% to %.3g%%); %.0f%% of that rests on training.delay_prior.%n",
          100 * nowcast.path("estimate").asDouble(),
          100 * nowcast.path("low").asDouble(),
          100 * nowcast.path("high").asDouble(),
          100 * nowcast.path("prior_share").asDouble());
    }
    if (status.hasNonNull("refusal_reason")) {
      output.println("No new model: " + status.path("refusal_reason").asText());
    }
  }

  private static void printStages(PrintWriter output, JsonNode status) {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("STAGE", "STATE", "DETAIL")));
    status
        .path("stages")
        .forEachEntry(
            (name, stage) ->
                rows.add(
                    List.of(name, stage.path("state").asText(), stage.path("detail").asText())));
    printTable(output, rows);
  }

  private static void printSummary(PrintWriter output, JsonNode status) {
    long upCount =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("state").asText().equals("up"))
            .count();
    String staleNote =
        status.path("stale").asBoolean() ? " (last known: no controller answers)" : "";
    printTable(
        output,
        List.of(
            List.of("Cluster time", status.path("now").asText()),
            List.of("Joined cut", status.path("cut").asText("none") + staleNote),
            List.of(
                "Model version",
                status.path("model_version").asText()
                    + (status.hasNonNull("pinned_version") ? " (pinned)" : "")),
            List.of("Trainer", status.path("trainer_node").asText("none")),
            List.of("Recent mean score", formatPercent(status.path("predicted_fraud_rate"), 3)),
            List.of("Pending predictions", status.path("pending_count").asText()),
            List.of("Held labels", status.path("held_label_count").asText()),
            List.of("Nodes up", upCount + " of " + status.path("nodes").size()),
            List.of("Under-replicated", status.path("under_replicated_count").asText())));
  }

  private static void printWindows(PrintWriter output, JsonNode status) {
    List<List<String>> rows =
        new ArrayList<>(List.of(List.of("WINDOW", "FRONTIER", "COMPLETENESS")));
    status
        .path("windows")
        .forEachEntry(
            (name, window) ->
                rows.add(
                    List.of(
                        name,
                        window.path("frontier").asText("none"),
                        String.format(
                            Locale.ROOT, "%.4f", window.path("completeness").asDouble()))));
    printTable(output, rows);
  }

  private static void printSources(PrintWriter output, JsonNode status) {
    List<List<String>> rows =
        new ArrayList<>(
            List.of(List.of("SOURCE", "SLOWEST PARTITION", "WATERMARK", "LABELS MATCHED")));
    status
        .path("sources")
        .forEachEntry(
            (name, source) -> {
              JsonNode watermarks =
                  source.path(source.has("own_watermarks") ? "own_watermarks" : "watermarks");
              int slowest =
                  IntStream.range(0, watermarks.size())
                      .boxed()
                      .min(
                          Comparator.comparing(
                              partition -> parseWatermark(watermarks.path(partition))))
                      .orElse(0);
              rows.add(
                  List.of(
                      name,
                      Integer.toString(slowest),
                      watermarks.path(slowest).asText("none"),
                      formatPercent(status.path("match_rates").path(name), 0)));
            });
    printTable(output, rows);
  }

  private static String formatPercent(JsonNode share, int decimalCount) {
    return share.isNumber()
        ? String.format(Locale.ROOT, "%." + decimalCount + "f%%", 100 * share.asDouble())
        : "unknown";
  }

  private static Instant parseWatermark(JsonNode watermark) {
    return watermark.isTextual() ? Instant.parse(watermark.asText()) : Instant.MIN;
  }
}
