package labeljoin.workload.client;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import labeljoin.adminclient.ClusterException;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.LabelValue;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.audit.History;

/** Scores and reads over gRPC, at the addresses that the cluster's status lists. */
final class GrpcTransport implements Transport {
  private static final int REQUESTS_PER_THREAD = 200_000;
  private static final Duration LIVE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration BULK_TIMEOUT = Duration.ofMinutes(2);
  private static final Set<Status.Code> RETRIABLE_CODES =
      EnumSet.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED);

  private final HttpCluster cluster;
  private final LabeljoinClient client;

  GrpcTransport(HttpCluster cluster) {
    this.cluster = cluster;
    client = connect(createBuilder());
  }

  @Override
  public ScoreClient createLiveClient(double rate, Duration hedgeDelay, Duration batchInterval) {
    int threadCount = (int) Math.ceil(rate / REQUESTS_PER_THREAD);
    return new GrpcScoreClient(
        connect(
            createBuilder()
                .setThreadCount(threadCount)
                .setHedgeDelay(hedgeDelay)
                .setBatchInterval(batchInterval)
                .setTimeout(LIVE_TIMEOUT)));
  }

  @Override
  public ScoreClient createRecordingClient(double rate, Duration hedgeDelay, History history) {
    return new RecordingScoreClient(
        new GrpcScoreClient(
            connect(createBuilder().setHedgeDelay(hedgeDelay).setTimeout(LIVE_TIMEOUT))),
        history);
  }

  @Override
  public void sendLabels(LabelBatch batch, History history) {
    var message =
        labeljoin.api.v1.LabelBatch.newBuilder()
            .setSource(batch.source())
            .setPartition(batch.partition())
            .setCoversOtherPartitions(!batch.attributed());
    Optional.ofNullable(batch.watermark()).ifPresent(message::setWatermarkMs);
    for (Label label : batch.labels()) {
      var builder =
          message
              .addLabelsBuilder()
              .setRequestId(label.requestId())
              .setLabelTimeMs(label.labelTime())
              .setValue(LabelValue.valueOf("LABEL_VALUE_" + label.value().name()))
              .setRevision(label.revision())
              .setDateOnly(label.dateOnly());
      if (label.labelId() != null) {
        builder.setLabelId(label.labelId());
      }
      if (label.eventTime() != null) {
        builder.setEventTimeMs(label.eventTime());
      }
    }
    History.LabelCall call = history.beginLabels(batch);
    callWithRetries(() -> client.sendLabels(message.build()));
    call.acknowledge();
  }

  @Override
  public long flush() {
    return callWithRetries(client::flush).getNumber();
  }

  /** The client's own retries end sooner than an outage may. */
  private static <T> T callWithRetries(Supplier<CompletableFuture<T>> call) {
    long deadlineNanos = System.nanoTime() + BULK_TIMEOUT.toNanos();
    while (true) {
      try {
        return call.get().get();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new ClusterException("a gRPC call was interrupted", e);
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof LabeljoinException failure)) {
          throw new ClusterException("a gRPC call failed", e);
        }
        if (!RETRIABLE_CODES.contains(failure.getCode()) || System.nanoTime() - deadlineNanos > 0) {
          throw GrpcScoreClient.toClusterException(failure.getCode(), failure);
        }
      }
    }
  }

  @Override
  public GrpcScoreClient createBulkClient(int threadCount) {
    return new GrpcScoreClient(
        connect(
            createBuilder()
                .setThreadCount(threadCount)
                .setHedgeDelay(BULK_TIMEOUT.dividedBy(10))
                .setTimeout(BULK_TIMEOUT)));
  }

  @Override
  public void readOutcomes(ClusterReader.ExampleQuery query, OutcomeConsumer consumer) {
    ExamplesRequest.Builder request =
        ExamplesRequest.newBuilder()
            .setWindow(query.window())
            .setCut(query.cut())
            .setOmitFeatures(true);
    Optional.ofNullable(query.fromTime()).ifPresent(request::setFromTimeMs);
    Optional.ofNullable(query.toTime()).ifPresent(request::setToTimeMs);
    ResumableStream.read(
        stream ->
            forEachBatch(
                client.readExamples(request.build()),
                batch -> deliverOutcomes(batch, stream, consumer)));
  }

  @Override
  public long countExampleChanges(long afterCut, long cut) {
    AtomicLong rowCount = new AtomicLong();
    forEachBatch(
        client.readExampleChanges(
            ExampleChangesRequest.newBuilder().setAfterCut(afterCut).setCut(cut).build()),
        batch -> rowCount.addAndGet(batch.getLabelsCount()));
    return rowCount.get();
  }

  @Override
  public void close() {
    client.close();
  }

  private static void deliverOutcomes(
      ExampleBatch batch, ResumableStream stream, OutcomeConsumer consumer) {
    PaymentBatch payments = batch.getPayments();
    ByteString ids = payments.getRequestIds().getData();
    int offset = 0;
    for (int row = 0; row < payments.getEventTimesMsCount(); row++) {
      int length = payments.getRequestIds().getLengths(row);
      String requestId = ids.substring(offset, offset + length).toStringUtf8();
      offset += length;
      int source = batch.getLabelSources(row);
      String sourceName = source < 0 ? null : batch.getSourceNames(source);
      if (stream.isNew(requestId, payments.getEventTimesMs(row))) {
        consumer.accept(
            requestId,
            payments.getEventTimesMs(row),
            new Outcome(batch.getLabels(row), sourceName, batch.getWeights(row)));
      }
    }
  }

  private static void forEachBatch(
      Iterator<ExampleBatch> batches, Consumer<ExampleBatch> consumer) {
    try {
      batches.forEachRemaining(consumer);
    } catch (StatusRuntimeException e) {
      throw GrpcScoreClient.toClusterException(e.getStatus().getCode(), e);
    }
  }

  /** The sender bounds the outstanding requests, so the client need not. */
  private LabeljoinClient.Builder createBuilder() {
    List<String> addresses =
        cluster.getInitialStatus().nodes().stream()
            .map(ClusterStatus.Node::grpcAddress)
            .filter(Objects::nonNull)
            .toList();
    return LabeljoinClient.builder(addresses)
        .setMaxPendingCount(Integer.MAX_VALUE)
        .setToken(cluster.getEndpoints().token())
        .setTrustedCertificates(cluster.getEndpoints().authorityFile());
  }

  private static LabeljoinClient connect(LabeljoinClient.Builder builder) {
    try {
      return builder.connect();
    } catch (LabeljoinException e) {
      throw GrpcScoreClient.toClusterException(e.getCode(), e);
    }
  }
}
