package labeljoin.join.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.log.LogLocator;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.partition.MemberIndex;
import labeljoin.storage.FailedPeers;
import org.jspecify.annotations.Nullable;

/**
 * Fetches queued {@link SegmentRead}s from scorers, ahead of their use and in bounded memory.
 *
 * <p>Each replica group has a member in every zone, and an owner asks the one in its own. That puts
 * all of a group's streams into one request, spreads the load evenly, and keeps the shuffle off the
 * links between zones; on a node that is also a scorer it uses no network at all. Used on the
 * joiner's loop.
 */
final class SegmentFetcher {
  private static final long BASE_TIMEOUT_MILLIS = 1000;
  private static final int MAX_TIMEOUT_SHIFT = 4;
  private static final long SILENT_HOLDER_MILLIS = 3000;
  private static final long LACKING_HOLDER_MILLIS = 300;
  private static final int BLOCKED_ROUND_COUNT = 2;
  private static final int MAX_REQUESTS_PER_HOLDER = 3;
  private static final int MAX_READS_PER_REQUEST = 256;

  /**
   * A catch-up has one request of this size in flight per remote holder, since bursts of megabytes
   * delay the holder's appends. See journal/decisions/join-shuffle.md.
   */
  private static final int CATCH_UP_REQUEST_BYTES = 128 << 10;

  private static final class Batch {
    final String holderId;
    final long maxBytes;
    final List<SegmentRead> reads = new ArrayList<>();
    long expectedBytes;

    Batch(String holderId, long maxBytes) {
      this.maxBytes = maxBytes;
      this.holderId = holderId;
    }
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final LogLocator locator;
  private final MemberIndex members;
  private final FailedPeers failedHolders;
  private final Runnable onProgress;
  private final long maxBufferedBytes;
  private final long maxRequestBytes;
  private final ArrayDeque<SegmentRead> reads = new ArrayDeque<>();
  private final Map<String, Integer> requestCounts = new HashMap<>();

  /** Bytes that are fetched and not yet taken, or expected from requests in flight. */
  private long bufferedBytes;

  /** The segment of a discarded read that no holder had delivered, until one of them answers. */
  private @Nullable Segment probedSegment;

  private boolean probeFailed;

  SegmentFetcher(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      LogLocator locator,
      long maxBufferedBytes,
      Runnable onProgress) {
    this.context = context;
    this.loop = loop;
    this.locator = locator;
    this.maxBufferedBytes = maxBufferedBytes;
    this.onProgress = onProgress;
    members = new MemberIndex(state::getMembership);
    failedHolders = new FailedPeers(context.getClock());
    maxRequestBytes = Math.min(4 << 20, maxBufferedBytes / 4);
  }

  void addRead(SegmentRead read) {
    reads.add(read);
  }

  int getReadCount() {
    return reads.size();
  }

  /** Returns the next part of cut {@code cutNumber} in log order, or null if none is ready. */
  ShuffleProtocol.@Nullable Part takePart(long cutNumber) {
    while (hasReads(cutNumber)) {
      SegmentRead first = reads.getFirst();
      ShuffleProtocol.Part part = first.parts.poll();
      if (part != null) {
        bufferedBytes -= part.getByteCount();
        return part;
      }
      if (!first.isFetched()) {
        break;
      }
      reads.removeFirst();
    }
    return null;
  }

  boolean hasReads(long cutNumber) {
    return !reads.isEmpty() && reads.getFirst().cutNumber == cutNumber;
  }

  void discardReads() {
    SegmentRead first = reads.peekFirst();
    if (first != null && first.failedRoundCount > 0 && probedSegment == null) {
      probedSegment = first.segment;
      probeHolders(first.segment);
    }
    for (SegmentRead read : reads) {
      read.discarded = true;
      read.parts.forEach(part -> bufferedBytes -= part.getByteCount());
    }
    reads.clear();
  }

  /**
   * Returns a stream whose holders are up, but answer no call of this node. It outlasts the reads,
   * so that a joiner that has lost its partitions for this cause does not get them back.
   */
  @Nullable String findUnreachableStream() {
    return probedSegment != null && probeFailed ? probedSegment.streamId() : null;
  }

  private void probeHolders(Segment segment) {
    ShuffleProtocol.Request request = new ShuffleProtocol.Request(List.of(), List.of(), 0);
    List<CompletableFuture<Boolean>> answers =
        locator.findHolders(segment).stream()
            .filter(members::isUp)
            .map(
                holderId ->
                    context
                        .getNetwork()
                        .call(holderId, ShuffleProtocol.READ, request, BASE_TIMEOUT_MILLIS, loop)
                        .handle((_, failure) -> failure == null))
            .toList();
    loop.onComplete(
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
        _ -> {
          probeFailed = !answers.isEmpty() && answers.stream().noneMatch(CompletableFuture::join);
          if (probeFailed) {
            loop.scheduleMillis(BASE_TIMEOUT_MILLIS, () -> probeHolders(segment));
          } else {
            probedSegment = null;
          }
        },
        _ -> {});
  }

  /** Returns the stream of the first read if every holder keeps failing it. */
  @Nullable String findBlockedStream() {
    SegmentRead first = reads.peekFirst();
    return first != null && first.failedRoundCount >= BLOCKED_ROUND_COUNT
        ? first.segment.streamId()
        : null;
  }

