package labeljoin.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.format.Envelope;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.Endpoint;
import labeljoin.log.History.Call;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.StreamIds;
import labeljoin.log.protocol.StreamKind;
import labeljoin.log.replica.Replica;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Empty, older and damaged disks. */
class DiskLossTest {
  enum Loss {
    WHOLE_DISK,
    LOG_DIRECTORY,
    STATE_FILE,
    FIRST_FILE,
    MIDDLE_FILE,
    LAST_FILES,
    FLIPPED_BITS,
    OLDER_DISK
  }

  /** Only a1, the writer, and b1 hold a call; b1 loses data while a1 is paused. */
  @ParameterizedTest
  @EnumSource
  void doesNotBelieveReplicaThatLostDataWhileWriterIsPaused(Loss loss) {
    LogCluster cluster = LogCluster.startHealthy(1, "a1", "b1", "c1");
    cluster.stopController();
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    cluster.runLoad(2500, 5, "a1");
    cluster.getMachine("c1").kill();
    Call call = cluster.commitPredictions("a1", 2);
    cluster.getMachine("a1").setPaused(true);
    cluster.getMachine("b1").kill();
    applyLoss(cluster, "b1", loss, snapshot);
    cluster.startScorer("b1");
    cluster.startScorer("c1");
    cluster.startController();

    assertThat(cluster.tryFlush(10_000)).isFalse();
    assertThat(cluster.getController().getHealth().formatReasons().getFirst())
        .contains("a1 is unreachable", "b1 is catching up or suspect");
    cluster.commitPredictions("b1", 1);

    cluster.getMachine("a1").setPaused(false);
    cluster.flush();
    cluster.waitUntilHealthy();
    assertThat(call.isJoined()).isTrue();
  }

