package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.record.Alias;
import labeljoin.node.api.LabelService;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each alias is acknowledged for one request id, and then sent for another, to any scorer. */
class AliasOrderTest {
  private static final int ALIAS_COUNT = 20;

  private Simulator simulator;
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster() {
    simulator = new Simulator(1, TestClusters.createSpec(9));
    cluster = new SimulatedCluster(simulator);
    cluster.flush();
  }

  @Test
  void theFirstIdStaysIfAFlushSeparatesThem() {
    assertFirstIdsStay(cluster::flush);
  }

  @Test
  void theFirstIdStaysWithinACut() {
    assertFirstIdsStay(() -> {});
  }

  /** The delays reach from within a cut to beyond a claim. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theFirstIdStaysWhateverTheDelayWhileTheJoinIsDown(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    listNodeIds(Role.JOINER).forEach(nodeId -> simulator.getMachine(nodeId).kill());
    sendConflicts(() -> simulator.runForMillis(random.nextInt(1 << random.nextInt(13))));
    listNodeIds(Role.JOINER).forEach(cluster::start);

    assertThat(readWinningIds()).containsOnly("first");
  }

  /** The cuts go on for the other group, but no flush ends. */
  @Test
  void aliasesAreAcceptedInOrderWhileTwoScorersOfAGroupAreDown() {
    simulator = new Simulator(1, TestClusters.createSpec(15));
    cluster = new SimulatedCluster(simulator);
    cluster.flush();
    List<String> downIds = listNodeIds(Role.SCORER).subList(3, 5);
    downIds.forEach(nodeId -> simulator.getMachine(nodeId).kill());
    cluster.setAvoidedMachines(
        listNodeIds(Role.SCORER).subList(3, 6).stream().map(simulator::getMachine).toList());
    sendConflicts(() -> {});
    downIds.forEach(cluster::start);

    assertThat(readWinningIds()).hasSize(ALIAS_COUNT).containsOnly("first");
  }

  @Test
  void aliasesAreAcceptedWithoutAController() {
    assertThat(sendConflictsWithoutController()).hasSize(ALIAS_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "feeds-1: only a controller can put two aliases into different cuts",
      withExceptions = AssertionError.class)
  void theFirstIdStaysWithoutAController() {
    assertThat(sendConflictsWithoutController()).containsOnly("first");
  }

  @Test
  void noClaimIsSentBeforeTheUpgrade() {
    simulator = new Simulator(1, TestClusters.createSpec(3));
    simulator
        .getMetadata()
        .putEntry(
            "control.protocol-version",
            new Envelope("LJPV", 1).encode(ProtocolVersions.RELEASE_0_4));
    cluster = new SimulatedCluster(simulator);
    assertFirstIdsStay(cluster::flush);

    assertThat(simulator.getNetwork().getRequestCounts().keySet())
        .anyMatch(name -> name.contains("cut.flush"))
        .noneMatch(name -> name.contains("claim-aliases"));
  }

  private List<String> sendConflictsWithoutController() {
    listNodeIds(Role.COORDINATOR).forEach(nodeId -> simulator.getMachine(nodeId).kill());
    sendConflicts(() -> {});
    listNodeIds(Role.COORDINATOR).forEach(cluster::start);
    return readWinningIds();
  }

  private List<String> listNodeIds(Role role) {
    return simulator.getCluster().getInitialNodes(role).stream().map(NodeSpec::id).toList();
  }

  private void assertFirstIdsStay(Runnable betweenCalls) {
    sendConflicts(betweenCalls);
    assertThat(readWinningIds()).hasSize(ALIAS_COUNT).containsOnly("first");
  }

  private void sendConflicts(Runnable betweenCalls) {
    for (int index = 0; index < ALIAS_COUNT; index++) {
      sendAlias(new Alias("charge-" + index, "first"));
      betweenCalls.run();
      sendAlias(new Alias("charge-" + index, "second"));
    }
  }

  private List<String> readWinningIds() {
    cluster.flush();
    List<AliasConflict> conflicts =
        cluster.callUntilAvailable(
            scorer ->
                scorer
                    .reads()
                    .readAliasConflicts()
                    .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages())));
    return conflicts.stream().map(AliasConflict::requestId).toList();
  }

  private void sendAlias(Alias alias) {
    cluster.callUntilAvailable(
        scorer ->
            scorer.labels().appendAliases(new LabelService.AliasBatch(List.of(alias), Times.NONE)));
  }
}
