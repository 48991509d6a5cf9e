package labeljoin.aggregates.copy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;

/**
 * Assigns loops to a scorer's shards. There are enough for two copies, so that one is built on
 * other threads than those that answer. The first is the host's, which saves its shard a thread
 * handoff. Used on the host's loop.
 */
final class ShardLoops {
  private static final int MAX_SHARDS_PER_COPY = 8;

  private static final class Entry {
    final EventLoop loop;
    int shardCount;

    Entry(EventLoop loop) {
      this.loop = loop;
    }
  }

  private final NodeContext context;
  private final List<Entry> entries = new ArrayList<>();

  ShardLoops(NodeContext context, EventLoop hostLoop) {
    this.context = context;
    addLoop(hostLoop);
  }

  /**
   * Returns the number of shards of a new copy: 2 for each 5 cores. Under full load, the index
   * takes about a third of a scorer's CPU time, and no shard should be over half busy.
   */
  int getShardsPerCopy() {
    return Math.clamp(
        context.getProcessorCount() * 2 / 5,
        context.getLimits().aggregates().minShardCount(),
        MAX_SHARDS_PER_COPY);
  }

  /** Returns the host's loop, as a view that is stalled while it is overloaded. */
  EventLoop getHostLoop() {
    return entries.getFirst().loop;
  }

  /** Returns the loop with the fewest shards, as a view that is stalled while it is overloaded. */
  EventLoop acquireLoop(boolean isServing) {
    Entry entry =
        entries.stream()
            .skip(isServing ? 0 : 1)
            .min(Comparator.comparingInt(item -> item.shardCount))
            .filter(item -> item.shardCount == 0 || entries.size() > 2 * getShardsPerCopy())
            .orElseGet(
                () -> addLoop(Loop.AGGREGATES.createInstance(context, "-" + entries.size())));
    entry.shardCount++;
    return entry.loop;
  }

  void releaseLoop(EventLoop loop) {
    entries.stream().filter(entry -> entry.loop.equals(loop)).forEach(entry -> entry.shardCount--);
  }

  private Entry addLoop(EventLoop loop) {
    long maxWaitMillis = context.getLimits().aggregates().deadlineMillis();
    entries.add(new Entry(new SheddingLoop(loop, context.getClock(), maxWaitMillis)));
    return entries.getLast();
  }
}
