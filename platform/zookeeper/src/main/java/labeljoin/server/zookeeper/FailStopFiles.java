package labeljoin.server.zookeeper;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import labeljoin.server.runtime.DiskWatchdog;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.jspecify.annotations.Nullable;

/**
 * A server's log and snapshots, which take no further write after one has failed.
 *
 * <p>ZooKeeper itself continues after a failed append and writes behind the partial record, which
 * makes the whole log unusable, and it exits the JVM after a failed snapshot. Here a failure leaves
 * at most a torn last record, as a crash does, and the server is restarted as after one.
 */
final class FailStopFiles extends FileTxnSnapLog {
  /** A write to one of the server's files. */
  interface Write {
    void run() throws IOException;
  }

  private final DatabaseDirectory directory;
  private final LongConsumer onLogged;
  private final Runnable onFailure;
  private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();
  private final Object snapshotLock = new Object();
  private volatile long appendedZxid;

  /** {@code onLogged} gets the last zxid of each fsync before it is acknowledged. */
  FailStopFiles(DatabaseDirectory directory, LongConsumer onLogged, Runnable onFailure)
      throws IOException {
    super(directory.getRoot().toFile(), directory.getRoot().toFile());
    this.directory = directory;
    this.onLogged = onLogged;
    this.onFailure = onFailure;
  }

  /** Returns the first failure of a write, or null. */
  @Nullable IOException getFailure() {
    return failure.get();
  }

  /** Runs {@code write}, unless an earlier one has failed. */
  void runWrite(Write write) throws IOException {
    if (failure.get() != null) {
      throw new IOException("an earlier write has failed", failure.get());
    }
    try {
      DiskWatchdog.runCall(
          () -> {
            write.run();
            return true;
          });
    } catch (IOException e) {
      failure.compareAndSet(null, e);
      onFailure.run();
      throw e;
    }
  }

  @Override
  public boolean append(Request request) throws IOException {
    boolean[] appended = new boolean[1];
    runWrite(() -> appended[0] = super.append(request));
    if (appended[0]) {
      appendedZxid = request.getHdr().getZxid();
    }
    return appended[0];
  }

  @Override
  public void commit() throws IOException {
    long zxid = appendedZxid;
    runWrite(super::commit);
    onLogged.accept(zxid);
  }

  @Override
  public void rollLog() throws IOException {
    runWrite(super::rollLog);
  }

  @Override
  public boolean truncateLog(long zxid) {
    boolean[] truncated = new boolean[1];
    runWriteWithoutExit(() -> truncated[0] = super.truncateLog(zxid));
    return truncated[0];
  }

  /** Replaces a snapshot of the same zxid atomically, since it may be the only usable one. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync) {
    File snapshot = new File(getSnapDir(), Util.makeSnapshotName(tree.lastProcessedZxid));
    synchronized (snapshotLock) {
      runWriteWithoutExit(
          () -> {
            new FileSnap(getSnapDir())
                .serialize(tree, sessions, directory.getTemporaryFile().toFile(), false);
            directory.installTemporaryFile(snapshot.toPath());
          });
    }
    return snapshot;
  }

  /**
   * After a failure the log is left to the garbage collector, since closing it would write its
   * buffer again, behind the part that the failed write has stored.
   */
  @Override
  public void close() throws IOException {
    synchronized (snapshotLock) {
      if (failure.get() == null) {
        runWrite(super::close);
      }
    }
  }

  /** For the calls whose checked failure would make ZooKeeper exit the JVM. */
  private void runWriteWithoutExit(Write write) {
    try {
      runWrite(write);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
