package labeljoin.connectors.kafka;

import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import labeljoin.api.v1.Label;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.LabelSink;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one topic into one label source; topic partition p is source partition p. Several
 * connectors share a topic as a consumer group.
 *
 * <p>Each poll's messages are made durable, in the cluster or in the dead-letter topic, before the
 * next poll and before their offsets are committed. So everything before a partition's position is
 * durable, whichever connector read it. A crash, a rebalance or a rewind only repeats events, which
 * the join ignores.
 *
 * <p>Kafka expires the offsets of an inactive group, which then looks like a new one. So without an
 * offset, any deleted message counts as unread, and the connector stops before a watermark can pass
 * it.
 */
public final class KafkaConnector {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaConnector.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration KAFKA_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Positions are committed even without messages. A position also passes aborted transactions, and
   * a partition without a committed offset cannot restart once Kafka has deleted from it.
   */
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_POLL_RECORDS = 10_000;
  private static final Set<Status.Code> RETRIABLE_CODES =
      EnumSet.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

  /**
   * What to read.
   *
   * @param kafkaProperties for every Kafka client: the bootstrap servers, and any security settings
   * @param maxLatenessMillis see {@link LatenessWatermarks}; null if only watermark messages count
   * @param acceptedStartOffsets by partition, the offset before which messages may have been
   *     deleted unread; 0 for a partition that is absent
   */
  public record Settings(
      Map<String, Object> kafkaProperties,
      String topic,
      String groupId,
      String rejectedTopic,
      @Nullable Long maxLatenessMillis,
      Map<Integer, Long> acceptedStartOffsets) {}

  private final Settings settings;
  private final LabelSink sink;
  private volatile boolean stopped;
  private long nextCommitNanos = System.nanoTime();

  public KafkaConnector(Settings settings, LabelSink sink) {
    this.settings = settings;
    this.sink = sink;
  }

  /** Makes {@link #run} return after its current batch. Thread-safe. */
  public void stop() {
    stopped = true;
  }

