package labeljoin.evaluation;

import static labeljoin.evaluation.SingleSourceStream.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A young cluster with one source, a constant delay and short windows. */
class SingleSourceTest {
  private static List<SingleSourceRun.Day> playDays(
      String windows, int changeDay, double changeFactor, long seed, int dayCount) {
    return SingleSourceRun.playDays(
        new SingleSourceStream(windows, DAY / 12, 2000, changeDay, changeFactor, seed), dayCount);
  }

  @Test
  void followsADoubledFraudRateOnceItsLabelsHaveArrived() {
    List<SingleSourceRun.Day> days = playDays("1h,1d", 8, 2, 2, 14);
    assertThat(days).extracting(SingleSourceRun.Day::refusalReason).containsOnlyNulls();
    assertThat(days.subList(11, 14))
        .allSatisfy(day -> assertThat(day.ratio()).isBetween(0.8, 1.25));
  }

  @Test
  void aHalvedFraudRateNeverTakesTheScoresBelowIt() {
    assertThat(playDays("1h,1d", 8, 0.5, 1, 14).subList(9, 14))
        .allSatisfy(day -> assertThat(day.ratio()).isBetween(0.8, 2.2));
  }

  @Test
  void keepsFollowingAFallInTheFirstWeek() {
    assertThat(playDays("1h,1d", 3, 0.5, 1, 14).subList(10, 14))
        .allSatisfy(day -> assertThat(day.ratio()).isBetween(0.6, 1.6));
  }
}
