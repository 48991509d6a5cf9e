package labeljoin.join.joiner;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of zeros that holds space for the checkpoints after which expired files are deleted. The
 * {@link DiskBudget} binds only this node's writers, so only allocated space survives another
 * program's writes. It blocks on the disk.
 */
final class CheckpointReserve {
  static final String PATH = "checkpoint-reserve";

  private static final Logger LOG = LoggerFactory.getLogger(CheckpointReserve.class);

  /** The trainer's checkpoint has the join's records uncompressed. */
  private static final int BYTES_PER_JOIN_BYTE = 4;

  private static final int STEP_COUNT = 4;

  /** A longer sync would delay those of the log. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private final Disk disk;
  private final DiskBudget budget;
  private final long maxBytes;
  private final long stepBytes;

  CheckpointReserve(NodeContext context) {
    disk = context.getDisk();
    budget = context.getDiskBudget();
    maxBytes = context.getLimits().join().minUsableBytes() / 2;
    stepBytes = maxBytes / STEP_COUNT;
  }

  /**
   * Deletes the file if less than its maximum size is free, which no writer within the budget
   * causes. Otherwise it moves the size by one step towards that for {@code joinBytes}, the size of
   * the whole join, or 0 if this node has no part of it.
   */
  void adjustSize(long usableBytes, long joinBytes) {
    try {
      if (usableBytes < maxBytes) {
        releaseSpace(usableBytes);
      } else if (usableBytes >= budget.getReserveBytes(DiskBudget.Use.OPTIONAL_DATA) + maxBytes) {
        resizeFile(Math.min(maxBytes, BYTES_PER_JOIN_BYTE * joinBytes) / stepBytes * stepBytes);
      }
    } catch (UncheckedIOException e) {
      LOG.debug("cannot resize {}; the next call tries again: {}", PATH, e.getMessage());
    }
  }

  private void releaseSpace(long usableBytes) {
    if (disk.exists(PATH)) {
      LOG.warn("deleting {}, since only {} bytes are free", PATH, usableBytes);
      disk.delete(PATH);
    }
  }

  private void resizeFile(long targetBytes) {
    boolean exists = disk.exists(PATH);
    if (targetBytes == 0) {
      if (exists) {
        disk.delete(PATH);
      }
      return;
    }
    try (DiskFile file = exists ? disk.open(PATH) : disk.create(PATH)) {
      long size = file.getSize();
      if (size > 2 * targetBytes) {
        file.truncate(Math.max(0, size - stepBytes));
      }
      long end = Math.min(targetBytes, size + stepBytes);
      for (long position = size; position < end; position += MAX_UNSYNCED_BYTES) {
        file.write(
            position, ByteBuffer.allocate((int) Math.min(MAX_UNSYNCED_BYTES, end - position)));
        file.sync();
      }
    }
  }
}
