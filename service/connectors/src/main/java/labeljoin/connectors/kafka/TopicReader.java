package labeljoin.connectors.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.connectors.ConnectorException;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The poll loop of a {@link KafkaConnector}. */
final class TopicReader implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(TopicReader.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  static final Duration KAFKA_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Positions are committed even without messages. A position also passes aborted transactions, and
   * a partition without a committed offset cannot restart once Kafka has deleted from it.
   */
  private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(2);

  private final KafkaConnector.Settings settings;
  private final LabelTarget target;
  private final TopicWatcher topic;
  private final Consumer<byte[], byte[]> consumer;
  private final RejectedMessages rejected;
  private final @Nullable LatenessWatermarks watermarks;
  private final LongSupplier nanoClock;
  private final BooleanSupplier isStopped;
  private final DeletionCheck deletionCheck;
  private final Map<TopicPartition, PartitionSender> senders = new HashMap<>();

  /** The partitions that wait until an early message is acceptable. */
  private final Map<TopicPartition, Long> resumeNanosByPartition = new HashMap<>();

  /**
   * The last known position of each partition with its leader epoch, by which a consumer detects a
   * truncation.
   */
  private final Map<TopicPartition, OffsetAndMetadata> epochPositions = new HashMap<>();

  /** The cluster's offset and leader epoch in each partition, as of the start of its sender. */
  private final Map<TopicPartition, LabelReceipt> storedPositions = new HashMap<>();

  private long nextCommitNanos;

  TopicReader(
      KafkaConnector.Settings settings,
      LabelTarget target,
      TopicWatcher topic,
      Consumer<byte[], byte[]> consumer,
      RejectedMessages rejected,
      @Nullable LatenessWatermarks watermarks,
      LongSupplier nanoClock,
      BooleanSupplier isStopped) {
    this.settings = settings;
    this.target = target;
    this.topic = topic;
    this.consumer = consumer;
    this.rejected = rejected;
    this.watermarks = watermarks;
    this.nanoClock = nanoClock;
    this.isStopped = isStopped;
    deletionCheck = new DeletionCheck(settings, topic, consumer, this::createSender, isStopped);
    nextCommitNanos = nanoClock.getAsLong();
  }

  /**
   * Runs until the connector is stopped, or its clients must be {@link
   * LatenessWatermarks#getCurrentBrokers replaced}.
   */
  void run() throws InterruptedException, ExecutionException {
    consumer.subscribe(List.of(settings.topic()), this);
    if (watermarks != null) {
      watermarks.start();
    }
    try {
      deletionCheck.checkAcceptedOffsets();
      while (!isStopped.getAsBoolean()
          && (watermarks == null || watermarks.getCurrentBrokers().isEmpty())) {
        resumeDuePartitions();
        copyMessages();
        if (watermarks != null) {
          sendWatermarks(watermarks);
        }
      }
    } catch (PartitionSender.StoppedException e) {
      LOG.info("stopped before the last messages were durable; they will be read again");
    }
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    partitions.forEach(senders::remove);
    partitions.forEach(epochPositions::remove);
    partitions.forEach(storedPositions::remove);
    partitions.forEach(resumeNanosByPartition::remove);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    nextCommitNanos = nanoClock.getAsLong();
  }

  private void copyMessages()
      throws InterruptedException, ExecutionException, PartitionSender.StoppedException {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(POLL_TIMEOUT);
    } catch (NoOffsetForPartitionException e) {
      seekToStart(e.partitions(), Map.of());
      return;
    } catch (OffsetOutOfRangeException e) {
      seekToStart(e.partitions(), e.offsetOutOfRangePartitions());
      return;
    }

    epochPositions.putAll(records.nextOffsets());
    boolean isCommitDue = isCommitDue();
    if (records.isEmpty() && !isCommitDue) {
      return;
    }
    // This follows the poll, so the confirmed count has every partition that existed before a
    // watermark message did.
    if (!topic.refresh() || !createSenders()) {
      LOG.warn("the brokers are unavailable; retrying");
      records
          .partitions()
          .forEach(
              partition -> {
                ConsumerRecord<byte[], byte[]> first = records.records(partition).getFirst();
                epochPositions.put(
                    partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), ""));
                consumer.seek(partition, createPosition(partition, first.offset()));
              });
      return;
    }
    if (isCommitDue) {
      topic.checkCleanupPolicy();
      nextCommitNanos = nanoClock.getAsLong() + COMMIT_INTERVAL.toNanos();
    }
    for (TopicPartition partition : isCommitDue ? consumer.assignment() : records.partitions()) {
      sendRecords(partition, records.records(partition));
    }
    if (rejected.confirm(isStopped)) {
      commitOffsets();
    }
  }

  private boolean isCommitDue() {
    return nanoClock.getAsLong() - nextCommitNanos >= 0;
  }

  /**
   * Starts a sender at the group's offset for each partition that has none. Returns false on a
   * timeout.
   */
  private boolean createSenders() throws PartitionSender.StoppedException {
    Set<TopicPartition> partitions = new HashSet<>(consumer.assignment());
    partitions.removeAll(senders.keySet());
    if (partitions.isEmpty()) {
      return true;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets;
    try {
      offsets = consumer.committed(partitions, KAFKA_TIMEOUT);
    } catch (RetriableException e) {
      return false;
    }
    for (TopicPartition partition : partitions) {
      OffsetAndMetadata committed = offsets.get(partition);
      if (committed != null) {
        epochPositions.putIfAbsent(partition, committed);
      }
      startSender(partition, committed == null ? new OffsetAndMetadata(0) : committed);
    }
    return true;
  }

  /**
   * Reports a truncation that a reset of the group's offsets has hidden from the consumer. Without
   * a leader epoch one cannot be excluded, so the partition is read again.
   */
  private void startSender(TopicPartition partition, OffsetAndMetadata start)
      throws PartitionSender.StoppedException {
    LabelReceipt stored = fetchStoredPosition(partition);
    storedPositions.put(partition, stored);
    long storedOffset = stored.getResumeOffset();
    try {
      if (storedOffset > 0 && !stored.hasResumeLeaderEpoch()) {
        reportTruncation(partition);
      } else if (storedOffset > start.offset()
          && storedOffset
              > consumer
                  .endOffsets(List.of(partition), KAFKA_TIMEOUT)
                  .getOrDefault(partition, storedOffset)) {
        LOG.warn("Kafka has lost messages of {}; reading it again from its start", partition);
        reportTruncation(partition);
      }
    } catch (RetriableException e) {
      LOG.warn("the end offset of {} is unavailable: {}", partition, e.getMessage());
    }
    senders.put(partition, createSender(partition, start));
  }

  private LabelReceipt fetchStoredPosition(TopicPartition partition)
      throws PartitionSender.StoppedException {
    return createSender(partition, Long.MAX_VALUE).fetchStreamState();
  }

  /**
   * Returns whether a later leader has written one of {@code records} below the cluster's offset.
   */
  private boolean hasReplacedRecord(
      TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    LabelReceipt stored = storedPositions.get(partition);
    return stored != null
        && stored.hasResumeLeaderEpoch()
        && records.stream()
            .takeWhile(record -> record.offset() < stored.getResumeOffset())
            .anyMatch(record -> record.leaderEpoch().orElse(-1) > stored.getResumeLeaderEpoch());
  }

  /** Makes the cluster require {@code partition} again from its first offset. */
  private void reportTruncation(TopicPartition partition) throws PartitionSender.StoppedException {
    storedPositions.remove(partition);
    long firstOffset = 0;
    try {
      firstOffset =
          consumer.beginningOffsets(List.of(partition), KAFKA_TIMEOUT).getOrDefault(partition, 0L);
    } catch (RetriableException e) {
      LOG.warn("the first offset of {} is unavailable: {}", partition, e.getMessage());
    }
    createSender(partition, firstOffset).reportTruncation();
  }

  private PartitionSender createSender(TopicPartition partition, long startOffset) {
    return createSender(partition, new OffsetAndMetadata(startOffset));
  }

  private PartitionSender createSender(TopicPartition partition, OffsetAndMetadata start) {
    return new PartitionSender(
        partition.partition(),
        start.offset(),
        start.leaderEpoch(),
        settings,
        topic,
        target,
        rejected,
        isStopped);
  }

  private void sendRecords(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records)
      throws InterruptedException, ExecutionException, PartitionSender.StoppedException {
    // The position lies beyond a transaction's marker, and only it has a known leader epoch.
    long endOffset;
    try {
      endOffset =
          records.isEmpty()
              ? consumer.position(partition, Duration.ZERO)
              : Objects.requireNonNull(epochPositions.get(partition)).offset();
    } catch (RetriableException | NoOffsetForPartitionException noPositionYet) {
      return;
    } catch (OffsetOutOfRangeException e) {
      seekToStart(e.partitions(), e.offsetOutOfRangePartitions());
      return;
    }
    if (hasReplacedRecord(partition, records)) {
      LOG.warn("Kafka has lost messages of {}; reading it again from its start", partition);
      reportTruncation(partition);
    }
    PartitionSender sender = Objects.requireNonNull(senders.get(partition));
    sender.limitStart(records.isEmpty() ? endOffset : records.getFirst().offset());
    PartitionSender.Rewind rewind =
        sender.sendRecords(records, createPosition(partition, endOffset), this::isCommitDue);
    if (rewind != null) {
      records.stream()
          .filter(record -> record.offset() == rewind.offset())
          .forEach(
              record ->
                  epochPositions.put(
                      partition, new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "")));
    }
    applyRewind(partition, rewind);
  }

  private void sendWatermarks(LatenessWatermarks lateness) throws PartitionSender.StoppedException {
    for (Map.Entry<TopicPartition, PartitionSender> entry : senders.entrySet()) {
      PartitionSender sender = entry.getValue();
      LatenessWatermarks.Probe probe =
          sender.isConfirmed()
              ? lateness.takeProbe(entry.getKey().partition(), sender.getNextOffset())
              : null;
      if (probe != null) {
        applyRewind(entry.getKey(), sender.sendProbe(probe));
      }
    }
  }

  private void applyRewind(TopicPartition partition, PartitionSender.@Nullable Rewind rewind)
      throws PartitionSender.StoppedException {
    if (rewind == null) {
      return;
    }
    if (rewind.isGap() && rewind.leaderEpoch().isEmpty()) {
      // A restore can bring back an offset without an epoch. The next range is sent back further.
      reportTruncation(partition);
    }
    if (rewind.leaderEpoch().isPresent()) {
      epochPositions.put(
          partition, new OffsetAndMetadata(rewind.offset(), rewind.leaderEpoch(), ""));
    }
    consumer.seek(partition, createPosition(partition, rewind.offset()));
    if (rewind.delay().isPositive()) {
      LOG.warn(
          "offset {} of {} is ahead of the cluster clock; retrying in {} s",
          rewind.offset(),
          partition,
          rewind.delay().toSeconds());
      consumer.pause(List.of(partition));
      resumeNanosByPartition.put(partition, nanoClock.getAsLong() + rewind.delay().toNanos());
    }
  }

  private void resumeDuePartitions() {
    for (Map.Entry<TopicPartition, Long> entry : Map.copyOf(resumeNanosByPartition).entrySet()) {
      if (nanoClock.getAsLong() - entry.getValue() >= 0) {
        consumer.resume(List.of(entry.getKey()));
        resumeNanosByPartition.remove(entry.getKey());
      }
    }
  }

  private OffsetAndMetadata createPosition(TopicPartition partition, long offset) {
    OffsetAndMetadata known = epochPositions.get(partition);
    return new OffsetAndMetadata(
        offset,
        known != null && known.offset() == offset ? known.leaderEpoch() : Optional.empty(),
        "");
  }

  private void commitOffsets() {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    senders.forEach(
        (partition, sender) -> {
          if (sender.isConfirmed()) {
            offsets.put(partition, createPosition(partition, sender.getNextOffset()));
          }
        });
    try {
      consumer.commitSync(offsets, KAFKA_TIMEOUT);
    } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
      LOG.info(
          "the offsets were not committed, so some messages may be read again: {}", e.getMessage());
    }
  }

  /**
   * Moves each partition to its first retained message, unless that skips messages whose deletion
   * the operator has not accepted.
   *
   * @param positions the group's offsets, where it has any
   */
  private void seekToStart(Set<TopicPartition> partitions, Map<TopicPartition, Long> positions)
      throws InterruptedException, ExecutionException, PartitionSender.StoppedException {
    // A topic that was created again also has its offsets out of range.
    if (!topic.refresh()) {
      return;
    }
    Map<TopicPartition, Long> startOffsets;
    try {
      startOffsets = consumer.beginningOffsets(partitions, KAFKA_TIMEOUT);
    } catch (RetriableException e) {
      LOG.warn("the first offsets of {} are unavailable; retrying: {}", partitions, e.getMessage());
      return;
    }
    List<TopicPartition> truncated =
        startOffsets.entrySet().stream()
            .filter(entry -> positions.getOrDefault(entry.getKey(), 0L) > entry.getValue())
            .map(Map.Entry::getKey)
            .toList();
    for (TopicPartition partition : truncated) {
      createSender(partition, startOffsets.getOrDefault(partition, 0L)).reportTruncation();
    }
    if (!truncated.isEmpty()) {
      throw new ConnectorException(
          truncated.stream()
                  .map(
                      partition ->
                          "offset %d of group %s is beyond the end of %s"
                              .formatted(positions.get(partition), settings.groupId(), partition))
                  .collect(Collectors.joining(", and "))
              + ", so Kafka has lost messages, perhaps of other partitions too. Import those labels from a file, then reset the group's offsets");
    }
    deletionCheck.checkStartOffsets(startOffsets, /* hasOffsets= */ !positions.isEmpty());
    // Unlike seekToBeginning, this fails at the next poll if Kafka deletes more in the meantime.
    startOffsets.forEach(consumer::seek);
    for (TopicPartition partition : startOffsets.keySet()) {
      startSender(partition, new OffsetAndMetadata(0));
    }
  }
}
