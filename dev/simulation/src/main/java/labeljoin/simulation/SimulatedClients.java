package labeljoin.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.record.LabelSource;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.History;
import org.jspecify.annotations.Nullable;

/**
 * Sends random traffic and records it. Beside plain payments there are batches, hedges, later
 * attempts, reused ids, old event times, early, repeated and corrected labels with and without
 * their optional fields, flushes, and honest watermarks that take another scorer than their labels.
 * It needs the features amount (float32) and country (string).
 */
public final class SimulatedClients {
  private static final long TIMEOUT_MILLIS = 400;
  private static final int MAX_SCORE_TRANSMISSIONS = 3;

  /** The auditor tries every order of an id's records, and so limits their number. */
  private static final int MAX_REUSE_COUNT = 2;

  private static final int MEAN_PAYMENT_GAP_MILLIS = 80;
  private static final int PAYMENTS_PER_BATCH_CALL = 80;

  /** A full batch takes several chunks of the log. */
  private static final int MAX_BATCH_SIZE = 100;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final PipelineConfig config;
  private final SplittableRandom random;
  private final History history;
  private final List<Feed> feeds = new ArrayList<>();
  private final List<ScoreRequest> requests = new ArrayList<>();
  private final Map<String, Integer> reuseCounts = new TreeMap<>();
  private @Nullable SimulatedAliases aliases;
  private boolean paying = true;
  private boolean stopped;
  private int openCallCount;
  private long highestJoinedCut;

  public SimulatedClients(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    config = cluster.getTypes().config();
    random = simulator.getRandom().split();
    history = new History(simulator::getEventTime);
    history.setFailureDetector(cluster::hasFailedScorer);
    for (LabelSource source : simulator.getCluster().config().labelSources()) {
      for (int partition = 0; partition < source.partitionCount(); partition++) {
        feeds.add(new Feed(source, partition));
      }
    }
    feeds.forEach(Feed::poll);
    sendPayment();
    observe();
  }

  public History getHistory() {
    return history;
  }

  /** Starts the feeds of a source that was added. They label some earlier payments too. */
  void addSource(LabelSource source) {
    for (int partition = 0; partition < source.partitionCount(); partition++) {
      Feed feed = new Feed(source, partition);
      feeds.add(feed);
      requests.stream().filter(_ -> random.nextInt(10) == 0).forEach(feed::addLabel);
      feed.poll();
    }
  }

  /** From now on, a third of the label batches name aliases. */
  public void enableAliases() {
    aliases = new SimulatedAliases(cluster, random.split());
  }

  /** Checks the reported conflicts of aliases. Call it after {@link #stop}. */
  public void checkAliasConflicts() {
    if (aliases != null) {
      aliases.checkConflicts();
    }
  }

  /** Stops new payments; labels and watermarks go on. */
  public void stopPayments() {
    paying = false;
  }

  /** Stops all traffic, and runs the simulator until every call is settled. */
  public void stop() {
    paying = false;
    stopped = true;
    simulator.waitUntil(
        "the clients' calls end",
        () -> openCallCount == 0 && (aliases == null || aliases.isIdle()),
        2 * SimulatedCluster.CALL_TIMEOUT_MILLIS);
  }

  private void sendPayment() {
    if (!paying) {
      return;
    }
    if (random.nextInt(PAYMENTS_PER_BATCH_CALL) == 0) {
      sendBatch();
    }
    ScoreRequest request = addRequest();
    long delayMillis = random.nextInt(20) == 0 ? random.nextInt(3000) : 0;
    for (int count = random.nextInt(10) == 0 ? 2 : 1; count > 0; count--) {
      simulator.scheduleMillis(delayMillis + random.nextInt(5), () -> sendScore(request, 1));
    }
    simulator.scheduleMillis(
        random.nextInt(4) == 0 ? 0 : random.nextInt(2 * MEAN_PAYMENT_GAP_MILLIS),
        this::sendPayment);
  }

