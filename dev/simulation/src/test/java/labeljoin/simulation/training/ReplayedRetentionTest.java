package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.Shard;
import labeljoin.node.api.ReadService;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports of an earlier cut, while restarted joiners replay the cuts with a shorter retention. */
class ReplayedRetentionTest {
  private static final long DAY = 86_400_000;

  private TrainingFixture fixture;
  private Simulator simulator;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noExpiredExampleReturns(long seed) {
    long cut = emitExamples(seed);
    while (countExamples(cut) > 0) {
      simulator.runForMillis(100);
    }
    lengthenRetention();

    assertThat(countExamplesDuringRestart(cut)).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noLiveExampleIsOmitted(long seed) {
    long cut = emitExamples(seed);
    int expectedCount = countExamples(cut);
    lengthenRetention();
    fixture.getNodeIds(Role.JOINER).forEach(nodeId -> simulator.getMachine(nodeId).kill());
    simulator.runForMillis(30_000);

    assertThat(countExamplesDuringRestart(cut)).containsOnly(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noLiveExampleIsOmittedBeforeTheJoinHasReachedTheChange(long seed) {
    long cut = emitExamples(seed);
    int expectedCount = countExamples(cut);
    fixture.getNodeIds(Role.JOINER).forEach(nodeId -> simulator.getMachine(nodeId).kill());
    simulator.runForMillis(2000);
    setLongerRetention();
    simulator.runForMillis(30_000);

    assertThat(countExamplesDuringRestart(cut)).containsOnly(expectedCount);
  }

  @Test
  void aStalledJoinServesExportsOnceTheChangeIsCheckpointed() {
    long cut = emitExamples(1);
    int expectedCount = countExamples(cut);
    lengthenRetention();
    long changeCut = fixture.reader.flush();
    simulator.waitUntil(
        "the change is checkpointed",
        () ->
            fixture.cluster.getNode("n1").state().get(StateKeys.JOIN_PROGRESS).checkpointedCut()
                >= changeCut,
        120_000);
    scorePayment();
    fixture.reader.flush();
    simulator.getNetwork().setFilter((_, _, endpoint, _) -> endpoint.name().equals("join.shuffle"));

    assertThat(countExamplesDuringRestart(cut)).containsOnly(expectedCount);
  }

  private void scorePayment() {
    var request = fixture.traffic.createRequest(1);
    simulator.await(
        fixture.cluster.score(fixture.cluster.chooseScorer(), request, TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }

  /** Returns a cut that has the examples of all payments. The retention lasts 12 s. */
  private long emitExamples(long seed) {
    fixture =
        new TrainingFixture(
            seed,
            9,
            SteadyTraffic.CONFIG_YAML
                .replace("retention: 20d", "retention: 12h")
                .replace("[1h, 12h]", "[1h]"));
    simulator = fixture.simulator;
    simulator.waitUntil(
        "payments are scored", () -> fixture.traffic.getScored().size() > 50, 30_000);
    fixture.traffic.stopPayments();
    simulator.runForMillis(3000);
    long cut = fixture.reader.flush();
    assertThat(countExamples(cut)).isPositive();
    return cut;
  }

  private void lengthenRetention() {
    setLongerRetention();
    fixture.reader.flush();
  }

  private void setLongerRetention() {
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(30 * DAY).thenApply(_ -> true));
  }

  /** Returns the results of the exports that succeed. One starts every 5 ms. */
  private List<Integer> countExamplesDuringRestart(long cut) {
    fixture.getNodeIds(Role.JOINER).forEach(fixture.cluster::start);
    List<Integer> counts = new ArrayList<>();
    for (int index = 0; index < 2000 && counts.size() < 200; index++) {
      var _ =
          fixture
              .cluster
              .call(
                  fixture.cluster.chooseScorer(),
                  TIMEOUT_MILLIS,
                  scorer -> readCount(scorer.reads(), cut))
              .thenAccept(counts::add);
      simulator.runForMillis(5);
    }
    return counts;
  }

  private int countExamples(long cut) {
    return fixture.cluster.callUntilAvailable(scorer -> readCount(scorer.reads(), cut));
  }

  private static CompletableFuture<Integer> readCount(ReadService reads, long cut) {
    var filter =
        new ReadService.ExampleFilter("1h", cut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    return reads
        .readExamples(filter, true)
        .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages()))
        .thenApply(batches -> batches.stream().mapToInt(ExampleColumns::getRowCount).sum());
  }
}
