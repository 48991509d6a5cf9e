package labeljoin.core.aggregate;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Rows} that are kept for each value of a key, and the aggregates that they give. A key
 * has up to two series. Thread-safe.
 *
 * <ul>
 *   <li><b>Payments:</b> a row for each prediction, at its event time. Its values are the inputs of
 *       arithmetic, as doubles, and then the hashes of the inputs of distinct counts.
 *   <li><b>Frauds:</b> a row for each span of time in which a prediction's label is 1, at its
 *       attribution time. Its values are the constants {@code FRAUD_*}.
 * </ul>
 */
public final class Series {
  /** The value of a missing input. As a double, it is NaN. */
  public static final long MISSING = Double.doubleToLongBits(Double.NaN);

  /**
   * A payment's id and its inputs of distinct counts are hashed to 48 bits. They are only compared
   * within one key: two of 256 collide with a chance of 1e-10.
   */
  static final long SHORT_HASH_MASK = (1L << 48) - 1;

  /** A large key's window may be longer by this part, at its older end. */
  public static final int WINDOW_SLACK_DIVISOR = 30;

  public static final int FRAUD_START_TIME = 0;

  /** Exclusive; {@link Long#MAX_VALUE} while the label is 1. */
  public static final int FRAUD_END_TIME = 1;

  public static final int FRAUD_ID_HASH = 2;
  public static final int FRAUD_EVENT_TIME = 3;
  private static final int FRAUD_VALUE_COUNT = 4;
  private static final long UNRESOLVED = Long.MIN_VALUE;

  /**
   * One aggregate.
   *
   * @param column the index of its input among a row's values, or -1
   */
  public record Output(
      int featureIndex, Aggregate.Function function, long windowMillis, int column) {}

  private record Group(int keyIndex, boolean fraud) {}

  private final int index;
  private final Group group;
  private final Hasher64 highHasher;
  private final Hasher64 lowHasher;
  private final Hasher64 valueHasher;
  private final IdHasher hasher;
  private final Supplier<List<Schema.Feature>> features;
  private final int[] numberInputs;
  private final int[] distinctInputs;
  private final long[] windows;
  private final List<Output> outputs = new ArrayList<>();

  private Series(
      int index,
      Group group,
      Map<Integer, Aggregate> aggregates,
      IdHasher hasher,
      Supplier<List<Schema.Feature>> features) {
    this.features = features;
    this.index = index;
    this.group = group;
    this.hasher = hasher;
    highHasher = Hashing.komihash5_0(hasher.hash("high half of series " + index));
    lowHasher = Hashing.komihash5_0(hasher.hash("low half of series " + index));
    valueHasher = Hashing.komihash5_0(hasher.hash("aggregates"));
    numberInputs = listInputs(aggregates, true);
    distinctInputs = listInputs(aggregates, false);
    aggregates.forEach(
        (featureIndex, aggregate) ->
            outputs.add(
                new Output(
                    featureIndex,
                    aggregate.function(),
                    aggregate.windowMillis(),
                    findColumn(aggregate))));
    outputs.sort(Comparator.comparingLong(Output::windowMillis));
    windows = outputs.stream().mapToLong(Output::windowMillis).distinct().toArray();
  }

  /** Returns series for encoding rows. Their {@link #isRoundingError} knows no input's type. */
  public static List<Series> listSeries(List<Declaration> declarations, IdHasher hasher) {
    return listSeries(declarations, hasher, List::of);
  }

  /** {@code features} gives those of the current schema, which may lag the declarations. */
  public static List<Series> listSeries(
      List<Declaration> declarations, IdHasher hasher, Supplier<List<Schema.Feature>> features) {
    Map<Group, Map<Integer, Aggregate>> groups = new LinkedHashMap<>();
    for (Declaration declaration : declarations) {
      Aggregate aggregate = declaration.aggregate();
      boolean fraud = aggregate.function() == Aggregate.Function.FRAUD_COUNT;
      groups
          .computeIfAbsent(new Group(aggregate.keyIndex(), fraud), _ -> new LinkedHashMap<>())
          .put(declaration.featureIndex(), aggregate);
    }
    List<Series> series = new ArrayList<>();
    groups.forEach(
        (group, aggregates) ->
            series.add(new Series(series.size(), group, aggregates, hasher, features)));
    return List.copyOf(series);
  }

  private static int[] listInputs(Map<Integer, Aggregate> aggregates, boolean arithmetic) {
    return aggregates.values().stream()
        .filter(item -> item.function().hasInput() && item.function().isArithmetic() == arithmetic)
        .mapToInt(Aggregate::inputIndex)
        .distinct()
        .toArray();
  }

  private int findColumn(Aggregate aggregate) {
    return aggregate.function() == Aggregate.Function.DISTINCT_COUNT
        ? numberInputs.length + IntList.of(distinctInputs).indexOf(aggregate.inputIndex())
        : IntList.of(numberInputs).indexOf(aggregate.inputIndex());
  }

  public int getIndex() {
    return index;
  }

  public boolean isFraud() {
    return group.fraud;
  }

  /** Returns them by ascending window. */
  public List<Output> getOutputs() {
    return outputs;
  }

  /** Returns the number of different windows. */
  public int getWindowCount() {
    return windows.length;
  }

  /** The windows ascend. */
  public long getWindowMillis(int windowIndex) {
    return windows[windowIndex];
  }

  public long getLongestWindowMillis() {
    return windows[windows.length - 1];
  }

