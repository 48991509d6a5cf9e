package labeljoin.aggregates.copy;

import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.runtime.EventLoop;

/**
 * Visits every key of an index in turn, and deletes its expired rows. New keys speed it up, so a
 * flood of them leaves the disk as fast as it arrives.
 */
final class ExpirySweep {
  static final long MIN_PERIOD_MILLIS = 5000;

  private static final long STEP_MILLIS = 20;

  /** Requests wait behind this many pages. */
  private static final int PAGES_PER_STEP = 64;

  /** In a steady flood, a pass then takes at most about an eighth of the window. */
  private static final int VISITS_PER_NEW_KEY = 8;

  private final SeriesIndex index;
  private final EventLoop loop;
  private final long periodMillis;

  /** The new keys for which this pass has made its visits, and those before it. */
  private long pacedKeyCount;

  /** {@code periodMillis} is the pause between two passes. */
  ExpirySweep(SeriesIndex index, EventLoop loop, long periodMillis) {
    this.index = index;
    this.loop = loop;
    this.periodMillis = periodMillis;
  }

  void start() {
    loop.scheduleMillis(MIN_PERIOD_MILLIS, this::startPass);
  }

  private void startPass() {
    pacedKeyCount = index.getCreatedKeyCount();
    continuePass(SeriesIndex.FIRST_KEY);
  }

  private void continuePass(SeriesKey fromKey) {
    SeriesKey nextKey = index.deleteExpiredRows(fromKey, PAGES_PER_STEP);
    if (nextKey == null) {
      loop.scheduleMillis(periodMillis, this::startPass);
    } else if (index.getCreatedKeyCount() - pacedKeyCount >= PAGES_PER_STEP / VISITS_PER_NEW_KEY) {
      pacedKeyCount += PAGES_PER_STEP / VISITS_PER_NEW_KEY;
      loop.execute(() -> continuePass(nextKey));
    } else {
      loop.scheduleMillis(STEP_MILLIS, () -> continuePass(nextKey));
    }
  }
}
