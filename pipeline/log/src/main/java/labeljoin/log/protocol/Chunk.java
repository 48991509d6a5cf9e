package labeljoin.log.protocol;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import labeljoin.core.format.ByteSlices;
import labeljoin.core.format.PackedMessage;

/**
 * The unit of replication and storage: whole entries of one stream. Every replica has the same
 * chunks.
 *
 * @param endsCall whether an append call ends with this chunk, so that a cut may end here too
 */
public record Chunk(
    String streamId, long groupId, long startOffset, boolean endsCall, ByteSlices data) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + 1;

  public Chunk(String streamId, long groupId, long startOffset, boolean endsCall, byte[] data) {
    this(streamId, groupId, startOffset, endsCall, ByteSlices.wrapArray(data));
  }

  public long getEndOffset() {
    return startOffset + data.getLength();
  }

  static int estimateSize(List<Chunk> chunks) {
    int size = Integer.BYTES;
    for (Chunk chunk : chunks) {
      size += HEADER_BYTES + chunk.streamId.length() + chunk.data.getLength();
    }
    return size;
  }

  static void writeList(List<Chunk> chunks, DataOutput output) throws IOException {
    output.writeInt(chunks.size());
    for (Chunk chunk : chunks) {
      PackedMessage.writeArray(chunk.streamId.getBytes(StandardCharsets.UTF_8), output);
      output.writeLong(chunk.groupId);
      output.writeLong(chunk.startOffset);
      output.writeBoolean(chunk.endsCall);
      chunk.data.writeTo(output);
    }
  }

  static List<Chunk> readList(DataInput input) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      chunks.add(
          new Chunk(
              new String(PackedMessage.readArray(input), StandardCharsets.UTF_8),
              input.readLong(),
              input.readLong(),
              input.readBoolean(),
              ByteSlices.readFrom(input)));
    }
    return chunks;
  }
}
