package labeljoin.control.source;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import labeljoin.control.source.PartitionFacts.Hold;
import labeljoin.control.source.PartitionFacts.Position;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.Report;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.SourceStates.HeldPartition;
import labeljoin.core.cluster.SourceStates.PartitionCount;
import labeljoin.core.cluster.SourceStates.SourceState;
import labeljoin.core.config.PipelineConfig;

/**
 * All that is known of one source, and the pure functions that apply an event to it. No event
 * computes a watermark: {@link SourceWatermarks} derives them from these facts. A parameter {@code
 * nextCut} is the first cut that shows a changed partition count.
 *
 * @param partitions by number. The list may be shorter or longer than the partition count
 */
record SourceFacts(Header header, List<PartitionFacts> partitions) {
  private static final int MAX_RESIZE_COUNT = 1024;

  /**
   * The facts that belong to no partition. {@link SourceState} describes the other components.
   *
   * @param requestedCount the partition count that an operator last set, or 0
   */
  record Header(
      List<PartitionCount> partitionCounts,
      int requestedCount,
      long rejectedCount,
      boolean awaitsResend,
      boolean usesAliases) {}

  record Transition(SourceFacts facts, Outcome outcome) {}

  static SourceFacts create(int configuredCount) {
    return new SourceFacts(
        new Header(List.of(new PartitionCount(0, configuredCount)), 0, 0, false, false), List.of());
  }

  int getConfiguredCount() {
    return header.partitionCounts.getFirst().count();
  }

  int getPartitionCount() {
    return header.partitionCounts.getLast().count();
  }

  PartitionFacts getPartition(int partition) {
    return partition < partitions.size() ? partitions.get(partition) : PartitionFacts.NONE;
  }

  /** Returns whether {@code position} has its stream's current id, which is that in partition 0. */
  boolean isCurrent(Position position) {
    Position first = getPartition(0).findReadPosition(position.stream());
    return first == null || first.streamId().equals(position.streamId());
  }

  Stream<Position> streamPositions() {
    return partitions.stream().flatMap(partition -> partition.positions().stream());
  }

  SourceState getState() {
    List<HeldPartition> heldPartitions = new ArrayList<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      Hold hold = partitions.get(partition).hold();
      if (hold != null) {
        heldPartitions.add(new HeldPartition(partition, hold.stream(), hold.offset()));
      }
    }
    return new SourceState(
        header.partitionCounts,
        header.rejectedCount,
        heldPartitions,
        header.awaitsResend,
        header.usesAliases);
  }

  Transition applyReport(Report report, long nextCut) {
    PartitionFacts previous = getPartition(report.partition());
    StreamRange range = report.range();
    SourceFacts next;
    if (range == null) {
      next = putPartition(report.partition(), previous.raiseDirectWatermark(report.watermark()));
    } else if (range.streamId().isEmpty()) {
      next =
          putPartition(
              report.partition(), previous.announceStream(range.stream(), range.truncatesStream()));
    } else {
      Outcome refusal = previous.findRefusal(range, header.awaitsResend);
      if (refusal != null) {
        return new Transition(this, refusal);
      }
      next = addRange(report.partition(), range, report.watermark()).updateCount(nextCut);
    }
    Position position =
        range == null ? null : next.getPartition(report.partition()).findPosition(range.stream());
    boolean replacesEarlierId = position != null && position.replacesEarlierId();
    return new Transition(
        next, new Outcome(null, null, replacesEarlierId, null, header.awaitsResend, null));
  }

  private SourceFacts addRange(int partition, StreamRange range, long watermark) {
    PartitionFacts previous = getPartition(partition);
    SourceFacts next = putPartition(partition, previous.addRange(range, watermark));
    if (partition == 0
        && (previous.hasOtherId(range) || previous.findReadPosition(range.stream()) == null)) {
      // No report will replace the positions in partitions that only an earlier id had.
      for (int other = Math.max(1, range.partitionCount()); other < partitions.size(); other++) {
        if (partitions.get(other).hasOtherId(range)) {
          next = next.putPartition(other, partitions.get(other).removeStream(range.stream()));
        }
      }
    }
    return next.withHeader(
        new Header(
            header.partitionCounts,
            header.requestedCount,
            header.rejectedCount + previous.listNewRejections(range).size(),
            header.awaitsResend,
            header.usesAliases));
  }

  /** Sets the partition count, which stays at least that of the widest stream. */
  SourceFacts resize(int requestedCount, long nextCut) {
    if (requestedCount < getConfiguredCount()
        || requestedCount > PipelineConfig.MAX_PARTITIONS_PER_SOURCE) {
      throw ServiceException.invalid(
          "partitions must be from %d, as configured for this source, to %d"
              .formatted(getConfiguredCount(), PipelineConfig.MAX_PARTITIONS_PER_SOURCE));
    }
    return withCounts(header.partitionCounts, requestedCount).updateCount(nextCut);
  }

  /** Ends the wait for {@code stream}. Its rejected messages still hold their partitions. */
  SourceFacts retireStream(String stream, long nextCut) {
    return mapPartitions(partition -> partition.removeStream(stream)).updateCount(nextCut);
  }

  /** Accepts that the rejected messages, and those that a restore lost, have been dealt with. */
  SourceFacts resume() {
    return mapPartitions(PartitionFacts::releaseHold).withFlags(false, header.usesAliases);
  }

  SourceFacts requireResend() {
    return withFlags(true, header.usesAliases);
  }

  SourceFacts markAliasUse() {
    return withFlags(header.awaitsResend, true);
  }

  SourceFacts limitWatermarks(long limit) {
    return mapPartitions(partition -> partition.limitWatermarks(limit));
  }

  /** Returns the partition count that the configuration, the operator and the streams require. */
  int computeRequiredCount() {
    return streamPositions()
        .filter(this::isCurrent)
        .mapToInt(Position::partitionCount)
        .reduce(Math.max(getConfiguredCount(), header.requestedCount), Math::max);
  }

  SourceFacts updateCount(long nextCut) {
    int count = computeRequiredCount();
    if (count == getPartitionCount()) {
      return this;
    } else if (header.partitionCounts.size() > MAX_RESIZE_COUNT) {
      throw ServiceException.invalid(
          "partitions of this source has changed %d times, which is the limit"
              .formatted(MAX_RESIZE_COUNT));
    }
    List<PartitionCount> counts = new ArrayList<>(header.partitionCounts);
    counts.add(new PartitionCount(nextCut, count));
    return withCounts(List.copyOf(counts), header.requestedCount);
  }

  SourceFacts putPartition(int partition, PartitionFacts facts) {
    List<PartitionFacts> next = new ArrayList<>(partitions);
    while (next.size() <= partition) {
      next.add(PartitionFacts.NONE);
    }
    next.set(partition, facts);
    return new SourceFacts(header, List.copyOf(next));
  }

  private SourceFacts mapPartitions(UnaryOperator<PartitionFacts> update) {
    return new SourceFacts(header, partitions.stream().map(update).toList());
  }

  SourceFacts withCounts(List<PartitionCount> counts, int requestedCount) {
    return withHeader(
        new Header(
            counts, requestedCount, header.rejectedCount, header.awaitsResend, header.usesAliases));
  }

  private SourceFacts withFlags(boolean awaitsResend, boolean usesAliases) {
    return withHeader(
        new Header(
            header.partitionCounts,
            header.requestedCount,
            header.rejectedCount,
            awaitsResend,
            usesAliases));
  }

  private SourceFacts withHeader(Header next) {
    return new SourceFacts(next, partitions);
  }
}
