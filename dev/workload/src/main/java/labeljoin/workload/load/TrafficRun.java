package labeljoin.workload.load;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.audit.GeneratedRun;
import labeljoin.workload.audit.History;
import labeljoin.workload.audit.ReplyLog;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.FeedFault;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.TrafficGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Drives generated payments and labels through a cluster. Call {@link #start}, then {@link
 * #measure}, which also fixes the run's end, and then {@link #finish}.
 *
 * <p>Labels follow the payments' position rather than the clock, so that history arrives in the
 * order in which it would have happened.
 *
 * <p>Watermarks stay at or below the run's end until a client's last write is acknowledged. A
 * watermark beyond the end thus tells client 0, which audits, that the partition's client has
 * finished. Client 0 raises its own last, after a flush, so that frontiers advance once more and a
 * model is published whose manifest covers the whole run.
 */
public final class TrafficRun implements AutoCloseable {
  private static final long LABEL_INTERVAL_MILLIS = 100;
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration FINAL_MODEL_TIMEOUT = Duration.ofSeconds(20);
  private static final double MAX_TAIL_SECONDS = 5;
  private static final double CAUGHT_UP_SECONDS = 0.05;
  private static final long IMPORT_STEP_ROW_COUNT = 16_384;

  /**
   * What to send, and how.
   *
   * @param firstSequence the first payment to send; the earlier ones have been loaded
   * @param history records the label calls; give the same one to the score client
   * @param feedFaults they must end before the run does
   */
  public record Settings(
      TrafficGenerator generator,
      HttpCluster cluster,
      ClusterClock clock,
      ClientShare share,
      long firstSequence,
      int threadCount,
      int maxOutstandingCount,
      @Nullable History history,
      List<FeedFault> feedFaults) {}

  private final Settings settings;
  private final ArrivalSchedule schedule;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final PaymentSender payments;
  private final LabelSender labels;
  private final ReplySample replySample;
  private final @Nullable ReplyLog replyLog;
  private final LongAdder acknowledgedCount = new LongAdder();
  private final CountDownLatch labelsStopped = new CountDownLatch(1);
  private volatile @Nullable Measurement measurement;
  private volatile boolean isImporting;

  private TrafficRun(
      Settings settings, ScoreClient client, LabelSender labels, @Nullable ReplyLog replyLog) {
    this.settings = settings;
    this.replyLog = replyLog;
    schedule = settings.generator().getSchedule();
    replySample = new ReplySample(settings.clock());
    payments = new PaymentSender(settings, client, new ResultRecorder(), tasks::fail);
    this.labels = labels;
  }

  /** Sends the labels over HTTP. */
  public static TrafficRun start(Settings settings, ScoreClient client) {
    return new TrafficRun(settings, client, new LabelSender(settings), null).startThreads();
  }

  /** {@code sendLabels} returns once its batch is acknowledged. */
  public static TrafficRun start(
      Settings settings, ScoreClient client, Consumer<LabelBatch> sendLabels) {
    return new TrafficRun(settings, client, new LabelSender(settings, sendLabels), null)
        .startThreads();
  }

  /** Sends the payments after {@code past}, which has been loaded, and logs their replies. */
  public static TrafficRun startAfter(
      PastTraffic past, Settings settings, ScoreClient client, ReplyLog replyLog) {
    return new TrafficRun(settings, client, new LabelSender(settings, past.labels), replyLog)
        .startThreads();
  }

  private TrafficRun startThreads() {
    startPayments();
    tasks.start("labels", this::sendLabels);
    return this;
  }

  /** Imports the payments until they have caught up with the clock, and scores the later ones. */
  public static TrafficRun startWithImport(Settings settings, ScoreClient client) {
    TrafficRun run = new TrafficRun(settings, client, new LabelSender(settings), null);
    run.isImporting = true;
    run.tasks.start("history", run::importHistory);
    run.tasks.start("labels", run::sendLabels);
    return run;
  }

  /** Returns whether {@link #startWithImport} has payments to import, or to be acknowledged. */
  public boolean isImporting() {
    return isImporting;
  }

  public TrafficGenerator getGenerator() {
    return settings.generator();
  }

  public long getAcknowledgedCount() {
    return acknowledgedCount.sum();
  }

  /** Returns the event time of the next payment to be sent. */
  public long getPosition() {
    return schedule.getEventTime(payments.getNextSequence());
  }

  /**
   * Measures a range that starts in the future and lasts at least a second. The run ends with it.
   */
  public Measurement measure(long startTime, int secondCount) {
    Measurement started = new Measurement(settings.clock(), startTime, secondCount);
    payments.limitPaymentCount(countPayments(started));
    measurement = started;
    return started;
  }

  /** Waits until the cluster clock reads {@code time}; throws if the run has failed. */
  public void sleepUntil(long time) throws InterruptedException {
    ClusterClock clock = settings.clock();
    do {
      clock.sleepUntil(Math.min(time, clock.getTime() + clock.toEventMillis(0.1)));
      tasks.checkFailure();
    } while (clock.getTime() < time);
  }

  /** Waits until every payment of this client is acknowledged. */
  public void waitForPayments() throws InterruptedException {
    sleepUntil(Objects.requireNonNull(measurement).getEndTime());
    if (!waitUntil(payments::isFinished, FINISH_TIMEOUT)) {
      throw new ClusterException(0, "the run did not finish: " + payments.describeOutstanding());
    }
  }

  /** Sends the last labels. Returns the whole run to client 0, and nothing to the others. */
  public Optional<GeneratedRun> finish() throws InterruptedException {
    return finish(true);
  }

  /** Without {@code expectsModel}, as during a pin, it waits for no round of training. */
  public Optional<GeneratedRun> finish(boolean expectsModel) throws InterruptedException {
    waitForPayments();
    labelsStopped.await();
    tasks.checkFailure();
    Measurement range = Objects.requireNonNull(measurement);
    HttpCluster cluster = settings.cluster();
    long tail =
        Math.min(
            3 * cluster.getPipeline().trainingIntervalMillis(),
            Math.max(Pipeline.MINUTE, settings.clock().toEventMillis(MAX_TAIL_SECONDS)));
    long labelTime = range.getEndTime() + (expectsModel || settings.share().count() > 1 ? tail : 0);
    sleepUntil(labelTime);
    labels.sendRound(labelTime, range.getEndTime());
    if (settings.share().index() != 0) {
      labels.sendRound(labelTime, Long.MAX_VALUE);
      return Optional.empty();
    }
    waitForOtherClients(range.getEndTime());
    long completeCut = cluster.flush();
    labels.sendRound(labelTime, Long.MAX_VALUE);
    cluster.flush();
    int version = Math.max(0, cluster.getStatus().modelVersion() - 1);
    waitUntil(
        () -> cluster.getManifests(version).stream().anyMatch(m -> m.cut() >= completeCut),
        expectsModel ? FINAL_MODEL_TIMEOUT : Duration.ZERO);
    return Optional.of(
        new GeneratedRun(
            settings.generator(),
            countPayments(range),
            labelTime,
            completeCut,
            replySample.getReplies()));
  }

  @Override
  public void close() {
    tasks.close();
  }

  private void startPayments() {
    for (int index = 0; index < settings.threadCount(); index++) {
      int threadIndex = index;
      tasks.start("payments-" + index, () -> payments.runThread(threadIndex));
    }
  }

  /** Each step is a multiple of the number of clients, so that each keeps its share. */
  private void importHistory() throws InterruptedException {
    ClusterClock clock = settings.clock();
    int clientCount = settings.share().count();
    try (HistoryLoader loader =
        new HistoryLoader(settings.generator(), settings.cluster(), settings.share())) {
      long sequence = settings.firstSequence();
      do {
        long dueCount = (schedule.countPaymentsUntil(clock.getTime()) - sequence) / clientCount;
        long rowCount = Math.clamp(dueCount, 0, IMPORT_STEP_ROW_COUNT);
        loader.submit(sequence, sequence + rowCount * clientCount);
        sequence += rowCount * clientCount;
        payments.skipPayments(rowCount * clientCount);
        acknowledgedCount.add(rowCount);
      } while (clock.toWallSeconds(clock.getTime() - getPosition()) > CAUGHT_UP_SECONDS);
      startPayments();
      loader.waitForAll();
      isImporting = false;
    }
  }

  private long countPayments(Measurement range) {
    return schedule.countPaymentsUntil(range.getEndTime() - 1);
  }

  private void sendLabels() throws InterruptedException {
    try {
      for (long endTime = Long.MAX_VALUE, time = Long.MIN_VALUE; time < endTime; ) {
        long startNanos = System.nanoTime();
        time = Math.min(settings.clock().getTime(), getPosition());
        Measurement range = measurement;
        if (range != null) {
          endTime = range.getEndTime();
          labels.limitPaymentCount(countPayments(range));
        }
        labels.sendRound(Math.min(time, endTime), endTime);
        TimeUnit.NANOSECONDS.sleep(
            startNanos + LABEL_INTERVAL_MILLIS * 1_000_000 - System.nanoTime());
      }
    } catch (RuntimeException e) {
      tasks.fail(e);
    } finally {
      labelsStopped.countDown();
    }
  }

  private void waitForOtherClients(long endTime) throws InterruptedException {
    BooleanSupplier haveFinished =
        () -> {
          CutInfo cut = settings.cluster().getStatus().cut();
          List<Long> watermarks =
              cut == null ? List.of() : cut.watermarks().stream().flatMap(List::stream).toList();
          return cut != null
              && IntStream.range(0, watermarks.size())
                  .allMatch(feed -> settings.share().owns(feed) || watermarks.get(feed) > endTime);
        };
    if (settings.share().count() > 1 && !waitUntil(haveFinished, FINISH_TIMEOUT)) {
      throw new ClusterException(0, "another client of this run did not finish");
    }
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      tasks.checkFailure();
      if (System.nanoTime() > deadlineNanos) {
        return false;
      }
      Thread.sleep(100);
    }
    return true;
  }

  private final class ResultRecorder implements PaymentSender.Listener {
    @Override
    public void onReply(Payment payment, ScoreReply reply, long sendNanos, boolean hadFailed) {
      Measurement range = measurement;
      if (range != null) {
        range.addReply(payment, reply, sendNanos, hadFailed);
      }
      if (replyLog != null) {
        long latencyNanos = System.nanoTime() - settings.clock().getDueNanos(payment);
        replyLog.addReply(payment.sequence(), latencyNanos, reply.score());
      }
      replySample.offer(payment, reply, sendNanos);
      acknowledgedCount.increment();
    }

    @Override
    public void onFailure(Payment payment, long sendNanos) {
      Measurement range = measurement;
      if (range != null) {
        range.addFailure(payment, sendNanos);
      }
    }
  }
}
