package labeljoin.learning.trainer.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import labeljoin.core.model.ScoreTotals;
import org.junit.jupiter.api.Test;

class RecentScoresTest {
  private static final long MINUTE = 60_000;
  private final RecentScores scores = new RecentScores();

  @Test
  void forgetsABulkLoadOnceEnoughLiveScoresFollow() {
    assertThat(scores.computeMean()).isNaN();
    scores.addScores(0, new ScoreTotals(1_500_000, 7500));
    addMinutes(10, 110, 10, 0.001);
    assertThat(scores.computeMean()).isCloseTo(0.003, within(1e-6));
    addMinutes(110, 210, 10, 0.001);
    assertThat(scores.computeMean()).isCloseTo(0.001, within(1e-6));
  }

  @Test
  void followsAChangeWithinAboutAnHourAtFortyThousandASecond() {
    addMinutes(0, 180 * 1440, 2_400_000, 0.001);
    addMinutes(180 * 1440, 180 * 1440 + 66, 2_400_000, 0.011);
    assertThat(scores.computeMean()).isCloseTo(0.011, within(1e-9));
  }

  private void addMinutes(int fromMinute, int toMinute, long countPerMinute, double score) {
    for (int minute = fromMinute; minute < toMinute; minute++) {
      scores.addScores(minute * MINUTE, new ScoreTotals(countPerMinute, countPerMinute * score));
    }
  }
}
