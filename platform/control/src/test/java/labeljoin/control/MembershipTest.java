package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.control.admin.AdminService;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.ErrorCode;
import labeljoin.core.cluster.Health;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Endpoint;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final NodeSpec NEW_NODE =
      new NodeSpec("Extra_1", "a", List.of(Role.JOINER), "127.0.0.1", 9000);

  private final ControlCluster cluster = new ControlCluster(2, 9);
  private final Simulator simulator = cluster.simulator;
  private final String scorerId = cluster.getNodeIds(Role.SCORER).get(0);
  private final String otherScorerId = cluster.getNodeIds(Role.SCORER).get(1);
  private final AdminClient admin = cluster.getNode(scorerId).admin();

  @Test
  void aRestartedNodeIsUnderReplicatedUntilItsComponentsReport() {
    ClusterAgent agent = cluster.startNodeWithoutReports(otherScorerId).agent();
    simulator.runForMillis(5000);
    assertThat(cluster.isUp(scorerId, otherScorerId)).isTrue();
    assertThat(cluster.getHealth(scorerId).formatReasons())
        .containsExactly("node " + otherScorerId + " has not reported its state yet");

    agent.reportHealth("log", new Health(3, List.of(), List.of()));
    simulator.runForMillis(1000);

    assertThat(cluster.getHealth(scorerId)).isEqualTo(new Health(3, List.of(), List.of()));
  }

  @Test
  void aNodeJoinsIsDrainedAndStaysOutAfterItsRemoval() {
    simulator.addMachine(NEW_NODE);
    cluster.startNode(NEW_NODE.id());
    simulator.waitUntil("the node has joined", () -> cluster.isUp(scorerId, NEW_NODE.id()), 1000);
    assertThat(cluster.awaitErrorCode(admin.removeNode(NEW_NODE.id())))
        .isEqualTo(ErrorCode.CONFLICT);

    cluster.await(admin.drainNode(NEW_NODE.id()));
    assertThat(cluster.awaitErrorCode(admin.removeNode(NEW_NODE.id())))
        .isEqualTo(ErrorCode.CONFLICT);
    cluster.join.requiredNodeIds = List.of(NEW_NODE.id());
    cluster.startNode(cluster.findControllerId());
    simulator.runForMillis(10_000);
    assertThat(cluster.awaitErrorCode(admin.removeNode(NEW_NODE.id())))
        .isEqualTo(ErrorCode.CONFLICT);
    cluster.join.requiredNodeIds = List.of();
    simulator.runForMillis(1000);
    cluster.await(admin.removeNode(NEW_NODE.id()));

    cluster.startNode(cluster.findControllerId());
    cluster.startNode(NEW_NODE.id());
    simulator.runForMillis(10_000);
    assertThat(cluster.getNode(scorerId).agent().getMembership().findMember(NEW_NODE.id()))
        .isEmpty();
    assertThat(cluster.getHealth(scorerId)).isEqualTo(Health.GOOD);
    assertThat(cluster.getHealth(NEW_NODE.id()).formatReasons().getFirst()).contains("was removed");
  }

  /** The reply waits until every scorer has stored the change, or has lost its lease. */
  @Test
  void aRemovalRepliesWithinFiveSecondsBesideAHungDisk() {
    simulator.addMachine(NEW_NODE);
    cluster.startNode(NEW_NODE.id());
    simulator.waitUntil("the node has joined", () -> cluster.isUp(scorerId, NEW_NODE.id()), 1000);
    simulator.getMachine(otherScorerId).getDisk().setHang(SimulatedDisk.Hang.SYNCS);
    cluster.await(admin.drainNode(NEW_NODE.id()));
    simulator.runForMillis(4000);
    long startMillis = simulator.getNowMillis();
    cluster.await(admin.removeNode(NEW_NODE.id()));
    assertThat(simulator.getNowMillis() - startMillis).isBetween(3900L, 5000L);
  }

  @Test
  void aReplacementIsRepeatableAndOutlastsAFailover() {
    NodeSpec old = simulator.getMachine(otherScorerId).getSpec();
    NodeSpec expected = old.createReplacement("new-host", old.basePort());
    var command = new AdminService.Replacement(otherScorerId, "new-host", null);
    simulator.getMachine(otherScorerId).kill();
    simulator.runForMillis(3000);
    assertThat(cluster.await(admin.replaceNode(command))).containsExactly(expected);

    cluster.startNode(cluster.findControllerId());
    simulator.runForMillis(10_000);
    assertThat(cluster.await(admin.replaceNode(command))).containsExactly(expected);
    assertThat(
            cluster.await(
                admin.replaceNode(new AdminService.Replacement(otherScorerId, "new-host", 9100))))
        .containsExactly(expected.createReplacement("new-host", 9100));
  }

  @Test
  void aMachineThatHasStartedIsReplacedAtItsAddressOnlyByItsGeneration() {
    var command = new AdminService.Replacement(otherScorerId, "new-host", null);
    NodeSpec first = cluster.await(admin.replaceNode(command)).getFirst();
    simulator.replaceMachine(first);
    cluster.startNode(otherScorerId);
    simulator.runForMillis(2000);
    simulator.getMachine(otherScorerId).kill();
    cluster.startNode(cluster.findControllerId());
    simulator.runForMillis(10_000);

    assertThatThrownBy(() -> cluster.await(admin.replaceNode(command)))
        .hasMessageContaining("--generation 1");
    assertThat(
            cluster.await(
                admin.replaceNode(
                    new AdminService.Replacement(otherScorerId, "new-host", null, 0))))
        .containsExactly(first);
    var second = new AdminService.Replacement(otherScorerId, "new-host", null, 1);
    for (int count = 0; count < 2; count++) {
      assertThat(cluster.await(admin.replaceNode(second)))
          .containsExactly(first.createReplacement("new-host", first.basePort()));
    }
    assertThat(
            cluster.awaitErrorCode(
                admin.replaceNode(
                    new AdminService.Replacement(otherScorerId, "other-host", null, 1))))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void oneOfSeveralSimultaneousReplacementsOfLiveNodesSucceeds() {
    SplittableRandom random = new SplittableRandom(1);
    for (int seed = 0; seed < 20; seed++) {
      ControlCluster other = new ControlCluster(seed, 9);
      AdminClient otherAdmin = other.getNode(scorerId).admin();
      List<CompletableFuture<?>> commands = new ArrayList<>();
      for (String nodeId : other.getNodeIds(seed % 2 == 0 ? Role.COORDINATOR : Role.SCORER)) {
        if (!nodeId.equals(scorerId) && !nodeId.equals(other.findControllerId())) {
          commands.add(
              otherAdmin.replaceNode(new AdminService.Replacement(nodeId, "new-" + nodeId, null)));
          other.simulator.runForMillis(random.nextInt(4));
        }
      }

      assertThat(commands.stream().map(other::awaitErrorCode).toList())
          .as("seed %d", seed)
          .containsExactly(null, ErrorCode.CONFLICT);
    }
  }

  @Test
  void aRefusedReplacementChangesNothing() {
    String deadId = cluster.findStandbyId();
    simulator.getMachine(deadId).kill();
    simulator.runForMillis(3000);
    NodeSpec scorer = simulator.getMachine(scorerId).getSpec();

    assertThat(
            cluster.awaitErrorCode(
                admin.replaceNode(new AdminService.Replacement("unknown", "host", null))))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(
            cluster.awaitErrorCode(
                admin.replaceNode(
                    new AdminService.Replacement(deadId, scorer.host(), scorer.basePort() + 5))))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    for (String liveId : List.of(otherScorerId, cluster.findControllerId())) {
      assertThat(
              cluster.awaitErrorCode(
                  admin.replaceNode(new AdminService.Replacement(liveId, "host", null))))
          .isEqualTo(ErrorCode.CONFLICT);
    }

    assertThat(cluster.await(admin.replaceNode(new AdminService.Replacement(deadId, "host", null))))
        .extracting(NodeSpec::id)
        .containsExactly(deadId);
  }

  @Test
  void aDeadInitialNodeCanBeRemovedButNotACoordinator() {
    simulator.getMachine(otherScorerId).kill();
    cluster.await(admin.drainNode(otherScorerId));
    simulator.runForMillis(4000);
    cluster.await(admin.removeNode(otherScorerId));

    assertThat(cluster.getHealth(scorerId)).isEqualTo(Health.GOOD);
    assertThat(cluster.awaitErrorCode(admin.drainNode(cluster.findStandbyId())))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(cluster.awaitErrorCode(admin.drainNode("unknown"))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(cluster.await(admin.declareDataLost())).containsExactly("stream");
  }

  /** The previous controller may renew its node's lease of 1.4 s for 2.5 s into the next term. */
  @Test
  void aCommandAfterAFailoverOutlastsThePreviousControllersLeases() {
    String previousId = cluster.findControllerId();
    simulator.getMachine(previousId).setPaused(true);
    simulator.waitUntil(
        "a successor is elected",
        () ->
            cluster.getNodeIds(Role.COORDINATOR).stream()
                .filter(nodeId -> !nodeId.equals(previousId))
                .map(nodeId -> simulator.getMachine(nodeId).getProcess().getMetrics())
                .anyMatch(metrics -> metrics.getValue("controller_epoch") > 0),
        10_000);
    long startMillis = simulator.getNowMillis();
    simulator.runForMillis(500);

    cluster.await(admin.addFeature("age", FeatureType.INT64));

    assertThat(simulator.getNowMillis() - startMillis).isGreaterThanOrEqualTo(3900);
  }

  @Test
  void theLastTrainerCannotBeRemoved() {
    ClusterSpec spec = TestClusters.createSpec(9);
    NodeSpec trainer = new NodeSpec("trainer", "a", List.of(Role.TRAINER), "127.0.0.1", 9000);
    List<NodeSpec> nodes = new ArrayList<>(List.of(trainer));
    for (NodeSpec node : spec.initialNodes()) {
      List<Role> roles = node.roles().stream().filter(role -> role != Role.TRAINER).toList();
      nodes.add(new NodeSpec(node.id(), node.zone(), roles, node.host(), node.basePort()));
    }
    ControlCluster other =
        new ControlCluster(
            2, new ClusterSpec("test", 42, 1_800_000_000_000L, spec.config(), nodes));
    AdminClient otherAdmin = other.getNode(scorerId).admin();
    other.await(otherAdmin.drainNode(trainer.id()));
    other.simulator.runForMillis(4000);

    assertThatThrownBy(() -> other.await(otherAdmin.removeNode(trainer.id())))
        .hasMessageContaining("is the last trainer");
  }

  @Test
  void aRepeatedDeclarationListsTheEarlierLosses() {
    assertThat(cluster.await(admin.declareDataLost())).containsExactly("stream");
    cluster.startNode(cluster.findControllerId());
    simulator.runForMillis(10_000);

    assertThat(cluster.await(admin.declareDataLost()))
        .anyMatch(loss -> loss.startsWith("stream (declared earlier, at "));
  }

  @Test
  void aSchemaChangeHasReachedEveryNodeWhenItIsConfirmed() {
    cluster.await(admin.addFeature("age", FeatureType.INT64));
    cluster.await(admin.addFeature("age", FeatureType.INT64));
    cluster.await(admin.retireFeature("amount"));

    List<Schema.Feature> features = cluster.getNode(otherScorerId).agent().getSchema().features();
    long retirementTime = features.getFirst().changeTimes().getFirst();
    assertThat(retirementTime).isLessThanOrEqualTo(simulator.getEventTime());
    assertThat(features)
        .containsExactly(
            new Schema.Feature("amount", FeatureType.FLOAT32, true, false, List.of(retirementTime)),
            new Schema.Feature("country", FeatureType.STRING, false),
            new Schema.Feature("age", FeatureType.INT64, false));
    assertThat(cluster.awaitErrorCode(admin.addFeature("amount", FeatureType.BOOL)))
        .isEqualTo(ErrorCode.CONFLICT);
    assertThat(cluster.awaitErrorCode(admin.addFeature("", FeatureType.BOOL)))
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(cluster.awaitErrorCode(admin.retireFeature("unknown")))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void durableStateEntriesComeFromDiskOrFromAPeerWithoutAController() {
    cluster.await(admin.addFeature("age", FeatureType.INT64));
    simulator.runForMillis(1000);
    long position = probeNode(scorerId).metadataPosition();
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.getMachine(otherScorerId).getDisk().flipBit("cluster/sections");

    assertThat(cluster.startNode(scorerId).agent().getSchema().features()).hasSize(3);
    ClusterAgent damaged = cluster.startNode(otherScorerId).agent();
    assertThat(damaged.getSchema().features()).hasSize(2);
    simulator.runForMillis(6000);

    assertThat(damaged.getSchema().features()).hasSize(3);
    assertThat(probeNode(scorerId).metadataPosition())
        .isPositive()
        .isBetween(position - 3, position);
    assertThat(cluster.getHealth(scorerId).formatReasons().getFirst())
        .contains("reaches no controller");
  }

  /**
   * With three nodes, the rolled-back one may be the only reachable node that knows of its own
   * commits.
   */
  @Test
  void theMetadataPositionOutlastsARollbackOfTheDataDirectory() {
    SimulatedDisk disk = simulator.getMachine(scorerId).getDisk();
    Map<String, byte[]> snapshot = disk.takeSnapshot();
    simulator.runForMillis(3000);
    long position = probeNode(scorerId).metadataPosition();
    simulator.runForMillis(500);
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    disk.restoreSnapshot(snapshot);

    cluster.startNode(scorerId);
    cluster.startNode(otherScorerId);

    assertThat(probeNode(scorerId).metadataPosition()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void aFullDiskDelaysNoStateEntry() {
    SimulatedDisk disk = simulator.getMachine(otherScorerId).getDisk();
    disk.setFull(true);
    cluster.await(admin.addFeature("age", FeatureType.INT64));
    assertThat(cluster.getNode(otherScorerId).agent().getSchema().features()).hasSize(3);
    simulator.runForMillis(1000);

    disk.setFull(false);
    simulator.runForMillis(1000);

    assertThat(cluster.startNode(otherScorerId).agent().getSchema().features()).hasSize(3);
  }

  @Test
  void anIdleNodeAmongThreeHundredSendsUnderTwoRequestsASecond() {
    ControlCluster large = new ControlCluster(3, 300);
    large.simulator.runForMillis(6000);
    Map<String, Long> counts = large.simulator.getNetwork().getRequestCounts();
    long startCount = counts.values().stream().mapToLong(Long::longValue).sum();

    large.simulator.runForMillis(6000);

    assertThat(counts.values().stream().mapToLong(Long::longValue).sum() - startCount)
        .isBetween(300 * 6L, 2 * 300 * 6L);
  }

  @Test
  void aLargeClusterMarksOnlyASilentNodeDownAndWithinTheSameTime() {
    ControlCluster large = new ControlCluster(4, 30);
    large.simulator.runForMillis(5000);
    large.simulator.getMachine("n30").kill();

    Supplier<List<String>> listDownIds =
        () ->
            large.getNode("n1").agent().getMembership().members().stream()
                .filter(member -> !member.up())
                .map(member -> member.spec().id())
                .toList();
    large.simulator.waitUntil("a node is down", () -> !listDownIds.get().isEmpty(), 1600);
    assertThat(listDownIds.get()).containsExactly("n30");
  }

  private AgentProtocol.Probe probeNode(String nodeId) {
    SimulatedProcess process = simulator.getMachine(nodeId).getProcess();
    return cluster.await(
        process
            .getNetwork()
            .call(
                nodeId,
                AgentProtocol.PROBE,
                Endpoint.Empty.INSTANCE,
                1000,
                process.createLoop("test")));
  }
}
