package labeljoin.aggregates.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import labeljoin.core.aggregate.Series;
import org.jspecify.annotations.Nullable;

/**
 * The distinct values of a large key's rows in {@code (fromTime, toTime]}. Insertions keep it
 * current, so consecutive requests need not merge the counters of many pages.
 *
 * <p>A large view also keeps snapshots of its count. They answer a retry with an earlier time, for
 * which a view of its own would take milliseconds to build.
 */
final class DistinctView {
  private static final int MIN_SNAPSHOT_COUNT_VALUE = 4096;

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
  final DistinctCounter counter = new DistinctCounter();
  long fromTime = Long.MIN_VALUE;
  long toTime = Long.MIN_VALUE;

  /** The requests that have used another view of the output since one used this. */
  int idleCount;

  /** Another view of the same output. */
  @Nullable DistinctView next;

  private @Nullable LongArrayList snapshots;
  private long maxByteCount;
  private long snapshotTime = Long.MIN_VALUE;

  DistinctView(Series.Output output) {
    this.output = output;
  }

  boolean containsTime(long time) {
    return time > fromTime && time <= toTime;
  }

  /** Returns whether a snapshot may stand for the window that ends at {@code time}. */
  private boolean suitsRequest(long viewFromTime, long viewToTime, long time, long slackMillis) {
    long maxFromTime = time - output.windowMillis();
    return viewFromTime <= maxFromTime
        && viewFromTime >= maxFromTime - output.windowMillis() / Series.WINDOW_SLACK_DIVISOR
        && viewToTime <= time + slackMillis;
  }

  void addValue(long time, long hash) {
    if (containsTime(time)) {
      counter.addHash(hash);
    }
    if (time > snapshotTime || snapshots == null) {
      return;
    }
    long[] fields = snapshots.elements();
    for (int offset = snapshots.size() - FIELD_COUNT;
        offset >= 0 && fields[offset + TO_TIME] >= time;
        offset -= FIELD_COUNT) {
      fields[offset + MISSED_ROW_COUNT] += time > fields[offset + FROM_TIME] ? 1 : 0;
    }
  }

  /** Takes a snapshot of the current {@code count}, if one is due. */
  void recordCount(long count, long slackMillis) {
    if (count < MIN_SNAPSHOT_COUNT_VALUE
        || slackMillis == 0
        || toTime <= snapshotTime + slackMillis / 2) {
      return;
    }
    snapshots = snapshots == null ? new LongArrayList() : snapshots;
    int offset = 0;
    while (offset < snapshots.size()
        && snapshots.getLong(offset + TO_TIME) < toTime - SNAPSHOT_AGE_IN_SLACKS * slackMillis) {
      offset += FIELD_COUNT;
    }
    // Moving the others for each removal would cost more than keeping a few.
    snapshots.removeElements(0, offset > snapshots.size() / 8 ? offset : 0);
    snapshots.addElements(snapshots.size(), new long[] {fromTime, toTime, count, 0});
    snapshotTime = toTime;
  }

  /** Returns the count of a snapshot that suits a request at {@code time}, or -1. */
  long findRecordedCount(long time, long slackMillis) {
    if (snapshots == null) {
      return -1;
    }
    long[] fields = snapshots.elements();
    for (int offset = snapshots.size() - FIELD_COUNT;
        offset >= 0 && fields[offset + TO_TIME] >= time;
        offset -= FIELD_COUNT) {
      if (suitsRequest(fields[offset + FROM_TIME], fields[offset + TO_TIME], time, slackMillis)
          && fields[offset + MISSED_ROW_COUNT] <= fields[offset + COUNT] / MISSED_ROW_DIVISOR) {
        return fields[offset + COUNT];
      }
    }
    return -1;
  }

  /** Returns whether it is larger than at any earlier call. */
  boolean checkGrowth() {
    long previous = maxByteCount;
    maxByteCount = Math.max(previous, getByteCount());
    return maxByteCount > previous;
  }

  long getByteCount() {
    return 64
        + counter.getByteCount()
        + (snapshots == null ? 0 : (long) Long.BYTES * snapshots.elements().length);
  }
}
