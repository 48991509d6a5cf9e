package labeljoin.workload.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.LabelFeeds;
import labeljoin.workload.traffic.TrafficGenerator;

/** Sends this client's source partitions in rounds, each partition in order. Not thread-safe. */
final class LabelSender {
  private static final int MAX_BATCH_SIZE = 10_000;

  private final TrafficGenerator generator;
  private final Consumer<LabelBatch> sendBatch;
  private final ClientShare share;
  private final LabelFeeds feeds;

  /** Sends over HTTP. */
  LabelSender(TrafficRun.Settings settings) {
    this(settings, batch -> settings.cluster().sendLabels(batch, settings.history()));
  }

  /** {@code sendBatch} returns once its batch is acknowledged. */
  LabelSender(TrafficRun.Settings settings, Consumer<LabelBatch> sendBatch) {
    generator = settings.generator();
    this.sendBatch = sendBatch;
    share = settings.share();
    feeds = new LabelFeeds(generator, Long.MAX_VALUE, settings.feedFaults());
  }

  /** Continues the feeds of {@code earlier}, which must no longer be used. */
  LabelSender(TrafficRun.Settings settings, LabelSender earlier) {
    generator = settings.generator();
    sendBatch = earlier.sendBatch;
    share = earlier.share;
    feeds = earlier.feeds;
    feeds.continueWith(generator, settings.feedFaults());
  }

  void limitPaymentCount(long paymentCount) {
    feeds.limitPaymentCount(paymentCount);
  }

  /** Sends what is due by {@code time}, and returns once all of it is acknowledged. */
  void sendRound(long time, long maxWatermark) throws InterruptedException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (LabelFeeds.Delivery delivery : feeds.poll(time)) {
      if (share.owns(getFeedIndex(delivery))) {
        tasks.add(Executors.callable(() -> sendDelivery(delivery, maxWatermark), true));
      }
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> task : executor.invokeAll(tasks)) {
        if (task.state() == Future.State.FAILED) {
          throw new ClusterException(
              "labels were not accepted: " + task.exceptionNow().getMessage(), task.exceptionNow());
        }
      }
    }
  }

  private void sendDelivery(LabelFeeds.Delivery delivery, long maxWatermark) {
    LabelBatch batch = generator.toLabelBatch(delivery);
    long watermark = Math.min(delivery.watermark(), maxWatermark);
    sendInParts(
        new LabelBatch(batch.source(), batch.partition(), batch.labels(), watermark), sendBatch);
  }

  /** Sends a batch of any size. Its watermark goes with the last part. */
  static void sendInParts(LabelBatch batch, Consumer<LabelBatch> sendBatch) {
    List<Label> labels = batch.labels();
    while (labels.size() > MAX_BATCH_SIZE) {
      List<Label> part = labels.subList(0, MAX_BATCH_SIZE);
      sendBatch.accept(new LabelBatch(batch.source(), batch.partition(), part, null));
      labels = labels.subList(MAX_BATCH_SIZE, labels.size());
    }
    sendBatch.accept(new LabelBatch(batch.source(), batch.partition(), labels, batch.watermark()));
  }

  private int getFeedIndex(LabelFeeds.Delivery delivery) {
    return delivery.partition()
        + generator.getPipeline().sources().stream()
            .limit(delivery.sourceIndex())
            .mapToInt(Pipeline.Source::partitionCount)
            .sum();
  }
}
