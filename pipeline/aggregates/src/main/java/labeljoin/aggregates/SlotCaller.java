package labeljoin.aggregates;

import static labeljoin.aggregates.CopyRoles.COPY_COUNT;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.copy.AggregateProtocol.Coverage;
import labeljoin.aggregates.copy.AggregateProtocol.Mode;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Metrics;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends each batch of one slot to its three copies, and gets two answers that together have every
 * acknowledged request. Used on the sender's loop.
 *
 * <p>Reading costs a copy far more than storing, so only the <em>reader</em> answers every request.
 * The <em>witness</em> answers only for the keys of its batches that the reader may lack, and says
 * what it has assumed of the reader. The <em>standby</em> only stores. If a copy fails or is late,
 * or the assumption is wrong, the others read in full, and any two such answers suffice.
 *
 * <p>After a batch without two answers, the slot has an <em>outage</em>. One batch at a time is
 * then sent as a <em>probe</em>, and the others only if that is answered in time. Further calls
 * would keep the queues of overloaded copies full, and push the batches that those must still fetch
 * out of their peers' memory.
 */
final class SlotCaller {
  /** In an outage, a batch waits this long, or until it is late, so scoring keeps its bound. */
  private static final long MIN_OUTAGE_DEADLINE_MICROS = 10_000;

  /** A further probe is sent after this long, although the last has had no result. */
  private static final long MAX_PROBE_INTERVAL_MICROS = 50_000;

  /** A call is late after the mean latency, four mean deviations as in TCP, and this. */
  private static final long HEDGE_MARGIN_MICROS = 1500;

  private static final int SMOOTHING_CALL_COUNT = 32;

  /** The metrics of all slots. */
  record CallMetrics(DoubleConsumer latencySeconds, LongConsumer hedgeCount) {
    static CallMetrics register(Metrics metrics) {
      return new CallMetrics(
          metrics.addHistogram(
              "aggregate_call_seconds", "The time until two copies of aggregates answer a batch."),
          metrics.addCounter(
              "aggregate_hedged_calls_total",
              "Further calls to copies of aggregates, since another was late, behind or down."));
    }
  }

  private record HeldBatch(
      Placement placement, Batch batch, CompletableFuture<List<Answers>> result) {}

  private final NodeContext context;
  private final EventLoop loop;
  private final PlacementView view;
  private final Slot slot;
  private final CopyRoles roles;
  private final CallMetrics metrics;
  private final long deadlineMillis;
  private final ArrayDeque<HeldBatch> heldBatches = new ArrayDeque<>();
  private long meanLatencyMicros;
  private long meanDeviationMicros;
  private boolean hasOutage;
  private long nextProbeMicros = Long.MIN_VALUE;

  /** By copy: whether the last of its calls that has ended has failed. */
  private final boolean[] isFailing = new boolean[COPY_COUNT];

  SlotCaller(
      NodeContext context,
      EventLoop loop,
      PlacementView view,
      Slot slot,
      int zoneIndex,
      CallMetrics metrics) {
    this.context = context;
    this.loop = loop;
    this.view = view;
    this.slot = slot;
    this.metrics = metrics;
    roles = new CopyRoles(context.getClock(), zoneIndex);
    deadlineMillis = context.getLimits().aggregates().deadlineMillis();
  }

  /**
   * Returns two answers, or none, to a batch of mode {@code READ} or {@code STORE}. Never fails.
   */
  CompletableFuture<List<Answers>> callCopies(Placement placement, Batch batch) {
    if (hasOutage && !batch.sections().isEmpty()) {
      if (getNowMicros() < nextProbeMicros) {
        return holdBatch(placement, batch);
      }
      nextProbeMicros = getNowMicros() + MAX_PROBE_INTERVAL_MICROS;
    }
    QuorumCall call = new QuorumCall(placement, batch);
    call.start();
    return call.result;
  }

  private CompletableFuture<List<Answers>> holdBatch(Placement placement, Batch batch) {
    HeldBatch held = new HeldBatch(placement, batch, new CompletableFuture<>());
    heldBatches.addLast(held);
    loop.scheduleMicros(
        getOutageDeadlineMicros(),
        () -> {
          if (heldBatches.remove(held)) {
            held.result.complete(List.of());
          }
        });
    return held.result;
  }

  private void endOutage() {
    hasOutage = false;
    for (HeldBatch held; (held = heldBatches.pollFirst()) != null; ) {
      callCopies(held.placement, held.batch).thenAccept(held.result::complete);
    }
  }

  private long getOutageDeadlineMicros() {
    return Math.max(MIN_OUTAGE_DEADLINE_MICROS, getHedgeDelayMicros());
  }

  private long getHedgeDelayMicros() {
    return Math.min(
        meanLatencyMicros + 4 * meanDeviationMicros + HEDGE_MARGIN_MICROS,
        1000 * deadlineMillis / 2);
  }

  private void recordLatency(long latencyMicros) {
    metrics.latencySeconds.accept(latencyMicros / 1e6);
    // One stall must not delay the hedges after it.
    long errorMicros = Math.min(latencyMicros, 2 * getHedgeDelayMicros()) - meanLatencyMicros;
    meanLatencyMicros += errorMicros / SMOOTHING_CALL_COUNT;
    meanDeviationMicros += (Math.abs(errorMicros) - meanDeviationMicros) / SMOOTHING_CALL_COUNT;
  }

  private long getNowMicros() {
    return context.getClock().getMonotonicNanos() / 1000;
  }

