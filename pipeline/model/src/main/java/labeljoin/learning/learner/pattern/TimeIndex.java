package labeljoin.learning.learner.pattern;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;

/** Finds the rows of recent periods, in columns whose rows are ordered by event time. */
public final class TimeIndex {
  private final int columnIndex;

  /** By time bin: the first row in it or in a later one. The last element is the row count. */
  private final int[] firstRows;

  public TimeIndex(List<Column> columns) {
    columnIndex =
        columns.stream()
            .map(column -> column.input().kind())
            .toList()
            .indexOf(Input.Kind.EVENT_TIME);
    Column times = columns.get(columnIndex);
    firstRows = new int[times.upperKeys().length + 1];
    for (byte bin : times.bins()) {
      firstRows[(bin & 0xFF) + 1]++;
    }
    for (int bin = 1; bin < firstRows.length; bin++) {
      firstRows[bin] += firstRows[bin - 1];
    }
  }

  int getColumnIndex() {
    return columnIndex;
  }

  int getFirstRow(int bin) {
    return firstRows[bin];
  }

  /** Returns every {@code step}th bin, without those that start the same rows or none. */
  int[] listPeriodStarts(int step) {
    return IntStream.iterate(1 + step, bin -> bin < firstRows.length - 1, bin -> bin + step)
        .filter(
            bin ->
                firstRows[bin] > firstRows[bin - step]
                    && firstRows[bin] < firstRows[firstRows.length - 1])
        .toArray();
  }

  /** Returns the condition for the rows from {@code startBin} on. */
  FraudPattern.Condition createCondition(int startBin) {
    return new FraudPattern.Condition(columnIndex, startBin, firstRows.length - 2);
  }
}
