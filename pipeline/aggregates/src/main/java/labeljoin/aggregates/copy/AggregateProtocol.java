package labeljoin.aggregates.copy;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import labeljoin.aggregates.index.Answer;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.TrafficClass;

/**
 * The messages to the copies of a {@link Slot}. docs/internals/aggregates.md describes the
 * protocol.
 */
public final class AggregateProtocol {
  /**
   * A request with values is acknowledged only if its record is durable within this time of sending
   * its {@link Batch}. It exceeds the time after which the log gives up on an append.
   */
  public static final long LEASE_MILLIS = 4000;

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
   * @param requests a {@link KeyRows} for each request and series of the slot
   */
  public record Batch(int slotIndex, long id, byte[] requests) implements PackedMessage {
    public static Batch readFrom(DataInput input) throws IOException {
      return new Batch(input.readInt(), input.readLong(), PackedMessage.readArray(input));
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeInt(slotIndex);
      output.writeLong(id);
      PackedMessage.writeArray(requests, output);
    }

    @Override
    public int estimateSize() {
      return 2 * Long.BYTES + requests.length;
    }
  }

  /** An {@link Answer} for each request of a batch. */
  public record Answers(long appliedCut, byte[] answers) implements PackedMessage {
    public static Answers readFrom(DataInput input) throws IOException {
      return new Answers(input.readLong(), PackedMessage.readArray(input));
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(appliedCut);
      PackedMessage.writeArray(answers, output);
    }

    @Override
    public int estimateSize() {
      return 2 * Long.BYTES + answers.length;
    }
  }

  /**
   * Asks a peer for the ids of the batches that it has received from {@code position} on, and for
   * the content of earlier ones.
   *
   * @param isInSync whether the asker is in sync with that incarnation of the peer
   */
  record SyncRequest(
      int slotIndex, long incarnation, long position, long[] missingIds, boolean isInSync) {}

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
}
