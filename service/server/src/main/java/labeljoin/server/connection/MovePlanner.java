package labeljoin.server.connection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Plans the moves that spread the busy connections evenly over the first event loops. */
final class MovePlanner {
  /** A loop may exceed the mean by this share, so that random variation moves nothing. */
  private static final double TOLERANCE = 0.2;

  /** A connection, with its loop and its recent load. */
  record Placement<T>(T connection, int loopIndex, long weight) {}

  private MovePlanner() {}

  /** Returns the new placements of the connections that should move. */
  static <T> List<Placement<T>> planMoves(
      List<Placement<T>> placements, int loopCount, int activeCount) {
    long[] loads = new long[loopCount];
    long totalLoad = 0;
    for (Placement<T> placement : placements) {
      loads[placement.loopIndex] += placement.weight;
      totalLoad += placement.weight;
    }
    double meanLoad = (double) totalLoad / activeCount;
    boolean isUneven = false;
    for (int index = 0; index < activeCount; index++) {
      isUneven |= loads[index] > (1 + TOLERANCE) * meanLoad;
    }
    List<Placement<T>> moves = new ArrayList<>();
    Comparator<Placement<T>> byWeight = Comparator.comparingLong(Placement::weight);
    for (Placement<T> placement : placements.stream().sorted(byWeight.reversed()).toList()) {
      int source = placement.loopIndex;
      int target = findLightestLoop(loads, activeCount);
      boolean evensLoads =
          isUneven
              && loads[source] > meanLoad
              && loads[source] - loads[target] > (1 + TOLERANCE) * placement.weight;
      if (source >= activeCount || evensLoads) {
        loads[source] -= placement.weight;
        loads[target] += placement.weight;
        moves.add(new Placement<>(placement.connection, target, placement.weight));
      }
    }
    return moves;
  }

  private static int findLightestLoop(long[] loads, int activeCount) {
    int lightest = 0;
    for (int index = 1; index < activeCount; index++) {
      lightest = loads[index] < loads[lightest] ? index : lightest;
    }
    return lightest;
  }
}
