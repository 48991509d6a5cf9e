package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.MerchantCodes;
import org.jspecify.annotations.Nullable;

/**
 * Bins the sampled records. Bins are quantiles of the keys, so the scale of a number has no effect.
 */
final class ColumnBuilder {
  private static final int QUANTILE_ROWS_PER_CLASS = 2048;
  private static final int BLOCK_ROWS = 256;
  private static final double TIME_BIN_RATIO = 1.0375;
  private static final int TIME_BIN_COUNT = Column.MAX_BIN_COUNT - 1;

  /** The columns of numbers and of the event time, and the strings, which are not binned yet. */
  record Result(List<Column> orderedColumns, List<StringValues> strings) {}

  private final List<SampledRow> rows;
  private final float @Nullable [] merchantFraudRates;
  private final PredictionRecord record;
  private final List<Input> numberInputs = new ArrayList<>();
  private final List<StringValues> strings = new ArrayList<>();

  private ColumnBuilder(
      Schema schema, List<SampledRow> rows, float @Nullable [] merchantFraudRates) {
    this.merchantFraudRates = merchantFraudRates;
    this.rows = rows;
    record = new PredictionRecord(schema);
    for (int index = 0; index < schema.features().size(); index++) {
      Schema.Feature feature = schema.features().get(index);
      // A retired feature is missing in every request that the model will score.
      if (feature.retired() || feature.logOnly()) {
        continue;
      }
      Input input = new Input(Input.Kind.FEATURE, index, null);
      if (feature.type() == FeatureType.STRING) {
        strings.add(new StringValues(input, rows.size()));
      } else {
        numberInputs.add(input);
      }
    }
    for (int index = 0; index < DerivedFeatures.NAMES.size(); index++) {
      numberInputs.add(new Input(Input.Kind.DERIVED_FEATURE, index, null));
    }
    strings.add(new StringValues(new Input(Input.Kind.MERCHANT, 0, null), rows.size()));
  }

  /**
   * Bins {@code rows}, which are ordered by event time and not empty.
   *
   * @param merchantFraudRates by row, from {@link MerchantHistory}; null for the logged ones
   */
  static Result buildColumns(
      Schema schema, List<SampledRow> rows, float @Nullable [] merchantFraudRates) {
    ColumnBuilder builder = new ColumnBuilder(schema, rows, merchantFraudRates);
    List<Column> columns = builder.createNumberColumns();
    builder.fillColumns(columns);
    columns.add(builder.createTimeColumn());
    return new Result(columns, builder.strings);
  }

  /** Takes quantiles from both classes equally, so that bins are narrow where fraud is dense. */
  private List<Column> createNumberColumns() {
    IntArrayList quantileRows = new IntArrayList();
    for (boolean fraud : new boolean[] {false, true}) {
      int[] members =
          IntStream.range(0, rows.size()).filter(row -> rows.get(row).isFraud() == fraud).toArray();
      int count = Math.min(members.length, QUANTILE_ROWS_PER_CLASS);
      for (int index = 0; index < count; index++) {
        quantileRows.add(members[(int) ((long) index * members.length / count)]);
      }
    }
    long[][] keys = new long[numberInputs.size()][quantileRows.size()];
    for (int row = 0; row < quantileRows.size(); row++) {
      decodeRow(quantileRows.getInt(row));
      for (int index = 0; index < keys.length; index++) {
        keys[index][row] = numberInputs.get(index).computeKey(record, 0);
      }
    }
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < keys.length; index++) {
      columns.add(
          new Column(
              numberInputs.get(index), chooseUpperKeys(keys[index]), false, new byte[rows.size()]));
    }
    return columns;
  }

  private void decodeRow(int row) {
    record.decode(rows.get(row).record());
    if (merchantFraudRates != null) {
      record.derivedFeatures[MerchantCodes.FRAUD_RATE_INDEX] = merchantFraudRates[row];
    }
  }

  private static long[] chooseUpperKeys(long[] keys) {
    Arrays.sort(keys);
    LongArrayList upperKeys = LongArrayList.of(Input.MISSING);
    int binStart = 0;
    for (int index = 1; index < keys.length; index++) {
      if (keys[index - 1] == Input.MISSING) {
        binStart = index;
        continue;
      }
      int freeBinCount = Column.MAX_BIN_COUNT - 1 - upperKeys.size();
      if (keys[index] != keys[index - 1]
          && (index - binStart) * freeBinCount >= keys.length - index) {
        upperKeys.add(keys[index - 1] + ((keys[index] - keys[index - 1]) >>> 1));
        binStart = index;
      }
    }
    upperKeys.add(Long.MAX_VALUE);
    return upperKeys.toLongArray();
  }

  /**
   * Works in blocks of rows, so that each column's keys stay in the cache while they are searched.
   */
  private void fillColumns(List<Column> columns) {
    long[][] keys = new long[columns.size()][Math.min(BLOCK_ROWS, rows.size())];
    for (int firstRow = 0; firstRow < rows.size(); firstRow += BLOCK_ROWS) {
      int rowCount = Math.min(BLOCK_ROWS, rows.size() - firstRow);
      for (int offset = 0; offset < rowCount; offset++) {
        decodeRow(firstRow + offset);
        for (int index = 0; index < keys.length; index++) {
          keys[index][offset] = numberInputs.get(index).computeKey(record, 0);
        }
        for (StringValues values : strings) {
          values.addRow(record);
        }
      }
      for (int index = 0; index < keys.length; index++) {
        Column column = columns.get(index);
        for (int offset = 0; offset < rowCount; offset++) {
          column.bins()[firstRow + offset] = findBin(column.upperKeys(), keys[index][offset]);
        }
      }
    }
  }

  /**
   * Bins grow geometrically with age. A split on them lets a tree forget history that no longer
   * holds.
   */
  private Column createTimeColumn() {
    long newestTime = rows.getLast().eventTime();
    double ageMillis = newestTime - rows.getFirst().eventTime();
    long[] upperKeys = new long[TIME_BIN_COUNT + 1];
    upperKeys[0] = Input.MISSING;
    for (int bin = 1; bin < TIME_BIN_COUNT; bin++) {
      ageMillis /= TIME_BIN_RATIO;
      upperKeys[bin] = newestTime - 1 - (long) ageMillis;
    }
    upperKeys[TIME_BIN_COUNT] = Long.MAX_VALUE;
    byte[] bins = new byte[rows.size()];
    for (int row = 0; row < bins.length; row++) {
      bins[row] = findBin(upperKeys, rows.get(row).eventTime());
    }
    return new Column(new Input(Input.Kind.EVENT_TIME, 0, null), upperKeys, false, bins);
  }

  /**
   * Returns the first bin whose upper key is at least {@code key}. The search has no unpredictable
   * branch.
   */
  private static byte findBin(long[] upperKeys, long key) {
    int bin = 0;
    for (int length = upperKeys.length; length > 1; length -= length >> 1) {
      int half = length >> 1;
      bin += upperKeys[bin + half - 1] < key ? half : 0;
    }
    return (byte) bin;
  }
}
