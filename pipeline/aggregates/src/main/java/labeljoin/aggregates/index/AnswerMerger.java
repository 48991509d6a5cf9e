package labeljoin.aggregates.index;

import java.util.Arrays;
import java.util.List;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.Varints;
import labeljoin.core.record.PredictionRecord;

/**
 * Computes requests' values from the answers of two copies. Not thread-safe.
 *
 * <pre>
 * answer: 0 (u8) | length (varint) | the {@link Parts} of a small key; another copy may have further rows
 *       | 1 (u8) | the values of a large key or of a series of frauds, by that copy alone (f64)
 *       | 2 (u8): omitted, since the other copy's answer suffices
 *       | 3 (u8) | as 0, but without the key's many tombstones; from protocol version 6
 * </pre>
 *
 * <p>Two copies may answer one key in different forms: a list becomes a tree only when a read or a
 * compaction finds it too long, and a cut may make a large key small.
 */
public final class AnswerMerger {
  static final int PARTS = 0;
  static final int VALUES = 1;
  static final int OMITTED = 2;
  static final int LIVE_ROWS = 3;

  private static final int ID_FILTER_WORD_COUNT = 64;

  private final Query[] queries;
  private final long dedupeWindowMillis;
  private final RowList[] newerLists;
  private final RowList[] olderLists;
  private final Rows noRows = new Rows(0);
  private final Rows merged = new Rows(0);
  private final long[] idFilter = new long[ID_FILTER_WORD_COUNT];
  private final Query.DistinctSource distinctSource = this::countDistinct;

  /** By distinct input: the values of the merged rows from {@link #firstCountedRows} on. */
  private final DistinctCounter[] counters;

  private final int[] firstCountedRows;

  @SuppressWarnings("NullAway.Init") // Each request sets it, and a cluster may have no series.
  private Query query;

  public AnswerMerger(List<Series> allSeries, long dedupeWindowMillis) {
    this.dedupeWindowMillis = dedupeWindowMillis;
    queries = Query.createQueries(allSeries, dedupeWindowMillis);
    var unboundedLists = new SeriesIndex.Shape(Integer.MAX_VALUE, 0, 0);
    IndexRules rules = new IndexRules(allSeries, unboundedLists, dedupeWindowMillis, 0);
    newerLists = RowList.createLists(rules);
    olderLists = RowList.createLists(rules);
    firstCountedRows =
        new int[allSeries.stream().mapToInt(Series::getDistinctCount).max().orElse(0)];
    counters = new DistinctCounter[firstCountedRows.length];
    Arrays.setAll(counters, _ -> new DistinctCounter());
  }

  /** Sets the aggregates of the next request's series in {@code record}. */
  public void setNextValues(
      PredictionRecord record,
      ByteReader requests,
      ByteReader newer,
      ByteReader older,
      long newerCut,
      long olderCut) {
    double[] values = mergeNext(requests, newer, older, newerCut, olderCut);
    query.series.setValues(record, values);
  }

  /**
   * Reads the next request and its answers, and returns a value for each output of its series. The
   * array is reused.
   *
   * @param newer the answers of the copy that has applied no fewer cuts
   * @param newerCut the cut that it has applied
   * @param olderCut the cut that the other copy has applied
   */
  public double[] mergeNext(
      ByteReader requests, ByteReader newer, ByteReader older, long newerCut, long olderCut) {
    requests.skip(KeyRows.KEY_BYTES);
    query = Query.readQuery(queries, requests);
    int newerStart = skipAnswer(newer);
    int olderStart = skipAnswer(older);
    int newerKind = newer.getArray()[newerStart];
    if (newerKind == VALUES) {
      readValues(newer.getArray(), newerStart);
      return query.values;
    } else if (older.getArray()[olderStart] == VALUES) {
      // The key has been large, so one copy suffices. But only the newer one has every cut.
      readValues(older.getArray(), olderStart);
      if (newerKind == OMITTED || areValuesMissing()) {
        return query.values;
      }
    }
    Rows newerRows = readRows(newer, newerStart, newerLists);
    mergeRows(
        newerRows, readRows(older, olderStart, olderLists), hasRows(newerKind) ? newerCut : 0);
    if (newerKind == LIVE_ROWS && olderCut < newerCut && hasScorerRowOutside(newerRows)) {
      // The newer copy has either missed that row, or removed it in a cut that the older one lacks.
      Arrays.fill(query.values, Double.NaN);
    } else {
      computeValues();
    }
    return query.values;
  }

  private static boolean hasRows(int kind) {
    return kind == PARTS || kind == LIVE_ROWS;
  }

