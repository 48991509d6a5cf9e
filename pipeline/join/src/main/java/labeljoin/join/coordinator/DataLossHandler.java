package labeljoin.join.coordinator;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.join.LostRange;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;

/**
 * Carries out {@code declare-data-lost}: it empties each partition that no responsive joiner holds,
 * and drops the objects that the bucket has lost. Used on the term's loop.
 */
final class DataLossHandler {
  private static final long LOST_OBJECTS_TIMEOUT_MILLIS = 3000;

  /** Bounds one commit. */
  private static final int MAX_LOST_KEY_COUNT = 2048;

  private final ControllerTerm term;
  private final PartitionLedger ledger;
  private final JoinerTracker joiners;

  /** The owners' {@link ColdStorageProtocol.LostObjects#rangesByKey}. */
  private final Map<String, LostRange> rangesByKey = new TreeMap<>();

  DataLossHandler(ControllerTerm term, PartitionLedger ledger, JoinerTracker joiners) {
    this.term = term;
    this.ledger = ledger;
    this.joiners = joiners;
  }

  /** Returns a description of each loss. */
  CompletableFuture<List<String>> declareDataLost() {
    if (!joiners.hasReportTimeoutElapsed()) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable(
              "the controller has just started and does not yet know which joiners hold checkpoints"));
    }
    if (ledger.getPartitions().stream()
        .anyMatch(partition -> partition.writing && isLost(partition))) {
      return ledger.waitForWrites().thenCompose(_ -> declareDataLost());
    }
    Optional<String> unreportedId =
        ledger.getPartitions().stream()
            .filter(this::isLost)
            .flatMap(partition -> partition.record.listNodeIds().stream())
            .filter(joiners::isUpWithoutReport)
            .findFirst();
    if (unreportedId.isPresent()) {
      return CompletableFuture.failedFuture(
          ServiceException.unavailable(
              "joiner "
                  + unreportedId.get()
                  + " is up but has not reported its checkpoints; try again, or stop that node"));
    }
    List<String> losses = new ArrayList<>();
    List<PartitionRecord> emptied = new ArrayList<>();
    for (PartitionState partition : ledger.getPartitions()) {
      CheckpointPointer checkpoint = partition.record.checkpoint();
      if (isLost(partition)) {
        losses.add(partition.formatName() + " up to cut " + checkpoint.cut());
        emptied.add(
            partition
                .record
                .withOwner(partition.record.ownerId())
                .withCheckpoint(
                    CheckpointPointer.createEmpty(checkpoint.cut(), checkpoint.cutHash())));
      }
    }
    CompletableFuture<?> written =
        emptied.isEmpty()
            ? CompletableFuture.allOf()
            : ledger.writeLoss(
                emptied, emptied.stream().map(DataLossHandler::createWholeRange).toList());
    return written
        .thenCompose(_ -> findLostObjects())
        .thenCompose(lostKeys -> dropLostObjects(lostKeys, losses));
  }

  /**
   * An owner that does not answer contributes nothing, so only what is known to be absent is given
   * up.
   */
  private CompletableFuture<Set<String>> findLostObjects() {
    Set<String> lostKeys = new TreeSet<>();
    return CompletableFuture.allOf(
            ledger.getPartitions().stream()
                .map(partition -> partition.record.ownerId())
                .distinct()
                .filter(joiners::isResponsive)
                .map(
                    ownerId ->
                        term.getContext()
                            .getNetwork()
                            .call(
                                ownerId,
                                ColdStorageProtocol.FIND_LOST_OBJECTS,
                                Endpoint.Empty.INSTANCE,
                                LOST_OBJECTS_TIMEOUT_MILLIS,
                                term.getLoop())
                            .thenAccept(
                                reply -> {
                                  reply.keysByStartSlot().values().forEach(lostKeys::addAll);
                                  rangesByKey.putAll(reply.rangesByKey());
                                })
                            .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> lostKeys, term.getLoop());
  }

  /**
   * Commits the keys with a new epoch, so that every replay from the checkpoint lacks the same
   * rows.
   */
  private CompletableFuture<List<String>> dropLostObjects(
      Set<String> lostKeys, List<String> losses) {
    Map<Integer, List<String>> keysByStartSlot = new TreeMap<>();
    boolean isWriting = false;
    for (String key : lostKeys) {
      // The halves of a split share their parent's objects.
      HashRange range = Objects.requireNonNull(ColdFileId.parseKey(key)).range();
      for (PartitionState partition : ledger.getPartitionsIn(range)) {
        isWriting |= partition.writing;
        int startSlot = partition.record.range().startSlot();
        keysByStartSlot.computeIfAbsent(startSlot, _ -> new ArrayList<>()).add(key);
      }
    }
    if (isWriting) {
      return ledger.waitForWrites().thenCompose(_ -> dropLostObjects(lostKeys, losses));
    }
    List<PartitionRecord> records = new ArrayList<>();
    Set<LostRange> ranges = new LinkedHashSet<>();
    for (PartitionState partition : ledger.getPartitions()) {
      PartitionRecord record = partition.record;
      List<String> keys =
          keysByStartSlot.getOrDefault(record.range().startSlot(), List.of()).stream()
              .filter(key -> !record.checkpoint().listLostKeys().contains(key))
              .toList();
      if (!keys.isEmpty() && losses.size() < MAX_LOST_KEY_COUNT) {
        keys.forEach(
            key ->
                losses.add(
                    "the predictions of " + partition.formatName() + " in the cold object " + key));
        keys.forEach(key -> ranges.add(rangesByKey.getOrDefault(key, createWholeRange(record))));
        records.add(
            record
                .withOwner(record.ownerId())
                .withCheckpoint(record.checkpoint().addLostKeys(keys)));
      }
    }
    return records.isEmpty()
        ? CompletableFuture.completedFuture(losses)
        : ledger.writeLoss(records, List.copyOf(ranges)).thenApply(_ -> losses);
  }

  private static LostRange createWholeRange(PartitionRecord record) {
    return record.range().toLostRange(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** A responsive joiner that is still checking its disk may turn out to hold the checkpoint. */
  private boolean isLost(PartitionState partition) {
    return partition.record.checkpoint().catalog() != null
        && JoinHealth.isUnreachable(partition, joiners)
        && partition.record.listNodeIds().stream()
            .filter(joiners::isResponsive)
            .allMatch(partition.committed.lackingIds::contains);
  }
}
