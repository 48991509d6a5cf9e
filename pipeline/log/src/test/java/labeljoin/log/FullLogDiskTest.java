package labeljoin.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.log.History.Call;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Watermarks reach a cut while the disks have no space for predictions or labels. */
class FullLogDiskTest {
  private LogCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void restartedReplicasCatchUpBelowTheLimitOfLabels(long seed) {
    startGroups(seed, 1);
    restartWithGaps(Use.LABELS);

    commitLabels("a1", 0);
    cluster.flush();
  }

  @Test
  void barriersKeepTheirQuorumAfterRestartsWithGapsThatDoNotFit() {
    startGroups(1, 1);
    dropAppends(/* dropsRepairs= */ true);
    cluster.runLoad(5000, 5, "a1", "b1", "c1");
    fillDisks(cluster.getScorerIds(), Use.WATERMARKS, Use.WATERMARKS);
    restartWithGaps(Use.WATERMARKS);

    cluster.simulator.runForMillis(30_000);
    assertThat(hasQuorum()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void gapsThatTwoMembersHoldLeaveTheSpaceOfWatermarks(long seed, boolean reboots) {
    startGroups(seed, 1);
    dropAppends(/* dropsRepairs= */ true);
    cluster.runLoad(10_000, 5, "a1", "b1", "c1");
    fillDisks(cluster.getScorerIds(), Use.WATERMARKS, Use.LABELS);
    cluster.getScorerIds().stream()
        .map(cluster::getMachine)
        .forEach(reboots ? SimulatedMachine::losePower : SimulatedMachine::kill);
    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);

    cluster.startScorers();
    cluster.simulator.runForMillis(10_000);

    assertThat(hasQuorum()).isTrue();
    commitLabels("a1", 0);
    cluster.flush();
  }

  /** The snapshot lacks a call that only a1 still holds, so b1 and c1 must not form a barrier. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aRebootedReplicaOnAFullDiskNeedsWhatOnlyOneMemberHolds(long seed) {
    startGroups(seed, 1);
    cluster.stopController();
    fillDisks(List.of("b1"), Use.WATERMARKS, Use.LABELS);
    SimulatedMachine.Snapshot snapshot = cluster.getMachine("b1").takeSnapshot();
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, receiverId, _, request) ->
                receiverId.equals("c1")
                    || request instanceof LogProtocol.FetchRequest
                    || request instanceof LogProtocol.SyncRequest);
    commitLabels("a1", 0);
    cluster.getMachine("b1").restoreSnapshot(snapshot);
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (_, _, _, request) ->
                request instanceof LogProtocol.FetchRequest
                    || request instanceof LogProtocol.AppendRequest);
    cluster.startScorer("b1");
    cluster.simulator.runForMillis(3000);
    cluster.getMachine("a1").setPaused(true);
    cluster.startController();

    cluster.simulator.runForMillis(10_000);
    assertThat(cluster.getController().getHealth().formatReasons().toString())
        .contains("`labeljoin nodes confirm b1 --yes`");

    cluster.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    cluster.getMachine("a1").setPaused(false);
    cluster.flush();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aDamagedReplicaOnAFullDiskIsRepairedFromOnePeer(long seed) {
    startGroups(seed, 1);
    cluster.checkpointsPaused = true;
    cluster.runLoad(1000, 2, "a1");
    SimulatedDisk disk = cluster.getDisk("c1");
    var budget = cluster.getMachine("c1").getProcess().getDiskBudget();
    // Neither the loss of the damaged file nor its deletion ends this shortage.
    disk.setUsableBytes(2 * budget.getReserveBytes(Use.WATERMARKS));
    cluster.runLoad(4000, 2, "a1");
    cluster.getMachine("b1").kill();
    cluster.simulator.runForMillis(2000);
    assertThat(cluster.getWriter("a1").isWritable()).isFalse();
    double repairedBytes = cluster.getMetric("c1", "log_repaired_bytes_total");

    disk.flipBit(cluster.listWalPaths("c1").get(1));

    cluster.simulator.waitUntil(
        "c1 is repaired",
        () -> cluster.getMetric("c1", "log_repaired_bytes_total") > repairedBytes,
        60_000);
    cluster.simulator.runForMillis(10_000);
    assertThat(hasQuorum()).isTrue();
  }

  private boolean hasQuorum() {
    return cluster.getController().getHealth().waitReasons().stream()
        .noneMatch(reason -> reason.code() == WaitReason.Code.LOG_QUORUM_MISSING);
  }

  /** Each replica misses one peer's appends, and no truncation removes that gap. */
  private void dropAppends(boolean dropsRepairs) {
    List<String> nodeIds = cluster.getScorerIds();
    cluster.checkpointsPaused = true;
    cluster
        .simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, _, request) ->
                request instanceof LogProtocol.AppendRequest
                    ? nodeIds.indexOf(receiverId) == (nodeIds.indexOf(senderId) + 1) % 3
                    : dropsRepairs
                        && request instanceof LogProtocol.FetchRequest
                        && nodeIds.contains(senderId));
  }

  private void restartWithGaps(Use refused) {
    List<String> nodeIds = cluster.getScorerIds();
    dropAppends(/* dropsRepairs= */ false);
    fillDisks(nodeIds, Use.WATERMARKS, refused);
    if (!hasQuorum()) {
      throw new IllegalStateException("the group has no quorum before the restarts");
    }

    for (String nodeId : nodeIds) {
      cluster.getMachine(nodeId).kill();
      cluster.startScorer(nodeId);
      cluster.simulator.runForMillis(2000);
    }
  }

  @Test
  void anUpToDateReplicaCopiesNothingBelowTheLimitOfLabels() {
    startGroups(1, 1);
    fillDisks(List.of("c1"), Use.WATERMARKS, Use.LABELS);
    double repairedBytes = cluster.getMetric("c1", "log_repaired_bytes_total");

    assertThat(cluster.runLoad(3000, 5, "a1")).allMatch(Call::isAcknowledged);

    assertThat(cluster.getMetric("c1", "log_repaired_bytes_total")).isEqualTo(repairedBytes);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 4", "4, 5"})
  void theMembersOfAClosedGroupWriteLabelsAndWatermarksToAnother(long seed, int groupCount) {
    startGroups(seed, groupCount);
    List<String> firstIds = List.of("a1", "b1", "c1");
    fillDisks(firstIds, Use.LABELS, Use.PREDICTIONS);
    cluster.simulator.waitUntil(
        "the first group is closed",
        () ->
            cluster.getGroups().stream()
                .noneMatch(group -> group.state().needsBarrier() && group.nodeIds().contains("a1")),
        60_000);
    List<String> otherIds = new ArrayList<>(cluster.getScorerIds());
    otherIds.removeAll(firstIds);
    // A late truncation may free space again.
    for (int count = 0;
        count < 3 && otherIds.stream().anyMatch(nodeId -> cluster.getWriter(nodeId).isWritable());
        count++) {
      fillDisks(otherIds, Use.LABELS, Use.PREDICTIONS);
    }
    assertThat(cluster.getScorerIds()).noneMatch(nodeId -> cluster.getWriter(nodeId).isWritable());

    for (int round = 0; round < 4; round++) {
      cluster.getScorerIds().forEach(nodeId -> commitLabels(nodeId, 1));
      cluster.simulator.runForMillis(700);
    }

    cluster.flush();
  }

  private void startGroups(long seed, int groupCount) {
    cluster =
        new LogCluster(
            seed,
            List.of(Role.SCORER, Role.JOINER),
            IntStream.rangeClosed(1, groupCount)
                .boxed()
                .flatMap(number -> Stream.of("a" + number, "b" + number, "c" + number))
                .toArray(String[]::new));
    cluster.startScorers();
    cluster.startController();
    cluster.waitUntilHealthy();
  }

  /**
   * Leaves free space halfway between the reserves of {@code accepted} and {@code refused}, and
   * uses up the log files that are already allocated.
   */
  private void fillDisks(List<String> nodeIds, Use accepted, Use refused) {
    // The second round takes the space that the truncation of the first one's log has freed.
    for (int round = 0; round < 2; round++) {
      for (String nodeId : nodeIds) {
        var budget = cluster.getMachine(nodeId).getProcess().getDiskBudget();
        long freeBytes = (budget.getReserveBytes(accepted) + budget.getReserveBytes(refused)) / 2;
        SimulatedDisk disk = cluster.getDisk(nodeId);
        disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
      }
      cluster.runLoad(2000, 10, nodeIds.toArray(String[]::new));
      cluster.simulator.runForMillis(2000);
    }
  }

  /** Appends a watermark after {@code labelCount} labels, and waits for the acknowledgement. */
  private void commitLabels(String nodeId, int labelCount) {
    Call call = cluster.history.appendLabels(cluster.getWriter(nodeId), labelCount, true);
    cluster.simulator.await(call.future, 5000);
  }
}
