package labeljoin.cli.operator;

import java.io.PrintWriter;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import labeljoin.core.join.EntryId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Repairs the join. */
@Command(
    name = "join",
    description = "Repairs the join.",
    subcommands = JoinCommand.QuarantineCommand.class)
public final class JoinCommand {
  @Command(
      name = "quarantine",
      description = {
        "Permanently skips a record or label on which every joiner fails, so that the join and training go on.",
        "The partition's owner keeps its bytes in the directory `quarantine`."
      })
  static final class QuarantineCommand extends OperatorCommand {
    @Parameters(paramLabel = "ENTRY", description = "The entry that `status` names.")
    private String entry;

    @Option(
        names = "--yes",
        description = "Confirm that no read will show this acknowledged entry.")
    private boolean confirmed;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      String id = EntryId.parseId(entry).formatId();
      if (!confirmed) {
        throw new UsageException(
            "nothing was changed; this cannot be undone, so confirm it with --yes");
      }
      client
          .postJson("/v1/admin/quarantine/" + id, Map.of())
          .path("entries")
          .forEach(quarantined -> output.println("Quarantined: " + quarantined.asText()));
    }
  }
}
