package labeljoin.join.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.join.coordinator.PartitionPlanner.Node;
import labeljoin.join.coordinator.PartitionPlanner.State;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.store.HashRange;
import org.junit.jupiter.api.Test;

class PartitionPlannerTest {
  @Test
  void initialPartitionsAreBalancedAndStable() {
    for (int nodeCount : new int[] {3, 4, 5, 7, 12, 50, 148}) {
      List<PartitionRecord> records = PartitionPlanner.createPartitions(createNodes(nodeCount));
      assertBalanced(records, createNodes(nodeCount));
      assertThat(planUntilStable(records, createNodes(nodeCount))).hasSameSizeAs(records);
    }
  }

  @Test
  void growsFromThreeJoinersOneAtATime() {
    List<PartitionRecord> records = PartitionPlanner.createPartitions(createNodes(3));
    for (int nodeCount = 4; nodeCount <= 150; nodeCount++) {
      records = planUntilStable(records, createNodes(nodeCount));
      assertBalanced(records, createNodes(nodeCount));
      assertThat(records.size()).isLessThanOrEqualTo(6 * nodeCount);
    }
  }

  @Test
  void growsFromThreeJoinersAtOnce() {
    List<PartitionRecord> records =
        planUntilStable(PartitionPlanner.createPartitions(createNodes(3)), createNodes(150));
    assertBalanced(records, createNodes(150));
    assertThat(records.size()).isLessThanOrEqualTo(4 * 150);
  }

  @Test
  void replacesAnIneligibleJoinerWithinItsZone() {
    List<Node> nodes = new ArrayList<>(createNodes(9));
    List<PartitionRecord> records = PartitionPlanner.createPartitions(nodes);
    nodes.set(0, new Node("n0", "zone-0", State.INELIGIBLE));
    assertThat(planWithAmpleSpace(records, nodes))
        .anyMatch(record -> record.formerReplicaIds().contains("n0"));
    assertBalanced(planUntilStable(records, nodes), nodes.subList(1, 9));
  }

  @Test
  void keepsAnIneligibleJoinerThatHasNoReplacement() {
    List<Node> nodes = new ArrayList<>(createNodes(3));
    List<PartitionRecord> records = PartitionPlanner.createPartitions(nodes);
    nodes.set(0, new Node("n0", "zone-0", State.INELIGIBLE));
    assertThat(planUntilStable(records, nodes))
        .allMatch(
            record ->
                record.replicaIds().contains("n0") && !record.preferredOwnerId().equals("n0"));
  }

  @Test
  void joinersThatReturnLateGetBackTheReplicasThatAreStillBeingCopied() {
    List<PartitionRecord> initial = PartitionPlanner.createPartitions(createNodes(48));
    List<Node> nodes = new ArrayList<>(createNodes(48));
    for (int index = 3; index < nodes.size(); index += 3) {
      nodes.set(index, new Node("n" + index, "zone-0", State.INELIGIBLE));
    }
    List<PartitionRecord> records = planWithAmpleSpace(initial, nodes);
    assertThat(records).allMatch(record -> record.replicaIds().contains("n0"));

    // No copy completes meanwhile.
    records = planWithAmpleSpace(records, createNodes(48));
    records = planWithAmpleSpace(records, createNodes(48));
    assertThat(records)
        .filteredOn(record -> record.replicaIds().contains("n0"))
        .hasSizeLessThan(2 * initial.size() / 16);
    assertThat(records)
        .filteredOn(record -> Integer.parseInt(record.preferredOwnerId().substring(1)) % 3 == 0)
        .hasSizeGreaterThan(initial.size() / 4);
    records = records.stream().map(record -> record.withFormerReplicas(List.of())).toList();
    assertBalanced(planUntilStable(records, createNodes(48)), createNodes(48));
  }

  @Test
  void dropsARemovedZone() {
    List<PartitionRecord> records = PartitionPlanner.createPartitions(createNodes(3));
    assertThat(planWithAmpleSpace(records, createNodes(2)))
        .allMatch(
            record ->
                record.replicaIds().equals(List.of("n0", "n1"))
                    && record.formerReplicaIds().isEmpty());
  }

  @Test
  void addedJoinersRelieveFullOnes() {
    Map<String, Long> capacities =
        Map.of("n0", 300L, "n1", 300L, "n2", 300L, "n3", 5000L, "n4", 5000L, "n5", 5000L);
    List<PartitionRecord> records = planWithinCapacities(createPartitionsOf100Bytes(3), capacities);
    capacities.forEach(
        (id, capacity) ->
            assertThat(sumBytes(records, id)).as(id).isBetween(1L, capacity * 10 / 11));
  }

