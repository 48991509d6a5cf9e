package labeljoin.learning.gate;

import static labeljoin.learning.gate.GateDriver.ISSUER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The match check, for a source that reports 100 frauds a day with delays of 1 to 10 days. */
class FeedChecksTest {
  private static final int CHANGE_DAY = 60;
  private static final int END_DAY = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void labelsOutsideAPilotAreNoFinding(int reportPeriodDays) {
    assertThat(listFindingDays(reportPeriodDays, 0.1, 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void unmatchedLabelsOfLoggedPaymentsAreAFinding(int reportPeriodDays) {
    assertThat(listFindingDays(reportPeriodDays, 1, 0.5)).contains(CHANGE_DAY + 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void unmatchedLabelsOfAPilotsPaymentsAreAFinding(int reportPeriodDays) {
    assertThat(listFindingDays(reportPeriodDays, 0.5, 0)).contains(CHANGE_DAY + 7);
  }

  /**
   * Returns the days with a finding against a baseline that ends a week earlier.
   *
   * @param loggedShare of the payments of the 21 days from {@link #CHANGE_DAY}
   * @param matchedShare of the logged payments' labels from that day on
   */
  private static List<Integer> listFindingDays(
      int reportPeriodDays, double loggedShare, double matchedShare) {
    LabelHistory history = new LabelHistory(GateDriver.CONFIG, LabelHistory.createState(0));
    DailyCount.Sum counts = new DailyCount.Sum();
    for (int eventDay = 0; eventDay < END_DAY; eventDay++) {
      double share = eventDay >= CHANGE_DAY && eventDay < CHANGE_DAY + 21 ? loggedShare : 1;
      counts.addPredictions(eventDay, Math.round(10_000 * share));
      for (int delay = 1; delay <= 10; delay++) {
        int labelDay = Math.ceilDiv(eventDay + delay, reportPeriodDays) * reportPeriodDays;
        long matchedCount = Math.round(10 * share * (labelDay < CHANGE_DAY ? 1 : matchedShare));
        counts.addCount(new DailyCount.Key(DailyCount.Kind.EVENT, ISSUER, 0, labelDay), 10);
        counts.addCount(
            new DailyCount.Key(DailyCount.Kind.FRAUD_ADDED, ISSUER, eventDay, labelDay),
            matchedCount);
        counts.addCount(
            new DailyCount.Key(DailyCount.Kind.UNMATCHED_EVENT, ISSUER, 0, labelDay),
            10 - matchedCount);
      }
    }
    counts.toList().forEach(history::addCount);
    return IntStream.range(CHANGE_DAY, END_DAY)
        .filter(
            today ->
                new FeedChecks(
                        GateDriver.CONFIG,
                        history,
                        new int[] {today, today, today},
                        today - 7 - FeedChecks.BASELINE_DAY_COUNT,
                        today - 7)
                    .checkSource(ISSUER, List.of(), today)
                    .isPresent())
        .boxed()
        .toList();
  }
}
