package labeljoin.aggregates.copy;

import java.util.Arrays;
import java.util.List;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;

/** Divides encoded {@link KeyRows} among the shards of a copy, in order. Not thread-safe. */
final class ShardSplitter {
  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private final ByteWriter[] writers;

  ShardSplitter(int shardCount) {
    writers = new ByteWriter[shardCount];
    Arrays.setAll(writers, _ -> new ByteWriter(0));
  }

  /** Returns the rows of all {@code sequences}, by shard. */
  byte[][] splitRows(List<byte[]> sequences) {
    if (writers.length == 1 && sequences.size() == 1) {
      return new byte[][] {sequences.getFirst()};
    }
    for (byte[] rows : sequences) {
      for (ByteReader reader = new ByteReader(rows); reader.getRemaining() > 0; ) {
        int start = reader.getPosition();
        int shardIndex = AggregateProtocol.getShardIndex(KeyRows.skip(reader), writers.length);
        writers[shardIndex].writeBytes(rows, start, reader.getPosition() - start);
      }
    }
    byte[][] rowsByShard = new byte[writers.length][];
    for (int index = 0; index < writers.length; index++) {
      rowsByShard[index] = writers[index].toByteArray();
      writers[index].clear(MAX_RETAINED_BYTES);
    }
    return rowsByShard;
  }
}
