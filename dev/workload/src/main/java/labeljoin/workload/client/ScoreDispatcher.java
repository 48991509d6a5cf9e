package labeljoin.workload.client;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.Endpoints;
import labeljoin.client.HedgeDelay;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.History;
import org.jspecify.annotations.Nullable;

/**
 * Routes the scoring requests of one event loop to scorers. A request goes to the next scorer that
 * is not excluded and has a free connection, or waits. It goes to another scorer if its
 * transmission fails, or once more if it has no reply after the hedge delay, and again whenever its
 * newest scorer is silent. Hedges are limited to a share of the requests, so that they cannot
 * double the load on a cluster that is slow everywhere. A scorer that is far slower than another
 * skips most of its turns.
 *
 * <p>As rule 3 asks, each further transmission raises {@code attempt}, and only the reply to the
 * newest one is used.
 */
final class ScoreDispatcher {
  private static final double HEDGE_CREDIT_PER_REQUEST = 0.1;
  private static final double MAX_HEDGE_CREDIT = 1000;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 100;
  private static final long RETRY_DELAY_MILLIS = 20;

  /** A request, until it has a result. */
  private static final class Pending {
    final ScoreRequest request;
    final @Nullable Integer modelVersion;
    final CompletableFuture<ScoreReply> result = new CompletableFuture<>();
    final long startNanos = System.nanoTime();
    @Nullable ScorerPool lastScorer;
    int transmissionCount;
    long lastSentNanos;

    /** Whether the newest transmission has failed. */
    boolean hasFailed;

    int failureCount;
    String lastFailure = "no scorer was available";

    Pending(ScoreRequest request, @Nullable Integer modelVersion) {
      this.modelVersion = modelVersion;
      this.request = request;
    }
  }

  /** With {@code watchedScorer}, it hedges only once that is silent, and else starts again. */
  private record HedgeTimer(
      Pending pending, int transmissionCount, long sentNanos, @Nullable ScorerPool watchedScorer) {
    HedgeTimer(Pending pending) {
      this(pending, pending.transmissionCount, pending.lastSentNanos, null);
    }

    boolean isObsolete() {
      return pending.result.isDone() || pending.transmissionCount > transmissionCount;
    }
  }

  final LongAdder requestCount = new LongAdder();
  final LongAdder hedgedCount = new LongAdder();
  final LongAdder retriedCount = new LongAdder();

  private final EventLoop loop;
  private final SingleCallClient.Settings settings;
  private final @Nullable History history;
  private final HedgeDelay hedgeDelay;
  private final RequestEncoder encoder;
  private final List<ScorerPool> scorers;
  private final ArrayDeque<Pending> waiting = new ArrayDeque<>();
  private final ArrayDeque<Pending> byStartTime = new ArrayDeque<>();
  private final ArrayDeque<HedgeTimer> hedgeTimers = new ArrayDeque<>();
  private double hedgeCredit = MAX_HEDGE_CREDIT;
  private double bestLatencyNanos = Double.POSITIVE_INFINITY;
  private int nextScorerIndex;

  ScoreDispatcher(
      EventLoop loop,
      int threadIndex,
      Endpoints endpoints,
      SingleCallClient.Settings settings,
      @Nullable History history) {
    this.loop = loop;
    this.settings = settings;
    this.history = history;
    encoder = settings.protocol().createEncoder();
    hedgeDelay = new HedgeDelay(settings.hedgeDelay());
    List<URI> urls = endpoints.scorerUrls();
    int poolCount = urls.size() * settings.threadCount();
    scorers =
        IntStream.range(0, urls.size())
            .mapToObj(
                index -> {
                  int poolIndex = threadIndex * urls.size() + index;
                  int connectionCount =
                      Math.ceilDiv(settings.connectionCount() - poolIndex, poolCount);
                  return new ScorerPool(
                      loop, urls.get(index), endpoints, settings, Math.max(1, connectionCount));
                })
            .toList();
  }

