package labeljoin.workload.replay;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;
import static labeljoin.workload.api.Pipeline.MINUTE;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Auditor;
import labeljoin.workload.audit.History;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.ImportClient;
import labeljoin.workload.client.SingleCallClient;
import org.jspecify.annotations.Nullable;

/**
 * Plays past payments through a cluster, in batches of event time. After each batch it sends the
 * labels that would have arrived by the batch's end, raises every watermark to that time, and waits
 * until a model has learned from them. No payment is scored with a label from its future.
 *
 * <p>All times lie far enough behind the cluster clock that each request is old, and names the
 * newest version. So the replay's pace depends on the cluster's speed of learning, not on its
 * clock.
 */
public final class Replay {
  /** At this speed, the default training interval is shorter than a round of training. */
  private static final double CLOCK_SPEED = 3600;

  /** The retention must outlast a replay of this length in wall time. */
  private static final double MIN_WALL_SECONDS = 600;

  private static final int MAX_OUTSTANDING_COUNT = 4096;
  private static final int MAX_LABEL_BATCH_SIZE = 10_000;

  /** Upper estimates of the audit's heap for a payment, and for each of its values. */
  private static final long AUDIT_BYTES_PER_PAYMENT = 2048;

  private static final long AUDIT_BYTES_PER_VALUE = 96;
  private static final Duration TRAINING_TIMEOUT = Duration.ofSeconds(30);

  /** A round's model is published within this time, unless it is refused. */
  private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(4);

  /**
   * The replay's parameters; durations are milliseconds of event time.
   *
   * @param source the label source that reports fraud
   * @param minDelayMillis the shortest delay of a label
   */
  public record Settings(
      String source, long minDelayMillis, long maxDelayMillis, long batchMillis) {}

  private record PendingReply(PastPayment payment, CompletableFuture<ScoreReply> reply) {}

  /** Reads a stream, whose next payment it can inspect. */
  private static final class Cursor {
    private final Iterator<PastPayment> payments;
    @Nullable PastPayment current;

    Cursor(Stream<PastPayment> payments) {
      this.payments = payments.iterator();
      advance();
    }

    /** Consumes the payments while they meet {@code condition}; returns whether there was any. */
    boolean consumeWhile(Predicate<PastPayment> condition, Consumer<PastPayment> consumer) {
      boolean hasConsumed = false;
      for (; current != null && condition.test(current); advance()) {
        consumer.accept(current);
        hasConsumed = true;
      }
      return hasConsumed;
    }

    private void advance() {
      current = payments.hasNext() ? payments.next() : null;
    }
  }

  private interface Scorer {
    CompletableFuture<ScoreReply> score(ScoreRequest request, int modelVersion);
  }

  private final HttpCluster cluster;
  private final Settings settings;
  private final PastPayments payments;
  private final Consumer<String> progress;
  private final ClusterClock clock;
  private final History history;
  private final long timeShift;
  private final BiConsumer<PastPayment, ScoreReply> onReply;
  private final Cursor unscoredPayments;

  /** The payments whose shortest delay has not passed. */
  private final Cursor immaturePayments;

  private final Cursor unreportedFrauds;
  private final List<Label> unsentLabels = new ArrayList<>();
  private long scoredCount;
  private int modelVersion;

  /**
   * Prepares a replay.
   *
   * @param auditBytes the heap for the audit, which covers a sample of the ids unless all fit
   * @param onReply is called in the order of the payments, on the thread that runs the replay
   */
  public Replay(
      HttpCluster cluster,
      Settings settings,
      PastPayments payments,
      long auditBytes,
      BiConsumer<PastPayment, ScoreReply> onReply,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.settings = settings;
    this.payments = payments;
    this.onReply = onReply;
    this.progress = progress;
    clock = ClusterClock.synchronize(cluster);
    Pipeline pipeline = cluster.getPipeline();
    long paymentBytes =
        AUDIT_BYTES_PER_PAYMENT
            + AUDIT_BYTES_PER_VALUE * (pipeline.features().size() + pipeline.aggregates().size());
    history =
        new History(clock::getTime, Math.ceilDiv(payments.getCount() * paymentBytes, auditBytes));
    timeShift = chooseTimeShift();
    unscoredPayments = new Cursor(payments.readPayments());
    immaturePayments = new Cursor(payments.readPayments());
    unreportedFrauds = new Cursor(payments.readFrauds());
  }

