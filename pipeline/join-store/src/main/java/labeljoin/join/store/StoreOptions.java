package labeljoin.join.store;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.Limits;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * What a store is opened with.
 *
 * @param directory holds the files; stores may share it
 * @param filePrefix starts the name of every file that this store creates. It must differ for every
 *     store that is ever opened, on any node
 * @param configSupplier gives version 0 to a store that is opened, and in an open one the version
 *     of its newest cut
 * @param memoryBytes the budget for write buffers, which use at most 32 MB; filters may take four
 *     times {@code memoryBytes}
 * @param blockRowCount rows per block, at most {@link #MAX_BLOCK_ROW_COUNT}
 * @param maxFileBytes the scale of file sizes: a block file has about half of it until the
 *     partition has 32 times as much
 * @param pageBytes the size of a cursor's page
 * @param spillReserveBytes gives the free disk space that spill files must leave
 * @param cold null to keep all blocks on the disk
 */
public record StoreOptions(
    Disk disk,
    String directory,
    String filePrefix,
    Supplier<PipelineConfig> configSupplier,
    IdHasher hasher,
    HashRange range,
    long memoryBytes,
    int blockRowCount,
    long maxFileBytes,
    int pageBytes,
    LongSupplier spillReserveBytes,
    @Nullable ColdOptions cold) {
  public static final int MAX_BLOCK_ROW_COUNT = 4096;
  private static final long MAX_BUFFER_BYTES = 32 << 20;

  public StoreOptions {
    if (blockRowCount < 1 || blockRowCount > MAX_BLOCK_ROW_COUNT) {
      throw new IllegalArgumentException("blockRowCount " + blockRowCount + " is out of range");
    }
  }

  /** Creates the options of a store without a bucket. */
  public StoreOptions(
      Disk disk,
      String directory,
      String filePrefix,
      PipelineConfig config,
      IdHasher hasher,
      HashRange range,
      long memoryBytes,
      int blockRowCount,
      long maxFileBytes,
      int pageBytes) {
    this(
        disk,
        directory,
        filePrefix,
        () -> config,
        hasher,
        range,
        memoryBytes,
        blockRowCount,
        maxFileBytes,
        pageBytes,
        () -> 0,
        null);
  }

  public PipelineConfig config() {
    return configSupplier.get();
  }

  public StoreOptions withConfig(Supplier<PipelineConfig> newSupplier) {
    return new StoreOptions(
        disk,
        directory,
        filePrefix,
        newSupplier,
        hasher,
        range,
        memoryBytes,
        blockRowCount,
        maxFileBytes,
        pageBytes,
        spillReserveBytes,
        cold);
  }

  /** Larger buffers would only miss the CPU's caches and lengthen each flush. */
  public long getBufferBytes() {
    return Math.min(memoryBytes, MAX_BUFFER_BYTES);
  }

  /**
   * Returns how many deltas of one prediction, or held events of one id, are kept in one value.
   * Further ones go to tables that are read a page at a time.
   */
  public int getMaxInlineCount() {
    return Math.clamp(memoryBytes >> 12, 2, 64);
  }

  /**
   * Returns how long an expired record may wait for the rest of its file to expire, before the file
   * is rewritten. It exceeds the span of a file whose rows arrived on time.
   */
  public long getErasureDelayMillis() {
    return config().retentionMillis() / 20;
  }

  /**
   * Like {@link #getErasureDelayMillis}, for a file whose span is longer than that. It is rewritten
   * in any case, so its delay only limits how often.
   */
  public long getRewriteDelayMillis() {
    return getErasureDelayMillis() / 2;
  }

  /**
   * Returns how long, at {@code time}, the changes of a cut stay readable for a reproduction. A
   * version can be reproduced for 1/32 of the retention, from a checkpoint that is up to 1/64
   * older.
   */
  public long getReproductionMillis(long time) {
    return config().computeErasureDelayMillis(time, retentionMillis -> retentionMillis / 64 * 3);
  }

  public StoreOptions withRange(HashRange newRange) {
    return new StoreOptions(
        disk,
        directory,
        filePrefix,
        configSupplier,
        hasher,
        newRange,
        memoryBytes,
        blockRowCount,
        maxFileBytes,
        pageBytes,
        spillReserveBytes,
        cold);
  }

  public StoreOptions withCold(@Nullable ColdOptions newCold) {
    return new StoreOptions(
        disk,
        directory,
        filePrefix,
        configSupplier,
        hasher,
        range,
        memoryBytes,
        blockRowCount,
        maxFileBytes,
        pageBytes,
        spillReserveBytes,
        newCold);
  }

  /** Returns the default limits for the node of {@code context}. */
  public static StoreOptions create(
      NodeContext context,
      String directory,
      String filePrefix,
      PipelineConfig config,
      IdHasher hasher,
      HashRange range) {
    Limits.Store limits = context.getLimits().store();
    return new StoreOptions(
        context.getDisk(),
        directory,
        filePrefix,
        () -> config,
        hasher,
        range,
        limits.bufferBytes(),
        Math.min(MAX_BLOCK_ROW_COUNT, limits.maxBlockRowCount()),
        limits.maxFileBytes(),
        limits.pageBytes(),
        () -> context.getDiskBudget().getReserveBytes(DiskBudget.Use.OPTIONAL_DATA),
        null);
  }
}
