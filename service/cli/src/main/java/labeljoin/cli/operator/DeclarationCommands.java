package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.adminclient.OperatorClient;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code sources} that tell training what the labels cannot show. */
final class DeclarationCommands {
  private DeclarationCommands() {}

  private static void printDeclarations(PrintWriter output, JsonNode reply) {
    List<List<String>> rows = new ArrayList<>(List.of(List.of("SOURCE", "DECLARATION", "VALUES")));
    for (String kind : List.of("calendars", "coverages")) {
      reply
          .path(kind)
          .forEachEntry(
              (source, lists) ->
                  lists.forEachEntry(
                      (name, values) ->
                          rows.add(
                              List.of(
                                  source,
                                  name,
                                  String.join(
                                      ",", values.valueStream().map(JsonNode::asText).toList())))));
    }
    OperatorCommand.printTable(output, rows);
  }

  /** Replaces one declaration of a source. */
  abstract static class Declare extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The source's name.")
    private String name;

    @Option(names = "--clear", description = "Removes the declaration.")
    private boolean clear;

    /** Each of {@code values} is that of the option in {@code names}, or null. */
    void sendDeclaration(
        OperatorClient client,
        PrintWriter output,
        String kind,
        List<String> names,
        List<@Nullable List<String>> values) {
      Map<String, List<String>> body = new TreeMap<>();
      for (int index = 0; index < names.size(); index++) {
        if (values.get(index) != null) {
          body.put(names.get(index), values.get(index));
        }
      }
      if (body.isEmpty() != clear) {
        throw ServiceException.invalid(
            "give either --" + String.join(" or --", names) + ", or --clear");
      }
      printDeclarations(
          output,
          client.postJson(
              "/v1/admin/sources/" + OperatorClient.encodeSegment(name) + "/" + kind, body));
    }
  }

  @Command(
      name = "calendar",
      description =
          "Declares the UTC days on which a source reports. It replaces the source's calendar.")
  static final class DeclareCalendar extends Declare {
    @Option(
        names = "--weekdays",
        split = ",",
        paramLabel = "DAY",
        description = "Such as mon,tue,wed,thu,fri. Default: every day.")
    private @Nullable List<String> weekdays;

    @Option(
        names = "--holidays",
        split = ",",
        paramLabel = "DATE",
        description = "Further days without reports, such as 2026-12-25.")
    private @Nullable List<String> holidays;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      sendDeclaration(
          client,
          output,
          "calendar",
          List.of("weekdays", "holidays"),
          Arrays.asList(weekdays, holidays));
    }
  }

  @Command(
      name = "coverage",
      description =
          "Declares the merchants whose fraud a source reports. It replaces the source's coverage.")
  static final class DeclareCoverage extends Declare {
    @Option(
        names = "--only",
        split = ",",
        paramLabel = "MERCHANT_ID",
        description = "It reports only these merchants.")
    private @Nullable List<String> only;

    @Option(
        names = "--except",
        split = ",",
        paramLabel = "MERCHANT_ID",
        description = "It reports all but these.")
    private @Nullable List<String> except;

    @Option(names = "--all", description = "It reports every merchant, new ones included.")
    private boolean all;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      if (all && (only != null || except != null)) {
        throw ServiceException.invalid("--all excludes --only and --except");
      }
      sendDeclaration(
          client,
          output,
          "coverage",
          List.of("only", "except"),
          Arrays.asList(only, all ? List.of() : except));
    }
  }

  @Command(name = "declarations", description = "Lists the declared calendars and coverage.")
  static final class ListDeclarations extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      printDeclarations(output, client.getJson("/v1/admin/declarations"));
    }
  }
}
