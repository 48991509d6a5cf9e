package labeljoin.join.store.block;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads of cold blocks by block id, and of miniblocks by {@link #getMiniblockKey}, least recently
 * used first. A store has one as its cache. Each operation that waits has another, so that no
 * eviction takes a block before it is used.
 */
public final class BlockReads {
  /** Bounds the requests that wait for a connection. */
  private static final int MAX_READ_COUNT = 512;

  private final Long2ObjectLinkedOpenHashMap<BlockRead> reads =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** By block id, the reads of miniblocks since the last {@link #clear}. */
  private final Long2IntOpenHashMap miniblockCounts = new Long2IntOpenHashMap(0);

  private final long maxBytes;
  private long byteCount;

  /** {@code maxBytes} limits reading ahead, never a read that an operation needs now. */
  public BlockReads(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public boolean isFull() {
    return byteCount >= maxBytes || reads.size() >= MAX_READ_COUNT;
  }

  /** Returns a future that completes once every read has ended, and fails if one has failed. */
  public CompletableFuture<?> combineReads() {
    return CompletableFuture.allOf(
        reads.values().stream().map(BlockRead::pages).toArray(CompletableFuture<?>[]::new));
  }

  public void removeRead(long key) {
    BlockRead removed = reads.remove(key);
    byteCount -= removed == null ? 0 : removed.byteCount();
  }

  public void clear() {
    reads.clear();
    miniblockCounts.clear();
    byteCount = 0;
  }

  @Nullable BlockRead findRead(long key, BlockFile file, boolean needsPayload) {
    BlockRead read = reads.getAndMoveToLast(key);
    if (read != null && read.pages().isCompletedExceptionally()) {
      removeRead(key);
    }
    return read != null && read.canServe(file, needsPayload) ? read : null;
  }

  void putRead(long key, BlockRead read) {
    removeRead(key);
    reads.put(key, read);
    byteCount += read.byteCount();
  }

  /** Returns a negative key, which no block has. */
  static long getMiniblockKey(long blockId, int miniblock) {
    return ~RowIds.createRowId(blockId, miniblock);
  }

  /** Counts a read of one of the block's miniblocks, and returns how many there were before. */
  int countMiniblockRead(long blockId) {
    return miniblockCounts.addTo(blockId, 1);
  }

  void evictExcess() {
    while (byteCount > maxBytes) {
      removeRead(reads.firstLongKey());
    }
  }
}
