package labeljoin.log.wal;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.log.protocol.LogProtocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the write-ahead log: it prepares the next one, and recycles those that are
 * truncated. Use it on the log's loop; it does its I/O on the maintenance loop.
 *
 * <p>The saved {@link Listing} names a file before the first write to it, and omits it before it is
 * recycled. So a listed file that is missing is always lost data. A new file is filled with zeros,
 * so that a commit's fsync has no file metadata to write, and a recycled one needs not even that.
 *
 * <p>Once predictions have used their part of the {@link DiskBudget}, further files are small and
 * come from its reserve. They take the data that lets the join free space, and they let the last
 * large file be released.
 */
public final class WalDirectory {
  /** The persistent state. */
  public record Listing(long nextSequence, List<WalFile.Summary> files) {
    public static final Listing EMPTY = new Listing(0, List.of());

    /** Returns whether these files include {@code position}, or have been truncated past it. */
    public boolean hasReached(LogProtocol.DiskPosition position) {
      for (WalFile.Summary file : files) {
        if (file.id().sequence() == position.fileSequence()) {
          return file.id().salt() == position.fileSalt() && file.length() >= position.length();
        }
      }
      return position.fileSequence() < nextSequence;
    }
  }

  /**
   * An open file whose first {@code capacity} bytes are allocated.
   *
   * @param isFromReserve whether it left less free space than predictions must
   */
  record PreparedFile(
      WalFile file, WalFileWriter writer, long capacity, boolean recycled, boolean isFromReserve) {}

  private record FreeFile(WalFileId id, long releasedMillis) {}

  private static final Logger LOG = LoggerFactory.getLogger(WalDirectory.class);
  private static final long FREE_FILE_LIFETIME_MILLIS = 60_000;
  private static final long TARGET_FILE_MILLIS = 10_000;

  /** Two files are allocated ahead, and the join's reserve grows by as much while they fill. */
  private static final int FILES_PER_SPARE_SPACE = 4;

  /** Larger writes create large folios, and each commit then costs the kernel a pass over one. */
  private static final int ZERO_WRITE_BYTES = 16 << 10;

  private static final int ZERO_SYNC_BYTES = 1 << 20;

  private final Disk disk;
  private final Clock clock;
  private final LogLimits limits;
  private final RandomGenerator random;
  private final EventLoop loop;
  private final EventLoop maintenanceLoop;
  private final Consumer<Runnable> saveListing;
  private final TreeMap<Long, WalFile> files = new TreeMap<>();
  private final ArrayDeque<FreeFile> freeFiles = new ArrayDeque<>();

  /**
   * The longest that a file is written to, or waits to be recycled. Records must leave the log soon
   * after they expire, and one may be about to expire when it is logged.
   */
  private final LongSupplier maxFileAgeMillis;

  private final DiskBudget nodeBudget;

  /** That of the log's disk, which differs from the node's if the log has its own device. */
  private final DiskBudget budget;

  /** The last measurement of the free space. */
  private volatile long usableBytes;

  private long nextSequence;
  private long nextFileBytes;
  private long lastTakenMillis;

  /** The files from this sequence on may still be written to. */
  private long activeSequence;

  /** One above the last file that was listed. A failed or pending allocation does not raise it. */
  private long listedEndSequence;

  private @Nullable PreparedFile preallocatedFile;
  private boolean outOfSpace;
  private boolean checkingSpace;
  private boolean isIndexed;
  private boolean wasFromReserve;
  private Runnable onFileReady = () -> {};

  /**
   * Lists the directory, which blocks on the disk.
   *
   * @param saveListing makes {@link #getListing} durable, and then runs its argument
   */
  public WalDirectory(
      NodeContext context,
      Supplier<PipelineConfig> configSupplier,
      LogLimits limits,
      EventLoop loop,
      EventLoop maintenanceLoop,
      Listing saved,
      Consumer<Runnable> saveListing) {
    this.disk = context.getLogDisk();
    this.clock = context.getClock();
    this.limits = limits;
    this.maxFileAgeMillis =
        () -> {
          PipelineConfig config = configSupplier.get();
          long eventMillis =
              config.computeErasureDelayMillis(
                  context.getClusterClock().getEventTime(),
                  retentionMillis -> retentionMillis / 48);
          return Math.max(
              limits.truncationSlackMillis(), (long) (eventMillis / config.clockSpeed()));
        };
    this.nodeBudget = context.getDiskBudget();
    this.budget =
        context.isLogDiskShared()
            ? nodeBudget
            : new DiskBudget(context.getLimits(), /* hasJoiner= */ false);
    this.random = context.createRandom();
    this.loop = loop;
    this.maintenanceLoop = maintenanceLoop;
    this.saveListing = saveListing;
    this.nextFileBytes = limits.minFileBytes();
    this.lastTakenMillis = clock.getMonotonicMillis() - 2 * TARGET_FILE_MILLIS;
    this.nextSequence = saved.nextSequence();
    saved.files().forEach(summary -> files.put(summary.id().sequence(), new WalFile(summary)));
    for (String name : disk.list(WalFileId.DIRECTORY)) {
      WalFileId id = WalFileId.parseName(name);
      if (id != null) {
        adoptFile(id, saved);
      }
    }
    activeSequence = nextSequence;
    listedEndSequence = nextSequence;
  }