  /** c1 was down before the snapshot, so only the paused a1 saw b1's newer disk. */
  @Test
  void detectsOlderDiskThatNoReachablePeerSawGrow() {
    LogCluster cluster = LogCluster.startHealthy(1, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.runLoad(1000, 5, "a1");
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    cluster.runLoad(1000, 5, "a1");
    Call call = cluster.commitPredictions("a1", 2);
    cluster.getMachine("a1").setPaused(true);
    cluster.getMachine("b1").kill();
    cluster.getDisk("b1").restoreSnapshot(snapshot);
    cluster.startScorer("b1");
    cluster.startScorer("c1");
    cluster.startController();

    assertThat(cluster.tryFlush(10_000)).isFalse();

    cluster.getMachine("a1").setPaused(false);
    cluster.flush();
    cluster.waitUntilHealthy();
    assertThat(call.isJoined()).isTrue();
  }

  private static void applyLoss(
      LogCluster cluster, String nodeId, Loss loss, Map<String, byte[]> snapshot) {
    SimulatedDisk disk = cluster.getDisk(nodeId);
    List<String> paths = cluster.listWalPaths(nodeId);
    assertThat(paths).hasSizeGreaterThan(3);
    switch (loss) {
      case WHOLE_DISK -> disk.wipe("");
      case LOG_DIRECTORY -> disk.wipe("log/");
      case STATE_FILE -> disk.flipBit("log/state");
      case FIRST_FILE -> disk.wipe(paths.getFirst());
      case MIDDLE_FILE -> disk.wipe(paths.get(1));
      case LAST_FILES -> paths.subList(paths.size() - 2, paths.size()).forEach(disk::wipe);
      case FLIPPED_BITS -> disk.flipBit(paths.get(1));
      case OLDER_DISK -> disk.restoreSnapshot(snapshot);
    }
  }

  @Test
  void ignoresWhatOlderPeerRemembersOfFormerDisk() {
    LogCluster cluster = LogCluster.startHealthy(10, "a1", "b1", "c1");
    cluster.runLoad(3000, 2, "a1");
    Map<String, byte[]> snapshot = cluster.getDisk("c1").takeSnapshot();
    cluster.runLoad(2000, 20, "a1");
    cluster.restartWiped("b1", "");
    cluster.waitUntilHealthy();
    cluster.getScorerIds().forEach(nodeId -> cluster.getMachine(nodeId).losePower());
    cluster.getDisk("c1").restoreSnapshot(snapshot);
    cluster.startScorers();
    assertThat(cluster.tryFlush(3000)).isTrue();
    cluster.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterPowerLossEverywhereWaitsForTheThirdZoneOrForConfirmation(boolean confirms) {
    LogCluster cluster = LogCluster.startHealthy(2, "a1", "b1", "c1");
    cluster.runLoad(1000, 5, "a1", "b1", "c1");
    cluster
        .getScorerIds()
        .forEach(nodeId -> cluster.history.appendPredictions(cluster.getWriter(nodeId), 30));
    cluster.simulator.runForMillis(1);
    cluster.getScorerIds().forEach(nodeId -> cluster.getMachine(nodeId).losePower());
    List<String> nodeIds = List.of("a1", "b1");
    // The second start is a restart of the process, which verifies nothing.
    for (int round = 0; round < 2; round++) {
      nodeIds.forEach(cluster::startScorer);
      assertThat(cluster.tryFlush(10_000)).isFalse();
      cluster.commitPredictions("a1", 1);
    }
    assertThat(cluster.getController().getHealth().formatReasons().toString())
        .contains("c1 is unreachable", "`labeljoin nodes confirm a1 b1 --yes`");

    if (confirms) {
      nodeIds.forEach(cluster::confirmDisk);
    } else {
      cluster.startScorer("c1");
    }

    assertThat(cluster.tryFlush(6000)).isTrue();
    cluster.getMachine("c1").kill();
    nodeIds.forEach(cluster::startScorer);
    assertThat(cluster.tryFlush(6000)).isTrue();
  }

  @Test
  void takesNoRestartOfAProcessForARebootHoweverShortItsRun() {
    LogCluster cluster = LogCluster.startHealthy(40, "a1", "b1", "c1");
    cluster.runLoad(1000, 5, "a1", "b1", "c1");
    cluster.getMachine("c1").kill();

    for (int runMillis = 0; runMillis < 300; runMillis += 7) {
      cluster.startScorer("b1");
      cluster.history.appendPredictions(cluster.getWriter("a1"), 1);
      cluster.simulator.runForMillis(runMillis);
    }

    assertThat(cluster.tryFlush(6000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 3", "5, 1", "23, 2", "60, 1", "200, 1"})
  void takesNoRestartBeforeTheFirstCommitForAReboot(int runMillis, int restartCount) {
    LogCluster cluster = new LogCluster(42, "a1", "b1", "c1");
    cluster.startScorers();
    cluster.startController();
    for (int count = 0; count < restartCount; count++) {
      cluster.simulator.runForMillis(runMillis);
      cluster.getMachine("c1").kill();
      cluster.startScorer("b1");
    }

    cluster.commitPredictions("a1", 1);

    assertThat(cluster.tryFlush(10_000)).isTrue();
  }

  @Test
  void recoversFromARebootOfEveryMachineThatHasEmptiedOneDisk() {
    LogCluster cluster = LogCluster.startHealthy(41, "a1", "b1", "c1");
    cluster.runLoad(1000, 5, "a1", "b1", "c1");
    cluster.getScorerIds().forEach(nodeId -> cluster.getMachine(nodeId).losePower());
    cluster.getDisk("b1").wipe("");

    cluster.startScorers();

    assertThat(cluster.tryFlush(6000)).isTrue();
    cluster.waitUntilHealthy();
  }

  /**
   * Only a1 and b1 hold the calls, and both lose them. The seed selects their duration, and the
   * order of the starts.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void anEmptiedDiskStillExposesItsPeersSnapshot(long seed) {
    LogCluster cluster = LogCluster.startHealthy(seed, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.simulator.runForMillis(2000);
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("a1").takeSnapshot();
    cluster.runLoad(25L << (seed % 6), 25, "a1");
    cluster.getMachine("a1").restoreSnapshot(snapshot);
    cluster.getMachine("b1").losePower();
    cluster.getDisk("b1").wipe("");

    startWithSlowChecks(cluster, seed);

    assertWaitsForDeclaration(cluster);
  }

  /** The emptied b1 starts with the initial groups, in which a2 is no peer. */
  @Test
  void anEmptiedDiskExposesTheSnapshotOfAPeerThatItHasForgotten() {
    LogCluster cluster = LogCluster.startHealthy(9, "a1", "b1", "c1");
    cluster.addScorer("a2");
    cluster.drainingIds.add("a1");
    cluster.runLoad(15_000, 100, "b1");
    cluster.waitUntilHealthy();
    cluster.getMachine("a1").kill();
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.simulator.runForMillis(2000);
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("a2").takeSnapshot();
    assertThat(cluster.runLoad(2000, 25, "a2")).allMatch(History.Call::isAcknowledged);
    cluster.getMachine("a2").restoreSnapshot(snapshot);
    cluster.getMachine("b1").losePower();
    cluster.getDisk("b1").wipe("");
    cluster.uninformedIds.add("b1");

    for (String nodeId : List.of("a2", "b1", "c1", "a1")) {
      cluster.startScorer(nodeId);
      cluster.simulator.runForMillis(1000);
    }
    cluster.uninformedIds.clear();
    cluster.startController();

    assertWaitsForDeclaration(cluster);
  }

  /** Only c1 can expose a1's snapshot, and b1 must not be refilled before it has. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aRebootedDiskRefillsNoMemberBeforeBothHaveCheckedIt(long seed) {
    LogCluster cluster = LogCluster.startHealthy(seed, "a1", "b1", "c1");
    cluster.stopController();
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("a1").takeSnapshot();
    cluster.runLoad(3000, 50, "a1");
    cluster.getMachine("c1").kill();
    cluster.commitPredictions("a1", 2);
    cluster.getMachine("a1").restoreSnapshot(snapshot);
    cluster.getMachine("b1").losePower();
    cluster.getDisk("b1").wipe("");
    cluster.getMachine("b1").getIdentityDisk().wipe("");

    startWithSlowChecks(cluster, seed);

    assertWaitsForDeclaration(cluster);
  }

  /** Starts the scorers in a random order. At first, none of a1's requests gets a reply. */
  private static void startWithSlowChecks(LogCluster cluster, long seed) {
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals("a1") && endpoint.equals(LogProtocol.SYNC));
    List<String> nodeIds = new ArrayList<>(cluster.getScorerIds());
    Collections.shuffle(nodeIds, new SplittableRandom(seed));
    for (String nodeId : nodeIds) {
      cluster.startScorer(nodeId);
      cluster.simulator.runForMillis(1000);
    }
    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    cluster.startController();
  }

  private static void assertWaitsForDeclaration(LogCluster cluster) {
    assertThat(cluster.tryFlush(10_000)).isFalse();
    assertThat(cluster.getController().getHealth().formatReasons().toString())
        .contains("declare it lost");

    cluster.history.allowLoss();
    cluster.simulator.await(cluster.getController().declareDataLost(), 2000);
    cluster.flush();
    cluster.waitUntilHealthy();
  }

  @ParameterizedTest
  @CsvSource({"5, true, false", "6, true, true", "6, false, false"})
  void storesThePeersPositionsOnlyAfterTheUpgradeAndWhileAPeerIsAway(
      int protocolVersion, boolean stopsPeer, boolean isStored) {
    LogCluster cluster = new LogCluster(45, "a1", "b1", "c1");
    cluster.protocolVersion = protocolVersion;
    cluster.startScorers();
    cluster.startController();
    cluster.runLoad(2000, 50, "a1");
    SimulatedDisk identityDisk = cluster.getMachine("b1").getIdentityDisk();
    identityDisk.wipe(Replica.PEER_POSITIONS_NAME);

    if (stopsPeer) {
      cluster.getMachine("c1").kill();
    }
    cluster.runLoad(3000, 50, "a1");

    assertThat(identityDisk.listPaths().contains(Replica.PEER_POSITIONS_NAME)).isEqualTo(isStored);
  }

  @Test
  @ExpectedToFail(
      value = "core2-1: the disks equal those after a reboot of a1 and the loss of b1's alone",
      withExceptions = AssertionError.class)
  void waitsForOperatorAfterASnapshotAndAWipe() {
    assertFlushWaitsAfterSnapshotAndWipe(/* losesIdentity= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "core2-1: b1 fails before a1's next position has reached it",
      withExceptions = AssertionError.class)
  void waitsForOperatorAfterAWipeThatDirectlyFollowsASnapshot() {
    assertFlushWaitsAfterSnapshotAndWipe(/* losesIdentity= */ false);
  }

  /** Only a1 and b1 hold the call, and both lose it. */
  private static void assertFlushWaitsAfterSnapshotAndWipe(boolean losesIdentity) {
    LogCluster cluster = LogCluster.startHealthy(44, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.simulator.runForMillis(2000);
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("a1").takeSnapshot();
    cluster
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> !losesIdentity && endpoint.equals(LogProtocol.SYNC));
    cluster.commitPredictions("a1", 2);
    cluster.getMachine("a1").restoreSnapshot(snapshot);
    cluster.getMachine("b1").losePower();
    cluster.getDisk("b1").wipe("");
    if (losesIdentity) {
      cluster.getMachine("b1").getIdentityDisk().wipe("");
    }
    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);

    cluster.startScorers();
    cluster.startController();

    assertThat(cluster.tryFlush(10_000)).isFalse();
  }

  @Test
  void survivesWipeOfEachZoneInTurnAndNeverReportsZeroEarly() {
    LogCluster cluster = LogCluster.startHealthy(3, "a1", "b1", "c1");
    cluster.joinPaused = true;
    for (String nodeId : cluster.getScorerIds()) {
      cluster.runLoad(500, 5, "a1", "b1", "c1");
      cluster.restartWiped(nodeId, "");
      assertThat(cluster.isHealthy()).isFalse();
      cluster.waitUntilHealthy();
    }
    cluster.joinPaused = false;
    cluster.flush();
    assertThat(cluster.history.getCalls()).allMatch(Call::isJoined);
  }

  /**
   * The race of one entry and one wipe: the writer must not pair b1's lost acknowledgement with a
   * later one.
   */
  @Test
  void discardsAcknowledgementOfWipedReplica() {
    LogCluster cluster = LogCluster.startHealthy(4, "a1", "b1", "c1");
    cluster.commitPredictions("a1", 1);
    cluster.getDisk("a1").setSyncMicros(2_000_000);
    cluster.commitPredictions("c1", 1);
    cluster.simulator.runForMillis(10);
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, receiver, endpoint, _) ->
                receiver.equals("c1") && endpoint.trafficClass() == Endpoint.TrafficClass.SCORING);
    Call call = cluster.history.appendPredictions(cluster.getWriter("a1"), 1);
    cluster.simulator.runForMillis(20);
    cluster
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.trafficClass() != Endpoint.TrafficClass.CONTROL);
    cluster.restartWiped("b1", "");
    cluster.getDisk("a1").setSyncMicros(500);
    cluster.simulator.waitUntil("the call completes", call.future::isDone, 5000);
    assertThat(call.isAcknowledged()).isFalse();
  }