  /**
   * Requests reads in order until the buffer is full. The first read is exempt, since all others
   * wait for it.
   */
  void sendRequests() {
    Map<String, Batch> batches = new LinkedHashMap<>();
    long nowMillis = context.getClock().getMonotonicMillis();
    boolean exempt = !reads.isEmpty() && reads.getFirst().parts.isEmpty();
    for (SegmentRead read : reads) {
      if (!exempt && bufferedBytes >= maxBufferedBytes) {
        break;
      }
      if (!read.inFlight && !read.isFetched() && read.retryMillis <= nowMillis) {
        String holderId = chooseHolder(read);
        if (holderId != null) {
          addToBatch(read, holderId, batches);
        }
      }
      exempt = false;
    }
    batches.values().forEach(this::sendBatch);
  }

  private void addToBatch(SegmentRead read, String holderId, Map<String, Batch> batches) {
    Batch batch = batches.get(holderId);
    if (batch != null
        && (batch.expectedBytes >= batch.maxBytes
            || batch.reads.size() == MAX_READS_PER_REQUEST
            || !batch.reads.getFirst().ranges.equals(read.ranges))) {
      sendBatch(batch);
      batches.remove(holderId);
      batch = null;
    }
    if (batch == null) {
      boolean paced = read.catchUp && !holderId.equals(context.getSelf().id());
      if (requestCounts.getOrDefault(holderId, 0) >= (paced ? 1 : MAX_REQUESTS_PER_HOLDER)) {
        return;
      }
      requestCounts.merge(holderId, 1, Integer::sum);
      batch =
          new Batch(
              holderId,
              paced ? Math.min(CATCH_UP_REQUEST_BYTES, maxRequestBytes) : maxRequestBytes);
      batches.put(holderId, batch);
    }
    long expectedBytes =
        Math.min(read.estimateRemainingBytes(), batch.maxBytes - batch.expectedBytes);
    batch.reads.add(read);
    batch.expectedBytes += expectedBytes;
    bufferedBytes += expectedBytes;
    read.inFlight = true;
  }

  private @Nullable String chooseHolder(SegmentRead read) {
    if (read.holderId == null || failedHolders.contains(read.holderId)) {
      read.holderId =
          locator.findHolders(read.segment).stream()
              .filter(holderId -> !read.failedHolderIds.contains(holderId))
              .min(Comparator.comparingInt(this::rankHolder))
              .orElse(null);
    }
    if (read.holderId == null) {
      handleFailedRound(read);
    }
    return read.holderId;
  }

  private int rankHolder(String holderId) {
    boolean local = holderId.equals(context.getSelf().id());
    return (local || members.isUp(holderId) ? 0 : 8)
        + (failedHolders.contains(holderId) ? 4 : 0)
        + (members.getZone(holderId).equals(context.getSelf().zone()) ? 0 : 2)
        + (local ? 0 : 1);
  }

  private void handleFailedRound(SegmentRead read) {
    read.failedHolderIds.clear();
    read.failedRoundCount++;

    long delayMillis = RetryPolicy.CALL.getDelayMillis(read.failedRoundCount);
    read.retryMillis = context.getClock().getMonotonicMillis() + delayMillis;
    loop.scheduleMillis(delayMillis + 1, onProgress);
  }

  private void sendBatch(Batch batch) {
    SegmentRead first = batch.reads.getFirst();
    ShuffleProtocol.Request request =
        new ShuffleProtocol.Request(
            first.ranges,
            batch.reads.stream()
                .map(
                    read ->
                        new ShuffleProtocol.Read(
                            read.segment, read.nextOffset, read.includesScoredTimes))
                .toList(),
            (int) (batch.expectedBytes * 5 / 4 + batch.maxBytes / 16));
    long timeoutMillis = BASE_TIMEOUT_MILLIS << Math.min(first.timeoutCount, MAX_TIMEOUT_SHIFT);
    long deadlineMillis = context.getClock().getMonotonicMillis() + timeoutMillis;
    loop.onComplete(
        context
            .getNetwork()
            .call(batch.holderId, ShuffleProtocol.READ, request, timeoutMillis, loop),
        reply -> {
          reply.parts().forEach(part -> acceptPart(batch.reads.get(part.readIndex()), part));
          reply
              .lackingReadIndexes()
              .forEach(
                  index ->
                      markFailed(batch.reads.get(index), batch.holderId, LACKING_HOLDER_MILLIS));
          finishBatch(batch);
        },
        _ -> {
          for (SegmentRead read : batch.reads) {
            read.timeoutCount +=
                context.getClock().getMonotonicMillis() >= deadlineMillis - 1 ? 1 : 0;
            markFailed(read, batch.holderId, SILENT_HOLDER_MILLIS);
          }
          finishBatch(batch);
        });
  }

  private void acceptPart(SegmentRead read, ShuffleProtocol.Part part) {
    if (!read.discarded) {
      read.parts.add(part);
      read.nextOffset = part.nextOffset();
      read.failedHolderIds.clear();
      read.failedRoundCount = 0;
      bufferedBytes += part.getByteCount();
    }
  }

  private void markFailed(SegmentRead read, String holderId, long durationMillis) {
    failedHolders.add(holderId, durationMillis);
    read.failedHolderIds.add(holderId);
    read.holderId = null;
  }

  private void finishBatch(Batch batch) {
    bufferedBytes -= batch.expectedBytes;

    requestCounts.merge(batch.holderId, -1, Integer::sum);
    batch.reads.forEach(read -> read.inFlight = false);
    onProgress.run();
  }
}
