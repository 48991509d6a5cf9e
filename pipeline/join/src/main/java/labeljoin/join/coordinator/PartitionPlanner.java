package labeljoin.join.coordinator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.store.HashRange;

/**
 * Decides where partitions should be: their replicas, their preferred owners, and when they split.
 * It is a pure function of the records and the joiners; the {@link JoinCoordinator} moves owners
 * once the files have followed.
 *
 * <p>A joiner's load is the number of hash slots that it serves. A partition moves only if that
 * lowers the sum of the squared loads, so planning ends. One splits only if no move helps, since
 * few large partitions are cheaper than many small ones. Disk space comes before load: see {@link
 * SpacePlan}.
 */
final class PartitionPlanner {
  private static final int REPLICA_COUNT = 3;
  private static final double MAX_LOAD_RATIO = 1.25;
  private static final double MIN_LOAD_RATIO = 0.55;
  private static final int MAX_SMALL_CLUSTER_JOINER_COUNT = 6;

  /** Keeps one plan's records within one metadata commit. */
  private static final int MAX_CHANGE_COUNT = 128;

  /** What a joiner may be given. */
  enum State {
    ELIGIBLE,

    /**
     * Down for long, with a zone that is down or returning. It keeps its share, and gets no more.
     */
    RETAINED,

    /** Draining, or down for long. Its share goes to others. */
    INELIGIBLE
  }

  /** A joiner. */
  record Node(String id, String zone, State state) {
    boolean isEligible() {
      return state == State.ELIGIBLE;
    }
  }

  private final List<PartitionRecord> records;
  private final Map<String, Node> nodesById = new LinkedHashMap<>();
  private final List<Node> eligibleNodes;
  private final SpacePlan space;
  private int changeCount;

  private PartitionPlanner(
      List<PartitionRecord> records, List<Node> nodes, Map<String, Long> spareBytes) {
    space = new SpacePlan(records, spareBytes);
    this.records = new ArrayList<>(records);
    nodes.forEach(node -> nodesById.put(node.id(), node));
    eligibleNodes = nodes.stream().filter(Node::isEligible).toList();
  }

  /**
   * Returns equal partitions: four per joiner in a small cluster, where they supply the threads,
   * and otherwise two.
   */
  static List<PartitionRecord> createPartitions(List<Node> nodes) {
    int count = nodes.size() * (nodes.size() <= MAX_SMALL_CLUSTER_JOINER_COUNT ? 4 : 2);
    PartitionPlanner planner = new PartitionPlanner(List.of(), nodes, Map.of());
    for (int index = 0; index < count; index++) {
      HashRange range =
          new HashRange(
              (int) ((long) index * HashRange.SLOT_COUNT / count),
              (int) ((index + 1L) * HashRange.SLOT_COUNT / count));
      String ownerId = nodes.get(index % nodes.size()).id();
      planner.records.add(
          new PartitionRecord(
              range, ownerId, 1, ownerId, List.of(ownerId), List.of(), CheckpointPointer.INITIAL));
    }
    planner.repairReplicas(count);
    return planner.records;
  }

  /** Returns the records after a bounded number of changes, sorted by range. */
  static List<PartitionRecord> plan(
      List<PartitionRecord> records, List<Node> nodes, Map<String, Long> spareBytes) {
    PartitionPlanner planner = new PartitionPlanner(records, nodes, spareBytes);
    if (!planner.eligibleNodes.isEmpty()) {
      planner.repairReplicas(MAX_CHANGE_COUNT);
      while (planner.changeCount < MAX_CHANGE_COUNT && planner.improveBalance()) {
        planner.changeCount++;
      }
    }
    return planner.records;
  }

  /** Makes one change, and prefers those that need no further copy. */
  private boolean improveBalance() {
    return restoreFormerReplica()
        || moveOwnerToReplica()
        || (canStartCopy() && (relieveFullJoiner() || balanceOwners() || balanceReplicas()));
  }

