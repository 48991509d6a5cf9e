package labeljoin.simulation;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import labeljoin.core.config.Role;
import labeljoin.testkit.InjectedFailure;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedNetwork;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import org.jspecify.annotations.Nullable;

/**
 * Injects random faults within the fault model. Faults that lose no synced data hit any nodes at
 * any time. The others are confined to one zone until the cluster reports that it is fully
 * replicated again. Wrong clocks and a {@link PermanentFault} are confined to one zone for the
 * whole run.
 */
final class FaultInjector {
  private static final long MAX_CLOCK_STEP_MILLIS = 3000;
  private static final int MEAN_GAP_MILLIS = 2000;
  private static final int MAX_DURATION_MILLIS = 6000;
  private static final int RESTART_DELAY_MILLIS = 1000;
  private static final int NORMAL_SYNC_MICROS = 500;
  private static final List<String> COMPONENT_DIRECTORIES =
      List.of("log/", "join/", "archive/", "models/", "cluster/");

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final List<Fault> faults;
  private final Consumer<String> trace;
  private final SimulatedMachine skewedMachine;
  private final MembershipChanges membership;
  private final NodeReplacements replacements;
  private final Map<String, SimulatedMachine.Snapshot> snapshots = new TreeMap<>();
  private @Nullable String damagedZone;

  /**
   * Damage that no node has read yet is in no report, so after a corruption the damaged zone never
   * changes. Nor does it with a permanent fault, which no refill could wait for.
   */
  private boolean isDamagedZoneFixed;

  private long lastDamageMillis;
  private boolean healed;
  private @Nullable PermanentFault permanentFault;
  private @Nullable StalePartition stalePartition;

  FaultInjector(SimulatedCluster cluster, List<Fault> faults, Consumer<String> trace) {
    this.cluster = cluster;
    this.faults = faults;
    this.trace = trace;
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    skewedMachine = chooseMachine();
    membership = new MembershipChanges(cluster);
    replacements =
        new NodeReplacements(
            cluster,
            random,
            trace,
            machine -> {
              snapshots.remove(machine.getId());
              start(machine);
            });
    if (!faults.isEmpty()) {
      scheduleFault();
    }
  }

  /**
   * Replaces machines of one zone at random times. Call it before any other fault, and without a
   * permanent one.
   */
  void scheduleReplacements() {
    String zone = chooseMachine().getSpec().zone();
    damagedZone = zone;
    isDamagedZoneFixed = true;
    scheduleReplacement(zone);
  }

  private void scheduleReplacement(String zone) {
    simulator.scheduleMillis(
        random.nextInt(2 * MAX_DURATION_MILLIS),
        () -> {
          if (!healed) {
            List<SimulatedMachine> machines =
                simulator.getMachines().stream()
                    .filter(machine -> machine.getSpec().zone().equals(zone))
                    .toList();
            replacements.replaceNode(machines.get(random.nextInt(machines.size())));
            scheduleReplacement(zone);
          }
        });
  }

  /**
   * Begins a {@link StalePartition}. Call it before any other fault, and without a permanent one.
   */
  void startStalePartition() {
    String zone = chooseMachine().getSpec().zone();
    damagedZone = zone;
    isDamagedZoneFixed = true;
    stalePartition = new StalePartition(cluster, random, membership, trace, this::restart);
    stalePartition.start(zone);
  }

  /** Begins a random permanent fault after {@code delayMillis}. Call it before any other fault. */
  void schedulePermanentFault(long delayMillis) {
    damagedZone = skewedMachine.getSpec().zone();
    isDamagedZoneFixed = true;
    PermanentFault.Kind kind =
        PermanentFault.Kind.values()[random.nextInt(PermanentFault.Kind.values().length)];
    simulator.scheduleMillis(
        delayMillis,
        () -> {
          // The delay counts from the end of the nodes' starts, so it may outlast the faults.
          if (healed) {
            return;
          }
          permanentFault =
              new PermanentFault(
                  kind,
                  random.nextBoolean() ? listZone(skewedMachine) : List.of(skewedMachine),
                  chooseClockError());
          trace.accept("permanent " + permanentFault);
          permanentFault.apply(simulator);
        });
  }

