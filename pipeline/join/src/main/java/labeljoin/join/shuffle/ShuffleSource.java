package labeljoin.join.shuffle;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.core.format.ByteReader;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.log.LogReader;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.store.HashRange;

/**
 * Serves a scorer's log to partition owners, split by id hash. It keeps no state per owner, so live
 * joining and replay after a failover are the same request. Where several owners read from this
 * node, a chunk is read once and cached briefly.
 */
public final class ShuffleSource {
  private static final long CACHE_MILLIS = 2000;

  /**
   * Limits the log bytes read for one request, in chunks, so that a narrow range gets a timely
   * reply too.
   */
  private static final int MAX_CHUNKS_PER_REQUEST = 32;

  private record CachedChunk(CompletableFuture<byte[]> chunk, long byteCount, long expiryMillis) {}

  private final NodeContext context;
  private final LogReader logReader;
  private final EventLoop loop;
  private final int chunkBytes;
  private final long maxCachedBytes;
  private final LongConsumer sentBytes;
  private final LinkedHashMap<ShuffleProtocol.Read, CachedChunk> cache = new LinkedHashMap<>();
  private final EntrySplitter splitter = new EntrySplitter();
  private long cachedBytes;
  private boolean sharedByOwners;

  private ShuffleSource(NodeContext context, LogReader logReader) {
    this.context = context;
    this.logReader = logReader;
    loop = context.createLoop(Loop.SHUFFLE);
    // Below half of the smallest G1 region, so that a chunk is an ordinary young allocation.
    chunkBytes = context.getLimits().join().shuffleChunkBytes();
    maxCachedBytes = MemoryBudget.SHUFFLE_CACHE.getBytes(context.getMemoryBytes());
    sentBytes =
        context
            .getMetrics()
            .addCounter(
                "shuffle_sent_bytes_total", "Bytes of log entries sent to partition owners.");
  }

  public static ShuffleSource start(NodeContext context, ClusterState state, LogReader logReader) {
    ShuffleSource source = new ShuffleSource(context, logReader);
    state.subscribe(StateKeys.MEMBERSHIP, source.loop, source::updateSharing);
    source.loop.repeatMillis(CACHE_MILLIS, source::evictChunks);
    context
        .getNetwork()
        .serve(
            ShuffleProtocol.READ,
            source.loop,
            (_, request) -> source.new ReplyBuilder(request).start());
    return source;
  }

  /** Owners read from their own zone, so a zone with one joiner needs no cache. */
  private void updateSharing(Membership membership) {
    sharedByOwners =
        membership.getMembers(Role.JOINER).stream()
                .filter(member -> member.spec().zone().equals(context.getSelf().zone()))
                .count()
            > 1;
  }

  /** The thread that has read the entries splits them, while its cache holds them. */
  private CompletableFuture<ShuffleProtocol.Part> readPart(
      int readIndex, ShuffleProtocol.Read read, List<HashRange> ranges) {
    Function<ByteReader, ShuffleProtocol.Part> splitChunk =
        chunk -> {
          long nextOffset = read.offset() + chunk.getRemaining();
          EntrySplitter.Result split =
              splitter.splitEntries(chunk, ranges, read.includesScoredTimes());
          return new ShuffleProtocol.Part(
              readIndex, nextOffset, split.entriesByRange(), split.hasAliasEntries());
        };
    return sharedByOwners
        ? readSharedChunk(read).thenApply(splitChunk.compose(ByteReader::new))
        : logReader.parse(read.segment(), read.offset(), chunkBytes, splitChunk);
  }

  private CompletableFuture<byte[]> readSharedChunk(ShuffleProtocol.Read read) {
    CachedChunk cached = cache.get(read);
    if (cached != null && !cached.chunk().isCompletedExceptionally()) {
      return cached.chunk();
    }
    CompletableFuture<byte[]> chunk = new CompletableFuture<>();
    loop.onComplete(
        logReader.read(read.segment(), read.offset(), chunkBytes),
        chunk::complete,
        chunk::completeExceptionally);
    long byteCount = Math.min(chunkBytes, read.segment().endOffset() - read.offset()) + 2048;
    cachedBytes += cached == null ? byteCount : 0;
    cache.putLast(
        read,
        new CachedChunk(chunk, byteCount, context.getClock().getMonotonicMillis() + CACHE_MILLIS));
    evictChunks();
    return chunk;
  }

  private void evictChunks() {
    long nowMillis = context.getClock().getMonotonicMillis();
    while (!cache.isEmpty()
        && (cachedBytes > maxCachedBytes
            || cache.firstEntry().getValue().expiryMillis() <= nowMillis)) {
      cachedBytes -= cache.pollFirstEntry().getValue().byteCount();
    }
  }

  private final class ReplyBuilder {
    private final ShuffleProtocol.Request request;
    private final List<ShuffleProtocol.Part> parts = new ArrayList<>();
    private final List<Integer> lackingReadIndexes = new ArrayList<>();
    private final CompletableFuture<ShuffleProtocol.Reply> result = new CompletableFuture<>();
    private long replyBytes;
    private long logBytes;

    ReplyBuilder(ShuffleProtocol.Request request) {
      this.request = request;
    }

    CompletableFuture<ShuffleProtocol.Reply> start() {
      startRead(0);
      return result;
    }

    private void startRead(int readIndex) {
      if (readIndex == request.reads().size()) {
        finish();
      } else {
        addPart(readIndex, request.reads().get(readIndex));
      }
    }

    private void addPart(int readIndex, ShuffleProtocol.Read read) {
      if (replyBytes >= request.maxBytes()
          || logBytes >= (long) MAX_CHUNKS_PER_REQUEST * chunkBytes) {
        finish();
        return;
      }
      loop.onComplete(
          readPart(readIndex, read, request.ranges()),
          part -> {
            long nextOffset = part.nextOffset();
            parts.add(part);
            replyBytes += part.getByteCount();
            logBytes += nextOffset - read.offset();
            if (nextOffset < read.segment().endOffset()) {
              addPart(
                  readIndex,
                  new ShuffleProtocol.Read(read.segment(), nextOffset, read.includesScoredTimes()));
            } else {
              startRead(readIndex + 1);
            }
          },
          _ -> {
            lackingReadIndexes.add(readIndex);
            startRead(readIndex + 1);
          });
    }

    private void finish() {
      sentBytes.accept(replyBytes);
      result.complete(new ShuffleProtocol.Reply(parts, lackingReadIndexes));
    }
  }
}
