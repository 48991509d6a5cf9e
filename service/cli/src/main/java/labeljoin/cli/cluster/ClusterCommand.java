package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import labeljoin.cli.common.UsageException;
import labeljoin.core.config.ConfigParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts and stops a cluster on this machine. */
@Command(name = "cluster", description = "Starts or stops a cluster of processes on this machine.")
public final class ClusterCommand {
  private static final int DEFAULT_NODE_COUNT = 3;

  @Command(
      name = "start",
      description = {
        "Starts node processes on loopback over three zones, and returns when all are ready.",
        "On an existing directory it starts the nodes that are not running, and adds nodes up to --nodes."
      })
  void start(
      @Option(
              names = "--config",
              paramLabel = "FILE",
              description = "The pipeline's configuration (YAML). Required for a new cluster.")
          @Nullable Path configFile,
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Holds the cluster, and its cluster.json.")
          Path directory,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              description = "The number of nodes; 3 if not given.")
          @Nullable Integer nodeCount,
      @Option(
              names = "--base-port",
              defaultValue = "7400",
              paramLabel = "PORT",
              description = "The first of 10 ports per node.")
          int basePort,
      @Option(
              names = "--tls",
              description = "Use TLS and tokens, as a cluster on separate machines does.")
          boolean useTls)
      throws IOException, InterruptedException {
    LocalCluster cluster;
    if (LocalCluster.exists(directory)) {
      cluster = LocalCluster.open(directory);
      if (configFile != null
          && !ConfigParser.parse(YamlFiles.read(configFile))
              .equals(ConfigParser.parse(cluster.readIdentity().configYaml()))) {
        throw new UsageException(
            configFile
                + " differs from the configuration that "
                + directory
                + " was created with; omit --config, or use a new --data-dir");
      }
      cluster.refreshCommands();
      if (nodeCount != null && nodeCount > cluster.getNodes().size()) {
        cluster.grow(nodeCount);
      }
      cluster.startAll();
    } else if (configFile == null) {
      throw new UsageException(
          "--config is required, since " + directory + " holds no cluster yet");
    } else {
      cluster =
          LocalCluster.create(
              directory,
              new LocalCluster.Settings(
                  YamlFiles.read(configFile),
                  nodeCount == null ? DEFAULT_NODE_COUNT : nodeCount,
                  basePort,
                  useTls,
                  List.of()));
    }
    System.out.println(
        cluster.getNodes().size()
            + " nodes are ready. Score at "
            + cluster.getScorerUrls().getFirst()
            + "; "
            + directory.resolve("cluster.json")
            + " lists them all.");
  }

  @Command(name = "stop", description = "Stops every node of the cluster. Its data stays.")
  void stop(
      @Option(
              names = "--data-dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "The cluster's directory.")
          Path directory)
      throws IOException, InterruptedException {
    LocalCluster.open(directory).stop();
  }
}
