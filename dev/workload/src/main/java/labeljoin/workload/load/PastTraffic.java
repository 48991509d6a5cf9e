package labeljoin.workload.load;

import java.util.function.LongConsumer;
import labeljoin.workload.traffic.ArrivalSchedule;

/**
 * Loads this client's share of a history that ends before the live payments, with its labels. A
 * {@link TrafficRun} then continues the label feeds.
 */
public final class PastTraffic {
  private static final int CHUNK_SIZE = 1_000_000;

  final LabelSender labels;
  private final TrafficRun.Settings settings;
  private final ArrivalSchedule schedule;
  private final long paymentCount;

  /** The history is the payments before {@code settings.firstSequence}. */
  public PastTraffic(TrafficRun.Settings settings) {
    labels = new LabelSender(settings);
    this.settings = settings;
    schedule = settings.generator().getSchedule();
    paymentCount = settings.firstSequence();
  }

  /** {@code progress} receives the number of payments that all clients together have passed. */
  public void load(LongConsumer progress) throws InterruptedException {
    labels.limitPaymentCount(paymentCount);
    try (BackgroundTasks tasks = new BackgroundTasks();
        HistoryLoader loader =
            new HistoryLoader(settings.generator(), settings.cluster(), settings.share())) {
      Thread labelRound = tasks.start("labels", () -> {});
      for (long start = 0; start < paymentCount; start += CHUNK_SIZE) {
        long end = Math.min(paymentCount, start + CHUNK_SIZE);
        loader.load(start, end);
        labelRound.join();
        tasks.checkFailure();
        long time = schedule.getEventTime(end - 1);
        labelRound = tasks.start("labels", () -> labels.sendRound(time, Long.MAX_VALUE));
        progress.accept(end);
      }
      labelRound.join();
      tasks.checkFailure();
    }
  }
}
