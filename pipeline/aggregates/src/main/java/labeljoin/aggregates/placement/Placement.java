package labeljoin.aggregates.placement;

import java.util.List;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.Role;
import org.jspecify.annotations.Nullable;

/**
 * Where the aggregates are. A copy answers only a batch of the newest epoch that its node knows.
 *
 * @param serving the layout that gives the values
 * @param minCut a copy of that layout answers only once it has applied this cut, which has the
 *     requests that only its predecessors stored
 * @param next the layout to which the slots move, or null. It may share slots with {@code serving}
 * @param writesNext whether a request has values only if two copies of {@code next} store it too
 */
public record Placement(
    long epoch, Layout serving, long minCut, @Nullable Layout next, boolean writesNext) {
  /** Absent until the first move. Read it through a {@link PlacementView}. */
  public static final StateKey<Placement> STATE_KEY =
      new StateKey<>("aggregate-placement", Placement.class, true).withReceiverRoles(Role.SCORER);

  static Placement createInitial(ClusterSpec cluster) {
    return new Placement(0, LayoutPlanner.planInitialLayout(cluster), 0, null, false);
  }

  public List<Layout> listLayouts() {
    return next == null ? List.of(serving) : List.of(serving, next);
  }

  /** Returns the layouts that store requests, starting with the serving one. */
  public List<Layout> listWrittenLayouts() {
    return writesNext ? listLayouts() : List.of(serving);
  }

  Layout getNewestLayout() {
    return next == null ? serving : next;
  }
}
