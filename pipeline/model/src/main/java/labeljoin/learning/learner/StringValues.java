package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;

/**
 * The values of one string input over the sampled rows, numbered by first appearance. Value 0 is
 * missing.
 */
final class StringValues {
  static final int MISSING_VALUE = 0;
  private static final int MIN_CATEGORY_ROWS = 4;

  private final Input input;
  private final Long2IntOpenHashMap valuesByKey = new Long2IntOpenHashMap();
  private final LongArrayList keys = LongArrayList.of(Input.MISSING);
  private final int[] values;
  private int rowCount;

  StringValues(Input input, int capacity) {
    this.input = input;
    values = new int[capacity];
    valuesByKey.put(Input.MISSING, MISSING_VALUE);
    valuesByKey.defaultReturnValue(-1);
  }

  void addRow(PredictionRecord record) {
    long key = input.computeKey(record, 0);
    int value = valuesByKey.putIfAbsent(key, keys.size());
    if (value < 0) {
      value = keys.size();
      keys.add(key);
    }
    values[rowCount++] = value;
  }

  Input getInput() {
    return input;
  }

  int getValueCount() {
    return keys.size();
  }

  int getValue(int row) {
    return values[row];
  }

  long getHash(int value) {
    return keys.getLong(value);
  }

  /** Returns a column with a bin for each required value, and each of the most frequent ones. */
  Column createCategoryColumn(LongPredicate isRequiredHash) {
    int[] counts = new int[keys.size()];
    for (int value : values) {
      counts[value]++;
    }
    for (int value = 1; value < counts.length; value++) {
      counts[value] += isRequiredHash.test(getHash(value)) ? rowCount : 0;
    }
    long[] ranks =
        IntStream.range(1, counts.length)
            .filter(value -> counts[value] >= MIN_CATEGORY_ROWS)
            .mapToLong(value -> (long) -counts[value] << 32 | value)
            .sorted()
            .limit(Column.MAX_BIN_COUNT - 2)
            .toArray();
    long[] binKeys = new long[ranks.length + 2];
    byte[] binsByValue = new byte[counts.length];
    Arrays.fill(binsByValue, (byte) (binKeys.length - 1));
    for (int bin = 0; bin <= ranks.length; bin++) {
      int value = bin == 0 ? MISSING_VALUE : (int) ranks[bin - 1];
      binKeys[bin] = keys.getLong(value);
      binsByValue[value] = (byte) bin;
    }
    byte[] bins = new byte[rowCount];
    for (int row = 0; row < rowCount; row++) {
      bins[row] = binsByValue[values[row]];
    }
    return new Column(input, binKeys, true, bins);
  }
}
