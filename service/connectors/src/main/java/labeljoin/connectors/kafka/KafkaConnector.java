package labeljoin.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.StreamRange;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.LabelMapping;
import labeljoin.connectors.label.LabelSink;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one topic into one label source; topic partition p is source partition p. Several
 * connectors share a topic as a consumer group.
 *
 * <p>Each poll's labels are made durable before the next poll. Offsets are committed only once the
 * dead-letter topic has the rejected messages too. So everything before a committed offset is
 * durable, whichever connector read it. A crash, a rebalance or a rewind only repeats events, which
 * the join ignores. The cluster keeps its own position in each partition, and sends the connector
 * back to it after a restore.
 *
 * <p>Kafka expires the offsets of an inactive group, which then looks like a new one. So without an
 * offset, any deleted message counts as unread, and the connector stops before a watermark can pass
 * it.
 */
public final class KafkaConnector {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaConnector.class);
  public static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_POLL_RECORDS = 10_000;

  /** How soon the consumer sees an added partition or a new leader. */
  private static final Duration METADATA_MAX_AGE = Duration.ofSeconds(2);

  /**
   * What to read.
   *
   * @param kafkaProperties for every Kafka client: the bootstrap servers, and any security settings
   * @param maxLatenessMillis see {@link LatenessWatermarks}; null if only watermark messages count
   * @param acceptedStartOffsets by partition, the offset before which messages may have been
   *     deleted unread; 0 for a partition that is absent
   * @param acceptedTopicId the id of a topic that may replace an earlier one of its name
   * @param mapping null if the messages are labels
   * @param skipsRejected whether watermarks pass the rejected messages
   */
  public record Settings(
      Map<String, Object> kafkaProperties,
      String source,
      String topic,
      String groupId,
      String rejectedTopic,
      @Nullable Long maxLatenessMillis,
      Map<Integer, Long> acceptedStartOffsets,
      @Nullable String acceptedTopicId,
      @Nullable LabelMapping mapping,
      boolean skipsRejected) {}

  private final Settings settings;
  private final LabelTarget target;
  private volatile boolean stopped;

  public KafkaConnector(Settings settings, LabelTarget target) {
    this.settings = settings;
    this.target = target;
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
    Map<String, Object> kafkaProperties = new HashMap<>(settings.kafkaProperties);
    for (List<Node> brokers = readTopicWithRetries(kafkaProperties);
        !brokers.isEmpty() && !stopped;
        brokers = readTopicWithRetries(kafkaProperties)) {
      LOG.warn("a deposed leader keeps answering; connecting again through {}", brokers);
      kafkaProperties.put(
          ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
          brokers.stream()
              .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
              .toList());
    }
  }

  /** Returns whether {@code failure} means that the cluster is unavailable for now. */
  public static boolean isRetriable(LabeljoinException failure) {
    return PartitionSender.RETRIABLE_CODES.contains(failure.getCode());
  }

  /** Repeats the calls before the poll loop while the cluster or the brokers are unavailable. */
  private List<Node> readTopicWithRetries(Map<String, Object> kafkaProperties)
      throws InterruptedException {
    while (!stopped) {
      try {
        return readTopic(kafkaProperties);
      } catch (LabeljoinException e) {
        if (!isRetriable(e)) {
          throw e;
        }
        LOG.warn("the cluster is unavailable; retrying: {}", e.getMessage());
      } catch (ConnectorException e) {
        Throwable cause =
            e.getCause() instanceof ExecutionException failure ? failure.getCause() : null;
        if (cause instanceof UnknownTopicOrPartitionException
            || cause instanceof InvalidTopicException) {
          try {
            announceTopic(/* isWithdrawn= */ true);
          } catch (LabeljoinException unconfirmed) {
            e.addSuppressed(unconfirmed);
          }
        }
        if (!(cause instanceof TimeoutException)) {
          throw e;
        }
        LOG.warn("the brokers are unavailable; retrying: {}", e.getMessage());
      }
      Thread.sleep(RETRY_DELAY);
    }
    return List.of();
  }

  /** Makes a topic that has never been read hold the source's watermarks, or undoes that. */
  private void announceTopic(boolean isWithdrawn) {
    StreamRange.Builder range =
        StreamRange.newBuilder().setStream(settings.topic).setTruncatesStream(isWithdrawn);
    LabelSink.await(
        target.sendBatch(
            LabelBatch.newBuilder().setSource(settings.source()).setRange(range).build()));
  }

  /** Returns the brokers through which to connect again, if any. */
  private List<Node> readTopic(Map<String, Object> kafkaProperties) throws InterruptedException {

    announceTopic(/* isWithdrawn= */ false);
    Admin admin = null;
    try (BrokerCalls brokers = new BrokerCalls(kafkaProperties)) {
      admin = Admin.create(kafkaProperties);
      TopicWatcher topic = new TopicWatcher(admin, brokers::readPartitionCount, settings.topic);
      try (KafkaConsumer<byte[], byte[]> consumer = createConsumer(kafkaProperties);
          RejectedMessages rejected =
              RejectedMessages.open(
                  settings.rejectedTopic, kafkaProperties, admin, topic.getReplicationFactor());
          LatenessWatermarks watermarks =
              settings.maxLatenessMillis == null
                  ? null
                  : new LatenessWatermarks(
                      topic, kafkaProperties, target, settings.maxLatenessMillis)) {
        new TopicReader(
                settings,
                target,
                topic,
                consumer,
                rejected,
                watermarks,
                System::nanoTime,
                () -> stopped)
            .run();
        return watermarks == null ? List.of() : watermarks.getCurrentBrokers();
      }
    } catch (ExecutionException | KafkaException e) {
      throw new ConnectorException(
          "cannot read topic " + settings.topic + ": " + (e.getCause() == null ? e : e.getCause()),
          e);
    } finally {
      // The default would wait for a call that no broker answers.
      if (admin != null) {
        admin.close(Duration.ZERO);
      }
    }
  }

  private KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> kafkaProperties) {
    Map<String, Object> properties = new HashMap<>(kafkaProperties);
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, settings.groupId);
    properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    // An automatic reset would silently skip deleted messages, and the watermark would pass them.
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORDS);
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    properties.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, METADATA_MAX_AGE.toMillis());
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
