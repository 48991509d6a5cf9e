package labeljoin.cli.operator;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.ConnectionOptions;
import labeljoin.cli.common.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that calls a running cluster and prints the result. */
public abstract class OperatorCommand implements Callable<Integer> {
  @Mixin protected final ConnectionOptions connection = new ConnectionOptions();

  @Spec private @Nullable CommandSpec spec;

  protected abstract void runCommand(OperatorClient client, PrintWriter output)
      throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    try (OperatorClient client = new OperatorClient(connection.getEndpoints())) {
      runCommand(client, output);
      // Both layers hide a failed write.
      if (output.checkError() || System.out.checkError()) {
        throw new UsageException("the command has run, but its output could not be written");
      }
      return 0;
    } finally {
      output.flush();
    }
  }

  /** Prints {@code rows}, the first of which is the header, in aligned columns. */
  protected static void printTable(PrintWriter output, List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
