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

  /** What a copy does with a {@link Batch}, besides storing it. */
  public enum Mode {
    STORE,
    /** It answers every request. */
    READ,
    /** It answers only the requests for which the peer's answer may lack one of its rows. */
    CONFIRM
  }

  /**
   * Requests of one scorer.
   *
   * @param id unique among all scorers' recent batches
   * @param peerIndex the index in the slot of the copy whose answers are merged with this one's
   * @param sections each has a {@link KeyRows} for each request and series of the slot. They come
   *     from different threads, so they are answered separately. A batch without any reads the
   *     applied cut, which all later values then reflect
   * @param placement empty, unless the copy has answered with an earlier epoch
   */
  public record Batch(
      long epoch,
      long slotId,
      long id,
      Mode mode,
      int peerIndex,
      List<byte[]> sections,
      byte[] placement)
      implements PackedMessage {
    private static final List<Mode> MODES = List.of(Mode.values());

    public static Batch readFrom(DataInput input) throws IOException {
      return new Batch(
          input.readLong(),
          input.readLong(),
          input.readLong(),
          readMode(input),
          input.readUnsignedByte(),
          PackedMessage.readArrays(input),
          PackedMessage.readArray(input));
    }

    private static Mode readMode(DataInput input) throws IOException {
      int index = input.readUnsignedByte();
      if (index >= MODES.size()) {
        throw new IOException("a batch has the invalid mode " + index);
      }
      return MODES.get(index);
    }

    public Batch withMode(Mode newMode, int newPeerIndex) {
      return new Batch(epoch, slotId, id, newMode, newPeerIndex, sections, placement);
    }

    public Batch withPlacement(byte[] encoded) {
      return new Batch(epoch, slotId, id, mode, peerIndex, sections, encoded);
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(epoch);
      output.writeLong(slotId);
      output.writeLong(id);
      output.writeByte(MODES.indexOf(mode));
      output.writeByte(peerIndex);
      PackedMessage.writeArrays(sections, output);
      PackedMessage.writeArray(placement, output);
    }

    @Override
    public int estimateSize() {
      return 4 * Long.BYTES + PackedMessage.getArraysSize(sections) + placement.length;
    }
  }

  /**
   * What one copy has of another: each batch that matters of those that the other's {@code
   * incarnation} received before {@code position}, and the cuts up to {@code cut}.
   */
  public record Coverage(long incarnation, long position, long cut) {
    /** No incarnation is 0. */
    public static final Coverage NONE = new Coverage(0, 0, 0);

    public boolean includes(Coverage required) {
      return required.incarnation == 0
          || (incarnation == required.incarnation
              && position >= required.position
              && cut >= required.cut);
    }
  }

  /**
   * The reply to a {@link Batch}.
   *
   * @param epoch the copy's. Unless it is the batch's, the copy has stored nothing
   * @param coverage in mode {@code READ}, what this copy has of the peer. In mode {@code CONFIRM},
   *     what the peer must have had of this one, unless no answer is omitted
   * @param contents for each section and then each shard, an {@link AnswerMerger answer} for each
   *     request of that {@linkplain #getShardIndex shard}. If the copy has a later epoch, only the
   *     placement
   */
  public record Answers(
      long epoch, long appliedCut, Coverage coverage, int shardCount, List<byte[]> contents)
      implements PackedMessage {
    public static Answers readFrom(DataInput input) throws IOException {
      return new Answers(
          input.readLong(),
          input.readLong(),
          new Coverage(input.readLong(), input.readLong(), input.readLong()),
          input.readInt(),
          PackedMessage.readArrays(input));
    }

    Answers withContents(List<byte[]> newContents) {
      return new Answers(epoch, appliedCut, coverage, shardCount, newContents);
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(epoch);
      output.writeLong(appliedCut);
      output.writeLong(coverage.incarnation);
      output.writeLong(coverage.position);
      output.writeLong(coverage.cut);
      output.writeInt(shardCount);
      PackedMessage.writeArrays(contents, output);
    }

    @Override
    public int estimateSize() {
      return 6 * Long.BYTES + PackedMessage.getArraysSize(contents);
    }
  }

  /**
   * Asks a peer for the ids of the batches that it has received from {@code position} on, and for
   * the content of earlier ones.
   *
   * @param isInSync whether the asker is in sync with that incarnation of the peer
   * @param coveredPosition if so, its {@link Coverage#position}
   */
  record SyncRequest(
      long slotId,
      long incarnation,
      long position,
      long[] missingIds,
      boolean isInSync,
      long coveredPosition) {}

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
