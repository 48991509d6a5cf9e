package labeljoin.control.agent;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the calls that test what a heartbeat cannot: that this node accepts connections, and that
 * its disk keeps up with those of the other zones. Used on its own loop.
 */
public final class MemberCheck {
  /**
   * The controller's periodic call to each member whose heartbeats arrive.
   *
   * @param referenceSyncMillis how long a sync takes in the other zones, or {@link #NO_REFERENCE}
   */
  public record Request(long referenceSyncMillis) {}

  /** The durations of a node's latest syncs. */
  public record SyncTimes(long fastestMillis, long slowestMillis) {}

  /**
   * The reply to {@link #CALL_BACK}.
   *
   * @param uncheckedMillis the time since a controller last called the node, or since its start
   */
  public record Contact(long uncheckedMillis) {}

  public static final Endpoint<Request, SyncTimes> CHECK =
      new Endpoint<>("agent.check", 1, Request.class, SyncTimes.class, TrafficClass.CONTROL);

  /** Succeeds only if the receiver can also call the sender. */
  public static final Endpoint<Empty, Contact> CALL_BACK =
      new Endpoint<>("agent.call-back", 1, Empty.class, Contact.class, TrafficClass.CONTROL);

  public static final long CALL_BACK_TIMEOUT_MILLIS = 500;

  /** Says that the other zones may be unable to do this node's work. */
  public static final long NO_REFERENCE = -1;

  /** A disk is slow if its fastest sync takes this long, and {@link #SLOW_FACTOR} references. */
  public static final long SLOW_SYNC_MILLIS = 500;

  private static final int SLOW_FACTOR = 8;

  /** Bounds the rate of failovers for a disk that is slow only under the load of its roles. */
  private static final long SLOW_HOLD_MILLIS = 30_000;

  /** Without a reference for this long, a slow node works again: the quorum may need it. */
  private static final long REFERENCE_TIMEOUT_MILLIS = 10_000;

  private static final long UPDATE_INTERVAL_MILLIS = 1000;
  private static final Logger LOG = LoggerFactory.getLogger(MemberCheck.class);

  private final NodeContext context;
  private final EventLoop loop;
  private final SyncProbe syncProbe;
  private long lastCheckMillis;
  private long slowUntilMillis = Long.MIN_VALUE;
  private long referenceExpiryMillis = Long.MIN_VALUE;
  private boolean diskSlow;

  private MemberCheck(NodeContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
    syncProbe = new SyncProbe(context);
    lastCheckMillis = context.getClock().getMonotonicMillis();
  }

  /** A node that does not run this is down. */
  public static void serveEndpoints(NodeContext context) {
    EventLoop loop = context.createLoop(Loop.MEMBER_CHECK);
    MemberCheck check = new MemberCheck(context, loop);
    context
        .getNetwork()
        .serve(
            CHECK,
            loop,
            (_, request) -> CompletableFuture.completedFuture(check.handleCheck(request)));
    context.getNetwork().serve(CALL_BACK, loop, (senderId, _) -> check.callBack(senderId));
  }

  private SyncTimes handleCheck(Request request) {
    lastCheckMillis = context.getClock().getMonotonicMillis();
    // A node writes nothing to an empty data directory before it has heard from a controller.
    if (context.getSelf().hasRole(Role.COORDINATOR) || context.getSelf().hasRole(Role.JOINER)) {
      syncProbe.startOnce();
    }
    SyncTimes times = syncProbe.getSyncTimes();
    if (request.referenceSyncMillis() != NO_REFERENCE) {
      referenceExpiryMillis = lastCheckMillis + REFERENCE_TIMEOUT_MILLIS;
      if (times.fastestMillis()
          >= Math.max(SLOW_SYNC_MILLIS, SLOW_FACTOR * request.referenceSyncMillis())) {
        slowUntilMillis = lastCheckMillis + SLOW_HOLD_MILLIS;
        if (!diskSlow) {
          LOG.warn(
              "giving up this node's roles: its syncs take {} ms or more, and those of the other zones {} ms",
              times.fastestMillis(),
              request.referenceSyncMillis());
          updateDiskState();
        }
      }
    }
    return context.isDiskStalled()
        ? new SyncTimes(Math.max(SLOW_SYNC_MILLIS, times.fastestMillis()), times.slowestMillis())
        : times;
  }

  private void updateDiskState() {
    diskSlow =
        context.getClock().getMonotonicMillis() < Math.min(slowUntilMillis, referenceExpiryMillis);
    context.setDiskSlow(diskSlow);
    if (diskSlow) {
      loop.scheduleMillis(UPDATE_INTERVAL_MILLIS, this::updateDiskState);
    }
  }

  private CompletableFuture<Contact> callBack(String senderId) {
    return context
        .getNetwork()
        .call(senderId, AgentProtocol.PROBE, Empty.INSTANCE, CALL_BACK_TIMEOUT_MILLIS, loop)
        .thenApply(_ -> new Contact(context.getClock().getMonotonicMillis() - lastCheckMillis));
  }
}