  @Nullable PermanentFault getPermanentFault() {
    return permanentFault;
  }

  void endPermanentFault() {
    permanentFault = null;
    heal();
  }

  /** Ends every fault but the permanent one, and starts every node that is down and can start. */
  void heal() {
    healed = true;
    simulator.getNetwork().heal();
    simulator.getNetwork().setFaults(0, 0, 0, 0);
    simulator.getMetadata().setFailureProbability(0);
    for (SimulatedMachine machine : simulator.getMachines()) {
      SimulatedDisk disk = machine.getDisk();
      disk.setFull(false);
      disk.setSyncMicros(NORMAL_SYNC_MICROS);
      disk.setErrorProbability(0);
      disk.setUnreadable(_ -> false);
      endHang(machine);
      machine.setWallOffsetMillis(0);
      machine.setPaused(false);
      restart(machine);
    }
    restorePermanentFault();
  }

  private void restorePermanentFault() {
    if (permanentFault != null) {
      permanentFault.apply(simulator);
    }
    if (stalePartition != null) {
      stalePartition.blockLinks();
    }
  }

  boolean areMembershipChangesDone() {
    return membership.isSettled()
        && replacements.isSettled()
        && (stalePartition == null || stalePartition.isDone());
  }

  private void scheduleFault() {
    // Some faults follow closely, to hit the recovery from the last one.
    simulator.scheduleMillis(
        random.nextInt(random.nextInt(3) == 0 ? 100 : 2 * MEAN_GAP_MILLIS),
        () -> {
          if (!healed) {
            checkRepair();
            inject(faults.get(random.nextInt(faults.size())), chooseMachine());
            scheduleFault();
          }
        });
  }

  private void inject(Fault fault, SimulatedMachine machine) {
    long durationMillis = random.nextInt(random.nextBoolean() ? 300 : MAX_DURATION_MILLIS);
    Runnable undo = begin(fault, machine);
    restorePermanentFault();
    trace.accept(fault + " on " + machine.getId() + " for " + durationMillis + " ms");
    simulator.scheduleMillis(
        durationMillis,
        () -> {
          if (!healed) {
            undo.run();
            restorePermanentFault();
          }
        });
  }

