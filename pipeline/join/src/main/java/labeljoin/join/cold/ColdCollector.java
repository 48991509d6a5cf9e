package labeljoin.join.cold;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.runtime.BlobStore;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Futures;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.checkpoint.CheckpointReplica;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * Deletes expired cold files and abandoned uploads, and finds objects that the bucket has lost.
 *
 * <p>A pass lists the uploads of the ranges that start where an owned partition starts, which after
 * a split include the parent's, and compares them with the committed checkpoints. It deletes only
 * what a pass at least a period earlier found too. That leaves a former owner's scans time to end.
 *
 * <p>A foreign upload shows that another copy of the cluster may name any of the objects, so a pass
 * that finds one deletes nothing.
 *
 * <p>Each former location has a collector of its own. It follows the same rules, since it may be
 * the current location under another name.
 */
public final class ColdCollector {
  private static final long MIN_PERIOD_MILLIS = 10_000;
  private static final long MAX_PERIOD_MILLIS = 3_600_000;

  /** After a problem, so that the status soon shows its end. */
  private static final long MAX_RECHECK_MILLIS = 60_000;

  private static final int PASSES_PER_RETENTION = 180;
  private static final long CALL_TIMEOUT_MILLIS = 5000;
  private static final long RETRY_DELAY_MILLIS = 2000;
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int DELETION_BATCH_SIZE = 16;
  private static final int MAX_PART_INDEX_DIGITS = 6;

  /** When an upload was first found to be garbage, and the backup that was running then, or 0. */
  private record Garbage(long sinceMillis, long backupCut) {}

  /** What a pass found. */
  private record Findings(Map<ColdFileId, Garbage> garbageById, Set<ColdFile> incompleteFiles) {
    static final Findings NONE = new Findings(Map.of(), Set.of());
  }

  private final Clock clock;
  private final ClusterState state;
  private final EventLoop loop;
  private final CheckpointReplica replica;
  private final NodeContext context;
  private final Map<HashRange, Findings> findingsByRange = new HashMap<>();
  private final Map<HashRange, String> problemsByRange = new LinkedHashMap<>();
  private final Map<BucketLocation, ColdCollector> formerCollectors = new ConcurrentHashMap<>();

  /** Null in the collector of the current location. */
  private final @Nullable BlobStore formerBlobs;

  private volatile @Nullable ColdBucket bucket;
  private volatile List<HashRange> ownedRanges = List.of();
  private volatile @Nullable String problem;

  /** {@code loop} must be that of {@code replica}. */
  public ColdCollector(
      NodeContext context, ClusterState state, EventLoop loop, CheckpointReplica replica) {
    this(context, state, loop, replica, null);
  }

  private ColdCollector(
      NodeContext context,
      ClusterState state,
      EventLoop loop,
      CheckpointReplica replica,
      @Nullable BlobStore formerBlobs) {
    this.formerBlobs = formerBlobs;
    clock = context.getClock();
    this.state = state;
    this.loop = loop;
    this.replica = replica;
    this.context = context;
  }

  private long getPeriodMillis() {
    PipelineConfig config = state.getConfig(context);
    long eventMillis =
        config.computeErasureDelayMillis(
            context.getClusterClock().getEventTime(),
            retentionMillis -> retentionMillis / PASSES_PER_RETENTION);
    return Math.clamp(
        (long) (eventMillis / config.clockSpeed()), MIN_PERIOD_MILLIS, MAX_PERIOD_MILLIS);
  }

  /** Sets what the next passes cover; the first call starts them. Call it on one thread. */
  public void setScope(ColdBucket newBucket, List<HashRange> newRanges) {
    boolean started = bucket != null;
    ownedRanges = newRanges;
    bucket = newBucket;
    if (!started) {
      loop.scheduleMillis(MIN_PERIOD_MILLIS, this::startPasses);
    }
  }

  /** Returns why the last passes failed or what they found missing, or null. Thread-safe. */
  public @Nullable String getProblem() {
    return problem != null
        ? problem
        : formerCollectors.values().stream()
            .map(ColdCollector::getProblem)
            .filter(Objects::nonNull)
            .sorted()
            .findFirst()
            .orElse(null);
  }

  private void collectFormerLocation(ColdStorage settings) {
    formerCollectors
        .computeIfAbsent(
            settings.location(),
            _ ->
                new ColdCollector(
                    context, state, loop, replica, ColdBucket.openBlobs(context, settings)))
        .setScope(Objects.requireNonNull(bucket), ownedRanges);
  }

  private void startPasses() {
    List<HashRange> ranges = ownedRanges;
    findingsByRange.keySet().retainAll(ranges);
    problemsByRange.keySet().retainAll(ranges);
    runNextPass(ranges.iterator());
  }

