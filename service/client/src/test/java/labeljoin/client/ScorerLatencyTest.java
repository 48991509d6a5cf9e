package labeljoin.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScorerLatencyTest {
  private static final long MILLISECOND = 1_000_000;
  private static final double BEST_NANOS = 5 * MILLISECOND;

  private final ScorerLatency latency = new ScorerLatency();
  private long nowNanos;

  @Test
  void aScorerWithoutRepliesTakesEveryTurn() {
    assertThat(countTurns()).isEqualTo(160);
  }

  @Test
  void aSlowScorerIsOnlyProbedUntilItRecovers() {
    recordReplies(1000, 5);
    recordReplies(100, 30);
    assertThat(countTurns()).isEqualTo(160 / ScorerLatency.PROBE_INTERVAL_TURNS);
    recordReplies(200, 5);
    assertThat(countTurns()).isEqualTo(160);
  }

  @Test
  void theRepliesAfterOneShortPauseDoNotMakeItSlow() {
    recordReplies(1000, 5);
    nowNanos += 12 * MILLISECOND;
    for (int count = 0; count < 5000; count++) {
      latency.recordReply(nowNanos, 17 * MILLISECOND);
    }
    assertThat(countTurns()).isEqualTo(160);
  }

  private void recordReplies(int durationMillis, int latencyMillis) {
    for (int count = 0; count < durationMillis; count++) {
      latency.recordReply(nowNanos += MILLISECOND, latencyMillis * MILLISECOND);
    }
  }

  private long countTurns() {
    return IntStream.range(0, 160).filter(_ -> latency.takeTurn(BEST_NANOS)).count();
  }
}