  /** Starts the fault, and returns what ends it. */
  private Runnable begin(Fault fault, SimulatedMachine machine) {
    SimulatedNetwork network = simulator.getNetwork();
    SimulatedDisk disk = machine.getDisk();
    Runnable restart = () -> restart(machine);
    return switch (fault) {
      case KILL -> run(machine::kill, restart);
      case POWER_LOSS -> run(machine::losePower, restart);
      case POWER_LOSS_DURING_WRITE ->
          run(() -> machine.losePowerAfterDiskOperations(random.nextInt(60)), restart);
      case POWER_LOSS_EVERYWHERE -> losePower(simulator.getMachines());
      case ZONE_OUTAGE -> losePower(listZone(machine));
      case PAUSE -> run(() -> machine.setPaused(true), () -> machine.setPaused(false));
      case ISOLATION -> run(() -> network.isolate(machine.getId()), network::heal);
      case ONE_WAY_PARTITION -> run(() -> blockRandomLinks(machine), network::heal);
      case ONE_WAY_CONNECTIONS ->
          run(() -> network.blockAllCalls(machine.getId(), random.nextBoolean()), network::heal);
      case LOSSY_NETWORK ->
          run(
              () ->
                  network.setFaults(
                      random.nextDouble(0.2),
                      random.nextDouble(0.2),
                      random.nextDouble(0.3),
                      1 + random.nextInt(2000)),
              () -> network.setFaults(0, 0, 0, 0));
      case METADATA_FAILURES ->
          run(
              () -> simulator.getMetadata().setFailureProbability(random.nextDouble(0.3)),
              () -> simulator.getMetadata().setFailureProbability(0));
      case SLOW_DISK ->
          run(
              () -> disk.setSyncMicros(random.nextInt(400_000)),
              () -> disk.setSyncMicros(NORMAL_SYNC_MICROS));
      case FULL_DISK -> run(() -> disk.setFull(true), () -> disk.setFull(false));
      case CLOCK_STEP ->
          run(
              () ->
                  skewedMachine.setWallOffsetMillis(
                      random.nextLong(-MAX_CLOCK_STEP_MILLIS, MAX_CLOCK_STEP_MILLIS)),
              () -> skewedMachine.setWallOffsetMillis(0));
      case ZONE_CLOCK_ERROR ->
          run(
              () -> setZoneClocks(chooseClockError()),
              random.nextBoolean() ? () -> setZoneClocks(0) : () -> {});
      case ZONE_PARTITION -> run(() -> separateZones(machine, chooseMachine()), network::heal);
      case HUNG_DISK ->
          run(
              () ->
                  disk.setHang(
                      random.nextBoolean()
                          ? SimulatedDisk.Hang.SYNCS
                          : SimulatedDisk.Hang.ALL_CALLS),
              () -> {
                endHang(machine);
                restart(machine);
              });
      case DISK_ERRORS ->
          run(
              () -> disk.setErrorProbability(Math.pow(10, -random.nextDouble(3))),
              () -> disk.setErrorProbability(0));
      case UNREADABLE_DISK ->
          failReads(random.nextBoolean() ? simulator.getMachines() : List.of(machine));
      case FAILED_SYNC -> run(() -> disk.failNextSync(random.nextBoolean() ? "" : "log/"), restart);
      case ROLE_FAILURE -> run(() -> failRole(machine.getProcess()), () -> {});
      case WIPE -> run(() -> damage(machine, () -> disk.wipe("")), restart);
      case PARTIAL_WIPE ->
          run(
              () ->
                  damage(
                      machine,
                      () ->
                          disk.wipe(
                              COMPONENT_DIRECTORIES.get(
                                  random.nextInt(COMPONENT_DIRECTORIES.size())))),
              restart);
      case ADD_NODE ->
          run(
              () ->
                  membership.addNode(
                      machine.getSpec().zone(), random.nextBoolean() ? Role.SCORER : Role.JOINER),
              () -> {});
      case REMOVE_NODE -> run(() -> membership.removeNode(machine.getSpec()), () -> {});
      case ROLLBACK ->
          run(
              () -> rollBack(machine, snapshot -> disk.restoreSnapshot(snapshot.dataFiles())),
              restart);
      case SNAPSHOT_RESTORE -> run(() -> rollBack(machine, machine::restoreSnapshot), restart);
      case CORRUPTION -> run(() -> damage(machine, () -> corrupt(disk)), restart);
    };
  }

  private static Runnable run(Runnable action, Runnable undo) {
    action.run();
    return undo;
  }

  private Runnable losePower(List<SimulatedMachine> machines) {
    machines.forEach(SimulatedMachine::losePower);
    return () ->
        machines.forEach(
            machine ->
                simulator.scheduleMillis(
                    random.nextInt(500),
                    () -> {
                      restart(machine);
                      restorePermanentFault();
                    }));
  }

  private List<SimulatedMachine> listZone(SimulatedMachine member) {
    return simulator.getMachines().stream()
        .filter(other -> other.getSpec().zone().equals(member.getSpec().zone()))
        .toList();
  }

  /** The retention counts as wall time, so that an error reaches years of event time too. */
  private long chooseClockError() {
    double maxSeconds = 2 * simulator.getCluster().config().retentionMillis() / 1000.0;
    return (long)
        (Math.pow(maxSeconds, random.nextDouble()) * (random.nextBoolean() ? 1000 : -1000));
  }

  private void setZoneClocks(long offsetMillis) {
    trace.accept(
        "the clocks of zone "
            + skewedMachine.getSpec().zone()
            + " are off by "
            + offsetMillis
            + " ms");
    listZone(skewedMachine).forEach(machine -> machine.setWallOffsetMillis(offsetMillis));
  }

  private void separateZones(SimulatedMachine first, SimulatedMachine second) {
    for (SimulatedMachine sender : listZone(first)) {
      for (SimulatedMachine receiver : listZone(second)) {
        simulator.getNetwork().block(sender.getId(), receiver.getId());
        simulator.getNetwork().block(receiver.getId(), sender.getId());
      }
    }
  }

  private void endHang(SimulatedMachine machine) {
    if (permanentFault == null || !permanentFault.hangs(machine)) {
      machine.getDisk().setHang(SimulatedDisk.Hang.NONE);
    }
  }