  private void runNextPass(Iterator<HashRange> ranges) {
    problem = problemsByRange.values().stream().findFirst().orElse(null);
    if (ranges.hasNext()) {
      new Pass(
              formerBlobs != null ? formerBlobs : Objects.requireNonNull(bucket).blobs(),
              ranges.next(),
              () -> runNextPass(ranges))
          .startListing();
    } else {
      schedulePasses(clock.getMonotonicMillis());
    }
  }

  /** Reads the period again while it waits, since a shorter retention shortens it. */
  private void schedulePasses(long lastEndMillis) {
    long periodMillis =
        problem == null ? getPeriodMillis() : Math.min(getPeriodMillis(), MAX_RECHECK_MILLIS);
    long remainingMillis = lastEndMillis + periodMillis - clock.getMonotonicMillis();
    if (remainingMillis > MIN_PERIOD_MILLIS) {
      loop.scheduleMillis(MIN_PERIOD_MILLIS, () -> schedulePasses(lastEndMillis));
    } else {
      loop.scheduleMillis(Math.max(0, remainingMillis), this::startPasses);
    }
  }

  /** One pass over one range. A failed step is repeated, and then the pass is given up. */
  private final class Pass {
    private final BlobStore blobs;
    private final HashRange range;
    private final Runnable onEnd;
    private final Map<ColdFileId, BitSet> listedParts = new LinkedHashMap<>();
    private final Queue<ColdFileId> deletedIds = new ArrayDeque<>();
    private int failureCount;
    private long backupCut;

    Pass(BlobStore blobs, HashRange range, Runnable onEnd) {
      this.blobs = blobs;
      this.range = range;
      this.onEnd = onEnd;
    }

    void startListing() {
      listUploads(ColdFileId.getKeyPrefix(range.startSlot()), null, this::readCheckpoints);
    }

    private void listUploads(String prefix, @Nullable String token, Runnable onListed) {
      runStep(
          blobs.list(prefix, token),
          () -> listUploads(prefix, token, onListed),
          page -> {
            for (BlobStore.Entry entry : page.entries()) {
              ColdFileId id = ColdFileId.parseKey(entry.key());
              if (id != null) {
                BitSet parts = listedParts.computeIfAbsent(id, _ -> new BitSet());
                String index = entry.key().substring(entry.key().lastIndexOf('/') + 1);
                if (index.length() <= MAX_PART_INDEX_DIGITS) {
                  parts.set(Integer.parseInt(index));
                }
              }
            }
            if (page.nextToken() == null) {
              onListed.run();
            } else {
              listUploads(prefix, page.nextToken(), onListed);
            }
          });
    }

    /** A catalog is deleted soon after its successor is committed, so a retry starts over. */
    private void readCheckpoints() {
      int endSlot =
          listedParts.keySet().stream()
              .mapToInt(id -> id.range().endSlot())
              .reduce(range.endSlot(), Math::max);
      ColdReferences references = new ColdReferences();
      CompletableFuture<?> read =
          state
              .callController(
                  ColdStorageProtocol.LIST_PARTITIONS,
                  new HashRange(range.startSlot(), endSlot),
                  CALL_TIMEOUT_MILLIS,
                  loop)
              .thenComposeAsync(
                  partitions -> {
                    partitions.origins().forEach(references::addOrigin);
                    backupCut = partitions.backupCut();
                    if (formerBlobs == null) {
                      partitions
                          .formerSettings()
                          .forEach(ColdCollector.this::collectFormerLocation);
                    }
                    return Futures.collectAll(
                        partitions.records().stream()
                            .map(record -> addCheckpoint(record, references))
                            .toList());
                  },
                  loop);
      runStep(
          read,
          this::readCheckpoints,
          _ -> listInheritedUploads(findInheritedPrefixes(references).iterator(), references));
    }

    /** The upper half of a split names uploads that are outside the prefix of its start slot. */
    private List<String> findInheritedPrefixes(ColdReferences references) {
      return references.getNamedFiles().stream()
          .map(file -> file.id().range())
          .filter(fileRange -> fileRange.startSlot() < range.startSlot())
          .map(ColdFileId::getKeyPrefix)
          .distinct()
          .sorted()
          .toList();
    }

    /** These are never garbage in this pass, since {@code references} lack their first slots. */
    private void listInheritedUploads(Iterator<String> prefixes, ColdReferences references) {
      if (prefixes.hasNext()) {
        listUploads(prefixes.next(), null, () -> listInheritedUploads(prefixes, references));
      } else {
        compareUploads(references);
      }
    }

