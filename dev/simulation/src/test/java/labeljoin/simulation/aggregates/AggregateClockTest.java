package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.HOUR_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.testkit.Simulator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cuts' time stays ahead after a correction of every clock, and the copies must not. */
class AggregateClockTest {
  private final AggregateCluster fixture =
      new AggregateCluster(1, 3, AggregateCluster.CONFIG_YAML.replaceFirst("clock: .*\n", ""));
  private final Simulator simulator = fixture.simulator;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8, 100})
  void valuesReturnAfterEveryClockWasAhead(int aheadHours) {
    scorePayment("before", simulator.getEventTime());
    setClockOffsets(aheadHours * HOUR_MILLIS);
    fixture.cluster.callUntilAvailable(scorer -> scorer.admin().confirmTime());
    // The copies delete the first payment once it has left their windows.
    simulator.runForMillis(40_000);
    fixture.applyCuts();

    setClockOffsets(0);
    fixture.applyCuts();
    fixture.waitUntilReplicated();
    scorePayment("after", simulator.getEventTime());
    fixture.applyCuts();

    assertThat(fixture.readAggregates("after").getFirst()).containsEntry("card_count", 1.0);
  }

  private void setClockOffsets(long offsetMillis) {
    simulator.getMachines().forEach(machine -> machine.setWallOffsetMillis(offsetMillis));
    simulator.runForMillis(15_000);
  }

  private void scorePayment(String requestId, long eventTime) {
    var request = createRequest(requestId, eventTime, "m", "c", 1, 0);
    simulator.await(
        fixture.cluster.score(fixture.cluster.chooseScorer(), request, TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }
}
