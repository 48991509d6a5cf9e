package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

/** Old retries of an id that has many large records. */
class LargeHistoryRetryTest {
  private final Scenario scenario = new Scenario(1, 3);
  private final long eventTime = scenario.simulator.getEventTime();

  @Test
  void anIdWithOver16MiBOfRecordsKeepsItsAnswers() {
    List<ScoreRequest> requests = createRequests(17_000);
    List<ScoreReply> replies = scoreRequests(requests);
    ScoreRequest last = createRequest(requests.size(), 0);
    scenario.cluster.flush();
    ScoreReply lastReply = scoreRequests(List.of(last)).getFirst();
    passRetryHorizon();

    assertThat(scoreRequests(List.of(requests.getFirst(), createRequest(0, 1), last)))
        .containsExactly(replies.getFirst(), replies.getFirst(), lastReply);
    assertThat(scoreRequests(List.of(createRequest(-1, 0))).getFirst().modelVersion())
        .isEqualTo(lastReply.modelVersion());
  }

  @Test
  void aBatchWithOver64MiBOfRecordsKeepsItsAnswers() {
    List<ScoreRequest> requests = createRequests(900);
    ScoreReply expected = scoreRequests(requests).getFirst();
    passRetryHorizon();

    assertThat(scoreRequests(Collections.nCopies(100, requests.getFirst()))).containsOnly(expected);
  }

  private void passRetryHorizon() {
    scenario.waitForNewModel();
    scenario.clients.stop();
    scenario.simulator.runForMillis(12_000);
  }

  private List<ScoreRequest> createRequests(int count) {
    return IntStream.range(0, count).mapToObj(index -> createRequest(index, 0)).toList();
  }

  private ScoreRequest createRequest(int amount, int attempt) {
    return new ScoreRequest(
        "large",
        eventTime,
        "m0",
        Map.of("amount", (float) amount, "country", "x".repeat(1024)),
        attempt);
  }

  private List<ScoreReply> scoreRequests(List<ScoreRequest> requests) {
    String scorerId = scenario.cluster.getScorerIds().getFirst();
    return requests.stream()
        .gather(Gatherers.windowFixed(100))
        .flatMap(
            batch -> scenario.cluster.scoreBatch(scorerId, batch, Scenario.TIMEOUT_MILLIS).stream())
        .map(reply -> scenario.simulator.await(reply, Scenario.TIMEOUT_MILLIS))
        .toList();
  }
}
