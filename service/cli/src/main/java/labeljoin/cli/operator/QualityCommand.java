package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import labeljoin.adminclient.OperatorClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** Prints {@code GET /v1/quality}. */
@Command(
    name = "quality",
    description =
        "Estimates precision, recall and calibration with 95%% intervals, corrected for label delay"
            + " and declines.")
public final class QualityCommand extends OperatorCommand {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @Option(
      names = {"--from-time", "--from"},
      paramLabel = "TIME",
      description =
          "The earliest event time, inclusive (RFC 3339). Default: 30 days before the end.")
  private @Nullable String fromTime;

  @Option(
      names = {"--to-time", "--to"},
      paramLabel = "TIME",
      description = "The latest event time, exclusive. Default: the present.")
  private @Nullable String toTime;

  @Option(
      names = "--model",
      paramLabel = "MODEL",
      showDefaultValue = Visibility.NEVER,
      description =
          "`served` (the default), a version or a candidate. Repeat it to compare with the first.")
  private List<String> models = new ArrayList<>();

  @Option(
      names = "--decline-rate",
      paramLabel = "SHARE",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "Repeatable. Default: 0.001, 0.005, 0.01, 0.02 and 0.05.")
  private List<String> declineRates = new ArrayList<>();

  @Option(
      names = "--by",
      paramLabel = "FEATURE",
      description = "Adds the figures of each value of a feature, or of merchant_id.")
  private @Nullable String by;

  @Option(
      names = "--amount-feature",
      paramLabel = "FEATURE",
      description = "Adds the fraud amount that each threshold stops.")
  private @Nullable String amountFeature;

  @Option(names = "--json", description = "Prints the API's reply.")
  private boolean json;

