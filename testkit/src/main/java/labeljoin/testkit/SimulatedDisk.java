package labeljoin.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory disk that keeps only what {@link Disk} promises, and can be wiped, rolled back,
 * damaged, slowed or filled.
 */
public final class SimulatedDisk {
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

  private final Simulator simulator;
  private final TreeMap<String, SimulatedFile> files = new TreeMap<>();
  private final TreeMap<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Link> unsyncedLinks = new ArrayList<>();
  private long syncMicros = 500;
  private boolean full;
  private long readCount;
  private int operationsUntilInterrupt = -1;
  private Runnable interrupt = () -> {};

  SimulatedDisk(Simulator simulator) {
    this.simulator = simulator;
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

  public List<String> listPaths() {
    return List.copyOf(files.keySet());
  }

  public long getReadCount() {
    return readCount;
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
      return new Handle(this, file);
    }

    @Override
    public DiskFile open(String path) {
      return new Handle(this, getFile(path));
    }

    @Override
    public boolean exists(String path) {
      return files.containsKey(path) || !list(path).isEmpty();
    }

    @Override
    public List<String> list(String directory) {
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
    public void syncDirectory(String directory) {
      beginSync();
      unsyncedLinks.stream()
          .filter(link -> link.directory.equals(directory))
          .forEach(link -> link.applyTo(durableFiles));
      unsyncedLinks.removeIf(link -> link.directory.equals(directory));
    }

    @Override
    public long getUsableBytes() {
      return full ? 0 : 1L << 40;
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

    private void beginSync() {
      beginMutation(false);
      simulator.block(500 * syncMicros + simulator.getRandom().nextLong(1 + 1000 * syncMicros));
    }

    private void beginMutation(boolean needsSpace) {
      if (isAlive.getAsBoolean()
          && operationsUntilInterrupt >= 0
          && operationsUntilInterrupt-- == 0) {
        interrupt.run();
      }
      if (!isAlive.getAsBoolean()) {
        throw new ProcessEndedError();
      }
      if (needsSpace && full) {
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
    }
  }

  private final class Handle implements DiskFile {
    private final Mount mount;
    private final SimulatedFile file;
    private boolean closed;

    Handle(Mount mount, SimulatedFile file) {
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
      getOpenFile().read(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) {
      mount.beginMutation(position + source.remaining() > getSize());
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      file.mutate(position, bytes);
    }

    @Override
    public void sync() {
      mount.beginSync();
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
