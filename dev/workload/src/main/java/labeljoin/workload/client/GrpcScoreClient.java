package labeljoin.workload.client;

import io.grpc.Status;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.adminclient.ClusterException;
import labeljoin.client.ClientStatistics;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;

/** Scores through the product's Java client, which batches, hedges and retries. */
record GrpcScoreClient(LabeljoinClient client) implements ScoreClient {
  private static final Set<Status.Code> REFUSAL_CODES =
      EnumSet.of(
          Status.Code.INVALID_ARGUMENT,
          Status.Code.NOT_FOUND,
          Status.Code.OUT_OF_RANGE,
          Status.Code.UNAUTHENTICATED,
          Status.Code.PERMISSION_DENIED);

  @Override
  public CompletableFuture<ScoreReply> score(ScoreRequest request) {
    return score(request, _ -> {});
  }

  CompletableFuture<ScoreReply> score(
      ScoreRequest request, Consumer<labeljoin.client.ScoreRequest> setOptions) {
    var payment =
        client.createRequest(request.requestId(), request.eventTime(), request.merchantId());
    setOptions.accept(payment);
    payment.setAttempt(request.attempt());
    request
        .features()
        .forEach(
            (name, value) -> {
              switch (value) {
                case Float number -> payment.setFloat32(name, number);
                case Double number -> payment.setFloat64(name, number);
                case Long number -> payment.setInt64(name, number);
                case Boolean flag -> payment.setBool(name, flag);
                default -> payment.setString(name, (String) value);
              }
            });
    CompletableFuture<ScoreReply> reply = new CompletableFuture<>();
    client
        .score(payment)
        .whenComplete(
            (result, failure) -> {
              if (failure instanceof LabeljoinException known) {
                reply.completeExceptionally(toClusterException(known.getCode(), known));
              } else if (failure != null) {
                reply.completeExceptionally(failure);
              } else {
                reply.complete(new ScoreReply(result.score(), result.modelVersion()));
              }
            });
    return reply;
  }

  @Override
  public Statistics getStatistics() {
    ClientStatistics counts = client.getStatistics();
    return new Statistics(counts.requestCount(), counts.hedgedCount(), counts.retriedCount());
  }

  @Override
  public void close() {
    client.close();
  }

  static boolean isRefusal(Status.Code code) {
    return REFUSAL_CODES.contains(code);
  }

  static ClusterException toClusterException(Status.Code code, RuntimeException failure) {
    return new ClusterException(isRefusal(code) ? 400 : 0, "gRPC " + failure.getMessage());
  }
}