  /** A decline is known at once, so it takes the shortest delay that the source allows. */
  private Label createLabel(PastPayment payment) {
    long labelTime =
        payment.isFraud()
            ? payment.labelTime()
            : payment.getEventTime() + settings.minDelayMillis();
    return new Label(
        payment.request().requestId(),
        labelTime + timeShift,
        payment.isFraud() ? Label.Value.FRAUD : Label.Value.DECLINED,
        0,
        null,
        payment.getEventTime() + timeShift,
        payment.isFraud() && payment.dateOnly());
  }

  /** Returns a configuration under which {@code payments} need no shift in time. */
  public static String formatConfig(
      List<Pipeline.Feature> features, PastPayments payments, Settings settings) {
    long window = settings.maxDelayMillis() + MINUTE;
    LongStream shorterWindows =
        LongStream.of(HOUR, DAY, 7 * DAY, 30 * DAY)
            .filter(
                length -> length > settings.minDelayMillis() && length < settings.maxDelayMillis());
    long origin =
        (Math.floorDiv(payments.getLastEventTime() + window + getWatermarkLag(payments), DAY) + 2)
            * DAY;
    long historyDays = Math.ceilDiv(origin - payments.getFirstEventTime(), DAY);
    return new Pipeline(
            features,
            List.of(new Pipeline.Source(settings.source(), 1, settings.minDelayMillis())),
            LongStream.concat(shorterWindows, LongStream.of(window))
                .mapToObj(Pipeline.Window::ofLength)
                .toList(),
            (historyDays + 365) * DAY,
            DAY,
            15 * MINUTE,
            0.98)
        .formatYaml(origin, CLOCK_SPEED);
  }

  /** Returns what is added to each time of the file, so that the cluster accepts it. */
  public long getTimeShift() {
    return timeShift;
  }

  /**
   * Returns whether the cluster trains often enough, in wall time, to wait for it after each batch.
   */
  public boolean waitsForModels() {
    long interval = cluster.getPipeline().trainingIntervalMillis();
    return clock.toWallSeconds(interval) < TRAINING_TIMEOUT.toSeconds() / 2.0;
  }

  /** Plays the payments without aggregates. */
  public AuditReport run() throws InterruptedException {
    var clientSettings = SingleCallClient.Settings.forThroughput(2);
    try (SingleCallClient client =
        new SingleCallClient(cluster.getEndpoints(), clientSettings, history)) {
      return playPayments(client::score);
    }
  }

  /** {@code readAggregates} returns the values of each payment in turn. */
  public AuditReport run(ImportClient client, Supplier<Map<String, Number>> readAggregates)
      throws InterruptedException {
    return playPayments(
        (request, version) ->
            client.importPayment(request, version, readAggregates.get(), history));
  }

  private AuditReport playPayments(Scorer client) throws InterruptedException {
    while (unscoredPayments.current != null) {
      long nextTime = unscoredPayments.current.getEventTime();
      long batchStart = Math.floorDiv(nextTime, settings.batchMillis()) * settings.batchMillis();
      if (sendLabels(batchStart - 1) && waitsForModels()) {
        waitForModel();
      }
      modelVersion = Math.max(modelVersion, cluster.getStatus().modelVersion());
      scoreBatch(client, batchStart + settings.batchMillis());
      progress.accept(
          String.format(
              Locale.ROOT,
              "%s | %,d of %,d rows | model %d",
              Instant.ofEpochMilli(batchStart),
              scoredCount,
              payments.getCount(),
              modelVersion));
    }
    sendLabels(getEndTime());
    boolean hasOtherData = cluster.getInitialStatus().hasData();
    AuditOptions options =
        AuditOptions.createStrict(clock.speed())
            .withOtherClients(hasOtherData)
            .withEarlierRecords(hasOtherData)
            .withCompletenessCheck(!hasOtherData);
    return Auditor.audit(cluster.getPipeline(), history, cluster, options);
  }

  /** Returns the file's time by which every label is in and every window has ended. */
  private long getEndTime() {
    Pipeline pipeline = cluster.getPipeline();
    return payments.getLastEventTime()
        + Math.max(settings.maxDelayMillis(), pipeline.getLongestWindow().lengthMillis())
        + pipeline.trainingIntervalMillis()
        + getWatermarkLag(payments);
  }

