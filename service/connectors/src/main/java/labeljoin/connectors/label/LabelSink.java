package labeljoin.connectors.label;

import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.LabeljoinException;
import labeljoin.connectors.ConnectorException;
import labeljoin.core.ServiceException;
import labeljoin.core.request.RequestRules;
import org.jspecify.annotations.Nullable;

/** Sends the labels of one source, and blocks until they are durable. */
public record LabelSink(LabeljoinClient client, String source) {
  /**
   * Returns why the cluster refused the batch's content, in which case it stored none of it. Throws
   * {@link LabeljoinException} on any other failure.
   *
   * @param partition null if the labels may belong to any
   */
  public Optional<String> send(@Nullable Integer partition, List<Label> labels) {
    return await(startSend(partition, labels));
  }

  /** Is {@link #send} without blocking. */
  CompletableFuture<Optional<String>> startSend(@Nullable Integer partition, List<Label> labels) {
    return startBatch(
        createBatch(partition == null ? 0 : partition)
            .setCoversOtherPartitions(partition == null)
            .addAllLabels(labels));
  }

  private LabelBatch.Builder createBatch(int partition) {
    return LabelBatch.newBuilder().setSource(source).setPartition(partition);
  }

  private Optional<String> sendBatch(LabelBatch.Builder batch) {
    return await(startBatch(batch));
  }

  private CompletableFuture<Optional<String>> startBatch(LabelBatch.Builder batch) {
    return client
        .sendLabels(batch.build())
        .thenApply(_ -> Optional.<String>empty())
        .exceptionallyCompose(
            failure ->
                ServiceException.unwrap(failure) instanceof LabeljoinException refusal
                        && refusal.getCode() == Status.Code.INVALID_ARGUMENT
                    ? CompletableFuture.completedFuture(
                        Optional.of(String.valueOf(refusal.getMessage())))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Returns the event times that a payment may have. */
  public LabelFile.TimeRange readTimeRange(boolean skipsExpired) {
    return toTimeRange(await(client.getDiscovery()), skipsExpired);
  }

  /** Returns the label times that can belong to a payment that the cluster keeps. */
  public LabelFile.TimeRange readLabelTimeRange(boolean skipsExpired) {
    return toLabelTimeRange(await(client.getDiscovery()), skipsExpired);
  }

  static LabelFile.TimeRange toLabelTimeRange(Discovery cluster, boolean skipsExpired) {
    LabelFile.TimeRange range = toTimeRange(cluster, skipsExpired);
    return cluster.hasExpiryTimeMs() && cluster.getExpiryTimeMs() < range.minTime()
        ? new LabelFile.TimeRange(cluster.getExpiryTimeMs(), range.maxTime(), skipsExpired)
        : range;
  }

  static LabelFile.TimeRange toTimeRange(Discovery cluster, boolean skipsExpired) {
    if (cluster.getClockUnconfirmed()) {
      throw new ConnectorException(
          "the scorer's clock is not confirmed, so it cannot tell which rows have expired; nothing was sent. Run the command again once two zones agree on the time");
    }
    return new LabelFile.TimeRange(
        cluster.getNowMs() - cluster.getRetentionMs(),
        cluster.getNowMs() + (long) (RequestRules.MAX_LEAD_WALL_MILLIS * cluster.getSpeed()),
        skipsExpired);
  }

  /** Sends {@code watermark}, if not null, for each of {@code partitions}. */
  public void sendWatermark(List<Integer> partitions, @Nullable Long watermark) {
    for (int partition : partitions) {
      LabelBatch.Builder batch = createBatch(partition);
      sendBatch(watermark == null ? batch : batch.setWatermarkMs(watermark))
          .ifPresent(
              reason -> {
                throw new ConnectorException("every label is stored, but " + reason);
              });
    }
  }

  /** Returns the reply, or throws its {@link LabeljoinException}. */
  public static <T> T await(CompletableFuture<T> reply) {
    try {
      return reply.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof LabeljoinException failure ? failure : e;
    }
  }

  /** Throws {@link ConnectorException} unless the source has {@code partition}. Stores nothing. */
  public void checkPartition(int partition) {
    sendBatch(createBatch(partition))
        .ifPresent(
            reason -> {
              throw new ConnectorException(reason);
            });
  }
}
