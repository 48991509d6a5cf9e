package labeljoin.join.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.cluster.Membership;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class CheckpointPolicyTest {
  private static final int CUT_COUNT = 240;
  private static final long IDLE_CUT_MILLIS = 6000;

  @Test
  void aLargeIdleClusterCheckpointsOnceSoonAndThenByTheNumberOfCuts() {
    List<Integer> cuts = listCheckpointCuts(30, /* draining= */ false);
    assertThat(cuts).hasSizeBetween(4, 9).startsWith(1);
  }

  @Test
  void aSmallOrDrainingClusterCheckpointsByAge() {
    assertThat(listCheckpointCuts(9, /* draining= */ false)).hasSize(CUT_COUNT);
    assertThat(listCheckpointCuts(30, /* draining= */ true)).hasSize(CUT_COUNT);
  }

  @Test
  void aPartitionOnAFullDiskIsNotIdle() {
    assertThat(listCheckpointCuts(30, /* draining= */ false, /* usableBytes= */ 0))
        .hasSize(CUT_COUNT);
  }

  private static List<Integer> listCheckpointCuts(int nodeCount, boolean draining) {
    return listCheckpointCuts(nodeCount, draining, Long.MAX_VALUE);
  }

  private static List<Integer> listCheckpointCuts(
      int nodeCount, boolean draining, long usableBytes) {
    Simulator simulator = new Simulator(1, TestClusters.createSpec(nodeCount));
    var membership =
        new Membership(
            simulator.getCluster().initialNodes().stream()
                .map(
                    node ->
                        new Membership.Member(node, true, draining && node.id().equals("n4"), 1))
                .toList());
    var policy = new CheckpointPolicy(simulator.getMachine("n1").start(), () -> membership);
    List<Integer> cuts = new ArrayList<>();
    for (int cut = 1; cut <= CUT_COUNT; cut++) {
      simulator.runForMillis(IDLE_CUT_MILLIS);
      policy.recordCut();
      if (policy.isCheckpointDue(/* replaying= */ false, usableBytes)) {
        policy.recordCheckpoint();
        cuts.add(cut);
      }
    }
    return cuts;
  }
}
