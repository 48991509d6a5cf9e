package labeljoin.node.role;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import labeljoin.control.ClusterAgent;
import labeljoin.control.agent.Broadcast;
import labeljoin.control.election.Election;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.cut.Cuts;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.partition.PartitionTable;

/**
 * Moves a stopping node's partitions, and then its term, to other nodes, so that requests which
 * need the join wait for no failure timeout. Each step is an ordinary failover that starts early,
 * so safety does not depend on its success. A flush follows each, so that one request does not wait
 * for several steps.
 */
public final class RoleHandover {
  /** The time in which a stop of the whole cluster reaches every node. */
  private static final long SIGNAL_DELAY_MILLIS = 100;

  private static final long CALL_TIMEOUT_MILLIS = 400;
  private static final long MOVE_TIMEOUT_MILLIS = 1000;
  private static final long FLUSH_TIMEOUT_MILLIS = 2000;

  /** Lets the scorers repeat their failed calls before this node's exit interrupts ZooKeeper. */
  private static final long SETTLING_MILLIS = RetryPolicy.CALL.maxDelayMillis() + 200;

  /** The sum of all steps' timeouts. */
  public static final long TIMEOUT_MILLIS =
      SIGNAL_DELAY_MILLIS
          + SETTLING_MILLIS
          + CALL_TIMEOUT_MILLIS
          + 2 * (MOVE_TIMEOUT_MILLIS + FLUSH_TIMEOUT_MILLIS);

  private static final RetryPolicy POLLING = new RetryPolicy(20, 40);

  record StopStatus(boolean stopping) {}

  private static final Endpoint<Empty, StopStatus> GET_STOP_STATUS =
      new Endpoint<>(
          "node.get-stop-status", 1, Empty.class, StopStatus.class, Endpoint.TrafficClass.CONTROL);

  private final NodeContext context;
  private final ClusterAgent state;
  private final Cuts cuts;
  private final EventLoop loop;
  private volatile boolean stopping;

  public RoleHandover(NodeContext context, ClusterAgent state, Cuts cuts) {
    this.context = context;
    this.state = state;
    this.cuts = cuts;
    loop = context.createLoop(Loop.HANDOVER);
    context
        .getNetwork()
        .serve(
            GET_STOP_STATUS,
            loop,
            (_, _) -> CompletableFuture.completedFuture(new StopStatus(stopping)));
  }

  /** Completes when the process should end, which it then must. Never fails. Thread-safe. */
  public CompletableFuture<?> handOverRoles() {
    stopping = true;
    return createDelay(SIGNAL_DELAY_MILLIS)
        .thenCompose(_ -> findSuccessor())
        .thenComposeAsync(
            successorId -> movePartitions().thenComposeAsync(_ -> moveTerm(successorId), loop),
            loop)
        .exceptionally(_ -> Empty.INSTANCE);
  }

  /** Fails unless a majority of the coordinators keeps running, without which no role can work. */
  private CompletableFuture<String> findSuccessor() {
    List<String> coordinatorIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream().map(NodeSpec::id).toList();
    return Broadcast.callNodes(context, coordinatorIds, GET_STOP_STATUS, CALL_TIMEOUT_MILLIS, loop)
        .thenApply(
            replies -> {
              List<String> runningIds =
                  replies.entrySet().stream()
                      .filter(reply -> !reply.getValue().stopping())
                      .map(Map.Entry::getKey)
                      .toList();
              if (runningIds.size() <= coordinatorIds.size() / 2) {
                throw ServiceException.unavailable("only " + runningIds + " keep running");
              }
              return runningIds.getFirst();
            });
  }

  private CompletableFuture<Empty> movePartitions() {
    state.markStopping();
    return moveRole(
        Role.JOINER,
        () -> {
          PartitionTable table = state.get(PartitionTable.STATE_KEY);
          if (table != null
              && table.routes().stream()
                  .anyMatch(route -> route.ownerId().equals(context.getSelf().id()))) {
            throw ServiceException.unavailable("this node still owns a partition");
          }
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private CompletableFuture<Empty> moveTerm(String successorId) {
    AtomicInteger attemptCount = new AtomicInteger();
    return moveRole(
            Role.COORDINATOR,
            () -> {
              attemptCount.incrementAndGet();
              return context
                  .getNetwork()
                  .call(successorId, Election.TAKE_OVER, Empty.INSTANCE, CALL_TIMEOUT_MILLIS, loop);
            })
        // The first attempt succeeds unless this node is the controller.
        .thenCompose(_ -> createDelay(attemptCount.get() > 1 ? SETTLING_MILLIS : 0));
  }

  private CompletableFuture<Empty> createDelay(long delayMillis) {
    CompletableFuture<Empty> delay = new CompletableFuture<>();
    loop.execute(() -> loop.scheduleMillis(delayMillis, () -> delay.complete(Empty.INSTANCE)));
    return delay;
  }

  /** If this node has {@code role}, repeats {@code attempt} until it succeeds, and flushes. */
  private CompletableFuture<Empty> moveRole(Role role, Supplier<CompletableFuture<Empty>> attempt) {
    if (!context.getSelf().hasRole(role)) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    long deadlineMillis = context.getClock().getMonotonicMillis() + MOVE_TIMEOUT_MILLIS;
    return POLLING
        .callUntil(loop, context.getClock(), deadlineMillis, attempt)
        .thenCompose(_ -> cuts.flush(FLUSH_TIMEOUT_MILLIS))
        .handle((_, _) -> Empty.INSTANCE);
  }
}
