package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import labeljoin.cli.common.UsageException;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.server.NodeProcess;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.runtime.HeapPrefaulter;
import labeljoin.server.runtime.HeapSizer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until it is stopped. */
@Command(
    name = "node",
    description =
        "Runs one node in the foreground. SIGTERM stops it once its open requests are answered.")
public final class NodeCommand implements Callable<Integer> {
  /** The systemd unit does not restart a node after it. */
  private static final int REMOVED_EXIT_CODE = 78;

  @Option(
      names = "--identity",
      required = true,
      paramLabel = "DIRECTORY",
      description = "This node's directory from `labeljoin init`. Keep it outside --data-dir.")
  private Path identityDirectory;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description =
          "This node's data. If it is empty or outdated, the node refills it from its peers.")
  private Path dataDirectory;

  @Option(
      names = "--log-dir",
      paramLabel = "DIRECTORY",
      description =
          "An existing directory for the log, on a device of its own. Default: --data-dir.")
  private @Nullable Path logDirectory;

  @Option(
      names = "--state-dir",
      paramLabel = "DIRECTORY",
      description =
          "For the node's position files, so that --identity can be read-only. Keep it outside --data-dir and its snapshots. Default: --identity.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description =
          "The address to listen on, such as 0.0.0.0 in a container. Default: the node's host, which peers and clients use.")
  private @Nullable String bindHost;

  @Option(
      names = "--insecure",
      description = "Allow an address other than loopback for a cluster without TLS.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOutsideData("--identity", identityDirectory);
    if (stateDirectory != null) {
      checkOutsideData("--state-dir", stateDirectory);
    }
    if (bindHost != null && !NodeSpec.isValidHost(bindHost)) {
      throw new UsageException(
          "--bind must be an IP address or a DNS name, without a port, but is \""
              + bindHost
              + "\"");
    }
    IdentityDirectory identity =
        new IdentityDirectory(identityDirectory).locateState(stateDirectory);
    HeapPrefaulter.start();
    HeapSizer.start();
    NodeProcess node;
    try {
      node =
          NodeProcess.start(
              identity,
              dataDirectory,
              logDirectory,
              bindHost,
              insecure,
              reason -> System.exit(reportRefusal(identity, reason)));
    } catch (ServiceException refusal) {
      return reportRefusal(identity, refusal.getMessage());
    }
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  private void checkOutsideData(String option, Path directory) {
    if (Stream.of(dataDirectory, logDirectory)
        .filter(Objects::nonNull)
        .anyMatch(
            parent ->
                directory
                    .toAbsolutePath()
                    .normalize()
                    .startsWith(parent.toAbsolutePath().normalize()))) {
      throw new UsageException(
          option
              + " must be outside --data-dir and --log-dir, so that the node can rejoin after losing its data");
    }
  }

  /** Returns the exit code. */
  private static int reportRefusal(IdentityDirectory identity, String reason) {
    System.err.println("labeljoin: " + reason);
    return identity.isRemoved() ? REMOVED_EXIT_CODE : 1;
  }
}
