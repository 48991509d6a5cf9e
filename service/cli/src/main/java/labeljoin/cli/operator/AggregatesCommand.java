package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.adminclient.OperatorClient;
import picocli.CommandLine.Command;

/** Lists the aggregates. */
@Command(
    name = "aggregates",
    description = "Lists the aggregates of a running cluster.",
    subcommands = AggregatesCommand.ListAggregates.class)
public final class AggregatesCommand {
  @Command(name = "list", description = "Lists the aggregates and their declarations.")
  static final class ListAggregates extends OperatorCommand {
    private static final List<String> FIELDS =
        List.of("name", "type", "key", "function", "feature", "window");

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      List<List<String>> rows = new ArrayList<>();
      rows.add(FIELDS.stream().map(field -> field.toUpperCase(Locale.ROOT)).toList());
      for (JsonNode aggregate : client.getJson("/v1/status?allow_stale=true").path("aggregates")) {
        rows.add(FIELDS.stream().map(field -> aggregate.path(field).asText("-")).toList());
      }
      printTable(output, rows);
    }
  }
}