  void start() {
    loop.scheduleWithFixedDelay(this::runTimers, 0, 1, TimeUnit.MILLISECONDS);
    loop.scheduleWithFixedDelay(
        () -> scorers.forEach(ScorerPool::maintainConnections),
        0,
        MAINTENANCE_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  CompletableFuture<ScoreReply> submit(ScoreRequest request, @Nullable Integer modelVersion) {
    Pending pending = new Pending(request, modelVersion);
    requestCount.increment();
    loop.execute(
        () -> {
          hedgeCredit = Math.min(MAX_HEDGE_CREDIT, hedgeCredit + HEDGE_CREDIT_PER_REQUEST);
          byStartTime.add(pending);
          waiting.add(pending);
          sendWaiting();
        });
    return pending.result;
  }

  private void sendWaiting() {
    while (!waiting.isEmpty()) {
      Pending pending = waiting.element();
      if (!pending.result.isDone()) {
        ScorerPool scorer = chooseScorer(pending.lastScorer);
        if (scorer == null && (scorer = chooseScorer(null)) == null) {
          return;
        }
        boolean isFirst = pending.lastScorer == null;
        transmit(pending, scorer);
        hedgeTimers.add(new HedgeTimer(pending));
        if (isFirst && scorer.latency.isSlow()) {
          tryHedge(pending);
        } else if (isFirst
            && ThreadLocalRandom.current().nextDouble() < settings.duplicateShare()) {
          sendDuplicate(pending, scorers.get((scorers.indexOf(scorer) + 1) % scorers.size()));
        }
      }
      waiting.remove();
    }
  }

  private boolean tryHedge(Pending pending) {
    ScorerPool scorer = hedgeCredit >= 1 ? chooseScorer(pending.lastScorer) : null;
    if (scorer != null) {
      hedgeCredit--;
      hedgedCount.increment();
      transmit(pending, scorer);
    }
    return scorer != null;
  }

  private void sendDuplicate(Pending pending, ScorerPool scorer) {
    if (scorer.isAvailable(System.nanoTime(), hedgeDelay.getNanos())) {
      transmit(pending, scorer);
    }
  }

  private void runTimers() {
    long now = System.nanoTime();
    bestLatencyNanos = Double.POSITIVE_INFINITY;
    for (ScorerPool scorer : scorers) {
      if (scorer.isAvailable(now, hedgeDelay.getNanos())) {
        bestLatencyNanos = Math.min(bestLatencyNanos, scorer.latency.getMeanNanos());
      }
    }
    while (!hedgeTimers.isEmpty()
        && (now - hedgeTimers.element().sentNanos() >= hedgeDelay.getNanos()
            || hedgeTimers.element().isObsolete())) {
      HedgeTimer timer = hedgeTimers.element();
      if (!timer.isObsolete() && !timer.pending().hasFailed) {
        ScorerPool watched = timer.watchedScorer();
        if (watched != null && !watched.isSilent(now, hedgeDelay.getNanos())) {
          watchScorer(timer.pending(), watched);
        } else if (!tryHedge(timer.pending())) {
          break;
        }
      }
      hedgeTimers.remove();
    }
    while (!byStartTime.isEmpty()
        && (byStartTime.element().result.isDone()
            || now - byStartTime.element().startNanos > settings.timeout().toNanos())) {
      Pending pending = byStartTime.remove();
      if (!pending.result.isDone()) {
        pending.result.completeExceptionally(
            new ClusterException(0, "scoring timed out: " + pending.lastFailure));
      }
    }
    sendWaiting();
  }

  /** A hedge or a duplicate may go to another scorer of a zone that has just failed. */
  private void watchScorer(Pending pending, ScorerPool scorer) {
    hedgeTimers.add(new HedgeTimer(pending, pending.transmissionCount, System.nanoTime(), scorer));
  }

  private @Nullable ScorerPool chooseScorer(@Nullable ScorerPool excluded) {
    long now = System.nanoTime();
    ScorerPool slowScorer = null;
    for (int count = 0; count < scorers.size(); count++) {
      nextScorerIndex = (nextScorerIndex + 1) % scorers.size();
      ScorerPool scorer = scorers.get(nextScorerIndex);
      if (!scorer.equals(excluded) && scorer.isAvailable(now, hedgeDelay.getNanos())) {
        if (scorer.latency.takeTurn(bestLatencyNanos)) {
          return scorer;
        }
        slowScorer = scorer;
      }
    }
    return slowScorer;
  }

  private void transmit(Pending pending, ScorerPool scorer) {
    int index = pending.transmissionCount++;
    ScoreRequest request =
        index == 0
            ? pending.request
            : pending.request.withAttempt(pending.request.attempt() + index);
    byte[] body = encoder.encodeRequest(request, pending.modelVersion);
    pending.lastScorer = scorer;
    pending.hasFailed = false;
    History.ScoreCall call =
        history == null ? null : history.beginScore(request, pending.modelVersion);
    long sentNanos = System.nanoTime();
    pending.lastSentNanos = sentNanos;
    if (index > 0) {
      watchScorer(pending, scorer);
    }
    scorer.send(
        body,
        (status, reply, failure) -> {
          long now = System.nanoTime();
          if (reply != null) {
            scorer.latency.recordReply(now, now - sentNanos);
            if (!pending.result.isDone()) {
              hedgeDelay.recordReply(now - sentNanos);
            }
          }
          if (call != null && reply != null) {
            call.acknowledge(reply);
          } else if (call != null && isRefusal(status)) {
            call.refuse();
          }
          if (index == pending.transmissionCount - 1) {
            handleResponse(pending, status, reply, failure);
          } else if (!pending.result.isDone()) {
            scheduleFurtherHedge(pending, reply == null ? 0 : now - sentNanos);
          }
        });
  }

  /** Waits twice the superseded reply's latency, so that hedges cannot supersede every reply. */
  private void scheduleFurtherHedge(Pending pending, long latencyNanos) {
    HedgeTimer timer = new HedgeTimer(pending);
    long delayNanos = timer.sentNanos() + 2 * latencyNanos - System.nanoTime();
    loop.schedule(() -> hedgeTimers.add(timer), delayNanos, TimeUnit.NANOSECONDS);
  }

  private static boolean isRefusal(int status) {
    return status >= 400 && status < 500;
  }

  private void handleResponse(
      Pending pending, int status, @Nullable ScoreReply reply, String failure) {
    if (reply != null) {
      pending.result.complete(reply);
      sendWaiting();
      return;
    }
    pending.lastFailure = status + " " + failure;
    pending.hasFailed = true;
    if (isRefusal(status)) {
      pending.result.completeExceptionally(
          new ClusterException(status, "scoring failed: " + pending.lastFailure));
    } else if (!pending.result.isDone()) {
      retriedCount.increment();
      long delayMillis = pending.failureCount++ * RETRY_DELAY_MILLIS;
      loop.schedule(() -> waiting.addFirst(pending), delayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
