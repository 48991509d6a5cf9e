package labeljoin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HedgeDelayTest {
  private final HedgeDelay delay = new HedgeDelay(Duration.ofMillis(8));

  @Test
  void followsTwiceTheRecentLatencyAboveItsMinimum() {
    assertThat(recordReplies(500, 3)).isEqualTo(8.0);
    assertThat(recordReplies(500, 15)).isCloseTo(30.0, within(0.1));
    assertThat(recordReplies(500, 3)).isEqualTo(8.0);
  }

  @Test
  void ignoresOneSlowReply() {
    recordReplies(500, 3);

    assertThat(recordReplies(1, 25)).isEqualTo(8.0);
  }

  /** Returns the delay in milliseconds. */
  private double recordReplies(int replyCount, long latencyMillis) {
    for (int index = 0; index < replyCount; index++) {
      delay.recordReply(latencyMillis * 1_000_000);
    }
    return delay.getNanos() / 1e6;
  }
}
