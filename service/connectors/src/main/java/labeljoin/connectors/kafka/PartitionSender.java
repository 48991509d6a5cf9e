package labeljoin.connectors.kafka;

import io.grpc.Status;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelReceipt;
import labeljoin.api.v1.StreamRange;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.LabelSink;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.request.RequestRules;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the messages of one topic partition durable, in the cluster or in the dead-letter topic.
 * Each batch names its range of offsets, so that the cluster can tell a gap.
 */
final class PartitionSender {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionSender.class);
  static final Set<Status.Code> RETRIABLE_CODES =
      EnumSet.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

  /** A message that is further ahead has a wrong time zone or date, and not a fast clock. */
  private static final Duration MAX_EARLINESS = Duration.ofMinutes(10);

  /** The connector was stopped while the cluster was unavailable. */
  static final class StoppedException extends Exception {
    private static final long serialVersionUID = 1;
  }

  /**
   * The partition must be read again from {@code offset}, after {@code delay}.
   *
   * @param leaderEpoch the cluster's, under which the consumer must validate {@code offset}
   * @param isGap whether the cluster asked for it, since it may lack messages from {@code offset}
   *     on
   */
  record Rewind(long offset, Optional<Integer> leaderEpoch, Duration delay, boolean isGap) {}

  private record Message(
      ConsumerRecord<byte[], byte[]> record,
      @Nullable LabelMessage content,
      String rejectionReason) {}

  private final int partition;
  private final KafkaConnector.Settings settings;
  private final TopicWatcher topic;
  private final LabelTarget target;
  private final RejectedMessages rejected;
  private final BooleanSupplier isStopped;
  private long nextOffset;

  /** The leader epoch under which the consumer validates {@link #nextOffset}. */
  private Optional<Integer> nextLeaderEpoch;

  private boolean isConfirmed;

  /** Creates a sender whose first range starts at {@code startOffset}. */
  PartitionSender(
      int partition,
      long startOffset,
      Optional<Integer> startLeaderEpoch,
      KafkaConnector.Settings settings,
      TopicWatcher topic,
      LabelTarget target,
      RejectedMessages rejected,
      BooleanSupplier isStopped) {
    this.partition = partition;
    this.settings = settings;
    this.topic = topic;
    this.target = target;
    this.rejected = rejected;
    this.isStopped = isStopped;
    topic.addPartition(partition);
    nextOffset = startOffset;
    nextLeaderEpoch = startLeaderEpoch;
  }

  /** Returns whether the cluster has accepted a range since the start or the last gap. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  /** Returns the offset before which every message is durable. */
  long getNextOffset() {
    return nextOffset;
  }

  /**
   * Lowers the start of the next range, in case the group's offset changed after the consumer read
   * it.
   */
  void limitStart(long offset) {
    if (offset < nextOffset) {
      nextOffset = offset;
      nextLeaderEpoch = Optional.empty();
    }
  }

  /**
   * Sends the messages up to {@code end}. Returns null if all are durable. Each refused message
   * takes several calls, so it leaves the rest to the next poll once {@code isCommitDue}.
   */
  @Nullable Rewind sendRecords(
      List<ConsumerRecord<byte[], byte[]>> records,
      OffsetAndMetadata end,
      BooleanSupplier isCommitDue)
      throws StoppedException {
    List<Message> messages = records.stream().map(this::parseMessage).toList();
    if (messages.stream()
            .anyMatch(message -> message.content != null && message.content.watermark() != null)
        && !topic.confirmPartitionCount()) {
      LOG.warn("too few brokers give the partition count of topic {}; retrying", topic.getName());
      return new Rewind(
          records.getFirst().offset(), Optional.empty(), Duration.ZERO, /* isGap= */ false);
    }
    // A range with a rejected message is held whole, but the watermarks before that one count.
    int validCount = (int) messages.stream().takeWhile(message -> message.content != null).count();
    return validCount > 0 && validCount < messages.size()
        ? sendInTwoParts(messages, validCount, end, isCommitDue)
        : sendMessages(messages, end, isCommitDue);
  }

  /** Sends a watermark that holds once the messages before {@link #getNextOffset} are durable. */
  @Nullable Rewind sendProbe(LatenessWatermarks.Probe probe) throws StoppedException {
    LabelBatch.Builder batch = createBatch(List.of(), nextOffset).setWatermarkMs(probe.watermark());
    batch
        .getRangeBuilder()
        .setPartitionCount(Math.max(probe.partitionCount(), topic.getPartitionCount()));
    try {
      return sendBatch(batch.build());
    } catch (LabeljoinException e) {
      LOG.warn("a watermark was refused: {}", requireRefusal(e));
      return null;
    }
  }

  /** Returns what the cluster knows of the topic, by sending an empty range. */
  LabelReceipt fetchStreamState() throws StoppedException {
    return fetchReceipt(createBatch(List.of(), nextOffset).build());
  }

  /** Returns whether the next range would replace the id that the cluster has for the topic. */
  boolean isReplacementPending() throws StoppedException {
    LabelBatch.Builder batch = createBatch(List.of(), nextOffset);
    if (!batch.getRange().getReplacesStream()) {
      return false;
    }
    batch.getRangeBuilder().setReplacesStream(false);
    LabelReceipt receipt = callWithRetries(() -> target.sendBatch(batch.build()));
    if (receipt.hasKnownStreamId() && !receipt.getAwaitsResend()) {
      return true;
    }
    checkReceipt(receipt);
    return false;
  }

  /** Lowers the cluster's offset to this sender's, since new messages will reuse the later ones. */
  void reportTruncation() throws StoppedException {
    LabelBatch.Builder batch = createBatch(List.of(), nextOffset);
    batch.getRangeBuilder().setTruncatesStream(true);
    fetchReceipt(batch.build());
  }

  private Message parseMessage(ConsumerRecord<byte[], byte[]> record) {
    try {
      return new Message(record, LabelMessage.parse(record, settings.mapping()), "");
    } catch (ConnectorException e) {
      return new Message(record, null, String.valueOf(e.getMessage()));
    }
  }

  /**
   * The cluster refuses a batch whole, so a refused one is halved until the message at fault is
   * alone.
   */
  private @Nullable Rewind sendMessages(
      List<Message> messages, OffsetAndMetadata end, BooleanSupplier isCommitDue)
      throws StoppedException {
    String refusal;
    try {
      LabelBatch.Builder builder = createBatch(messages, end.offset());
      end.leaderEpoch().ifPresent(builder.getRangeBuilder()::setEndLeaderEpoch);
      LabelBatch batch = builder.build();
      RequestRules.checkLabelCount(batch.getLabelsCount());

      Rewind rewind = sendBatch(batch);
      if (rewind == null) {
        messages.stream()
            .filter(message -> message.content == null)
            .forEach(message -> rejected.add(message.record, message.rejectionReason));
      }
      return rewind;
    } catch (LabeljoinException e) {
      refusal = requireRefusal(e);
    } catch (ServiceException tooLarge) {
      refusal = String.valueOf(tooLarge.getMessage());
    }
    if (messages.size() > 1) {
      return sendInTwoParts(messages, messages.size() / 2, end, isCommitDue);
    }
    LabelMessage content = messages.isEmpty() ? null : messages.getFirst().content;
    if (content == null) {
      // Not even an empty batch is accepted, so no message is at fault.
      throw new ConnectorException(refusal);
    }
    Duration delay = findRetryDelay(content);
    ConsumerRecord<byte[], byte[]> record = messages.getFirst().record;
    return delay != null
        ? new Rewind(record.offset(), Optional.empty(), delay, /* isGap= */ false)
        : sendMessages(
            List.of(new Message(record, null, refusal.replace("labels[0].", ""))),
            end,
            isCommitDue);
  }

  private @Nullable Rewind sendInTwoParts(
      List<Message> messages, int firstCount, OffsetAndMetadata end, BooleanSupplier isCommitDue)
      throws StoppedException {
    ConsumerRecord<byte[], byte[]> next = messages.get(firstCount).record;
    Rewind rewind =
        sendMessages(
            messages.subList(0, firstCount),
            new OffsetAndMetadata(next.offset(), next.leaderEpoch(), ""),
            isCommitDue);
    if (rewind != null) {
      return rewind;
    }
    return isCommitDue.getAsBoolean()
        ? new Rewind(next.offset(), Optional.empty(), Duration.ZERO, /* isGap= */ false)
        : sendMessages(messages.subList(firstCount, messages.size()), end, isCommitDue);
  }

  /** Returns when the cluster will accept a message that is slightly early, and otherwise null. */
  private @Nullable Duration findRetryDelay(LabelMessage message) throws StoppedException {
    Discovery cluster = callWithRetries(target::getDiscovery);
    long time =
        Math.max(
            message.labels().stream().mapToLong(Label::getLabelTimeMs).max().orElse(Times.NONE),
            Objects.requireNonNullElse(message.watermark(), Times.NONE));
    long leadWallMillis = (long) ((time - cluster.getNowMs()) / cluster.getSpeed());
    if (leadWallMillis <= 0 || leadWallMillis > MAX_EARLINESS.toMillis()) {
      return null;
    }
    return Duration.ofMillis(Math.max(0, leadWallMillis - RequestRules.MAX_LEAD_WALL_MILLIS))
        .plusSeconds(1);
  }

  private LabelBatch.Builder createBatch(List<Message> messages, long endOffset) {
    StreamRange.Builder range =
        StreamRange.newBuilder()
            .setStream(topic.getName())
            .setStreamId(topic.getId().toString())
            .setPartitionCount(topic.getPartitionCount())
            .setGroup(settings.groupId())
            .setStartOffset(nextOffset)
            .setStartLeaderEpoch(nextLeaderEpoch.orElse(-1))
            .setEndOffset(endOffset)
            .setSkipsRejected(settings.skipsRejected())
            .setReplacesStream(topic.getId().toString().equals(settings.acceptedTopicId()));
    LabelBatch.Builder batch =
        LabelBatch.newBuilder().setSource(settings.source()).setPartition(partition);

    for (Message message : messages) {

      LabelMessage content = message.content;
      if (content == null) {
        range.addRejectedOffsets(message.record.offset());

        continue;
      }
      batch.addAllLabels(content.labels());
      if (content.watermark() != null
          && (!batch.hasWatermarkMs() || content.watermark() > batch.getWatermarkMs())) {
        batch.setWatermarkMs(content.watermark());
      }
    }

    return batch.setRange(range);
  }

  private LabelReceipt fetchReceipt(LabelBatch batch) throws StoppedException {
    LabelReceipt receipt = callWithRetries(() -> target.sendBatch(batch));
    checkReceipt(receipt);
    return receipt;
  }

  private void checkReceipt(LabelReceipt receipt) {
    if (receipt.hasKnownStreamId() && receipt.getAwaitsResend()) {
      throw new ConnectorException(
          "topic %s was created again after the backup. Import the earlier topic's labels since the backup from a file, remove any --accept-deleted-before, run `labeljoin sources resume %s`, and start the connector again with --accept-topic-id %s"
              .formatted(topic.getName(), settings.source(), topic.getId()));
    } else if (receipt.hasKnownStreamId()) {
      throw topic.createRecreationFailure(topic.getId());
    } else if (receipt.hasOtherGroup()) {
      throw new ConnectorException(
          "group %s already reads topic %s for source %s; stop its connectors, or give group %s a source or a topic of its own"
              .formatted(
                  receipt.getOtherGroup(), topic.getName(), settings.source(), settings.groupId()));
    }
  }

  private @Nullable Rewind sendBatch(LabelBatch batch) throws StoppedException {
    LabelReceipt receipt = fetchReceipt(batch);
    StreamRange range = batch.getRange();
    isConfirmed = !receipt.hasResumeOffset();
    if (isConfirmed) {
      if (range.hasEndLeaderEpoch()) {
        nextLeaderEpoch = Optional.of(range.getEndLeaderEpoch());
      } else if (range.getEndOffset() != nextOffset) {
        nextLeaderEpoch = Optional.empty();
      }
      nextOffset = range.getEndOffset();
      return null;
    }
    nextOffset = receipt.getResumeOffset();
    nextLeaderEpoch =
        receipt.hasResumeLeaderEpoch()
            ? Optional.of(receipt.getResumeLeaderEpoch())
            : Optional.empty();
    if (nextOffset < range.getStartOffset()) {
      LOG.warn(
          "the cluster has partition {} of topic {} only up to offset {}, as after a restore or a reset of the group's offsets; reading it again from there",
          partition,
          topic.getName(),
          nextOffset);
    }
    return new Rewind(nextOffset, nextLeaderEpoch, Duration.ZERO, /* isGap= */ true);
  }

  private static String requireRefusal(LabeljoinException failure) {
    if (failure.getCode() != Status.Code.INVALID_ARGUMENT) {
      throw failure;
    }
    return String.valueOf(failure.getMessage());
  }

  private <T> T callWithRetries(Supplier<CompletableFuture<T>> call) throws StoppedException {
    while (!isStopped.getAsBoolean()) {
      try {
        return LabelSink.await(call.get());
      } catch (LabeljoinException e) {
        if (!RETRIABLE_CODES.contains(e.getCode())) {
          throw e;
        }
        LOG.warn("the cluster is unavailable; retrying: {}", e.getMessage());
      }
    }
    throw new StoppedException();
  }
}
