package labeljoin.control;

import static labeljoin.control.agent.ClockProtocol.MEDIAN_TIME;
import static labeljoin.control.agent.ClockProtocol.NODE_TIME;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import labeljoin.control.agent.ClockProtocol;
import labeljoin.control.agent.ClockProtocol.WallTime;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/**
 * Gives a scorer's {@link ClusterClock} its reference, so that a wrong wall clock neither admits a
 * watermark from the future nor misleads a source that derives its watermarks from the scorer's
 * time.
 *
 * <p>The reference is the controller's median of all clocks. Without a controller it is the median
 * of one scorer's clock per zone, this scorer's included. If neither is available, the previous
 * reference stays.
 *
 * <p>A controller that has just been paused computes its median from queued heartbeats. So a sample
 * that disagrees with a confirmed clock counts only if the next round's does too.
 */
public final class ClockSynchronizer {
  private static final String HEALTH_COMPONENT = "control.clock";
  private static final long UNCONFIRMED_INTERVAL_MILLIS = 100;
  private static final long CHECK_INTERVAL_MILLIS = 1000;
  private static final long REFRESH_INTERVAL_MILLIS = 10_000;
  private static final int MAX_PEER_COUNT = 4;

  /** The error of a sample is at most half of this, which is within the clock's tolerance. */
  private static final long MAX_ROUND_TRIP_MILLIS = ClusterClock.MAX_SKEW_MILLIS;

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final Clock clock;
  private final ClusterClock clusterClock;
  private final RandomGenerator random;
  private boolean controllerAnswers;
  private long nextRefreshMillis = Long.MIN_VALUE;
  private long round;

  /** The last round with a sample that was not used, or -1 if a later one has been. */
  private long disagreeingRound = -1;

  private ClockSynchronizer(NodeContext context, ClusterState state, EventLoop loop) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    clock = context.getClock();
    clusterClock = context.getClusterClock();
    random = context.createRandom();
  }

  public static void start(NodeContext context, ClusterAgent agent) {
    EventLoop loop = agent.getLoop();
    context
        .getNetwork()
        .serve(
            NODE_TIME,
            loop,
            (_, _) ->
                CompletableFuture.completedFuture(
                    new WallTime(context.getClock().getWallMillis())));
    loop.execute(new ClockSynchronizer(context, agent, loop)::checkClock);
  }

  private void checkClock() {
    boolean confirmed = clusterClock.isConfirmed();
    boolean skewed = clusterClock.isWallClockSkewed();
    if (!confirmed
        || skewed
        || !controllerAnswers
        || disagreeingRound >= 0
        || clock.getMonotonicMillis() >= nextRefreshMillis) {
      nextRefreshMillis = clock.getMonotonicMillis() + REFRESH_INTERVAL_MILLIS;
      round++;
      sampleController();
      if (!controllerAnswers) {
        samplePeers();
      }
    }
    state.reportHealth(HEALTH_COMPONENT, skewed ? describeSkew() : Health.GOOD);
    loop.scheduleMillis(
        confirmed ? CHECK_INTERVAL_MILLIS : UNCONFIRMED_INTERVAL_MILLIS, this::checkClock);
  }

  private Health describeSkew() {
    String reason =
        "node %s ignores its wall clock, which is more than %d ms off the cluster's"
            .formatted(context.getSelf().id(), ClusterClock.MAX_DEVIATION_MILLIS);
    return new Health(0, List.of(reason), List.of());
  }

  private void sampleController() {
    sampleOffset(
        state.callController(MEDIAN_TIME, Empty.INSTANCE, MAX_ROUND_TRIP_MILLIS, loop),
        offsetMillis -> {
          setReference(offsetMillis);
          controllerAnswers = true;
        },
        () -> controllerAnswers = false);
  }

  private void samplePeers() {
    Map<String, Long> offsetsByZone = new TreeMap<>();
    offsetsByZone.put(context.getSelf().zone(), clock.getWallMillis() - clock.getMonotonicMillis());
    for (NodeSpec peer : choosePeers()) {
      sampleOffset(
          context
              .getNetwork()
              .call(peer.id(), NODE_TIME, Empty.INSTANCE, MAX_ROUND_TRIP_MILLIS, loop),
          offsetMillis -> {
            if (!controllerAnswers
                && offsetsByZone.putIfAbsent(peer.zone(), offsetMillis) == null) {
              ClockProtocol.findMedian(offsetsByZone.values()).ifPresent(this::setReference);
            }
          },
          () -> {});
    }
  }

  /** Returns random scorers of other zones. Liveness hints are stale without a controller. */
  private List<NodeSpec> choosePeers() {
    List<NodeSpec> peers = new ArrayList<>();
    for (Membership.Member member : state.getMembership().getMembers(Role.SCORER)) {
      if (!member.spec().zone().equals(context.getSelf().zone())) {
        peers.add(member.spec());
      }
    }
    while (peers.size() > MAX_PEER_COUNT) {
      peers.remove(random.nextInt(peers.size()));
    }
    return peers;
  }

  /** Passes on the reply's time less this node's monotonic time in the middle of the call. */
  private void sampleOffset(
      CompletableFuture<WallTime> call, LongConsumer onOffsetMillis, Runnable onFailure) {
    long sentMillis = clock.getMonotonicMillis();
    loop.onComplete(
        call,
        reply -> {
          long roundTripMillis = clock.getMonotonicMillis() - sentMillis;
          if (roundTripMillis <= MAX_ROUND_TRIP_MILLIS) {
            onOffsetMillis.accept(reply.wallMillis() - sentMillis - roundTripMillis / 2);
          }
        },
        _ -> onFailure.run());
  }

  /** Readings that the controller had not confirmed may have been wrong, and are not retained. */
  private void setReference(long offsetMillis) {
    if (clusterClock.disagreesWith(offsetMillis)
        && (disagreeingRound < 0 || disagreeingRound == round)) {
      disagreeingRound = round;
      return;
    }
    disagreeingRound = -1;
    clusterClock.setReference(offsetMillis, /* correctsReadings= */ !controllerAnswers);
  }
}
