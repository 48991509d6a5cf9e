package labeljoin.simulation;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import labeljoin.control.AdminClient;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;

/** Adds nodes to a simulated cluster, and drains and removes others, as an operator would. */
final class MembershipChanges {
  private static final int MAX_ADDED_COUNT = 6;
  private static final long RETRY_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Set<String> drainingIds = new TreeSet<>();
  private int addedCount;

  MembershipChanges(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
  }

  /** Starts a scorer or a joiner in {@code zone}. */
  void addNode(String zone, Role role) {
    if (addedCount < MAX_ADDED_COUNT) {
      cluster.start(
          simulator
              .addMachine(
                  new NodeSpec(
                      "added" + ++addedCount,
                      zone,
                      List.of(role),
                      "127.0.0.1",
                      9000 + 10 * addedCount))
              .getId());
    }
  }

  /**
   * Drains and then removes the node, unless it is a coordinator or the last of its role in its
   * zone.
   */
  void removeNode(NodeSpec node) {
    removeNode(node, () -> discardNode(node.id()));
  }

  /**
   * Returns whether the removal has begun. The machine runs until {@code onRemoved} or a later task
   * calls {@link #discardNode}.
   */
  boolean removeNode(NodeSpec node, Runnable onRemoved) {
    boolean hasSuccessor =
        simulator.getMachines().stream()
            .map(SimulatedMachine::getSpec)
            .anyMatch(
                other ->
                    !other.equals(node)
                        && !drainingIds.contains(other.id())
                        && other.zone().equals(node.zone())
                        && other.roles().containsAll(node.roles()));
    if (!hasSuccessor || node.hasRole(Role.COORDINATOR) || !drainingIds.add(node.id())) {
      return false;
    }
    retry(
        admin -> admin.drainNode(node.id()),
        () -> isDraining(node.id()),
        () -> retry(admin -> admin.removeNode(node.id()), () -> isRemoved(node.id()), onRemoved));
    return true;
  }

  /** Discards the machine of a removed node. */
  void discardNode(String nodeId) {
    drainingIds.remove(nodeId);
    cluster.removeMachine(nodeId);
  }

  boolean isSettled() {
    return drainingIds.isEmpty();
  }

  private boolean isDraining(String nodeId) {
    return listStates()
        .anyMatch(
            state ->
                state
                    .getMembership()
                    .findMember(nodeId)
                    .filter(Membership.Member::draining)
                    .isPresent());
  }

  private boolean isRemoved(String nodeId) {
    return listStates()
        .map(state -> state.get(StateKeys.REMOVED_NODES))
        .anyMatch(removed -> removed != null && removed.nodeIds().contains(nodeId));
  }

  private Stream<ClusterState> listStates() {
    return cluster.getScorerIds().stream().map(nodeId -> cluster.getNode(nodeId).state());
  }

  /**
   * Repeats {@code command} until it replies or {@code hasTakenEffect}. Beside a hung disk, a reply
   * takes longer than the timeout here, while a removed node exits at once.
   */
  private void retry(
      Function<AdminClient, CompletableFuture<?>> command,
      BooleanSupplier hasTakenEffect,
      Runnable next) {
    cluster
        .call(
            cluster.chooseScorer(),
            2000,
            scorer -> command.apply(scorer.admin()).thenApply(result -> true))
        .whenComplete(
            (result, failure) -> {
              boolean isDone = failure == null || hasTakenEffect.getAsBoolean();
              simulator.scheduleMillis(
                  RETRY_MILLIS, isDone ? next : () -> retry(command, hasTakenEffect, next));
            });
  }
}