  private void adoptFile(WalFileId id, Listing saved) {
    WalFile listed = files.get(id.sequence());
    if (listed == null && id.sequence() >= saved.nextSequence()) {
      files.put(id.sequence(), new WalFile(new WalFile.Summary(id, 0, 0)));
      nextSequence = Math.max(nextSequence, id.sequence() + 1);
    } else if (listed == null || !listed.getId().equals(id)) {
      freeFiles.add(new FreeFile(id, clock.getMonotonicMillis()));
    }
  }

  public Listing getListing() {
    return new Listing(
        listedEndSequence, files.values().stream().map(WalFile::getSummary).toList());
  }

  public @Nullable WalFile findFile(long sequence) {
    return files.get(sequence);
  }

  /** Returns the file after {@code sequence}, or the first file if there is no later one. */
  public @Nullable WalFile findNextFile(long sequence) {
    Map.Entry<Long, WalFile> next = files.higherEntry(sequence);
    Map.Entry<Long, WalFile> entry = next != null ? next : files.firstEntry();
    return entry == null ? null : entry.getValue();
  }

  public long getStoredBytes() {
    return files.values().stream().mapToLong(file -> file.getSummary().length()).sum();
  }

  /**
   * Recycles the files before the active one that no index entry points to.
   *
   * @param keepsDamaged whether to keep damaged files: until their data has been copied from a
   *     peer, one that becomes readable again may be its last copy
   */
  public void releaseUnreferencedFiles(boolean keepsDamaged) {
    List<WalFile> released =
        files.headMap(activeSequence).values().stream()
            .filter(file -> !file.isReferenced())
            .filter(file -> !keepsDamaged || file.getSummary().damagedBytes() == 0)
            .toList();
    if (!released.isEmpty()) {
      released.forEach(file -> files.remove(file.getId().sequence()));
      saveListing.accept(() -> released.forEach(this::freeFile));
    }
    FreeFile oldest = freeFiles.peekFirst();
    long ageMillis = oldest == null ? 0 : clock.getMonotonicMillis() - oldest.releasedMillis();
    // The retained log varies with the checkpoints, so a busy one keeps files for its next peak.
    if (ageMillis > maxFileAgeMillis.getAsLong()
        || (freeFiles.size() > files.size() / 2 && ageMillis > FREE_FILE_LIFETIME_MILLIS)) {
      deleteOldestFreeFile();
    }
    isIndexed = true;
    reportLogBytes();
    if (!freeFiles.isEmpty()) {
      checkSpace();
    }
  }

  /** Measures the free space, and deletes the files that are kept for reuse if it is short. */
  void checkSpace() {
    if (checkingSpace) {
      return;
    }
    checkingSpace = true;
    loop.onComplete(
        maintenanceLoop.submit(disk::getUsableBytes),
        byteCount -> {
          checkingSpace = false;
          usableBytes = byteCount;
          while (!hasSpace(Use.OPTIONAL_DATA) && !freeFiles.isEmpty()) {
            deleteOldestFreeFile();
          }
        },
        _ -> checkingSpace = false);
  }

  /** Returns whether the last measurement left a further file for {@code use}. */
  boolean hasSpace(Use use) {
    return usableBytes >= budget.getReserveBytes(use) + limits.minFileBytes();
  }

  private void deleteOldestFreeFile() {
    WalFileId id = freeFiles.removeFirst().id();
    maintenanceLoop.execute(() -> deleteFile(id));
  }

  /** The join needs space for this log on its own disk, even if the log has another. */
  private void reportLogBytes() {
    nodeBudget.setLogBytes(
        isIndexed
            ? files.values().stream()
                .mapToLong(file -> file.estimateReferencedBytes(limits.extentBytes()))
                .sum()
            : getStoredBytes());
  }

  private void freeFile(WalFile file) {
    if (file.filled) {
      freeFiles.add(new FreeFile(file.getId(), clock.getMonotonicMillis()));
    } else {
      maintenanceLoop.execute(() -> deleteFile(file.getId()));
    }
  }

  boolean isActiveFileOld() {
    return clock.getMonotonicMillis() - lastTakenMillis > maxFileAgeMillis.getAsLong();
  }

  boolean isNextFileRecycled() {
    return preallocatedFile != null && preallocatedFile.recycled();
  }

  /** Starts preparing the first file. {@code onFileReady} runs whenever one can be taken. */
  void start(Runnable onFileReady) {
    this.onFileReady = onFileReady;
    preallocateFile();
  }

  boolean isOutOfSpace() {
    return outOfSpace;
  }

