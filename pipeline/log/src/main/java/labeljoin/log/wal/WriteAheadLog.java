package labeljoin.log.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.DoubleConsumer;
import java.util.function.ObjLongConsumer;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes chunks of all streams durable, with one write and one fsync per commit. Use it on the log's
 * loop, which it never blocks: commits run one at a time on a loop of their own.
 *
 * <p>A commit takes every urgent chunk but only about one chunk of bulk data, so that a label burst
 * or a catch-up adds little to the latency of a prediction. Labels and repair data alternate, so
 * neither waits for the other's backlog.
 */
public final class WriteAheadLog {
  /** The chunks of one append share {@code durable}, which the last of them completes. */
  private record PendingChunk(
      Chunk chunk, CompletableFuture<Endpoint.Empty> durable, boolean last) {}

  private static final class ChunkQueue {
    final ArrayDeque<PendingChunk> chunks = new ArrayDeque<>();
    long byteCount;

    /**
     * Moves about {@code maxBytes} to {@code target}. It drops the rest of a failed append, whose
     * data is no longer valid.
     */
    void drainTo(List<PendingChunk> target, long maxBytes) {
      long drainedBytes = 0;
      while (!chunks.isEmpty() && drainedBytes < maxBytes) {
        PendingChunk pending = chunks.removeFirst();
        drainedBytes += pending.chunk().data().getLength();
        if (!pending.durable().isDone()) {
          target.add(pending);
        }
      }
      byteCount -= drainedBytes;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);
  private static final int MAX_URGENT_COMMIT_BYTES = 2 << 20;
  private static final int MAX_QUEUED_CHUNKS = 8192;

  private final Clock clock;
  private final LogLimits limits;
  private final EventLoop loop;
  private final EventLoop commitLoop;
  private final WalDirectory directory;
  private final BiConsumer<WalFile, ChunkLocation> onDurable;
  private final CommitScheduler scheduler;
  private final DoubleConsumer commitSeconds;
  private final ChunkQueue urgentQueue = new ChunkQueue();
  private final ChunkQueue bulkQueue = new ChunkQueue();
  private final ChunkQueue repairQueue = new ChunkQueue();

  /** Whether the last commit took its bulk data from {@link #repairQueue}. */
  private boolean tookRepairData;

  /** Used on {@link #commitLoop} alone. */
  private final ByteWriter commitBuffer = new ByteWriter(0);

  private ObjLongConsumer<WalFileId> syncListener = (_, _) -> {};
  private WalDirectory.@Nullable PreparedFile active;
  private boolean activeFileDamaged;
  private boolean committing;
  private EventLoop.@Nullable Timer commitTimer;
  private boolean lastWriteFailed;
  private long commitStartMillis;

  /** Creates a log that calls {@code onDurable} for each chunk before it completes its future. */
  public WriteAheadLog(
      NodeContext context,
      LogLimits limits,
      EventLoop loop,
      WalDirectory directory,
      BiConsumer<WalFile, ChunkLocation> onDurable) {
    this.clock = context.getClock();
    this.limits = limits;
    this.loop = loop;
    this.commitLoop = context.createLoop(Loop.LOG_COMMIT);
    this.directory = directory;
    this.onDurable = onDurable;
    this.scheduler = new CommitScheduler(clock, limits.pacing());
    this.commitSeconds =
        context
            .getMetrics()
            .addHistogram("log_commit_seconds", "Duration of one write and fsync of the log.");
  }

  /**
   * Sets what gets the file and the end of each commit on the commit loop, between its fsync and
   * its acknowledgements. Call it before {@link #start}.
   */
  public void setSyncListener(ObjLongConsumer<WalFileId> newSyncListener) {
    syncListener = newSyncListener;
  }

  public void start() {
    directory.start(this::startCommitIfDue);
  }

  public CompletableFuture<Endpoint.Empty> append(List<Chunk> chunks, boolean bulk) {
    return append(chunks, bulk, 0);
  }

