package labeljoin.log.protocol;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Endpoint;
import labeljoin.log.protocol.RangeSet.Range;
import org.jspecify.annotations.Nullable;

/** The messages of the log. Each request may be lost, reordered or repeated. */
public final class LogProtocol {
  /** Between replicas: announces an incarnation and returns an inventory. */
  public static final Endpoint<SyncRequest, SyncReply> SYNC =
      new Endpoint<>(
          "log.sync", 1, SyncRequest.class, SyncReply.class, Endpoint.TrafficClass.CONTROL);

  /** Between replicas: returns chunks that the caller lacks. */
  public static final Endpoint<FetchRequest, FetchReply> FETCH =
      new Endpoint<>(
          "log.fetch", 2, FetchRequest.class, FetchReply.class, Endpoint.TrafficClass.BULK);

  /** From the collector: tells what the cuts cover and returns what they do not. */
  public static final Endpoint<PollRequest, PollReply> POLL =
      new Endpoint<>(
          "log.poll", 1, PollRequest.class, PollReply.class, Endpoint.TrafficClass.CONTROL);

  /** From a non-member writer: repeats the acknowledgement of a stream, without any data. */
  public static final Endpoint<LengthRequest, LengthReply> READ_LENGTH =
      new Endpoint<>(
          "log.read-length",
          3,
          LengthRequest.class,
          LengthReply.class,
          Endpoint.TrafficClass.SCORING);

  /** From a rebooted replica: asks a peer for the view of a node that it cannot reach itself. */
  public static final Endpoint<RelayRequest, RelayReply> RELAY_VIEW =
      new Endpoint<>(
          "log.relay-view", 1, RelayRequest.class, RelayReply.class, Endpoint.TrafficClass.CONTROL);

  /** From that peer: returns a replica's groups, which may be newer than those of its agent. */
  public static final Endpoint<Endpoint.Empty, ReplicaGroups> READ_GROUPS =
      new Endpoint<>(
          "log.read-groups",
          1,
          Endpoint.Empty.class,
          ReplicaGroups.class,
          Endpoint.TrafficClass.CONTROL);

  private LogProtocol() {}

  /**
   * Names the node to ask.
   *
   * @param isMember whether to ask its replica too
   */
  public record RelayRequest(String nodeId, int generation, boolean isMember) {}

  /** That node's answers. {@code replicaGroups} is null unless the request asked for them. */
  public record RelayReply(PeerViewReader.View view, @Nullable ReplicaGroups replicaGroups) {}

  /**
   * At least one chunk of one stream, in stream order.
   *
   * @param slackMicros the time that the commit may take without delaying the writer noticeably
   */
  public record AppendRequest(List<Chunk> chunks, int slackMicros)
      implements PackedMessage.Borrowing {
    public AppendRequest(List<Chunk> chunks) {
      this(chunks, 0);
    }

    public static AppendRequest readFrom(DataInput input) throws IOException {
      return new AppendRequest(Chunk.readList(input), input.readInt());
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      Chunk.writeList(chunks, output);
      output.writeInt(slackMicros);
    }

    @Override
    public int estimateSize() {
      return Chunk.estimateSize(chunks) + Integer.BYTES;
    }
  }

  /**
   * Asks for the length of one stream.
   *
   * @param generations by node id, the generation at which the writer calls each member that it
   *     asks
   */
  public record LengthRequest(String streamId, long groupId, Map<String, Integer> generations) {}

  /**
   * The length of the stream's fsynced prefix on that replica.
   *
   * @param replacedIds the members of the request of which the replica knows a later generation
   */
  public record LengthReply(long length, List<String> replacedIds) {}

  /** The length of the stream's fsynced prefix on that replica. */
  public record AppendReply(long length) implements PackedMessage {
    public static AppendReply readFrom(DataInput input) throws IOException {
      return new AppendReply(input.readLong());
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(length);
    }

    @Override
    public int estimateSize() {
      return Long.BYTES;
    }
  }