  /**
   * Runs until {@link #stop}. It retries while the cluster or a broker is unavailable, and throws
   * {@link ConnectorException} on any other failure.
   */
  public void run() throws InterruptedException {
    try (Admin admin = Admin.create(settings.kafkaProperties)) {
      sink.checkPartition(
          admin
                  .describeTopics(List.of(settings.topic))
                  .allTopicNames()
                  .get()
                  .values()
                  .iterator()
                  .next()
                  .partitions()
                  .size()
              - 1);
      try (KafkaConsumer<byte[], byte[]> consumer = createConsumer();
          RejectedMessages rejected =
              new RejectedMessages(settings.rejectedTopic, settings.kafkaProperties, admin)) {
        LatenessWatermarks watermarks =
            settings.maxLatenessMillis == null
                ? null
                : new LatenessWatermarks(admin, sink.client(), settings.maxLatenessMillis);
        consumer.subscribe(List.of(settings.topic));
        while (!stopped && copyMessages(consumer, rejected)) {
          if (watermarks != null) {
            sendWatermarks(consumer, watermarks);
          }
        }
      }
    } catch (ExecutionException | KafkaException e) {
      throw new ConnectorException(
          "cannot read topic " + settings.topic + ": " + (e.getCause() == null ? e : e.getCause()),
          e);
    }
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    Map<String, Object> properties = new HashMap<>(settings.kafkaProperties);
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, settings.groupId);
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    // An automatic reset would silently skip deleted messages, and the watermark would pass them.
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORDS);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Returns false if the connector was stopped before the poll's messages were durable. */
  private boolean copyMessages(KafkaConsumer<byte[], byte[]> consumer, RejectedMessages rejected)
      throws InterruptedException, ExecutionException {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(POLL_TIMEOUT);
    } catch (NoOffsetForPartitionException e) {
      seekToStart(consumer, e.partitions(), Map.of());
      return true;
    } catch (OffsetOutOfRangeException e) {
      seekToStart(consumer, e.partitions(), e.offsetOutOfRangePartitions());
      return true;
    }
    for (TopicPartition partition : records.partitions()) {
      sendMessages(
          partition.partition(), parseMessages(records.records(partition), rejected), rejected);
    }
    rejected.confirm();
    if (stopped) {
      return false;
    }
    try {
      if (!records.isEmpty() || System.nanoTime() - nextCommitNanos >= 0) {
        nextCommitNanos = System.nanoTime() + COMMIT_INTERVAL.toNanos();
        consumer.commitSync(KAFKA_TIMEOUT);
      }
    } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
      LOG.info(
          "the offsets were not committed, so some messages may be read again: {}", e.getMessage());
    }
    return true;
  }

  /**
   * Moves each partition to its first retained message, unless that skips messages whose deletion
   * the operator has not accepted.
   *
   * @param positions the group's offsets, where it has any
   */
  private void seekToStart(
      KafkaConsumer<byte[], byte[]> consumer,
      Set<TopicPartition> partitions,
      Map<TopicPartition, Long> positions) {
    Map<TopicPartition, Long> startOffsets;
    try {
      startOffsets = consumer.beginningOffsets(partitions, KAFKA_TIMEOUT);
    } catch (RetriableException e) {
      LOG.warn("the first offsets of {} are unavailable; retrying: {}", partitions, e.getMessage());
      return;
    }
    Map<Integer, Long> unacceptedOffsets = new TreeMap<>();
    startOffsets.forEach(
        (partition, startOffset) -> {
          if (positions.getOrDefault(partition, 0L) > startOffset) {
            throw new ConnectorException(
                "offset %d of group %s is beyond the end of %s, so Kafka has lost messages. Import those labels from a file, then reset the group's offsets"
                    .formatted(positions.get(partition), settings.groupId, partition));
          }
          if (startOffset > settings.acceptedStartOffsets.getOrDefault(partition.partition(), 0L)) {
            unacceptedOffsets.put(partition.partition(), startOffset);
          }
        });
    if (!unacceptedOffsets.isEmpty()) {
      throw createDeletionFailure(unacceptedOffsets, /* hasOffsets= */ !positions.isEmpty());
    }
    // Unlike seekToBeginning, this fails at the next poll if Kafka deletes more in the meantime.
    startOffsets.forEach(consumer::seek);
  }

  private ConnectorException createDeletionFailure(
      Map<Integer, Long> startOffsets, boolean hasOffsets) {
    return new ConnectorException(
        "Kafka has deleted messages of topic %s that group %s %s. Import any labels among them from a file, then add --accept-deleted-before %s"
            .formatted(
                settings.topic,
                settings.groupId,
                hasOffsets
                    ? "has not read"
                    : "may not have read: it is new, or its offsets have expired",
                startOffsets.entrySet().stream()
                    .map(entry -> entry.getKey() + "=" + entry.getValue())
                    .collect(Collectors.joining(","))));
  }

  private static List<LabelMessage> parseMessages(
      List<ConsumerRecord<byte[], byte[]>> records, RejectedMessages rejected) {
    List<LabelMessage> messages = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        messages.add(LabelMessage.parse(record));
      } catch (ConnectorException e) {
        rejected.add(record, String.valueOf(e.getMessage()));
      }
    }
    return messages;
  }

  /**
   * The cluster refuses a batch whole, so a refused one is halved until the message at fault is
   * alone.
   */
  private void sendMessages(int partition, List<LabelMessage> messages, RejectedMessages rejected) {
    List<Label> labels =
        messages.stream().map(LabelMessage::label).filter(Objects::nonNull).toList();
    Long watermark =
        messages.stream()
            .map(LabelMessage::watermark)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null);
    Optional<String> refusal = send(partition, labels, watermark);
    if (refusal.isEmpty()) {
      return;
    }
    // A partition that was added to the topic but that the source lacks is no fault of its
    // messages.
    sink.checkPartition(partition);
    if (messages.size() == 1) {
      rejected.add(messages.getFirst().origin(), refusal.get().replace("labels[0].", ""));
    } else {
      sendMessages(partition, messages.subList(0, messages.size() / 2), rejected);
      sendMessages(partition, messages.subList(messages.size() / 2, messages.size()), rejected);
    }
  }

  private void sendWatermarks(
      KafkaConsumer<byte[], byte[]> consumer, LatenessWatermarks watermarks) {
    for (TopicPartition partition : consumer.assignment()) {
      try {
        Long watermark =
            watermarks.takeWatermark(partition, consumer.position(partition, Duration.ZERO));
        if (watermark != null) {
          send(partition.partition(), List.of(), watermark)
              .ifPresent(reason -> LOG.warn("a watermark was refused: {}", reason));
        }
      } catch (RetriableException | NoOffsetForPartitionException noPositionYet) {
        LOG.debug("partition {} has no position yet", partition);
      }
    }
    watermarks.startProbes(consumer.assignment());
  }

  /**
   * Retries until the cluster answers. Once the connector is stopped it sends nothing, and no
   * offset is committed.
   */
  private Optional<String> send(int partition, List<Label> labels, @Nullable Long watermark) {
    while (!stopped) {
      try {
        return sink.send(partition, labels, watermark);
      } catch (LabeljoinException e) {
        if (!RETRIABLE_CODES.contains(e.getCode())) {
          throw e;
        }
        LOG.warn("the cluster is unavailable; retrying: {}", e.getMessage());
      }
    }
    return Optional.empty();
  }
}
