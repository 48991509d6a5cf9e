package labeljoin.server.runtime;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import labeljoin.server.runtime.PageCacheReader.Result;
import org.jspecify.annotations.Nullable;

/**
 * Reads an immutable file without waiting for the device, on one thread at a time.
 *
 * <p>A copy from a mapping is several times cheaper than a system call, but blocks on a page that
 * is not cached. So the mapping is used only after a long series of reads has hit the page cache,
 * and every 32nd read remains a system call that tests this. When pages start to miss, about 32
 * reads wait for the device before one of those tests notices.
 * journal/decisions/aggregates-storage.md has the gain.
 */
final class RandomReader {
  private static final int MIN_REQUIRED_HIT_COUNT = 512;
  private static final int MAX_REQUIRED_HIT_COUNT = 1 << 22;
  private static final int READS_PER_TEST = 32;
  private static final int CACHE_LINE_BYTES = 64;
  private static final long UNLOADED_BYTES = 4 << 20;

  /** The CPU's prefetcher follows a longer range by itself. */
  private static final int MAX_PREFETCHED_BYTES = 1024;

  private final PageCacheReader cacheReader;
  private final FileChannel channel;
  private final Arena arena = Arena.ofShared();
  private @Nullable MemorySegment mapping;

  /** {@link #mapping}, while it is used. */
  private @Nullable MemorySegment usedMapping;

  private int requiredHitCount = MIN_REQUIRED_HIT_COUNT;
  private int hitCount;
  private int readCount;

  RandomReader(PageCacheReader cacheReader, FileChannel channel) {
    this.cacheReader = cacheReader;
    this.channel = channel;
  }

  /** See {@link PageCacheReader#readCached}. */
  Result readCached(long position, ByteBuffer target) {
    if (usedMapping != null
        && ++readCount % READS_PER_TEST != 0
        && position + target.remaining() <= usedMapping.byteSize()) {
      int offset = target.arrayOffset() + target.position();
      MemorySegment.copy(
          usedMapping, JAVA_BYTE, position, target.array(), offset, target.remaining());
      target.position(target.limit());
      return Result.COMPLETE;
    }
    Result result = cacheReader.readCached(position, target);
    if (result != Result.COMPLETE) {
      if (usedMapping != null) {
        requiredHitCount = Math.min(MAX_REQUIRED_HIT_COUNT, 8 * requiredHitCount);
      }
      usedMapping = null;
      hitCount = 0;
    } else if (usedMapping == null && ++hitCount == requiredHitCount) {
      usedMapping = tryMapFile();
    }
    return result;
  }

  /** See {@link labeljoin.core.runtime.DiskFile#prefetch}. */
  long prefetch(long position, int length) {
    MemorySegment segment = usedMapping;
    if (segment == null) {
      return 0;
    }
    long end = Math.min(segment.byteSize(), position + Math.min(length, MAX_PREFETCHED_BYTES));
    long sum = 0;
    for (long offset = position & -CACHE_LINE_BYTES; offset < end; offset += CACHE_LINE_BYTES) {
      sum += segment.get(JAVA_BYTE, offset);
    }
    return sum;
  }

  void close() {
    // Unmapping many pages at once would hold the lock that every other mmap call needs.
    MemorySegment segment = mapping;
    mapping = null;
    for (long offset = 0;
        segment != null && offset < segment.byteSize();
        offset += UNLOADED_BYTES) {
      segment.asSlice(offset, Math.min(UNLOADED_BYTES, segment.byteSize() - offset)).unload();
    }
    arena.close();
    cacheReader.close();
  }

  private @Nullable MemorySegment tryMapFile() {
    try {
      if (mapping == null) {
        mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      }
      return mapping;
    } catch (IOException noAddressSpace) {
      return null;
    }
  }
}
