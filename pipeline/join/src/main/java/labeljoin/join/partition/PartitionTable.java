package labeljoin.join.partition;

import java.util.List;
import labeljoin.core.cluster.StateKey;
import labeljoin.join.store.HashRange;

/**
 * The owner of each hash range. The routes are sorted and cover all slots. Ranges split, and never
 * merge.
 */
public record PartitionTable(List<Route> routes) {
  public static final StateKey<PartitionTable> STATE_KEY =
      new StateKey<>("join-partitions", PartitionTable.class, false);

  /** A partition's owner; {@code epoch} rises with each change of owner. */
  public record Route(HashRange range, String ownerId, long epoch) {}

  /** Returns the index of the route that contains {@code slot}. */
  public int findRouteIndex(int slot) {
    int low = 0;
    int high = routes.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (routes.get(middle).range().endSlot() <= slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public Route findRoute(int slot) {
    return routes.get(findRouteIndex(slot));
  }

  public static String formatRange(HashRange range) {
    return range.startSlot() + "-" + range.endSlot();
  }
}
