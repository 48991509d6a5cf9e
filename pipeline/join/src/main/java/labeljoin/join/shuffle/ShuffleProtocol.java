package labeljoin.join.shuffle;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.store.HashRange;

/** How an owner pulls the log entries of its hash ranges from a scorer. */
final class ShuffleProtocol {
  static final Endpoint<Request, Reply> READ =
      new Endpoint<>("join.shuffle", 3, Request.class, Reply.class, Endpoint.TrafficClass.BULK);

  /**
   * The rest of {@code segment} from {@code offset}.
   *
   * @param includesScoredTimes see {@link EntrySplitter#splitEntries}; set for the cuts from {@code
   *     ProtocolVersions.RELEASE_0_4_1} on
   */
  record Read(
      Segment segment,
      long offset,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean includesScoredTimes) {}

  /** Asks for {@code reads} in order. The source stops once the reply has {@code maxBytes}. */
  record Request(List<HashRange> ranges, List<Read> reads, int maxBytes) {}

  /**
   * The next part of one read.
   *
   * @param entriesByRange whole entries in log order, for each range of the request
   * @param hasAliasEntries see {@link EntrySplitter.Result}
   */
  record Part(
      int readIndex, long nextOffset, List<PooledBytes> entriesByRange, boolean hasAliasEntries) {
    int getByteCount() {
      int byteCount = 0;
      for (PooledBytes entries : entriesByRange) {
        byteCount += entries.getLength();
      }
      return byteCount;
    }
  }

  /** The parts in order, and the reads of which the source lacks the rest. */
  record Reply(List<Part> parts, List<Integer> lackingReadIndexes) implements PackedMessage {
    public static Reply readFrom(DataInput input) throws IOException {
      List<Part> parts = new ArrayList<>();
      for (int partCount = input.readInt(); partCount > 0; partCount--) {
        parts.add(
            new Part(input.readInt(), input.readLong(), readEntries(input), input.readBoolean()));
      }
      List<Integer> lackingReadIndexes = new ArrayList<>();
      for (int lackingCount = input.readInt(); lackingCount > 0; lackingCount--) {
        lackingReadIndexes.add(input.readInt());
      }
      return new Reply(parts, lackingReadIndexes);
    }

    private static List<PooledBytes> readEntries(DataInput input) throws IOException {
      List<PooledBytes> entriesByRange = new ArrayList<>();
      for (int rangeCount = input.readInt(); rangeCount > 0; rangeCount--) {
        entriesByRange.add(PooledBytes.readFrom(input));
      }
      return entriesByRange;
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeInt(parts.size());
      for (Part part : parts) {
        output.writeInt(part.readIndex);
        output.writeLong(part.nextOffset);
        output.writeInt(part.entriesByRange.size());
        for (PooledBytes entries : part.entriesByRange) {
          entries.writeAndRelease(output);
        }
        output.writeBoolean(part.hasAliasEntries);
      }
      output.writeInt(lackingReadIndexes.size());
      for (int readIndex : lackingReadIndexes) {
        output.writeInt(readIndex);
      }
    }

    @Override
    public int estimateSize() {
      int size = Integer.BYTES * (2 + lackingReadIndexes.size());
      for (Part part : parts) {
        size +=
            Integer.BYTES * (2 + part.entriesByRange.size()) + Long.BYTES + part.getByteCount() + 1;
      }
      return size;
    }
  }

  private ShuffleProtocol() {}
}
