package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.PredictionFilter;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.RetiredFeatures;
import org.jspecify.annotations.Nullable;

/** A bounded sample of served records that prefers recent ones. */
final class RecordSample {
  /**
   * A sampled record; the highest priorities are kept.
   *
   * @param sourceIndex the source of its fraud label, or {@link Outcome#NO_SOURCE}
   */
  record Row(
      double priority,
      long idHash,
      long eventTime,
      boolean declined,
      int sourceIndex,
      byte[] record) {}

  private static final Comparator<Row> ORDER = Comparator.comparingDouble(Row::priority).reversed();

  /** A sample of wide records has fewer rows. */
  private static final int BYTES_PER_ROW = 1024;

  private final List<Row> rows;
  private final int capacity;
  private long untrimmedBytes;

  /** The rows' saved form is {@code rows}, which this sample changes. */
  RecordSample(List<Row> rows, int capacity) {
    this.rows = rows;
    this.capacity = capacity;
  }

  /**
   * Returns whether the change is a payment's first, and would have been read without a fraud label
   * too.
   */
  static boolean isEligible(TrainingChange change, int sampleShift) {
    for (var outcome : change.before()) {
      if (outcome != null) {
        return false;
      }
    }
    return Long.numberOfTrailingZeros(change.idHash()) >= sampleShift;
  }

  /**
   * Returns the source of the shortest window with label 1 and {@code weight}, or {@link
   * Outcome#NO_SOURCE}.
   */
  static int findFirstSource(@Nullable Outcome[] outcomes, int weight) {
    for (Outcome outcome : outcomes) {
      if (outcome != null && outcome.label() == 1 && outcome.weight() == weight) {
        return outcome.sourceIndex();
      }
    }
    return Outcome.NO_SOURCE;
  }

  /** Returns the rows, by descending priority once they are trimmed. */
  List<Row> getRows() {
    return rows;
  }

  /**
   * Adds a record, whose chance to be kept falls by a factor of e with each day after {@code time}.
   */
  void addRecord(TrainingChange change, long time) {
    // The join samples by the hash's low bits, so its sample has the highest priorities too.
    double uniform = ((Long.reverse(change.idHash()) >>> 11) + 1) * 0x1p-53;
    rows.add(
        new Row(
            (double) time / DailyCount.DAY_MILLIS - StrictMath.log(uniform),
            change.idHash(),
            change.eventTime(),
            Arrays.stream(change.after())
                .anyMatch(outcome -> outcome != null && outcome.weight() == 0),
            findFirstSource(change.after(), 1),
            change.record()));
    untrimmedBytes += change.record().length;
    if (rows.size() >= 2 * capacity || untrimmedBytes >= (long) capacity * BYTES_PER_ROW) {
      trimRows(Long.MIN_VALUE);
    }
  }

  void removeRecords(PredictionFilter filter) {
    rows.removeIf(row -> filter.matches(row.idHash(), row.eventTime()));
  }

  /** Drops the rows beyond the capacity, and those before {@code minEventTime}. */
  void trimRows(long minEventTime) {
    rows.removeIf(row -> row.eventTime() < minEventTime);
    rows.sort(ORDER);
    untrimmedBytes = 0;
    int count = 0;
    for (long byteCount = 0;
        count < Math.min(capacity, rows.size()) && byteCount < (long) capacity * BYTES_PER_ROW;
        count++) {
      byteCount += rows.get(count).record().length;
    }
    rows.subList(count, rows.size()).clear();
  }

  /**
   * Returns up to {@code sourceCapacity} frauds of each source, by descending priority, from this
   * sample and {@code previousRows}. None precedes {@code minEventTime}.
   */
  List<Row> mergeBySource(List<Row> previousRows, int sourceCapacity, long minEventTime) {
    Map<Integer, List<Row>> rowsBySource = new TreeMap<>();
    Set<Long> idHashes = new HashSet<>();
    for (Row row : Stream.concat(rows.stream(), previousRows.stream()).toList()) {
      if (idHashes.add(row.idHash()) && row.sourceIndex() != Outcome.NO_SOURCE) {
        rowsBySource.computeIfAbsent(row.sourceIndex(), _ -> new ArrayList<>()).add(row);
      }
    }
    rowsBySource
        .values()
        .forEach(sourceRows -> new RecordSample(sourceRows, sourceCapacity).trimRows(minEventTime));
    return rowsBySource.values().stream().flatMap(List::stream).sorted(ORDER).toList();
  }

  /** Scores {@code rows} with their features as served. */
  static double[] computeScores(List<Row> rows, Schema schema, Model model) {
    PredictionRecord record = new PredictionRecord(schema);
    return rows.stream()
        .mapToDouble(
            row -> model.score(RetiredFeatures.decodeWithoutRetired(record, row.record(), schema)))
        .toArray();
  }

  static double[] readServedScores(List<Row> rows, Schema schema) {
    PredictionRecord record = new PredictionRecord(schema);
    return rows.stream().mapToDouble(row -> record.decodeHeader(row.record()).score).toArray();
  }
}
