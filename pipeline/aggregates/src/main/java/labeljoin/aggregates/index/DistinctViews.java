package labeljoin.aggregates.index;

import java.util.function.Predicate;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import org.jspecify.annotations.Nullable;

/** Answers the distinct counts of a large key. Only these use a large key's tolerances. */
final class DistinctViews {
  /** Callers whose event times differ by more than the slack need a view each. */
  private static final int MAX_VIEW_COUNT_PER_OUTPUT = 4;

  /** Views that are rebuilt more often keep their arrays. */
  private static final int MIN_PACKED_STEP_IN_SLACKS = 20;

  private static final int MIN_REUSED_IDLE_COUNT = 8;
  private static final int MAX_IDLE_COUNT = 1024;

  private final Series series;
  private final long slackMillis;
  private final TreePool pool;

  /** By output, the first of a list. */
  private final @Nullable DistinctView[] firstViews;

  /** By output, once a count has been large. */
  private final @Nullable CountSnapshots[] snapshots;

  /** No view or snapshot has ended later, so most new rows need visit none. */
  private long maxToTime = Long.MIN_VALUE;

  DistinctViews(Series series, long slackMillis, TreePool pool) {
    this.pool = pool;
    this.series = series;
    this.slackMillis = slackMillis;
    firstViews = new DistinctView[series.getOutputs().size()];
    snapshots = new CountSnapshots[firstViews.length];
  }

  /** Follows a value that a row at {@code time} has got. */
  void addValue(int column, long time, long hash) {
    if (time > maxToTime) {
      return;
    }
    for (DistinctView first : firstViews) {
      for (DistinctView view = first; view != null; view = view.next) {
        if (view.output.column() == column) {
          view.addValue(time, hash);
        }
      }
    }
    for (CountSnapshots counts : snapshots) {
      if (counts != null && counts.output.column() == column) {
        counts.countMissedRow(time);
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
      CountSnapshots counts = snapshots[outputIndex];
      long count = counts == null ? -1 : counts.findCount(fromTime, time);
      if (count >= 0) {
        return count;
      }
      view = resetView(outputIndex, output, fromTime, time, query.getRowCount(output));
      startFromShorterView(tree, view, outputIndex, time);
    }
    view.idleCount = 0;
    maxToTime = Math.max(maxToTime, time);
    if (time > view.toTime && tree.getMaxTime() > view.toTime) {
      // If a read fails, the view suits no request.
      view.fromTime = Long.MIN_VALUE;
      tree.addValues(output.column() - series.getNumberCount(), view.toTime, time, view.counter);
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
    if (count >= CountSnapshots.MIN_COUNT && slackMillis > 0) {
      CountSnapshots counts = snapshots[outputIndex];
      counts = counts == null ? new CountSnapshots(output, slackMillis) : counts;
      snapshots[outputIndex] = counts;
      tree.hasGrown |= counts.recordCount(view, count);
    }
    if (getStepMillis(output) > MIN_PACKED_STEP_IN_SLACKS * slackMillis) {
      view.counter.packRegisters();
    }
    tree.hasGrown |= view.checkResize();
    return count;
  }

  /** Fills an empty view from that of a shorter window up to {@code time}, if there is one. */
  private void startFromShorterView(
      SeriesTree tree, DistinctView view, int outputIndex, long time) {
    long fromTime = view.fromTime;
    for (int index = outputIndex - 1; index >= 0; index--) {
      for (DistinctView shorter = firstViews[index]; shorter != null; shorter = shorter.next) {
        if (shorter.output.column() == view.output.column()
            && shorter.toTime == time
            && shorter.fromTime >= fromTime) {
          // If a read fails, the view suits no request.
          view.fromTime = Long.MIN_VALUE;
          view.counter.addCounter(shorter.counter);
          int input = view.output.column() - series.getNumberCount();
          tree.addValues(input, fromTime, shorter.fromTime, view.counter);
          view.fromTime = fromTime;
          view.toTime = time;
          return;
        }
      }
    }
  }

  /**
   * Returns the start of the request's window, rounded down within its tolerance. It is the same on
   * every copy, and differs by key, so that the keys do not all rebuild their views at once.
   */
  private static long getFromTime(SeriesTree tree, Series.Output output, long time) {
    long stepMillis = getStepMillis(output);
    long fromTime = time - output.windowMillis();
    return fromTime - Math.floorMod(fromTime + tree.key.low() % stepMillis, stepMillis);
  }

  static long getStepMillis(Series.Output output) {
    return Math.max(1, output.windowMillis() / Series.WINDOW_SLACK_DIVISOR);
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
  private DistinctView resetView(
      int outputIndex, Series.Output output, long fromTime, long time, long rowCount) {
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
    boolean isUnused = idlest != null && idlest.idleCount > MIN_REUSED_IDLE_COUNT;
    DistinctView view = isUnused || viewCount == MAX_VIEW_COUNT_PER_OUTPUT ? idlest : null;
    if (latest != null && latest.toTime <= time - slackMillis) {
      view = latest;
    }
    if (view == null) {
      boolean mayNeedSketch = rowCount > DistinctCounter.MAX_EXACT_COUNT;
      view =
          new DistinctView(output, mayNeedSketch ? pool.acquireCounter() : new DistinctCounter());
      view.next = firstViews[outputIndex];
      firstViews[outputIndex] = view;
    }
    view.fromTime = fromTime;
    view.toTime = view.fromTime;
    view.counter.clear(
        view.counter.hasSketch() ? rowCount : view.counter.countOthers(Series.MISSING));
    return view;
  }

  void dropExpiredViews(ExpiryBounds bounds) {
    dropViews(view -> bounds.isExpired(series, view.fromTime + 1, view.fromTime + 1));
    for (int index = 0; index < snapshots.length; index++) {
      CountSnapshots counts = snapshots[index];
      if (counts != null
          && bounds.isExpired(series, counts.getMinFromTime() + 1, counts.getMinFromTime() + 1)) {
        snapshots[index] = null;
      }
    }
  }

  /** Keeps the views that the last requests have used. */
  void dropIdleViews() {
    dropViews(view -> view.idleCount > MAX_VIEW_COUNT_PER_OUTPUT);
  }

  void dropAllViews() {
    dropViews(_ -> true);
  }

  private void dropViews(Predicate<DistinctView> isDropped) {
    for (int index = 0; index < firstViews.length; index++) {
      DistinctView view = firstViews[index];
      firstViews[index] = null;
      while (view != null) {
        DistinctView next = view.next;
        if (isDropped.test(view)) {
          pool.releaseCounter(view.counter);
        } else {
          view.next = firstViews[index];
          firstViews[index] = view;
        }
        view = next;
      }
    }
  }

  long computeByteCount() {
    long byteCount = 72 + 2L * Integer.BYTES * firstViews.length;
    for (CountSnapshots counts : snapshots) {
      byteCount += counts == null ? 0 : counts.getByteCount();
    }
    for (DistinctView first : firstViews) {
      for (DistinctView view = first; view != null; view = view.next) {
        byteCount += view.getByteCount();
      }
    }
    return byteCount;
  }
}