  /**
   * Returns the next file to write, or null if it is not ready. Files grow only while they are
   * filled quickly, and not because they are replaced for their age.
   */
  @Nullable PreparedFile takePreallocatedFile(boolean isPreviousFilled) {
    PreparedFile taken = preallocatedFile;
    if (taken == null) {
      return null;
    }
    long elapsedMillis = clock.getMonotonicMillis() - lastTakenMillis;
    lastTakenMillis += elapsedMillis;
    nextFileBytes =
        Math.clamp(
            isPreviousFilled && elapsedMillis < TARGET_FILE_MILLIS
                ? nextFileBytes * 2
                : nextFileBytes / 2,
            limits.minFileBytes(),
            limits.maxFileBytes());
    activeSequence = taken.file().getId().sequence();
    preallocatedFile = null;
    preallocateFile();
    return taken;
  }

  private void preallocateFile() {
    WalFileId id = new WalFileId(nextSequence++, random.nextLong());
    FreeFile free = freeFiles.pollLast();
    long fileBytes = nextFileBytes;
    reportLogBytes();
    loop.onComplete(
        maintenanceLoop.submit(() -> prepareFile(id, free, fileBytes)),
        prepared -> {
          if (prepared.isFromReserve && !wasFromReserve) {
            LOG.warn(
                "for predictions, {}",
                describeShortage(id, usableBytes, budget.getReserveBytes(Use.PREDICTIONS)));
          }
          wasFromReserve = prepared.isFromReserve;
          outOfSpace = false;
          files.put(id.sequence(), prepared.file());
          listedEndSequence = id.sequence() + 1;
          saveListing.accept(
              () -> {
                preallocatedFile = prepared;
                onFileReady.run();
              });
        },
        failure -> {
          if (!outOfSpace) {
            LOG.warn("{}", failure.getMessage());
          }
          outOfSpace = true;
          nextFileBytes = limits.minFileBytes();
          loop.scheduleMillis(RetryPolicy.DISK.firstDelayMillis(), this::preallocateFile);
        });
  }

  private PreparedFile prepareFile(WalFileId id, @Nullable FreeFile free, long maxFileBytes) {
    try {
      if (free != null && disk.getUsableBytes() < budget.getReserveBytes(Use.DERIVED_DATA)) {
        disk.delete(free.id().getPath());
      }
      boolean recycled = free != null && disk.exists(free.id().getPath());
      if (free != null && recycled) {
        disk.rename(free.id().getPath(), id.getPath());
      } else {
        createZeroFilledFile(id, chooseFileBytes(id, maxFileBytes));
      }
      disk.syncDirectory(WalFileId.DIRECTORY);
      long remainingBytes = disk.getUsableBytes();
      usableBytes = remainingBytes;
      DiskFile handle = disk.open(id.getPath());
      long capacity = handle.getSize();
      WalFileWriter writer = new WalFileWriter(handle, id, capacity, limits.blockBytes());
      return new PreparedFile(
          new WalFile(new WalFile.Summary(id, 0, 0)),
          writer,
          capacity,
          recycled,
          /* isFromReserve= */ remainingBytes < budget.getReserveBytes(Use.PREDICTIONS));
    } catch (UncheckedIOException e) {
      deleteFile(id);
      throw ServiceException.unavailable("cannot allocate " + id.getPath() + ": " + e.getMessage());
    }
  }

  /** Files shrink with the free space, so that allocating one evicts no derived data. */
  private long chooseFileBytes(WalFileId id, long maxFileBytes) {
    long freeBytes = disk.getUsableBytes();
    long reserveBytes = budget.getReserveBytes(Use.WATERMARKS);
    if (freeBytes < limits.minFileBytes() + reserveBytes) {
      throw ServiceException.unavailable(describeShortage(id, freeBytes, reserveBytes));
    }
    long spareBytes = freeBytes - budget.getReserveBytes(Use.DERIVED_DATA);
    long fileBytes = maxFileBytes;
    while (fileBytes > limits.minFileBytes() && fileBytes > spareBytes / FILES_PER_SPARE_SPACE) {
      fileBytes /= 2;
    }
    return fileBytes;
  }

  private static String describeShortage(WalFileId id, long freeBytes, long reserveBytes) {
    return "cannot allocate %s: only %d bytes are free, and the other components need %d"
        .formatted(id.getPath(), freeBytes, reserveBytes);
  }

  private void createZeroFilledFile(WalFileId id, long fileBytes) {
    ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(fileBytes, ZERO_WRITE_BYTES));
    try (DiskFile file = disk.create(id.getPath())) {
      for (long position = 0; position < fileBytes; position += zeros.capacity()) {
        if (position > 0 && position % ZERO_SYNC_BYTES == 0) {
          // One large fsync would delay the commits that share the device.
          file.syncInBackground();
        }
        file.write(position, zeros.clear());
      }
      file.sync();
    }
  }

  private void deleteFile(WalFileId id) {
    try {
      disk.delete(id.getPath());
    } catch (UncheckedIOException e) {
      LOG.warn("cannot delete {}: {}", id.getPath(), e.getMessage());
    }
  }
}