  @Test
  void repairsFileThatScrubbingFindsDamagedDuringAnotherRefill() {
    LogCluster cluster = LogCluster.startHealthy(5, "a1", "b1", "c1");
    cluster.joinPaused = true;
    cluster.runLoad(1000, 2, "a1");
    cluster.getDisk("a1").wipe(cluster.listWalPaths("a1").get(1));
    cluster.restartWiped("b1", "");
    cluster.simulator.waitUntil(
        "a1 is repaired", () -> cluster.getMetric("a1", "log_repaired_bytes_total") > 0, 10_000);
    cluster.waitUntilHealthy();

    cluster.getMachine("b1").kill();
    cluster.getMachine("c1").kill();
    cluster.joinPaused = false;
    cluster.simulator.waitUntil(
        "a1 alone has served every call",
        () -> cluster.history.getCalls().stream().allMatch(Call::isJoined),
        5000);
  }

  @Test
  void waitsForOperatorAfterTwoWipesAndThenReadsGapAsPadding() {
    LogCluster cluster = LogCluster.startHealthy(6, "a1", "b1", "c1");
    cluster.joinPaused = true;
    cluster.runLoad(1000, 2, "a1");
    cluster.simulator.runForMillis(1000);
    cluster.getMachine("c1").kill();
    cluster.getDisk("c1").wipe(cluster.listWalPaths("c1").get(1));
    cluster.restartWiped("a1", "");
    cluster.restartWiped("b1", "");
    cluster.startScorer("c1");
    cluster.joinPaused = false;
    assertThat(cluster.tryFlush(10_000)).isFalse();

    cluster.history.allowLoss();
    assertThat(cluster.simulator.await(cluster.getController().declareDataLost(), 2000))
        .anyMatch(loss -> loss.startsWith("log stream a1/"));
    Call later = cluster.commitPredictions("a1", 1);
    cluster.flush();
    cluster.waitUntilHealthy();
    long missingCount =
        cluster.history.getCalls().stream()
            .mapToLong(call -> call.entryCount - call.readEntryCount)
            .sum();
    assertThat(missingCount).isBetween(1L, 500L);
    assertThat(cluster.history.getPaddingBytes()).isEqualTo(missingCount * History.ENTRY_BYTES);
    assertThat(later.isJoined()).isTrue();
    cluster.simulator.waitUntil(
        "the loss record is dropped",
        () -> cluster.getGroups().stream().allMatch(group -> group.lostSegments().isEmpty()),
        20_000);
  }

