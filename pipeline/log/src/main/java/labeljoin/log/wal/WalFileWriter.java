package labeljoin.log.wal;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.DiskFile;
import labeljoin.log.protocol.Chunk;

/**
 * Writes the commits of one file, each with one fsync. It blocks on the disk, and belongs to the
 * commit loop.
 *
 * <p>A commit is padded to the end of its block if that adds little. A small one leaves the rest of
 * its block to the next, under the protection of {@link TailCopies}.
 */
final class WalFileWriter implements AutoCloseable {
  record Commit(List<ChunkLocation> locations, long endPosition) {}

  /** Padding may add this share to a commit. */
  private static final int PADDING_DIVISOR = 4;

  /** A shared block keeps room for the header of its slot, and for an empty commit. */
  private static final int MIN_FREE_BYTES =
      Math.max(TailCopies.HEADER_BYTES, WalFormat.getCommitBytes(List.of()));

  private final DiskFile handle;
  private final WalFileId id;
  private final long capacity;
  private final int blockBytes;
  private final byte[] slot;

  /** The bytes from the start of the last block up to {@link #position}. */
  private ByteWriter tail;

  private ByteWriter nextTail;
  private long position;
  private int nextSlotIndex;

  /** Whether the next slot may hold a failed commit, which recovery must not restore. */
  private boolean hasFailedSlot;

  WalFileWriter(DiskFile handle, WalFileId id, long capacity, int blockBytes) {
    this.handle = handle;
    this.id = id;
    this.capacity = capacity;
    this.blockBytes = blockBytes;
    this.slot = new byte[blockBytes];
    this.tail = new ByteWriter(blockBytes);
    this.nextTail = new ByteWriter(blockBytes);
  }

  /**
   * Throws {@code UNAVAILABLE} if a write fails. The next commit then overwrites whatever part of
   * this one was written.
   */
  Commit writeCommit(List<Chunk> chunks, ByteWriter buffer) {
    int commitBytes = WalFormat.getCommitBytes(chunks);
    boolean reachesSlots =
        position + commitBytes > TailCopies.getSlotPosition(capacity, blockBytes, 0);
    if (reachesSlots && tail.getSize() > 0) {
      // The shared block must be complete before its copy is overwritten.
      writeAlignedCommit(List.of(), blockBytes, buffer);
    }
    int freeBytes = Math.floorMod(-(position + commitBytes), blockBytes);
    boolean sharesBlock =
        !reachesSlots && freeBytes >= Math.max(MIN_FREE_BYTES, commitBytes / PADDING_DIVISOR);
    return writeAlignedCommit(
        chunks, sharesBlock ? WalFormat.COMMIT_ALIGNMENT_BYTES : blockBytes, buffer);
  }

  private Commit writeAlignedCommit(List<Chunk> chunks, int alignmentBytes, ByteWriter buffer) {
    List<ChunkLocation> locations =
        WalFormat.encodeCommit(chunks, id, position, alignmentBytes, buffer);
    long endPosition = position + buffer.getSize();
    int tailBytes = (int) (endPosition % blockBytes);
    int newTailBytes = Math.min(tailBytes, buffer.getSize());
    nextTail.truncate(0);
    nextTail.writeBytes(tail.getArray(), 0, tailBytes - newTailBytes);
    nextTail.writeBytes(buffer.getArray(), buffer.getSize() - newTailBytes, newTailBytes);
    // The kernel would read a block that is not cached before it writes a part of it.
    int fillIndex = buffer.reserve(Math.floorMod(-endPosition, blockBytes));
    Arrays.fill(buffer.getArray(), fillIndex, buffer.getSize(), (byte) 0);
    try {
      if (tailBytes > 0 || hasFailedSlot) {
        hasFailedSlot = true;
        long slotPosition = TailCopies.getSlotPosition(capacity, blockBytes, nextSlotIndex);
        TailCopies.encodeSlot(nextTail, endPosition - tailBytes, id, slotPosition, slot);
        handle.write(slotPosition, ByteBuffer.wrap(slot));
      }
      handle.write(position, ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize()));
    } catch (UncheckedIOException e) {
      throw ServiceException.unavailable("cannot write " + id.getPath() + ": " + e.getMessage());
    }
    handle.sync();
    hasFailedSlot = false;
    nextSlotIndex = (nextSlotIndex + (tailBytes > 0 ? 1 : 0)) % TailCopies.SLOT_COUNT;
    position = endPosition;
    ByteWriter oldTail = tail;
    tail = nextTail;
    nextTail = oldTail;
    return new Commit(locations, endPosition);
  }

  @Override
  public void close() {
    handle.close();
  }
}