  private final class QuorumCall {
    final CompletableFuture<List<Answers>> result = new CompletableFuture<>();
    private final Placement placement;
    private final Batch batch;
    private final long startMicros = getNowMicros();
    private final boolean isProbe = hasOutage;
    private final int readerIndex = roles.getReaderIndex();
    private final int standbyIndex = roles.getStandbyIndex();
    private final int witnessIndex = CopyRoles.getThirdIndex(readerIndex, standbyIndex);

    /** By copy: its answers in the batch's own mode, or a confirmation that omits none. */
    private final @Nullable Answers[] fullAnswers = new Answers[COPY_COUNT];

    private @Nullable Answers confirmation;
    private EventLoop.@Nullable Timer timer;

    /** Bit sets of the copies that were called in the batch's own mode, and that have failed. */
    private int askedMask;

    private int failedMask;
    private boolean hasQuorum;

    QuorumCall(Placement placement, Batch batch) {
      this.placement = placement;
      this.batch = batch;
    }

    void start() {
      if (isProbe || batch.mode() == Mode.STORE || batch.sections().isEmpty()) {
        for (int index = 0; index < COPY_COUNT; index++) {
          askCopy(index);
        }
        if (isProbe) {
          timer = loop.scheduleMicros(getOutageDeadlineMicros(), () -> result.complete(List.of()));
        }
      } else {
        askCopy(readerIndex);
        callCopy(witnessIndex, batch.withMode(Mode.CONFIRM, readerIndex));
        callCopy(standbyIndex, batch.withMode(Mode.STORE, readerIndex));
        timer = loop.scheduleMicros(getHedgeDelayMicros(), this::hedge);
      }
    }

    private void askCopy(int index) {
      askedMask |= 1 << index;
      callCopy(index, batch.withMode(batch.mode(), witnessIndex));
    }

    private void hedge() {
      hedgeTo(standbyIndex);
      if (isWitnessReadNeeded()) {
        hedgeTo(witnessIndex);
      }
    }

    /**
     * The witness's full answers complete either the standby's, or the reader's that it could not
     * confirm. While a zone is down, any other read would add load to a copy that has no
     * substitute.
     */
    private boolean isWitnessReadNeeded() {
      return fullAnswers[readerIndex] == null
          ? !isFailing[standbyIndex] || fullAnswers[standbyIndex] != null
          : confirmation != null;
    }

    private void hedgeTo(int index) {
      if (!result.isDone()
          && ((askedMask | failedMask) & 1 << index) == 0
          && fullAnswers[index] == null) {
        metrics.hedgeCount.accept(1);
        askCopy(index);
      }
    }

    private void callCopy(int index, Batch request) {
      String nodeId = slot.nodeIds().get(index);
      loop.onComplete(
          context.getNetwork().call(nodeId, AggregateProtocol.COUNT, request, deadlineMillis, loop),
          answers -> handleAnswers(index, request, answers),
          _ -> {
            isFailing[index] = true;
            if (!isStandbyCall(request)) {
              addFailure(index);
            }
          });
    }

    private boolean isStandbyCall(Batch request) {
      return request.mode() == Mode.STORE && batch.mode() == Mode.READ;
    }

    /** Whichever side has the newer placement passes it on, so neither needs the controller. */
    private void handleAnswers(int index, Batch request, Answers answers) {
      isFailing[index] = false;
      if (answers.epoch() < placement.epoch()) {
        callCopy(index, request.withPlacement(Codec.encode(placement)));
      } else if (answers.epoch() > placement.epoch()) {
        view.adoptPlacement(Codec.decode(answers.contents().getFirst(), Placement.class));
        finish(List.of());
      } else if (isStandbyCall(request)) {
        if (getNowMicros() - startMicros < getHedgeDelayMicros()) {
          roles.recordPrompt(index);
        }
      } else if (!hasQuorum) {
        addAnswers(index, request.mode(), answers);
      }
    }

    private void addAnswers(int index, Mode mode, Answers answers) {
      if (mode == Mode.CONFIRM && !answers.coverage().equals(Coverage.NONE)) {
        confirmation = answers;
      } else {
        fullAnswers[index] = answers;
        for (int otherIndex = 0; otherIndex < COPY_COUNT; otherIndex++) {
          Answers other = fullAnswers[otherIndex];
          if (other != null && otherIndex != index) {
            finishQuorum(other, answers, CopyRoles.getThirdIndex(index, otherIndex));
            return;
          }
        }
      }
      if (index == standbyIndex) {
        hedgeTo(witnessIndex);
        return;
      }
      Answers read = fullAnswers[readerIndex];
      if (read == null || confirmation == null) {
        return;
      }
      if (read.coverage().includes(confirmation.coverage())) {
        finishQuorum(read, confirmation, standbyIndex);
      } else {
        roles.recordLagging(readerIndex);
        hedge();
      }
    }

    private void finishQuorum(Answers first, Answers second, int silentIndex) {
      hasQuorum = true;
      recordLatency(getNowMicros() - startMicros);
      if (silentIndex != standbyIndex && !batch.sections().isEmpty()) {
        roles.recordSilent(silentIndex);
      }
      finish(List.of(first, second));
      endOutage();
    }

    private void addFailure(int index) {
      failedMask |= 1 << index;
      if (Integer.bitCount(failedMask) < COPY_COUNT - 1) {
        hedge();
      } else if (!hasQuorum && Integer.bitCount(failedMask) == COPY_COUNT - 1) {
        hasOutage = true;
        nextProbeMicros = isProbe ? Long.MIN_VALUE : nextProbeMicros;
        finish(List.of());
      }
    }

    private void finish(List<Answers> answers) {
      if (timer != null) {
        timer.cancel();
      }
      result.complete(answers);
    }
  }
}
