package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import labeljoin.adminclient.OperatorClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and changes the aggregates. */
@Command(
    name = "aggregates",
    description = "Lists, adds and retires the aggregates of a running cluster.",
    subcommands = {
      AggregatesCommand.ListAggregates.class,
      AggregatesCommand.ListCopies.class,
      AggregatesCommand.AddAggregate.class,
      AggregatesCommand.RetireAggregate.class
    })
public final class AggregatesCommand {
  private static final String PATH = "/v1/admin/aggregates";

  /** Returns a header, and a row for each item of an array of the status. */
  private static List<List<String>> readRows(
      OperatorClient client, String arrayName, String... fields) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(Stream.of(fields).map(field -> field.toUpperCase(Locale.ROOT)).toList());
    for (JsonNode item : client.getJson("/v1/status?allow_stale=true").path(arrayName)) {
      rows.add(Stream.of(fields).map(field -> item.path(field).asText("-")).toList());
    }
    return rows;
  }

  @Command(name = "list", description = "Lists the aggregates, with their declarations and states.")
  static final class ListAggregates extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      printTable(
          output,
          readRows(
              client,
              "aggregates",
              "name",
              "type",
              "key",
              "function",
              "feature",
              "window",
              "state"));
    }
  }

  @Command(name = "copies", description = "Lists the copies of each slot of keys, with their lag.")
  static final class ListCopies extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      printTable(
          output,
          readRows(client, "aggregate_copies", "slot", "key_share", "node", "state", "lag_cuts"));
    }
  }

  @Command(
      name = "add",
      description = "Adds an aggregate, or restores a retired one. Older records lack it.")
  static final class AddAggregate extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The aggregate's name.")
    private String name;

    @Option(
        names = "--key",
        required = true,
        paramLabel = "KEY",
        description = "merchant_id, or a string or int64 feature.")
    private String key;

    @Option(
        names = "--function",
        required = true,
        paramLabel = "FUNCTION",
        description = "count, sum, mean, max, ratio_to_mean, distinct_count or fraud_count.")
    private String function;

    @Option(
        names = "--feature",
        paramLabel = "FEATURE",
        description = "The function's input. count and fraud_count take none.")
    private @Nullable String feature;

    @Option(
        names = "--window",
        required = true,
        paramLabel = "DURATION",
        description = "At most the retention, such as 30d.")
    private String window;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      Map<String, Object> body =
          new TreeMap<>(Map.of("name", name, "key", key, "function", function, "window", window));
      if (feature != null) {
        body.put("feature", feature);
      }
      client.postJson(PATH, body);
      output.println(
          "Aggregate "
              + name
              + " is added. It is missing until `labeljoin aggregates list` shows it as active.");
    }
  }

  @Command(
      name = "retire",
      description = "Trains a model without an aggregate, and stops computing it once that serves.")
  static final class RetireAggregate extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The aggregate's name.")
    private String name;

    @Option(
        names = "--immediately",
        description = "Drops it at once, although the serving model may read it.")
    private boolean immediately;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      boolean isRetired = FeaturesCommand.requestRetirement(client, PATH, name, immediately);
      output.println(
          "Aggregate "
              + name
              + (isRetired ? " is retired." : " is retiring, until a model without it serves."));
    }
  }
}
