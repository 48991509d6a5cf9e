package labeljoin.log.wal;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;

/**
 * Verifies a whole file and lists its chunks, for recovery and scrubbing. It blocks on the disk.
 *
 * <p>An invalid frame is damage if it is below the known length or if a later commit follows it.
 * Otherwise it is a torn last commit, which was never acknowledged, or unused space.
 *
 * <p>A read error says nothing about the content, so it fails the scan. Only with {@code
 * skipsUnreadable} does such a range count as damage, wherever it is.
 */
public final class WalScanner {
  /**
   * What a scan found.
   *
   * @param validLength the end of the last frame that is valid, or could not be read
   * @param damagePositions the start of each damaged range
   * @param damageEnd the end of the last of them; the maximum if no valid commit follows it
   */
  public record Result(
      List<ChunkLocation> chunks,
      long validLength,
      long damagedBytes,
      List<Long> damagePositions,
      long damageEnd) {
    /** Returns the result for a file that no longer exists. */
    static Result createMissing(WalFile.Summary summary) {
      // A file that is recorded as empty may have been written since, so it counts as damaged too.
      return new Result(List.of(), 0, summary.length() + 1, List.of(0L), Long.MAX_VALUE);
    }
  }

  private static final int WINDOW_BYTES = 256 << 10;
  private static final int MIN_PEEK_BYTES = 32;

  private final DiskFile file;
  private final WalFile.Summary summary;
  private final long endPosition;
  private final boolean skipsUnreadable;
  private final List<ChunkLocation> chunks = new ArrayList<>();
  private byte[] window = new byte[0];
  private long windowStart;
  private long windowEnd;
  private long unreadableEnd;

  private WalScanner(
      DiskFile file, WalFile.Summary summary, long endPosition, boolean skipsUnreadable) {
    this.skipsUnreadable = skipsUnreadable;
    this.file = file;
    this.summary = summary;
    this.endPosition = endPosition;
  }

  /**
   * Repairs a torn last block of an earlier process's file, and scans the file to its end. It reads
   * from the device, since that process may have left frames in the page cache that are not
   * durable, or whose fsync has failed.
   */
  public static Result recoverFile(
      Disk disk, WalFile.Summary summary, int blockBytes, boolean skipsUnreadable) {
    return scanFile(disk, summary, blockBytes, true, skipsUnreadable);
  }

  /** Scans a file up to its known length. */
  public static Result verifyFile(
      Disk disk, WalFile.Summary summary, int blockBytes, boolean skipsUnreadable) {
    return scanFile(disk, summary, blockBytes, false, skipsUnreadable);
  }

  private static Result scanFile(
      Disk disk,
      WalFile.Summary summary,
      int blockBytes,
      boolean recovering,
      boolean skipsUnreadable) {
    String path = summary.id().getPath();
    if (!disk.exists(path)) {
      return Result.createMissing(summary);
    }
    if (recovering) {
      disk.syncAndEvict(path);
    }
    try (DiskFile file = disk.open(path)) {
      if (recovering) {
        TailCopies.restoreBlocks(file, summary.id(), blockBytes, skipsUnreadable);
      }
      long endPosition = recovering ? file.getSize() : Math.min(file.getSize(), summary.length());
      return new WalScanner(file, summary, endPosition, skipsUnreadable).scanFrames();
    }
  }

  private Result scanFrames() {
    List<Long> damagePositions = new ArrayList<>();
    long damagedBytes = 0;
    long damageEnd = 0;
    long validLength = scanValidFrames(0);
    for (long next = findNextCommit(validLength); next >= 0; next = findNextCommit(validLength)) {
      damagePositions.add(validLength);
      damagedBytes += next - validLength;
      damageEnd = next;
      validLength = scanValidFrames(next);
    }
    long knownLength = Math.max(summary.length(), unreadableEnd);
    if (validLength < knownLength) {
      damagePositions.add(validLength);
      damagedBytes += knownLength - validLength;
      damageEnd = Long.MAX_VALUE;
    }
    return new Result(
        chunks, Math.max(validLength, unreadableEnd), damagedBytes, damagePositions, damageEnd);
  }

  /** Returns the position of the first invalid frame at or after {@code startPosition}. */
  private long scanValidFrames(long startPosition) {
    long position = startPosition;
    for (int length = verifyFrame(position); length > 0; length = verifyFrame(position)) {
      int index = load(position, length);
      if (WalFormat.readFrameType(window, index) == WalFormat.CHUNK) {
        chunks.add(locateChunk(WalFormat.parseChunkFrame(window, index, length), position, length));
      } else {
        WalFormat.checkFormatVersion(window, index, summary.id());
      }
      position += length;
    }
    return position;
  }

  private ChunkLocation locateChunk(WalFormat.ChunkFrame frame, long position, int length) {
    boolean hasUpdates = StreamIds.hasKind(frame.streamId(), StreamKind.WATERMARKS);
    return new ChunkLocation(
        frame.streamId(),
        frame.groupId(),
        frame.startOffset(),
        frame.startOffset() + frame.dataLength(),
        frame.endsCall(),
        position,
        position + length,
        hasUpdates ? frame.copyChunk(window).data().toByteArray() : ChunkLocation.NO_UPDATES);
  }

  /** Returns the position of the first valid commit frame after {@code afterPosition}, or -1. */
  private long findNextCommit(long afterPosition) {
    int alignmentBytes = WalFormat.COMMIT_ALIGNMENT_BYTES;
    for (long position = (afterPosition / alignmentBytes + 1) * alignmentBytes;
        position < endPosition;
        position += alignmentBytes) {
      int index = load(position, MIN_PEEK_BYTES);
      if (WalFormat.hasCommitMagic(window, index, endPosition - position)
          && verifyFrame(position) > 0) {
        return position;
      }
    }
    return -1;
  }

  /** Returns the length of the frame at {@code position}, or 0 if it is invalid. */
  private int verifyFrame(long position) {
    int headerIndex = load(position, WalFormat.FRAME_HEADER_BYTES);
    int length = WalFormat.readFrameLength(window, headerIndex, endPosition - position);
    if (length == 0) {
      return 0;
    }
    int index = load(position, length);
    return WalFormat.hasValidChecksum(window, index, length, summary.id(), position) ? length : 0;
  }

  /** Moves the window over a range, as far as the file reaches, and returns the range's index. */
  private int load(long position, int length) {
    if (position < windowStart || Math.min(position + length, endPosition) > windowEnd) {
      int readBytes = (int) Math.min(Math.max(length, WINDOW_BYTES), endPosition - position);
      if (window.length < readBytes) {
        window = new byte[readBytes];
      }
      try {
        file.read(position, ByteBuffer.wrap(window, 0, readBytes));
      } catch (UncheckedIOException e) {
        if (!skipsUnreadable) {
          throw e;
        }
        unreadableEnd = Math.max(unreadableEnd, position + readBytes);
        Arrays.fill(window, (byte) 0);
      }
      windowStart = position;
      windowEnd = position + readBytes;
    }
    return (int) (position - windowStart);
  }
}
