package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.config.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The exchange of resolved labels, in which every partition waits for every other. */
class AliasExchangeTest {
  private final JoinFixture cluster = new JoinFixture(1, 9);
  private final List<String> joinerIds = cluster.listNodeIds(Role.JOINER);

  @BeforeEach
  void startTraffic() {
    cluster.log.hasAliases = true;
    cluster.waitUntilSettled();
  }

  @Test
  void aBrokenLinkBetweenTwoJoinersDoesNotStopTheJoin() {
    cluster.simulator.getNetwork().block(joinerIds.get(0), joinerIds.get(1));
    cluster.simulator.getNetwork().block(joinerIds.get(1), joinerIds.get(0));
    cluster.simulator.runForMillis(30_000);

    cluster.waitUntilJoined(5000);
    cluster.assertAllReadsMatch();
  }

  @Test
  void aJoinerThatWaitsForOthersIsNotReportedAsStalled() {
    for (String fromId : joinerIds) {
      joinerIds.stream()
          .filter(toId -> !toId.equals(fromId))
          .forEach(toId -> cluster.simulator.getNetwork().block(fromId, toId));
    }
    cluster.simulator.runForMillis(25_000);
    assertThat(cluster.log.getNewestCut() - cluster.getJoinedCut()).isGreaterThan(80);
    assertThat(cluster.control.health.toString()).doesNotContain("makes no progress");

    cluster.simulator.getNetwork().heal();
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
  }

  @Test
  void aWaitingJoinerReplaysThePartitionsThatItTakesOver() {
    for (String nodeId : joinerIds.subList(0, 2)) {
      cluster.simulator.runForMillis(5000);
      cluster.simulator.getMachine(nodeId).kill();
      cluster.simulator.runForMillis(1000);
      cluster.waitUntilJoined(15_000);
    }
    cluster.assertAllReadsMatch();
  }

  @Test
  void theHalvesOfASplitServeTheOutboxesOfTheirParent() {
    int partitionCount = cluster.listRecords().size();
    for (int index = 0; index < 15; index++) {
      cluster.addJoiner(
          "added-" + index, cluster.control.nodes.get(joinerIds.get(index % 3)).zone());
    }
    cluster.simulator.waitUntil(
        "a partition splits",
        () -> cluster.listRecords().size() > partitionCount,
        JoinFixture.TIMEOUT_MILLIS);
    cluster.waitUntilSettled();

    cluster.assertAllReadsMatch();
  }
}
