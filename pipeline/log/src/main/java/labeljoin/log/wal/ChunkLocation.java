package labeljoin.log.wal;

import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;

/**
 * Where a file holds a chunk. Offsets are in the stream, and positions in the file.
 *
 * @param watermarkUpdates the data of a watermark stream's chunk; empty for other streams
 */
public record ChunkLocation(
    String streamId,
    long groupId,
    long startOffset,
    long endOffset,
    boolean endsCall,
    long startPosition,
    long endPosition,
    byte[] watermarkUpdates) {
  static final byte[] NO_UPDATES = new byte[0];

  static ChunkLocation locateChunk(Chunk chunk, long startPosition, long endPosition) {
    return new ChunkLocation(
        chunk.streamId(),
        chunk.groupId(),
        chunk.startOffset(),
        chunk.getEndOffset(),
        chunk.endsCall(),
        startPosition,
        endPosition,
        StreamIds.hasKind(chunk.streamId(), StreamKind.WATERMARKS)
            ? chunk.data().toByteArray()
            : NO_UPDATES);
  }
}
