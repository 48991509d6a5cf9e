package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Discards the data that has no reachable copy. */
@Command(
    name = "declare-data-lost",
    description = {
      "Permanently discards the data whose copies are all unreachable, so that the join and training go on.",
      "Use it only if the disks that `status` waits for will never come back."
    })
public final class DeclareDataLostCommand extends OperatorCommand {
  @Option(
      names = "--yes",
      description = "Confirm that acknowledged predictions and labels may be lost.")
  private boolean confirmed;

  @Override
  protected void runCommand(OperatorClient client, PrintWriter output) {
    if (!confirmed) {
      client
          .getJson("/v1/status?allow_stale=true")
          .path("wait_reasons")
          .forEach(reason -> output.println("Waiting: " + reason.asText()));
      throw new UsageException(
          "nothing was changed; this cannot be undone, so confirm it with --yes");
    }
    JsonNode losses = client.postJson("/v1/admin/data-loss", Map.of()).path("losses");
    losses.forEach(loss -> output.println("Lost: " + loss.asText()));
    if (losses.isEmpty()) {
      output.println("No data had to be given up.");
    }
  }
}
