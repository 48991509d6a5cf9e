package labeljoin.log.writer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteSlices;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol.AppendReply;
import labeljoin.log.protocol.LogProtocol.LengthReply;
import labeljoin.log.protocol.LogProtocol.LengthRequest;

/**
 * Replicates one stream from its writer. Use it on the log's loop.
 *
 * <p>Each member has a link with its own window, so a slow or dead one delays nobody. A reply
 * carries the length of the member's fsynced prefix, which makes lost, repeated and reordered
 * messages harmless. A batch is committed when a quorum of those lengths covers it.
 *
 * <p>Committed chunks stay in memory for a short time, to be sent again after a failed call. A
 * member that falls further behind has a gap: it repairs that from its peers, and the writer moves
 * to a new stream, which that member can acknowledge at once.
 *
 * <p>A member that loses its disk announces that to the other members only, so a <em>non-member
 * writer</em> could pair its acknowledgement from before the loss with a later one from a second
 * member. Nor need it know that a member's machine was replaced. It therefore commits what two
 * members have confirmed in a second round, unless a reply names one of them as replaced. That
 * round starts once both held the data, so if either is wiped or replaced after the other has
 * confirmed, its refill copies the data from the other.
 */
final class OutgoingStream {
  /** Sends a request to a member. The future completes on the log's loop. */
  interface Transport<Q, R> {
    CompletableFuture<R> sendRequest(String nodeId, Q request);
  }

  /** What the streams of one writer share. */
  record Environment(
      Clock clock,
      EventLoop loop,
      Transport<List<Chunk>, AppendReply> transport,
      Transport<LengthRequest, LengthReply> lengthTransport,
      ToIntFunction<String> getGeneration,
      BatchQueue queue,
      long requestBytes,
      long windowBytes,
      long retainedBytes) {}

  private record RetainedChunk(Chunk chunk, long createdMillis) {}

  private record UncommittedBatch(Batch batch, long endOffset, long appendedMillis) {}

  private static final class Link {
    final String nodeId;
    long acknowledgedLength;
    long nextOffset;
    long inFlightBytes;
    int inFlightCount;

    /** Replies to calls of an earlier generation are ignored. */
    int generation;

    /** Whether it waits for the next retry period. */
    boolean suspended;

    /** Whether its last call failed, in which case it sends one chunk at a time. */
    boolean failing;

    Link(String nodeId) {
      this.nodeId = nodeId;
    }

    void rewindToAcknowledged() {
      generation++;
      nextOffset = acknowledgedLength;
      inFlightBytes = 0;
      inFlightCount = 0;
    }
  }

  /** A non-member writer's second round, to the members that have acknowledged {@code length}. */
  private static final class Confirmation {
    final long length;
    final int memberCount;
    final Set<String> confirmedIds = new HashSet<>();
    final Set<String> replacedIds = new HashSet<>();
    int finishedCount;

    Confirmation(long length, int memberCount) {
      this.length = length;
      this.memberCount = memberCount;
    }

    boolean covers(long otherLength, int otherMemberCount) {
      return finishedCount < memberCount
          && otherLength <= length
          && otherMemberCount <= memberCount;
    }
  }

  static final int QUORUM_SIZE = 2;

  /** A slow member gets fewer and larger requests, so its replies cause no burst of work either. */
  private static final int MAX_IN_FLIGHT_REQUESTS = 16;

  private static final long RETENTION_MILLIS = 2000;

  private final String streamId;
  private final long groupId;
  private final boolean nonMember;
  private final Environment environment;
  private final List<Link> links;
  private final TreeMap<Long, RetainedChunk> chunksByOffset = new TreeMap<>();
  private final ArrayDeque<UncommittedBatch> uncommitted = new ArrayDeque<>();
  private long length;
  private long committedLength;
  private long firstRetainedOffset;
  private long lastProgressMillis;

  private Confirmation newestConfirmation = new Confirmation(0, 0);
  private long confirmedLength;

  OutgoingStream(
      String streamId, ReplicaGroups.Group group, boolean nonMember, Environment environment) {
    this.streamId = streamId;
    this.groupId = group.id();
    this.nonMember = nonMember;
    this.environment = environment;
    this.links = group.nodeIds().stream().map(Link::new).toList();
  }

  long getGroupId() {
    return groupId;
  }

  boolean hasUncommittedBatches() {
    return !uncommitted.isEmpty();
  }

