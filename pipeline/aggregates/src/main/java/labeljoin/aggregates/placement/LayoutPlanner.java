package labeljoin.aggregates.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;

/**
 * Computes the layout that a cluster should have. Each zone's scorers divide the positions evenly,
 * and a slot ends wherever one of their ranges does. So there are no more slots than scorers.
 */
public final class LayoutPlanner {
  private LayoutPlanner() {}

  static Layout planInitialLayout(ClusterSpec cluster) {
    List<Member> scorers =
        cluster.getInitialNodes(Role.SCORER).stream()
            .map(node -> new Member(node, true, false, 0))
            .toList();
    List<String> zones = listZones(cluster);
    Layout empty = new Layout(List.of(), Collections.nCopies(zones.size(), List.of()), List.of());
    return planLayout(
        new Placement(-1, empty, 0, null, false),
        zones,
        Declaration.listDeclarations(cluster.config().initialSchema()),
        scorers,
        Set.of(),
        Set.of());
  }

  /** Returns them in the order of a slot's copies. */
  public static List<String> listZones(ClusterSpec cluster) {
    return cluster.getInitialNodes(Role.SCORER).stream()
        .map(NodeSpec::zone)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the layout for the epoch after {@code current}, with its slots where they still fit.
   *
   * @param absentIds scorers whose slots go to others of their zone. They keep their place in the
   *     order, so that no other slot changes
   * @param outdatedSlotIds slots that are replaced although they fit
   */
  static Layout planLayout(
      Placement current,
      List<String> zones,
      List<Declaration> declarations,
      List<Member> scorers,
      Set<String> absentIds,
      Set<Long> outdatedSlotIds) {
    List<List<String>> scorersByZone = new ArrayList<>();
    List<List<String>> substitutesByZone = new ArrayList<>();
    TreeSet<Long> ends = new TreeSet<>();
    for (String zone : zones) {
      List<Member> members =
          scorers.stream().filter(scorer -> scorer.spec().zone().equals(zone)).toList();
      List<String> order =
          orderScorers(
              current.serving().scorersByZone().get(scorersByZone.size()), selectIds(members));
      scorersByZone.add(order);
      substitutesByZone.add(
          selectIds(
              members.stream().filter(item -> !absentIds.contains(item.spec().id())).toList()));
      for (int count = 1; count <= order.size() && !declarations.isEmpty(); count++) {
        ends.add(Math.ceilDiv(SeriesKey.POSITION_COUNT * count, order.size()));
      }
    }
    // A replacement precedes its outdated slot, whose copies may not have reported this time.
    List<Slot> reusable =
        current.listLayouts().reversed().stream()
            .filter(layout -> layout.declarations().equals(declarations))
            .flatMap(layout -> layout.slots().stream())
            .filter(slot -> !outdatedSlotIds.contains(slot.id()))
            .toList();
    List<Slot> slots = new ArrayList<>();
    for (long end : ends) {
      long start = slots.isEmpty() ? 0 : slots.getLast().toPosition();
      List<String> nodeIds = new ArrayList<>();
      for (List<String> order : scorersByZone) {
        String nodeId = order.get((int) (start * order.size() / SeriesKey.POSITION_COUNT));
        List<String> substitutes = substitutesByZone.get(nodeIds.size());
        nodeIds.add(
            absentIds.contains(nodeId) && !substitutes.isEmpty()
                ? substitutes.get(slots.size() % substitutes.size())
                : nodeId);
      }
      Slot slot = new Slot(Slot.createId(current.epoch() + 1, slots.size()), start, end, nodeIds);
      slots.add(reusable.stream().filter(slot::hasSameCopies).findFirst().orElse(slot));
    }
    return new Layout(declarations, scorersByZone, slots);
  }

  /** Returns the sorted ids of those that are not draining, or of all if each one is. */
  private static List<String> selectIds(List<Member> members) {
    boolean areAllDraining = members.stream().allMatch(Member::draining);
    return members.stream()
        .filter(member -> areAllDraining || !member.draining())
        .map(member -> member.spec().id())
        .sorted()
        .toList();
  }

  /** A new scorer takes the place of one that has left, so that only that one's slots change. */
  private static List<String> orderScorers(List<String> previousOrder, List<String> nodeIds) {
    List<String> addedIds = new ArrayList<>(nodeIds);
    addedIds.removeAll(previousOrder);
    List<String> order = new ArrayList<>();
    for (String nodeId : previousOrder) {
      if (nodeIds.contains(nodeId)) {
        order.add(nodeId);
      } else if (!addedIds.isEmpty()) {
        order.add(addedIds.removeFirst());
      }
    }
    order.addAll(addedIds);
    return order.isEmpty() ? previousOrder : order;
  }
}
