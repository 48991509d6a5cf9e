package labeljoin.learning.learner.sample;

import java.util.Arrays;
import labeljoin.core.config.Times;

/**
 * For each event time, the highest level that was applied to it. A level applies to all times up to
 * a given one.
 */
public record LevelHistory(long[] endTimes) {
  static LevelHistory create(int maxLevel) {
    long[] endTimes = new long[maxLevel + 1];
    Arrays.fill(endTimes, Times.NONE);
    return new LevelHistory(endTimes);
  }

  void applyLevel(int level, long endTime) {
    for (int lower = 0; lower <= level; lower++) {
      endTimes[lower] = Math.max(endTimes[lower], endTime);
    }
  }

  /** Returns whether {@link #getLevel} would return {@code level}. */
  boolean hasLevel(long eventTime, int level) {
    return (level == 0 || endTimes[level] >= eventTime)
        && (level == endTimes.length - 1 || endTimes[level + 1] < eventTime);
  }

  int getLevel(long eventTime) {
    int low = 0;
    int high = endTimes.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (endTimes[middle] >= eventTime) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