    private CompletableFuture<Void> addCheckpoint(PartitionRecord record, ColdReferences target) {
      FileRef file = record.checkpoint().catalog();
      if (file == null) {
        target.addCheckpoint(record, null);
        return CompletableFuture.allOf();
      }
      return replica
          .readCatalog(file, record.listNodeIds())
          .thenAccept(catalog -> target.addCheckpoint(record, catalog));
    }

    private void compareUploads(ColdReferences references) {
      List<ColdFileId> foreignIds =
          listedParts.keySet().stream().filter(references::isForeign).toList();
      if (!foreignIds.isEmpty()) {
        findingsByRange.remove(range);
        problemsByRange.put(
            range,
            "expired objects are not deleted: another copy of this cluster has made "
                + foreignIds.size()
                + " uploads, such as "
                + foreignIds.getFirst().getKeyPrefix());
        onEnd.run();
        return;
      }
      long nowMillis = clock.getMonotonicMillis();
      Findings previous = findingsByRange.getOrDefault(range, Findings.NONE);
      Findings current =
          new Findings(
              listedParts.keySet().stream()
                  .filter(references::isGarbage)
                  .collect(
                      Collectors.toMap(
                          id -> id,
                          id ->
                              previous.garbageById.getOrDefault(
                                  id, new Garbage(nowMillis, backupCut)))),
              references.getNamedFiles().stream()
                  .filter(file -> file.id().range().startSlot() <= range.startSlot())
                  .filter(file -> formerBlobs == null && !listMissingKeys(file).isEmpty())
                  .collect(Collectors.toSet()));
      findingsByRange.put(range, current);
      if (blobs instanceof MeteredBlobStore metered) {
        current.incompleteFiles.forEach(file -> listMissingKeys(file).forEach(metered::addSuspect));
      }
      problemsByRange.remove(range);
      current.incompleteFiles.stream()
          .filter(previous.incompleteFiles::contains)
          .map(file -> file.id().getKeyPrefix())
          .min(String::compareTo)
          .ifPresent(
              prefix -> problemsByRange.put(range, "the bucket has lost objects in " + prefix));
      for (ColdFileId id : listedParts.keySet()) {
        Garbage garbage = current.garbageById.get(id);
        // A backup may copy what became garbage while it ran, but nothing that was garbage before.
        if (garbage != null
            && nowMillis - garbage.sinceMillis >= getPeriodMillis()
            && (backupCut == 0 || backupCut != garbage.backupCut)) {
          deletedIds.add(id);
        }
      }
      listDeletedParts(null);
    }

    private List<String> listMissingKeys(ColdFile file) {
      BitSet parts = listedParts.getOrDefault(file.id(), new BitSet());
      return IntStream.range(0, file.partCount())
          .filter(index -> !parts.get(index))
          .mapToObj(file.id()::getKey)
          .toList();
    }

    private void listDeletedParts(@Nullable String token) {
      ColdFileId id = deletedIds.peek();
      if (id == null) {
        onEnd.run();
        return;
      }
      runStep(
          blobs.list(id.getKeyPrefix(), token),
          () -> listDeletedParts(token),
          page -> {
            if (page.nextToken() == null) {
              deletedIds.remove();
            }
            deleteObjects(
                page.entries().stream()
                    .map(BlobStore.Entry::key)
                    .filter(key -> id.equals(ColdFileId.parseKey(key)))
                    .toList(),
                () -> listDeletedParts(page.nextToken()));
          });
    }

    private void deleteObjects(List<String> keys, Runnable onDeleted) {
      if (keys.isEmpty()) {
        onDeleted.run();
        return;
      }
      int count = Math.min(keys.size(), DELETION_BATCH_SIZE);
      runStep(
          CompletableFuture.allOf(
              keys.subList(0, count).stream()
                  .map(blobs::delete)
                  .toArray(CompletableFuture<?>[]::new)),
          () -> deleteObjects(keys, onDeleted),
          _ -> deleteObjects(keys.subList(count, keys.size()), onDeleted));
    }

    private <T> void runStep(CompletableFuture<T> step, Runnable retry, Consumer<T> onSuccess) {
      loop.onComplete(
          step,
          result -> {
            failureCount = 0;
            onSuccess.accept(result);
          },
          failure -> handleFailure(failure, retry));
    }

    private void handleFailure(ServiceException failure, Runnable retry) {
      if (++failureCount < MAX_ATTEMPT_COUNT) {
        loop.scheduleMillis(RETRY_DELAY_MILLIS, retry);
      } else {
        // A former location that cannot be listed may be a misspelled one that never existed.
        if (formerBlobs == null || !listedParts.isEmpty()) {
          problemsByRange.put(range, "expired objects are not deleted: " + failure.getMessage());
        }
        onEnd.run();
      }
    }
  }
}
