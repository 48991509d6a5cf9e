package labeljoin.cli.connector;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import labeljoin.server.runtime.LoopbackPorts;

/** A real Kafka broker, in its own process. */
final class TestBroker implements AutoCloseable {
  private final Path directory;
  private final int port = LoopbackPorts.reserveBasePort(1);
  private final Process process;

  /** Starts broker 1, which is also the controller. */
  TestBroker(Path directory) throws IOException, InterruptedException {
    this(directory, 0);
  }

  /**
   * Starts broker 2, which reaches the controller at {@code controllerPort}, or broker 1 if that is
   * 0. Each of {@code settings} is a further line of its configuration.
   */
  TestBroker(Path directory, int controllerPort, String... settings)
      throws IOException, InterruptedException {
    boolean isController = controllerPort == 0;
    this.directory = directory;
    String config =
        Files.writeString(
                directory.resolve("broker.properties"),
                """
        node.id=%4$d
        process.roles=%5$s
        broker.session.timeout.ms=4000
        broker.heartbeat.interval.ms=500
        log.dirs=%1$s
        listeners=PLAINTEXT://127.0.0.1:%2$d%6$s
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%3$d
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        group.initial.rebalance.delay.ms=0
        log.cleaner.enable=false
        replica.lag.time.max.ms=600000
        %7$s
        """
                    .formatted(
                        directory.resolve("data"),
                        port,
                        isController ? getControllerPort() : controllerPort,
                        isController ? 1 : 2,
                        isController ? "broker,controller" : "broker",
                        isController
                            ? ",CONTROLLER://127.0.0.1:"
                                + getControllerPort()
                                + "\nadvertised.listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d"
                                    .formatted(port, getControllerProxyPort())
                            : "",
                        String.join("\n", settings)))
            .toString();
    if (launch("kafka.tools.StorageTool", "format", "-t", "bGFiZWxqb2luLXRlc3QtMA", "-c", config)
            .waitFor()
        != 0) {
      throw new IOException(Files.readString(directory.resolve("broker.log")));
    }
    process = launch("kafka.Kafka", config);
  }

  int getControllerPort() {
    return port + 1;
  }

  /**
   * Returns the port that the controller advertises to other brokers, where a proxy must listen.
   */
  int getControllerProxyPort() {
    return port + 2;
  }

  boolean hasPartition(String topic, int partition) {
    return Files.exists(directory.resolve("data").resolve(topic + "-" + partition));
  }

  Map<String, Object> getConnectorProperties() {
    return Map.of("bootstrap.servers", "127.0.0.1:" + port, "heartbeat.interval.ms", "300");
  }

  /** Returns the properties of a test's own clients. */
  Map<String, Object> getProperties() {
    Map<String, Object> properties = new HashMap<>(getConnectorProperties());
    // With several requests in flight, a new partition can skip a producer's first (KAFKA-15591).
    properties.put("max.in.flight.requests.per.connection", "1");
    return properties;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Process launch(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("broker.log").toFile())
        .start();
  }
}