  @Test
  void joinsWhatFollowsUncoveredGapOnceItIsDeclaredLost() {
    LogCluster cluster = LogCluster.startHealthy(7, "a1", "b1", "c1");
    cluster.stopController();
    List<Call> calls = cluster.runLoad(1000, 2, "a1");
    cluster.getMachine("c1").kill();
    cluster.getDisk("c1").wipe(cluster.listWalPaths("c1").get(1));
    cluster.restartWiped("a1", "");
    cluster.restartWiped("b1", "");
    cluster.startScorer("c1");
    cluster.startController();
    assertThat(cluster.tryFlush(5000)).isFalse();
    assertThat(calls.get(calls.size() - 5).isJoined()).isFalse();

    cluster.history.allowLoss();
    cluster.simulator.await(cluster.getController().declareDataLost(), 2000);
    cluster.flush();
    assertThat(calls.get(calls.size() - 5).isJoined()).isTrue();
  }

  @Test
  void retiresGroupWithTwoUnreachableMembersOnlyOnCommand() {
    LogCluster cluster = LogCluster.startHealthy(8, "a1", "a2", "b1", "b2", "c1", "c2");
    cluster.commitPredictions("a1", 1);
    cluster.getMachine("b1").kill();
    cluster.getMachine("c1").kill();
    assertThat(cluster.tryFlush(10_000)).isFalse();
    assertThat(cluster.simulator.await(cluster.getController().declareDataLost(), 2000))
        .singleElement()
        .asString()
        .contains("log group 0");
    cluster.commitPredictions("a1", 1);
    cluster.flush();
  }

