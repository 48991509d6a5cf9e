package labeljoin.log.wal;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.runtime.DiskFile;

/**
 * Protects a block that several commits share. A power loss may destroy any block that is being
 * written, so a commit that ends inside a block also writes that block's content to one of two
 * slots, in turn. The slot that it does not write holds all that earlier commits put there.
 *
 * <pre>
 * slot:  checksum (i32) | length (i32) | the block's position (i64) | the block's first bytes
 * </pre>
 *
 * <p>The slots are the last two blocks of the file, until the commits reach them. The checksum is
 * that of a frame at the complement of the slot's position, so neither passes for the other.
 */
final class TailCopies {
  static final int SLOT_COUNT = 2;
  static final int HEADER_BYTES = 16;

  private TailCopies() {}

  /** The result is negative for a file that is too small. */
  static long getSlotPosition(long fileBytes, int blockBytes, int slotIndex) {
    return (fileBytes / blockBytes - SLOT_COUNT + slotIndex) * blockBytes;
  }

  /** Fills {@code slot}, which has the size of a block. */
  static void encodeSlot(
      ByteWriter tail, long blockPosition, WalFileId id, long slotPosition, byte[] slot) {
    int length = HEADER_BYTES + tail.getSize();
    ByteWriter.setInt(slot, 4, length);
    ByteWriter.setLong(slot, 8, blockPosition);
    System.arraycopy(tail.getArray(), 0, slot, HEADER_BYTES, tail.getSize());
    Arrays.fill(slot, length, slot.length, (byte) 0);
    ByteWriter.setInt(slot, 0, WalFormat.computeChecksum(slot, 0, length, id, ~slotPosition));
  }

  /** Durably restores the blocks that differ from a valid slot. */
  static void restoreBlocks(DiskFile file, WalFileId id, int blockBytes, boolean skipsUnreadable) {
    byte[] slot = new byte[blockBytes];
    for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
      long slotPosition = getSlotPosition(file.getSize(), blockBytes, slotIndex);
      if (slotPosition <= 0 || !tryRead(file, slotPosition, slot, skipsUnreadable)) {
        continue;
      }
      int length = ByteReader.getInt(slot, 4);
      if (length <= HEADER_BYTES
          || length > blockBytes
          || !WalFormat.hasValidChecksum(slot, 0, length, id, ~slotPosition)) {
        continue;
      }
      long blockPosition = ByteReader.getLong(slot, 8);
      byte[] stored = new byte[length - HEADER_BYTES];
      if (tryRead(file, blockPosition, stored, skipsUnreadable)
          && !Arrays.equals(stored, 0, stored.length, slot, HEADER_BYTES, length)) {
        file.write(blockPosition, ByteBuffer.wrap(slot, HEADER_BYTES, stored.length));
        file.sync();
      }
    }
  }

  /** The scan that follows reports a range that is skipped here. */
  private static boolean tryRead(
      DiskFile file, long position, byte[] target, boolean skipsUnreadable) {
    try {
      file.read(position, ByteBuffer.wrap(target));
      return true;
    } catch (UncheckedIOException e) {
      if (!skipsUnreadable) {
        throw e;
      }
      return false;
    }
  }
}
