package labeljoin.server.zookeeper;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.zookeeper.server.Request;

/**
 * Extends the body of each record of ZooKeeper's log. Its readers ignore what follows a
 * transaction, so the log keeps ZooKeeper's format. A <em>commit</em> is the records of one fsync.
 *
 * <pre>
 * body: transaction | zeros | offset of its commit in the file (i64) | magic (i64)
 * </pre>
 *
 * <ul>
 *   <li>A power loss may destroy any block that is being written. The zeros of a commit's last
 *       record fill its block, so no later commit writes that block.
 *   <li>It may also store a commit's records in any order. The offset tells the records of a torn
 *       commit from those of a later one, which prove that the earlier was synced.
 * </ul>
 */
final class RecordTrailer {
  /** That of the page cache, which writes no smaller unit. */
  static final int BLOCK_BYTES = 4096;

  /** The result of {@link #readCommitOffset} for a record of release 0.4.0 or earlier. */
  static final long ABSENT = -1;

  private static final long MAGIC = 0x4c4a_5a43_4f4d_5431L;
  private static final int TRAILER_BYTES = 2 * Long.BYTES;

  /** After a transaction without a digest, ZooKeeper reads these as one of version 0. */
  private static final int MIN_ZERO_BYTES = Integer.BYTES;

  private RecordTrailer() {}

  /**
   * Returns a request that logs {@code request} with a trailer.
   *
   * @param offset that of the record in the file
   */
  static Request extendRequest(
      Request request, long offset, long commitOffset, boolean endsCommit) {
    byte[] transaction = request.getSerializeData();
    int length = transaction.length + MIN_ZERO_BYTES + TRAILER_BYTES;
    if (endsCommit) {
      length += Math.floorMod(-offset - TransactionLogCheck.getRecordBytes(length), BLOCK_BYTES);
    }
    byte[] body = Arrays.copyOf(transaction, length);
    ByteBuffer.wrap(body).position(length - TRAILER_BYTES).putLong(commitOffset).putLong(MAGIC);
    return new Request(request.getHdr(), request.getTxn(), request.getTxnDigest()) {
      @Override
      public byte[] getSerializeData() {
        return body;
      }
    };
  }

  /** Returns the commit's offset, or {@link #ABSENT}, of the body that ends at {@code bodyEnd}. */
  static long readCommitOffset(ByteBuffer content, int bodyEnd) {
    return content.getLong(bodyEnd - Long.BYTES) == MAGIC
        ? content.getLong(bodyEnd - TRAILER_BYTES)
        : ABSENT;
  }
}
