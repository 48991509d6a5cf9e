package labeljoin.log.replica;

import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol.StreamInventory;
import labeljoin.log.protocol.RangeSet.Range;
import labeljoin.log.protocol.Watermarks;
import labeljoin.log.wal.ChunkLocation;
import labeljoin.log.wal.WalFile;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of all streams on this replica, and the groups as it knows them. Use it on the log's
 * loop.
 */
final class StreamCatalog {
  private final String selfId;
  private final int extentBytes;
  private final TreeMap<String, StreamIndex> streams = new TreeMap<>();
  private long[] watermarks;
  private ReplicaGroups groups;

  /**
   * Whether a collector has confirmed that the metadata is as new as what peers report. Until then
   * their truncations and groups discard no stored chunk: if the metadata and the join went back to
   * an older copy, a newer peer relies on checkpoints that no longer exist.
   */
  private boolean confirmed;

  StreamCatalog(NodeContext context, LogLimits limits, StateStore.State saved) {
    this.selfId = context.getSelf().id();
    this.extentBytes = limits.extentBytes();
    this.watermarks = Watermarks.createEmpty(context);
    this.groups = saved.groups();
    saved
        .truncations()
        .forEach(entry -> truncateStream(entry.streamId(), entry.groupId(), entry.offset()));
    setGroups(groups);
  }

  ReplicaGroups getGroups() {
    return groups;
  }

  /** Drops the streams of deleted groups, and applies declared losses. */
  void setGroups(ReplicaGroups newGroups) {
    groups = newGroups;
    for (StreamIndex stream : List.copyOf(streams.values())) {
      if (!keepsGroup(stream.getGroupId())) {
        stream.truncatePrefix(Long.MAX_VALUE);
        streams.remove(stream.getStreamId());
      }
    }
    for (ReplicaGroups.Group group : listHeldGroups()) {
      for (Segment lost : group.lostSegments()) {
        getOrCreateStream(lost.streamId(), group.id())
            .addLostRange(lost.startOffset(), lost.endOffset());
      }
    }
  }

  /** Call it once a collector with these groups, or newer ones, polls this process. */
  void confirmDeletions() {
    if (!confirmed) {
      confirmed = true;
      setGroups(groups);
    }
  }

  private boolean keepsGroup(long groupId) {
    return !confirmed || holdsGroup(groupId);
  }

  List<ReplicaGroups.Group> listHeldGroups() {
    return groups.groups().stream().filter(group -> group.getHolderIds().contains(selfId)).toList();
  }

  /** Returns true also for a group that this replica does not know yet. */
  boolean holdsGroup(long groupId) {
    ReplicaGroups.Group group = groups.findGroup(groupId);
    return group == null ? groupId >= groups.nextGroupId() : group.getHolderIds().contains(selfId);
  }

  @Nullable StreamIndex findStream(String streamId) {
    return streams.get(streamId);
  }

  Collection<StreamIndex> getStreams() {
    return streams.values();
  }

  long[] copyWatermarks() {
    return watermarks.clone();
  }

  /** Returns the first part of {@code range} that this replica lacks, or null. */
  private @Nullable Range findFirstGap(String streamId, Range range) {
    StreamIndex stream = streams.get(streamId);
    return stream == null ? range : stream.findFirstGap(range);
  }

  /** Returns the first range from {@code minOffset} on that a peer has and this replica lacks. */
  @Nullable Range findFirstGap(StreamInventory inventory, long minOffset) {
    for (Range range : inventory.ranges()) {
      if (range.end() <= minOffset) {
        continue;
      }
      Range gap =
          findFirstGap(
              inventory.streamId(), new Range(Math.max(range.start(), minOffset), range.end()));
      if (gap != null) {
        return gap;
      }
    }
    return null;
  }

  boolean holdsChunk(Chunk chunk) {
    return findFirstGap(chunk.streamId(), new Range(chunk.startOffset(), chunk.getEndOffset()))
        == null;
  }

  boolean lacksData(StreamInventory inventory) {
    return holdsGroup(inventory.groupId()) && findFirstGap(inventory, 0) != null;
  }

  void addChunk(WalFile file, ChunkLocation chunk) {
    watermarks = Watermarks.applyUpdates(chunk.watermarkUpdates(), watermarks);
    if (keepsGroup(chunk.groupId())) {
      getOrCreateStream(chunk.streamId(), chunk.groupId()).addChunk(file, chunk, extentBytes);
    }
  }

  void removeFile(WalFile file) {
    streams.values().forEach(stream -> stream.removeFile(file));
  }

  /**
   * Creates the stream if it is unknown. {@code offset} must have been committed by the collector.
   */
  void truncateStream(String streamId, long groupId, long offset) {
    if (holdsGroup(groupId)) {
      getOrCreateStream(streamId, groupId).truncatePrefix(offset);
    }
  }

  /** Adopts a peer's truncation, once deletions are {@link #confirmed}. */
  void adoptTruncation(StreamInventory inventory) {
    if (confirmed) {
      truncateStream(inventory.streamId(), inventory.groupId(), inventory.truncatedOffset());
    }
  }

  List<StateStore.Truncation> listTruncations() {
    return streams.values().stream()
        .filter(stream -> stream.getTruncatedOffset() > 0)
        .map(
            stream ->
                new StateStore.Truncation(
                    stream.getStreamId(), stream.getGroupId(), stream.getTruncatedOffset()))
        .toList();
  }

  List<StreamInventory> listInventory(LongPredicate includesGroup) {
    return streams.values().stream()
        .filter(stream -> includesGroup.test(stream.getGroupId()))
        .map(
            stream ->
                new StreamInventory(
                    stream.getStreamId(),
                    stream.getGroupId(),
                    stream.getTruncatedOffset(),
                    stream.listRanges()))
        .toList();
  }

  private StreamIndex getOrCreateStream(String streamId, long groupId) {
    return streams.computeIfAbsent(streamId, _ -> new StreamIndex(streamId, groupId));
  }
}
