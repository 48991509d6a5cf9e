package labeljoin.aggregates.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Slot;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;

/**
 * Opens and deletes the stores of a scorer's copies, in call order. It has a loop of its own, since
 * all copies of a slot do so at the same moment, and requests must not wait for it.
 */
final class CopyStores {
  private static final String DIRECTORY = "aggregates";
  private static final Pattern NAME =
      Pattern.compile("(?<copy>(?<epoch>\\d{1,18})-.*)-\\d-of-(?<shardCount>[1-9])");

  private static final long SPACE_CHECK_PERIOD_MILLIS = 100;

  /** {@code availableBytes} is the free space, and that which the runs of {@code stores} took. */
  private record Measurement(List<HashStore> stores, long availableBytes) {}

  private final NodeContext context;
  private final Disk disk;
  private final EventLoop loop;
  private final List<EventLoop> compactionLoops = new ArrayList<>();
  private final Map<String, HashStore> openStoresByName = new TreeMap<>();
  private volatile Measurement measurement = new Measurement(List.of(), Long.MAX_VALUE);
  private boolean isCheckingSpace;

  CopyStores(NodeContext context) {
    this.context = context;
    disk = context.getDisk();
    loop = context.createLoop(Loop.AGGREGATE_FILES);
  }

  /** The hash tells slots of one id apart, which metadata that has gone back can create. */
  static String getStoreName(Layout layout, Slot slot) {
    String content = slot.fromPosition() + " " + slot.toPosition() + " " + layout.declarations();
    return "%s-%08x".formatted(slot.formatName(), content.hashCode());
  }

  /** Opens a store for each shard. A copy that is on the disk keeps its number of shards. */
  CompletableFuture<List<HashStore>> openStores(String copyName, int newShardCount) {
    return loop.submit(
        () -> {
          if (!isCheckingSpace) {
            isCheckingSpace = true;
            loop.repeatMillis(SPACE_CHECK_PERIOD_MILLIS, this::measureSpace);
          }
          int shardCount =
              disk.list(DIRECTORY).stream()
                  .map(NAME::matcher)
                  .filter(matcher -> matcher.matches() && matcher.group("copy").equals(copyName))
                  .mapToInt(matcher -> Integer.parseInt(matcher.group("shardCount")))
                  .min()
                  .orElse(newShardCount);
          List<HashStore> stores =
              IntStream.range(0, shardCount)
                  .mapToObj(
                      index ->
                          openStore("%s-%d-of-%d".formatted(copyName, index, shardCount), index))
                  .toList();
          measureSpace();
          return stores;
        });
  }

  private HashStore openStore(String name, int shardIndex) {
    while (compactionLoops.size() <= shardIndex) {
      compactionLoops.add(
          Loop.AGGREGATE_COMPACTION.createInstance(context, "-" + compactionLoops.size()));
    }
    HashStore store =
        openStoresByName.computeIfAbsent(
            name,
            _ -> new HashStore(disk, DIRECTORY + "/" + name, compactionLoops.get(shardIndex)));
    store.setSpareDiskBytes(() -> getSpareBytes(Use.DERIVED_DATA));
    return store;
  }

  private void measureSpace() {
    List<HashStore> stores = List.copyOf(openStoresByName.values());
    long runBytes = stores.stream().mapToLong(HashStore::getDiskBytes).sum();
    measurement = new Measurement(stores, runBytes + disk.getUsableBytes());
  }

  /**
   * Returns the free space beyond the reserve of {@code use}, or a negative number. The memtables
   * count as written, since a flush cannot wait. Thread-safe.
   */
  long getSpareBytes(Use use) {
    Measurement last = measurement;
    long spareBytes = last.availableBytes - context.getDiskBudget().getReserveBytes(use);
    for (HashStore store : last.stores) {
      spareBytes -= store.getProjectedDiskBytes();
    }
    return spareBytes;
  }

  /** Deletes the content of stores that no shard uses. */
  CompletableFuture<?> clearStores(List<HashStore> stores) {
    return loop.submit(
        () -> {
          stores.forEach(HashStore::clear);
          measureSpace();
          return true;
        });
  }

  /** Keeps the stores of later epochs, which this node may have known before a restart. */
  void deleteOtherStores(Set<String> keptNames, long epoch) {
    loop.execute(
        () -> {
          Predicate<String> isObsolete =
              name -> {
                Matcher matcher = NAME.matcher(name);
                return matcher.matches()
                    && !keptNames.contains(matcher.group("copy"))
                    && Long.parseLong(matcher.group("epoch")) <= epoch;
              };
          for (String name : List.copyOf(openStoresByName.keySet())) {
            if (isObsolete.test(name)) {
              Objects.requireNonNull(openStoresByName.remove(name)).close();
            }
          }
          disk.list(DIRECTORY).stream()
              .filter(isObsolete)
              .forEach(name -> disk.deleteDirectory(DIRECTORY + "/" + name));
          measureSpace();
        });
  }
}
