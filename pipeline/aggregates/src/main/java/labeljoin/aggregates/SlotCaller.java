package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends each batch of one slot to its three copies, and gets two answers. Answering costs a copy
 * more than storing, so the third, the standby, is asked to answer only once another has failed or
 * is late. Whichever copy was not needed is the standby from then on. Used on the sender's loop.
 */
final class SlotCaller {
  /** Applies while the last batch got no two answers, so that scoring keeps its bound. */
  private static final long OUTAGE_DEADLINE_MILLIS = 10;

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
      standbyId = nodeId;
      standbySinceMillis = context.getClock().getMonotonicMillis();
    }
  }

  /** A standby that has stored a batch quickly, and is in sync, could answer again. */
  private void recordStored(String nodeId, long latencyMicros) {
    if (nodeId.equals(standbyId)
        && latencyMicros < getHedgeDelayMicros()
        && context.getClock().getMonotonicMillis() - standbySinceMillis >= MIN_STANDBY_MILLIS) {
      setStandby(defaultStandbyId);
    }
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
    private boolean isThirdAsked;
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
        askThirdCopy();
        timer = loop.scheduleMillis(OUTAGE_DEADLINE_MILLIS, () -> result.complete(List.of()));
      } else if (batch.isRead()) {
        callCopy(thirdId, batch.withoutRead());
        timer = loop.scheduleMicros(getHedgeDelayMicros(), this::askThirdCopy);
      } else {
        askThirdCopy();
      }
    }

    private void askThirdCopy() {
      if (!isThirdAsked && !result.isDone()) {
        isThirdAsked = true;
        callCopy(thirdId, batch);
      }
    }

    private void callCopy(String nodeId, Batch request) {
      loop.onComplete(
          context.getNetwork().call(nodeId, AggregateProtocol.COUNT, request, deadlineMillis, loop),
          answers -> handleAnswers(nodeId, request, answers),
          _ -> {
            if (request.isRead() == batch.isRead()) {
              addFailure();
            }
          });
    }

    /** Whichever side has the newer placement passes it on, so neither needs the controller. */
    private void handleAnswers(String nodeId, Batch request, Answers answers) {
      if (answers.epoch() < placement.epoch()) {
        callCopy(nodeId, request.withPlacement(Codec.encode(placement)));
      } else if (answers.epoch() > placement.epoch()) {
        view.adoptPlacement(Codec.decode(answers.contents().getFirst(), Placement.class));
        finish(List.of());
      } else if (request.isRead() != batch.isRead()) {
        recordStored(nodeId, getNowMicros() - startMicros);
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
      if (batch.isRead() && !silentIds.contains(thirdId)) {
        setStandby(silentIds.getFirst());
      }
    }

    private void addFailure() {
      askThirdCopy();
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
