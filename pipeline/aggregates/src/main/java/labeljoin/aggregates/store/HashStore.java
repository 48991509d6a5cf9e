package labeljoin.aggregates.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * A log-structured map from 128-bit hashes to byte strings, for state that can be computed again. A
 * write appends to a value or replaces it, and never reads the disk. The {@code low} halves of the
 * keys must be uniformly distributed.
 *
 * <p>A crash keeps the writes up to some flush. A read, or a tick after a failed merge, may throw
 * {@link DamagedStoreException}. One thread, its owner, uses it at a time.
 */
public final class HashStore implements AutoCloseable {
  private static final long MAX_RECYCLED_BYTES = 128 << 20;
  private static final long MIN_MEMTABLE_BYTES = 32 << 10;
  private static final long MAX_MEMTABLE_BYTES = 256 << 20;

  /** Compactions may read three bytes for each that is written. */
  private static final long RECORD_BYTES_PER_STEP = Compactor.STEP_BYTES / 3;

  /** While requests arrive, half as many, since their log shares the disk. */
  private static final long SERVING_RECORD_BYTES_PER_STEP = 2 * RECORD_BYTES_PER_STEP;

  /** Requests are taken to arrive for this many ticks after a provisional write. */
  private static final int SERVING_TICK_COUNT = 100;

  private static final int MIN_STEPS_PER_TICK = 2;

  private final StoreFiles files;
  private final Executor background;
  private final Compactor compactor;
  private final BucketReader bucketReader = new BucketReader();
  private final Prefetcher prefetcher = new Prefetcher();
  private final ValueBuffer value = new ValueBuffer();
  private @Nullable Supplier<Reducer> reducerFactory;
  private long maxMemtableBytes = MIN_MEMTABLE_BYTES;
  private Memtable memtable = new Memtable();

  /** It is frozen while {@link #isFlushing}, and otherwise unused. */
  private Memtable otherMemtable = new Memtable();

  private boolean isFlushing;
  private boolean hasUnflushedMetadata;
  private byte[] metadata;
  private Compactor.State state;

  /** Those of {@link #state}. */
  private Run[] runs = new Run[0];

  /** Those of them that may have a key whose {@code high} is 0. */
  private Run[] shortKeyRuns = runs;

  private long otherBytes;

  /** The bytes of the memtable's records for which the compactor has got its steps. */
  private long pacedRecordBytes;

  private int recentStepCount;
  private int remainingServingTickCount;

  /** The size of the runs and of the frozen memtable, as of the last change of either. */
  private long storedBytes;

  /** A volatile write for each group would wait for the cache misses of its stores. */
  private final AtomicLong projectedDiskBytes = new AtomicLong();

  /** Opens or creates the store that owns {@code directory}. Its tasks block on the disk. */
  public HashStore(Disk disk, String directory, Executor background) {
    this(new StoreFiles(disk, directory, MAX_RECYCLED_BYTES), background);
  }

  HashStore(StoreFiles files, Executor background) {
    this.files = files;
    this.background = background;
    compactor = new Compactor(files, background);
    state = compactor.getState();
    metadata = state.content().metadata();
    adoptState(state);
  }

  /** Each flush calls {@code factory} on the owner's thread. Set it before the first. */
  public void setReducerFactory(Supplier<Reducer> factory) {
    reducerFactory = factory;
  }

  /** Each of the two memtables gets a quarter, and the runs' directories the rest. */
  public void setMaxMemoryBytes(long byteCount) {
    maxMemtableBytes = Math.clamp(byteCount / 4, MIN_MEMTABLE_BYTES, MAX_MEMTABLE_BYTES);
    compactor.setMaxDirectoryBytes(byteCount - 2 * Memtable.getMaxAllocatedBytes(maxMemtableBytes));
  }

  /**
   * {@code supplier} gives the disk space that merges may use, on any thread and without blocking.
   * While that is negative, bulk writes wait. By default there is no limit.
   */
  public void setSpareDiskBytes(LongSupplier supplier) {
    compactor.setSpareBytes(supplier);
  }

  /** Returns how many parts the key's value has in the memtable. */
  public int appendBytes(long high, long low, byte[] source, int offset, int length) {
    return memtable.addRecord(high, low, source, offset, length, false);
  }

  /** Like {@link #appendBytes}, for a part that {@link #appendConfirmedBytes} may overwrite. */
  public int appendProvisionalBytes(long high, long low, byte[] source, int offset, int length) {
    remainingServingTickCount = SERVING_TICK_COUNT;
    return memtable.addProvisionalRecord(high, low, source, offset, length);
  }

