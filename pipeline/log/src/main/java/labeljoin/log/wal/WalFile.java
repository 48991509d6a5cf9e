package labeljoin.log.wal;

import java.util.List;

/** What the log's loop knows of one file. Other loops use only its {@link #getId id}. */
public final class WalFile {
  /**
   * The persistent part.
   *
   * @param length the file was fsynced at least up to here
   * @param damagedBytes how much of that is known to be unreadable, and has been acted on
   */
  public record Summary(WalFileId id, long length, long damagedBytes) {}

  private final WalFileId id;
  private long length;
  private long damagedBytes;
  private List<Long> damagePositions = List.of();
  private long damageEnd;
  private int extentCount;

  /** Whether this process has written all of the file, so that no older data is left in it. */
  boolean filled;

  WalFile(Summary summary) {
    this.id = summary.id();
    this.length = summary.length();
    this.damagedBytes = summary.damagedBytes();
  }

  public WalFileId getId() {
    return id;
  }

  public Summary getSummary() {
    return new Summary(id, length, damagedBytes);
  }

  void extendLength(long newLength) {
    length = Math.max(length, newLength);
  }

  /** Records a scan's result, and returns whether it found more damage than was known. */
  public boolean applyScan(WalScanner.Result scan) {
    boolean hasNewDamage = scan.damagedBytes() > damagedBytes;
    extendLength(scan.validLength());
    damagedBytes = scan.damagedBytes();
    damagePositions = scan.damagePositions();
    damageEnd = scan.damageEnd();
    return hasNewDamage;
  }

  /** Returns {@link WalScanner.Result#damageEnd} of the last scan. */
  public long getDamageEnd() {
    return damageEnd;
  }

  /** Returns whether the frames from {@code start} to {@code end} can be parsed in sequence. */
  public boolean isIntact(long start, long end) {
    for (long position : damagePositions) {
      if (position >= start && position < end) {
        return false;
      }
    }
    return true;
  }

  /** Counts the index entries that point into this file; it is deleted when there are none. */
  public void addExtentCount(int delta) {
    extentCount += delta;
  }

  /** Returns an upper bound on the data that is not truncated, if the file has been indexed. */
  long estimateReferencedBytes(long extentBytes) {
    return Math.min(length, extentCount * extentBytes);
  }

  boolean isReferenced() {
    return extentCount > 0;
  }
}
