package labeljoin.join.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.log.LogLocator;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each cut's entries, in log order, to the partitions that a node owns.
 *
 * <p>One feed serves them all, so that a scorer gets one request per cut from each joiner. When a
 * partition is added, the feed finishes the current cut and starts again from the lowest position.
 * Partitions that are ahead pause meanwhile, which costs nothing: the joined cut waits for the
 * replaying one anyway. Used on the joiner's loop.
 *
 * <p>A cut with aliases ends only after an exchange: each partition gets the label events that any
 * partition has resolved to one of its ids. The exchange waits for every partition, so the feed
 * interrupts it to replay an added one, and then starts it again.
 */
public final class CutFeed {
  private static final int MAX_PLANNED_CUT_COUNT = 64;
  private static final int MAX_PLANNED_READ_COUNT = 2048;

  /**
   * What a task counts for in the backlog beyond its entries, which also bounds a run of empty
   * cuts.
   */
  private static final int TASK_OVERHEAD_BYTES = 1024;

  /** Above the age of the cuts that a failover replays. */
  private static final long CATCH_UP_AGE_MILLIS = 20_000;

  /**
   * Receives cuts. Each call queues work, and {@code onApplied} runs on any thread once that is
   * done or dropped.
   */
  public interface Sink {
    HashRange getRange();

    void beginCut(CutSummary summary, Schema schema);

    /** The sink becomes the owner of {@code entries}. */
    void applyEntries(PooledBytes entries, Runnable onApplied);

    void sealOutbox();

    void endCut(long cutHash, Runnable onApplied);
  }

  private static final class Subscription {
    final Sink sink;
    long deliveredCut;
    long deliveredHash;

    /** Whether {@code deliveredCut} has not ended, since it waits for the exchange. */
    boolean awaitsExchange;

    Subscription(Sink sink, CheckpointPointer start) {
      this.sink = sink;
      deliveredCut = start.cut();
      deliveredHash = start.cutHash();
    }
  }

  private record PlannedCut(Cut cut, List<Subscription> subscriptions) {}

  private final ClusterState state;
  private final Cuts cuts;
  private final EventLoop loop;
  private final ClusterClock clock;
  private final SegmentFetcher fetcher;
  private final OutboxFetcher outboxFetcher;
  private final long maxBacklogBytes;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Queue<PlannedCut> plannedCuts = new ArrayDeque<>();

  /** Bytes that sinks have queued and not applied. */
  private final AtomicLong backlogBytes = new AtomicLong();

  /** The partitions of the exchange in progress, if any. */
  private List<Subscription> exchanging = List.of();

  private long lastPlannedCut;
  private boolean insideCut;
  private boolean cutHasAliasEntries;
  private boolean planOutdated;
  private boolean readingCuts;
  private boolean deliveredSinceCheck;

  public CutFeed(
      NodeContext context, ClusterState state, Cuts cuts, LogLocator locator, EventLoop loop) {
    this.state = state;
    this.cuts = cuts;
    this.loop = loop;
    clock = context.getClusterClock();
    maxBacklogBytes = context.getLimits().join().backlogBytes();
    fetcher = new SegmentFetcher(context, state, loop, locator, maxBacklogBytes, this::advance);
    outboxFetcher = new OutboxFetcher(context, state, loop, this::advance);
  }

  /** Delivers the cuts after {@code start} to {@code sink}. */
  public void addSink(Sink sink, CheckpointPointer start) {
    subscriptions.add(new Subscription(sink, start));
    planOutdated = true;
    loop.execute(this::advance);
  }

  /** Stops feeding {@code sink}, which must ignore the rest of the current cut. */
  @SuppressWarnings("ReferenceEquality")
  public void removeSink(Sink sink) {
    if (subscriptions.removeIf(subscription -> subscription.sink == sink)) {
      planOutdated = true;
      insideCut &=
          plannedCuts.isEmpty()
              || !Collections.disjoint(plannedCuts.element().subscriptions(), subscriptions);
      loop.execute(this::advance);
    }
  }

  public @Nullable String findBlockedStream() {
    return fetcher.findBlockedStream();
  }

  /** See {@link SegmentFetcher#findUnreachableStream}. */
  public @Nullable String findUnreachableStream() {
    return fetcher.findUnreachableStream();
  }

  /**
   * Returns whether the feed has delivered anything since the last call, or waits for a partition.
   * A partition without work is then waiting for another one.
   */
  public boolean checkActivity() {
    boolean delivered = deliveredSinceCheck;
    deliveredSinceCheck = false;
    return delivered || backlogBytes.get() > 0 || isExchanging();
  }

  private boolean isExchanging() {
    return !exchanging.isEmpty();
  }

  /** Does whatever has become possible. Call it when a new cut exists. */
  public void advance() {
    while (backlogBytes.get() < maxBacklogBytes && deliverNext()) {
      deliveredSinceCheck = true;
    }
    readCuts();
    fetcher.sendRequests();
  }

  private boolean deliverNext() {
    if (planOutdated && !insideCut) {
      planOutdated = false;
      plannedCuts.clear();
      fetcher.discardReads();
      lastPlannedCut =
          subscriptions.stream()
              .mapToLong(subscription -> subscription.deliveredCut)
              .min()
              .orElse(0);
      startExchange(lastPlannedCut);
    }
    if (isExchanging()) {
      return continueExchange();
    }
    PlannedCut planned = plannedCuts.peek();
    if (planned == null) {
      return false;
    }
    long number = planned.cut().summary().number();
    ShuffleProtocol.Part part = fetcher.takePart(number);
    if (part == null && fetcher.hasReads(number)) {
      return false;
    }
    if (!insideCut) {
      beginCut(planned);
    }
    if (part == null) {
      endCut(planned);
      return true;
    }
    cutHasAliasEntries |= part.hasAliasEntries();
    deliverEntries(planned.subscriptions(), part.entriesByRange());
    return true;
  }