  /**
   * Like {@link #appendBytes}, but it overwrites the key's last part if that is provisional, is in
   * the memtable, and {@code matcher} agrees.
   */
  public int appendConfirmedBytes(
      long high, long low, byte[] source, int offset, int length, PartMatcher matcher) {
    return memtable.addConfirmedRecord(high, low, source, offset, length, matcher);
  }

  /** A {@code length} of 0 deletes the key. */
  public void replaceValue(long high, long low, byte[] source, int offset, int length) {
    memtable.addRecord(high, low, source, offset, length, true);
  }

  /**
   * Returns the key's value, which is empty if it is absent, and valid until the next read.
   *
   * @throws ColdReadException only if {@code mayBlock} is false
   */
  public ValueBuffer readValue(long high, long low, boolean mayBlock) {
    value.clear();
    if (!memtable.prependValue(high, low, value)
        && !(isFlushing && otherMemtable.prependValue(high, low, value))) {
      try {
        readRuns(high, low, mayBlock);
      } catch (CorruptDataException | UncheckedIOException e) {
        throw new DamagedStoreException(e);
      }
    }
    return value;
  }

  private void readRuns(long high, long low, boolean mayBlock) {
    long filterBits = RunDirectory.getFilterBits(low);
    boolean hasRead = false;
    for (Run run : high == 0 ? shortKeyRuns : runs) {
      int bucket = run.directory.findBucket(low);
      if ((run.directory.getFilter(bucket) & filterBits) == filterBits) {
        boolean isFound = run.findEntry(bucket, high, low, bucketReader, mayBlock);
        if (hasRead) {
          run.countExtraRead();
        }
        hasRead = true;
        if (isFound && bucketReader.prependValue(value)) {
          return;
        }
      }
    }
  }

  void prefetchKeys(KeyPrefetch keys) {
    prefetcher.prefetchMemtable(memtable, keys.lows, keys.keyCount);
    prefetchReads(runs, keys.longKeyLows, keys.longKeyCount);
    prefetchReads(shortKeyRuns, keys.shortKeyLows, keys.shortKeyCount);
  }

  private void prefetchReads(Run[] searchedRuns, long[] lows, int count) {
    if (count == 0) {
      return;
    } else if (isFlushing) {
      prefetcher.prefetchMemtable(otherMemtable, lows, count);
    }
    prefetcher.prefetchRuns(searchedRuns, lows, count);
  }

  /** It becomes durable together with every earlier write. */
  public void writeMetadata(byte[] bytes) {
    metadata = bytes;
    hasUnflushedMetadata = true;
  }

  /** Returns an empty array if none was written. */
  public byte[] readMetadata() {
    return metadata;
  }

  /**
   * Ends a group of writes, of which a crash keeps all or none. If the memtable is full while the
   * previous one is not yet flushed, it blocks on the disk.
   */
  public void endWriteGroup() {
    projectedDiskBytes.setRelease(storedBytes + memtable.getRecordBytes());
    long bytesPerStep = isServing() ? SERVING_RECORD_BYTES_PER_STEP : RECORD_BYTES_PER_STEP;
    if (memtable.getRecordBytes() - pacedRecordBytes >= bytesPerStep) {
      int stepCount = (int) ((memtable.getRecordBytes() - pacedRecordBytes) / bytesPerStep);
      pacedRecordBytes += stepCount * bytesPerStep;
      recentStepCount += stepCount;
      compactor.grantSteps(stepCount);
    }
    if (memtable.getUsedBytes() >= maxMemtableBytes) {
      adoptCompactions();
      if (isFlushing || compactor.hasTooManyRuns()) {
        compactor.catchUp();
        compactor.checkRuns();
      }
      startFlush(false);
    }
  }

  private boolean isServing() {
    return remainingServingTickCount > 0;
  }

  /**
   * Returns whether writes that can wait may go on. Otherwise it has sped up the compactions, and
   * the rest of the memtable is left to the other writes, so that those need not block.
   */
  public boolean tryAdmitBulkWrites() {
    adoptCompactions();
    if (compactor.lacksSpace()) {
      return false;
    }
    if (memtable.getUsedBytes() < maxMemtableBytes / 4 * 3
        || !(isFlushing || compactor.isMergeOverdue(isServing()))) {
      return true;
    }
    compactor.grantSteps(1);
    return false;
  }

