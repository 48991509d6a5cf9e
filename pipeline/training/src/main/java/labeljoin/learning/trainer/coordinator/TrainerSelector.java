package labeljoin.learning.trainer.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.Membership.Member;
import labeljoin.core.config.Role;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Report;
import org.jspecify.annotations.Nullable;

/** Decides when the active trainer is replaced, and by which standby. */
final class TrainerSelector {

  private static final long STALL_MILLIS = 1000;
  private static final long PROBE_TIMEOUT_MILLIS = 1200;

  /** Far shorter, so that a join that is slow for every node does not restart a long round. */
  private static final long STANDBY_PROBE_TIMEOUT_MILLIS = 250;

  private final NodeContext context;
  private final EventLoop loop;
  private final Clock clock;
  private final String controllerNodeId;
  private long deadlineMillis;
  private boolean stalled;
  private boolean probing;

  /** A standby that reaches the whole join while the active trainer does not. */
  private @Nullable String betterNodeId;

  TrainerSelector(NodeContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
    clock = context.getClock();
    controllerNodeId = context.getSelf().id();
    deadlineMillis = clock.getMonotonicMillis() + Timeouts.TRAINER_DOWN_MILLIS;
  }

  void handleReport(Report report) {
    stalled = report.stalledMillis() >= STALL_MILLIS;
    deadlineMillis =
        clock.getMonotonicMillis()
            + (report.failingMillis() < Timeouts.TRAINER_FAILURE_MILLIS
                ? Timeouts.TRAINER_DOWN_MILLIS
                : 0);
  }

  /**
   * Returns the node that should train: {@code currentNodeId} while it works or has no standby, or
   * null if none is up. While no trainer is up, a joiner trains once {@code isOverdue}, since the
   * join erases nothing that training has not read.
   */
  @Nullable String selectTrainer(
      @Nullable String currentNodeId, Membership membership, boolean isOverdue) {
    List<Member> upTrainers =
        membership.getMembers(Role.TRAINER).stream().filter(Member::up).toList();
    List<Member> joiners = membership.getMembers(Role.JOINER);
    if (upTrainers.isEmpty()
        && (isOverdue
            || joiners.stream()
                .map(Member::spec)
                .anyMatch(
                    spec -> spec.id().equals(currentNodeId) && !spec.hasRole(Role.TRAINER)))) {
      upTrainers = joiners.stream().filter(Member::up).toList();
    }
    boolean allDraining = upTrainers.stream().allMatch(Member::draining);
    List<String> nodeIds =
        upTrainers.stream()
            .filter(member -> allDraining || !member.draining())
            .map(member -> member.spec().id())
            .toList();
    if (nodeIds.isEmpty()) {
      return null;
    }
    int index = currentNodeId == null ? -1 : nodeIds.indexOf(currentNodeId);
    String preferredNodeId =
        stalled && betterNodeId != null && nodeIds.contains(betterNodeId) ? betterNodeId : null;
    betterNodeId = null;
    if (index >= 0 && preferredNodeId == null && clock.getMonotonicMillis() < deadlineMillis) {
      if (stalled && !probing) {
        probeTrainers(nodeIds.get(index), nodeIds);
      }
      return currentNodeId;
    }
    stalled = false;
    deadlineMillis = clock.getMonotonicMillis() + Timeouts.TRAINER_DOWN_MILLIS;
    if (preferredNodeId != null) {
      return preferredNodeId;
    }
    // Standbys take turns. The first is the one after the controller, so that one failure does not
    // stop both.
    return nodeIds.get(
        ((index >= 0 ? index : nodeIds.indexOf(controllerNodeId)) + 1) % nodeIds.size());
  }

  /**
   * When two zones cannot reach each other, all nodes are up, but only a trainer in the third
   * reaches the whole join.
   */
  private void probeTrainers(String currentNodeId, List<String> nodeIds) {
    probing = true;
    List<String> reachingIds = new ArrayList<>();
    CompletableFuture<?>[] probes =
        nodeIds.stream()
            .map(
                nodeId ->
                    context
                        .getNetwork()
                        .call(
                            nodeId,
                            TrainingProtocol.PROBE_JOIN,
                            Endpoint.Empty.INSTANCE,
                            nodeId.equals(currentNodeId)
                                ? PROBE_TIMEOUT_MILLIS
                                : STANDBY_PROBE_TIMEOUT_MILLIS,
                            loop)
                        .thenRun(() -> reachingIds.add(nodeId)))
            .toArray(CompletableFuture<?>[]::new);
    loop.onComplete(
        CompletableFuture.allOf(probes),
        _ -> probing = false,
        _ -> {
          probing = false;
          betterNodeId =
              reachingIds.isEmpty() || reachingIds.contains(currentNodeId)
                  ? null
                  : reachingIds.getFirst();
        });
  }
}
