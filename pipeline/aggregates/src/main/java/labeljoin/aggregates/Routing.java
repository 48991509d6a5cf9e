package labeljoin.aggregates;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import labeljoin.aggregates.index.AnswerMerger;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.aggregate.Series;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Schema;

/**
 * Where requests go in one epoch.
 *
 * @param targets the serving layout, and any other that stores requests
 * @param slots those of all targets, each once, starting with the serving ones
 * @param mergers for the series of the serving layout
 */
record Routing(
    Placement placement,
    List<Target> targets,
    List<Slot> slots,
    ThreadLocal<AnswerMerger> mergers) {
  /** {@code slotIndexes} gives the index in {@link #slots} of each slot of {@code layout}. */
  record Target(Layout layout, List<Series> allSeries, int[] slotIndexes) {
    int findSlotIndex(long position) {
      return slotIndexes[layout.findSlotIndex(position)];
    }
  }

  static Routing create(
      Placement placement, IdHasher hasher, ClusterState state, long dedupeWindowMillis) {
    List<Layout> layouts = placement.listWrittenLayouts();
    List<Slot> slots =
        layouts.stream().flatMap(layout -> layout.slots().stream()).distinct().toList();
    // A thread's merger must not reach the node, which reaches its ThreadLocal, or neither is
    // freed.
    WeakReference<ClusterState> weakState = new WeakReference<>(state);
    Supplier<List<Schema.Feature>> features =
        () -> Objects.requireNonNull(weakState.get()).getSchema().features();
    List<Target> targets = new ArrayList<>();
    for (Layout layout : layouts) {
      targets.add(
          new Target(
              layout,
              Series.listSeries(layout.declarations(), hasher, features),
              layout.slots().stream().mapToInt(slots::indexOf).toArray()));
    }
    return new Routing(
        placement,
        List.copyOf(targets),
        slots,
        ThreadLocal.withInitial(
            () -> new AnswerMerger(targets.getFirst().allSeries(), dedupeWindowMillis)));
  }

  boolean hasSeries() {
    return !slots.isEmpty();
  }

  /** Returns false if the slot's copies only store requests. */
  boolean isRead(int slotIndex) {
    return slotIndex < placement.serving().slots().size();
  }
}
