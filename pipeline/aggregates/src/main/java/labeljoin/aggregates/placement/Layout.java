package labeljoin.aggregates.placement;

import java.util.List;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.SeriesKey;

/**
 * The slots of a set of aggregates.
 *
 * @param scorersByZone each zone's scorers, in the order in which they divide the positions
 * @param slots cover all positions in ascending order, unless there are no declarations
 */
public record Layout(
    List<Declaration> declarations, List<List<String>> scorersByZone, List<Slot> slots) {
  /** Returns the index of the slot that has a {@link SeriesKey#getPosition position}. */
  public int findSlotIndex(long position) {
    int low = 0;
    for (int high = slots.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (position < slots.get(middle).toPosition()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  public List<Slot> listSlots(String nodeId) {
    return slots.stream().filter(slot -> slot.nodeIds().contains(nodeId)).toList();
  }
}
