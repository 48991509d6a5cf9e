package labeljoin.testkit;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory disk that keeps only what {@link Disk} promises, and can be wiped, rolled back,
 * damaged, slowed, filled or hung, and whose calls can fail.
 */
public final class SimulatedDisk {
  /** The calls that block until the hang ends. */
  public enum Hang {
    NONE,
    SYNCS,
    ALL_CALLS
  }

  /** Ends a task whose process lost power during it. */
  private static final class ProcessEndedError extends Error {
    private static final long serialVersionUID = 1;
  }

  /** A directory change: {@code removedPath} goes and {@code addedPath} appears, atomically. */
  private record Link(
      String directory,
      @Nullable String removedPath,
      @Nullable String addedPath,
      @Nullable SimulatedFile file) {
    void applyTo(Map<String, SimulatedFile> files) {
      if (removedPath != null) {
        files.remove(removedPath);
      }
      if (addedPath != null && file != null) {
        files.put(addedPath, file);
      }
    }
  }

  private static final int MAX_FETCHED_COUNT = 32;

  private final Simulator simulator;
  private final TreeMap<String, SimulatedFile> files = new TreeMap<>();
  private final TreeMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Link> unsyncedLinks = new ArrayList<>();
  private long syncMicros = 500;
  private boolean full;
  private long usableBytes = 1L << 40;
  private long capacityBytes = Long.MAX_VALUE;
  private long readMicros;
  private long readCount;
  private long readByteCount;
  private int operationsUntilInterrupt = -1;
  private Runnable interrupt = () -> {};

  private final Runnable haltProcess;
  private final List<Runnable> hungEffects = new ArrayList<>();
  private Hang hang = Hang.NONE;
  private double errorProbability;
  private Predicate<String> isUnreadable = _ -> false;
  private @Nullable String failingSyncPrefix;

  SimulatedDisk(Simulator simulator, Runnable haltProcess) {
    this.simulator = simulator;
    this.haltProcess = haltProcess;
  }

  /** No process may start during a hang, since its start would block the simulator's own task. */
  public void setHang(Hang newValue) {
    hang = newValue;
    if (hang == Hang.NONE) {
      hungEffects.forEach(Runnable::run);
      hungEffects.clear();
    }
  }

  public boolean isHung() {
    return hang != Hang.NONE;
  }

  /** Sets the chance that a call other than a sync fails without any effect. */
  public void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  /** Fails every read of the files whose path matches {@code filter}; they can still be opened. */
  public void setUnreadable(Predicate<String> filter) {
    isUnreadable = filter;
  }

  /**
   * Fails the next sync of a file whose path starts with {@code prefix}, as Linux does: its dirty
   * data stays in the page cache, marked as clean. The process halts. Null cancels the failure.
   */
  public void failNextSync(@Nullable String prefix) {
    failingSyncPrefix = prefix;
  }

  /** Returns a disk for tests that need no simulator. */
  public static Disk createStandalone() {
    return new Simulator(0, TestClusters.createSpec(3)).getMachine("n1").start().getDisk();
  }

  /** Sets the mean time for which a sync blocks its loop. */
  public void setSyncMicros(long micros) {
    syncMicros = micros;
  }

  /** While full, creating or extending a file fails. */
  public void setFull(boolean newValue) {
    full = newValue;
  }

  /** Sets the free space that the disk reports. Writes succeed whatever it is. */
  public void setUsableBytes(long byteCount) {
    usableBytes = byteCount;
  }

  /** Makes the disk full once its files have {@code byteCount} bytes. */
  public void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  public long getUsedBytes() {
    return files.values().stream().distinct().mapToLong(SimulatedFile::getSize).sum();
  }

  /** Returns the size of the files whose paths start with {@code prefix}. */
  public long getUsedBytes(String prefix) {
    return files.entrySet().stream()
        .filter(file -> file.getKey().startsWith(prefix))
        .map(Map.Entry::getValue)
        .distinct()
        .mapToLong(SimulatedFile::getSize)
        .sum();
  }