  /**
   * Starts to make the earlier writes durable, and then optionally to reduce every value.
   *
   * @return false if it has done nothing, since a flush is in progress
   */
  public boolean startFlush(boolean mergesAllRuns) {
    adoptCompactions();
    if (isFlushing) {
      return false;
    } else if (memtable.isEmpty()
        && !hasUnflushedMetadata
        && (!mergesAllRuns || runs.length == 0)) {
      return true;
    }
    Memtable frozen = memtable;
    otherMemtable.clearIfRetired();
    memtable = otherMemtable;
    otherMemtable = frozen;
    isFlushing = true;
    pacedRecordBytes = 0;
    hasUnflushedMetadata = false;
    adoptState(state);
    Reducer reducer = Objects.requireNonNull(reducerFactory).get();
    compactor.startFlush(new Compactor.Flush(frozen, metadata, reducer, mergesAllRuns));
    return true;
  }

  /** Lets compactions advance by at least a megabyte since the last call. Call it periodically. */
  public void runTick() {
    compactor.checkRuns();
    adoptCompactions();
    compactor.grantSteps(Math.max(0, MIN_STEPS_PER_TICK - recentStepCount));
    recentStepCount = 0;
    remainingServingTickCount = Math.max(0, remainingServingTickCount - 1);
  }

  /** Switches to the runs that the background has written, and releases what they replace. */
  @SuppressWarnings("ReferenceEquality") // Each change publishes a new state.
  public void adoptCompactions() {
    if (compactor.getState() == state && !compactor.hasObsoleteRuns()) {
      return;
    }
    List<Run> obsoleteRuns = new ArrayList<>();
    for (Run run; (run = compactor.pollObsoleteRun()) != null; ) {
      obsoleteRuns.add(run);
    }
    long flushCount = state.flushCount();
    adoptState(compactor.getState());
    if (state.flushCount() > flushCount) {
      isFlushing = false;
      updateStoredBytes();
      otherMemtable.markRetired();
      background.execute(otherMemtable::clearIfRetired);
    }
    // Closing a deleted file frees its blocks, which takes time.
    obsoleteRuns.forEach(run -> background.execute(run::close));
  }

  private void adoptState(Compactor.State adopted) {
    state = adopted;
    runs = adopted.content().runs().toArray(Run[]::new);
    shortKeyRuns = Arrays.stream(runs).filter(run -> run.mayHaveShortKeys).toArray(Run[]::new);
    otherBytes = otherMemtable.getAllocatedBytes();
    for (Run run : runs) {
      otherBytes += run.getDirectoryBytes();
    }
    updateStoredBytes();
  }

  private void updateStoredBytes() {
    storedBytes = countRunBytes(state) + (isFlushing ? otherMemtable.getRecordBytes() : 0);
    projectedDiskBytes.set(storedBytes + memtable.getRecordBytes());
  }

  /** Returns the {@link Reducer#getTime} as of which every value was last reduced. */
  public long getFullMergeTime() {
    return state.content().fullMergeTime();
  }

  /** Returns whether a merge of all runs was requested, and waits for disk space. */
  public boolean isFullMergeBlocked() {
    return compactor.isFullMergeBlocked();
  }

  public long getMemoryBytes() {
    return memtable.getAllocatedBytes() + otherBytes;
  }

  /** Returns the size of the runs. Any thread may call it. */
  public long getDiskBytes() {
    return countRunBytes(compactor.getState());
  }

  /** Returns about that size once the memtables are flushed. Any thread may call it. */
  public long getProjectedDiskBytes() {
    return projectedDiskBytes.get();
  }

  private static long countRunBytes(Compactor.State state) {
    return state.content().runs().stream()
        .mapToLong(run -> run.summary.byteCount() + run.getDirectoryBytes())
        .sum();
  }

  /** Counts a key once for each run or memtable that has it. */
  public long getEntryCount() {
    return memtable.getKeyCount()
        + (isFlushing ? otherMemtable.getKeyCount() : 0)
        + state.content().runs().stream().mapToLong(run -> run.summary.entryCount()).sum();
  }

  /** Deletes all keys and the metadata. It blocks on the disk. */
  public void clear() {
    compactor.closeRuns();
    files.deleteFiles();
    memtable = new Memtable();
    otherMemtable = new Memtable();
    isFlushing = false;
    pacedRecordBytes = 0;
    metadata = new byte[0];
    adoptState(compactor.getState());
  }

  /** Discards the writes since the last flush. Any thread may call it, once the owner has ended. */
  @Override
  public void close() {
    compactor.closeRuns();
  }
}
