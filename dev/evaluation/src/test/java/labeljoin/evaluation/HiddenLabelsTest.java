package labeljoin.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.evaluation.CalendarRun.Day;
import org.junit.jupiter.api.Test;

/** The caller follows the scores, so its declines select the payments that get labels. */
class HiddenLabelsTest {
  private static List<Day> playDays(String effects, long seed, int fromDay, int toDay) {
    return CalendarRun.playDays(CalendarRun.parseEffects(effects), seed, toDay, toDay, false)
        .subList(fromDay, toDay);
  }

  private static void assertCalibrated(List<Day> days) {
    assertThat(days).allSatisfy(day -> assertThat(day.overallRatio()).isBetween(0.8, 1.25));
  }

  @Test
  void reportsOfDeclinedFraudsDoNotRaiseTheScores() {
    assertCalibrated(playDays("SHORT_RETENTION POLICY REPORTED_DECLINES", 2, 14, 30));
  }

  @Test
  void confirmationsOfDeclinedPaymentsDoNotLowerTheScores() {
    assertThat(playDays("SHORT_RETENTION POLICY EXPLORE_LIMIT CONFIRMED_DECLINES", 1, 14, 26))
        .allSatisfy(day -> assertThat(day.missedCount()).isLessThan(day.blockedCount() / 10));
  }

  @Test
  void falseDeclinesDoNotRaiseTheScores() {
    assertCalibrated(playDays("SHORT_RETENTION FALSE_DECLINES", 4, 24, 32));
  }

  @Test
  void exploredPaymentsStandForThoseThatAnImportedModelDeclinedByALogOnlyFeature() {
    assertCalibrated(playDays("SHORT_RETENTION POLICY VENDOR_SCORE", 5, 40, 44));
  }

  @Test
  void aSegmentAboveTheExploreLimitStaysDeclinedAfterTheRetention() {
    assertThat(playDays("SHORT_RETENTION POLICY EXPLORE_LIMIT", 7, 14, 56))
        .allSatisfy(day -> assertThat(day.missedCount()).isLessThan(day.blockedCount() / 10));
  }

  @Test
  void blockedMerchantsStayDeclinedDuringTheirAttacks() {
    List<Day> days = playDays("HISTORY POLICY COMPROMISED_MERCHANTS", 9, 14, 25);
    assertThat(days.stream().mapToInt(Day::missedCount).sum())
        .isLessThan(days.stream().mapToInt(Day::blockedCount).sum() / 10);
  }

  @Test
  void anAttackThatAYoungClusterDeclinesIsNoLossOfLabels() {
    List<Day> days = playDays("SHORT_RETENTION FAST_ISSUER EARLY_ATTACK", 12, 10, 26);
    assertCalibrated(days);
    assertThat(days).flatExtracting(Day::refusals).isEmpty();
    assertThat(days)
        .flatExtracting(Day::warnings)
        .noneMatch(warning -> warning.startsWith("feed_changed"));
  }

  @Test
  void aSaleDoesNotMakeAnEstablishedMerchantNew() {
    assertThat(playDays("MERCHANT_SALE", 9, 14, 17))
        .flatExtracting(Day::warnings)
        .noneMatch(warning -> warning.startsWith("new_merchant"));
  }
}
