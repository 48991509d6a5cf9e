package labeljoin.connectors.kafka;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import labeljoin.connectors.ConnectorException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the connector if Kafka has deleted unread messages, unless {@code --accept-deleted-before}
 * names exactly that deletion.
 */
final class DeletionCheck {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionCheck.class);

  /** Creates a sender, here only to ask the cluster for a partition's state. */
  interface SenderFactory {
    PartitionSender createSender(TopicPartition partition, long startOffset);
  }

  private final KafkaConnector.Settings settings;
  private final TopicWatcher topic;
  private final Consumer<byte[], byte[]> consumer;
  private final SenderFactory senders;
  private final BooleanSupplier isStopped;

  DeletionCheck(
      KafkaConnector.Settings settings,
      TopicWatcher topic,
      Consumer<byte[], byte[]> consumer,
      SenderFactory senders,
      BooleanSupplier isStopped) {
    this.settings = settings;
    this.topic = topic;
    this.consumer = consumer;
    this.senders = senders;
    this.isStopped = isStopped;
  }

  /**
   * The error that names a topic's deleted messages follows the replacement of its id in partition
   * 0. So an offset that is accepted before that is outdated: it is the earlier topic's, or a
   * restore has undone the import of those messages.
   */
  void checkAcceptedOffsets() throws InterruptedException, PartitionSender.StoppedException {
    Map<TopicPartition, Long> acceptedOffsets = new HashMap<>();
    settings
        .acceptedStartOffsets()
        .forEach(
            (partition, offset) -> {
              if (offset > 0 && partition >= 0 && partition < topic.getPartitionCount()) {
                acceptedOffsets.put(new TopicPartition(settings.topic(), partition), offset);
              }
            });
    if (acceptedOffsets.isEmpty()
        || !senders
            .createSender(new TopicPartition(settings.topic(), 0), Long.MAX_VALUE)
            .isReplacementPending()) {
      return;
    }
    while (!isStopped.getAsBoolean()) {
      try {
        if (Collections.disjoint(
            acceptedOffsets.entrySet(),
            consumer
                .beginningOffsets(acceptedOffsets.keySet(), TopicReader.KAFKA_TIMEOUT)
                .entrySet())) {
          return;
        }
        throw new ConnectorException(
            "--accept-deleted-before is outdated, since the cluster has not read topic %s with id %s. Start the connector without it, and it names the deleted messages whose labels must be imported"
                .formatted(settings.topic(), topic.getId()));
      } catch (RetriableException e) {
        LOG.warn(
            "the first offsets of {} are unavailable; retrying: {}",
            acceptedOffsets.keySet(),
            e.getMessage());
        Thread.sleep(KafkaConnector.RETRY_DELAY);
      }
    }
  }

  /**
   * Throws unless the consumer may move to {@code startOffsets}.
   *
   * @param hasOffsets whether the group has offsets in those partitions
   */
  void checkStartOffsets(Map<TopicPartition, Long> startOffsets, boolean hasOffsets)
      throws PartitionSender.StoppedException {
    Map<Integer, Long> unacceptedOffsets = new TreeMap<>();
    for (Map.Entry<TopicPartition, Long> entry : startOffsets.entrySet()) {
      TopicPartition partition = entry.getKey();
      long startOffset = entry.getValue();
      if (!isDeletionAccepted(partition, startOffset)) {
        unacceptedOffsets.put(partition.partition(), startOffset);
      }
    }
    if (!unacceptedOffsets.isEmpty()) {
      throw createDeletionFailure(unacceptedOffsets, hasOffsets);
    }
  }

  /** In a topic that was created again, a higher accepted offset may be the earlier topic's. */
  private boolean isDeletionAccepted(TopicPartition partition, long startOffset)
      throws PartitionSender.StoppedException {
    long acceptedOffset = settings.acceptedStartOffsets().getOrDefault(partition.partition(), 0L);
    if (startOffset == 0) {
      return true;
    }
    // A topic that has reported to partition 0 holds the watermarks of all its partitions.
    if (senders
        .createSender(new TopicPartition(settings.topic(), 0), 0)
        .fetchStreamState()
        .getAwaitsResend()) {
      // The accepted offset may be from before the restore, when fewer messages were missing.
      throw new ConnectorException(
          "Kafka has deleted the messages of %s before offset %d, which the restored cluster may lack. Import any labels among them since the backup from a file, for every partition, run `labeljoin sources resume %s`, and start the connector again with --accept-deleted-before"
              .formatted(partition, startOffset, settings.source()));
    }
    return startOffset == acceptedOffset
        || (startOffset < acceptedOffset
            && !senders.createSender(partition, 0).fetchStreamState().getReplacesEarlierId());
  }

  private ConnectorException createDeletionFailure(
      Map<Integer, Long> startOffsets, boolean hasOffsets) {
    return new ConnectorException(
        "Kafka has deleted messages of topic %s that group %s %s. Import any labels among them from a file, then add --accept-deleted-before %s"
            .formatted(
                settings.topic(),
                settings.groupId(),
                hasOffsets
                    ? "has not read"
                    : "may not have read: it is new, or its offsets have expired",
                startOffsets.entrySet().stream()
                    .map(entry -> entry.getKey() + "=" + entry.getValue())
                    .collect(Collectors.joining(","))));
  }
}
