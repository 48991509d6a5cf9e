package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import labeljoin.adminclient.OperatorClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and changes the features. */
@Command(
    name = "features",
    description = "Lists, monitors, adds and retires the features of a running cluster.",
    subcommands = {
      FeaturesCommand.ListFeatures.class,
      FeaturesCommand.ShowStatistics.class,
      FeaturesCommand.AddFeature.class,
      FeaturesCommand.RetireFeature.class
    })
public final class FeaturesCommand {
  private static final String PATH = "/v1/admin/features";

  @Command(name = "list", description = "Lists the features, retired ones included.")
  static final class ListFeatures extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      List<List<String>> rows = new ArrayList<>(List.of(List.of("NAME", "TYPE", "STATE")));
      for (JsonNode feature : client.getJson("/v1/status?allow_stale=true").path("features")) {
        rows.add(
            List.of(
                feature.path("name").asText(),
                feature.path("type").asText(),
                (feature.path("retired").asBoolean()
                        ? "retired"
                        : feature.path("retiring").asBoolean() ? "retiring" : "active")
                    + (feature.path("log_only").asBoolean() ? ", log-only" : "")));
      }
      printTable(output, rows);
    }
  }

  @Command(
      name = "stats",
      description = "Prints each feature's missing share, and its drift against the week before.")
  static final class ShowStatistics extends OperatorCommand {
    @Option(
        names = {"--from-time", "--from"},
        paramLabel = "TIME",
        description =
            "The earliest event time, inclusive (RFC 3339). Default: a day before the end.")
    private @Nullable String fromTime;

    @Option(
        names = {"--to-time", "--to"},
        paramLabel = "TIME",
        description = "The latest event time, exclusive. Default: the present.")
    private @Nullable String toTime;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
      if (fromTime != null) {
        query.add("from_time=" + OperatorClient.encodeSegment(fromTime));
      }
      if (toTime != null) {
        query.add("to_time=" + OperatorClient.encodeSegment(toTime));
      }
      JsonNode reply = client.getJson("/v1/feature-statistics" + query);
      List<List<String>> rows = new ArrayList<>(List.of(List.of("NAME", "MISSING_SHARE", "DRIFT")));
      reply
          .path("features")
          .forEachEntry(
              (name, feature) ->
                  rows.add(
                      List.of(
                          name,
                          formatNumber(feature.path("missing_share")),
                          formatNumber(feature.path("drift")))));
      printTable(output, rows);
      output.println(reply.path("payment_count").asLong() + " payments");
    }

    private static String formatNumber(JsonNode value) {
      return value.isNumber() ? String.format(Locale.ROOT, "%.4f", value.asDouble()) : "-";
    }
  }

  @Command(
      name = "add",
      description = "Adds a feature, or restores a retired one. Older records lack it.")
  static final class AddFeature extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The feature's name.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "TYPE",
        description = "float32, float64, int64, bool or string.")
    private String type;

    @Option(names = "--log-only", description = "Logs and exports it, but never trains on it.")
    private boolean logOnly;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson(PATH, Map.of("name", name, "type", type, "log_only", logOnly));
      output.println("Feature " + name + " is active.");
    }
  }

  @Command(
      name = "retire",
      description =
          "Trains a model without a feature, and drops it from new records once that serves.")
  static final class RetireFeature extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The feature's name.")
    private String name;

    @Option(
        names = "--immediately",
        description = "Drops it at once, although the serving model may read it.")
    private boolean immediately;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      output.println(
          requestRetirement(client, PATH, name, immediately)
              ? "Feature " + name + " is retired."
              : "Feature "
                  + name
                  + " is retiring. Keep sending it until `labeljoin features list` shows it as retired.");
    }
  }

  /** Retires {@code name} of the collection at {@code path}, and returns whether that is done. */
  static boolean requestRetirement(
      OperatorClient client, String path, String name, boolean immediately) {
    String target =
        path + "/" + OperatorClient.encodeSegment(name) + "/retire?immediately=" + immediately;
    return client.postJson(target, Map.of()).path("retired").asBoolean();
  }
}
