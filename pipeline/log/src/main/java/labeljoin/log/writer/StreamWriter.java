package labeljoin.log.writer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.LogProtocol.AppendReply;
import labeljoin.log.protocol.LogProtocol.AppendRequest;
import labeljoin.log.protocol.LogProtocol.LengthRequest;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import org.jspecify.annotations.Nullable;

/**
 * Appends one kind of data: it paces batches, and moves to a new stream when the group or its
 * members change. Only {@link #append} is thread-safe; use the rest on the log's loop.
 */
final class StreamWriter {
  /** How long a call waits for a group with a quorum, which covers a peer that is just starting. */
  private static final long MAX_QUEUED_MILLIS = 1000;

  private static final long QUEUE_RETRY_MILLIS = 20;
  private static final long MAX_STALLED_MILLIS = 3000;
  private static final int BULK_WINDOW_CHUNKS = 4;
  private static final int PEER_SLACK_DIVISOR = 4;

  private final NodeContext context;
  private final StreamKind kind;
  private final Endpoint<AppendRequest, AppendReply> endpoint;
  private final long callTimeoutMillis;
  private final EventLoop loop;
  private final ReplicaView replica;
  private final GroupSelector selector;
  private final BatchPacer pacer;

  private final RecentMinimum peerLatencyMicros = new RecentMinimum();
  private final BatchQueue queue;
  private final OutgoingStream.Environment environment;
  private final long startWallMillis;
  private final long streamIdRandom;

  /** The current stream, and earlier ones until their batches are finished. */
  private final List<OutgoingStream> streams = new ArrayList<>();

  private @Nullable OutgoingStream current;
  private int nextSequence;

  /** The pacer's timer, while one is pending. */
  private EventLoop.@Nullable Timer flushTimer;

  StreamWriter(
      NodeContext context,
      LogLimits limits,
      StreamKind kind,
      EventLoop loop,
      ReplicaView replica,
      GroupSelector selector,
      BatchPacer pacer) {
    this.context = context;

    this.kind = kind;
    this.endpoint = kind.createAppendEndpoint();
    this.callTimeoutMillis = limits.callTimeoutMillis();
    this.loop = loop;
    this.replica = replica;
    this.selector = selector;
    this.pacer = pacer;
    this.queue =
        new BatchQueue(context.getClock(), limits, () -> loop.execute(this::scheduleFlush));
    long retainedBytes = limits.bufferBytes() / 4;
    long requestBytes = kind.isBulk() ? limits.chunkBytes() : 2L * limits.chunkBytes();
    long windowBytes =
        kind.isBulk() ? (long) BULK_WINDOW_CHUNKS * limits.chunkBytes() : retainedBytes;
    this.environment =
        new OutgoingStream.Environment(
            context.getClock(),
            loop,
            this::sendRequest,
            this::readLength,
            context.getNetwork()::getGeneration,
            queue,
            requestBytes,
            windowBytes,
            retainedBytes);
    this.startWallMillis = context.getClock().getWallMillis();
    this.streamIdRandom = context.createRandom().nextLong();
  }