  @Override
  protected void runCommand(OperatorClient client, PrintWriter output) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    addParameter(query, "from_time", fromTime);
    addParameter(query, "to_time", toTime);
    models.forEach(model -> addParameter(query, "model", model));
    declineRates.forEach(rate -> addParameter(query, "decline_rate", rate));
    addParameter(query, "by", by);
    addParameter(query, "amount_feature", amountFeature);
    JsonNode reply = client.getJson("/v1/quality" + query, TIMEOUT);
    if (json) {
      output.println(reply.toPrettyString());
      return;
    }
    output.printf(
        Locale.ROOT,
        "%d payments from %s to %s, with labels up to %s%n",
        reply.path("payment_count").asLong(),
        reply.path("from_time").asText(),
        reply.path("to_time").asText(),
        reply.path("label_time").asText());
    if (reply.path("payment_count").asLong() > 0) {
      printFigures(output, reply);
    }
    for (JsonNode note : reply.path("notes")) {
      output.println();
      output.println(note.path("code").asText() + ": " + note.path("message").asText() + ".");
    }
  }

  private void printFigures(PrintWriter output, JsonNode reply) {
    output.printf(
        Locale.ROOT,
        "Fraud rate %s, from %d reported frauds; unmeasured share %s%n%n",
        formatEstimate(reply.path("fraud_rate")),
        reply.path("reported_fraud_count").asLong(),
        formatNumber(reply.path("unmeasured_share")));
    printModels(output, reply.path("models"));
    output.println();
    printThresholds(output, List.of(reply));
    if (by != null) {
      List<JsonNode> segments = reply.path("segments").valueStream().toList();
      output.println();
      printSegments(output, segments);
      if (!declineRates.isEmpty()) {
        output.println();
        printThresholds(output, segments);
      }
    }
  }

  /** Prints the best log loss first, and then each model's paired difference from the first. */
  private static void printModels(PrintWriter output, JsonNode models) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("MODEL", "AVERAGE_PRECISION", "LOG_LOSS", "OBSERVED_OVER_EXPECTED"));
    models
        .valueStream()
        .sorted(Comparator.comparingDouble(model -> model.at("/log_loss/estimate").asDouble()))
        .forEach(
            model ->
                rows.add(
                    List.of(
                        model.path("model").asText(),
                        formatEstimate(model.path("average_precision")),
                        formatEstimate(model.path("log_loss")),
                        formatEstimate(model.path("observed_over_expected")))));
    printTable(output, rows);
    for (JsonNode model : models) {
      if (model.path("log_loss_gain").isObject()) {
        output.printf(
            Locale.ROOT,
            "Model %s against %s: average precision %s; log loss %s%n",
            model.path("model").asText(),
            models.at("/0/model").asText(),
            describeGain(model.path("average_precision_gain")),
            describeGain(model.path("log_loss_gain")));
      }
    }
  }

  private static void printSegments(PrintWriter output, List<JsonNode> segments) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "SEGMENT",
            "PAYMENTS",
            "FRAUD_RATE",
            "MODEL",
            "AVERAGE_PRECISION",
            "OBSERVED_OVER_EXPECTED"));
    for (JsonNode segment : segments) {
      for (JsonNode model : segment.path("models")) {
        rows.add(
            List.of(
                formatSegment(segment),
                segment.path("payment_count").asText(),
                formatEstimate(segment.path("fraud_rate")),
                model.path("model").asText(),
                formatEstimate(model.path("average_precision")),
                formatEstimate(model.path("observed_over_expected"))));
      }
    }
    printTable(output, rows);
  }

  /** Prints the thresholds of the whole period, or of segments. */
  private void printThresholds(PrintWriter output, List<JsonNode> groups) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "SEGMENT",
            "DECLINE_RATE",
            "MODEL",
            "THRESHOLD",
            "DECLINED_SHARE",
            "PRECISION",
            "RECALL",
            "FRAUD_AMOUNT"));
    for (JsonNode group : groups) {
      for (int index = 0; index < group.at("/models/0/thresholds").size(); index++) {
        for (JsonNode model : group.path("models")) {
          JsonNode figures = model.path("thresholds").path(index);
          rows.add(
              List.of(
                  formatSegment(group),
                  formatNumber(figures.path("decline_rate")),
                  model.path("model").asText(),
                  figures.path("threshold").asText(),
                  formatNumber(figures.path("declined_share")),
                  formatEstimate(figures.path("precision")),
                  formatEstimate(figures.path("recall")),
                  formatEstimate(figures.path("fraud_amount"))));
        }
      }
    }
    int startColumn = groups.stream().allMatch(group -> group.has("value")) ? 0 : 1;
    int endColumn = rows.getFirst().size() - (amountFeature == null ? 1 : 0);
    printTable(output, rows.stream().map(row -> row.subList(startColumn, endColumn)).toList());
  }

  private static void addParameter(StringJoiner query, String name, @Nullable String value) {
    if (value != null) {
      query.add(name + "=" + OperatorClient.encodeSegment(value));
    }
  }

  /** Returns the value as JSON, which escapes a payment's control characters. */
  private static String formatSegment(JsonNode segment) {
    return segment.path("value").isNull() ? "missing" : segment.path("value").toString();
  }

  private static String describeGain(JsonNode gain) {
    String verdict =
        gain.path("low").asDouble() > 0
            ? "is better"
            : gain.path("high").asDouble() < 0 ? "is worse" : "is not clearly different";
    return verdict + ", gain " + formatEstimate(gain);
  }

  private static String formatEstimate(JsonNode estimate) {
    return estimate.isObject()
        ? "%s [%s, %s]"
            .formatted(
                formatNumber(estimate.path("estimate")),
                formatNumber(estimate.path("low")),
                formatNumber(estimate.path("high")))
        : "-";
  }

  private static String formatNumber(JsonNode value) {
    return value.isNumber()
        ? BigDecimal.valueOf(value.asDouble())
            .round(new MathContext(3))
            .stripTrailingZeros()
            .toPlainString()
        : "-";
  }
}
