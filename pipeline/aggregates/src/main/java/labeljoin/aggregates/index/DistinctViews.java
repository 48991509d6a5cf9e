package labeljoin.aggregates.index;

import java.util.function.Predicate;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import org.jspecify.annotations.Nullable;

/** Answers the distinct counts of a large key. Only these use a large key's tolerances. */
final class DistinctViews {
  /** Callers whose event times differ by more than the slack need a view each. */
  private static final int MAX_VIEW_COUNT_PER_OUTPUT = 4;

  private static final int MAX_IDLE_COUNT = 1024;

  private final Series series;
  private final long slackMillis;

  /** By output, the first of a list. */
  private final @Nullable DistinctView[] firstViews;

  DistinctViews(Series series, long slackMillis) {
    this.series = series;
    this.slackMillis = slackMillis;
    firstViews = new DistinctView[series.getOutputs().size()];
  }

  /** Adds the values of a column in {@code (fromTime, toTime]} of a subtree to {@code counter}. */
  static void addValues(
      SeriesTree tree, Page page, int column, long fromTime, long toTime, DistinctCounter counter) {
    tree.visitRange(
        page,
        fromTime,
        toTime,
        new RowTable.Visitor() {
          @Override
          public boolean takeChild(Page parent, int index) {
            DistinctCounter[] counters = tree.getChild(parent, index).counters;
            if (counters.length > 0) {
              counter.addCounter(counters[column - tree.series.getNumberCount()]);
            }
            return counters.length > 0;
          }

          @Override
          public void visitRows(Rows rows, int fromRow, int toRow) {
            for (int row = fromRow; row < toRow; row++) {
              if (!rows.isRemoved(row)) {
                counter.addHash(rows.getValue(row, column));
              }
            }
          }
        });
  }

  /** Follows a value that a row at {@code time} has got. */
  void addValue(int column, long time, long hash) {
    for (DistinctView first : firstViews) {
      for (DistinctView view = first; view != null; view = view.next) {
        if (view.output.column() == column) {
          view.addValue(time, hash);
        }
      }
    }
  }

  /** {@code ownRows} are those of the request's id. */
  long countDistinct(
      SeriesTree tree, Query query, Rows ownRows, int outputIndex, Series.Output output) {
    long time = query.getTime();
    long fromTime = getFromTime(tree, output, time);
    DistinctView view = findView(outputIndex, fromTime, time);
    if (view == null) {
      for (DistinctView other = firstViews[outputIndex]; other != null; other = other.next) {
        long count = other.findRecordedCount(time, slackMillis);
        if (count >= 0) {
          return count;
        }
      }
      view = resetView(outputIndex, output, fromTime, time);
    }
    view.idleCount = 0;
    if (time > view.toTime && tree.getMaxTime() > view.toTime) {
      // If a read fails, the view suits no request.
      view.fromTime = Long.MIN_VALUE;
      addValues(tree, tree.getRoot(), output.column(), view.toTime, time, view.counter);
      view.fromTime = fromTime;
    }
    view.toTime = Math.max(view.toTime, time);
    long ownHash = Series.MISSING;
    boolean isStored = false;
    for (int own = 0; own < ownRows.getCount(); own++) {
      isStored |= query.isOwnPrediction(ownRows, own);
      if (query.isOwnPrediction(ownRows, own) && view.containsTime(ownRows.getTime(own))) {
        ownHash = ownRows.getValue(own, output.column());
      }
    }
    long count =
        isStored
            ? view.counter.countOthers(ownHash)
            : view.counter.countOthersBeforeAdding(query.ownRow.getValue(0, output.column()));
    view.recordCount(count, slackMillis);
    tree.hasGrown |= view.checkGrowth();
    return count;
  }

  /**
   * Returns the start of the request's window, rounded down within its tolerance. It is the same on
   * every copy, and differs by key, so that the keys do not all rebuild their views at once.
   */
  private static long getFromTime(SeriesTree tree, Series.Output output, long time) {
    long stepMillis = Math.max(1, output.windowMillis() / Series.WINDOW_SLACK_DIVISOR);
    long fromTime = time - output.windowMillis();
    return fromTime - Math.floorMod(fromTime + tree.key.low() % stepMillis, stepMillis);
  }

  /** Returns the latest view that suits the request. */
  private @Nullable DistinctView findView(int outputIndex, long fromTime, long time) {
    DistinctView best = null;
    boolean hasIdleView = false;
    for (DistinctView view = firstViews[outputIndex]; view != null; view = view.next) {
      if (view.fromTime == fromTime
          && view.toTime <= time + slackMillis
          && (best == null || view.toTime > best.toTime)) {
        best = view;
      }
      hasIdleView |= ++view.idleCount > MAX_IDLE_COUNT;
    }
    if (hasIdleView && best != null) {
      best.idleCount = 0;
      dropViews(view -> view.idleCount > MAX_IDLE_COUNT);
    }
    return best;
  }

  /**
   * Reuses the view of the requests before this one, unless others that arrive out of order may
   * still need it. Otherwise it adds or replaces one.
   */
  private DistinctView resetView(int outputIndex, Series.Output output, long fromTime, long time) {
    DistinctView latest = null;
    DistinctView idlest = null;
    int viewCount = 0;
    for (DistinctView view = firstViews[outputIndex]; view != null; view = view.next) {
      viewCount++;
      idlest = idlest == null || view.idleCount > idlest.idleCount ? view : idlest;
      if (view.toTime <= time + slackMillis && (latest == null || view.toTime > latest.toTime)) {
        latest = view;
      }
    }
    DistinctView view = viewCount == MAX_VIEW_COUNT_PER_OUTPUT ? idlest : null;
    if (latest != null && latest.toTime <= time - slackMillis) {
      view = latest;
    }
    if (view == null) {
      view = new DistinctView(output);
      view.next = firstViews[outputIndex];
      firstViews[outputIndex] = view;
    }
    view.fromTime = fromTime;
    view.toTime = view.fromTime;
    view.counter.clear(view.counter.countOthers(Series.MISSING));
    return view;
  }

  void dropExpiredViews(ExpiryBounds bounds) {
    dropViews(view -> bounds.isExpired(series, view.fromTime + 1, view.fromTime + 1));
  }

  /** Keeps the views that the last requests have used. */
  void dropIdleViews() {
    dropViews(view -> view.idleCount > MAX_VIEW_COUNT_PER_OUTPUT);
  }

  private void dropViews(Predicate<DistinctView> isDropped) {
    for (int index = 0; index < firstViews.length; index++) {
      DistinctView view = firstViews[index];
      firstViews[index] = null;
      while (view != null) {
        DistinctView next = view.next;
        if (!isDropped.test(view)) {
          view.next = firstViews[index];
          firstViews[index] = view;
        }
        view = next;
      }
    }
  }

  long computeByteCount() {
    long byteCount = 48 + (long) Integer.BYTES * firstViews.length;
    for (DistinctView first : firstViews) {
      for (DistinctView view = first; view != null; view = view.next) {
        byteCount += view.getByteCount();
      }
    }
    return byteCount;
  }
}
