package labeljoin.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import labeljoin.server.runtime.LoopbackPorts;

/**
 * A cluster of real processes on free ports, for one test or one test class. Closing it stops and
 * deletes it.
 */
public final class TestCluster implements AutoCloseable {
  /** An empty value selects the product's default. */
  public static final String DEFAULT_DEADLINE_OPTION = "-Dlabeljoin.aggregates.deadlineMillis=";

  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-Xmx512m",
          "-XX:ActiveProcessorCount=2",
          "-XX:TieredStopAtLevel=1",
          "-Dio.netty.leakDetection.level=simple",
          "-Dio.netty.leakDetection.samplingInterval=8",
          // No test asserts a speed, so a slow machine must not make an aggregate missing.
          DEFAULT_DEADLINE_OPTION + 10_000,
          "-Dlabeljoin.warmup=false");

  private final Path directory;
  private LocalCluster cluster;
  private boolean expectsRoleFailures;

  private TestCluster(String configYaml, int nodeCount, boolean useTls, String... javaOptions)
      throws IOException, InterruptedException {
    directory = Files.createTempDirectory("labeljoin-test");
    cluster =
        LocalCluster.create(
            directory,
            new LocalCluster.Settings(
                configYaml,
                nodeCount,
                LoopbackPorts.reserveBasePort(nodeCount),
                useTls,
                Stream.concat(JAVA_OPTIONS.stream(), Stream.of(javaOptions)).toList()));
  }

  public static TestCluster start(String configYaml, int nodeCount, String... javaOptions)
      throws IOException, InterruptedException {
    return new TestCluster(configYaml, nodeCount, false, javaOptions);
  }

  public static TestCluster startWithTls(String configYaml)
      throws IOException, InterruptedException {
    return new TestCluster(configYaml, 3, true);
  }

  /** Returns the cluster, whose methods inject faults. */
  public LocalCluster get() {
    return cluster;
  }

  /** Stops the cluster, copies its data directories into {@code backup}, and starts it again. */
  public void backUp(Path backup) throws IOException, InterruptedException {
    cluster.stop();
    copyDirectory(directory.resolve("data"), backup.resolve("data"));
    cluster.startAll();
  }

  /** Starts what {@link #backUp} copied, as docs/runbook.md says for taking a backup of it. */
  public void restore(Path backup) throws IOException, InterruptedException {
    cluster.stop();
    LocalCluster.deleteRecursively(directory.resolve("data"));
    copyDirectory(backup.resolve("data"), directory.resolve("data"));
    for (LocalNode node : cluster.getNodes()) {
      Path identity = cluster.getDirectory().getIdentityDirectory(node.id()).path();
      CommandRunner.runCommand(
          List.of("recover-copy", "--identity=" + identity, "--data-dir=" + node.dataDir()));
    }
    cluster.startAll();
  }

  /**
   * Kills every node, deletes all their files, and starts the cluster that {@code labeljoin
   * restore} creates in their place.
   *
   * @return that command's output
   */
  public String replaceByRestore(String... restoreOptions)
      throws IOException, InterruptedException {
    List<String> javaOptions = Files.readAllLines(directory.resolve("java.options"));
    close();
    String output =
        CommandRunner.runCommand(
            Stream.concat(Stream.of("restore", "--output=" + directory), Stream.of(restoreOptions))
                .toList());
    Files.write(directory.resolve("java.options"), javaOptions);
    cluster = LocalCluster.open(directory);
    cluster.startAll();
    return output;
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  public void expectRoleFailures() {
    expectsRoleFailures = true;
  }

  /** Fails if a node or a role stopped on a broken invariant, or leaked a buffer. */
  @Override
  public void close() throws IOException, InterruptedException {
    for (LocalNode node : cluster.getNodes()) {
      cluster.kill(node.id());
    }
    cluster.stop();
    for (LocalNode node : cluster.getNodes()) {
      String log = Files.readString(cluster.getLogFile(node.id()));
      int index =
          Math.max(
              log.indexOf(expectsRoleFailures ? "stopping the node" : "stopping the "),
              log.indexOf("LEAK:"));
      if (index >= 0) {
        throw new AssertionError(
            "node "
                + node.id()
                + " in "
                + directory
                + ": "
                + log.substring(index, Math.min(log.length(), index + 4000)));
      }
    }
    LocalCluster.deleteRecursively(directory);
  }
}
