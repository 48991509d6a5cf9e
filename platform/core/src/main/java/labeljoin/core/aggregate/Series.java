package labeljoin.core.aggregate;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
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
  private final Hasher128 valueHasher;
  private final IdHasher hasher;
  private final List<Integer> numberInputs;
  private final List<Integer> distinctInputs;
  private final List<Output> outputs = new ArrayList<>();

  private Series(int index, Group group, Map<Integer, Aggregate> aggregates, IdHasher hasher) {
    this.index = index;
    this.group = group;
    this.hasher = hasher;
    valueHasher = Hashing.xxh3_128(hasher.hash("aggregates"));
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
  }

  public static List<Series> listSeries(List<Declaration> declarations, IdHasher hasher) {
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
        (group, aggregates) -> series.add(new Series(series.size(), group, aggregates, hasher)));
    return List.copyOf(series);
  }

  private static List<Integer> listInputs(Map<Integer, Aggregate> aggregates, boolean arithmetic) {
    return aggregates.values().stream()
        .filter(item -> item.function().hasInput() && item.function().isArithmetic() == arithmetic)
        .map(Aggregate::inputIndex)
        .distinct()
        .toList();
  }

  private int findColumn(Aggregate aggregate) {
    return aggregate.function() == Aggregate.Function.DISTINCT_COUNT
        ? numberInputs.size() + distinctInputs.indexOf(aggregate.inputIndex())
        : numberInputs.indexOf(aggregate.inputIndex());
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

  public long getLongestWindowMillis() {
    return outputs.getLast().windowMillis;
  }

  /** Returns the latest time of a row that no request from {@code minRequestTime} on reads. */
  public long getExpiryTime(long minRequestTime) {
    long windowMillis = getLongestWindowMillis();
    return minRequestTime - windowMillis - windowMillis / WINDOW_SLACK_DIVISOR;
  }

  public int getNumberCount() {
    return numberInputs.size();
  }

  public int getDistinctCount() {
    return distinctInputs.size();
  }

  public Rows createRows() {
    return new Rows(isFraud() ? FRAUD_VALUE_COUNT : getNumberCount() + getDistinctCount());
  }

  /** Returns an empty change of the record's key, or null if the record lacks that key. */
  public @Nullable KeyRows createChange(PredictionRecord record) {
    if (!hasValue(record, group.keyIndex)) {
      return null;
    }
    HashStream128 stream = valueHasher.hashStream().putInt(index);
    HashValue128 hash = putValue(stream, record, group.keyIndex).get();
    return new KeyRows(
        index,
        new SeriesKey(hash.getMostSignificantBits(), hash.getLeastSignificantBits()),
        createRows());
  }

  public long hashId(PredictionRecord record) {
    return hasher.hash(record.requestId, 0, record.requestIdLength);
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
              ? putValue(valueHasher.hashStream(), record, input).getAsLong()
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

  private static HashStream128 putValue(
      HashStream128 stream, PredictionRecord record, int featureIndex) {
    if (featureIndex == Aggregate.MERCHANT_ID) {
      return stream.putBytes(record.merchantId, 0, record.merchantIdLength);
    }
    return switch (record.getType(featureIndex)) {
      case STRING ->
          stream.putBytes(
              record.getStringArray(),
              record.getStringOffset(featureIndex),
              record.getStringLength(featureIndex));
      case INT64, BOOL -> stream.putLong(record.getBits(featureIndex));
      // The addition turns -0.0 into 0.0.
      case FLOAT32, FLOAT64 -> stream.putDouble(record.getNumber(featureIndex) + 0.0);
    };
  }
}
