package labeljoin.aggregates.index;

import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;

/**
 * Selects the rows of a series that a copy no longer keeps.
 *
 * @param maxTime rows up to this time are in no request's window
 * @param minEventTime predictions before this time have expired, so the join could not rebuild them
 */
record ExpiryBounds(long maxTime, long minEventTime) {
  boolean isExpired(Series series, Rows rows, int row) {
    return rows.getTime(row) <= maxTime || series.getEventTime(rows, row) < minEventTime;
  }

  boolean hasExpiredRows(Totals totals) {
    return totals.minTime <= maxTime || totals.minEventTime < minEventTime;
  }
}
