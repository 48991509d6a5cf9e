package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import labeljoin.core.ErrorCode;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The initial features and sources of a restored cluster may differ from those of its backup. */
class RestoredStateTest {
  private final ControlCluster cluster = new ControlCluster(1, createRestoredSpec(0));
  private final List<String> scorerIds = cluster.getNodeIds(Role.SCORER);

  @Test
  void theInitialStateIsNotCurrent() {
    restartScorersAlone(scorerIds);
    ClusterAgent agent = cluster.getNode(scorerIds.getFirst()).agent();

    assertThat(cluster.awaitErrorCode(agent.syncWithPeers())).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(agent.isSyncedWithPeers()).isFalse();

    cluster.getNodeIds(Role.COORDINATOR).forEach(cluster::startNode);
    cluster.simulator.waitUntil(
        "the state is current", agent::isCurrent, ControlCluster.TIMEOUT_MILLIS);
  }

  @Test
  void theStoredStateOfOneScorerNeedsNoController() {
    restartScorersAlone(scorerIds.subList(1, scorerIds.size()));

    for (String nodeId : scorerIds) {
      ClusterAgent agent = cluster.getNode(nodeId).agent();
      assertThat(cluster.awaitErrorCode(agent.syncWithPeers())).isNull();
      assertThat(agent.isSyncedWithPeers()).isTrue();
    }
  }

  /**
   * With {@code isFirstStart}, every cut counts as the backup's. The retention lasts 30 minutes.
   */
  @ParameterizedTest
  @CsvSource({"true, 29, true", "true, 31, false", "false, 29, false"})
  void theFirstStartFollowsTheMachinesTimeUnlessTheBackupHasExpiredByIt(
      boolean isFirstStart, int ageMinutes, boolean expectsStep) {
    ControlCluster restored =
        new ControlCluster(1, createRestoredSpec(isFirstStart ? Long.MAX_VALUE : 0));
    long backupTime = flushCluster(restored).time();
    long ageMillis = Duration.ofMinutes(ageMinutes).toMillis();
    for (SimulatedMachine machine : restored.simulator.getMachines()) {
      machine.losePower();
      machine.setWallOffsetMillis(ageMillis);
    }
    restored.simulator.getMachines().forEach(machine -> restored.startNode(machine.getId()));
    restored.simulator.runForMillis(10_000);

    double speed = restored.simulator.getCluster().config().clockSpeed();
    assertThat((flushCluster(restored).time() - backupTime) / speed)
        .isCloseTo(10_000.0 + (expectsStep ? ageMillis : 0), within(5000.0));
  }

  private CutSummary flushCluster(ControlCluster restored) {
    return restored.simulator.await(
        restored.getNode(scorerIds.getFirst()).cuts().flush(ControlCluster.TIMEOUT_MILLIS),
        ControlCluster.TIMEOUT_MILLIS);
  }

  private void restartScorersAlone(List<String> wipedIds) {
    cluster.simulator.runForMillis(1000);
    cluster.simulator.getMachines().forEach(SimulatedMachine::kill);
    wipedIds.forEach(nodeId -> cluster.simulator.getMachine(nodeId).getDisk().wipe(""));
    scorerIds.forEach(cluster::startNode);
    cluster.simulator.runForMillis(3000);
  }

  private static ClusterSpec createRestoredSpec(long backupCut) {
    ClusterSpec spec = TestClusters.createSpec(9);
    return new ClusterSpec(
        spec.clusterId(),
        spec.idHashKey(),
        spec.clockAnchorWallMillis(),
        spec.config(),
        spec.initialNodes(),
        Map.of(),
        "",
        new RestorePoint(backupCut, 0, spec.clockAnchorWallMillis()));
  }
}
