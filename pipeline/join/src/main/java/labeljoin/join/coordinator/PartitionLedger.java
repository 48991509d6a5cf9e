package labeljoin.join.coordinator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.join.LostRange;
import labeljoin.core.runtime.Clock;
import labeljoin.join.partition.JoinMetadata;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * The join's committed state during one term: the partitions, the cold storage settings and the
 * upload origins. Every change of them goes through this class, which then publishes the {@link
 * PartitionTable} and the progress. Used on the term's loop.
 */
final class PartitionLedger {
  private static final long WRITE_WAIT_MILLIS = 20;

  private final ControllerTerm term;
  private final Clock clock;
  private final ProgressPublisher progress;
  private final NavigableMap<Integer, PartitionState> partitionsByStartSlot = new TreeMap<>();
  private final Map<String, List<PartitionState>> partitionsByNode = new HashMap<>();
  private final Map<String, Integer> ownedSlotCounts = new HashMap<>();

  /** The last committed origin of each term. */
  private final Map<Long, UploadOrigin> originsByTerm = new TreeMap<>();

  private @Nullable UploadOrigin writtenOrigin;
  private @Nullable ColdStorage coldStorage;
  private List<ColdStorage> formerColdStorage = List.of();

  /** After every started write, committed or not. */
  private List<LostRange> lostRanges = List.of();

  PartitionLedger(ControllerTerm term) {
    this.term = term;
    clock = term.getContext().getClock();
    progress = new ProgressPublisher(term, partitionsByStartSlot.values());
  }

  /** Reads the stored state. In a new cluster it commits the records of {@code createRecords}. */
  CompletableFuture<?> loadState(Supplier<List<PartitionRecord>> createRecords) {
    return term.read(JoinMetadata.KEY_PREFIX)
        .thenCompose(values -> loadRecords(values, createRecords))
        .thenAccept(
            records ->
                records.forEach(
                    record ->
                        putPartition(new PartitionState(record, clock.getMonotonicMillis()))));
  }

  private CompletableFuture<List<PartitionRecord>> loadRecords(
      Map<String, byte[]> values, Supplier<List<PartitionRecord>> createRecords) {
    progress.load(values);
    lostRanges = JoinMetadata.findLostRanges(values);
    if (!lostRanges.isEmpty()) {
      term.publish(StateKeys.LOST_RANGES, new LostRange.History(lostRanges));
    }
    coldStorage = JoinMetadata.findColdStorage(values);
    formerColdStorage = JoinMetadata.findFormerColdStorage(values);
    UploadOrigin.readAll(values).forEach(origin -> originsByTerm.put(origin.termId(), origin));

    List<PartitionRecord> stored = JoinMetadata.decodeRecords(values);
    if (JoinMetadata.hasLegacyRecord(values)) {
      return writeUpgrade(stored);
    }
    if (!stored.isEmpty()) {
      return coldStorage == null
          ? CompletableFuture.completedFuture(stored)
          : writeValues(new TreeMap<>()).thenApply(_ -> stored);
    }
    List<PartitionRecord> created = createRecords.get();
    return term.write(JoinMetadata.encodeRecords(created), Set.of()).thenApply(_ -> created);
  }

