package labeljoin.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import labeljoin.cli.TestCluster;
import org.junit.jupiter.api.Test;

/**
 * Runs with the default deadline of the aggregates, which {@link TestCluster} otherwise raises. A
 * slow machine may exceed it, so a value may be missing, but only after a call that took as long.
 */
class AggregateDeadlineTest {
  private static final String CONFIG =
      """
      features: [{name: card, type: string, log_only: true}]
      aggregates: [{name: card_count, key: card, function: count, window: 1h}]
      label_sources: [{name: issuer}]
      windows: [1m]
      """;
  private static final Duration DEADLINE = Duration.ofMillis(200);
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);
  private static final int PAYMENTS_PER_CARD = 20;
  private static final int COMPLETE_CARDS_PER_PHASE = 10;

  private ApiCaller api;
  private int cardCount;
  private long lastReplyNanos;
  private long lastSlowReplyNanos;

  @Test
  void aPausedOrKilledZoneMakesNoValueMissing() throws Exception {
    try (TestCluster cluster = TestCluster.start(CONFIG, 3, TestCluster.DEFAULT_DEADLINE_OPTION)) {
      api =
          new ApiCaller(
              cluster.get().getScorerUrls().subList(0, 1), cluster.get().getDirectory(), "");
      ApiCaller.waitUntil(
          "every copy is in sync",
          () ->
              api.get("/v1/status").get("under_replicated_count").asInt() == 0
                  && scoreCard("first-" + System.nanoTime(), "first").isNumber());
      lastReplyNanos = lastSlowReplyNanos = System.nanoTime();

      for (String nodeId : List.of("n2", "n3")) {
        scoreCards();
        cluster.get().setPaused(nodeId, true);
        scoreCards();
        cluster.get().setPaused(nodeId, false);
        ApiCaller.waitUntil(
            nodeId + " has caught up",
            () -> {
              scoreNewCard();
              return api.get("/v1/status").get("under_replicated_count").asInt() == 0;
            });
      }
      cluster.get().kill("n2");
      scoreCards();
    }
  }

  private void scoreCards() {
    int[] completeCount = {0};
    ApiCaller.waitUntil(
        COMPLETE_CARDS_PER_PHASE + " cards have had all of their values",
        () -> scoreNewCard() && ++completeCount[0] == COMPLETE_CARDS_PER_PHASE);
  }

  /** Returns whether every payment of the card had a value. */
  private boolean scoreNewCard() {
    String card = "card-" + cardCount++;
    int valueCount = 0;
    for (int index = 0; index < PAYMENTS_PER_CARD; index++) {
      JsonNode count = scoreCard(card + "-" + index, card);
      long nowNanos = System.nanoTime();
      if (nowNanos - lastReplyNanos >= DEADLINE.toNanos()) {
        lastSlowReplyNanos = nowNanos;
      }
      lastReplyNanos = nowNanos;
      if (count.isNumber()) {
        assertThat(count.asInt()).as("%s, payment %d", card, index).isBetween(valueCount, index);
        valueCount++;
      } else {
        assertThat(Duration.ofNanos(nowNanos - lastSlowReplyNanos))
            .as("the time from the last slow call to the missing value of %s", card)
            .isLessThan(RECOVERY_TIME);
      }
    }
    return valueCount == PAYMENTS_PER_CARD;
  }

  private JsonNode scoreCard(String requestId, String card) {
    return api.post(
            "/v1/score",
            Map.of(
                "request_id",
                requestId,
                "event_time",
                Instant.now().toString(),
                "merchant_id",
                "m",
                "features",
                Map.of("card", card),
                "return_derived_features",
                true))
        .at("/derived_features/card_count");
  }
}
