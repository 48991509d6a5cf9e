package labeljoin.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;

/**
 * Isolates a scorer until its replica group is retired, and in half of the runs removes it while it
 * runs. A second member of that group then loses its state, and reaches only the isolated scorer.
 * Clients call both throughout.
 */
final class StalePartition {
  /** How the second member loses its state. */
  private enum StateLoss {
    WIPE,
    WIPE_AND_REBOOT,
    ROLLBACK,
    SNAPSHOT_RESTORE
  }

  private static final long POLL_MILLIS = 200;

  /** A step may wait for the isolated node, if that is a coordinator or another member rebooted. */
  private static final long STEP_TIMEOUT_MILLIS = 15_000;

  private static final long MIN_PARTITION_MILLIS = 2000;
  private static final long MAX_PARTITION_MILLIS = 8000;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final MembershipChanges membership;
  private final Consumer<String> trace;
  private final Consumer<SimulatedMachine> restartMachine;
  private final List<SimulatedMachine> isolatedMachines = new ArrayList<>();
  private boolean isRemoved;
  private boolean isDone;

  StalePartition(
      SimulatedCluster cluster,
      SplittableRandom random,
      MembershipChanges membership,
      Consumer<String> trace,
      Consumer<SimulatedMachine> restartMachine) {
    this.cluster = cluster;
    this.random = random;
    this.membership = membership;
    this.trace = trace;
    this.restartMachine = restartMachine;
    simulator = cluster.getSimulator();
  }

  /** Begins the sequence of faults. Only a machine of {@code damagedZone} loses its state. */
  void start(String damagedZone) {
    if (cluster.getScorerIds().size() < 6) {
      simulator.getMachines().stream()
          .map(machine -> machine.getSpec().zone())
          .distinct()
          .forEach(zone -> membership.addNode(zone, Role.SCORER));
    }
    runWhen(
        () ->
            cluster.getScorerIds().stream()
                .noneMatch(nodeId -> getNewestGroups().listOpenGroups(nodeId).isEmpty()),
        () -> isolateScorer(damagedZone));
  }

  boolean isDone() {
    return isDone;
  }

  /** Blocks the links of the partition, also after the end of another fault has unblocked them. */
  void blockLinks() {
    for (SimulatedMachine isolated : isolatedMachines) {
      for (SimulatedMachine other : simulator.getMachines()) {
        if (!isolatedMachines.contains(other)) {
          simulator.getNetwork().block(isolated.getId(), other.getId());
          simulator.getNetwork().block(other.getId(), isolated.getId());
        }
      }
    }
  }

  private void isolateScorer(String damagedZone) {
    record Choice(long groupId, SimulatedMachine stale, SimulatedMachine damaged) {}
    List<Choice> choices = new ArrayList<>();
    for (Group group : getNewestGroups().groups()) {
      List<SimulatedMachine> members =
          simulator.getMachines().stream()
              .filter(
                  machine -> group.acceptsStreams() && group.nodeIds().contains(machine.getId()))
              .toList();
      for (SimulatedMachine damaged : members) {
        for (SimulatedMachine stale : members) {
          if (damaged.getSpec().zone().equals(damagedZone) && !stale.equals(damaged)) {
            choices.add(new Choice(group.id(), stale, damaged));
          }
        }
      }
    }
    if (choices.isEmpty()) {
      isDone = true;
      return;
    }
    Choice choice = choices.get(random.nextInt(choices.size()));
    SimulatedMachine.Snapshot snapshot = choice.damaged().takeSnapshot();
    trace.accept("isolating " + choice.stale().getId() + " of group " + choice.groupId());
    isolatedMachines.add(choice.stale());
    blockLinks();
    Runnable damageMember = () -> damageMember(choice.damaged(), snapshot);
    String staleId = choice.stale().getId();
    if (random.nextBoolean()
        && membership.removeNode(choice.stale().getSpec(), () -> handleRemoval(staleId))) {
      runWhen(() -> isRemoved && getNewestGroups().isDeleted(choice.groupId()), damageMember);
    } else {
      runWhen(() -> isRetired(choice.groupId()), damageMember);
    }
  }

  private void handleRemoval(String nodeId) {
    if (isDone) {
      membership.discardNode(nodeId);
    } else {
      trace.accept(nodeId + " is removed, and goes on running");
      isRemoved = true;
    }
  }

  private void damageMember(SimulatedMachine machine, SimulatedMachine.Snapshot snapshot) {
    if (!simulator.getMachines().contains(machine)) {
      endPartition();
      return;
    }
    StateLoss loss = StateLoss.values()[random.nextInt(StateLoss.values().length)];
    trace.accept(loss + " on " + machine.getId() + ", which reaches only the isolated scorer");
    machine.kill();
    switch (loss) {
      case WIPE -> machine.getDisk().wipe("");
      case WIPE_AND_REBOOT -> {
        machine.losePower();
        machine.getDisk().wipe("");
      }
      case ROLLBACK -> machine.getDisk().restoreSnapshot(snapshot.dataFiles());
      case SNAPSHOT_RESTORE -> machine.restoreSnapshot(snapshot);
    }
    isolatedMachines.add(machine);
    simulator.getNetwork().heal();
    blockLinks();
    restartMachine.accept(machine);
    simulator.scheduleMillis(
        random.nextLong(MIN_PARTITION_MILLIS, MAX_PARTITION_MILLIS), this::endPartition);
  }

  /** The simulated network refuses no removed node, so this ends it as a refusal would. */
  private void endPartition() {
    trace.accept("ending the partition");
    if (isRemoved) {
      membership.discardNode(isolatedMachines.getFirst().getId());
    }
    isolatedMachines.clear();
    simulator.getNetwork().heal();
    isDone = true;
  }

  private boolean isRetired(long groupId) {
    Group group = getNewestGroups().findGroup(groupId);
    return group == null || group.state() == ReplicaGroups.State.RETIRED;
  }

  private ReplicaGroups getNewestGroups() {
    return cluster.getScorerIds().stream()
        .map(nodeId -> cluster.getNode(nodeId).state().get(StateKeys.REPLICA_GROUPS))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ReplicaGroups::version))
        .orElseGet(() -> ReplicaGroups.createInitial(simulator.getCluster()));
  }

  /** Runs {@code action} once {@code condition} holds, or after {@link #STEP_TIMEOUT_MILLIS}. */
  private void runWhen(BooleanSupplier condition, Runnable action) {
    pollCondition(condition, action, simulator.getNowMillis() + STEP_TIMEOUT_MILLIS);
  }

  private void pollCondition(BooleanSupplier condition, Runnable action, long deadlineMillis) {
    simulator.scheduleMillis(
        POLL_MILLIS,
        () -> {
          if (condition.getAsBoolean() || simulator.getNowMillis() >= deadlineMillis) {
            action.run();
          } else {
            pollCondition(condition, action, deadlineMillis);
          }
        });
  }
}
