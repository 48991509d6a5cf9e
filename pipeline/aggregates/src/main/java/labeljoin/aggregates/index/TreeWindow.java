package labeljoin.aggregates.index;

import java.util.List;
import java.util.Objects;
import labeljoin.aggregates.index.RowPositions.Position;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import org.jspecify.annotations.Nullable;

/** Reads a request's windows from a tree. Only a distinct count uses a large key's tolerances. */
final class TreeWindow implements Query.Window {
  /** Callers whose event times differ by more than the slack need a view each. */
  private static final int MAX_VIEW_COUNT_PER_OUTPUT = 4;

  private final SeriesTree tree;
  private final Query query;
  private final long slackMillis;
  private final long minEventTime;

  /** The rows of the request's id, at whatever time its other attempts had. */
  private final List<Position> ownPositions;

  /** A distinct count may include rows up to {@code slackMillis} after the request. */
  TreeWindow(SeriesTree tree, Query query, long slackMillis, long minEventTime) {
    this.tree = tree;
    this.query = query;
    this.slackMillis = slackMillis;
    this.minEventTime = minEventTime;
    ownPositions = tree.listPositions(query.getId());
  }

  @Override
  public Totals computeTotals(long windowMillis) {
    long time = query.getTime();
    Totals totals = new Totals(tree.series);
    tree.visitRange(
        time - windowMillis,
        time,
        new SeriesTree.Visitor() {
          @Override
          public boolean takeChild(Page parent, int index) {
            Totals child = parent.children.get(index).totals();
            boolean countsWhole =
                child.minEventTime >= minEventTime
                    && child.lastChangeTime < time
                    && !hasOwnRow(parent, index);
            if (countsWhole) {
              totals.addTotals(child);
            }
            return countsWhole;
          }

          @Override
          public void visitRow(Rows rows, int row) {
            if (tree.series.getEventTime(rows, row) >= minEventTime) {
              query.addRow(totals, rows, row);
            }
          }
        });
    return totals;
  }

  private boolean hasOwnRow(Page parent, int index) {
    for (Position own : ownPositions) {
      if (parent.findChild(own.time(), own.id()) == index) {
        return true;
      }
    }
    return false;
  }

  @Override
  public long countDistinct(Series.Output output) {
    long time = query.getTime();
    DistinctView view = findView(output);
    if (view == null) {
      // Half of the slack is left for requests that are a little earlier.
      long window = output.windowMillis();
      view = new DistinctView(output, time - window - window / Series.WINDOW_SLACK_DIVISOR / 2);
    }
    tree.root.views.remove(view);
    tree.root.views.addLast(view);
    if (time > view.toTime) {
      tree.addDistinctValues(output.column(), view.toTime, time, view.counter);
      view.toTime = time;
    }
    long ownHash = Series.MISSING;
    for (Position own : ownPositions) {
      if (query.isOwnPrediction(own.id(), own.time()) && view.containsTime(own.time())) {
        ownHash = Objects.requireNonNull(tree.findLiveRow(own)).getValue(0, output.column());
      }
    }
    return view.counter.countOthers(ownHash);
  }

  /** Returns the latest view that suits the request. Otherwise it makes room for a new one. */
  private @Nullable DistinctView findView(Series.Output output) {
    long maxFromTime = query.getTime() - output.windowMillis();
    long minFromTime = maxFromTime - output.windowMillis() / Series.WINDOW_SLACK_DIVISOR;
    DistinctView best = null;
    DistinctView leastRecentlyUsed = null;
    int viewCount = 0;
    for (DistinctView view : tree.root.views) {
      if (!view.output.equals(output)) {
        continue;
      }
      leastRecentlyUsed = viewCount++ == 0 ? view : leastRecentlyUsed;
      if (view.fromTime >= minFromTime
          && view.fromTime <= maxFromTime
          && view.toTime <= query.getTime() + slackMillis
          && (best == null || view.toTime > best.toTime)) {
        best = view;
      }
    }
    if (best == null && viewCount == MAX_VIEW_COUNT_PER_OUTPUT) {
      tree.root.views.remove(leastRecentlyUsed);
    }
    return best;
  }
}
