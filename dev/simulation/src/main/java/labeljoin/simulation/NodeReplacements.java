package labeljoin.simulation;

import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import labeljoin.control.admin.AdminService;
import labeljoin.core.config.NodeSpec;
import labeljoin.testkit.InjectedFailure;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;

/**
 * Runs {@code nodes replace} as an operator would. The previous machine goes on running, perhaps
 * behind a partition, or returns later.
 */
final class NodeReplacements {
  private static final long RETRY_MILLIS = 500;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int MAX_RETURN_DELAY_MILLIS = 6000;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Consumer<String> trace;
  private final Consumer<SimulatedMachine> startMachine;
  private boolean isPending;

  NodeReplacements(
      SimulatedCluster cluster,
      SplittableRandom random,
      Consumer<String> trace,
      Consumer<SimulatedMachine> startMachine) {
    this.cluster = cluster;
    this.random = random;
    this.trace = trace;
    this.startMachine = startMachine;
    simulator = cluster.getSimulator();
  }

  boolean isSettled() {
    return !isPending;
  }

  /** Does nothing while an earlier command has not succeeded. */
  void replaceNode(SimulatedMachine machine) {
    if (isPending) {
      return;
    }
    isPending = true;
    switch (random.nextInt(3)) {
      case 0 -> machine.losePower();
      case 1 -> blockRandomPeers(machine);
      default -> {}
    }
    sendCommand(machine);
  }

  private void blockRandomPeers(SimulatedMachine machine) {
    for (SimulatedMachine other : simulator.getMachines()) {
      if (random.nextInt(4) > 0) {
        simulator.getNetwork().block(machine.getId(), other.getId());
        simulator.getNetwork().block(other.getId(), machine.getId());
      }
    }
  }

  /**
   * Repeats the command until it succeeds or the node is removed, also once it has taken effect.
   */
  private void sendCommand(SimulatedMachine machine) {
    NodeSpec replacement =
        machine
            .getSpec()
            .createReplacement(
                machine.getId() + "-" + machine.getSpec().generation(),
                machine.getSpec().basePort());
    var command = new AdminService.Replacement(machine.getId(), replacement.host(), null);
    cluster
        .call(cluster.chooseScorer(), TIMEOUT_MILLIS, scorer -> scorer.admin().replaceNode(command))
        .whenComplete(
            (replacedNodes, failure) -> {
              if (!simulator.getMachines().contains(machine)) {
                isPending = false;
              } else if (failure == null && replacedNodes.contains(replacement)) {
                simulator.scheduleMillis(0, () -> startReplacement(machine, replacement));
              } else {
                confirmDisksOfOtherZones(machine.getSpec().zone());
                simulator.scheduleMillis(RETRY_MILLIS, () -> sendCommand(machine));
              }
            });
  }

  /** After a lost reply, rebooted nodes would wait for a machine that has no identity yet. */
  private void confirmDisksOfOtherZones(String zone) {
    for (SimulatedMachine machine : simulator.getMachines()) {
      if (machine.hasRebooted() && !machine.getSpec().zone().equals(zone)) {
        var _ =
            cluster.call(
                cluster.chooseScorer(),
                TIMEOUT_MILLIS,
                scorer -> scorer.admin().confirmDisk(machine.getId()).thenApply(_ -> true));
      }
    }
  }

  private void startReplacement(SimulatedMachine previous, NodeSpec replacement) {
    trace.accept("replacing " + previous.getId() + ", running: " + previous.isRunning());
    startMachine.accept(simulator.replaceMachine(replacement));
    isPending = false;
    simulator.scheduleMillis(
        random.nextInt(MAX_RETURN_DELAY_MILLIS),
        () -> {
          try {
            cluster.startReplacedMachine(previous);
          } catch (UncheckedIOException e) {
            if (!InjectedFailure.isCauseOf(e)) {
              throw e;
            }
            previous.kill();
          }
        });
  }
}
