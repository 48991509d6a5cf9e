package labeljoin.server.grpc;

import java.util.BitSet;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.PaymentScore;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.scoring.FeatureIndex;

/** The merchant features and aggregates of one call's rows, for {@code return_derived_features}. */
final class DerivedValues {
  private static final int MERCHANT_COLUMN_COUNT = DerivedFeatures.NAMES.size();

  private final FeatureIndex features;
  private final int rowCount;
  private final int columnCount;

  /** Both are indexed by {@code row * columnCount + column}. */
  private final long[] bits;

  private final BitSet present = new BitSet();

  /** Every value is missing at first. */
  DerivedValues(FeatureIndex features, int rowCount) {
    this.features = features;
    this.rowCount = rowCount;
    columnCount = MERCHANT_COLUMN_COUNT + features.getAggregateIndexes().length;
    bits = new long[rowCount * columnCount];
  }

  long getByteCount() {
    return (long) Long.BYTES * bits.length;
  }

  void setRow(int row, PredictionRecord record) {
    int offset = row * columnCount;
    for (float value : record.derivedFeatures) {
      present.set(offset, !Float.isNaN(value));
      bits[offset++] = Float.floatToRawIntBits(value);
    }
    for (int index : features.getAggregateIndexes()) {
      present.set(offset, record.isPresent(index));
      bits[offset++] = record.getBits(index);
    }
  }

  void clearRow(int row) {
    present.clear(row * columnCount, (row + 1) * columnCount);
  }

  /** Returns a reply with only the values of row 0. */
  PaymentScore toEntries() {
    PaymentScore.Builder reply = PaymentScore.newBuilder();
    for (int column = 0; column < columnCount; column++) {
      if (present.get(column)) {
        reply.putDerivedFeatures(getName(column), toValue(getType(column), bits[column]));
      }
    }
    return reply.build();
  }

  void addColumns(ScoreBatch.Builder reply) {
    for (int column = 0; column < columnCount; column++) {
      FeatureColumnWriter writer =
          new FeatureColumnWriter(
              getName(column), ClusterMessages.toKind(getType(column)), rowCount);
      for (int offset = column; offset < bits.length; offset += columnCount) {
        if (present.get(offset)) {
          writer.addBits(bits[offset]);
        } else {
          writer.addMissing();
        }
      }
      reply.addDerivedFeatures(
          writer.build().toBuilder().setKind(ClusterMessages.toKind(getType(column))));
    }
  }

  private String getName(int column) {
    return column < MERCHANT_COLUMN_COUNT
        ? DerivedFeatures.NAMES.get(column)
        : features.getSchema().features().get(getSchemaIndex(column)).name();
  }

  private FeatureType getType(int column) {
    return column < MERCHANT_COLUMN_COUNT
        ? FeatureType.FLOAT32
        : features.getType(getSchemaIndex(column));
  }

  private int getSchemaIndex(int column) {
    return features.getAggregateIndexes()[column - MERCHANT_COLUMN_COUNT];
  }

  private static FeatureValue toValue(FeatureType type, long bits) {
    FeatureValue.Builder value = FeatureValue.newBuilder();
    return switch (type) {
      case FLOAT32 -> value.setFloat32Value(Float.intBitsToFloat((int) bits)).build();
      case FLOAT64 -> value.setFloat64Value(Double.longBitsToDouble(bits)).build();
      case INT64 -> value.setInt64Value(bits).build();
      case BOOL, STRING ->
          throw new IllegalArgumentException("no derived feature has the type " + type);
    };
  }
}