  private void sendBatch() {
    List<ScoreRequest> batch =
        Stream.generate(this::addRequest).limit(1 + random.nextInt(MAX_BATCH_SIZE)).toList();
    List<History.ScoreCall> calls = batch.stream().map(history::beginScore).toList();
    List<CompletableFuture<ScoreReply>> replies =
        cluster.scoreBatch(cluster.chooseScorer(), batch, TIMEOUT_MILLIS);
    for (int index = 0; index < batch.size(); index++) {
      settleScore(batch.get(index), calls.get(index), replies.get(index), 1);
    }
  }

  /** Creates a request and its labels. */
  private ScoreRequest addRequest() {
    ScoreRequest request = createRequest();
    requests.add(request);
    for (int count = random.nextInt(3) == 0 ? 1 + random.nextInt(3) : 0; count > 0; count--) {
      feeds.get(random.nextInt(feeds.size())).addLabel(request);
    }
    return request;
  }

  private ScoreRequest createRequest() {
    Map<String, Object> features = new TreeMap<>();
    features.put("amount", (float) random.nextDouble(1000));
    if (random.nextInt(5) > 0) {
      features.put("country", "c" + random.nextInt(5));
    }
    long now = simulator.getEventTime();
    int kind = random.nextInt(40);
    ScoreRequest earlier =
        requests.isEmpty() ? null : requests.get(random.nextInt(requests.size()));
    if (kind > 2
        || earlier == null
        || reuseCounts.merge(earlier.requestId(), 1, Integer::sum) > MAX_REUSE_COUNT) {
      long ageMillis = kind == 3 ? random.nextLong(config.retentionMillis() / 4) : 0;
      return new ScoreRequest(
          "r" + requests.size(),
          now - ageMillis,
          "m" + random.nextInt(1 + random.nextInt(20)),
          features,
          0);
    }
    return switch (kind) {
      case 0 -> earlier;
      case 1 ->
          new ScoreRequest(
              earlier.requestId(),
              earlier.eventTime(),
              earlier.merchantId(),
              features,
              requests.size());
      default ->
          new ScoreRequest(
              earlier.requestId(), now, earlier.merchantId(), features, requests.size());
    };
  }

  private void sendScore(ScoreRequest request, int transmissionCount) {
    if (stopped) {
      return;
    }
    History.ScoreCall call = history.beginScore(request);
    settleScore(
        request,
        call,
        cluster.score(cluster.chooseScorer(), request, TIMEOUT_MILLIS),
        transmissionCount);
  }

  private void settleScore(
      ScoreRequest request,
      History.ScoreCall call,
      CompletableFuture<ScoreReply> reply,
      int transmissionCount) {
    // Only a request that may have expired by the time of its reply can be invalid.
    long marginMillis =
        (long) ((TIMEOUT_MILLIS + ClusterClock.MAX_SKEW_MILLIS) * config.clockSpeed());
    boolean mayBeExpired =
        request.eventTime() < simulator.getEventTime() - config.retentionMillis() + marginMillis;
    settle(
        reply,
        mayBeExpired ? call : null,
        call::acknowledge,
        () -> {
          if (transmissionCount < MAX_SCORE_TRANSMISSIONS) {
            sendScore(request, transmissionCount + 1);
          }
        });
  }

  /**
   * Flushes or reads the newest joined cut, which must never be older than one that was returned
   * before.
   */
  private void observe() {
    if (stopped) {
      return;
    }
    long lowerBound = highestJoinedCut;
    History.FlushCall flush = random.nextBoolean() ? history.beginFlush() : null;
    Runnable sendConflict = flush != null && aliases != null ? aliases.prepareConflict() : () -> {};
    settle(
        cluster.call(
            cluster.chooseScorer(),
            5000,
            scorer -> flush != null ? scorer.reads().flush() : readJoinedCut(scorer)),
        null,
        cut -> {
          if (cut.number() < lowerBound) {
            throw new AssertionError(
                "MONOTONIC_READS: joined cut " + cut.number() + " after " + lowerBound);
          }
          highestJoinedCut = Math.max(highestJoinedCut, cut.number());
          history.observeCut(cluster.getTypes().toCut(cut));
          if (flush != null) {
            flush.acknowledge(cut.number());
            sendConflict.run();
          }
        },
        () -> {});
    simulator.scheduleMillis(random.nextInt(2000), this::observe);
  }

