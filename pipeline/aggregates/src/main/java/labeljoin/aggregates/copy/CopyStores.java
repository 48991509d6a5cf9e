package labeljoin.aggregates.copy;

import java.time.Duration;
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
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.KeyValueStore;

/**
 * Opens and deletes the stores of a scorer's copies, in call order. It has a loop of its own, since
 * all copies of a slot do so at the same moment, and requests must not wait for it.
 */
final class CopyStores {
  private static final String DIRECTORY = "aggregates";
  private static final Pattern NAME =
      Pattern.compile("(?<copy>(?<epoch>\\d{1,18})-.*)-\\d-of-(?<shardCount>[1-9])");

  private static final int FILE_AGES_PER_RETENTION = 64;
  private static final Duration MIN_FILE_AGE = Duration.ofSeconds(30);

  private final NodeContext context;
  private final ClusterState state;
  private final Disk disk;
  private final EventLoop loop;
  private final Map<String, KeyValueStore> openStoresByName = new TreeMap<>();

  CopyStores(NodeContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    disk = context.getDisk();
    loop = context.createLoop(Loop.AGGREGATE_FILES);
  }

  /** The hash tells slots of one id apart, which metadata that has gone back can create. */
  static String getStoreName(Layout layout, Slot slot) {
    String content = slot.fromPosition() + " " + slot.toPosition() + " " + layout.declarations();
    return "%s-%08x".formatted(slot.formatName(), content.hashCode());
  }

  /** Opens a store for each shard. A copy that is on the disk keeps its number of shards. */
  CompletableFuture<List<KeyValueStore>> openStores(
      String copyName, int newShardCount, long memoryBytes) {
    return loop.submit(
        () -> {
          int shardCount =
              disk.list(DIRECTORY).stream()
                  .map(NAME::matcher)
                  .filter(matcher -> matcher.matches() && matcher.group("copy").equals(copyName))
                  .mapToInt(matcher -> Integer.parseInt(matcher.group("shardCount")))
                  .min()
                  .orElse(newShardCount);
          return IntStream.range(0, shardCount)
              .mapToObj(index -> "%s-%d-of-%d".formatted(copyName, index, shardCount))
              .map(name -> openStore(name, memoryBytes / shardCount))
              .toList();
        });
  }

  private KeyValueStore openStore(String name, long memoryBytes) {
    return openStoresByName.computeIfAbsent(
        name,
        _ ->
            disk.openStore(
                DIRECTORY + "/" + name,
                new KeyValueStore.Settings(memoryBytes, this::getMaxFileAge)));
  }

  /** A record must leave every file within an eighth of the retention after it expires. */
  private Duration getMaxFileAge() {
    PipelineConfig config = PipelineConfig.getCurrent(context, state);
    long ageMillis =
        (long) (config.retentionMillis() / config.clockSpeed() / FILE_AGES_PER_RETENTION);
    return Duration.ofMillis(
        Math.clamp(
            ageMillis, MIN_FILE_AGE.toMillis(), KeyValueStore.Settings.MAX_FILE_AGE.toMillis()));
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
              .forEach(name -> disk.deleteStore(DIRECTORY + "/" + name));
        });
  }
}
