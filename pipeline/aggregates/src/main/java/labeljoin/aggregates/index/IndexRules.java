package labeljoin.aggregates.index;

import java.util.List;
import labeljoin.core.aggregate.Series;

/**
 * The constants of an index.
 *
 * @param slackMillis a large key's distinct count may include rows up to this long after a request
 */
record IndexRules(
    List<Series> allSeries, SeriesIndex.Shape shape, long dedupeWindowMillis, long slackMillis) {}
