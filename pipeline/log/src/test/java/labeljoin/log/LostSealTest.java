package labeljoin.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.log.ReplicaGroups.State;
import labeljoin.log.History.Call;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica acknowledges in a group only if it cannot have forgotten that group's seal. */
class LostSealTest {
  enum StateLoss {
    NONE,
    WIPE,
    STATE_FILE_WIPE,
    ROLLBACK,
    REBOOT,
    WIPE_AND_REBOOT,
    SNAPSHOT_RESTORE
  }

  /** The group of a2, b2 and c2. */
  private static final long GROUP_ID = 1;

  @ParameterizedTest
  @EnumSource
  void formsNoQuorumWithAMemberThatMissedTheSeal(StateLoss loss) {
    LogCluster cluster = startTwoGroups();
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("b2").takeSnapshot();
    cluster.simulator.getNetwork().isolate("c2");
    waitForState(cluster, State.RETIRED);

    isolatePair(cluster);
    loseState(cluster, "b2", loss, snapshot);

    // The second start must not take what the first one has stored for a confirmation.
    for (int startCount = 0; startCount < 2; startCount++) {
      cluster.startScorer("b2");
      assertThat(cluster.runLoad(3000, 100, "b2", "c2")).noneMatch(Call::isAcknowledged);
    }
    cluster.simulator.getNetwork().heal();
    cluster.waitUntilHealthy();
    cluster.commitPredictions("b2", 1);
    cluster.flush();
  }

  @Test
  void retiresNoGroupWithTwoSealsUntilEveryCoordinatorHasThem() {
    LogCluster cluster = startTwoGroups();
    cluster.coordinatorLags = true;
    cluster.simulator.getNetwork().isolate("c2");
    waitForState(cluster, State.SEALING);

    cluster.simulator.runForMillis(5000);
    cluster.flush();
    assertThat(getGroup(cluster).state()).isEqualTo(State.SEALING);

    cluster.coordinatorLags = false;
    waitForState(cluster, State.RETIRED);
  }

  @Test
  void retiresAGroupWithThreeSealsWithoutTheCoordinators() {
    LogCluster cluster = startTwoGroups();
    cluster.coordinatorLags = true;

    cluster.drainingIds.add("c2");

    cluster.simulator.waitUntil("the group is deleted", () -> getGroup(cluster) == null, 30_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "WIPE", "STATE_FILE_WIPE", "ROLLBACK"})
  void needsOnlyOnePeerUntilTheMachineReboots(StateLoss loss) {
    LogCluster cluster = startTwoGroups();
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("b2").takeSnapshot();
    cluster.drainingIds.add("c1");
    cluster.simulator.runForMillis(10_000);
    cluster.stopController();
    isolatePair(cluster);

    loseState(cluster, "b2", loss, snapshot);
    cluster.startScorer("b2");

    cluster.commitPredictions("b2", 1);
  }