  /** Returns how long the uncommitted batches have made no progress. */
  long getStalledMillis() {
    return uncommitted.isEmpty()
        ? 0
        : environment.clock().getMonotonicMillis() - lastProgressMillis;
  }

  /** Returns whether a new stream would have more members that can acknowledge it. */
  boolean needsReplacement(Predicate<String> isAccepting) {
    int gapCount = 0;
    for (Link link : links) {
      if (hasGap(link)) {
        gapCount++;
        if (isAccepting.test(link.nodeId)) {
          return true;
        }
      }
    }
    return links.size() - gapCount < QUORUM_SIZE;
  }

  void appendBatches(List<Batch> batches) {
    batches.forEach(this::addChunks);
    links.forEach(this::sendChunks);
  }

  private void addChunks(Batch batch) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (uncommitted.isEmpty()) {
      lastProgressMillis = nowMillis;
    }
    long endOffset = length + batch.getByteCount();
    for (ByteSlices data : batch.takeChunkData()) {
      boolean endsCall = length + data.getLength() == endOffset;
      Chunk chunk = new Chunk(streamId, groupId, length, endsCall, data);
      chunksByOffset.put(length, new RetainedChunk(chunk, nowMillis));
      length = chunk.getEndOffset();
    }
    uncommitted.add(new UncommittedBatch(batch, endOffset, nowMillis));
  }

  /** Discards what {@code nodeId} has acknowledged, and its replies that are still in flight. */
  void resetLink(String nodeId) {
    for (Link link : links) {
      if (link.nodeId.equals(nodeId)) {
        link.acknowledgedLength = 0;
        link.suspended = false;
        link.rewindToAcknowledged();
        sendChunks(link);
      }
    }
  }

  void retrySuspendedLinks() {
    requestConfirmation();
    releaseChunks();
    for (Link link : links) {
      link.suspended = false;
      sendChunks(link);
    }
  }

  /** Stops sending, and fails the uncommitted batches. They may still reach a cut. */
  void close(String reason) {
    chunksByOffset.clear();
    links.forEach(Link::rewindToAcknowledged);
    failBatches(Long.MAX_VALUE, reason);
  }

  /**
   * Fails the uncommitted batches that were appended at or before {@code maxAppendedMillis}. Their
   * chunks are still sent, since a member cannot acknowledge a later batch without them.
   */
  void failBatches(long maxAppendedMillis, String reason) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().appendedMillis() <= maxAppendedMillis) {
      environment
          .queue()
          .finishBatch(uncommitted.removeFirst().batch(), ServiceException.unavailable(reason));
    }
  }

  private void sendChunks(Link link) {
    if (hasGap(link)) {
      // It cannot acknowledge anything before its repair, which will copy the committed chunks too.
      link.nextOffset = Math.max(link.nextOffset, committedLength);
    }
    int maxInFlightCount = link.failing ? 1 : MAX_IN_FLIGHT_REQUESTS;
    while (!link.suspended
        && link.inFlightCount < maxInFlightCount
        && link.inFlightBytes < environment.windowBytes()) {
      List<Chunk> chunks =
          listChunksFrom(link.nextOffset, link.failing ? 1 : environment.requestBytes());
      if (chunks.isEmpty()) {
        return;
      }
      int generation = link.generation;
      link.nextOffset = chunks.getLast().getEndOffset();
      long requestBytes = link.nextOffset - chunks.getFirst().startOffset();
      link.inFlightBytes += requestBytes;
      link.inFlightCount++;
      environment
          .loop()
          .onComplete(
              environment.transport().sendRequest(link.nodeId, chunks),
              reply -> handleReply(link, generation, requestBytes, reply),
              _ -> handleFailure(link, generation));
    }
  }

  /** Returns the retained chunks from {@code offset}, until they reach {@code targetBytes}. */
  private List<Chunk> listChunksFrom(long offset, long targetBytes) {
    Long first = chunksByOffset.ceilingKey(offset);
    if (first == null) {
      return List.of();
    }
    List<Chunk> chunks = new ArrayList<>(1);
    chunksByOffset
        .subMap(first, first + targetBytes)
        .values()
        .forEach(retained -> chunks.add(retained.chunk()));
    return chunks;
  }

  private boolean hasGap(Link link) {
    return link.acknowledgedLength < firstRetainedOffset;
  }

  private void handleReply(Link link, int generation, long requestBytes, AppendReply reply) {
    if (generation != link.generation) {
      return;
    }
    link.failing = false;
    link.inFlightBytes -= requestBytes;
    link.inFlightCount--;
    link.acknowledgedLength = Math.max(link.acknowledgedLength, reply.length());
    link.nextOffset = Math.max(link.nextOffset, link.acknowledgedLength);
    if (link.inFlightCount == 0
        && link.nextOffset == length
        && link.acknowledgedLength < length
        && !chunksByOffset.isEmpty()) {
      // The member has a gap. Repeating the last chunk asks whether it has been repaired.
      link.nextOffset = chunksByOffset.lastKey();
      link.suspended = true;
    }
    commitBatches();
    requestConfirmation();
    releaseChunks();
    sendChunks(link);
  }

  /**
   * Starts a non-member writer's second round, if two members have acknowledged a new uncommitted
   * length.
   */
  private void requestConfirmation() {
    if (!nonMember || uncommitted.isEmpty()) {
      return;
    }
    long targetLength = getRankedLength(QUORUM_SIZE);
    List<Link> holders =
        links.stream().filter(link -> link.acknowledgedLength >= targetLength).toList();
    if (targetLength <= confirmedLength
        || newestConfirmation.covers(targetLength, holders.size())) {
      return;
    }
    Confirmation confirmation = new Confirmation(targetLength, holders.size());
    newestConfirmation = confirmation;
    Map<String, Integer> generations = new TreeMap<>();
    holders.forEach(
        link -> generations.put(link.nodeId, environment.getGeneration().applyAsInt(link.nodeId)));
    LengthRequest request = new LengthRequest(streamId, groupId, generations);
    for (Link link : holders) {
      environment
          .loop()
          .onComplete(
              environment.lengthTransport().sendRequest(link.nodeId, request),
              reply -> handleLength(confirmation, link.nodeId, reply),
              _ -> confirmation.finishedCount++);
    }
  }

  private void handleLength(Confirmation confirmation, String nodeId, LengthReply reply) {
    confirmation.finishedCount++;
    confirmation.replacedIds.addAll(reply.replacedIds());
    if (reply.length() < confirmation.length) {
      resetLink(nodeId);
      return;
    }
    confirmation.confirmedIds.add(nodeId);
    confirmation.confirmedIds.removeAll(confirmation.replacedIds);
    if (confirmation.confirmedIds.size() >= QUORUM_SIZE) {
      confirmedLength = Math.max(confirmedLength, confirmation.length);
      commitBatches();
    }
  }

  private void handleFailure(Link link, int generation) {
    if (generation == link.generation) {
      link.rewindToAcknowledged();
      link.suspended = link.failing;
      link.failing = true;
      sendChunks(link);
    }
  }

  private void commitBatches() {
    long quorumLength = getQuorumLength();
    if (quorumLength > committedLength) {
      committedLength = quorumLength;
      lastProgressMillis = environment.clock().getMonotonicMillis();
    }
    // quorumLength, unlike committedLength, excludes acknowledgements that were discarded since.
    while (!uncommitted.isEmpty() && uncommitted.getFirst().endOffset() <= quorumLength) {
      environment.queue().finishBatch(uncommitted.removeFirst().batch(), null);
    }
  }

  private long getQuorumLength() {
    return nonMember ? confirmedLength : getRankedLength(QUORUM_SIZE);
  }

  /** Returns the length that at least {@code memberCount} members have acknowledged. */
  private long getRankedLength(int memberCount) {
    long[] lengths = new long[links.size()];
    Arrays.setAll(lengths, index -> links.get(index).acknowledgedLength);
    Arrays.sort(lengths);
    return lengths[lengths.length - memberCount];
  }

  private void releaseChunks() {
    long replicatedLength = getRankedLength(links.size());
    long expiredMillis = environment.clock().getMonotonicMillis() - RETENTION_MILLIS;
    while (firstRetainedOffset < committedLength && !chunksByOffset.isEmpty()) {
      RetainedChunk oldest = chunksByOffset.firstEntry().getValue();
      if (firstRetainedOffset >= replicatedLength
          && committedLength - firstRetainedOffset <= environment.retainedBytes()
          && oldest.createdMillis() > expiredMillis) {
        return;
      }
      chunksByOffset.pollFirstEntry();
      firstRetainedOffset = oldest.chunk().getEndOffset();
    }
  }
}