  /** Returns the latest time of a row that no request from {@code minRequestTime} on reads. */
  public long getExpiryTime(long minRequestTime) {
    long windowMillis = getLongestWindowMillis();
    return minRequestTime - windowMillis - windowMillis / WINDOW_SLACK_DIVISOR;
  }

  public int getNumberCount() {
    return numberInputs.length;
  }

  /**
   * Returns whether {@code sum} may be 0 but for the rounding of the column's inputs to their type,
   * as that of 0.1, 0.2 and -0.3 is. An unknown type counts as float32.
   */
  public boolean isRoundingError(int column, double sum, double absoluteSum) {
    if (Math.abs(sum) > Math.ulp(1f) * absoluteSum) {
      return false;
    }
    List<Schema.Feature> known = features.get();
    int input = numberInputs[column];
    return input >= known.size()
        || known.get(input).type() == FeatureType.FLOAT32
        || Math.abs(sum) <= Math.ulp(1d) * absoluteSum;
  }

  public int getDistinctCount() {
    return distinctInputs.length;
  }

  public int getValueCount() {
    return isFraud() ? FRAUD_VALUE_COUNT : getNumberCount() + getDistinctCount();
  }

  public Rows createRows() {
    return new Rows(getValueCount());
  }

  /** Returns an empty change of the record's key, or null if the record lacks that key. */
  public @Nullable KeyRows createChange(PredictionRecord record) {
    return hasKey(record)
        ? new KeyRows(index, new SeriesKey(hashKeyHigh(record), hashKeyLow(record)), createRows())
        : null;
  }

  boolean hasKey(PredictionRecord record) {
    return hasValue(record, group.keyIndex);
  }

  long hashKeyHigh(PredictionRecord record) {
    return hashValue(highHasher, record, group.keyIndex);
  }

  long hashKeyLow(PredictionRecord record) {
    return hashValue(lowHasher, record, group.keyIndex);
  }

  public long hashId(PredictionRecord record) {
    long hash = hasher.hash(record.requestId, 0, record.requestIdLength);
    return isFraud() ? hash : hash & SHORT_HASH_MASK;
  }

  /** Adds a row with the record's inputs. In a series of frauds, it only describes a request. */
  public void addPayment(Rows rows, PredictionRecord record, long time, int attempt, long cut) {
    int row = rows.addRow(time, hashId(record), attempt, cut, false);
    int column = 0;
    for (int input : numberInputs) {
      rows.setValue(
          row,
          column++,
          hasValue(record, input) ? Double.doubleToLongBits(record.getNumber(input)) : MISSING);
    }
    for (int input : distinctInputs) {
      rows.setValue(
          row,
          column++,
          hasValue(record, input)
              ? hashValue(valueHasher, record, input) & SHORT_HASH_MASK
              : MISSING);
    }
  }

  /** Adds a tombstone to a series of frauds, which makes the counts before {@code time} missing. */
  public static void addUnresolvedRow(Rows rows, long time, long cut) {
    int row = rows.addRow(time, 0, 0, cut, true);
    rows.setValue(row, FRAUD_START_TIME, UNRESOLVED);
    rows.setValue(row, FRAUD_EVENT_TIME, time);
  }

  public boolean isUnresolvedRow(Rows rows, int row) {
    return isFraud() && rows.getValue(row, FRAUD_START_TIME) == UNRESOLVED;
  }

  /** Returns the hash of the request id of the row's prediction. */
  public long getIdHash(Rows rows, int row) {
    return isFraud() ? rows.getValue(row, FRAUD_ID_HASH) : rows.getId(row);
  }

  /** Returns the event time of the row's prediction. */
  public long getEventTime(Rows rows, int row) {
    return isFraud() ? rows.getValue(row, FRAUD_EVENT_TIME) : rows.getTime(row);
  }

  /** Sets this series' aggregates in {@code record}. A value that its type lacks is missing. */
  public void setValues(PredictionRecord record, double[] values) {
    for (int output = 0; output < values.length; output++) {
      int featureIndex = outputs.get(output).featureIndex;
      if (featureIndex >= record.getFeatureCount()) {
        // The placement has arrived before the schema.
        continue;
      }
      double value = values[output];
      FeatureType type = record.getType(featureIndex);
      if (!Double.isFinite(type == FeatureType.FLOAT32 ? (float) value : value)) {
        record.setMissing(featureIndex);
      } else if (type == FeatureType.INT64) {
        record.setBits(featureIndex, (long) value);
      } else if (type == FeatureType.FLOAT32) {
        record.setFloat32(featureIndex, (float) value);
      } else {
        record.setFloat64(featureIndex, value);
      }
    }
  }

  private static boolean hasValue(PredictionRecord record, int featureIndex) {
    return featureIndex == Aggregate.MERCHANT_ID
        || (featureIndex < record.getFeatureCount() && record.isPresent(featureIndex));
  }

  private static long hashValue(Hasher64 hasher, PredictionRecord record, int featureIndex) {
    if (featureIndex == Aggregate.MERCHANT_ID) {
      return hasher.hashBytesToLong(record.merchantId, 0, record.merchantIdLength);
    }
    return switch (record.getType(featureIndex)) {
      case STRING ->
          hasher.hashBytesToLong(
              record.getStringArray(),
              record.getStringOffset(featureIndex),
              record.getStringLength(featureIndex));
      case INT64, BOOL -> hasher.hashLongToLong(record.getBits(featureIndex));
      // The addition turns -0.0 into 0.0.
      case FLOAT32, FLOAT64 ->
          hasher.hashLongToLong(Double.doubleToLongBits(record.getNumber(featureIndex) + 0.0));
    };
  }
}
