package labeljoin.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.log.LogWriter;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;

/**
 * One seeded run: clients append while faults are injected, then the cluster heals and must join
 * every acknowledged call, return to health and truncate its log.
 *
 * <p>Crashes, pauses, partitions and message faults hit any number of nodes at any time. One node
 * at a time loses data, and the next only once the under-replicated count is 0. An older or damaged
 * disk can be told from an intact one only by a peer, so no other node stays away until that one
 * has recovered.
 */
final class FaultRun {
  private static final List<List<String>> LAYOUTS =
      List.of(
          List.of("a1", "b1", "c1"),
          List.of("a1", "b1", "c1"),
          List.of("a1", "a2", "b1", "c1"),
          List.of("a1", "a2", "b1", "b2", "c1", "c2"));
  private static final int STEP_COUNT = 16;

  private record SentCall(History.Call call, SimulatedProcess process) {}

  private final LogCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final Map<String, SimulatedMachine.Snapshot> snapshots = new HashMap<>();
  private final List<SentCall> sentCalls = new ArrayList<>();
  private final long meanCallGapMillis;
  private boolean loadRunning = true;
  private boolean refilling;
  private int addedScorerCount;

  FaultRun(long seed) {
    cluster =
        new LogCluster(seed, LAYOUTS.get((int) (seed % LAYOUTS.size())).toArray(String[]::new));
    simulator = cluster.simulator;
    random = simulator.getRandom().split();
    meanCallGapMillis = 5L << random.nextInt(4);
  }

  /** Returns the trace hash, or throws an {@link AssertionError}. */
  long run() {
    cluster.startScorers();
    cluster.startController();
    sendCall();
    for (int step = 0; step < STEP_COUNT; step++) {
      simulator.runForMillis(random.nextLong(1L << random.nextInt(4, 13)));
      injectFault(chooseScorer());
    }
    healAll();
    simulator.runForMillis(1000);
    loadRunning = false;
    cluster.flush();
    cluster.waitUntilHealthy();
    checkProgress();
    return simulator.getTraceHash();
  }

  private void checkProgress() {
    for (String nodeId : cluster.getScorerIds()) {
      simulator.waitUntil(nodeId + " is writable", cluster.getWriter(nodeId)::isWritable, 5000);
      cluster.commitPredictions(nodeId, 1);
    }
    cluster.flush();
    simulator.runForMillis(4000);
    for (SentCall sent : sentCalls) {
      History.check(
          History.Invariant.EVERY_CALL_COMPLETES,
          sent.call().future.isDone() || !sent.process().isAlive(),
          () -> "call " + sent.call().id);
    }
    History.check(
        History.Invariant.OLD_GROUPS_ARE_DELETED,
        simulator.runUntil(
            () -> cluster.getGroups().stream().allMatch(ReplicaGroups.Group::acceptsStreams),
            30_000),
        cluster::describeState);
  }

  private String chooseScorer() {
    List<String> nodeIds = cluster.getScorerIds();
    return nodeIds.get(random.nextInt(nodeIds.size()));
  }

  private void sendCall() {
    if (!loadRunning) {
      return;
    }
    simulator.scheduleMillis(random.nextLong(2 * meanCallGapMillis), this::sendCall);
    String nodeId = chooseScorer();
    SimulatedProcess process = cluster.getMachine(nodeId).getProcess();
    if (!cluster.getMachine(nodeId).isResponsive()) {
      return;
    }
    int entryCount = random.nextInt(40) == 0 ? random.nextInt(1, 150) : random.nextInt(1, 4);
    LogWriter writer = cluster.getWriter(nodeId);
    History.Call call =
        switch (random.nextInt(6)) {
          case 0 -> cluster.history.appendLabels(writer, entryCount, random.nextBoolean());
          case 1 -> cluster.history.appendLabels(writer, 0, true);
          default -> cluster.history.appendPredictions(writer, entryCount);
        };
    sentCalls.add(new SentCall(call, process));
  }

