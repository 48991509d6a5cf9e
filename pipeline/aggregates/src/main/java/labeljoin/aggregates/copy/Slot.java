package labeljoin.aggregates.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;

/**
 * The keys whose {@link SeriesKey#getPosition position} is in {@code [fromPosition, toPosition)}.
 *
 * @param nodeIds the scorers that have a copy, one of each zone
 */
public record Slot(int index, long fromPosition, long toPosition, List<String> nodeIds) {
  /** Divides the positions evenly among each zone's initial scorers. */
  public static List<Slot> listSlots(ClusterSpec cluster) {
    TreeMap<String, List<String>> scorersByZone = new TreeMap<>();
    for (NodeSpec scorer : cluster.getInitialNodes(Role.SCORER)) {
      scorersByZone.computeIfAbsent(scorer.zone(), _ -> new ArrayList<>()).add(scorer.id());
    }
    TreeSet<Long> ends = new TreeSet<>();
    for (List<String> scorers : scorersByZone.values()) {
      scorers.sort(null);
      for (int count = 1; count <= scorers.size(); count++) {
        ends.add(Math.ceilDiv(SeriesKey.POSITION_COUNT * count, scorers.size()));
      }
    }
    List<Slot> slots = new ArrayList<>();
    for (long end : ends) {
      long start = slots.isEmpty() ? 0 : slots.getLast().toPosition;
      List<String> nodeIds =
          scorersByZone.values().stream()
              .map(
                  scorers -> scorers.get((int) (start * scorers.size() / SeriesKey.POSITION_COUNT)))
              .toList();
      slots.add(new Slot(slots.size(), start, end, nodeIds));
    }
    return List.copyOf(slots);
  }
}
