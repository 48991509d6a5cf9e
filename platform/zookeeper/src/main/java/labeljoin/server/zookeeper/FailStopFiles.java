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
 * at most a torn last commit, as a crash does, and the server is restarted as after one.
 *
 * <p>Each record gets a {@link RecordTrailer}, and each commit is in one file.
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

  /** Guards the fields below. A follower appends on two threads. */
  private final Object logLock = new Object();

  private long appendedZxid;

  /** The newest record. It is written once it is known whether it ends its commit. */
  private @Nullable Request pendingRequest;

  /** Where the next record begins, and its commit. Both are 0 before a file's header. */
  private long recordOffset;

  private long commitOffset;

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
    synchronized (logLock) {
      boolean isTransaction = request.getHdr() != null;
      runWrite(
          () -> {
            if (isTransaction) {
              writePendingRecord(/* endsCommit= */ false);
              pendingRequest = request;
              appendedZxid = request.getHdr().getZxid();
            }
          });
      return isTransaction;
    }
  }

  private void writePendingRecord(boolean endsCommit) throws IOException {
    if (pendingRequest != null) {
      long offset = Math.max(recordOffset, TransactionLogCheck.FILE_HEADER_BYTES);
      Request extended =
          RecordTrailer.extendRequest(pendingRequest, offset, commitOffset, endsCommit);
      super.append(extended);
      recordOffset =
          offset + TransactionLogCheck.getRecordBytes(extended.getSerializeData().length);
      pendingRequest = null;
    }
  }

  /** ZooKeeper does not sync the directory entry of a new log. */
  private void syncCommit() throws IOException {
    if (pendingRequest != null) {
      writePendingRecord(/* endsCommit= */ true);
      super.commit();
      if (commitOffset == 0) {
        directory.syncDirectory();
      }
      commitOffset = recordOffset;
    }
  }

  /** Syncs the current log, and then runs {@code write}, after which a new one begins. */
  private void finishLog(Write write) throws IOException {
    synchronized (logLock) {
      runWrite(
          () -> {
            syncCommit();
            write.run();
            recordOffset = 0;
            commitOffset = 0;
          });
    }
  }

  @Override
  public void commit() throws IOException {
    long zxid;
    synchronized (logLock) {
      zxid = appendedZxid;
      runWrite(this::syncCommit);
    }
    onLogged.accept(zxid);
  }

  @Override
  public void rollLog() throws IOException {
    finishLog(super::rollLog);
  }

  @Override
  public boolean truncateLog(long zxid) {
    boolean[] truncated = new boolean[1];
    runWriteWithoutExit(
        () -> {
          // This calls close(). ZooKeeper does not sync the truncation.
          truncated[0] = super.truncateLog(zxid);
          directory.syncLogs();
        });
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
        finishLog(super::close);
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
