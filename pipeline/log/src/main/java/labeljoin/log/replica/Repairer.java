package labeljoin.log.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.LogProtocol.FetchRequest;
import labeljoin.log.protocol.LogProtocol.StreamInventory;
import labeljoin.log.protocol.RangeSet;
import org.jspecify.annotations.Nullable;

/**
 * Copies what the peers' inventories hold and this replica lacks, one bounded fetch at a time. It
 * serves catch-up, the refill of a suspect replica and the filling of a spare. Use it on the log's
 * loop.
 */
final class Repairer {
  private final Network network;
  private final Clock clock;
  private final long timeoutMillis;
  private final EventLoop loop;
  private final LocalStorage storage;
  private final PeerExchange exchange;
  private final RecoveryTracker recovery;
  private final LongConsumer repairedBytes;
  private boolean fetching;

  Repairer(
      NodeContext context,
      LogLimits limits,
      EventLoop loop,
      LocalStorage storage,
      PeerExchange exchange,
      RecoveryTracker recovery) {
    this.network = context.getNetwork();
    this.clock = context.getClock();
    this.timeoutMillis = getFetchTimeoutMillis(limits);
    this.loop = loop;
    this.storage = storage;
    this.exchange = exchange;
    this.recovery = recovery;
    this.repairedBytes =
        context.getMetrics().addCounter("log_repaired_bytes_total", "Log data copied from peers.");
  }

  static long getFetchTimeoutMillis(LogLimits limits) {
    return 2 * limits.callTimeoutMillis();
  }

  /**
   * Starts a fetch, unless one is running or nothing is missing. A peer whose fetch failed is tried
   * last.
   */
  void fetchNextGap() {
    if (fetching || !storage.wal().isWritable(DiskBudget.Use.WATERMARKS)) {
      return;
    }
    List<Peer> sources = new ArrayList<>(exchange.getPeers());
    sources.sort(Comparator.comparingLong(peer -> peer.lastFetchFailureMillis));
    for (Peer source : sources) {
      FetchRequest request = findGap(source);
      if (request != null) {
        fetchChunks(source, request);
        return;
      }
    }
  }

  private @Nullable FetchRequest findGap(Peer source) {
    if (source.settledInventory == null) {
      return null;
    }
    for (StreamInventory stream : source.settledInventory.reply().streams()) {
      RangeSet.Range gap = storage.catalog().findFirstGap(stream, stream.truncatedOffset());
      if (gap != null
          && storage.catalog().holdsGroup(stream.groupId())
          && hasSpace(stream.streamId())) {
        return new FetchRequest(stream.streamId(), gap);
      }
    }
    return null;
  }

  /**
   * A repair that barriers wait for may use the space of watermarks. Any other would fill it with
   * the predictions that the peers still accept.
   */
  private boolean hasSpace(String streamId) {
    return storage.wal().isWritable(DiskBudget.Use.LABELS) || recovery.isRequired(streamId);
  }

  private void fetchChunks(Peer source, FetchRequest request) {
    fetching = true;
    loop.onComplete(
        network.call(source.nodeId, LogProtocol.FETCH, request, timeoutMillis, loop),
        reply -> {
          source.recordFetch(true, clock.getMonotonicMillis());
          storeChunks(reply.chunks());
        },
        _ -> {
          fetching = false;
          source.recordFetch(false, clock.getMonotonicMillis());
        });
  }

  private void storeChunks(List<Chunk> chunks) {
    loop.onComplete(
        storage.wal().appendRepairData(chunks),
        _ -> {
          fetching = false;
          repairedBytes.accept(chunks.getLast().getEndOffset() - chunks.getFirst().startOffset());
          fetchNextGap();
        },
        _ -> fetching = false);
  }
}