  private CompletableFuture<List<PartitionRecord>> writeUpgrade(List<PartitionRecord> stored) {
    List<PartitionRecord> upgraded =
        LegacyPartitions.convertRecords(stored, progress.getJoinedCut());
    Map<String, byte[]> values = JoinMetadata.encodeRecords(upgraded);
    if (coldStorage != null) {
      UploadOrigin origin =
          LegacyPartitions.createOrigin(
              Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT)).number());
      origin.addTo(values);
      originsByTerm.put(origin.termId(), origin);
    }
    return writeValues(values).thenApply(_ -> upgraded);
  }

  /** Returns a live view, in slot order. */
  Collection<PartitionState> getPartitions() {
    return partitionsByStartSlot.values();
  }

  /** Returns the partitions that start within {@code range}. */
  Collection<PartitionState> getPartitionsIn(HashRange range) {
    return partitionsByStartSlot.subMap(range.startSlot(), range.endSlot()).values();
  }

  ProgressPublisher getProgress() {
    return progress;
  }

  /** Returns the slots of each owner, including those of {@link #countOwnerChange}. */
  Map<String, Integer> getOwnedSlotCounts() {
    return ownedSlotCounts;
  }

  /** Counts the slots of {@code record} for its new owner before it is committed. */
  void countOwnerChange(PartitionRecord record) {
    ownedSlotCounts.merge(record.ownerId(), record.range().getSlotCount(), Integer::sum);
  }

  @Nullable ColdStorage getColdStorage() {
    return coldStorage;
  }

  /** Returns the settings of each earlier location, which may hold uploads that were abandoned. */
  List<ColdStorage> listFormerColdStorage() {
    return formerColdStorage;
  }

  /** Returns the last committed origin of each term. */
  List<UploadOrigin> listOrigins() {
    return List.copyOf(originsByTerm.values());
  }

  /** Returns the last committed origin of this term, or null. */
  @Nullable UploadOrigin findCurrentOrigin() {
    return writtenOrigin == null ? null : originsByTerm.get(writtenOrigin.termId());
  }

  /** Completes when a caller that found a partition being written should check again. */
  CompletableFuture<?> waitForWrites() {
    return term.getLoop().createDelay(WRITE_WAIT_MILLIS);
  }

  private void putPartition(PartitionState partition) {
    PartitionState replaced =
        partitionsByStartSlot.put(partition.record.range().startSlot(), partition);
    if (replaced != null) {
      replaced.record.listNodeIds().forEach(nodeId -> getAssigned(nodeId).remove(replaced));
    }
    for (String nodeId : partition.record.listNodeIds()) {
      getAssigned(nodeId).add(partition);
      getAssigned(nodeId).sort(Comparator.comparingInt(other -> other.record.range().startSlot()));
    }
  }

  /** Returns the partitions of which {@code nodeId} keeps a copy, in slot order. */
  List<PartitionState> getAssigned(String nodeId) {
    return partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>());
  }

  /** Commits {@code settings} together with the successors of all partitions. */
  CompletableFuture<?> writeColdStorage(ColdStorage settings, List<PartitionRecord> records) {
    List<ColdStorage> former =
        Stream.concat(formerColdStorage.stream(), Stream.ofNullable(coldStorage))
            .filter(earlier -> !earlier.location().equals(settings.location()))
            .toList();
    Map<String, byte[]> values = new TreeMap<>(JoinMetadata.encodeColdStorage(settings));
    values.putAll(JoinMetadata.encodeFormerColdStorage(former));
    return writeRecords(
        records,
        values,
        () -> {
          coldStorage = settings;
          formerColdStorage = former;
        });
  }

  /** Commits {@code records}, which lack the predictions that were lost in {@code ranges}. */
  CompletableFuture<?> writeLoss(List<PartitionRecord> records, List<LostRange> ranges) {
    if (term.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return writeRecords(records);
    }
    List<LostRange> written = Stream.concat(lostRanges.stream(), ranges.stream()).toList();
    lostRanges = written;
    return writeRecords(
        records,
        JoinMetadata.encodeLostRanges(written),
        () -> term.publish(StateKeys.LOST_RANGES, new LostRange.History(written)));
  }

  /** Commits the successors, or the parts, of partitions that are not being written. */
  CompletableFuture<?> writeRecords(List<PartitionRecord> records) {
    return writeRecords(records, Map.of(), () -> {});
  }

  /** Also commits {@code otherValues}. {@code onCommitted} runs before the records take effect. */
  private CompletableFuture<?> writeRecords(
      List<PartitionRecord> records, Map<String, byte[]> otherValues, Runnable onCommitted) {
    records.forEach(record -> findPartition(record).writing = true);
    Map<String, byte[]> values = JoinMetadata.encodeRecords(records);
    values.putAll(otherValues);
    return writeValues(values)
        .thenRun(
            () -> {
              onCommitted.run();
              boolean routesChanged =
                  records.stream()
                      .anyMatch(record -> record.epoch() != findPartition(record).record.epoch());
              List<PartitionState> successors =
                  records.stream()
                      .map(
                          record ->
                              findPartition(record)
                                  .createSuccessor(record, clock.getMonotonicMillis()))
                      .toList();
              successors.forEach(this::putPartition);
              if (routesChanged) {
                publishTable();
              }
              progress.update();
            });
  }

  /** Commits {@code values}, and with cold storage this term's next {@link UploadOrigin}. */
  private CompletableFuture<?> writeValues(Map<String, byte[]> values) {
    if (coldStorage == null && JoinMetadata.findColdStorage(values) == null) {
      return term.write(values, Set.of());
    }
    UploadOrigin origin =
        writtenOrigin == null
            ? new UploadOrigin(term.getContext().createRandom().nextLong(), 0)
            : new UploadOrigin(writtenOrigin.termId(), writtenOrigin.sequence() + 1);
    writtenOrigin = origin;
    origin.addTo(values);
    return term.write(values, Set.of()).thenRun(() -> originsByTerm.put(origin.termId(), origin));
  }

  /** Returns the current partition that contains the range of {@code record}. */
  PartitionState findPartition(PartitionRecord record) {
    return partitionsByStartSlot.floorEntry(record.range().startSlot()).getValue();
  }

  void publishTable() {
    List<PartitionTable.Route> routes =
        partitionsByStartSlot.values().stream()
            .map(
                partition ->
                    new PartitionTable.Route(
                        partition.record.range(),
                        partition.record.ownerId(),
                        partition.record.epoch()))
            .toList();
    ownedSlotCounts.clear();
    routes.forEach(
        route ->
            ownedSlotCounts.merge(route.ownerId(), route.range().getSlotCount(), Integer::sum));
    term.publish(PartitionTable.STATE_KEY, new PartitionTable(routes));
  }
}
