package labeljoin.log.collector;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.log.Segment;
import labeljoin.log.collector.Replies.HolderReport;
import labeljoin.log.protocol.LogProtocol.GroupOffsets;
import labeljoin.log.protocol.LogProtocol.StreamOffsets;
import labeljoin.log.protocol.LogProtocol.StreamReport;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;

/** How far the cuts cover one group's streams, its open barriers, and what may be truncated. */
public final class GroupProgress {
  /**
   * Lengths that include everything that the group acknowledged before {@code round} began.
   *
   * @param sealed whether the members that answered will acknowledge nothing more
   */
  private record Barrier(long round, Map<String, Long> lengths, boolean sealed) {}

  private static final int MAX_BARRIERS = 16;

  private final OffsetPages offsets;
  private final ArrayDeque<Barrier> barriers = new ArrayDeque<>();
  private final TruncationSchedule truncation;
  private GroupOffsets committed;

  /** No later cut has a segment of this group. For loaded offsets, the first round supplies it. */
  private long lastSegmentCut;

  private long answeredRound;
  private long coveredRound;
  private boolean sealCovered;

  public GroupProgress(OffsetPages offsets) {
    this.offsets = offsets;
    this.truncation = new TruncationSchedule(offsets);
    this.committed = copyOffsets();
    this.lastSegmentCut = offsets.getOffsets().isEmpty() ? 0 : Long.MAX_VALUE;
  }

  /**
   * Returns the offsets as of the start of the newest round. Only these may be shown to replicas.
   */
  public GroupOffsets getCommitted() {
    return committed;
  }

  /** Starts a round; the proposal of the previous one has been committed. */
  public void startRound(long cutNumber) {
    lastSegmentCut = Math.min(lastSegmentCut, cutNumber - 1);
    if (offsets.getChangedPageCount() > 0) {
      committed = copyOffsets();
      offsets.clearChanges();
    }
  }

  private GroupOffsets copyOffsets() {
    return new GroupOffsets(offsets.getGroupId(), new TreeMap<>(offsets.getOffsets()));
  }

  /** Adds the offsets to commit with this round's proposal. */
  public void putChangedOffsets(Map<String, byte[]> puts) {
    offsets.putChangedPages(puts);
  }

  /** Returns the group's keys in the metadata store. */
  public List<String> listKeys() {
    return offsets.listKeys();
  }

  long getCovered(String streamId) {
    return offsets.get(streamId).covered();
  }

  /** Returns the streams that have covered data which replicas must still keep. */
  List<String> listRetainedStreams() {
    return committed.streams().entrySet().stream()
        .filter(entry -> entry.getValue().covered() > entry.getValue().truncated())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the newest round in which a quorum answered. */
  public long getAnsweredRound() {
    return answeredRound;
  }

  /** Returns the newest round whose barrier the segments so far cover. */
  public long getCoveredRound() {
    return coveredRound;
  }

  /** Returns whether the segments so far cover everything that the group will ever acknowledge. */
  boolean isSealCovered() {
    return sealCovered;
  }

  /** Records that a segment, or for a watermark stream the collector's state, covers a range. */
  public void coverSegment(Segment segment, long cutNumber) {
    long truncated = offsets.get(segment.streamId()).truncated();
    offsets.put(segment.streamId(), new StreamOffsets(segment.endOffset(), truncated));
    truncation.recordSegment(segment);
    if (!StreamIds.hasKind(segment.streamId(), StreamKind.WATERMARKS)) {
      lastSegmentCut = cutNumber;
    }
  }

  /**
   * Opens a barrier if {@code replies}, which must be of this round, have a quorum, and closes the
   * covered ones.
   *
   * <p>A member that loses its seal could form a quorum with one that never had it. It asks a
   * coordinator first, so two seals end a group only if the coordinators know of them.
   *
   * @param coordinatorsHaveGroup whether every coordinator had stored {@code group} when the round
   *     began
   */
  public void advanceBarriers(
      long round, Group group, Replies replies, boolean coordinatorsHaveGroup) {
    if (!group.state().needsBarrier()) {
      answeredRound = round;
      coveredRound = round;
      return;
    }
    List<HolderReport> upToDate = replies.listUpToDateReports(group);
    List<HolderReport> sealed =
        upToDate.stream().filter(holder -> holder.report().sealed()).toList();
    if (upToDate.size() >= Replies.QUORUM_SIZE) {
      if (barriers.size() == MAX_BARRIERS) {
        barriers.removeLast();
      }
      long sealCount =
          replies.listMemberReports(group).stream()
              .filter(holder -> holder.report().sealed())
              .count();
      boolean isSealed =
          sealed.size() >= Replies.QUORUM_SIZE
              && (coordinatorsHaveGroup || sealCount == group.nodeIds().size());
      barriers.add(
          new Barrier(round, computeAcknowledgedBounds(isSealed ? sealed : upToDate), isSealed));
      answeredRound = round;
    }
    // A barrier may name an unacknowledged tail that is lost; a later one that is covered
    // supersedes it.
    for (Barrier barrier : barriers) {
      if (barrier.lengths().entrySet().stream()
          .allMatch(entry -> getCovered(entry.getKey()) >= entry.getValue())) {
        coveredRound = barrier.round();
        sealCovered |= barrier.sealed();
      }
    }
    barriers.removeIf(barrier -> barrier.round() <= coveredRound);
  }

  /**
   * Two of three members hold each acknowledged append. So the longer of two answers bounds a
   * stream's acknowledged length, and so does the second longest of three.
   */
  private static Map<String, Long> computeAcknowledgedBounds(List<HolderReport> reports) {
    Map<String, List<Long>> lengthsByStream = new HashMap<>();
    for (HolderReport holder : reports) {
      for (StreamReport stream : holder.report().streams()) {
        lengthsByStream
            .computeIfAbsent(stream.streamId(), _ -> new ArrayList<>())
            .add(stream.length());
      }
    }
    int rank = reports.size() - Replies.QUORUM_SIZE;
    Map<String, Long> bounds = new HashMap<>();
    lengthsByStream.forEach(
        (streamId, lengths) -> {
          lengths.sort(Comparator.reverseOrder());
          bounds.put(streamId, rank < lengths.size() ? lengths.get(rank) : 0);
        });
    return bounds;
  }

  /** Returns the bytes that the cuts cover and that are not truncated. */
  public long countRetainedBytes() {
    return offsets.getOffsets().values().stream()
        .mapToLong(stream -> stream.covered() - stream.truncated())
        .sum();
  }

  /** Lets the checkpoint of a cut of an earlier term truncate this group's {@code segments}. */
  public void addInheritedCut(long cutNumber, List<Segment> segments) {
    truncation.addInheritedCut(cutNumber, segments);
  }

  /**
   * Truncates what the join checkpointed at least {@link LogLimits#truncationSlackMillis} ago, as
   * far as that changes at most {@code maxPageCount} further pages. Returns how many it changed.
   */
  public int advanceTruncation(
      long checkpointedCut, long nowMillis, LogLimits limits, int maxPageCount) {
    truncation.addPointIfDue(lastSegmentCut, nowMillis, limits);
    return truncation.truncateStreams(
        checkpointedCut, nowMillis, limits.truncationSlackMillis(), maxPageCount);
  }
}
