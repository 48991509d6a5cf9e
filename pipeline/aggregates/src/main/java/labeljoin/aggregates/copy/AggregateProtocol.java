package labeljoin.aggregates.copy;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import labeljoin.aggregates.index.AnswerMerger;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.TrafficClass;

/**
 * The messages to the copies of a {@link Slot}. docs/internals/aggregates.md describes the
 * protocol.
 */
public final class AggregateProtocol {
  /** From a scorer to every copy. A copy that is not in sync stores the rows, and refuses. */
  public static final Endpoint<Batch, Answers> COUNT =
      new Endpoint<>("aggregates.count", 1, Batch.class, Answers.class, TrafficClass.SCORING);

  static final Endpoint<SyncRequest, SyncReply> SYNC =
      new Endpoint<>(
          "aggregates.sync", 1, SyncRequest.class, SyncReply.class, TrafficClass.CONTROL);

  /**
   * Requests of one scorer.
   *
   * @param id unique among all scorers' recent batches
   * @param isRead false if the copy only stores the requests
   * @param sections each has a {@link KeyRows} for each request and series of the slot. They come
   *     from different threads, so they are answered separately
   * @param placement empty, unless the copy has answered with an earlier epoch
   */
  public record Batch(
      long epoch, long slotId, long id, boolean isRead, List<byte[]> sections, byte[] placement)
      implements PackedMessage {
    public static Batch readFrom(DataInput input) throws IOException {
      return new Batch(
          input.readLong(),
          input.readLong(),
          input.readLong(),
          input.readBoolean(),
          PackedMessage.readArrays(input),
          PackedMessage.readArray(input));
    }

    public Batch withoutRead() {
      return new Batch(epoch, slotId, id, false, sections, placement);
    }

    public Batch withPlacement(byte[] encoded) {
      return new Batch(epoch, slotId, id, isRead, sections, encoded);
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(epoch);
      output.writeLong(slotId);
      output.writeLong(id);
      output.writeBoolean(isRead);
      PackedMessage.writeArrays(sections, output);
      PackedMessage.writeArray(placement, output);
    }

    @Override
    public int estimateSize() {
      return 4 * Long.BYTES + PackedMessage.getArraysSize(sections) + placement.length;
    }
  }

  /**
   * The reply to a {@link Batch}.
   *
   * @param epoch the copy's. Unless it is the batch's, the copy has stored nothing
   * @param contents for each section and then each shard, an {@link AnswerMerger answer} for each
   *     request of that {@linkplain #getShardIndex shard}. If the copy has a later epoch, only the
   *     placement
   */
  public record Answers(long epoch, long appliedCut, int shardCount, List<byte[]> contents)
      implements PackedMessage {
    public static Answers readFrom(DataInput input) throws IOException {
      return new Answers(
          input.readLong(), input.readLong(), input.readInt(), PackedMessage.readArrays(input));
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(epoch);
      output.writeLong(appliedCut);
      output.writeInt(shardCount);
      PackedMessage.writeArrays(contents, output);
    }

    @Override
    public int estimateSize() {
      return 3 * Long.BYTES + PackedMessage.getArraysSize(contents);
    }
  }

  /**
   * Asks a peer for the ids of the batches that it has received from {@code position} on, and for
   * the content of earlier ones.
   *
   * @param isInSync whether the asker is in sync with that incarnation of the peer
   */
  record SyncRequest(
      long slotId, long incarnation, long position, long[] missingIds, boolean isInSync) {}

  /**
   * The reply to a {@link SyncRequest}.
   *
   * @param hasGap whether the peer has restarted, or has dropped a batch that the asker may lack
   * @param position where the next request starts
   * @param contents those of the first missing ids, up to a size
   */
  record SyncReply(
      long incarnation, boolean hasGap, long position, long[] receivedIds, List<byte[]> contents) {}

  private AggregateProtocol() {}

  /** Returns which of a copy's shards has the key at {@code position}. */
  public static int getShardIndex(long position, int shardCount) {
    return Integer.remainderUnsigned((int) position, shardCount);
  }
}
