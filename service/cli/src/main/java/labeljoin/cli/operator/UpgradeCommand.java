package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import picocli.CommandLine.Command;

/** Ends a rolling upgrade. */
@Command(
    name = "upgrade",
    description = "Finishes an upgrade for which the nodes were restarted one by one.",
    subcommands = UpgradeCommand.Finalize.class)
public final class UpgradeCommand {
  @Command(
      name = "finalize",
      description =
          "Turns on the formats of the release that every node runs. Earlier releases cannot run afterwards.")
  static final class Finalize extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode reply = client.postJson("/v1/admin/upgrade/finalize", Map.of());
      output.println(
          "The cluster uses protocol version "
              + reply.path("protocol_version")
              + ", the highest that its running nodes support.");
    }
  }
}
