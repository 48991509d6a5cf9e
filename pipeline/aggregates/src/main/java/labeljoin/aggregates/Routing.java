package labeljoin.aggregates;

import java.util.List;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Placement;
import labeljoin.core.aggregate.Series;
import labeljoin.core.record.IdHasher;

/**
 * Where requests go in one epoch.
 *
 * @param targets the serving layout, and any other that stores requests
 */
record Routing(Placement placement, List<Target> targets) {
  record Target(Layout layout, List<Series> allSeries) {}

  static Routing create(Placement placement, IdHasher hasher) {
    return new Routing(
        placement,
        placement.listWrittenLayouts().stream()
            .map(layout -> new Target(layout, Series.listSeries(layout.declarations(), hasher)))
            .toList());
  }

  boolean hasSeries() {
    return !targets.getFirst().allSeries.isEmpty() || !targets.getLast().allSeries.isEmpty();
  }
}
