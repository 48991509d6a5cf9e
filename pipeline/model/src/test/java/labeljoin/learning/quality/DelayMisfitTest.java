package labeljoin.learning.quality;

import static labeljoin.learning.quality.SimulatedCohort.DAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Decisions;
import labeljoin.learning.quality.ChangingCohort.Scenario;
import labeljoin.learning.quality.CoverageRun.Tally;
import labeljoin.learning.quality.QualityReport.Figures;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Intervals must contain the final figures although each kind of fraud has its own delays. */
class DelayMisfitTest {
  private static final int HISTORY_DAY_COUNT = 80;
  private static final int PERIOD_DAY_COUNT = 21;
  private static final int SEED_COUNT = 2;
  private static final int FIGURE_COUNT = 54;

  private record Truth(Payment payment, boolean isFraud) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Truth> period = new ArrayList<>();
  private final List<Payment> earlier = new ArrayList<>();

  @Test
  void theIntervalContainsThePrecisionIfDelaysAreIndependentOfTheAmount() {
    assertPrecisionIsInInterval(/* delayDependsOnAmount= */ false);
  }

  @Test
  void theIntervalContainsThePrecisionIfTheLargestFraudsAreReportedSooner() {
    assertPrecisionIsInInterval(/* delayDependsOnAmount= */ true);
  }

  @Test
  void theIntervalContainsTheFraudRateOfAnEstablishedMerchant() {
    assertFraudRateIsInInterval(HISTORY_DAY_COUNT);
  }

  @Test
  void theIntervalContainsTheFraudRateOfANewMerchant() {
    assertFraudRateIsInInterval(10);
  }

  static Stream<Scenario> listScenarios() {
    return ChangingCohort.SCENARIOS.stream();
  }

  /** {@link CoverageRun} measures each figure's coverage, on more seeds. */
  @ParameterizedTest
  @MethodSource("listScenarios")
  void intervalsCoverTheFinalLabelsAndOnlyAChangeMakesAFigureNull(Scenario scenario) {
    Collection<Tally> tallies = new CoverageRun(scenario, 0, SEED_COUNT).tallies.values();

    int count = tallies.stream().mapToInt(tally -> tally.count).sum();
    assertThat(tallies.stream().mapToInt(tally -> tally.coveredCount).sum())
        .isGreaterThanOrEqualTo(count * 9 / 10);
    if (scenario.change() == ChangingCohort.Change.NONE) {
      assertThat(count).isEqualTo(FIGURE_COUNT * SEED_COUNT);
    }
  }

  @Test
  void aModelWhoseLabelsAreNotDueHasNoPrecisionButTheOthersKeepTheirs() {
    var cohort =
        new ChangingCohort(
            new Scenario(
                ChangingCohort.Change.FIRST_MODEL, 7, ChangingCohort.Delays.ONE_WEEK, 30, 1),
            0);

    QualityReport report = QualityEstimator.estimateQuality(cohort.sample, cohort.createOptions());

    assertThat(report.total().fraudRate()).isNotNull();
    assertThat(report.total().models().getFirst().thresholds())
        .allMatch(figures -> figures.precision() == null);
    assertThat(report.total().models().getLast().thresholds())
        .allMatch(figures -> figures.precision() != null);
    assertThat(report.notes())
        .extracting(QualityReport.Note::code)
        .contains(QualityReport.Code.LABELS_NOT_DUE);
  }

  @Test
  void segmentsDoNotChangeTheFiguresOfTheWholePeriod() {
    addChargebackPayments(20_000, HISTORY_DAY_COUNT, 0.02, "first");
    addChargebackPayments(20_000, HISTORY_DAY_COUNT, 0.05, "second");

    assertThat(estimateQuality(true).total().fraudRate())
        .isEqualTo(estimateQuality(false).total().fraudRate());
  }

  /** Customers report most fraud of the largest amounts within hours. The rest takes weeks. */
  private void assertPrecisionIsInInterval(boolean delayDependsOnAmount) {
    for (int index = 0; index < 400_000; index++) {
      double logAmount = random.nextGaussian(4, 1);
      boolean isCustomerFraud = logAmount > 7 && random.nextDouble() < 0.7;
      boolean isFraud = isCustomerFraud || random.nextDouble() < 0.02;
      long maxDelayMillis =
          isCustomerFraud && delayDependsOnAmount ? DAY_MILLIS / 4 : 44 * DAY_MILLIS;
      addPayment(HISTORY_DAY_COUNT, logAmount, isFraud, random.nextLong(maxDelayMillis), "only");
    }

    var figures = estimateQuality(false).total().models().getFirst().thresholds().getFirst();

    assertIsInInterval(figures.precision(), payment -> payment.scores()[0] >= figures.threshold());
  }

  private void assertFraudRateIsInInterval(int merchantAgeDays) {
    addChargebackPayments(200_000, HISTORY_DAY_COUNT, 0.01, "other");
    addChargebackPayments(1500 * merchantAgeDays, merchantAgeDays, 0.03, "risky");

    Figures figures =
        estimateQuality(true).segments().stream()
            .filter(segment -> "risky".equals(segment.value()))
            .findFirst()
            .orElseThrow()
            .figures();

    assertIsInInterval(figures.fraudRate(), payment -> "risky".equals(payment.segmentValue()));
  }

  /** A null estimate is correct too, by rule 17. */
  private void assertIsInInterval(@Nullable Estimate estimate, Predicate<Payment> filter) {
    double fraudRate =
        period.stream()
            .filter(truth -> filter.test(truth.payment()))
            .mapToInt(truth -> truth.isFraud() ? 1 : 0)
            .average()
            .orElseThrow();
    if (estimate != null) {
      assertThat(fraudRate).isBetween(estimate.low(), estimate.high());
    }
  }

  private void addChargebackPayments(int count, int maxAgeDays, double fraudRate, String merchant) {
    for (int index = 0; index < count; index++) {
      double delayDays = 3 + 10 * (random.nextExponential() + random.nextExponential());
      addPayment(
          maxAgeDays,
          random.nextGaussian(4, 1),
          random.nextDouble() < fraudRate,
          (long) (Math.min(delayDays, 58) * DAY_MILLIS),
          merchant);
    }
  }

  /** Adds a payment whose score rises with its amount. */
  private void addPayment(
      int maxAgeDays, double logAmount, boolean isFraud, long delayMillis, String merchant) {
    long ageMillis = random.nextLong(maxAgeDays * DAY_MILLIS);
    var payment =
        new Payment(
            ageMillis,
            1,
            Decisions.NONE,
            false,
            isFraud && delayMillis <= ageMillis ? new long[] {delayMillis} : new long[0],
            new float[] {(float) (1 / (1 + Math.exp(5 - logAmount / 2)))},
            new short[] {Payment.encodeNumber(Math.exp(logAmount))},
            1,
            merchant);
    if (ageMillis < PERIOD_DAY_COUNT * DAY_MILLIS) {
      period.add(new Truth(payment, isFraud));
    } else {
      earlier.add(payment);
    }
  }

  private QualityReport estimateQuality(boolean hasSegments) {
    return QualityEstimator.estimateQuality(
        new QualitySample(
            period.stream().map(Truth::payment).toList(),
            earlier,
            SimulatedCohort.WINDOW_MILLIS,
            0,
            DelayPrior.CARD_PAYMENTS,
            List.of()),
        new QualityEstimator.Options(List.of("served"), List.of(0.005), hasSegments, false));
  }
}