  /** Moves a replica from a nearly full joiner to the one of its zone with the most space. */
  private boolean relieveFullJoiner() {
    for (PartitionRecord record : records) {
      for (String sourceId : record.replicaIds()) {
        if (!space.isNearlyFull(sourceId)) {
          continue;
        }
        Optional<String> targetId =
            eligibleNodes.stream()
                .filter(node -> node.zone().equals(getZone(sourceId)))
                .map(Node::id)
                .filter(id -> canReceive(id, record))
                .max(Comparator.comparingLong(space::getSpareBytes));
        if (targetId.isPresent()) {
          PartitionRecord moved = addReplica(record, targetId.get());
          replaceRecord(
              record,
              List.of(
                  record.preferredOwnerId().equals(sourceId)
                      ? moved.withPreferredOwner(targetId.get())
                      : moved));
          return true;
        }
      }
    }
    return false;
  }

  private boolean canReceive(String nodeId, PartitionRecord record) {
    return space.canReceive(nodeId, record.checkpoint().byteCount());
  }

  /**
   * Returns the imbalance that copies can correct: the idlest joiner is one with space for any
   * partition.
   */
  private Imbalance findCopyImbalance(Map<String, Integer> loads) {
    long maxBytes =
        records.stream().mapToLong(record -> record.checkpoint().byteCount()).max().orElse(0);
    int receiverLoad =
        loads.entrySet().stream()
            .filter(entry -> space.canReceive(entry.getKey(), maxBytes))
            .mapToInt(Map.Entry::getValue)
            .min()
            .orElse(Integer.MAX_VALUE);
    Map<String, Integer> candidateLoads = new LinkedHashMap<>(loads);
    candidateLoads
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue() <= receiverLoad && !space.canReceive(entry.getKey(), maxBytes));
    return candidateLoads.isEmpty() ? Imbalance.NONE : Imbalance.of(candidateLoads);
  }

  /** Cancels an unfinished replacement of a joiner that has returned, if that narrows the gap. */
  private boolean restoreFormerReplica() {
    List<PartitionRecord> moving =
        records.stream()
            .filter(record -> record.formerReplicaIds().stream().anyMatch(this::isEligible))
            .toList();
    Map<String, Integer> loads =
        moving.isEmpty() ? Map.of() : computeLoads(PartitionRecord::replicaIds);
    for (PartitionRecord record : moving) {
      for (String formerId : record.formerReplicaIds()) {
        for (String replicaId : record.replicaIds()) {
          if (getZone(replicaId).equals(getZone(formerId))
              && !replicaId.equals(record.preferredOwnerId())
              && canReceive(formerId, record)
              && isNarrowing(record, computeGap(loads, replicaId, formerId))) {
            replaceRecord(record, List.of(addReplica(record, formerId)));
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Gives a partition to another of its replicas: the move that narrows the widest gap. */
  private boolean moveOwnerToReplica() {
    Map<String, Integer> loads = computeOwnerLoads();
    if (!Imbalance.of(loads).needsMove()) {
      return false;
    }
    PartitionRecord bestRecord = null;
    String bestOwnerId = "";
    int widestGap = 0;
    for (PartitionRecord record : records) {
      for (String replicaId : record.replicaIds()) {
        int gap = computeGap(loads, record.preferredOwnerId(), replicaId);
        if (gap > widestGap && isNarrowing(record, gap)) {
          bestRecord = record;
          bestOwnerId = replicaId;
          widestGap = gap;
        }
      }
    }
    if (bestRecord != null) {
      replaceRecord(bestRecord, List.of(bestRecord.withPreferredOwner(bestOwnerId)));
    }
    return bestRecord != null;
  }

  /** Returns the difference of two nodes' loads, or 0 unless both are eligible. */
  private static int computeGap(Map<String, Integer> loads, String sourceId, String targetId) {
    Integer sourceLoad = loads.get(sourceId);
    Integer targetLoad = loads.get(targetId);
    return sourceLoad == null || targetLoad == null ? 0 : sourceLoad - targetLoad;
  }

  /** Returns whether moving {@code record} narrows a gap by more than rounded ranges explain. */
  private static boolean isNarrowing(PartitionRecord record, int gap) {
    return record.range().getSlotCount() < gap * 0.9;
  }

  /** Limits the partitions that are being copied at once. */
  private boolean canStartCopy() {
    long movingCount =
        records.stream().filter(record -> !record.formerReplicaIds().isEmpty()).count();
    return movingCount < Math.max(4, eligibleNodes.size() / 2);
  }

  private void repairReplicas(int maxChangeCount) {
    Map<String, Integer> replicaLoads = computeLoads(PartitionRecord::replicaIds);
    Map<String, Integer> ownerLoads = computeOwnerLoads();
    for (int index = 0; index < records.size() && changeCount < maxChangeCount; index++) {
      PartitionRecord record = records.get(index);
      PartitionRecord repaired = record.withReplicas(chooseReplicas(record, replicaLoads, index));
      repaired =
          repaired.withFormerReplicas(
              repaired.formerReplicaIds().stream().filter(nodesById::containsKey).toList());
      if (!keepsShare(record.preferredOwnerId())
          || !repaired.replicaIds().contains(record.preferredOwnerId())) {
        String ownerId =
            repaired.replicaIds().stream()
                .filter(this::isEligible)
                .min(Comparator.comparing(ownerLoads::get))
                .orElse(record.preferredOwnerId());
        ownerLoads.computeIfPresent(ownerId, (_, load) -> load + record.range().getSlotCount());
        repaired = repaired.withPreferredOwner(ownerId);
      }
      changeCount += repaired.equals(record) ? 0 : 1;
      space.moveReplicas(record, repaired.replicaIds());
      records.set(index, repaired);
    }
  }

  /**
   * Keeps the eligible and retained replicas, adds nodes of other zones, and keeps an ineligible
   * one only for lack of those.
   */
  private List<String> chooseReplicas(
      PartitionRecord record, Map<String, Integer> loads, int partitionIndex) {
    if (record.replicaIds().size() == REPLICA_COUNT
        && record.replicaIds().stream().allMatch(this::keepsShare)) {
      return record.replicaIds();
    }
    List<String> chosen =
        new ArrayList<>(record.replicaIds().stream().filter(this::keepsShare).toList());
    // The rotation breaks ties differently for each partition, so a failed owner's load spreads
    // over several nodes.
    List<Node> candidates = new ArrayList<>(eligibleNodes);
    Collections.rotate(candidates, partitionIndex * 7);
    candidates.sort(
        Comparator.comparing((Node node) -> !canReceive(node.id(), record))
            .thenComparing(node -> loads.get(node.id())));
    for (Node node : candidates) {
      if (canAddReplica(chosen, node)) {
        chosen.add(node.id());
        loads.merge(node.id(), record.range().getSlotCount(), Integer::sum);
      }
    }
    for (String nodeId : record.replicaIds()) {
      Node node = nodesById.get(nodeId);
      if (node != null && canAddReplica(chosen, node)) {
        chosen.add(nodeId);
      }
    }
    Collections.sort(chosen);
    return chosen;
  }

  private boolean canAddReplica(List<String> replicaIds, Node node) {
    return replicaIds.size() < REPLICA_COUNT
        && replicaIds.stream().noneMatch(id -> getZone(id).equals(node.zone()));
  }

  private boolean balanceOwners() {
    Imbalance imbalance = findCopyImbalance(computeOwnerLoads());
    if (!imbalance.needsMove()) {
      return false;
    }
    List<PartitionRecord> owned =
        records.stream()
            .filter(record -> record.preferredOwnerId().equals(imbalance.busiestId()))
            .toList();
    Optional<PartitionRecord> movable = imbalance.choosePartition(owned);
    if (movable.isPresent()) {
      replaceRecord(
          movable.get(),
          List.of(
              addReplica(movable.get(), imbalance.idlestId())
                  .withPreferredOwner(imbalance.idlestId())));
      return true;
    }
    Optional<PartitionRecord> largest =
        owned.stream()
            .filter(record -> record.range().getSlotCount() > 1)
            .max(Comparator.comparingInt(record -> record.range().getSlotCount()));
    largest.ifPresent(record -> replaceRecord(record, record.split()));
    return largest.isPresent();
  }

  private boolean balanceReplicas() {
    Map<String, Map<String, Integer>> loadsByZone = new TreeMap<>();
    computeLoads(PartitionRecord::replicaIds)
        .forEach(
            (id, load) ->
                loadsByZone.computeIfAbsent(getZone(id), _ -> new LinkedHashMap<>()).put(id, load));
    for (Map<String, Integer> loads : loadsByZone.values()) {
      Imbalance imbalance = findCopyImbalance(loads);
      Optional<PartitionRecord> movable =
          imbalance.choosePartition(
              records.stream()
                  .filter(
                      record ->
                          record.replicaIds().contains(imbalance.busiestId())
                              && !record.preferredOwnerId().equals(imbalance.busiestId()))
                  .toList());
      if (imbalance.needsMove() && movable.isPresent()) {
        replaceRecord(movable.get(), List.of(addReplica(movable.get(), imbalance.idlestId())));
        return true;
      }
    }
    return false;
  }

  /**
   * Makes {@code nodeId} a replica, in place of the one in its zone or else of the preferred owner.
   */
  private PartitionRecord addReplica(PartitionRecord record, String nodeId) {
    List<String> replicaIds = new ArrayList<>(record.replicaIds());
    replicaIds.removeIf(id -> getZone(id).equals(getZone(nodeId)));
    if (replicaIds.size() == REPLICA_COUNT) {
      replicaIds.remove(record.preferredOwnerId());
    }
    replicaIds.add(nodeId);
    Collections.sort(replicaIds);
    return record.withReplicas(replicaIds);
  }

  private void replaceRecord(PartitionRecord record, List<PartitionRecord> replacements) {
    space.moveReplicas(record, replacements.getFirst().replicaIds());
    int index = records.indexOf(record);
    records.remove(index);
    records.addAll(index, replacements);
  }

  private Map<String, Integer> computeOwnerLoads() {
    return computeLoads(record -> List.of(record.preferredOwnerId()));
  }

  private Map<String, Integer> computeLoads(Function<PartitionRecord, List<String>> listNodes) {
    Map<String, Integer> loads = new LinkedHashMap<>();
    eligibleNodes.forEach(node -> loads.put(node.id(), 0));
    for (PartitionRecord record : records) {
      listNodes
          .apply(record)
          .forEach(
              id -> loads.computeIfPresent(id, (_, load) -> load + record.range().getSlotCount()));
    }
    return loads;
  }

  private boolean isEligible(String nodeId) {
    Node node = nodesById.get(nodeId);
    return node != null && node.isEligible();
  }

  private boolean keepsShare(String nodeId) {
    Node node = nodesById.get(nodeId);
    return node != null && node.state() != State.INELIGIBLE;
  }

  private String getZone(String nodeId) {
    return Objects.requireNonNull(nodesById.get(nodeId)).zone();
  }

  private record Imbalance(String busiestId, String idlestId, int gap, boolean needsMove) {
    static final Imbalance NONE = new Imbalance("", "", 0, false);

    static Imbalance of(Map<String, Integer> loads) {
      List<Map.Entry<String, Integer>> sorted =
          loads.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
      double mean = sorted.stream().mapToInt(Map.Entry::getValue).average().orElseThrow();
      int median = sorted.get((sorted.size() - 1) / 2).getValue();
      int highest = sorted.getLast().getValue();
      int lowest = sorted.getFirst().getValue();
      return new Imbalance(
          sorted.getLast().getKey(),
          sorted.getFirst().getKey(),
          highest - lowest,
          highest > MAX_LOAD_RATIO * Math.min(mean, median) || lowest < MIN_LOAD_RATIO * mean);
    }

    /** Returns the partition whose move narrows the gap most. */
    Optional<PartitionRecord> choosePartition(List<PartitionRecord> candidates) {
      return candidates.stream()
          .filter(record -> isNarrowing(record, gap))
          .min(
              Comparator.comparingInt(
                      (PartitionRecord record) ->
                          Math.abs(gap - 2 * record.range().getSlotCount()) / 4)
                  .thenComparing(record -> !record.replicaIds().contains(idlestId)));
    }
  }
}
