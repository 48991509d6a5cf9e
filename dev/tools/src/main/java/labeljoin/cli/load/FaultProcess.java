package labeljoin.cli.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.ObjLongConsumer;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import labeljoin.workload.bench.Fault;

/**
 * Signals and restarts the nodes of {@code bench} from a process of its own. In the client's JVM,
 * the scan for processes, the fork and the classes that both load would count as latency.
 *
 * <p>The process prints a line once it is ready, and injects its fault when it reads a byte. After
 * each step it prints the step, the node and the node's pid. It exits when its input ends.
 */
final class FaultProcess implements AutoCloseable {
  private final Process process;
  private final BufferedReader output;

  /** Returns once the process is ready. */
  FaultProcess(LocalCluster cluster, Fault fault, String nodeId, Duration outage)
      throws IOException {
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Xmx128m",
                "-cp",
                System.getProperty("java.class.path"),
                FaultProcess.class.getName(),
                cluster.getDirectory().path().toString(),
                fault.name(),
                nodeId,
                outage.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    output = process.inputReader();
    if (output.readLine() == null) {
      throw new IOException("the process that injects the fault did not start");
    }
  }

  /** Returns once the fault has ended. {@code onStep} gets a node's id and its current pid. */
  void injectFault(ObjLongConsumer<String> onStep) throws IOException, InterruptedException {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      List<String> words = List.of(line.split(" ", -1));
      onStep.accept(words.get(1), Long.parseLong(words.get(2)));
      System.err.println(line.substring(0, line.lastIndexOf(' ')));
    }
    if (process.waitFor() != 0) {
      throw new IOException(
          "the process that injects the fault exited with " + process.exitValue());
    }
  }

  @Override
  public void close() {
    // After the process has ended, onExit would wait for any other that has reused its pid.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    String nodeId = arguments[2];
    Duration outage = Duration.parse(arguments[3]);
    // Loads the classes that the fault needs.
    cluster.setPaused(nodeId, false);
    System.out.println("ready");
    if (System.in.read() < 0) {
      return;
    }
    Thread.ofPlatform().daemon().start(FaultProcess::haltAtEndOfInput);
    switch (Fault.valueOf(arguments[1])) {
      case KILL -> {
        printStep("killing", cluster, nodeId);
        cluster.kill(nodeId);
        Thread.sleep(outage);
        cluster.start(nodeId);
        printStep("restarting", cluster, nodeId);
      }
      case PAUSE -> {
        cluster.setPaused(nodeId, true);
        printStep("paused", cluster, nodeId);
        Thread.sleep(outage);
        cluster.setPaused(nodeId, false);
        printStep("resumed", cluster, nodeId);
      }
      case RESTART -> {
        for (LocalNode node : cluster.getNodes()) {
          printStep("stopping", cluster, node.id());
          cluster.stop(node.id());
          cluster.start(node.id());
          printStep("restarting", cluster, node.id());
          cluster.waitUntilRestored(node.id());
        }
      }
      default -> throw new IllegalArgumentException(arguments[1] + " affects no process");
    }
  }

  private static void printStep(String step, LocalCluster cluster, String nodeId) {
    System.out.println(step + " " + nodeId + " " + cluster.getNode(nodeId).pid());
  }

  /** Without its parent, this process must not start a node that nothing would stop. */
  private static void haltAtEndOfInput() {
    try {
      System.in.readAllBytes();
    } catch (IOException e) {
      System.err.println("labeljoin: cannot read the input of the fault process: " + e);
    }
    Runtime.getRuntime().halt(1);
  }
}
