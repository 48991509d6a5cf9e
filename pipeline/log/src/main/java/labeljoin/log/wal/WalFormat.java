package labeljoin.log.wal;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Codec;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.log.protocol.Chunk;

/**
 * The layout of a write-ahead log file: commits, each of which is one write and one fsync.
 *
 * <pre>
 * commit:       commit frame | chunk frames
 * frame:        checksum (i32) | frame length (i32) | type (u8) | body
 * commit body:  magic "LJWL" | format version (i32) | zeros, so that the commit ends aligned
 * chunk body:   group id (i64) | start offset (i64) | ends call (u8) | id length (u16) | stream id | data
 * </pre>
 *
 * <p>The checksum is a CRC-32C of the rest of the frame, XORed with a hash of the file's salt and
 * the frame's position. A commit starts at a multiple of {@link #COMMIT_ALIGNMENT_BYTES}, where a
 * scan finds it after damage. It ends with a block, so that a torn write of the next cannot damage
 * it, or else has a {@linkplain TailCopies copy} of that block. In version 1 every commit ends with
 * a block.
 */
final class WalFormat {
  static final int FRAME_HEADER_BYTES = 9;
  static final int COMMIT_ALIGNMENT_BYTES = 8;
  static final int COMMIT = 1;
  static final int CHUNK = 2;
  private static final int MAGIC = 0x4c574a4c;
  private static final int FORMAT_VERSION = 2;
  private static final int MIN_COMMIT_FRAME_BYTES = FRAME_HEADER_BYTES + 8;
  private static final int CHUNK_HEADER_BYTES = FRAME_HEADER_BYTES + 19;

  /** A parsed chunk frame, whose data is at {@code dataIndex} of the parsed array. */
  record ChunkFrame(
      String streamId,
      long groupId,
      long startOffset,
      boolean endsCall,
      int dataIndex,
      int dataLength) {
    Chunk copyChunk(byte[] bytes) {
      return new Chunk(
          streamId,
          groupId,
          startOffset,
          endsCall,
          Arrays.copyOfRange(bytes, dataIndex, dataIndex + dataLength));
    }
  }

  private WalFormat() {}

  /** Returns the length of a commit with the least padding. */
  static int getCommitBytes(List<Chunk> chunks) {
    return Math.ceilDiv(getUnpaddedBytes(chunks), COMMIT_ALIGNMENT_BYTES) * COMMIT_ALIGNMENT_BYTES;
  }

  private static int getUnpaddedBytes(List<Chunk> chunks) {
    int byteCount = MIN_COMMIT_FRAME_BYTES;
    for (Chunk chunk : chunks) {
      byteCount += getChunkHeaderBytes(chunk.streamId()) + chunk.data().getLength();
    }
    return byteCount;
  }

  /** Replaces the content of {@code buffer} with a commit that is valid at {@code position}. */
  static List<ChunkLocation> encodeCommit(
      List<Chunk> chunks, WalFileId file, long position, int alignmentBytes, ByteWriter buffer) {
    long unpaddedEnd = position + getUnpaddedBytes(chunks);
    buffer.truncate(0);
    startFrame(buffer, COMMIT);
    buffer.writeInt(MAGIC);
    buffer.writeInt(FORMAT_VERSION);
    int paddingIndex = buffer.reserve(Math.floorMod(-unpaddedEnd, alignmentBytes));
    Arrays.fill(buffer.getArray(), paddingIndex, buffer.getSize(), (byte) 0);
    finishFrame(buffer, 0, file, position);

    List<ChunkLocation> locations = new ArrayList<>(chunks.size());
    for (Chunk chunk : chunks) {
      int index = startFrame(buffer, CHUNK);
      byte[] streamId = encodeId(chunk);
      buffer.writeLong(chunk.groupId());
      buffer.writeLong(chunk.startOffset());
      buffer.writeByte(chunk.endsCall() ? 1 : 0);
      buffer.writeShort(streamId.length);
      buffer.writeBytes(streamId);
      chunk.data().appendTo(buffer);
      finishFrame(buffer, index, file, position + index);
      locations.add(
          ChunkLocation.locateChunk(chunk, position + index, position + buffer.getSize()));
    }
    return locations;
  }

  /** Returns the unverified length of the frame at {@code index}, or 0 if it cannot be valid. */
  static int readFrameLength(byte[] bytes, int index, long availableBytes) {
    if (availableBytes < FRAME_HEADER_BYTES) {
      return 0;
    }
    int length = ByteReader.getInt(bytes, index + 4);
    return length < FRAME_HEADER_BYTES || length > Math.min(availableBytes, Codec.MAX_MESSAGE_BYTES)
        ? 0
        : length;
  }

  static int getChunkHeaderBytes(String streamId) {
    return CHUNK_HEADER_BYTES + streamId.getBytes(StandardCharsets.UTF_8).length;
  }

  static int readFrameType(byte[] bytes, int index) {
    return bytes[index + 8];
  }

  static boolean hasCommitMagic(byte[] bytes, int index, long availableBytes) {
    return availableBytes >= MIN_COMMIT_FRAME_BYTES
        && readFrameType(bytes, index) == COMMIT
        && ByteReader.getInt(bytes, index + FRAME_HEADER_BYTES) == MAGIC;
  }

  static boolean hasValidChecksum(
      byte[] bytes, int index, int length, WalFileId file, long position) {
    return ByteReader.getInt(bytes, index) == computeChecksum(bytes, index, length, file, position);
  }

  /**
   * Stops the node on an intact commit frame of another format, whose data must not be discarded.
   */
  static void checkFormatVersion(byte[] bytes, int index, WalFileId file) {
    int version = ByteReader.getInt(bytes, index + FRAME_HEADER_BYTES + 4);
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IllegalStateException(
          file.getPath() + " has format version " + version + "; expected 1 to " + FORMAT_VERSION);
    }
  }

  /** Parses a chunk frame without verifying it, or throws {@link CorruptDataException}. */
  static ChunkFrame parseChunkFrame(byte[] bytes, int index, int length) {
    ByteReader reader =
        new ByteReader(bytes, index + FRAME_HEADER_BYTES, length - FRAME_HEADER_BYTES);
    long groupId = reader.readLong();
    long startOffset = reader.readLong();
    boolean endsCall = reader.readUnsignedByte() != 0;
    int idLength = reader.readUnsignedShort();
    String streamId = new String(bytes, reader.skip(idLength), idLength, StandardCharsets.UTF_8);
    return new ChunkFrame(
        streamId, groupId, startOffset, endsCall, reader.getPosition(), reader.getRemaining());
  }

  private static byte[] encodeId(Chunk chunk) {
    return chunk.streamId().getBytes(StandardCharsets.UTF_8);
  }

  private static int startFrame(ByteWriter buffer, int type) {
    int index = buffer.reserve(8);
    buffer.writeByte(type);
    return index;
  }

  private static void finishFrame(ByteWriter buffer, int index, WalFileId file, long position) {
    int length = buffer.getSize() - index;
    buffer.setInt(index + 4, length);
    buffer.setInt(index, computeChecksum(buffer.getArray(), index, length, file, position));
  }

  static int computeChecksum(byte[] bytes, int index, int length, WalFileId file, long position) {
    return Envelope.computeChecksum(bytes, index + 4, length - 4)
        ^ (int) HashCommon.murmurHash3(file.salt() + position);
  }
}