  /**
   * A position up to which a node's write-ahead log was fsynced. An older disk does not reach it.
   *
   * @param generation rises when the node learns that its disk is empty or older. A position of a
   *     lower generation, which a peer on an older disk may still remember, proves nothing
   */
  public record DiskPosition(long generation, long fileSequence, long fileSalt, long length) {
    public static final Comparator<DiskPosition> ORDER =
        Comparator.comparingLong(DiskPosition::generation)
            .thenComparingLong(DiskPosition::fileSequence)
            .thenComparingLong(DiskPosition::length);
  }

  /**
   * Asks for a peer's inventory.
   *
   * @param incarnation changes when the sender restarts or loses data
   * @param diskPosition for the receiver to remember; null until the sender has checked the
   *     position that the receiver remembers now
   */
  public record SyncRequest(
      long incarnation,
      @Nullable DiskPosition diskPosition,
      long groupsVersion,
      List<Long> groupIds) {}

  /**
   * A peer's inventory.
   *
   * @param writable whether its write-ahead log takes appends of every kind
   * @param acceptsLabels whether it takes labels, perhaps on a disk that is too full for
   *     predictions. Release 0.4.0 omits this component and the next
   * @param acceptsWatermarks the same for watermarks and tombstones
   * @param recovered whether it has indexed its files; if not, {@code streams} is incomplete
   * @param rememberedPosition the last position that the caller sent
   * @param newerGroups the peer's groups, if their version is above the caller's
   * @param trustedGroupIds the groups in which the peer is not suspect
   */
  public record SyncReply(
      long incarnation,
      boolean writable,
      boolean acceptsLabels,
      boolean acceptsWatermarks,
      boolean recovered,
      @Nullable DiskPosition rememberedPosition,
      @Nullable ReplicaGroups newerGroups,
      List<Long> trustedGroupIds,
      List<StreamInventory> streams) {}

  /** What a replica has fsynced of a stream. {@code ranges} includes the truncated prefix. */
  public record StreamInventory(
      String streamId, long groupId, long truncatedOffset, List<Range> ranges) {}

  /** Asks for the first chunks of a range. */
  public record FetchRequest(String streamId, Range range) {}

  /** At least one chunk, in stream order. */
  public record FetchReply(List<Chunk> chunks) implements PackedMessage {
    public static FetchReply readFrom(DataInput input) throws IOException {
      return new FetchReply(Chunk.readList(input));
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      Chunk.writeList(chunks, output);
    }

    @Override
    public int estimateSize() {
      return Chunk.estimateSize(chunks);
    }
  }

  /**
   * The collector's committed state of a stream.
   *
   * @param covered the cuts hold everything before this offset
   * @param truncated replicas may delete everything before this offset
   */
  public record StreamOffsets(long covered, long truncated) {
    public static final StreamOffsets NONE = new StreamOffsets(0, 0);
  }

  /** The collector's committed state of a group, by stream id. */
  public record GroupOffsets(long groupId, Map<String, StreamOffsets> streams) {}

  /**
   * Lists the groups that the receiver holds.
   *
   * @param groupsVersion the offsets are at least as new as this version of the groups
   */
  public record PollRequest(List<GroupOffsets> groups, long groupsVersion) {
    public PollRequest(List<GroupOffsets> groups) {
      this(groups, 0);
    }
  }

  /**
   * A replica's state.
   *
   * @param watermarks by feed index, the highest in the chunks that it has fsynced
   * @param groups empty until it has indexed its files
   */
  public record PollReply(
      long incarnation, boolean writable, long[] watermarks, List<GroupReport> groups) {}

  /**
   * A replica's state in one group.
   *
   * @param upToDate whether it holds everything that it ever acknowledged. If not, a missing stream
   *     means "unknown" and not "absent"
   * @param unverified whether its machine has rebooted, and nothing has shown its disk to be
   *     current
   * @param sealed whether it durably refuses appends
   * @param streams sorted by id; omits each stream of which it holds exactly the covered prefix
   */
  public record GroupReport(
      long groupId,
      boolean upToDate,
      boolean unverified,
      boolean sealed,
      List<StreamReport> streams) {}

  /**
   * A replica's copy of one stream.
   *
   * @param length the end of the last whole call in its fsynced prefix
   * @param complete whether that prefix reaches the covered offset of the request
   * @param callEnds for a long backlog, lower offsets at which a cut may end
   */
  public record StreamReport(
      String streamId, long length, boolean complete, List<Range> ranges, List<Long> callEnds) {}
}