  private void deliverEntries(List<Subscription> receivers, List<PooledBytes> entriesByRange) {
    for (int index = 0; index < receivers.size(); index++) {
      PooledBytes entries = entriesByRange.get(index);
      if (entries.getLength() > 0) {
        receivers.get(index).sink.applyEntries(entries, addToBacklog(entries.getLength()));
      }
    }
  }

  /** Replaces the exchange in progress with that of {@code cut}, if a partition waits for it. */
  private void startExchange(long cut) {
    outboxFetcher.discardReads();
    exchanging =
        subscriptions.stream()
            .filter(subscription -> subscription.awaitsExchange && subscription.deliveredCut == cut)
            .toList();
    if (isExchanging()) {
      outboxFetcher.startCut(cut, listRanges(exchanging));
    }
  }

  private boolean continueExchange() {
    if (!outboxFetcher.hasReads()) {
      for (Subscription subscription : exchanging) {
        subscription.awaitsExchange = false;
        subscription.sink.endCut(subscription.deliveredHash, addToBacklog(0));
      }
      exchanging = List.of();
      return true;
    }
    List<byte[]> page = outboxFetcher.takePage();
    if (page != null) {
      deliverEntries(exchanging, page.stream().map(PooledBytes::wrap).toList());
    }
    return page != null;
  }

  private static List<HashRange> listRanges(List<Subscription> receivers) {
    return receivers.stream().map(subscription -> subscription.sink.getRange()).toList();
  }

  private void beginCut(PlannedCut planned) {
    insideCut = true;
    cutHasAliasEntries = false;
    Cut cut = planned.cut();
    for (Subscription subscription : planned.subscriptions()) {
      if (cut.summary().number() <= subscription.deliveredCut
          || cut.previousHash() != subscription.deliveredHash) {
        throw new IllegalStateException(
            "the cut history has forked: cut "
                + cut.summary().number()
                + " has previous hash "
                + cut.previousHash()
                + ", but partition "
                + PartitionTable.formatRange(subscription.sink.getRange())
                + " applied cut "
                + subscription.deliveredCut
                + " with hash "
                + subscription.deliveredHash);
      }
      subscription.sink.beginCut(cut.summary(), state.getSchema());
    }
  }

  private void endCut(PlannedCut planned) {
    insideCut = false;
    plannedCuts.remove();
    long hash = planned.cut().computeHash();
    for (Subscription subscription : planned.subscriptions()) {
      subscription.deliveredCut = planned.cut().summary().number();
      subscription.deliveredHash = hash;
      subscription.awaitsExchange = cutHasAliasEntries;
      if (cutHasAliasEntries) {
        subscription.sink.sealOutbox();
      } else {
        subscription.sink.endCut(hash, addToBacklog(0));
      }
    }
    if (cutHasAliasEntries) {
      startExchange(planned.cut().summary().number());
    }
  }

  /**
   * Returns the action that takes the bytes out again, and wakes the feed when half of the backlog
   * is free.
   */
  private Runnable addToBacklog(int entryBytes) {
    long byteCount = (long) entryBytes + TASK_OVERHEAD_BYTES;
    backlogBytes.addAndGet(byteCount);
    return () -> {
      long remaining = backlogBytes.addAndGet(-byteCount);
      if (remaining <= maxBacklogBytes / 2 && remaining + byteCount > maxBacklogBytes / 2) {
        loop.execute(this::advance);
      }
    };
  }

  private void readCuts() {
    CutSummary newest = state.get(StateKeys.NEWEST_CUT);
    if (readingCuts
        || planOutdated
        || subscriptions.isEmpty()
        || newest == null
        || newest.number() <= lastPlannedCut
        || plannedCuts.size() > MAX_PLANNED_CUT_COUNT / 2
        || fetcher.getReadCount() > MAX_PLANNED_READ_COUNT) {
      return;
    }
    readingCuts = true;
    long afterCut = lastPlannedCut;
    int maxCount = (int) Math.min(newest.number() - afterCut, MAX_PLANNED_CUT_COUNT / 2);
    loop.onComplete(
        cuts.readCuts(afterCut, maxCount),
        newCuts -> {
          if (afterCut == lastPlannedCut && !planOutdated) {
            newCuts.forEach(this::planCut);
          }
          resumeAfter(newCuts.isEmpty() ? RetryPolicy.CALL.firstDelayMillis() : 0);
        },
        _ -> resumeAfter(RetryPolicy.CALL.firstDelayMillis()));
  }

  private void resumeAfter(long delayMillis) {
    if (delayMillis > 0) {
      loop.scheduleMillis(delayMillis, () -> resumeAfter(0));
    } else {
      readingCuts = false;
      advance();
    }
  }

  private void planCut(Cut cut) {
    lastPlannedCut = cut.summary().number();
    List<Subscription> behind =
        subscriptions.stream()
            .filter(subscription -> subscription.deliveredCut < lastPlannedCut)
            .toList();
    List<HashRange> ranges = listRanges(behind);
    plannedCuts.add(new PlannedCut(cut, behind));
    boolean catchUp =
        clock.getEventTime() - cut.summary().time() > clock.toEventDuration(CATCH_UP_AGE_MILLIS);
    boolean includesScoredTimes = cut.summary().protocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
    cut.segments()
        .forEach(
            segment ->
                fetcher.addRead(
                    new SegmentRead(
                        lastPlannedCut, segment, ranges, catchUp, includesScoredTimes)));
  }
}
