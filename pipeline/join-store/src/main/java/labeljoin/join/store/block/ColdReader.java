package labeljoin.join.store.block;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.record.IdHasher;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdOptions;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.ReadBuffer;
import org.jspecify.annotations.Nullable;

/** Reads cold blocks from the bucket, and caches them. A damaged reply counts as a failed read. */
final class ColdReader {
  /** A batch that needs more of one block reads its whole key group, which saves requests. */
  private static final int MAX_MINIBLOCK_READ_COUNT = 2;

  private final @Nullable ColdOptions options;
  private final IdHasher hasher;
  private final SealedBlock.Buffers headerBuffers = new SealedBlock.Buffers();
  private final ReadBuffer lengthBuffer = new ReadBuffer();
  private final BlockReads cache;

  /** The objects that an operator has given up. Their rows count as absent. */
  final Set<String> lostKeys = new HashSet<>();

  ColdReader(StoreOptions options) {
    this.options = options.cold();
    hasher = options.hasher();
    cache = new BlockReads(options.memoryBytes());
  }

  boolean isLost(BlockFile file, BlockLocation block) {
    return !lostKeys.isEmpty() && file.isCold() && isPartLost(file, file.findPart(block));
  }

  boolean isPartLost(BlockFile file, int partIndex) {
    return lostKeys.contains(file.getColdFile().id().getKey(partIndex));
  }

  boolean hasLostPart(BlockFile file) {
    return !lostKeys.isEmpty() && file.getColdFile().streamKeys().anyMatch(lostKeys::contains);
  }

  /** Returns a read that is loaded or in flight, or null. */
  @Nullable BlockRead findCachedRead(BlockFile file, BlockLocation block, boolean withPayload) {
    return cache.findRead(block.info().id(), file, withPayload);
  }

  /** Returns a read of the block. Unless it is loaded already, {@code reads} keeps it. */
  BlockRead readBlock(BlockFile file, BlockLocation block, boolean withPayload, BlockReads reads) {
    long blockId = block.info().id();
    BlockRead read = reads.findRead(blockId, file, withPayload);
    if (read != null) {
      return read;
    }
    read = findCachedRead(file, block, withPayload);
    if (read == null) {
      read =
          startRead(
              file,
              block.position(),
              block.position() + (withPayload ? block.totalBytes() : block.keyBytes()),
              withPayload);
      cache.putRead(blockId, read);
      cache.evictExcess();
    } else if (read.isLoaded()) {
      return read;
    }
    reads.putRead(blockId, read);
    return read;
  }

  /**
   * Like {@link #readBlock}, for the keys of one miniblock. Those are a page or two, where the key
   * group has up to 80.
   */
  BlockRead readKeys(BlockFile file, BlockLocation block, int miniblock, BlockReads reads) {
    long blockId = block.info().id();
    long key = BlockReads.getMiniblockKey(blockId, miniblock);
    BlockRead read = reads.findRead(key, file, false);
    if (read != null) {
      return read;
    }
    read = cache.findRead(key, file, false);
    if (read != null) {
      if (!read.isLoaded()) {
        reads.putRead(key, read);
      }
      return read;
    }
    long[] range =
        reads.findRead(blockId, file, false) == null && findCachedRead(file, block, false) == null
            ? findKeyRange(file, block, miniblock)
            : null;
    if (range == null
        || range[0] == range[1]
        || reads.countMiniblockRead(blockId) >= MAX_MINIBLOCK_READ_COUNT) {
      return readBlock(file, block, false, reads);
    }
    read = startRead(file, range[0], range[1], false);
    cache.putRead(key, read);
    cache.evictExcess();
    reads.putRead(key, read);
    return read;
  }

  /** Returns a block that reads {@code pages}, and the copy of the key header in {@code file}. */
  SealedBlock openKeys(
      BlockFile file, BlockLocation block, PagedFile pages, SealedBlock.Buffers buffers) {
    return new SealedBlock(
        pages, block, hasher, buffers, file.getFile(), file.getKeyHeaderPosition(block));
  }

  private long @Nullable [] findKeyRange(BlockFile file, BlockLocation block, int miniblock) {
    return file.hasKeyHeader(block, lengthBuffer)
        ? openKeys(file, block, file.getFile(), headerBuffers).findKeyRange(miniblock)
        : null;
  }

  /** Reads and verifies the pages from {@code firstPage} to before {@code endPage} of one part. */
  CompletableFuture<PagedFile> readPages(
      ColdFile file, FileParts parts, long firstPage, long endPage) {
    if (options == null) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable(
              file.source().name() + " is in a bucket, but cold_storage is not set"));
    }
    int partIndex = parts.findPart(firstPage);
    String key = file.id().getKey(partIndex);
    long position = (firstPage - parts.getFirstPage(partIndex)) * PagedFile.PAGE_BYTES;
    int length = Math.toIntExact((endPage - firstPage) * PagedFile.PAGE_BYTES);
    return options
        .bucket()
        .readRange(key, position, length)
        .thenApply(
            pages -> {
              if (pages.length != length) {
                throw ServiceException.unavailable(
                    "a read of object "
                        + key
                        + " has "
                        + pages.length
                        + " bytes; expected "
                        + length);
              }
              try {
                return PagedFile.wrapPages(file.source().name(), firstPage, pages);
              } catch (CorruptDataException e) {
                throw ServiceException.unavailable(
                    "a read of object " + key + " is damaged: " + e.getMessage());
              }
            });
  }

  private BlockRead startRead(
      BlockFile file, long position, long endPosition, boolean withPayload) {
    long firstPage = position / PagedFile.CONTENT_BYTES;
    long endPage = Math.ceilDiv(endPosition, PagedFile.CONTENT_BYTES);
    return new BlockRead(
        file,
        firstPage,
        withPayload,
        Math.toIntExact((endPage - firstPage) * PagedFile.PAGE_BYTES),
        readPages(file.getColdFile(), file.getParts(), firstPage, endPage));
  }
}
