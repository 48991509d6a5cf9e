package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * Selects the rows that a copy no longer keeps.
 *
 * @param minRequestTime requests before this time have no values
 * @param minEventTime predictions before this time have expired, so the join could not rebuild them
 */
record ExpiryBounds(long minRequestTime, long minEventTime) {
  static final ExpiryBounds NONE = new ExpiryBounds(Long.MIN_VALUE / 2, Long.MIN_VALUE / 2);

  boolean isExpired(Series series, long time, long eventTime) {
    return time <= series.getExpiryTime(minRequestTime) || eventTime < minEventTime;
  }

  boolean isExpired(Series series, Rows rows, int row) {
    return isExpired(series, rows.getTime(row), series.getEventTime(rows, row));
  }

  void removeExpiredRows(Series series, Rows rows) {
    int count = 0;
    for (int row = 0; row < rows.getCount(); row++) {
      if (!isExpired(series, rows, row) && count++ < row) {
        rows.setRow(count - 1, rows, row);
      }
    }
    rows.removeRows(count, rows.getCount());
  }

  /** Returns the exclusive start of a window that ends at {@code time}, in a series of payments. */
  long getFromTime(long time, long windowMillis) {
    return Math.max(time - windowMillis, minEventTime - 1);
  }
}
