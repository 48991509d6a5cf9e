package labeljoin.workload.client;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.adminclient.ClusterException;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.client.column.PaymentBatchWriter;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.History;

/** Sends past payments, which only gRPC accepts as imported. Thread-safe. */
public final class ImportClient implements AutoCloseable {
  private final GrpcScoreClient scorer;

  public ImportClient(HttpCluster cluster) {
    try (GrpcTransport transport = new GrpcTransport(cluster)) {
      scorer = transport.createBulkClient(1);
    }
  }

  public LabeljoinClient getClient() {
    return scorer.client();
  }

  /** Records the call in {@code history}. */
  public CompletableFuture<ScoreReply> importPayment(
      ScoreRequest request, int modelVersion, Map<String, Number> aggregates, History history) {
    History.ScoreCall call = history.beginImport(request, modelVersion, aggregates);
    return scorer
        .score(request, payment -> payment.setModelVersion(modelVersion).markImported(aggregates))
        .thenApply(
            reply -> {
              call.acknowledge(reply);
              return reply;
            });
  }

  /**
   * Logs {@code requests} as one batch, and blocks while too many are in progress. Their features
   * must be {@link FeatureMap}s of one schema.
   */
  public CompletableFuture<?> importBatch(List<ScoreRequest> requests) {
    return getClient()
        .importPayments(encodeBatch(requests))
        .handle(
            (receipt, failure) -> {
              if (failure != null) {
                throw new ClusterException("an import failed: " + failure.getMessage(), failure);
              } else if (receipt.getRowErrorsCount() > 0) {
                throw new ClusterException(400, receipt.getRowErrors(0).getError().getMessage());
              }
              return receipt;
            });
  }

  @Override
  public void close() {
    scorer.close();
  }

  private static PaymentBatch encodeBatch(List<ScoreRequest> requests) {
    PaymentBatchWriter batch = new PaymentBatchWriter(requests.size());
    FeatureMap.Values[] rows = new FeatureMap.Values[requests.size()];
    for (int row = 0; row < rows.length; row++) {
      ScoreRequest request = requests.get(row);
      batch.addRow(request.requestId(), request.eventTime(), request.merchantId());
      rows[row] = ((FeatureMap) request.features()).getValuesByIndex();
    }
    List<Pipeline.Feature> features = ((FeatureMap) requests.getFirst().features()).getFeatures();
    for (int index = 0; index < features.size(); index++) {
      Pipeline.Feature feature = features.get(index);
      FeatureColumnWriter column =
          batch.addFeature(
              feature.name(),
              FeatureKind.valueOf("FEATURE_KIND_" + feature.type().toUpperCase(Locale.ROOT)));
      for (FeatureMap.Values row : rows) {
        addValue(column, row, index);
      }
    }
    return batch.build();
  }

  private static void addValue(FeatureColumnWriter column, FeatureMap.Values row, int index) {
    float unboxed = row.getFloat(index);
    if (!Float.isNaN(unboxed)) {
      column.addBits(Float.floatToRawIntBits(unboxed));
      return;
    }
    switch (row.getValue(index)) {
      case null -> column.addMissing();
      case Float number -> column.addBits(Float.floatToRawIntBits(number));
      case Double number -> column.addBits(Double.doubleToRawLongBits(number));
      case Long number -> column.addBits(number);
      case Boolean flag -> column.addBits(flag ? 1 : 0);
      case Object text -> {
        byte[] utf8 = ((String) text).getBytes(StandardCharsets.UTF_8);
        column.addString(utf8, 0, utf8.length);
      }
    }
  }
}
