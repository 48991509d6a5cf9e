package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deadline of aggregates, through the real calls to copies on a slow network. */
class AggregateDeadlineTest {
  private static final long DEADLINE_MILLIS = 200;

  private final AggregateCluster fixture = new AggregateCluster(1, 3);
  private final Simulator simulator = fixture.simulator;
  private int requestCount;

  @ParameterizedTest
  @CsvSource({"70, 3000", "110, 2000"})
  void aBurstWaitsForOneDeadlineAndOneAppend(long maxDelayMillis, int burstSize) {
    simulator.getNetwork().setFaults(0, 0, /* delayProbability= */ 1, maxDelayMillis);
    long startMillis = simulator.getNowMillis();
    sendBurst(burstSize);

    // An append may wait for the acknowledgement of the previous one.
    assertThat(simulator.getNowMillis() - startMillis)
        .isLessThanOrEqualTo(DEADLINE_MILLIS + 4 * maxDelayMillis);

    simulator.getNetwork().setFaults(0, 0, 0, 0);
    simulator.runForMillis(5000);
    sendBurst(40);
    fixture.applyCuts();
    for (int index = burstSize; index < requestCount; index++) {
      assertThat(fixture.readAggregates("r" + index).getFirst()).containsEntry("card_count", 1.0);
    }
  }

  /** Each burst has one payment of each of the same cards. */
  private void sendBurst(int burstSize) {
    String scorerId = fixture.cluster.getScorerIds().getFirst();
    List<CompletableFuture<?>> replies = new ArrayList<>();
    for (int index = 0; index < burstSize; index++) {
      String card = "c" + index;
      ScoreRequest request =
          createRequest("r" + requestCount++, simulator.getEventTime(), card, card, 1, 0);
      replies.add(fixture.cluster.score(scorerId, request, TIMEOUT_MILLIS));
    }
    replies.forEach(reply -> simulator.await(reply, TIMEOUT_MILLIS));
  }
}