  private void injectFault(String nodeId) {
    SimulatedMachine machine = cluster.getMachine(nodeId);
    refilling &=
        !(cluster.isHealthy()
            && cluster.getScorerIds().stream()
                .allMatch(id -> cluster.getMachine(id).isResponsive()));
    switch (random.nextInt(21)) {
      case 0 -> machine.kill();
      case 1 -> machine.losePowerAfterDiskOperations(random.nextInt(30));
      case 2 -> cluster.startScorer(nodeId);
      case 3 -> machine.setPaused(true);
      case 4 -> simulator.getNetwork().isolate(nodeId);
      case 5 ->
          simulator
              .getNetwork()
              .block(nodeId, random.nextInt(4) == 0 ? LogCluster.CONTROLLER_ID : chooseScorer());
      case 6 ->
          simulator
              .getNetwork()
              .setFaults(
                  random.nextDouble(0.1),
                  random.nextDouble(0.2),
                  random.nextDouble(0.2),
                  random.nextLong(1, 1500));
      case 7 -> machine.getDisk().setSyncMicros(random.nextLong(5000, 600_000));
      case 8 -> machine.getDisk().setFull(true);
      case 9 -> cutPowerEverywhere();
      case 10 -> toggleController();
      case 11 -> cluster.joinPaused = !cluster.joinPaused;
      case 12 -> snapshots.put(nodeId, machine.takeSnapshot());
      case 13, 14 -> wipeDisk(nodeId);
      case 15 -> damageDisk(nodeId);
      case 16 -> changeMembership(nodeId);
      case 17 -> blockGroupPeers(nodeId);
      default -> healAll();
    }
  }

  /** Makes {@code nodeId} write as a non-member writer, if the cluster has another group. */
  private void blockGroupPeers(String nodeId) {
    ReplicaGroups groups = cluster.published.get(StateKeys.REPLICA_GROUPS);
    if (groups != null) {
      groups.groups().stream()
          .filter(group -> group.nodeIds().contains(nodeId))
          .flatMap(group -> group.nodeIds().stream())
          .forEach(peerId -> simulator.getNetwork().block(nodeId, peerId));
    }
  }

  private void cutPowerEverywhere() {
    cluster.getScorerIds().forEach(nodeId -> cluster.getMachine(nodeId).losePower());
    cluster.startScorers();
  }

  private void toggleController() {
    if (random.nextBoolean()) {
      cluster.stopController();
    } else {
      cluster.startController();
    }
  }

  private void wipeDisk(String nodeId) {
    if (!refilling) {
      refilling = true;
      cluster.restartWiped(nodeId, random.nextInt(3) == 0 ? "log/state" : "");
    }
  }

  private void damageDisk(String nodeId) {
    healAll();
    cluster.waitUntilHealthy();
    SimulatedDisk disk = cluster.getDisk(nodeId);
    List<String> paths = disk.listPaths();
    String path = paths.get(random.nextInt(paths.size()));
    if (random.nextInt(4) == 0) {
      disk.flipBit(path);
      simulator.runForMillis(random.nextLong(3000));
    }
    cluster.getMachine(nodeId).kill();
    SimulatedMachine.Snapshot snapshot =
        snapshots.getOrDefault(nodeId, new SimulatedMachine.Snapshot(Map.of(), Map.of()));
    switch (random.nextInt(4)) {
      case 0 -> disk.flipBit(path);
      case 1 -> disk.wipe(path);
      case 2 -> cluster.getMachine(nodeId).restoreSnapshot(snapshot);
      default -> disk.restoreSnapshot(snapshot.dataFiles());
    }
    cluster.startScorer(nodeId);
    if (random.nextInt(3) == 0) {
      cutPowerEverywhere();
    }
    cluster.waitUntilHealthy();
  }

  /** Adds a scorer to the zone of {@code nodeId}, and sometimes drains and removes that one. */
  private void changeMembership(String nodeId) {
    cluster.addScorer(nodeId.charAt(0) + "-added-" + ++addedScorerCount);
    if (random.nextBoolean()) {
      cluster.drainingIds.add(nodeId);
      healAll();
      simulator.runForMillis(1000);
      boolean drained =
          simulator.runUntil(
              () ->
                  cluster.isHealthy()
                      && !cluster.getController().getHealth().requiredNodeIds().contains(nodeId),
              60_000);
      if (!drained) {
        throw new AssertionError(nodeId + " did not drain: " + cluster.describeState());
      }
      cluster.removeScorer(nodeId);
    }
  }

  private void healAll() {
    simulator.getNetwork().heal();
    simulator.getNetwork().setFaults(0, 0, 0, 0);
    cluster.joinPaused = false;
    for (String nodeId : cluster.getScorerIds()) {
      SimulatedMachine machine = cluster.getMachine(nodeId);
      machine.getDisk().setFull(false);
      machine.getDisk().setSyncMicros(500);
      machine.getDisk().cancelInterrupt();
      machine.setPaused(false);
      if (!machine.isRunning()) {
        cluster.startScorer(nodeId);
      }
    }
    if (!cluster.getMachine(LogCluster.CONTROLLER_ID).isRunning()) {
      cluster.startController();
    }
  }
}
