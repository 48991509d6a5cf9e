package labeljoin.aggregates.index;

import java.util.Arrays;
import java.util.Objects;
import labeljoin.aggregates.store.ValueBuffer;
import labeljoin.core.aggregate.RowCodec;
import labeljoin.core.aggregate.Rows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import org.jspecify.annotations.Nullable;

/** Writes what one copy knows of a request's key, as {@link AnswerMerger} reads it. */
final class AnswerWriter implements Query.DistinctSource {
  /** An erasure, or attempts with other times, can leave any number of tombstones. */
  private static final int MAX_LISTED_TOMBSTONE_COUNT = 256;

  final Query query;
  private final Series series;
  private final TreeStorage storage;
  private final RangeSum sum;
  private final Rows listedRows;
  private @Nullable SeriesTree currentTree;

  AnswerWriter(Query query, TreeStorage storage) {
    this.query = query;
    this.storage = storage;
    series = query.series;
    sum = new RangeSum(query);
    listedRows = series.createRows();
  }

  void writeMissingValues(ByteWriter answers) {
    Arrays.fill(query.values, Double.NaN);
    writeValues(answers);
  }

  void writeAnswer(RowList list, ByteWriter answers) {
    if (series.isFraud()) {
      Totals totals = storage.getScratchTotals(series);
      totals.clear();
      totals.addRows(series, list.rows, 0, list.rows.getCount());
      writeFraudCounts(list, totals, answers);
      return;
    }
    listedRows.clear(series.getValueCount());
    listedRows.addRows(
        list.rows,
        list.rows.findFirstRowAfter(Math.min(query.getTime(), getFromTime())),
        list.rows.findFirstRowAfter(query.getTime()));
    writeListedRows(AnswerMerger.PARTS, answers);
  }

  /**
   * Answers with the stored value of a small key as it is, unless the scorer would need the expiry
   * time to read it. Returns whether it has.
   */
  boolean tryWriteParts(ValueBuffer value, ByteWriter answers) {
    if (series.isFraud() || getFromTime() > query.getTime() - series.getLongestWindowMillis()) {
      return false;
    }
    answers.writeByte(AnswerMerger.PARTS);
    Varints.writeUnsigned(answers, value.getLength());
    answers.writeBytes(value.getArray(), value.getOffset(), value.getLength());
    return true;
  }

  /** It has written nothing if a page is cold. */
  void writeAnswer(SeriesTree tree, ByteWriter answers) {
    Totals scratch = storage.getScratchTotals(series);
    if (series.isFraud()) {
      writeFraudCounts(tree, tree.getRoot().computeTotals(series, scratch), answers);
      return;
    }
    sum.startRequest(tree.findLiveRows(query.getId()), storage.bounds);
    tree.totalsViews.computeWindows(tree, sum, scratch);
    long rowCount = query.totalsByWindow[series.getWindowCount() - 1].rowCount;
    if (rowCount > storage.rules.shape().maxSmallKeyRowCount()) {
      tree.firstLargeTime = Math.min(tree.firstLargeTime, query.getTime());
      currentTree = tree;
      query.computeValues(this);
      writeValues(answers);
      return;
    }
    int maxCount =
        storage.requiresLegacyFormats.getAsBoolean()
            ? Integer.MAX_VALUE
            : (int) rowCount + MAX_LISTED_TOMBSTONE_COUNT;
    tree.collectRows(getFromTime(), query.getTime(), maxCount, listedRows);
    if (listedRows.getCount() < maxCount) {
      writeListedRows(AnswerMerger.PARTS, answers);
    } else {
      tree.collectLiveRows(getFromTime(), query.getTime(), listedRows);
      writeListedRows(AnswerMerger.LIVE_ROWS, answers);
    }
  }

  @Override
  public long countDistinct(int outputIndex, Series.Output output) {
    SeriesTree tree = Objects.requireNonNull(currentTree);
    return tree.distinctViews.countDistinct(tree, query, sum.getOwnRows(), outputIndex, output);
  }

  private long getFromTime() {
    return storage.bounds.getFromTime(query.getTime(), series.getLongestWindowMillis());
  }

  private void writeFraudCounts(RowTable table, Totals tableTotals, ByteWriter answers) {
    if (query.getTime() < tableTotals.unresolvedTime) {
      writeMissingValues(answers);
      return;
    }
    sum.startRequest(table.findLiveRows(query.getId()), storage.bounds);
    sum.computeWindows(table);
    query.computeValues(this);
    writeValues(answers);
  }

  private void writeListedRows(int kind, ByteWriter answers) {
    answers.writeByte(kind);
    int lengthOffset = RowCodec.reserveLength(answers);
    Parts.writeRows(Parts.LIST, series, listedRows, answers);
    RowCodec.setLength(answers, lengthOffset);
  }

  private void writeValues(ByteWriter answers) {
    answers.writeByte(AnswerMerger.VALUES);
    for (double value : query.values) {
      answers.writeLong(Double.doubleToRawLongBits(value));
    }
  }
}