  @Test
  void declaresNothingLostInHealthyClusterAndRefusesWhileLiveScorerIsSilent() {
    LogCluster cluster = LogCluster.startHealthy(9, "a1", "b1", "c1");
    cluster.runLoad(500, 5, "a1", "b1");
    assertThat(cluster.simulator.await(cluster.getController().declareDataLost(), 2000)).isEmpty();
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, receiver, endpoint, _) ->
                receiver.equals("b1") && endpoint.equals(LogProtocol.POLL));
    assertThatThrownBy(
            () -> cluster.simulator.await(cluster.getController().declareDataLost(), 2000))
        .hasMessageContaining("b1 is up");
  }

  @Test
  void doesNotTakeTheStateOfALaterReleaseForDamage() {
    LogCluster cluster = LogCluster.startHealthy(23, "a1", "b1", "c1");
    cluster.getMachine("b1").kill();
    Map<String, byte[]> files = cluster.getDisk("b1").takeSnapshot();
    files.put("log/state", new Envelope("LJRS", 2).wrap(new byte[0]));
    cluster.getDisk("b1").restoreSnapshot(files);

    assertThatThrownBy(() -> cluster.startScorer("b1")).hasMessageContaining("later release");
  }

  @Test
  void refillsASparseStreamFromALongLog() {
    LogCluster cluster = LogCluster.startHealthy(11, "a1", "b1", "c1");
    cluster.joinPaused = true;
    for (int index = 0; index < 150; index++) {
      cluster.history.appendLabels(cluster.getWriter("a1"), 1, true);
      cluster.commitPredictions("a1", 50);
    }
    cluster.getScorerIds().forEach(nodeId -> cluster.getDisk(nodeId).setReadMicros(10_000));

    cluster.restartWiped("b1", "");

    cluster.waitUntilHealthy();
    cluster.joinPaused = false;
    cluster.flush();
  }

  @Test
  void releasesTheFilesOfAnInterruptedCall() {
    LogCluster cluster = LogCluster.startHealthy(12, "a1", "b1", "c1");
    Chunk partial =
        new Chunk(
            StreamIds.createId("a1", StreamKind.LABELS, 0, 0, 0),
            0,
            0,
            false,
            History.createEntries(0, 0, 1));
    SimulatedProcess writer = cluster.getMachine("a1").getProcess();
    cluster.simulator.await(
        writer
            .getNetwork()
            .call(
                "b1",
                StreamKind.LABELS.createAppendEndpoint(),
                new LogProtocol.AppendRequest(List.of(partial)),
                1000,
                writer.createLoop("test")),
        1000);
    String path = cluster.listWalPaths("b1").getFirst();

    cluster.runLoad(30_000, 50, "a1");

    // A released file keeps its name until it is reused. Without a controller, no more are
    // released.
    cluster.stopController();
    cluster.runLoad(5000, 5, "a1");
    assertThat(cluster.listWalPaths("b1")).doesNotContain(path);
    cluster.startController();
    cluster.flush();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsOlderDiskWithOlderIdentityDirectory(boolean reboots) {
    LogCluster cluster = LogCluster.startHealthy(1, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    SimulatedMachine machine = cluster.getMachine("b1");
    SimulatedMachine.Snapshot snapshot = machine.takeSnapshot();
    Call call = cluster.commitPredictions("a1", 2);

    if (reboots) {
      machine.restoreSnapshot(snapshot);
    } else {
      machine.kill();
      machine.getIdentityDisk().restoreSnapshot(snapshot.identityFiles());
    }

    assertFlushWaitsForWriter(cluster, snapshot.dataFiles(), call);
  }

  /** The slow reads keep b1 from indexing its files before it stops again. */
  @Test
  void detectsOlderDiskThatLacksOnlyTheFirstCallAfterARestart() {
    LogCluster cluster = LogCluster.startHealthy(42, "a1", "b1", "c1");
    cluster.runLoad(2500, 5, "a1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.getMachine("b1").kill();
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    cluster.startScorer("b1");
    cluster.getDisk("b1").setReadMicros(2_000_000);
    cluster.simulator.runForMillis(1000);
    Call call = cluster.commitPredictions("a1", 2);

    cluster.getMachine("b1").kill();
    cluster.getDisk("b1").setReadMicros(0);

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  @Test
  void confirmationDoesNotOverrideAPositionThatExposesAnOlderDisk() {
    LogCluster cluster = LogCluster.startHealthy(43, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    cluster.runLoad(2000, 5, "a1");
    cluster.getMachine("a1").setPaused(true);
    cluster.getMachine("b1").losePower();
    cluster.getDisk("b1").restoreSnapshot(snapshot);
    List.of("b1", "c1").forEach(cluster::startScorer);
    cluster.startController();

    cluster.confirmDisk("b1");

    assertThat(cluster.tryFlush(10_000)).isFalse();
    assertThat(cluster.getController().getHealth().formatReasons().toString())
        .doesNotContain("nodes confirm");
  }

  /** The snapshot is from just before the call, and b1 stops as soon as it has acknowledged. */
  @Test
  void detectsOlderDiskThatLacksOnlyTheLastCall() {
    LogCluster cluster = LogCluster.startHealthy(15, "a1", "b1", "c1");
    cluster.stopController();
    cluster.simulator.runForMillis(1000);
    cluster.getMachine("c1").kill();
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    Call call = cluster.commitPredictions("a1", 2);

    cluster.getMachine("b1").kill();

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  @ParameterizedTest
  @ValueSource(longs = {16, 17, 18, 19, 20})
  void detectsOlderDiskThatLacksTheLastLabelsAfterAPowerLoss(long seed) {
    LogCluster cluster = LogCluster.startHealthy(seed, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.simulator.runForMillis(5000);
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    Call call = cluster.history.appendLabels(cluster.getWriter("a1"), 2, false);
    cluster.simulator.await(call.future, 5000);

    cluster.getMachine("b1").losePower();

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  @ParameterizedTest
  @ValueSource(longs = {16, 17, 18, 19, 20})
  void detectsOlderDiskAfterAPowerLossThatFollowsTheThirdMembersAtOnce(long seed) {
    LogCluster cluster = LogCluster.startHealthy(seed, "a1", "b1", "c1");
    cluster.stopController();
    cluster.simulator.runForMillis(5000);
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    cluster.getMachine("c1").losePower();
    Call call = cluster.history.appendLabels(cluster.getWriter("a1"), 2, false);
    cluster.simulator.await(call.future, 100);
    cluster.getMachine("b1").losePower();

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  @Test
  void detectsOlderDiskThatLacksTheLastPredictionsAfterAPowerLoss() {
    for (long seed = 16; seed <= 35; seed++) {
      LogCluster cluster = LogCluster.startHealthy(seed, "a1", "b1", "c1");
      cluster.stopController();
      cluster.getMachine("c1").kill();
      cluster.simulator.runForMillis(5000);
      Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
      Call call = cluster.commitPredictions("a1", 2);
      cluster.getMachine("b1").losePower();

      assertFlushWaitsForWriter(cluster, snapshot, call);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsOlderDiskWhoseIdentityDirectoryCouldNotBeWritten(boolean reboots) {
    LogCluster cluster = LogCluster.startHealthy(36, "a1", "b1", "c1");
    cluster.runLoad(1000, 10, "a1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    SimulatedMachine machine = cluster.getMachine("b1");
    machine.getIdentityDisk().setErrorProbability(1);
    cluster.simulator.runForMillis(5000);
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    cluster.runLoad(1000, 10, "a1");
    Call call = cluster.commitPredictions("a1", 2);

    if (reboots) {
      machine.losePower();
    } else {
      machine.kill();
    }
    machine.getIdentityDisk().setErrorProbability(0);

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  /** Under load, such a disk always has a save of its state pending. */
  @Test
  void detectsOlderDiskThatWasSlowSinceItsStart() {
    LogCluster cluster = LogCluster.startHealthy(39, "a1", "b1", "c1");
    cluster.getMachine("b1").kill();
    cluster.getDisk("b1").setSyncMicros(600_000);
    cluster.startScorers();
    cluster.runLoad(20_000, 10, "a1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.runLoad(5000, 10, "a1");
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    Call call = cluster.history.appendLabels(cluster.getWriter("a1"), 2, false);
    cluster.simulator.await(call.future, 5000);

    cluster.getMachine("b1").losePower();
    cluster.getDisk("b1").setSyncMicros(1000);

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  @Test
  void detectsOlderDiskAfterTheIdentityDirectoryIsReplacedByACopy() {
    LogCluster cluster = LogCluster.startHealthy(38, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("c1").kill();
    cluster.simulator.runForMillis(5000);
    SimulatedDisk identityDisk = cluster.getMachine("b1").getIdentityDisk();
    identityDisk.restoreSnapshot(identityDisk.takeSnapshot());
    Map<String, byte[]> snapshot = cluster.getDisk("b1").takeSnapshot();
    Call call = cluster.history.appendLabels(cluster.getWriter("a1"), 2, false);
    cluster.simulator.await(call.future, 5000);

    cluster.getMachine("b1").losePower();

    assertFlushWaitsForWriter(cluster, snapshot, call);
  }

  /** Starts b1 on {@code snapshot}, and c1, while a1 is paused. */
  private static void assertFlushWaitsForWriter(
      LogCluster cluster, Map<String, byte[]> snapshot, Call call) {
    cluster.getMachine("a1").setPaused(true);
    cluster.getDisk("b1").restoreSnapshot(snapshot);
    cluster.startScorer("b1");
    cluster.startScorer("c1");
    cluster.startController();
    assertThat(cluster.tryFlush(10_000)).isFalse();

    cluster.getMachine("a1").setPaused(false);
    cluster.flush();
    cluster.waitUntilHealthy();
    assertThat(call.isJoined()).isTrue();
  }

  @Test
  void logsWithTwoSurvivorsOfDifferentGroups() {
    LogCluster cluster = LogCluster.startHealthy(13, "a1", "a2", "b1", "b2", "c1", "c2");

    List.of("a2", "b1", "c1", "c2").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.simulator.runForMillis(30_000);

    List<Call> calls = cluster.runLoad(1000, 100, "a1", "b2");
    assertThat(calls).allMatch(Call::isAcknowledged);
    assertThat(cluster.getGroups()).hasSize(3);
    assertThat(cluster.tryFlush(5000)).isFalse();
    assertThat(calls).allMatch(Call::isJoined);

    List.of("a2", "b1", "c1", "c2").forEach(cluster::startScorer);
    cluster.flush();
    cluster.waitUntilHealthy();
    cluster.simulator.waitUntil(
        "the third group is deleted", () -> cluster.getGroups().size() == 2, 60_000);
  }

  /** The absent member has never heard of the group, so it cannot vouch for a wiped one. */
  @Test
  void believesNoWipedMemberOfTheGroupOfTwoSurvivors() {
    LogCluster cluster = LogCluster.startHealthy(21, "a1", "a2", "b1", "b2", "c1", "c2");
    List<String> absentIds = List.of("a2", "b1", "c1", "c2");
    absentIds.forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.simulator.runForMillis(30_000);
    cluster.stopController();
    Call call = cluster.commitPredictions("a1", 2);

    cluster.getMachine("a1").setPaused(true);
    cluster.restartWiped("b2", "");
    absentIds.forEach(cluster::startScorer);
    cluster.startController();

    assertThat(cluster.tryFlush(10_000)).isFalse();
    cluster.getMachine("a1").setPaused(false);
    cluster.simulator.waitUntil("the call is joined", call::isJoined, 10_000);
  }

  @Test
  void recoversFromDamageToDifferentFilesOfTwoMembers() {
    LogCluster cluster = LogCluster.startHealthy(14, "a1", "b1", "c1");
    cluster.joinPaused = true;
    cluster.runLoad(2500, 5, "a1");

    List.of("b1", "c1").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.restartWiped("b1", cluster.listWalPaths("b1").getFirst());
    cluster.restartWiped("c1", cluster.listWalPaths("c1").get(2));

    cluster.waitUntilHealthy();
    cluster.getMachine("a1").kill();
    cluster.joinPaused = false;
    cluster.flush();
  }

  @Test
  void waitsForOperatorIfBothHoldersOfACallLoseItsFile() {
    LogCluster cluster = LogCluster.startHealthy(22, "a1", "b1", "c1");
    cluster.stopController();
    cluster.getMachine("a1").kill();
    cluster.runLoad(2500, 5, "b1");

    List.of("b1", "c1").forEach(nodeId -> cluster.getMachine(nodeId).kill());
    cluster.restartWiped("b1", cluster.listWalPaths("b1").getFirst());
    cluster.restartWiped("c1", cluster.listWalPaths("c1").getFirst());
    cluster.startScorer("a1");
    cluster.startController();

    assertThat(cluster.tryFlush(10_000)).isFalse();
  }

  /** The metadata and the join went back with a1 and b1, so no controller runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderDisksDiscardNothingForANewerMember(boolean deletesGroup) {
    LogCluster cluster = LogCluster.startHealthy(24, "a1", "b1", "c1");
    cluster.checkpointsPaused = true;
    cluster.commitPredictions("a1", 2);
    cluster.flush();
    Segment segment =
        IntStream.rangeClosed(1, cluster.history.getCutCount())
            .boxed()
            .flatMap(number -> cluster.history.getCut(number).segments().stream())
            .findFirst()
            .orElseThrow();
    byte[] expected = readSegment(cluster, "a1", segment);
    List<String> olderIds = List.of("a1", "b1");
    Map<String, Map<String, byte[]>> snapshots = new HashMap<>();
    olderIds.forEach(nodeId -> snapshots.put(nodeId, cluster.getDisk(nodeId).takeSnapshot()));
    cluster.checkpointsPaused = false;
    if (deletesGroup) {
      cluster.addScorer("a2");
      cluster.drainingIds.add("a1");
      cluster.simulator.waitUntil(
          "group 0 is deleted",
          () -> cluster.getGroups().stream().noneMatch(group -> group.id() == 0),
          60_000);
    }
    cluster.runLoad(10_000, 100, "c1");
    assertThatThrownBy(() -> readSegment(cluster, "c1", segment)).hasMessageContaining("lacks");

    cluster.stopController();
    for (String nodeId : olderIds) {
      cluster.getMachine(nodeId).kill();
      cluster.getDisk(nodeId).restoreSnapshot(snapshots.get(nodeId));
    }
    for (int round = 0; round < 2; round++) {
      olderIds.forEach(cluster::startScorer);
      cluster.simulator.runForMillis(10_000);
      cluster.commitPredictions("b1", 1);
      for (String nodeId : olderIds) {
        assertThat(readSegment(cluster, nodeId, segment)).isEqualTo(expected);
      }
    }

    cluster.startController();
    cluster.simulator.runForMillis(2000);
    for (String nodeId : olderIds) {
      assertThatThrownBy(() -> readSegment(cluster, nodeId, segment)).hasMessageContaining("lacks");
    }
  }

  @Test
  void copiesWhatFollowsATruncationThatItMissedWithoutAController() {
    LogCluster cluster = LogCluster.startHealthy(25, "a1", "b1", "c1");
    cluster.runLoad(100, 20, "a1");
    cluster.getMachine("c1").kill();
    cluster.runLoad(10_000, 100, "a1");
    cluster.stopController();
    cluster.runLoad(100, 20, "a1");
    cluster.startScorer("c1");

    cluster.simulator.waitUntil(
        "c1 is repaired", () -> cluster.getMetric("c1", "log_repaired_bytes_total") > 0, 10_000);
  }

  private static byte[] readSegment(LogCluster cluster, String nodeId, Segment segment) {
    return cluster.simulator.await(
        cluster.getReader(nodeId).read(segment, segment.startOffset(), 8 << 10), 1000);
  }
}
