package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.copy.AggregateProtocol.StoredBatches;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Gets two answers for each batch of one slot. Answering costs a copy more than storing, so it asks
 * only two. The third, the standby, is asked once one of them has failed or is late, and otherwise
 * gets the answered batches in bulk. Whichever copy was not needed is the standby from then on.
 * Used on the sender's loop.
 */
final class SlotCaller {
  /** Applies while the last batch got no two answers, so that scoring keeps its bound. */
  private static final long OUTAGE_DEADLINE_MILLIS = 10;

  /** A large key's values may lack the last 100 ms, and the standby answers other scorers. */
  private static final long STORE_DELAY_MILLIS = 20;

  /** A call is late after twice the mean latency and this. */
  private static final long HEDGE_MARGIN_MICROS = 1500;

  private static final int SMOOTHING_CALL_COUNT = 32;

  /** A copy that was late or has failed stays the standby for at least this long. */
  private static final long MIN_STANDBY_MILLIS = 1000;

  private final NodeContext context;
  private final EventLoop loop;
  private final PlacementView view;
  private final Slot slot;
  private final long deadlineMillis;
  private final String defaultStandbyId;
  private String standbyId;
  private long standbySinceMillis;

  /** The answered batches that the standby has not been sent. */
  private List<Batch> unstoredBatches = new ArrayList<>();

  private long meanLatencyMicros;
  private boolean hasOutage;

  /**
   * It prefers the copies of {@code zoneIndex} and the next zone, which spreads the reads evenly.
   */
  SlotCaller(NodeContext context, EventLoop loop, PlacementView view, Slot slot, int zoneIndex) {
    this.context = context;
    this.loop = loop;
    this.view = view;
    this.slot = slot;
    deadlineMillis = context.getLimits().aggregates().deadlineMillis();
    defaultStandbyId = slot.nodeIds().get((zoneIndex + 2) % slot.nodeIds().size());
    standbyId = defaultStandbyId;
  }

  /** Returns the first two answers, or none. It never fails. */
  CompletableFuture<List<Answers>> callCopies(Placement placement, Batch batch) {
    QuorumCall call = new QuorumCall(placement, batch);
    call.start();
    return call.result;
  }

  private long getHedgeDelayMicros() {
    return Math.min(2 * meanLatencyMicros + HEDGE_MARGIN_MICROS, 1000 * deadlineMillis / 4);
  }

  private long getNowMicros() {
    return context.getClock().getMonotonicNanos() / 1000;
  }

  private void setStandby(String nodeId) {
    if (!nodeId.equals(standbyId)) {
      sendUnstoredBatches();
      standbyId = nodeId;
      standbySinceMillis = context.getClock().getMonotonicMillis();
    }
  }

  private void storeLater(String nodeId, Batch batch) {
    if (!nodeId.equals(standbyId)) {
      sendStoredBatches(nodeId, List.of(batch));
      return;
    }
    if (unstoredBatches.isEmpty()) {
      loop.scheduleMillis(STORE_DELAY_MILLIS, this::sendUnstoredBatches);
    }
    unstoredBatches.add(batch);
  }

  private void sendUnstoredBatches() {
    if (!unstoredBatches.isEmpty()) {
      sendStoredBatches(standbyId, unstoredBatches);
      unstoredBatches = new ArrayList<>();
    }
  }

  /** A copy fetches from its peers what it has missed. A quick reply shows that it could answer. */
  private void sendStoredBatches(String nodeId, List<Batch> batches) {
    long startMicros = getNowMicros();
    loop.onComplete(
        context
            .getNetwork()
            .call(
                nodeId, AggregateProtocol.STORE, new StoredBatches(batches), deadlineMillis, loop),
        _ -> {
          if (nodeId.equals(standbyId)
              && getNowMicros() - startMicros < getHedgeDelayMicros()
              && context.getClock().getMonotonicMillis() - standbySinceMillis
                  >= MIN_STANDBY_MILLIS) {
            setStandby(defaultStandbyId);
          }
        },
        _ -> {});
  }

  private final class QuorumCall {
    final CompletableFuture<List<Answers>> result = new CompletableFuture<>();
    private final Placement placement;
    private final Batch batch;
    private final long startMicros = getNowMicros();
    private final String thirdId = standbyId;
    private final List<String> silentIds = new ArrayList<>(slot.nodeIds());
    private EventLoop.@Nullable Timer timer;
    private @Nullable Answers first;
    private boolean isThirdCalled;
    private int failureCount;

    QuorumCall(Placement placement, Batch batch) {
      this.placement = placement;
      this.batch = batch;
    }

    void start() {
      for (String nodeId : slot.nodeIds()) {
        if (!nodeId.equals(thirdId)) {
          callCopy(nodeId, batch);
        }
      }
      if (hasOutage) {
        callThirdCopy();
        timer = loop.scheduleMillis(OUTAGE_DEADLINE_MILLIS, () -> result.complete(List.of()));
      } else {
        timer = loop.scheduleMicros(getHedgeDelayMicros(), this::callThirdCopy);
      }
    }

    private void callThirdCopy() {
      if (!isThirdCalled && !result.isDone()) {
        isThirdCalled = true;
        callCopy(thirdId, batch);
      }
    }

    private void callCopy(String nodeId, Batch request) {
      loop.onComplete(
          context.getNetwork().call(nodeId, AggregateProtocol.COUNT, request, deadlineMillis, loop),
          answers -> handleAnswers(nodeId, answers),
          _ -> addFailure());
    }

    /** Whichever side has the newer placement passes it on, so neither needs the controller. */
    private void handleAnswers(String nodeId, Answers answers) {
      if (answers.epoch() < placement.epoch()) {
        callCopy(nodeId, batch.withPlacement(Codec.encode(placement)));
      } else if (answers.epoch() > placement.epoch()) {
        view.adoptPlacement(Codec.decode(answers.contents().getFirst(), Placement.class));
        finish(List.of());
      } else {
        silentIds.remove(nodeId);
        if (first == null) {
          first = answers;
        } else if (!silentIds.isEmpty()) {
          recordQuorum();
          finish(List.of(first, answers));
        }
      }
    }

    private void recordQuorum() {
      hasOutage = false;
      long latencyMicros = Math.min(getNowMicros() - startMicros, 2 * getHedgeDelayMicros());
      meanLatencyMicros += (latencyMicros - meanLatencyMicros) / SMOOTHING_CALL_COUNT;
      if (!silentIds.contains(thirdId)) {
        setStandby(silentIds.getFirst());
      } else if (!isThirdCalled && !batch.sections().isEmpty()) {
        storeLater(thirdId, batch);
      }
    }

    private void addFailure() {
      callThirdCopy();
      if (++failureCount == slot.nodeIds().size() - 1) {
        hasOutage = true;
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
