package labeljoin.learning.serving;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;
import org.jspecify.annotations.Nullable;

/**
 * Loads the versions that are not resident, and keeps the most recently used ones. Waiting versions
 * load in circular ascending order, since neighbours share their largest table.
 */
final class OldModelCache {
  /** Returns a verified file. It is called on the cache's loop. */
  interface FileSource {
    CompletableFuture<byte[]> readFile(long period, String hash);
  }

  private static final int MAX_MODEL_COUNT = 32;

  /** Only a load that fetches a file from another node overlaps with others. */
  private static final int MAX_ACTIVE_LOAD_COUNT = 4;

  private static final long QUEUE_TIMEOUT_MILLIS = 10_000;

  private record Load(
      PublishedVersion version, CompletableFuture<Version> result, long deadlineMillis) {}

  private record Entry(
      CompletableFuture<Version> result, int artifactBytes, Map<String, MerchantTable> tables) {}

  private final PipelineConfig config;
  private final Clock clock;
  private final EventLoop loop;
  private final FileSource files;
  private final long maxBytes;

  // Guarded by this.
  private final LinkedHashMap<Integer, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Integer, CompletableFuture<Version>> pendingResults = new HashMap<>();

  // Used on the loop.
  private final NavigableMap<Integer, Load> queue = new TreeMap<>();
  private int lastStartedNumber;
  private int activeLoadCount;

  /** The models' files total at most {@code maxBytes}, unless there is only one model. */
  OldModelCache(NodeContext context, EventLoop loop, FileSource files, long maxBytes) {
    config = context.getCluster().config();
    clock = context.getClock();
    this.loop = loop;
    this.files = files;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns the future that all callers for {@code version} share. It is complete if the version is
   * cached, and fails with {@code UNAVAILABLE}. Thread-safe.
   */
  synchronized CompletableFuture<Version> loadVersion(PublishedVersion version) {
    Entry entry = entries.get(version.getNumber());
    if (entry != null) {
      return entry.result();
    }
    if (loop.isStalled()) {
      return CompletableFuture.failedFuture(Disk.createStallFailure());
    }
    return pendingResults.computeIfAbsent(
        version.getNumber(),
        _ -> {
          Load load =
              new Load(
                  version,
                  new CompletableFuture<>(),
                  clock.getMonotonicMillis() + QUEUE_TIMEOUT_MILLIS);
          loop.execute(() -> enqueueLoad(load));
          return load.result();
        });
  }

  private void enqueueLoad(Load load) {
    queue.put(load.version().getNumber(), load);
    // The versions of one batch are queued before the first is chosen.
    loop.execute(this::startNextLoad);
  }

  private void startNextLoad() {
    if (queue.isEmpty() || activeLoadCount == MAX_ACTIVE_LOAD_COUNT) {
      return;
    }
    lastStartedNumber =
        Objects.requireNonNullElse(queue.higherKey(lastStartedNumber), queue.firstKey());
    Load load = Objects.requireNonNull(queue.remove(lastStartedNumber));
    if (clock.getMonotonicMillis() > load.deadlineMillis()) {
      failLoad(load, "other versions are being loaded");
      loop.execute(this::startNextLoad);
      return;
    }
    ModelFiles names = load.version().files();
    CompletableFuture<byte[]> artifact = files.readFile(names.period(), names.artifactHash());
    List<CompletableFuture<MerchantTable>> tables = new ArrayList<>();
    for (String hash : names.tableHashes()) {
      MerchantTable cached = findTable(hash);
      tables.add(
          cached != null
              ? CompletableFuture.completedFuture(cached)
              : files.readFile(names.period(), hash).thenApply(MerchantTable::wrap));
    }
    CompletableFuture<?> reads =
        CompletableFuture.allOf(
            artifact, CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new)));
    Runnable finish =
        () ->
            finishLoad(load, artifact.resultNow(), tables.stream().map(Future::resultNow).toList());
    if (reads.state() == Future.State.SUCCESS) {
      finish.run();
      loop.execute(this::startNextLoad);
      return;
    }
    activeLoadCount++;
    loop.onComplete(
        reads,
        _ -> {
          finish.run();
          releaseSlot();
        },
        failure -> {
          failLoad(load, failure.getMessage());
          releaseSlot();
        });
  }

  private void releaseSlot() {
    activeLoadCount--;
    startNextLoad();
  }

  private synchronized @Nullable MerchantTable findTable(String hash) {
    return entries.values().stream()
        .map(entry -> entry.tables().get(hash))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void finishLoad(Load load, byte[] artifact, List<MerchantTable> tables) {
    Version version = load.version().toLoaded(config, Artifacts.load(artifact, tables));
    Map<String, MerchantTable> tablesByHash = new HashMap<>();
    for (int index = 0; index < tables.size(); index++) {
      tablesByHash.put(load.version().files().tableHashes().get(index), tables.get(index));
    }
    synchronized (this) {
      pendingResults.remove(version.number());
      entries.put(version.number(), new Entry(load.result(), artifact.length, tablesByHash));
      while (entries.size() > MAX_MODEL_COUNT || (entries.size() > 1 && countBytes() > maxBytes)) {
        entries.pollFirstEntry();
      }
    }
    load.result().complete(version);
  }

  /** Counts a shared table once. */
  private long countBytes() {
    return entries.values().stream().mapToLong(Entry::artifactBytes).sum()
        + entries.values().stream()
            .flatMap(entry -> entry.tables().values().stream())
            .distinct()
            .mapToLong(table -> table.getBytes().length)
            .sum();
  }

  private void failLoad(Load load, @Nullable String cause) {
    int number = load.version().getNumber();
    synchronized (this) {
      pendingResults.remove(number);
    }
    load.result()
        .completeExceptionally(
            ServiceException.unavailable(
                "model version %d cannot be loaded now (%s); retry on any scorer"
                    .formatted(number, cause)));
  }
}
