package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.adminclient.OperatorClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Prints {@code /v1/predictions/{request_id}/explanation}. */
@Command(name = "explain", description = "Prints what each feature added to a logged score.")
public final class ExplainCommand extends OperatorCommand {
  @Parameters(paramLabel = "REQUEST_ID", description = "The payment's request_id.")
  private String requestId;

  @Override
  protected void runCommand(OperatorClient client, PrintWriter output) {
    JsonNode reply =
        client.getJson(
            "/v1/predictions/" + OperatorClient.encodeSegment(requestId) + "/explanation");
    output.printf(
        "Version %s scored it %s. The score's log-odds are the sum of:%n",
        reply.path("model_version"), reply.path("score"));
    List<List<String>> rows = new ArrayList<>(List.of(List.of("FEATURE", "LOG-ODDS")));
    rows.add(formatRow("(base)", reply.path("base_logit")));
    reply.path("contributions").forEachEntry((name, value) -> rows.add(formatRow(name, value)));
    printTable(output, rows);
  }

  private static List<String> formatRow(String name, JsonNode logOdds) {
    return List.of(name, String.format(Locale.ROOT, "%+.3f", logOdds.asDouble()));
  }
}