  /** A label with only a date is sent at the end of its day, and no watermark may pass it. */
  private static long getWatermarkLag(PastPayments payments) {
    return payments.hasLabelDates() ? DAY : 0;
  }

  private long chooseTimeShift() {
    long now = clock.getTime();
    long latest = now - Math.max(HOUR, clock.toEventMillis(10));
    long earliest =
        now - cluster.getPipeline().retentionMillis() + clock.toEventMillis(MIN_WALL_SECONDS);
    long startTime = payments.getFirstEventTime();
    if (startTime >= earliest && getEndTime() <= latest) {
      return 0;
    }
    long shift = Math.floorDiv(latest - getEndTime(), DAY) * DAY;
    if (startTime + shift < earliest) {
      throw new ClusterException(
          0, "the file and its windows span more than the cluster's retention; see --print-config");
    }
    return shift;
  }

  private void scoreBatch(Scorer client, long endTime) {
    ArrayDeque<PendingReply> pending = new ArrayDeque<>();
    unscoredPayments.consumeWhile(
        payment -> payment.getEventTime() < endTime,
        payment -> {
          if (pending.size() == MAX_OUTSTANDING_COUNT) {
            awaitReply(pending.removeFirst());
          }
          ScoreRequest row = payment.request();
          ScoreRequest shifted =
              new ScoreRequest(
                  row.requestId(),
                  row.eventTime() + timeShift,
                  row.merchantId(),
                  row.features(),
                  0);
          pending.addLast(new PendingReply(payment, client.score(shifted, modelVersion)));
        });
    pending.forEach(this::awaitReply);
  }

  private void awaitReply(PendingReply pending) {
    ScoreReply reply;
    try {
      reply = pending.reply.join();
    } catch (CompletionException e) {
      Throwable failure = Objects.requireNonNullElse(e.getCause(), e);
      throw new ClusterException(
          "id " + pending.payment.request().requestId() + ": " + failure.getMessage(), failure);
    }
    scoredCount++;
    onReply.accept(pending.payment, reply);
  }

  /**
   * Sends the labels and watermarks up to {@code time}; returns whether any outcome became known.
   */
  private boolean sendLabels(long time) {
    boolean hasMatured =
        immaturePayments.consumeWhile(
            payment -> payment.getEventTime() + Math.max(0, settings.minDelayMillis()) <= time,
            payment -> {
              if (payment.isDeclined()) {
                addLabel(payment);
              }
            });
    boolean hasFrauds =
        unreportedFrauds.consumeWhile(fraud -> fraud.getKnownTime() <= time, this::addLabel);
    sendLabelBatch();
    for (Pipeline.Source source : cluster.getPipeline().sources()) {
      for (int partition = 0; partition < source.partitionCount(); partition++) {
        cluster.sendLabels(
            new LabelBatch(
                source.name(), partition, List.of(), time - getWatermarkLag(payments) + timeShift),
            history);
      }
    }
    return hasMatured || hasFrauds;
  }

  private void addLabel(PastPayment payment) {
    unsentLabels.add(createLabel(payment));
    if (unsentLabels.size() == MAX_LABEL_BATCH_SIZE) {
      sendLabelBatch();
    }
  }

  private void sendLabelBatch() {
    if (!unsentLabels.isEmpty()) {
      cluster.sendLabels(
          new LabelBatch(
              settings.source(), 0, List.copyOf(unsentLabels), null, /* attributed= */ false),
          history);
      unsentLabels.clear();
    }
  }

  /**
   * Waits until a model that is trained up to the current frontiers is published, or none is
   * coming.
   */
  private void waitForModel() throws InterruptedException {
    int afterVersion = Math.max(0, modelVersion - 1);
    History.FlushCall flush = history.beginFlush();
    long cut = cluster.flush();
    flush.acknowledge(cut);
    long frontier = cluster.findCut(cut).orElseThrow().frontiers().getFirst();
    long deadlineNanos = System.nanoTime() + TRAINING_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      for (ModelManifest manifest : cluster.getManifests(afterVersion)) {
        history.observeManifest(manifest);
        if (manifest.windows().getFirst().frontier() >= frontier) {
          modelVersion = manifest.version();
          return;
        }
      }
      if (cluster.getStatus().trainedCut() >= cut) {
        deadlineNanos = Math.min(deadlineNanos, System.nanoTime() + PUBLISH_TIMEOUT.toNanos());
      }
      Thread.sleep(50);
    }
  }
}
