package labeljoin.learning.learner.sample;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the sample, by event time and id hash. They are kept in an array in nearly sorted
 * order, so that a pass over them is sequential and sorting them is a merge of a few runs.
 */
final class RowTable {
  private static final int ABSENT = -1;
  private static final Comparator<SampledRow> ORDER =
      (left, right) ->
          left.eventTime() != right.eventTime()
              ? Long.compare(left.eventTime(), right.eventTime())
              : Long.compare(left.idHash(), right.idHash());

  /** A removed row is null until the next {@link #retainRows}. */
  private final ArrayList<@Nullable SampledRow> rows = new ArrayList<>();

  private final Long2IntOpenHashMap indexesByKey = new Long2IntOpenHashMap();

  RowTable() {
    indexesByKey.defaultReturnValue(ABSENT);
  }

  @Nullable SampledRow findRow(long eventTime, long idHash) {
    int index = indexesByKey.get(computeKey(eventTime, idHash));
    return index == ABSENT ? null : rows.get(index);
  }

  /** Adds {@code row}, or replaces the row of the same prediction. */
  void putRow(SampledRow row) {
    int index = indexesByKey.putIfAbsent(computeKey(row.eventTime(), row.idHash()), rows.size());
    if (index == ABSENT) {
      rows.add(row);
    } else {
      rows.set(index, row);
    }
  }

  /** Removes {@code row}, which {@link #findRow} returned. */
  void removeRow(SampledRow row) {
    rows.set(indexesByKey.remove(computeKey(row.eventTime(), row.idHash())), null);
  }

  void removeRowsBefore(long eventTime) {
    for (SampledRow row : rows) {
      if (row != null && row.eventTime() < eventTime) {
        removeRow(row);
      }
    }
  }

  /** Returns the rows that remain, sorted. */
  List<SampledRow> retainRows(Predicate<SampledRow> condition) {
    List<SampledRow> kept = selectSortedRows(condition);
    rows.clear();
    indexesByKey.clear();
    kept.forEach(this::putRow);
    return kept;
  }

  List<SampledRow> listSortedRows() {
    return selectSortedRows(_ -> true);
  }

  private List<SampledRow> selectSortedRows(Predicate<SampledRow> condition) {
    List<SampledRow> selected = new ArrayList<>(rows.size());
    for (SampledRow row : rows) {
      if (row != null && condition.test(row)) {
        selected.add(row);
      }
    }
    selected.sort(ORDER);
    return selected;
  }

  /** Two predictions share a key as rarely as two ids share their 64-bit hash. */
  private static long computeKey(long eventTime, long idHash) {
    return idHash ^ HashCommon.murmurHash3(eventTime);
  }
}
