package labeljoin.cli.connector;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.kafka.KafkaConnector;
import labeljoin.connectors.kafka.LabelTarget;
import labeljoin.connectors.label.LabelMapping;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the Kafka connector. */
@Command(
    name = "kafka",
    description = {
      "Copies a Kafka topic into a label source, until it is stopped. Topic partition N is source partition N.",
      "A message is one JSON label, an event that --mapping converts, or {\"watermark\": TIME}."
    })
final class KafkaLabelsCommand extends ConnectorCommand {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

  private enum RejectionPolicy {
    HOLD,
    SKIP
  }

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The label source.")
  private String source;

  @Option(
      names = "--bootstrap-servers",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Kafka brokers, separated by commas.")
  private String bootstrapServers;

  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME",
      description = "The topic to read.")
  private String topic;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description = "A YAML file that converts another system's JSON events to labels.")
  private @Nullable Path mappingFile;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "The consumer group. Default: labeljoin-SOURCE.")
  private @Nullable String groupId;

  @Option(
      names = "--rejected-topic",
      paramLabel = "NAME",
      description = "Takes malformed messages, with their reason. Default: TOPIC.rejected.")
  private @Nullable String rejectedTopic;

  @Option(
      names = "--on-rejected",
      paramLabel = "hold|skip",
      description =
          "hold (the default) stops a partition's watermark at its first rejected message, until `labeljoin sources resume`. skip only counts it, so its labels are missing from the examples.")
  private RejectionPolicy onRejected = RejectionPolicy.HOLD;

  @Option(
      names = "--max-lateness",
      paramLabel = "DURATION",
      description =
          "Promises that each label is in the topic at most this long after its label_time, such as 10m. Without it, only watermark messages move the watermark.")
  private @Nullable String maxLateness;

  @Option(
      names = "--accept-deleted-before",
      split = ",",
      paramLabel = "PARTITION=OFFSET",
      description =
          "Continues although Kafka has deleted messages before these offsets that the group may not have read. It skips no retained message.")
  private @Nullable Map<Integer, Long> acceptedStartOffsets;

  @Option(
      names = "--accept-topic-id",
      paramLabel = "ID",
      description =
          "Reads the topic with this id from its start, although it has replaced an earlier one of its name.")
  private @Nullable String acceptedTopicId;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Properties for the Kafka clients, such as their security settings.")
  private @Nullable Path kafkaConfigFile;

  @Override
  void runCommand() throws IOException, InterruptedException {
    KafkaConnector.Settings settings =
        new KafkaConnector.Settings(
            readKafkaProperties(),
            source,
            topic,
            Objects.requireNonNullElse(groupId, "labeljoin-" + source),
            Objects.requireNonNullElse(rejectedTopic, topic + ".rejected"),
            maxLateness == null ? null : Times.parseDuration("--max-lateness", maxLateness),
            Objects.requireNonNullElse(acceptedStartOffsets, Map.of()),
            acceptedTopicId,
            mappingFile == null ? null : LabelMapping.readFile(mappingFile),
            onRejected == RejectionPolicy.SKIP);
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    try (LabeljoinClient client = connectWithRetries()) {
      KafkaConnector connector = new KafkaConnector(settings, LabelTarget.wrapClient(client));
      // Leaving the group in order hands the partitions to another connector at once.
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    connector.stop();
                    finished
                        .completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
                  }));
      connector.run();
    } finally {
      finished.complete(true);
    }
  }

  private Map<String, Object> readKafkaProperties() throws IOException {
    Properties properties = new Properties();
    if (kafkaConfigFile != null) {
      try (Reader reader = Files.newBufferedReader(kafkaConfigFile)) {
        properties.load(reader);
      }
    }
    properties.setProperty("bootstrap.servers", bootstrapServers);
    return properties.stringPropertyNames().stream()
        .collect(Collectors.toMap(name -> name, properties::getProperty));
  }

  private LabeljoinClient connectWithRetries() throws IOException, InterruptedException {
    while (true) {
      try {
        return connect();
      } catch (LabeljoinException e) {
        if (!KafkaConnector.isRetriable(e)) {
          throw e;
        }
        System.err.println("labeljoin: the cluster is unavailable; retrying: " + e.getMessage());
        Thread.sleep(KafkaConnector.RETRY_DELAY);
      }
    }
  }
}
