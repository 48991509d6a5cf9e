package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import labeljoin.core.aggregate.Series;

/**
 * The recent counts of one output's large {@link DistinctView}s. They answer a retry with an
 * earlier time, for which a view of its own would take a millisecond to build. They outlive the
 * views, which are replaced whenever the window has moved by a step.
 */
final class CountSnapshots {
  static final int MIN_COUNT = 4096;

  /** Two minutes of wall time. */
  private static final int SNAPSHOT_AGE_IN_SLACKS = 240;

  /** A snapshot may lack the rows that arrived after it, up to this part of its count. */
  private static final int MISSED_ROW_DIVISOR = 100;

  private static final int FROM_TIME = 0;
  private static final int TO_TIME = 1;
  private static final int COUNT = 2;
  private static final int MISSED_ROW_COUNT = 3;
  private static final int FIELD_COUNT = 4;

  final Series.Output output;
  private final long slackMillis;

  /** In the order of {@link #TO_TIME}. */
  private final LongArrayList snapshots = new LongArrayList();

  private long lastToTime = Long.MIN_VALUE;

  CountSnapshots(Series.Output output, long slackMillis) {
    this.output = output;
    this.slackMillis = slackMillis;
  }

  /** Follows a value that a row at {@code time} has got. */
  void countMissedRow(long time) {
    if (time > lastToTime) {
      return;
    }
    long[] fields = snapshots.elements();
    for (int offset = snapshots.size() - FIELD_COUNT;
        offset >= 0 && fields[offset + TO_TIME] >= time;
        offset -= FIELD_COUNT) {
      fields[offset + MISSED_ROW_COUNT] += time > fields[offset + FROM_TIME] ? 1 : 0;
    }
  }

  /** Takes a snapshot of a view's {@code count}, if one is due. Returns whether it has grown. */
  boolean recordCount(DistinctView view, long count) {
    // The last requests of a step need a snapshot that is still of that step.
    boolean isEndOfStep =
        view.toTime - view.fromTime
            > output.windowMillis() + DistinctViews.getStepMillis(output) - slackMillis / 2;
    if (view.toTime <= lastToTime + slackMillis / 2 && !(isEndOfStep && view.toTime > lastToTime)) {
      return false;
    }
    int capacity = snapshots.elements().length;
    int offset = 0;
    while (offset < snapshots.size()
        && snapshots.getLong(offset + TO_TIME)
            < view.toTime - SNAPSHOT_AGE_IN_SLACKS * slackMillis) {
      offset += FIELD_COUNT;
    }
    // Moving the others for each removal would cost more than keeping a few.
    snapshots.removeElements(0, offset > snapshots.size() / 8 ? offset : 0);
    int last = snapshots.size() - FIELD_COUNT;
    if (last >= FIELD_COUNT
        && snapshots.getLong(last - FIELD_COUNT + FROM_TIME) == view.fromTime
        && view.toTime <= snapshots.getLong(last - FIELD_COUNT + TO_TIME) + slackMillis) {
      // The new one suits every request that the last one does.
      snapshots.size(last);
    }
    snapshots.addElements(snapshots.size(), new long[] {view.fromTime, view.toTime, count, 0});
    lastToTime = view.toTime;
    return snapshots.elements().length > capacity;
  }

  /** Returns the count of a snapshot that suits a request at {@code time}, or -1. */
  long findCount(long fromTime, long time) {
    long[] fields = snapshots.elements();
    for (int offset = snapshots.size() - FIELD_COUNT;
        offset >= 0 && fields[offset + TO_TIME] >= time;
        offset -= FIELD_COUNT) {
      if (fields[offset + FROM_TIME] == fromTime
          && fields[offset + TO_TIME] <= time + slackMillis
          && fields[offset + MISSED_ROW_COUNT] <= fields[offset + COUNT] / MISSED_ROW_DIVISOR) {
        return fields[offset + COUNT];
      }
    }
    return -1;
  }

  /** Returns the start of the oldest snapshot's window. There is always one. */
  long getMinFromTime() {
    return snapshots.getLong(FROM_TIME);
  }

  long getByteCount() {
    return 64 + (long) Long.BYTES * snapshots.elements().length;
  }
}
