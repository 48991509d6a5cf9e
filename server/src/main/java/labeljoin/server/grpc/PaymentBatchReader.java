package labeljoin.server.grpc;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.node.api.FeatureIndex;
import labeljoin.node.api.RequestRules;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a {@link PaymentBatch}. The constructor checks the names, types and lengths of
 * the columns once, so that a row costs only its values.
 */
final class PaymentBatchReader {
  static final int MAX_ROW_COUNT = 10_000;

  private record Column(
      int index,
      FeatureType type,
      String field,
      FeatureColumn values,
      byte[] missing,
      @Nullable StringColumnReader strings) {
    boolean isMissing(int row) {
      return row >> 3 < missing.length && (missing[row >> 3] >> (row & 7) & 1) != 0;
    }
  }

  private final PaymentBatch batch;
  private final int rowCount;
  private final StringColumnReader requestIds;
  private final StringColumnReader merchantIds;

  /** The columns that are read value by value. */
  private final Column[] columns;

  /** The feature indexes of the float32 columns that have only present, finite values. */
  private final int[] denseIndexes;

  /** The bits of those columns, row by row. */
  private final int[] denseBits;

  PaymentBatchReader(PaymentBatch batch, FeatureIndex features) {
    this.batch = batch;
    rowCount = batch.getEventTimesMsCount();
    if (rowCount > MAX_ROW_COUNT) {
      throw new ServiceException(
          ErrorCode.TOO_LARGE, "event_times_ms has more than " + MAX_ROW_COUNT + " rows");
    }
    requestIds = new StringColumnReader("request_id", batch.getRequestIds(), rowCount);
    merchantIds = new StringColumnReader("merchant_id", batch.getMerchantIds(), rowCount);
    if (batch.getAttemptsCount() > 0) {
      checkValueCount("attempts", batch.getAttemptsCount(), rowCount);
    }
    List<Column> kept = new ArrayList<>(batch.getFeaturesCount());
    List<Column> dense = new ArrayList<>(batch.getFeaturesCount());
    BitSet seen = new BitSet();
    for (FeatureColumn values : batch.getFeaturesList()) {
      int index = features.getIndex(values.getName());
      if (seen.get(index)) {
        throw ServiceException.invalid(features.getFieldName(index) + " occurs twice");
      }
      seen.set(index);
      if (!features.isRetired(index)) {
        Column column = readColumn(values, features, index, rowCount);
        boolean isDense = column.type() == FeatureType.FLOAT32 && column.missing().length == 0;
        (isDense ? dense : kept).add(column);
      }
    }
    denseBits = new int[rowCount * dense.size()];
    if (!transposeColumns(dense)) {
      kept.addAll(dense);
      dense.clear();
    }
    denseIndexes = new int[dense.size()];
    Arrays.setAll(denseIndexes, position -> dense.get(position).index());
    columns = kept.toArray(new Column[0]);
  }

  /** Fills {@link #denseBits}, and returns whether all values are finite. */
  private boolean transposeColumns(List<Column> dense) {
    int columnCount = dense.size();
    boolean finite = true;
    for (int position = 0; position < columnCount; position++) {
      FeatureColumn values = dense.get(position).values();
      for (int row = 0; row < rowCount; row++) {
        float value = values.getFloat32Values(row);
        finite &= Float.isFinite(value);
        denseBits[row * columnCount + position] = Float.floatToRawIntBits(value);
      }
    }
    return finite;
  }

  StringColumnReader getMerchantIds() {
    return merchantIds;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Fills an empty record, or refuses the row. */
  void readRow(int row, PredictionRecord record) {
    record.requestIdLength = requestIds.copyId(row, record.requestId);
    record.merchantIdLength = merchantIds.copyId(row, record.merchantId);
    record.eventTime = batch.getEventTimesMs(row);
    record.attempt = batch.getAttemptsCount() == 0 ? 0 : batch.getAttempts(row);
    for (int position = 0; position < denseIndexes.length; position++) {
      record.setBits(denseIndexes[position], denseBits[row * denseIndexes.length + position]);
    }
    for (Column column : columns) {
      if (!column.isMissing(row)) {
        readValue(column, row, record);
      }
    }
  }

  private static void readValue(Column column, int row, PredictionRecord record) {
    int index = column.index();
    switch (column.type()) {
      case FLOAT32 -> {
        float value = column.values().getFloat32Values(row);
        PaymentReader.checkFinite(column.field(), value);
        record.setFloat32(index, value);
      }
      case FLOAT64 -> {
        double value = column.values().getFloat64Values(row);
        PaymentReader.checkFinite(column.field(), value);
        record.setFloat64(index, value);
      }
      case INT64 -> record.setBits(index, column.values().getInt64Values(row));
      case BOOL -> record.setBits(index, column.values().getBoolValues(row) ? 1 : 0);
      case STRING -> {
        StringColumnReader strings = Objects.requireNonNull(column.strings());
        int length = strings.getValidLength(row);
        RequestRules.checkStringLength(column.field(), length);
        record.setString(index, strings.data, strings.getOffset(row), length);
      }
    }
  }

  private static Column readColumn(
      FeatureColumn values, FeatureIndex features, int index, int rowCount) {
    FeatureType type = features.getSchema().features().get(index).type();
    String field = features.getFieldName(index);
    int valueCount =
        switch (type) {
          case FLOAT32 -> values.getFloat32ValuesCount();
          case FLOAT64 -> values.getFloat64ValuesCount();
          case INT64 -> values.getInt64ValuesCount();
          case BOOL -> values.getBoolValuesCount();
          case STRING -> values.getStringValues().getLengthsCount();
        };
    if (valueCount != rowCount) {
      checkValueCount(field + " (" + type.getPublicName() + "_values)", valueCount, rowCount);
    }
    return new Column(
        index,
        type,
        field,
        values,
        values.getMissing().toByteArray(),
        type == FeatureType.STRING
            ? new StringColumnReader(field, values.getStringValues(), rowCount)
            : null);
  }

  static void checkValueCount(String field, int valueCount, int rowCount) {
    if (valueCount != rowCount) {
      throw ServiceException.invalid(
          field + " has " + valueCount + " values, but event_times_ms has " + rowCount);
    }
  }
}