  private long computeUsableBytes() {
    if (full) {
      return 0;
    }
    return capacityBytes == Long.MAX_VALUE
        ? usableBytes
        : Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Sets the time for which a read blocks its loop. */
  public void setReadMicros(long micros) {
    readMicros = micros;
  }

  public List<String> listPaths() {
    return List.copyOf(files.keySet());
  }

  public long getReadCount() {
    return readCount;
  }

  public long getReadByteCount() {
    return readByteCount;
  }

  /** Deletes the files whose path starts with {@code prefix}; the empty prefix wipes the disk. */
  public void wipe(String prefix) {
    dropUnsyncedWrites();
    files.keySet().removeIf(path -> path.startsWith(prefix));
    durableFiles.keySet().retainAll(files.keySet());
  }

  public Map<String, byte[]> takeSnapshot() {
    Map<String, byte[]> snapshot = new TreeMap<>();
    files.forEach((path, file) -> snapshot.put(path, file.copyContent()));
    return snapshot;
  }

  public void restoreSnapshot(Map<String, byte[]> snapshot) {
    wipe("");
    snapshot.forEach(
        (path, content) -> {
          SimulatedFile file = new SimulatedFile();
          file.mutate(0, content);
          file.sync();
          files.put(path, file);
        });
    durableFiles.putAll(files);
  }

  /** Flips one random bit of the file, if it has any. */
  public void flipBit(String path) {
    SimulatedFile file = files.get(path);
    if (file != null && file.getSize() > 0) {
      file.flipBit(simulator.getRandom());
    }
  }

  void interruptAfter(int operationCount, Runnable action) {
    operationsUntilInterrupt = operationCount;
    interrupt = action;
  }

  /** Cancels a pending {@link SimulatedMachine#losePowerAfterDiskOperations}. */
  public void cancelInterrupt() {
    operationsUntilInterrupt = -1;
  }

  /** Each directory keeps a random prefix of its unsynced changes. */
  void dropUnsyncedWrites() {
    cancelInterrupt();
    Set<String> stoppedDirectories = new HashSet<>();
    for (Link link : unsyncedLinks) {
      if (stoppedDirectories.contains(link.directory) || simulator.getRandom().nextInt(3) == 0) {
        stoppedDirectories.add(link.directory);
      } else {
        link.applyTo(durableFiles);
      }
    }
    unsyncedLinks.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(file -> file.dropUnsyncedWrites(simulator.getRandom()));
  }

  Disk mount(BooleanSupplier isAlive) {
    return new Mount(isAlive);
  }

  private final class Mount implements Disk {
    private final BooleanSupplier isAlive;

    Mount(BooleanSupplier isAlive) {
      this.isAlive = isAlive;
    }

    @Override
    public DiskFile create(String path) {
      beginMutation(true);
      SimulatedFile file = new SimulatedFile();
      addLink(new Link(Disk.getParent(path), null, path, file));
      return new Handle(this, path, file);
    }

    @Override
    public DiskFile open(String path) {
      beginCall();
      return new Handle(this, path, getFile(path));
    }

    @Override
    public void syncAndEvict(String path) {
      try (DiskFile file = open(path)) {
        file.sync();
      }
      getFile(path).evictCache();
    }

    @Override
    public boolean exists(String path) {
      beginCall();
      return files.containsKey(path) || !listNames(path).isEmpty();
    }

    @Override
    public List<String> list(String directory) {
      beginCall();
      return listNames(directory);
    }

    private List<String> listNames(String directory) {
      String prefix = directory.isEmpty() ? "" : directory + "/";
      return files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
          .map(path -> path.substring(prefix.length()).split("/", 2)[0])
          .distinct()
          .sorted()
          .toList();
    }

    @Override
    public void delete(String path) {
      beginMutation(false);
      addLink(new Link(Disk.getParent(path), path, null, null));
    }

    @Override
    public void rename(String source, String target) {
      beginMutation(false);
      addLink(new Link(Disk.getParent(target), source, target, getFile(source)));
    }

    @Override
    public void link(String source, String target) {
      beginMutation(true);
      if (files.containsKey(target)) {
        throw new UncheckedIOException(new FileAlreadyExistsException(target));
      }
      addLink(new Link(Disk.getParent(target), null, target, getFile(source)));
    }

    @Override
    public void syncDirectory(String directory) {
      beginSync();
      unsyncedLinks.stream()
          .filter(link -> link.directory.equals(directory))
          .forEach(link -> link.applyTo(durableFiles));
      unsyncedLinks.removeIf(link -> link.directory.equals(directory));
    }

    @Override
    public long getUsableBytes() {
      return computeUsableBytes();
    }

    private SimulatedFile getFile(String path) {
      SimulatedFile file = files.get(path);
      if (file == null) {
        throw new UncheckedIOException(new NoSuchFileException(path));
      }
      return file;
    }

    private void addLink(Link link) {
      link.applyTo(files);
      unsyncedLinks.add(link);
    }

    private void beginCall() {
      if (hang == Hang.ALL_CALLS && isAlive.getAsBoolean()) {
        simulator.deferEffects(hungEffects);
      }
      if (errorProbability > 0 && simulator.getRandom().nextDouble() < errorProbability) {
        throw InjectedFailure.create("Input/output error");
      }
    }

    private void beginSync() {
      checkPower();
      if (isHung()) {
        simulator.deferEffects(hungEffects);
      }
      simulator.block(500 * syncMicros + simulator.getRandom().nextLong(1 + 1000 * syncMicros));
    }

    private void beginMutation(boolean needsSpace) {
      checkPower();
      beginCall();
      if (needsSpace && (full || (capacityBytes != Long.MAX_VALUE && computeUsableBytes() == 0))) {
        throw InjectedFailure.create("No space left on device");
      }
    }

    private void checkPower() {
      if (isAlive.getAsBoolean()
          && operationsUntilInterrupt >= 0
          && operationsUntilInterrupt-- == 0) {
        interrupt.run();
      }
      if (!isAlive.getAsBoolean()) {
        throw new ProcessEndedError();
      }
    }
  }

  private final class Handle implements DiskFile {
    private final Mount mount;
    private final SimulatedFile file;
    private final LinkedHashSet<Long> fetchedPositions = new LinkedHashSet<>();
    private boolean closed;

    private final String path;

    Handle(Mount mount, String path, SimulatedFile file) {
      this.path = path;
      this.mount = mount;
      this.file = file;
    }

    @Override
    public long getSize() {
      return getOpenFile().getSize();
    }

    @Override
    public void read(long position, ByteBuffer target) {
      readCount++;
      readByteCount += target.remaining();
      mount.beginCall();
      if (readMicros > 0) {
        simulator.block(1000 * readMicros);
      }
      if (isUnreadable.test(path)) {
        throw InjectedFailure.create("Input/output error");
      }
      getOpenFile().read(position, target);
    }

    /** A quarter of the ranges miss the page cache, unless they were fetched recently. */
    @Override
    public boolean tryRead(long position, ByteBuffer target) {
      if (HashCommon.mix(position + 1) % 4 == 0 && fetchedPositions.add(position)) {
        if (fetchedPositions.size() > MAX_FETCHED_COUNT) {
          fetchedPositions.removeFirst();
        }
        return false;
      }
      read(position, target);
      return true;
    }

    @Override
    public void write(long position, ByteBuffer source) {
      mount.beginMutation(position + source.remaining() > getSize());
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      file.mutate(position, bytes);
    }

    @Override
    public void truncate(long size) {
      mount.beginMutation(false);
      getOpenFile().truncate(size);
    }

    @Override
    public void sync() {
      mount.beginSync();
      if (failingSyncPrefix != null && path.startsWith(failingSyncPrefix)) {
        failingSyncPrefix = null;
        file.markClean();
        haltProcess.run();
        throw new ProcessEndedError();
      }
      getOpenFile().sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private SimulatedFile getOpenFile() {
      if (closed) {
        throw new UncheckedIOException(new java.nio.channels.ClosedChannelException());
      }
      return file;
    }
  }
}
