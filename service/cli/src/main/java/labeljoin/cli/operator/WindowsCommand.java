package labeljoin.cli.operator;

import java.io.PrintWriter;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Changes the attribution windows. */
@Command(
    name = "windows",
    description = "Adds a window to a running cluster.",
    subcommands = WindowsCommand.AddWindow.class)
public final class WindowsCommand {
  @Command(
      name = "add",
      description =
          "Adds a window, which has examples for the payments whose event time is after this command.")
  static final class AddWindow extends OperatorCommand {
    @Parameters(
        paramLabel = "DURATION",
        description =
            "Its length and name, such as 3d. It must be shorter than the longest window.")
    private String window;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson("/v1/admin/windows", Map.of("window", window));
      output.println(
          "Window "
              + window
              + " has examples for the payments after this command; `start_time` in `GET /v1/status` is the exact time.");
    }
  }
}
