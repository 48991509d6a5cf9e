package labeljoin.cli.operator;

import java.io.PrintWriter;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Changes the retention. */
@Command(
    name = "retention",
    description = "Changes how long a running cluster keeps predictions.",
    subcommands = RetentionCommand.SetRetention.class)
public final class RetentionCommand {
  @Command(
      name = "set",
      description =
          "Sets the retention. A shorter one deletes the older data, and a longer one restores none.")
  static final class SetRetention extends OperatorCommand {
    @Parameters(
        paramLabel = "DURATION",
        description = "Such as 365d. At least the longest window, and that of every aggregate.")
    private String retention;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson("/v1/admin/retention", Map.of("retention", retention));
      output.println("The retention is " + retention + ".");
    }
  }
}