  CompletableFuture<Endpoint.Empty> append(byte[] data, int callCount) {
    return data.length == 0
        ? CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE)
        : queue.addCall(data, callCount);
  }

  void resetLinks(String nodeId) {
    streams.forEach(stream -> stream.resetLink(nodeId));
  }

  void runPeriodicTasks() {
    for (OutgoingStream stream : List.copyOf(streams)) {
      if (stream.getStalledMillis() > MAX_STALLED_MILLIS) {
        failExpiredBatches(stream);
      }
      if (replica.getGroups().isSealed(stream.getGroupId())) {
        closeStream(stream, "log group " + stream.getGroupId() + " was sealed");
      } else if (!stream.equals(current) && !stream.hasUncommittedBatches()) {
        closeStream(stream, "the stream was replaced");
      } else {
        stream.retrySuspendedLinks();
      }
    }
  }

  /**
   * Each batch of a stalled stream has its own timeout. The stream takes no further batch, which
   * bounds the chunks that it retains for failed ones.
   */
  private void failExpiredBatches(OutgoingStream stream) {
    if (stream.equals(current)) {
      current = null;
    }
    stream.failBatches(
        context.getClock().getMonotonicMillis() - MAX_STALLED_MILLIS,
        "two zones did not acknowledge the append within " + MAX_STALLED_MILLIS + " ms");
  }

  private void closeStream(OutgoingStream stream, String reason) {
    streams.remove(stream);
    if (stream.equals(current)) {
      current = null;
    }
    stream.close(reason);
  }

  /** Sends the queued batches without waiting for their timer. */
  void flushEarly() {
    if (flushTimer != null && !queue.isEmpty()) {
      flushTimer.cancel();
      flushQueue();
    }
  }

  private void scheduleFlush() {
    long delayMicros = pacer.getDelayMicros(kind);
    if (delayMicros > 0) {
      flushTimer = loop.scheduleMicros(delayMicros, this::flushQueue);
    } else {
      loop.execute(this::flushQueue);
    }
  }

  private void flushQueue() {
    flushTimer = null;
    if (queue.suspendIfEmpty()) {
      return;
    }
    OutgoingStream stream = selectStream();
    if (stream == null) {
      for (Batch batch :
          queue.takeBatches(context.getClock().getMonotonicMillis() - MAX_QUEUED_MILLIS)) {
        queue.finishBatch(
            batch, ServiceException.unavailable("no log replica in a second zone accepts appends"));
      }
      loop.scheduleMillis(QUEUE_RETRY_MILLIS, this::flushQueue);
      return;
    }
    List<Batch> batches = queue.takeBatches(Long.MAX_VALUE);
    if (kind == StreamKind.PREDICTIONS) {
      pacer.recordFlush(
          batches.stream().mapToLong(Batch::getCallCount).sum()
              - (stream.hasUncommittedBatches() ? 0 : 1));
    }
    stream.appendBatches(batches);
    scheduleFlush();
  }

  /**
   * Peer health is only a hint, so it decides where a stream starts, and never stops one that
   * works.
   */
  private @Nullable OutgoingStream selectStream() {
    // A stream of labels also has the tombstones of erasures.
    Use use = kind == StreamKind.PREDICTIONS ? Use.PREDICTIONS : Use.WATERMARKS;
    ReplicaGroups.Group group = selector.getSelected(use);
    if (current != null
        && (current.needsReplacement(nodeId -> replica.isAccepting(nodeId, use))
            || (group != null && group.id() != current.getGroupId()))) {
      current = null;
    }
    if (current == null && group != null) {
      String selfId = context.getSelf().id();
      String streamId =
          StreamIds.createId(selfId, kind, startWallMillis, streamIdRandom, nextSequence++);
      boolean nonMember = !group.nodeIds().contains(selfId);
      current = new OutgoingStream(streamId, group, nonMember, environment);
      streams.add(current);
    }
    return current;
  }

  /**
   * A batch needs a peer's acknowledgement in any case, so the local commit can take as long at no
   * cost. A peer may add a small share to it, so a distant writer's batches need no own commits.
   */
  private CompletableFuture<AppendReply> sendRequest(String nodeId, List<Chunk> chunks) {
    int latencyMicros = (int) Math.min(peerLatencyMicros.getValue(), Integer.MAX_VALUE);
    if (nodeId.equals(context.getSelf().id())) {
      return replica.appendLocally(new AppendRequest(chunks, latencyMicros), kind);
    }
    AppendRequest request = new AppendRequest(chunks, latencyMicros / PEER_SLACK_DIVISOR);
    long startNanos = context.getClock().getMonotonicNanos();
    return context
        .getNetwork()
        .call(nodeId, endpoint, request, callTimeoutMillis, loop)
        .thenApply(
            reply -> {
              long nowNanos = context.getClock().getMonotonicNanos();
              peerLatencyMicros.addValue((nowNanos - startNanos) / 1000, nowNanos);
              return reply;
            });
  }

  private CompletableFuture<LogProtocol.LengthReply> readLength(
      String nodeId, LengthRequest request) {
    return context
        .getNetwork()
        .call(nodeId, LogProtocol.READ_LENGTH, request, callTimeoutMillis, loop);
  }
}
