package labeljoin.server.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.Disk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class ReplacedNodesTest {
  private final ClusterSpec cluster = TestClusters.createSpec(3);
  private final SimulatedMachine machine = new Simulator(1, cluster).getMachine("n1");
  private final Disk disk = machine.start().getDisk();
  private final ReplacedNodes nodes = new ReplacedNodes(disk, cluster);
  private final NodeSpec old = cluster.initialNodes().getLast();
  private final NodeSpec replacement = old.createReplacement("new-host", 9000);

  @Test
  void aReplacementOutlastsAPowerLossAndAnOlderMembership() {
    List<NodeSpec> disconnected = new ArrayList<>();
    nodes.addNodes(List.of(replacement), disconnected::add);
    assertThat(disconnected).containsExactly(replacement);

    machine.losePower();
    ReplacedNodes restarted = new ReplacedNodes(machine.start().getDisk(), cluster);
    restarted.addNodes(cluster.initialNodes(), disconnected::add);
    assertThat(restarted.getNewest(old)).isEqualTo(replacement);
  }

  @Test
  void aReplacementTakesNoEffectUntilItIsStored() {
    machine.getDisk().setFull(true);
    assertThatThrownBy(() -> nodes.addNodes(List.of(replacement), _ -> {}))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(nodes.getGeneration(old.id())).isZero();
  }

  @Test
  void ignoresTheFileOfAnotherCluster() {
    nodes.addNodes(List.of(replacement), _ -> {});
    ClusterSpec restored =
        new ClusterSpec("restored", 1, 0, cluster.config(), cluster.initialNodes());
    assertThat(new ReplacedNodes(disk, restored).listNodes()).isEmpty();
  }
}