  @Test
  void aJoinerGetsNoMoreThanItsDiskHolds() {
    Map<String, Long> capacities =
        Map.of("n0", 5000L, "n1", 5000L, "n2", 5000L, "n3", 250L, "n4", 0L);
    List<PartitionRecord> records = planWithinCapacities(createPartitionsOf100Bytes(3), capacities);
    assertThat(sumBytes(records, "n3")).isBetween(1L, 208L);
    assertThat(sumBytes(records, "n4")).isZero();
  }

  @Test
  void planningEndsWithAnyCapacities() {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      Map<String, Long> capacities = new HashMap<>();
      createNodes(random.nextInt(3, 13))
          .forEach(node -> capacities.put(node.id(), random.nextLong(2000)));
      assertThat(planWithinCapacities(createPartitionsOf100Bytes(3), capacities))
          .hasSizeLessThanOrEqualTo(8 * capacities.size());
    }
  }

  @Test
  void aJoinerWhoseSpaceIsUnknownGetsNoCopy() {
    List<PartitionRecord> records =
        PartitionPlanner.plan(
            createPartitionsOf100Bytes(3),
            createNodes(4),
            Map.of("n0", -1L, "n1", 5000L, "n2", 5000L));
    assertThat(sumBytes(records, "n3")).isZero();
  }

  private static List<PartitionRecord> planWithAmpleSpace(
      List<PartitionRecord> records, List<Node> nodes) {
    return PartitionPlanner.plan(
        records, nodes, nodes.stream().collect(Collectors.toMap(Node::id, _ -> 1L << 40)));
  }

  private static List<PartitionRecord> createPartitionsOf100Bytes(int nodeCount) {
    return PartitionPlanner.createPartitions(createNodes(nodeCount)).stream()
        .map(record -> record.withCheckpoint(new CheckpointPointer(1, 1, null, 100, 0)))
        .toList();
  }

  /** Like {@link #planUntilStable}, with disks of {@code capacities} bytes by node id. */
  private static List<PartitionRecord> planWithinCapacities(
      List<PartitionRecord> initial, Map<String, Long> capacities) {
    List<PartitionRecord> records = initial;
    for (int step = 0; step < 200; step++) {
      Map<String, Long> spareBytes = new HashMap<>();
      for (String nodeId : capacities.keySet()) {
        spareBytes.put(nodeId, capacities.get(nodeId) - sumBytes(records, nodeId));
      }
      List<PartitionRecord> planned =
          PartitionPlanner.plan(records, createNodes(capacities.size()), spareBytes);
      if (planned.equals(records)) {
        return records;
      }
      records = planned.stream().map(record -> record.withFormerReplicas(List.of())).toList();
    }
    throw new AssertionError("planning for the capacities " + capacities + " does not end");
  }

  private static long sumBytes(List<PartitionRecord> records, String nodeId) {
    return records.stream()
        .filter(record -> record.replicaIds().contains(nodeId))
        .mapToLong(record -> record.checkpoint().byteCount())
        .sum();
  }

  private static List<Node> createNodes(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Node("n" + index, "zone-" + index % 3, State.ELIGIBLE))
        .toList();
  }

  /** Plans repeatedly, and completes each plan's copies at once. */
  private static List<PartitionRecord> planUntilStable(
      List<PartitionRecord> initial, List<Node> nodes) {
    List<PartitionRecord> records = initial;
    for (int step = 0; step < 200; step++) {
      List<PartitionRecord> planned = planWithAmpleSpace(records, nodes);
      if (planned.equals(records)) {
        return records;
      }
      records = planned.stream().map(record -> record.withFormerReplicas(List.of())).toList();
    }
    throw new AssertionError("planning for " + nodes.size() + " joiners does not end");
  }

  private static void assertBalanced(List<PartitionRecord> records, List<Node> nodes) {
    Map<String, String> zones = nodes.stream().collect(Collectors.toMap(Node::id, Node::zone));
    Map<String, Integer> loads = new HashMap<>();
    int nextSlot = 0;
    for (PartitionRecord record : records) {
      assertThat(record.range().startSlot()).isEqualTo(nextSlot);
      nextSlot = record.range().endSlot();
      assertThat(record.replicaIds()).contains(record.preferredOwnerId());
      assertThat(record.replicaIds().stream().map(zones::get))
          .containsExactlyInAnyOrder("zone-0", "zone-1", "zone-2");
      loads.merge(record.preferredOwnerId(), record.range().getSlotCount(), Integer::sum);
    }
    assertThat(nextSlot).isEqualTo(HashRange.SLOT_COUNT);
    List<Integer> sorted = loads.values().stream().sorted().toList();
    assertThat(sorted).hasSameSizeAs(nodes);
    assertThat((double) sorted.getLast())
        .isLessThanOrEqualTo(1.3 * sorted.get((sorted.size() - 1) / 2));
  }
}