  @ParameterizedTest
  @EnumSource
  void needsNoCoordinatorIfBothOtherMembersAnswer(StateLoss loss) {
    LogCluster cluster = LogCluster.startHealthy(2, "a1", "b1", "c1");
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("b1").takeSnapshot();
    cluster.stopController();
    loseState(cluster, "b1", loss, snapshot);
    cluster.startScorer("b1");
    cluster.simulator.runForMillis(1000);

    cluster.getMachine("c1").kill();

    cluster.commitPredictions("b1", 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"REBOOT", "WIPE_AND_REBOOT"})
  void acceptsTheAnswerOfACoordinatorOnlyOnADiskWithoutAKnownLoss(StateLoss loss) {
    LogCluster cluster = LogCluster.startHealthy(3, "a1", "b1", "c1");
    cluster.getController().stopRounds();
    cluster.simulator.runForMillis(1000);
    cluster.getMachine("c1").kill();

    loseState(cluster, "b1", loss, cluster.getMachine("b1").takeSnapshot());
    cluster.startScorer("b1");

    assertThat(cluster.runLoad(1000, 100, "b1"))
        .allMatch(call -> call.isAcknowledged() == (loss == StateLoss.REBOOT));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void acknowledgesAfterARebootWhileAnotherGroupIsForming(long seed) {
    LogCluster cluster = LogCluster.startHealthy(seed, "a1", "b1", "c1");
    cluster.addScorer("c2");
    cluster.simulator.getNetwork().block("b1", "c2");
    cluster.simulator.getNetwork().block("c2", "b1");
    cluster.simulator.runForMillis(5000);
    cluster.getController().stopRounds();
    cluster.simulator.runForMillis(1000);
    assertThat(getGroup(cluster).state()).isEqualTo(State.FORMING);
    cluster.getMachine("c1").kill();
    cluster.getMachine("c2").kill();

    cluster.getMachine("b1").losePower();
    cluster.startScorer("b1");

    assertThat(cluster.runLoad(1000, 100, "a1", "b1")).allMatch(Call::isAcknowledged);
  }

  @Test
  void needsOnlyOnePeerAfterTheOperatorHasConfirmedARebootedDisk() {
    LogCluster cluster = LogCluster.startHealthy(4, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.getMachine("b1").losePower();
    cluster.startScorer("b1");
    assertThat(cluster.runLoad(1000, 100, "a1", "b1")).noneMatch(Call::isAcknowledged);

    cluster.confirmDisk("b1");

    cluster.commitPredictions("b1", 1);
    cluster.startScorer("b1");
    cluster.commitPredictions("b1", 1);
  }

  /** The rebooted b1 reaches only a1, which may reach the coordinator or c1. */
  @ParameterizedTest
  @CsvSource({
    "6, true, false, true",
    "6, false, true, true",
    "6, false, false, false",
    "5, true, true, false"
  })
  void acceptsAnAnswerThatItsPeerRelaysAfterTheUpgrade(
      int protocolVersion, boolean hasCoordinator, boolean hasThirdMember, boolean acknowledges) {
    LogCluster cluster = LogCluster.startHealthy(5, "a1", "b1", "c1");
    cluster.protocolVersion = protocolVersion;
    blockLinks(cluster, "b1", "c1", LogCluster.CONTROLLER_ID);
    if (!hasCoordinator) {
      cluster.stopController();
    }
    if (!hasThirdMember) {
      cluster.getMachine("c1").kill();
    }

    cluster.getMachine("b1").losePower();
    cluster.startScorer("b1");

    assertThat(cluster.runLoad(1000, 100, "b1"))
        .allMatch(call -> call.isAcknowledged() == acknowledges);
  }

  /** Member c2 has missed the seal and adopts no groups, so only its relay can tell b2. */
  @ParameterizedTest
  @ValueSource(strings = {"a2", LogCluster.CONTROLLER_ID})
  void learnsOfTheSealThroughTheRelay(String witnessId) {
    LogCluster cluster = startTwoGroups();
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("b2").takeSnapshot();
    cluster.simulator.getNetwork().isolate("c2");
    waitForState(cluster, State.RETIRED);
    cluster.simulator.getNetwork().heal();
    cluster.uninformedIds.addAll(List.of("b2", "c2"));
    blockLinks(cluster, "b2", "a1", "a2", "b1", "c1", LogCluster.CONTROLLER_ID);
    Stream.of("a1", "a2", "b1", "c1", LogCluster.CONTROLLER_ID)
        .filter(nodeId -> !nodeId.equals(witnessId))
        .forEach(nodeId -> blockLinks(cluster, "c2", nodeId));
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals("c2") && endpoint.equals(LogProtocol.SYNC));

    loseState(cluster, "b2", StateLoss.SNAPSHOT_RESTORE, snapshot);
    cluster.startScorer("b2");

    assertThat(cluster.runLoad(3000, 100, "b2")).noneMatch(Call::isAcknowledged);
  }

  private static void blockLinks(LogCluster cluster, String nodeId, String... otherIds) {
    for (String otherId : otherIds) {
      cluster.simulator.getNetwork().block(nodeId, otherId);
      cluster.simulator.getNetwork().block(otherId, nodeId);
    }
  }

  private static LogCluster startTwoGroups() {
    LogCluster cluster = LogCluster.startHealthy(1, "a1", "a2", "b1", "b2", "c1", "c2");
    cluster.runLoad(500, 50, "b2");
    return cluster;
  }

  /** Lets b2 and c2 reach only each other. */
  private static void isolatePair(LogCluster cluster) {
    cluster.simulator.getNetwork().heal();
    for (String nodeId : List.of("b2", "c2")) {
      blockLinks(cluster, nodeId, "a1", "a2", "b1", "c1", LogCluster.CONTROLLER_ID);
    }
  }

  private static void loseState(
      LogCluster cluster, String nodeId, StateLoss loss, SimulatedMachine.Snapshot snapshot) {
    SimulatedMachine machine = cluster.getMachine(nodeId);
    machine.kill();
    switch (loss) {
      case NONE -> {}
      case WIPE -> machine.getDisk().wipe("");
      case STATE_FILE_WIPE -> machine.getDisk().wipe("log/state");
      case ROLLBACK -> machine.getDisk().restoreSnapshot(snapshot.dataFiles());
      case REBOOT -> machine.losePower();
      case WIPE_AND_REBOOT -> {
        machine.losePower();
        machine.getDisk().wipe("");
        machine.getIdentityDisk().wipe("");
      }
      case SNAPSHOT_RESTORE -> machine.restoreSnapshot(snapshot);
    }
  }

  private static void waitForState(LogCluster cluster, State state) {
    cluster.simulator.waitUntil(
        "the group is " + state, () -> getGroup(cluster).state() == state, 30_000);
  }

  private static Group getGroup(LogCluster cluster) {
    return cluster.published.get(StateKeys.REPLICA_GROUPS).findGroup(GROUP_ID);
  }
}
