package labeljoin.cli.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import labeljoin.adminclient.Endpoints;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.common.UsageException;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.workload.client.HttpCluster;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * A local cluster that lasts for one command. Its nodes are killed when the command ends, by a
 * signal too. Its directory is deleted unless the command failed, or the user named it.
 */
final class TemporaryCluster implements AutoCloseable {
  /** Where and how the cluster runs. */
  static final class Options {
    @Option(
        names = "--data-dir",
        paramLabel = "DIRECTORY",
        description = "A new directory for the cluster, which is kept. Default: a temporary one.")
    @Nullable Path directory;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "The first of 10 ports per node. Default: free ports.")
    @Nullable Integer basePort;

    @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes to start.")
    int nodeCount = 3;

    @Option(names = "--tls", description = "Start the cluster with TLS and tokens.")
    boolean usesTls;

    @Option(
        names = "--node-option",
        paramLabel = "OPTION",
        description = "A JVM option of each node. Repeatable.")
    @Nullable List<String> javaOptions;

    /**
     * On a machine with few cores, turns off the optimizing compiler and warm-up, which cost a
     * short run at a low rate more than they gain. Options that the user gave take priority.
     */
    void tuneForLowRate() {
      if (javaOptions == null && Runtime.getRuntime().availableProcessors() < 2 * nodeCount) {
        javaOptions = List.of("-XX:TieredStopAtLevel=1", "-Dlabeljoin.warmup=false");
      }
    }
  }

  private final Options options;
  private final Path directory;
  private final LocalCluster cluster;
  private final Thread shutdownHook = new Thread(this::cleanUp);
  private final Map<String, Long> pidsByNode = new ConcurrentHashMap<>();
  private volatile boolean keepsDirectory;

  TemporaryCluster(Options options, String configYaml) throws IOException, InterruptedException {
    this.options = options;
    directory =
        options.directory == null ? Files.createTempDirectory("labeljoin-") : options.directory;
    keepsDirectory = options.directory != null;
    if (LocalCluster.exists(directory)) {
      throw new UsageException("--data-dir " + directory + " already holds a cluster");
    }
    int basePort =
        options.basePort == null
            ? LoopbackPorts.reserveBasePort(options.nodeCount)
            : options.basePort;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    cluster =
        LocalCluster.create(
            directory,
            new LocalCluster.Settings(
                configYaml,
                options.nodeCount,
                basePort,
                options.usesTls,
                Objects.requireNonNullElse(options.javaOptions, List.of())));
  }

  LocalCluster get() {
    return cluster;
  }

  HttpCluster connect() throws IOException {
    List<URI> urls = cluster.getScorerUrls().stream().map(URI::create).toList();
    ClusterDirectory files = cluster.getDirectory();
    return new HttpCluster(
        options.usesTls
            ? new Endpoints(
                urls,
                Files.readString(files.getTokenFile("admin")).strip(),
                files.getAuthorityCertificate())
            : new Endpoints(urls, null, null));
  }

  /** Records the pid of a node that another process has started. */
  void setPid(String nodeId, long pid) {
    pidsByNode.put(nodeId, pid);
  }

  List<ProcessHandle> listProcesses() {
    return cluster.getNodes().stream()
        .flatMap(node -> ProcessHandle.of(pidsByNode.getOrDefault(node.id(), node.pid())).stream())
        .toList();
  }

  /** Runs {@code command}, and keeps the nodes' logs unless it returns the exit code 0. */
  int run(ConnectedTask command) throws IOException, InterruptedException {
    int exitCode = 1;
    try (HttpCluster connection = connect()) {
      exitCode = command.run(connection);
      return exitCode;
    } finally {
      if (exitCode != 0) {
        keepsDirectory = true;
        System.err.println("The cluster's data and logs are in " + directory);
      }
    }
  }

  /** The part of a command that needs a cluster. */
  interface ConnectedTask {
    int run(HttpCluster cluster) throws IOException, InterruptedException;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    cleanUp();
  }

  private void cleanUp() {
    try {
      if (LocalCluster.exists(directory)) {
        LocalCluster.open(directory).stop();
      }
      if (!keepsDirectory) {
        LocalCluster.deleteRecursively(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
