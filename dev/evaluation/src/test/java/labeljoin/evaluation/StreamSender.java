package labeljoin.evaluation;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelBatch;
import labeljoin.api.v1.LabelValue;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreRequest;
import labeljoin.client.ScoreResult;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;

/** Sends the payments and labels of a {@link PaymentStream} to a cluster, paced by its clock. */
final class StreamSender {
  private record PendingLabel(String requestId, PaymentStream.Delivery delivery) {}

  private static final long TICK_MILLIS = 50;
  private static final int MAX_PENDING_REPLY_COUNT = 20_000;

  private final PaymentStream stream;
  private final PipelineConfig config;
  private final LabeljoinClient client;
  private final PredictionRecord record;
  private final PriorityQueue<PendingLabel> labels =
      new PriorityQueue<>(Comparator.comparingLong(label -> label.delivery().deliveryTime()));
  private final long startTime;
  private int sentCount;

  /** {@code startTime} is the cluster's time at the stream's time 0. */
  StreamSender(PaymentStream stream, LabeljoinClient client, long startTime) {
    this.stream = stream;
    this.client = client;
    this.startTime = startTime;
    config = stream.getConfig();
    record = new PredictionRecord(config.initialSchema());
  }

  /** {@code url} is a scorer's HTTP address. */
  static LabeljoinClient connectClient(URI url) {
    return LabeljoinClient.builder(List.of(url.getHost() + ":" + (url.getPort() + 1)))
        .setTimeout(Duration.ofMinutes(1))
        .connect();
  }

  /** Queues a label of the payment {@code sequence}, under another id unless {@code isMatched}. */
  void addLabel(int sequence, PaymentStream.Delivery delivery, boolean isMatched) {
    labels.add(new PendingLabel((isMatched ? "p" : "arn") + sequence, delivery));
  }

  /**
   * Sends the stream up to its time {@code endTime}.
   *
   * @param handleReply takes a payment's sequence and its reply, and may add its labels
   */
  void sendUntil(long endTime, BiConsumer<Integer, ScoreResult> handleReply)
      throws InterruptedException {
    for (long time = Long.MIN_VALUE; time < endTime; ) {
      time = Math.min(endTime, client.getClusterTime().join() - startTime);
      for (int endCount = stream.countPaymentsUntil(time); sentCount < endCount; ) {
        IntStream.range(sentCount, Math.min(endCount, sentCount + MAX_PENDING_REPLY_COUNT))
            .mapToObj(this::sendPayment)
            .toList()
            .forEach(reply -> handleReply.accept(sentCount++, reply.join()));
      }
      sendLabels(time);
      Thread.sleep(time < endTime ? TICK_MILLIS : 0);
    }
  }

  private void sendLabels(long time) {
    List<List<Label>> batches =
        config.labelSources().stream().<List<Label>>map(_ -> new ArrayList<>()).toList();
    while (!labels.isEmpty() && labels.element().delivery().deliveryTime() <= time) {
      PendingLabel label = labels.remove();
      batches
          .get(label.delivery().event().sourceIndex())
          .add(
              Label.newBuilder()
                  .setRequestId(label.requestId())
                  .setLabelTimeMs(startTime + label.delivery().event().labelTime())
                  .setRevision(label.delivery().event().revision())
                  .setValue(LabelValue.valueOf("LABEL_VALUE_" + label.delivery().event().value()))
                  .build());
    }
    IntStream.range(0, batches.size())
        .mapToObj(
            source ->
                client.sendLabels(
                    LabelBatch.newBuilder()
                        .setSource(config.labelSources().get(source).name())
                        .addAllLabels(batches.get(source))
                        .setWatermarkMs(startTime + stream.getWatermark(source, time))
                        .build()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private CompletableFuture<ScoreResult> sendPayment(int sequence) {
    stream.fillRecord(sequence, record);
    ScoreRequest request =
        client.createRequest(
            "p" + sequence, startTime + stream.getEventTime(sequence), record.getMerchantId());
    for (int index = 0; index < record.getFeatureCount(); index++) {
      if (record.isPresent(index) && record.getType(index) == FeatureType.STRING) {
        request.setString(index, record.getString(index));
      } else if (record.isPresent(index)) {
        request.setFloat32(index, (float) record.getNumber(index));
      }
    }
    return client.scoreWhenReady(request);
  }
}
