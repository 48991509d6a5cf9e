package labeljoin.control.source;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;

/**
 * What has been reported for one source partition. {@link SourceWatermarks} derives its watermark.
 *
 * @param directWatermark the highest that was sent without a stream's range
 * @param positions one for each stream
 */
record PartitionFacts(long directWatermark, List<Position> positions, @Nullable Hold hold) {
  static final PartitionFacts NONE = new PartitionFacts(Times.NONE, List.of(), null);

  private static final int MAX_STREAM_COUNT = 8;

  /**
   * Every message of the stream before {@code offset} is in the log, or was rejected.
   *
   * @param streamId empty if the stream has only been announced
   * @param leaderEpoch at least that of the last message before {@code offset}; null if unknown
   * @param watermark the highest that the stream has reported under this id
   * @param partitionCount the highest reported under this id, since a report may be late or stale
   * @param replacesEarlierId whether the stream has had another id, or may have
   * @param requiresReread whether an earlier release stored {@code offset} without an epoch, so
   *     that other messages may have replaced those before it
   */
  record Position(
      String stream,
      String streamId,
      long offset,
      @Nullable Integer leaderEpoch,
      long watermark,
      int partitionCount,
      boolean replacesEarlierId,
      boolean requiresReread) {
    Position limitWatermark(long limit) {
      return new Position(
          stream,
          streamId,
          offset,
          leaderEpoch,
          Math.min(watermark, limit),
          partitionCount,
          replacesEarlierId,
          requiresReread);
    }
  }

  /**
   * The first rejected message that no operator has accepted. It outlives its stream.
   *
   * @param offset null if an earlier release held the source
   * @param watermark the highest that passes no rejected message
   */
  record Hold(String stream, @Nullable Long offset, long watermark) {
    Hold limitWatermark(long limit) {
      return new Hold(stream, offset, Math.min(watermark, limit));
    }
  }

  /**
   * Returns why {@code range} does not continue what the cluster has, or null. While a restored
   * source {@code awaitsResend}, an accepted replacement may be outdated.
   */
  @Nullable Outcome findRefusal(StreamRange range, boolean awaitsResend) {
    Position known = findReadPosition(range.stream());
    boolean replacesEarlierId = known != null && known.replacesEarlierId;
    if (known != null && hasOtherId(range) && (!range.replacesStream() || awaitsResend)) {
      return new Outcome(null, known.streamId, replacesEarlierId, null, awaitsResend, null);
    }
    Position start = findStart(range);
    return range.startOffset() > start.offset || needsValidation(start, range)
        ? new Outcome(
            Math.min(start.offset, range.startOffset()),
            null,
            replacesEarlierId,
            null,
            awaitsResend,
            start.leaderEpoch)
        : null;
  }

  /**
   * Returns whether the messages before {@code range} may have replaced those that the cluster has.
   * A reader has no epoch after a reset of its offsets, and may have a later one after a restore.
   */
  private static boolean needsValidation(Position start, StreamRange range) {
    Integer startEpoch = range.startLeaderEpoch();
    if (startEpoch == null || range.startOffset() == 0 || range.truncatesStream()) {
      return false;
    }
    return start.leaderEpoch == null
        ? start.requiresReread
        : startEpoch < 0 || startEpoch > start.leaderEpoch;
  }

  /** Returns the position that {@code range} continues. */
  private Position findStart(StreamRange range) {
    Position known = findReadPosition(range.stream());
    if (known == null || hasOtherId(range)) {
      long offset = known == null && range.trustsStart() ? range.startOffset() : 0;
      return new Position(
          range.stream(), range.streamId(), offset, null, Times.NONE, 0, known != null, false);
    }
    return known.requiresReread && range.startOffset() == 0 && range.endOffset() > 0
        ? new Position(
            known.stream,
            known.streamId,
            0,
            null,
            known.watermark,
            known.partitionCount,
            known.replacesEarlierId,
            false)
        : known;
  }

  /** Returns the rejected offsets of {@code range} that no earlier range has covered, ascending. */
  List<Long> listNewRejections(StreamRange range) {
    long storedOffset = findStart(range).offset;
    return range.rejectedOffsets().stream()
        .filter(offset -> offset >= storedOffset)
        .sorted()
        .toList();
  }

  /** Applies a range that has no {@link #findRefusal refusal}. */
  PartitionFacts addRange(StreamRange range, long watermark) {
    Position start = findStart(range);
    boolean movesOffset = range.truncatesStream() || range.endOffset() > start.offset;
    boolean takesEpoch =
        movesOffset || (range.endOffset() == start.offset && start.leaderEpoch == null);
    Position end =
        new Position(
            range.stream(),
            range.streamId(),
            movesOffset ? range.endOffset() : start.offset,
            takesEpoch ? range.endLeaderEpoch() : start.leaderEpoch,
            Math.max(start.watermark, watermark),
            Math.max(start.partitionCount, range.partitionCount()),
            start.replacesEarlierId,
            start.requiresReread && !movesOffset);
    List<Long> rejections = range.skipsRejected() ? List.of() : listNewRejections(range);
    Hold nextHold = hold;
    if (!rejections.isEmpty()) {
      nextHold =
          hold == null
              ? new Hold(range.stream(), rejections.getFirst(), start.watermark)
              : hold.limitWatermark(start.watermark);
    }
    return new PartitionFacts(directWatermark, putPosition(end), nextHold);
  }

  /** Applies a range without an id, which changes nothing for a stream that has been read. */
  PartitionFacts announceStream(String stream, boolean isWithdrawn) {
    if (findReadPosition(stream) != null) {
      return this;
    }
    Position position = new Position(stream, "", 0, null, Times.NONE, 0, false, false);
    return isWithdrawn
        ? removeStream(stream)
        : new PartitionFacts(directWatermark, putPosition(position), hold);
  }

  private List<Position> putPosition(Position position) {
    if (findPosition(position.stream) != null) {
      return mapPositions(known -> known.stream.equals(position.stream) ? position : known);
    } else if (positions.size() >= MAX_STREAM_COUNT) {
      throw ServiceException.invalid(
          "a source takes at most %d topics; retire one with `labeljoin sources resume --retire-topic`"
              .formatted(MAX_STREAM_COUNT));
    }
    return Stream.concat(positions.stream(), Stream.of(position)).toList();
  }

  private List<Position> mapPositions(UnaryOperator<Position> update) {
    return positions.stream().map(update).toList();
  }

  PartitionFacts raiseDirectWatermark(long watermark) {
    return new PartitionFacts(Math.max(directWatermark, watermark), positions, hold);
  }

  PartitionFacts limitWatermarks(long limit) {
    return new PartitionFacts(
        Math.min(directWatermark, limit),
        mapPositions(position -> position.limitWatermark(limit)),
        hold == null ? null : hold.limitWatermark(limit));
  }

  PartitionFacts releaseHold() {
    return new PartitionFacts(directWatermark, positions, null);
  }

  PartitionFacts removeStream(String stream) {
    return new PartitionFacts(
        directWatermark,
        positions.stream().filter(position -> !position.stream.equals(stream)).toList(),
        hold);
  }

  boolean hasOtherId(StreamRange range) {
    Position known = findReadPosition(range.stream());
    return known != null && !known.streamId.equals(range.streamId());
  }

  @Nullable Position findReadPosition(String stream) {
    Position known = findPosition(stream);
    return known == null || known.streamId.isEmpty() ? null : known;
  }

  @Nullable Position findPosition(String stream) {
    return positions.stream()
        .filter(position -> position.stream.equals(stream))
        .findFirst()
        .orElse(null);
  }
}