  /**
   * Returns a future that completes on the log's loop, or fails with {@code UNAVAILABLE}. The data
   * of the chunks is not read after that.
   *
   * @param slackMicros see {@link LogProtocol.AppendRequest#slackMicros}
   */
  public CompletableFuture<Endpoint.Empty> append(
      List<Chunk> chunks, boolean bulk, int slackMicros) {
    return enqueueChunks(chunks, bulk ? bulkQueue : urgentQueue, slackMicros);
  }

  /** Like {@link #append}, for chunks that were copied from a peer. */
  public CompletableFuture<Endpoint.Empty> appendRepairData(List<Chunk> chunks) {
    return enqueueChunks(chunks, repairQueue, 0);
  }

  private CompletableFuture<Endpoint.Empty> enqueueChunks(
      List<Chunk> chunks, ChunkQueue queue, int slackMicros) {
    String streamId = chunks.getFirst().streamId();
    boolean isPredictions =
        queue.equals(urgentQueue) && StreamIds.hasKind(streamId, StreamKind.PREDICTIONS);
    // Tombstones share a stream with labels, so writers and repairs observe the limit of labels.
    if (!hasSpace(isPredictions ? Use.PREDICTIONS : Use.WATERMARKS)) {
      return CompletableFuture.failedFuture(ServiceException.unavailable("the log's disk is full"));
    }
    if (queue.byteCount >= limits.bufferBytes() || queue.chunks.size() >= MAX_QUEUED_CHUNKS) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable("the log's disk has " + queue.byteCount + " bytes queued"));
    }
    CompletableFuture<Endpoint.Empty> durable = new CompletableFuture<>();
    for (int index = 0; index < chunks.size(); index++) {
      queue.chunks.add(new PendingChunk(chunks.get(index), durable, index == chunks.size() - 1));
      queue.byteCount += chunks.get(index).data().getLength();
    }
    if (isPredictions) {
      scheduler.recordPredictions(streamId, slackMicros);
    } else {
      scheduler.recordOtherData();
    }
    startCommitIfDue();
    return durable;
  }

  /** Returns whether an append of predictions would probably succeed within the call timeout. */
  public boolean isWritable() {
    return isWritable(Use.PREDICTIONS);
  }

  /** Does the same for data of {@code use}. */
  public boolean isWritable(Use use) {
    boolean stalled =
        committing && clock.getMonotonicMillis() - commitStartMillis > limits.callTimeoutMillis();
    return active != null && !stalled && !lastWriteFailed && hasSpace(use);
  }

  /** Returns the end of the last commit, or null before the first file is ready. */
  public LogProtocol.@Nullable DiskPosition getDiskPosition(long generation) {
    if (active == null) {
      return null;
    }
    WalFile.Summary summary = active.file().getSummary();
    return new LogProtocol.DiskPosition(
        generation, summary.id().sequence(), summary.id().salt(), summary.length());
  }

  /** Writes no further commit to {@code file}. */
  public void abandonFile(WalFile file) {
    if (active != null && active.file().equals(file)) {
      activeFileDamaged = true;
      startCommitIfDue();
    }
  }

  /** Replaces an old file, and after a failed write tests the disk with an empty commit. */
  public void runPeriodicTasks() {
    if (active != null && active.isFromReserve()) {
      directory.checkSpace();
    }
    if (!committing && hasOldData()) {
      switchFileIfDue();
    }
    if (lastWriteFailed && !committing) {
      switchFileIfDue();
      startCommit();
    }
  }

  /** An idle log keeps a new file, but not the content of a recycled one, active or next. */
  private boolean hasOldData() {
    return directory.isActiveFileOld()
        && (active == null
            || active.recycled()
            || directory.isNextFileRecycled()
            || active.file().getSummary().length() > 0);
  }

  /** Returns whether the disk has space for a commit of {@code use}. */
  public boolean hasSpace(Use use) {
    if (directory.isOutOfSpace() && needsNewFile()) {
      return false;
    }
    return active == null
        || !active.isFromReserve()
        || use == Use.WATERMARKS
        || directory.hasSpace(use);
  }

  private boolean needsNewFile() {
    return active == null
        || activeFileDamaged
        || active.file().getSummary().length() >= active.capacity();
  }

  /** Until the next file is ready, commits extend the active one beyond its allocated size. */
  private void switchFileIfDue() {
    boolean isFilled = active != null && active.file().getSummary().length() >= active.capacity();
    WalDirectory.PreparedFile next =
        needsNewFile() || hasOldData() ? directory.takePreallocatedFile(isFilled) : null;
    if (next != null) {
      if (active != null) {
        active.file().filled = isFilled;
        commitLoop.execute(active.writer()::close);
      }
      active = next;
      activeFileDamaged = false;
    }
  }

  private void startCommitIfDue() {
    if (committing) {
      return;
    }
    switchFileIfDue();
    if (urgentQueue.chunks.isEmpty()
        && bulkQueue.chunks.isEmpty()
        && repairQueue.chunks.isEmpty()) {
      return;
    }
    long delayMicros =
        bulkQueue.byteCount + repairQueue.byteCount >= limits.chunkBytes()
            ? 0
            : scheduler.getDelayMicros();
    if (commitTimer != null) {
      commitTimer.cancel();
    }
    if (delayMicros == 0) {
      startCommit();
    } else {
      commitTimer = loop.scheduleMicros(delayMicros, this::startCommitIfDue);
    }
  }

  private void startCommit() {
    WalDirectory.PreparedFile target = active;
    if (target == null || activeFileDamaged) {
      return;
    }
    List<PendingChunk> batch = new ArrayList<>();
    urgentQueue.drainTo(batch, MAX_URGENT_COMMIT_BYTES);
    tookRepairData =
        !repairQueue.chunks.isEmpty() && (!tookRepairData || bulkQueue.chunks.isEmpty());
    (tookRepairData ? repairQueue : bulkQueue).drainTo(batch, limits.chunkBytes() * 3L / 4);
    scheduler.recordCommitStart();
    committing = true;
    commitStartMillis = clock.getMonotonicMillis();
    loop.onComplete(
        commitLoop.submit(() -> writeCommit(batch, target)),
        commit -> finishCommit(batch, target.file(), commit),
        failure -> failCommit(batch, failure));
  }

  private WalFileWriter.Commit writeCommit(
      List<PendingChunk> batch, WalDirectory.PreparedFile target) {
    long startNanos = clock.getMonotonicNanos();
    List<Chunk> chunks = new ArrayList<>(batch.size());
    batch.forEach(pending -> chunks.add(pending.chunk()));
    WalFileWriter.Commit commit = target.writer().writeCommit(chunks, commitBuffer);
    syncListener.accept(target.file().getId(), commit.endPosition());
    commitSeconds.accept((clock.getMonotonicNanos() - startNanos) / 1e9);
    return commit;
  }

  private void finishCommit(List<PendingChunk> batch, WalFile file, WalFileWriter.Commit commit) {
    scheduler.recordCommitEnd();
    file.extendLength(commit.endPosition());
    commit.locations().forEach(location -> onDurable.accept(file, location));
    committing = false;
    lastWriteFailed = false;
    for (PendingChunk pending : batch) {
      if (pending.last()) {
        pending.durable().complete(Endpoint.Empty.INSTANCE);
      }
    }
    startCommitIfDue();
  }

  private void failCommit(List<PendingChunk> batch, ServiceException failure) {
    if (!lastWriteFailed) {
      LOG.warn("{}", failure.getMessage());
    }
    committing = false;
    lastWriteFailed = true;
    batch.forEach(pending -> pending.durable().completeExceptionally(failure));
    startCommitIfDue();
  }
}
