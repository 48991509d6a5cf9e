package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The operator's commands on the cluster clock. */
@Command(
    name = "clock",
    description = "Manages the cluster clock.",
    subcommands = ClockCommand.Confirm.class)
public final class ClockCommand {
  @Command(
      name = "confirm",
      description = {
        "Lets the cluster clock follow a forward step of the machines' clocks, as after every machine was off for over 10 minutes.",
        "If their time is wrong, correct it instead."
      })
  static final class Confirm extends OperatorCommand {
    @Option(
        names = "--yes",
        description = "Confirm that data which has expired by this time is deleted.")
    private boolean confirmed;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode status = client.getJson("/v1/status");
      status.path("wait_reasons").forEach(reason -> output.println("Waiting: " + reason.asText()));
      if (!confirmed) {
        throw new UsageException(
            "nothing was changed; the cluster clock cannot go back, so check the machines' time, and confirm it with --yes");
      }
      client.postJson("/v1/admin/clock/confirm", Map.of());
      output.println("The cluster clock now follows the machines' clocks.");
    }
  }
}
