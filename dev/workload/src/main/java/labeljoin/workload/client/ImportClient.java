package labeljoin.workload.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.client.LabeljoinClient;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.History;

/** Scores past payments that carry their aggregates, which only gRPC accepts. */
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

  @Override
  public void close() {
    scorer.close();
  }
}
