package labeljoin.client.column;

import java.util.ArrayList;
import java.util.List;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;

/**
 * Builds a {@link PaymentBatch} for sending. Each column takes one value for each row, and may be
 * filled before, with or after the rows. Not thread-safe.
 */
public final class PaymentBatchWriter {
  private final int maxRowCount;
  private final PaymentBatch.Builder batch = PaymentBatch.newBuilder();
  private final StringColumnWriter requestIds;
  private final StringColumnWriter merchantIds;
  private final List<FeatureColumnWriter> features = new ArrayList<>();
  private final List<FeatureColumnWriter> aggregates = new ArrayList<>();

  public PaymentBatchWriter(int maxRowCount) {
    this.maxRowCount = maxRowCount;
    requestIds = new StringColumnWriter(maxRowCount);
    merchantIds = new StringColumnWriter(maxRowCount);
  }

  public void addRow(String requestId, long eventTimeMillis, String merchantId) {
    byte[] requestBytes = Utf8.encodeText("request_id", requestId);
    byte[] merchantBytes = Utf8.encodeText("merchant_id", merchantId);
    requestIds.add(requestBytes, 0, requestBytes.length);
    merchantIds.add(merchantBytes, 0, merchantBytes.length);
    batch.addEventTimesMs(eventTimeMillis);
  }

  /** Adds the column of a feature. A feature without one is missing in every row. */
  public FeatureColumnWriter addFeature(String name, FeatureKind kind) {
    return addColumn(features, name, kind);
  }

  /** Adds the column of an aggregate, for an import with the scope admin. */
  public FeatureColumnWriter addAggregate(String name, FeatureKind kind) {
    return addColumn(aggregates, name, kind);
  }

  private FeatureColumnWriter addColumn(
      List<FeatureColumnWriter> columns, String name, FeatureKind kind) {
    FeatureColumnWriter column = new FeatureColumnWriter(name, kind, maxRowCount);
    columns.add(column);
    return column;
  }

  /** Leaves out the columns that have no value. */
  public PaymentBatch build() {
    features.stream()
        .filter(FeatureColumnWriter::hasValue)
        .forEach(column -> batch.addFeatures(column.build()));
    aggregates.stream()
        .filter(FeatureColumnWriter::hasValue)
        .forEach(column -> batch.addImportedAggregates(column.build()));
    return batch.setRequestIds(requestIds.build()).setMerchantIds(merchantIds.build()).build();
  }
}
