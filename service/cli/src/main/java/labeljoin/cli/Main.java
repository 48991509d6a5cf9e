package labeljoin.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import labeljoin.adminclient.ClusterException;
import labeljoin.cli.cluster.CertificatesCommand;
import labeljoin.cli.cluster.ClusterCommand;
import labeljoin.cli.cluster.InitCommand;
import labeljoin.cli.cluster.NodeCommand;
import labeljoin.cli.cluster.RecoverCopyCommand;
import labeljoin.cli.cluster.RestoreCommand;
import labeljoin.cli.common.UsageException;
import labeljoin.cli.connector.AliasesCommand;
import labeljoin.cli.connector.ExamplesCommand;
import labeljoin.cli.connector.LabelsCommand;
import labeljoin.cli.connector.PaymentsCommand;
import labeljoin.cli.operator.AggregatesCommand;
import labeljoin.cli.operator.BackupCommand;
import labeljoin.cli.operator.ClockCommand;
import labeljoin.cli.operator.ColdStorageCommand;
import labeljoin.cli.operator.DeclareDataLostCommand;
import labeljoin.cli.operator.EraseCommand;
import labeljoin.cli.operator.ExplainCommand;
import labeljoin.cli.operator.FeaturesCommand;
import labeljoin.cli.operator.JoinCommand;
import labeljoin.cli.operator.ModelsCommand;
import labeljoin.cli.operator.NodesCommand;
import labeljoin.cli.operator.PolicyCommand;
import labeljoin.cli.operator.QualityCommand;
import labeljoin.cli.operator.RetentionCommand;
import labeljoin.cli.operator.SourcesCommand;
import labeljoin.cli.operator.StatusCommand;
import labeljoin.cli.operator.TokensCommand;
import labeljoin.cli.operator.UpgradeCommand;
import labeljoin.cli.operator.WindowsCommand;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.table.TableException;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code labeljoin} command. */
@Command(
    name = "labeljoin",
    description = "Scores payments, joins them to delayed labels and retrains.",
    version = "labeljoin 0.4.1",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    showDefaultValues = true)
public final class Main {
  public static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ClusterCommand.class,
          InitCommand.class,
          NodeCommand.class,
          StatusCommand.class,
          NodesCommand.class,
          CertificatesCommand.class,
          UpgradeCommand.class,
          FeaturesCommand.class,
          AggregatesCommand.class,
          SourcesCommand.class,
          WindowsCommand.class,
          RetentionCommand.class,
          EraseCommand.class,
          TokensCommand.class,
          ModelsCommand.class,
          QualityCommand.class,
          ExplainCommand.class,
          PolicyCommand.class,
          ClockCommand.class,
          ColdStorageCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          RecoverCopyCommand.class,
          DeclareDataLostCommand.class,
          JoinCommand.class,
          PaymentsCommand.class,
          LabelsCommand.class,
          AliasesCommand.class,
          ExamplesCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    runAndExit(SUBCOMMANDS, arguments);
  }

  /** Builds the model of the named subcommand alone, since all of them would delay the start. */
  public static void runAndExit(List<Class<?>> subcommands, String[] arguments) {
    String encoding = System.getProperty("native.encoding");
    if (!"UTF-8".equals(encoding) && String.join("", arguments).indexOf('\ufffd') >= 0) {
      System.err.println(
          "labeljoin: an argument is not in the locale's encoding, "
              + encoding
              + "; set LC_ALL=C.UTF-8");
      System.exit(1);
    }
    String name = arguments.length == 0 ? "" : arguments[0];
    List<Class<?>> named =
        subcommands.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    try {
      System.exit(createCommandLine(named.isEmpty() ? subcommands : named).execute(arguments));
    } catch (OutOfMemoryError e) {
      System.err.println("labeljoin: " + describeFailure(e));
      System.exit(1);
    }
  }

  public static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new Main());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  private static int reportFailure(
      Exception exception, CommandLine command, CommandLine.ParseResult result) throws Exception {
    String message = describeFailure(ServiceException.unwrap(exception));
    if (message == null) {
      throw exception;
    }
    command.getErr().println("labeljoin: " + message);
    return 1;
  }

  /** Returns null for an unexpected failure, which is printed with its stack trace. */
  private static @Nullable String describeFailure(Throwable failure) {
    return switch (failure) {
      case UsageException _,
          ServiceException _,
          ClusterException _,
          ConnectorException _,
          TableException _,
          LabeljoinException _ ->
          failure.getMessage();
      case UncheckedIOException unchecked ->
          describeFailure(Objects.requireNonNull(unchecked.getCause()));
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      case FileAlreadyExistsException existing -> existing.getFile() + " already exists";
      case IOException _ -> failure.toString();
      case OutOfMemoryError _ ->
          "out of memory (" + failure.getMessage() + "); use a smaller input, or a larger heap";
      default -> null;
    };
  }
}