  private static Runnable failReads(List<SimulatedMachine> machines) {
    machines.forEach(machine -> machine.getDisk().setUnreadable(_ -> true));
    return () -> machines.forEach(machine -> machine.getDisk().setUnreadable(_ -> false));
  }

  private void failRole(@Nullable SimulatedProcess process) {
    List<String> names = process == null ? List.of() : process.listRoleLoops();
    if (process != null && !names.isEmpty()) {
      process.throwOnLoop(names.get(random.nextInt(names.size())));
    }
  }

  private void blockRandomLinks(SimulatedMachine machine) {
    boolean isOutbound = random.nextBoolean();
    for (SimulatedMachine other : simulator.getMachines()) {
      if (random.nextInt(3) > 0) {
        simulator
            .getNetwork()
            .block(
                isOutbound ? machine.getId() : other.getId(),
                isOutbound ? other.getId() : machine.getId());
      }
    }
  }

  /** Restores the machine's last snapshot; without one, takes one of every machine. */
  private void rollBack(SimulatedMachine machine, Consumer<SimulatedMachine.Snapshot> restore) {
    SimulatedMachine.Snapshot snapshot = snapshots.remove(machine.getId());
    if (snapshot == null) {
      simulator.getMachines().forEach(other -> snapshots.put(other.getId(), other.takeSnapshot()));
    } else {
      damage(machine, () -> restore.accept(snapshot));
    }
  }

  private void corrupt(SimulatedDisk disk) {
    isDamagedZoneFixed = true;
    List<String> paths = disk.listPaths();
    for (int count = paths.isEmpty() ? 0 : 1 + random.nextInt(5); count > 0; count--) {
      String path = paths.get(random.nextInt(paths.size()));
      trace.accept("flipping a bit of " + path);
      disk.flipBit(path);
    }
  }

  private void damage(SimulatedMachine machine, Runnable action) {
    String zone = machine.getSpec().zone();
    if (damagedZone != null && !damagedZone.equals(zone)) {
      trace.accept("the next fault is skipped, since zone " + damagedZone + " is not repaired");
      return;
    }
    damagedZone = zone;
    machine.kill();
    action.run();
    lastDamageMillis = Long.MAX_VALUE;
  }

  /** Believes a status only if it was asked for well after the damaged nodes started again. */
  private void checkRepair() {
    long damageMillis = lastDamageMillis;
    if (damagedZone == null
        || isDamagedZoneFixed
        || simulator.getNowMillis() - 2000 < damageMillis) {
      return;
    }
    cluster
        .call(cluster.chooseScorer(), 1000, scorer -> scorer.status().readStatus())
        .thenAccept(
            status -> {
              if (!status.stale()
                  && status.health().underReplicatedCount() == 0
                  && lastDamageMillis == damageMillis) {
                trace.accept("zone " + damagedZone + " is repaired");
                damagedZone = null;
              }
            });
  }

  private void restart(SimulatedMachine machine) {
    machine.getDisk().cancelInterrupt();
    machine.getDisk().failNextSync(null);
    if (!machine.isRunning()
        && simulator.getMachines().contains(machine)
        && !machine.getDisk().isHung()
        && (permanentFault == null || !permanentFault.preventsStart(machine))) {
      start(machine);
    }
    if (lastDamageMillis == Long.MAX_VALUE
        && simulator.getMachines().stream().allMatch(SimulatedMachine::isRunning)) {
      lastDamageMillis = simulator.getNowMillis();
    }
  }

  /** A start that fails on an I/O error is repeated, as a service manager would. */
  private void start(SimulatedMachine machine) {
    trace.accept("starting " + machine.getId());
    try {
      cluster.start(machine.getId());
    } catch (UncheckedIOException e) {
      if (!InjectedFailure.isCauseOf(e)) {
        throw e;
      }
      machine.kill();
      simulator.scheduleMillis(
          RESTART_DELAY_MILLIS,
          () -> {
            restart(machine);
            restorePermanentFault();
          });
    }
  }

  private SimulatedMachine chooseMachine() {
    List<SimulatedMachine> machines = simulator.getMachines();
    return machines.get(random.nextInt(machines.size()));
  }
}
