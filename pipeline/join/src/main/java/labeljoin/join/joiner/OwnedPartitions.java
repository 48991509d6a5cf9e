package labeljoin.join.joiner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Futures;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.CheckpointCopy;
import labeljoin.join.cold.ColdBucket;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.shuffle.CutFeed;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The stores that a joiner runs, spread over its store loops. Used on the joiner's loop, except
 * where noted.
 */
final class OwnedPartitions {
  private static final int MAX_STORE_LOOP_COUNT = 16;
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnedPartitions.class);

  private final NodeContext context;
  private final ClusterState state;
  private final CutFeed feed;
  private final PartitionRunner.Listener listener;
  private final List<EventLoop> storeLoops = new ArrayList<>();
  private final Map<HashRange, PartitionRunner> runners = new LinkedHashMap<>();

  /** Stores of former partitions, which stay open until their scans end. */
  private final List<PartitionRunner> retiredRunners = new ArrayList<>();

  OwnedPartitions(
      NodeContext context, ClusterState state, CutFeed feed, PartitionRunner.Listener listener) {
    this.context = context;
    this.state = state;
    this.feed = feed;
    this.listener = listener;
  }

  List<PartitionRunner> listRunners() {
    return List.copyOf(runners.values());
  }

  @Nullable PartitionRunner findRunner(HashRange range) {
    return runners.get(range);
  }

  /** Returns the stores of owned and former partitions. */
  List<PartitionRunner> listOpenStores() {
    return Stream.concat(runners.values().stream(), retiredRunners.stream())
        .filter(runner -> !runner.isClosed())
        .toList();
  }

  /** Closes the retired stores whose scans have ended. */
  void closeRetiredStores() {
    retiredRunners.removeIf(PartitionRunner::isClosed);
    retiredRunners.forEach(PartitionRunner::retire);
  }

  /**
   * Opens the assignment's checkpoint, whose {@code copy} must be held, and feeds it the later
   * cuts.
   */
  void openPartition(
      JoinerProtocol.Assignment assignment, CheckpointCopy copy, @Nullable ColdBucket bucket) {
    LOGGER.info(
        "opening join partition {} at cut {} in epoch {}",
        PartitionTable.formatRange(assignment.range()),
        copy.pointer.cut(),
        assignment.epoch());
    PartitionRunner runner =
        new PartitionRunner(context, state, chooseStoreLoop(), assignment, bucket, listener);
    runners.put(assignment.range(), runner);
    runner.open(copy.catalog);
    feed.addSink(runner, copy.pointer);
  }

  /** Returns false if {@code runner} was retired before. */
  boolean retirePartition(PartitionRunner runner) {
    if (!runners.remove(runner.getRange(), runner)) {
      return false;
    }
    feed.removeSink(runner);
    runner.retire();
    retiredRunners.add(runner);
    return true;
  }

  /** Returns the lowest applied cut, or -1 while a store is opening or there is none. */
  long getAppliedCut() {
    return runners.values().stream()
        .map(PartitionRunner::getReport)
        .mapToLong(report -> report == null ? -1 : report.appliedCut())
        .min()
        .orElse(-1);
  }

  /** Returns the names of the files that the open stores use; it completes on any thread. */
  CompletableFuture<Set<String>> listFilesInUse() {
    return Futures.collectAll(
            listOpenStores().stream().map(PartitionRunner::listFilesInUse).toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).collect(Collectors.toSet()));
  }

  private EventLoop chooseStoreLoop() {
    Function<EventLoop, Long> countRunners =
        loop -> runners.values().stream().filter(runner -> runner.getLoop().equals(loop)).count();
    Optional<EventLoop> leastLoaded = storeLoops.stream().min(Comparator.comparing(countRunners));
    boolean canAddLoop =
        storeLoops.size() < Math.min(context.getProcessorCount(), MAX_STORE_LOOP_COUNT);
    if (leastLoaded.isPresent() && (!canAddLoop || countRunners.apply(leastLoaded.get()) == 0)) {
      return leastLoaded.get();
    }
    storeLoops.add(Loop.JOIN_STORE.createInstance(context, "-" + storeLoops.size()));
    return storeLoops.getLast();
  }
}
