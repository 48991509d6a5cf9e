package labeljoin.server.zookeeper;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Verifies ZooKeeper's transaction logs, which ZooKeeper itself does not: it refuses to start on a
 * torn last record, and it takes a damaged length in the middle for the end of that file, and then
 * replays the next file as if nothing were missing.
 *
 * <pre>
 * file:   magic (i32) | version (i32) | database id (i64) | records | zeros
 * record: Adler-32 of the body (i64) | length (i32) | body, with its zxid at byte 12 | 'B'
 * </pre>
 *
 * <p>An invalid record is <em>damage</em> if a later commit proves that it was synced. Otherwise it
 * may be part of the last commit, and the logs are truncated there. Records without a {@link
 * RecordTrailer} prove nothing within their file, nor within the next one of the same epoch, since
 * one fsync may have covered both. If a truncation does remove a synced record, the server has an
 * older disk, for which {@link VoteGate} applies.
 */
final class TransactionLogCheck {
  /** Durably shortens a log. */
  interface Truncator {
    /** Deletes {@code log} if {@code validBytes} leaves it no record. */
    void truncateLog(Path log, int validBytes) throws IOException;
  }

  static final int FILE_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = 12;
  private static final int ZXID_OFFSET = 12;

  private final List<Path> logs;
  private final Truncator truncator;
  private final List<Long> zxids = new ArrayList<>();

  /**
   * Reads {@code logs}, oldest first, and truncates a torn commit.
   *
   * @throws DamagedDatabaseException if a log has any other damage
   */
  TransactionLogCheck(List<Path> logs, Truncator truncator) throws IOException {
    this.logs = logs;
    this.truncator = truncator;
    for (int index = 0; index < logs.size(); index++) {
      Path log = logs.get(index);
      ByteBuffer content = readLog(log);
      int validBytes = readRecords(content);
      if (validBytes > 0 && isZeroFrom(content, validBytes)) {
        continue;
      }
      boolean newest = index == logs.size() - 1;
      boolean mayBeTorn =
          newest
              ? findLastCommitOffset(content, validBytes) <= validBytes
              : index == logs.size() - 2
                  && mayShareCommitWithNewest(Math.max(getLastZxid(), getFirstZxid(log)));
      if (!mayBeTorn) {
        throw new DamagedDatabaseException(log + " is damaged at byte " + validBytes, null);
      }
      if (!newest) {
        truncator.truncateLog(logs.getLast(), 0);
      }
      truncator.truncateLog(log, validBytes);
      return;
    }
  }

  static int getRecordBytes(int bodyBytes) {
    return RECORD_HEADER_BYTES + bodyBytes + 1;
  }

  /** Returns the zxid of the last transaction, or -1 if there is none. */
  long getLastZxid() {
    return zxids.isEmpty() ? -1 : zxids.getLast();
  }

  /** Throws if a transaction after {@code snapshotZxid} is missing before one that is present. */
  void checkContinuity(long snapshotZxid) throws IOException {
    long previous = snapshotZxid;
    for (long zxid : zxids) {
      if (zxid <= previous) {
        continue;
      }
      if (zxid != previous + 1 && ZxidUtils.getCounterFromZxid(zxid) != 1) {
        throw new DamagedDatabaseException(
            "the transactions between zxids 0x%x and 0x%x are missing".formatted(previous, zxid),
            null);
      }
      previous = zxid;
    }
  }

  /**
   * Deletes the newest log if a torn commit has stored it without the last records of the log
   * before it, which {@code snapshotZxid} does not cover either.
   */
  void truncateAtGap(long snapshotZxid) throws IOException {
    int firstIndex = logs.isEmpty() ? -1 : zxids.indexOf(getFirstZxid(logs.getLast()));
    if (firstIndex < 0) {
      return;
    }
    long previous = Math.max(snapshotZxid, firstIndex == 0 ? -1 : zxids.get(firstIndex - 1));
    if (zxids.get(firstIndex) > previous + 1 && mayShareCommitWithNewest(previous)) {
      truncator.truncateLog(logs.getLast(), 0);
      zxids.subList(firstIndex, zxids.size()).clear();
    }
  }

  /**
   * Returns whether one fsync may have covered the newest log and the records after {@code zxid} in
   * the log before it. A server that writes trailers syncs a log before it begins the next.
   */
  private boolean mayShareCommitWithNewest(long zxid) throws IOException {
    if (logs.size() < 2
        || ZxidUtils.getEpochFromZxid(zxid)
            != ZxidUtils.getEpochFromZxid(getFirstZxid(logs.getLast()))) {
      return false;
    }
    for (Path log : logs.subList(logs.size() - 2, logs.size())) {
      if (findLastCommitOffset(readLog(log), 0) != RecordTrailer.ABSENT) {
        return false;
      }
    }
    return true;
  }

  private static long getFirstZxid(Path log) {
    return Util.getZxidFromName(log.getFileName().toString(), FileTxnLog.LOG_FILE_PREFIX);
  }

  private static ByteBuffer readLog(Path log) throws IOException {
    return ByteBuffer.wrap(DatabaseDirectory.readFile(log));
  }

  /** Collects the zxids of the leading valid records, and returns where they end. */
  private int readRecords(ByteBuffer content) {
    if (content.limit() < FILE_HEADER_BYTES || content.getInt(0) != FileTxnLog.TXNLOG_MAGIC) {
      return 0;
    }
    int offset = FILE_HEADER_BYTES;
    for (int size; (size = measureRecord(content, offset)) > 0; offset += size) {
      zxids.add(content.getLong(offset + RECORD_HEADER_BYTES + ZXID_OFFSET));
    }
    return offset;
  }

  /** Returns the size of the valid record at {@code offset}, or 0 if there is none. */
  private static int measureRecord(ByteBuffer content, int offset) {
    int bodyOffset = offset + RECORD_HEADER_BYTES;
    if (bodyOffset > content.limit() || content.getInt(offset) != 0) {
      return 0;
    }
    int length = content.getInt(offset + Long.BYTES);
    if (length < ZXID_OFFSET + Long.BYTES
        || length >= content.limit() - bodyOffset
        || content.get(bodyOffset + length) != 'B') {
      return 0;
    }
    Adler32 checksum = new Adler32();
    checksum.update(content.slice(bodyOffset, length));
    return checksum.getValue() == content.getLong(offset) ? getRecordBytes(length) : 0;
  }

  /**
   * Returns the highest commit offset of the valid records from {@code startOffset} on, or {@link
   * RecordTrailer#ABSENT}.
   */
  private static long findLastCommitOffset(ByteBuffer content, int startOffset) {
    long commitOffset = RecordTrailer.ABSENT;
    int offset = startOffset;
    while (offset < content.limit()) {
      int size = measureRecord(content, offset);
      if (size > 0) {
        commitOffset =
            Math.max(commitOffset, RecordTrailer.readCommitOffset(content, offset + size - 1));
      }
      offset += Math.max(1, size);
    }
    return commitOffset;
  }

  private static boolean isZeroFrom(ByteBuffer content, int offset) {
    return IntStream.range(offset, content.limit()).allMatch(index -> content.get(index) == 0);
  }
}
