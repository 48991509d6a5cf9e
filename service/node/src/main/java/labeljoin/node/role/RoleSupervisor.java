package labeljoin.node.role;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the roles of a node that scoring does not need, so that each fails alone. A role that fails
 * is stopped whole, which the rest of the cluster sees as its crash and answers with a takeover. It
 * starts again from its stored state, after a delay that doubles with each failure.
 */
public final class RoleSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(RoleSupervisor.class);

  /** After running for this long, a role's last failure is forgotten. */
  private static final long STABLE_MILLIS = 60_000;

  private static final long DISK_CHECK_MILLIS = 1000;
  private static final int MAX_CAUSE_LENGTH = 300;

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;

  private RoleSupervisor(NodeContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    loop = context.createLoop(Loop.SUPERVISOR);
  }

  /** Also starts to report a stalled disk, which no role can report itself. */
  public static RoleSupervisor start(NodeContext context, ClusterState state) {
    RoleSupervisor supervisor = new RoleSupervisor(context, state);
    supervisor.loop.repeatMillis(DISK_CHECK_MILLIS, supervisor::reportDisk);
    return supervisor;
  }

  /** Returns the loop on which roles restart. */
  public EventLoop getLoop() {
    return loop;
  }

  /**
   * {@code starter} must not block, and must give the role no other context or state than its
   * arguments.
   */
  public void startRole(String name, BiConsumer<NodeContext, ClusterState> starter) {
    new SupervisedRole(name, RetryPolicy.RESTART.firstDelayMillis(), starter::accept)
        .start(context.isFirstStart());
  }

  /**
   * Starts a role whose only work is to answer this node's calls. No other node can take that over,
   * so its first restart is quick.
   */
  <T> SupervisedClient<T> startClient(
      String name, BiFunction<NodeContext, ClusterState, T> factory) {
    SupervisedClient<T> client = new SupervisedClient<>(name);
    new SupervisedRole(
            name,
            RetryPolicy.CALL.firstDelayMillis(),
            (role, roleState) -> client.startRun(role, factory.apply(role, roleState)))
        .start(context.isFirstStart());
    return client;
  }

  private void reportDisk() {
    state.reportHealth(
        "disk",
        context.isDiskStalled()
            ? new Health(
                1,
                List.of(WaitReason.Code.DISK_STALLED.createReason(context.getSelf().id())),
                List.of())
            : Health.GOOD);
  }

  private static String describeCause(Throwable failure) {
    String text =
        failure.getCause() == null ? failure.toString() : describeCause(failure.getCause());
    return text.substring(0, Math.min(text.length(), MAX_CAUSE_LENGTH));
  }

  private final class SupervisedRole {
    private final String name;
    private final long firstRestartDelayMillis;
    private final BiConsumer<RoleContext, ClusterState> starter;
    private final LongConsumer failureCounter;
    private int failureCount;
    private EventLoop.@Nullable Timer stabilityTimer;

    SupervisedRole(
        String name, long firstRestartDelayMillis, BiConsumer<RoleContext, ClusterState> starter) {
      this.name = name;
      this.firstRestartDelayMillis = firstRestartDelayMillis;
      this.starter = starter;
      failureCounter =
          context
              .getMetrics()
              .addCounter(
                  "role_failures_total",
                  "Failures that stopped one role of this node.",
                  "role",
                  name);
    }

    void start(boolean firstStart) {
      RoleContext role =
          new RoleContext(
              context,
              firstStart,
              (failed, failure) -> loop.execute(() -> handleFailure(failed, failure)));
      starter.accept(role, role.wrapState(state));
    }

    private void handleFailure(RoleContext role, Throwable failure) {
      String cause = describeCause(failure);
      long restartDelayMillis =
          ++failureCount == 1
              ? firstRestartDelayMillis
              : RetryPolicy.RESTART.getDelayMillis(failureCount);
      LOG.error("stopping the role {}; it restarts in {} ms", name, restartDelayMillis, failure);
      failureCounter.accept(1);
      if (stabilityTimer != null) {
        stabilityTimer.cancel();
      }
      reportHealth(
          1,
          WaitReason.Code.ROLE_FAILED.createReason(
              name, context.getSelf().id(), cause, restartDelayMillis / 1000));
      role.stop(loop, () -> loop.scheduleMillis(restartDelayMillis, () -> restart(cause)));
    }

    private void restart(String cause) {
      start(false);
      reportHealth(
          0, WaitReason.Code.ROLE_RESTARTED.createReason(name, context.getSelf().id(), cause));
      stabilityTimer =
          loop.scheduleMillis(
              STABLE_MILLIS,
              () -> {
                failureCount = 0;
                state.reportHealth("role." + name, Health.GOOD);
              });
    }

    private void reportHealth(long missingCount, WaitReason reason) {
      state.reportHealth("role." + name, new Health(missingCount, List.of(reason), List.of()));
    }
  }
}
