package labeljoin.cli;

import java.util.List;
import labeljoin.cli.common.UsageException;
import labeljoin.testkit.CommandOutput;

/** Runs the {@code labeljoin} command in the test's process. */
public final class CommandRunner {
  private CommandRunner() {}

  /**
   * Returns the command's standard output. If the command prints an error message, throws that as a
   * {@link UsageException}. A stack trace or any other failure fails the test.
   */
  public static String runCommand(List<String> arguments) {
    return CommandOutput.capture(
            errors ->
                Main.createCommandLine(Main.SUBCOMMANDS)
                    .setErr(errors)
                    .execute(arguments.toArray(String[]::new)))
        .getText(UsageException::new);
  }
}