  /** Returns whether a merged row is from a scorer, and not among {@code rows}. */
  private boolean hasScorerRowOutside(Rows rows) {
    for (int row = 0; row < merged.getCount(); row++) {
      if (merged.getCut(row) == 0 && rows.findRow(merged.getTime(row), merged.getId(row)) < 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the values of {@code request} from all rows of a small key, which are sorted and are no
   * frauds. The array is reused.
   */
  public double[] computeValues(KeyRows request, Rows keyRows) {
    query = queries[request.seriesIndex()];
    query.ownRow.clear(request.rows().getValueCount());
    query.ownRow.addRows(request.rows(), 0, 1);
    mergeRows(keyRows, noRows, 0);
    computeValues();
    return query.values;
  }

  /** Returns the offset at which the answer starts. */
  private int skipAnswer(ByteReader answers) {
    int start = answers.getPosition();
    int kind = answers.readUnsignedByte();
    if (hasRows(kind)) {
      RowCodec.skipRows(answers);
    } else if (kind == VALUES) {
      answers.skip(Double.BYTES * query.values.length);
    }
    return start;
  }

  private void readValues(byte[] answers, int start) {
    for (int index = 0; index < query.values.length; index++) {
      query.values[index] =
          Double.longBitsToDouble(ByteReader.getLong(answers, start + 1 + Double.BYTES * index));
    }
  }

  /** A copy answers so for a request whose rows it may have deleted, whatever the key's size. */
  private boolean areValuesMissing() {
    for (double value : query.values) {
      if (!Double.isNaN(value)) {
        return false;
      }
    }
    return true;
  }

  private Rows readRows(ByteReader answers, int start, RowList[] lists) {
    if (!hasRows(answers.getArray()[start])) {
      return noRows;
    }
    ByteReader reader =
        new ByteReader(answers.getArray(), start + 1, answers.getPosition() - start - 1);
    Varints.readUnsigned(reader);
    RowList list = lists[query.series.getIndex()];
    list.readValue(reader, ExpiryBounds.NONE);
    return list.rows;
  }

  /**
   * Collects the latest version of each row that counts, with one row for each prediction. {@code
   * first} has every row of the join up to {@code firstCut}. A copy that was built after an erasure
   * has no tombstone for it, so such a row that only {@code second} has no longer exists.
   */
  private void mergeRows(Rows first, Rows second, long firstCut) {
    merged.clear(query.series.getValueCount());
    Arrays.fill(idFilter, 0);
    for (int left = 0, right = 0; left < first.getCount() || right < second.getCount(); ) {
      int order =
          left == first.getCount() || right == second.getCount()
              ? (left == first.getCount() ? 1 : -1)
              : Rows.comparePositions(
                  first.getTime(left),
                  first.getId(left),
                  second.getTime(right),
                  second.getId(right));
      if (order < 0 || (order == 0 && !second.supersedes(right, first, left))) {
        addRow(first, left);
      } else if (order == 0 || second.getCut(right) == 0 || second.getCut(right) > firstCut) {
        addRow(second, right);
      }
      left += order <= 0 ? 1 : 0;
      right += order >= 0 ? 1 : 0;
    }
  }

  private void addRow(Rows rows, int row) {
    long age = query.getTime() - rows.getTime(row);
    if (age < 0 || age >= query.series.getLongestWindowMillis() || !query.countsRow(rows, row)) {
      return;
    }
    // Until its cut is applied, an attempt with another event time has a row of its own.
    int earlier = findEarlierRow(rows.getId(row));
    if (earlier < 0 || rows.getTime(row) - merged.getTime(earlier) > dedupeWindowMillis) {
      merged.insertRow(merged.getCount(), rows, row);
    } else if (merged.getCut(earlier) == 0 && rows.getCut(row) > 0) {
      merged.removeRows(earlier, earlier + 1);
      merged.insertRow(merged.getCount(), rows, row);
    }
  }

  /** Returns the last merged row with this id, or -1. */
  private int findEarlierRow(long id) {
    int word = (int) (id >>> 6) & (ID_FILTER_WORD_COUNT - 1);
    if ((idFilter[word] & 1L << id) == 0) {
      idFilter[word] |= 1L << id;
      return -1;
    }
    int row = merged.getCount() - 1;
    while (row >= 0 && merged.getId(row) != id) {
      row--;
    }
    return row;
  }

  /** Each window extends the one before it. */
  private void computeValues() {
    Series series = query.series;
    int toRow = merged.getCount();
    for (int index = 0; index < series.getWindowCount(); index++) {
      Totals totals = query.totalsByWindow[index];
      totals.clear();
      if (index > 0) {
        totals.addTotals(query.totalsByWindow[index - 1]);
      }
      int fromRow = merged.findFirstRowAfter(query.getTime() - series.getWindowMillis(index));
      totals.addRows(series, merged, fromRow, toRow);
      toRow = fromRow;
    }
    for (int input = 0; input < series.getDistinctCount(); input++) {
      counters[input].clear(merged.getCount());
      firstCountedRows[input] = merged.getCount();
    }
    query.computeValues(distinctSource);
  }

  private long countDistinct(int unusedOutputIndex, Series.Output output) {
    int input = output.column() - query.series.getNumberCount();
    long fromTime = query.getTime() - output.windowMillis();
    int row = firstCountedRows[input];
    for (; row > 0 && merged.getTime(row - 1) > fromTime; row--) {
      counters[input].addHash(merged.getValue(row - 1, output.column()));
    }
    firstCountedRows[input] = row;
    return counters[input].countOthers(Series.MISSING);
  }
}
