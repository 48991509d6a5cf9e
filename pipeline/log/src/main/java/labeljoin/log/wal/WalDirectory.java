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
import labeljoin.core.config.Role;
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
 * <p>Only the join's checkpoints truncate the log. So on a joiner's disk the log neither takes nor
 * keeps the space that the join needs to write them.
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

  /** An open file whose first {@code capacity} bytes are allocated. */
  record PreparedFile(WalFile file, WalFileWriter writer, long capacity, boolean recycled) {}

  private record FreeFile(WalFileId id, long releasedMillis) {}

  private static final Logger LOG = LoggerFactory.getLogger(WalDirectory.class);
  private static final long FREE_FILE_LIFETIME_MILLIS = 60_000;
  private static final long TARGET_FILE_MILLIS = 10_000;

  /**
   * Two cuts may share a truncation point, the join applies a third meanwhile, and a checkpoint's
   * merged files coexist with their inputs until it is committed (journal/decisions/disk-space.md).
   */
  private static final int JOIN_RESERVE_CUT_COUNT = 4;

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

  /** The free space that this node's joiner needs, or 0 if none uses this disk. */
  private final long joinerMinBytes;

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
          return Math.max(
              limits.truncationSlackMillis(),
              (long) (config.retentionMillis() / config.clockSpeed() / 48));
        };
    this.joinerMinBytes =
        context.getSelf().hasRole(Role.JOINER) && context.isLogDiskShared()
            ? context.getLimits().join().minUsableBytes()
            : 0;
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
    if (joinerMinBytes > 0 && !freeFiles.isEmpty() && !checkingSpace) {
      deleteFreeFilesIfJoinNeedsSpace();
    }
  }

  private void deleteFreeFilesIfJoinNeedsSpace() {
    checkingSpace = true;
    loop.onComplete(
        maintenanceLoop.submit(disk::getUsableBytes),
        usableBytes -> {
          checkingSpace = false;
          while (usableBytes < computeJoinReserveBytes() && !freeFiles.isEmpty()) {
            deleteOldestFreeFile();
          }
        },
        _ -> checkingSpace = false);
  }

  private void deleteOldestFreeFile() {
    WalFileId id = freeFiles.removeFirst().id();
    maintenanceLoop.execute(() -> deleteFile(id));
  }

  /**
   * Returns the free space in which the join can store this log, or as much of it as the join needs
   * before the first truncation.
   */
  private long computeJoinReserveBytes() {
    return joinerMinBytes == 0
        ? 0
        : joinerMinBytes
            + Math.min(getStoredBytes(), JOIN_RESERVE_CUT_COUNT * limits.maxCutBytes());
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
    long joinReserveBytes = computeJoinReserveBytes();
    loop.onComplete(
        maintenanceLoop.submit(() -> prepareFile(id, free, fileBytes, joinReserveBytes)),
        prepared -> {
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

  private PreparedFile prepareFile(
      WalFileId id, @Nullable FreeFile free, long fileBytes, long joinReserveBytes) {
    try {
      if (free != null && disk.getUsableBytes() < joinReserveBytes) {
        disk.delete(free.id().getPath());
      }
      boolean recycled = false;
      if (free != null && disk.exists(free.id().getPath())) {
        recycled = true;
        disk.rename(free.id().getPath(), id.getPath());
      } else {
        createZeroFilledFile(id, fileBytes, Math.max(joinReserveBytes, limits.reservedDiskBytes()));
      }
      disk.syncDirectory(WalFileId.DIRECTORY);
      DiskFile handle = disk.open(id.getPath());
      long capacity = handle.getSize();
      WalFileWriter writer = new WalFileWriter(handle, id, capacity, limits.blockBytes());
      return new PreparedFile(
          new WalFile(new WalFile.Summary(id, 0, 0)), writer, capacity, recycled);
    } catch (UncheckedIOException e) {
      deleteFile(id);
      throw ServiceException.unavailable("cannot allocate " + id.getPath() + ": " + e.getMessage());
    }
  }

  private void createZeroFilledFile(WalFileId id, long fileBytes, long reserveBytes) {
    long usableBytes = disk.getUsableBytes();
    if (usableBytes < fileBytes + reserveBytes) {
      throw ServiceException.unavailable(
          "cannot allocate %s: only %d bytes are free, and the other components need %d"
              .formatted(id.getPath(), usableBytes, reserveBytes));
    }
    ByteBuffer zeros = ByteBuffer.allocate((int) Math.min(fileBytes, ZERO_WRITE_BYTES));
    try (DiskFile file = disk.create(id.getPath())) {
      for (long position = 0; position < fileBytes; position += zeros.capacity()) {
        if (position > 0 && position % ZERO_SYNC_BYTES == 0) {
          // One large fsync would delay the commits that share the device.
          file.sync();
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
