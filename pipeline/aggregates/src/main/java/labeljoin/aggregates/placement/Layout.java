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
  public Slot findSlot(SeriesKey key) {
    int low = 0;
    for (int high = slots.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (key.getPosition() < slots.get(middle).toPosition()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return slots.get(low);
  }

  public List<Slot> listSlots(String nodeId) {
    return slots.stream().filter(slot -> slot.nodeIds().contains(nodeId)).toList();
  }
}