  private CompletableFuture<CutSummary> readJoinedCut(SimulatedScorer scorer) {
    return random.nextBoolean()
        ? scorer.reads().readCut(null)
        : scorer
            .status()
            .readCurrentStatus()
            .thenApply(status -> Objects.requireNonNull(status.cut()));
  }

  /** {@code refusableCall} is null if the call is valid, and must not be refused. */
  private <T> void settle(
      CompletableFuture<T> future,
      History.@Nullable Call refusableCall,
      Consumer<T> onAcknowledged,
      Runnable onUncertain) {
    openCallCount++;
    future.whenComplete(
        (value, failure) ->
            simulator.scheduleMillis(
                0,
                () -> {
                  openCallCount--;
                  if (failure == null) {
                    onAcknowledged.accept(value);
                  } else if (((ServiceException) ServiceException.unwrap(failure)).getCode()
                      == ErrorCode.UNAVAILABLE) {
                    onUncertain.run();
                  } else if (refusableCall != null) {
                    refusableCall.refuse();
                  } else {
                    throw new AssertionError("VALID_INPUT: " + failure.getMessage(), failure);
                  }
                }));
  }

  /** One source partition. It sends each batch until it is acknowledged. */
  private final class Feed {
    private final LabelSource source;
    private final int partition;
    private final List<Label> unsent = new ArrayList<>();

    Feed(LabelSource source, int partition) {
      this.source = source;
      this.partition = partition;
    }

    void addLabel(ScoreRequest request) {
      long delayMillis =
          source.minDelayMillis()
              + 1
              + random.nextLong(
                  config.windows().get(random.nextInt(config.windows().size())).lengthMillis());
      Label.Value value = Label.Value.values()[random.nextInt(Label.Value.values().length)];
      unsent.add(createLabel(request, delayMillis, value, 0));
      if (random.nextInt(5) == 0) {
        unsent.add(
            createLabel(
                request,
                2 * delayMillis,
                value == Label.Value.FRAUD ? Label.Value.LEGIT : Label.Value.FRAUD,
                1));
      }
    }

    /** The optional fields depend on the delay alone, so they take nothing from {@code random}. */
    private static Label createLabel(
        ScoreRequest request, long delayMillis, Label.Value value, int revision) {
      SplittableRandom fields = new SplittableRandom(delayMillis);
      return new Label(
          request.requestId(),
          request.eventTime() + delayMillis,
          value,
          revision,
          fields.nextBoolean() ? "dispute-" + fields.nextInt(2) : null,
          fields.nextInt(4) == 0 ? request.eventTime() : null,
          fields.nextInt(8) == 0);
    }

    void poll() {
      long now = simulator.getEventTime();
      List<Label> due = unsent.stream().filter(label -> label.labelTime() <= now).toList();
      unsent.removeIf(label -> label.labelTime() <= now && random.nextInt(10) > 0);
      Runnable next = () -> simulator.scheduleMillis(random.nextInt(600), this::poll);
      if (aliases != null && !stopped && !due.isEmpty() && random.nextInt(3) == 0) {
        LabelBatch batch = new LabelBatch(source.name(), partition, due, null);
        History.LabelCall call = history.beginLabels(batch);
        aliases.sendLabels(
            batch,
            () -> {
              call.acknowledge();
              send(new LabelBatch(source.name(), partition, List.of(), now), next);
            });
      } else if (due.isEmpty() || random.nextInt(3) == 0) {
        send(new LabelBatch(source.name(), partition, due, now), next);
      } else {
        send(
            new LabelBatch(source.name(), partition, due, null),
            () -> send(new LabelBatch(source.name(), partition, List.of(), now), next));
      }
    }

    private void send(LabelBatch batch, Runnable next) {
      if (stopped) {
        return;
      }
      History.LabelCall call = history.beginLabels(batch);
      settle(
          cluster.sendLabels(cluster.chooseScorer(), batch, TIMEOUT_MILLIS),
          null,
          count -> {
            call.acknowledge();
            next.run();
          },
          () -> simulator.scheduleMillis(100, () -> send(batch, next)));
    }
  }
}
