package labeljoin.learning.quality;

import static labeljoin.learning.quality.SimulatedCohort.DAY_MILLIS;
import static labeljoin.learning.quality.SimulatedCohort.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Decisions;
import labeljoin.learning.quality.QualityReport.Code;
import labeljoin.learning.quality.QualityReport.ModelFigures;
import labeljoin.learning.quality.QualityReport.Note;
import labeljoin.learning.quality.QualityReport.Segment;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;
import labeljoin.learning.quality.SimulatedCohort.Scenario;
import org.junit.jupiter.api.Test;

class QualityEstimatorTest {
  private static final long MATURE_AGE = 100 * DAY_MILLIS;
  private static final long[] NO_AGES = {};
  private static final long[] AFTER_A_WEEK = {7 * DAY_MILLIS};

  @Test
  void intervalsCoverTheFinalLabelsAndFavorTheModelThatFindsSlowFraud() {
    CoverageRun run = new CoverageRun(new Scenario("", 5000, 1, 8, 100, 0.05, 4), 0, 40);

    assertThat(run.tallies).hasSize(54);
    run.tallies.forEach(
        (name, tally) -> assertThat(tally.getCoverage()).as(name).isGreaterThan(0.8));
    assertThat(
            run.tallies.values().stream()
                .mapToDouble(CoverageRun.Tally::getCoverage)
                .average()
                .orElseThrow())
        .isBetween(0.93, 0.995);
    assertThat(run.tallies.get("log_loss_gain").positiveCount).isGreaterThanOrEqualTo(38);
    for (String name : List.of("fraud_rate", "served recall at 0.02", "log_loss_gain")) {
      CoverageRun.Tally tally = run.tallies.get(name);
      assertThat(tally.estimateSum / tally.truthSum).as(name).isBetween(0.9, 1.1);
    }
  }

  @Test
  void aModelThatMemorizedTheEarlierFraudsChangesNoFigure() {
    assertThat(estimate(new Scenario("", 3000, 1, 8, 70, 0.05, 4, 1.5), SimulatedCohort.OPTIONS))
        .isEqualTo(estimate(new Scenario("", 3000, 1, 8, 70, 0.05, 4), SimulatedCohort.OPTIONS));
  }

  @Test
  void aModelsFiguresDoNotDependOnTheOtherModels() {
    Scenario scenario = new Scenario("", 3000, 1, 8, 70, 0.05, 4);
    var alone =
        new QualityEstimator.Options(List.of("served"), SimulatedCohort.DECLINE_RATES, true, true);

    assertThat(estimate(scenario, SimulatedCohort.OPTIONS).total().models().getFirst())
        .isEqualTo(estimate(scenario, alone).total().models().getFirst());
  }

  @Test
  void featureCodesKeepTheOrderOfNumbers() {
    assertThat(
            DoubleStream.of(-1e300, -2, -1, -1e-9, 0, 1e-9, 1, 1.01, 70_000, 1e300)
                .mapToObj(Payment::encodeNumber))
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(code -> code > Payment.MISSING_CODE);
  }

  @Test
  void aYoungClusterSaysWhatItAssumesAndWidensItsIntervals() {
    Scenario scenario = new Scenario("", 5000, 1, 8, 8, 1, 4);
    QualityReport report =
        QualityEstimator.estimateQuality(
            new SimulatedCohort(scenario, 0).sample, SimulatedCohort.OPTIONS);

    assertThat(listCodes(report)).contains(Code.ASSUMED_DELAYS);
    assertThat(report.total().models().getLast().logLossGain()).isNull();
    assertThat(report.total().fraudRate().high() / report.total().fraudRate().low())
        .isGreaterThan(3);
    assertThat(new CoverageRun(scenario, 0, 5).tallies.get("fraud_rate").getCoverage()).isOne();
  }

  @Test
  void aYoungClustersRecallAllowsForLateFraudThatTheModelMisses() {
    CoverageRun run = new CoverageRun(new Scenario("", 8000, 1, 8, 8, 1, 4), 0, 10);

    assertThat(run.tallies.get("served recall at 0.1").getCoverage()).isGreaterThanOrEqualTo(0.9);
  }

  @Test
  void aReferenceWithAnExtremeWeightKeepsTheFitFinite() {
    var cohort = new SimulatedCohort(new Scenario("", 8000, 1, 8, 8, 0.05, 1), 5052);

    QualityReport report = QualityEstimator.estimateQuality(cohort.sample, SimulatedCohort.OPTIONS);

    assertThat(report.total().fraudRate().estimate()).isBetween(0.01, 0.1);
  }

  @Test
  void matureLabelsGiveTheExactFigures() {
    // The 100 highest scores hold the frauds 0, 10, ..., 90, and 90 more follow.
    QualityReport report =
        estimate(index -> createPayment(index, MATURE_AGE, index % 10 == 0, Decisions.NONE, false));

    ModelFigures model = report.total().models().getFirst();
    ThresholdFigures threshold = model.thresholds().getFirst();
    assertThat(report.notes()).isEmpty();
    assertThat(report.total().paymentCount()).isEqualTo(1000);
    assertThat(report.total().fraudRate().estimate()).isCloseTo(0.1, within(1e-9));
    assertThat(threshold.threshold()).isEqualTo(getScore(99));
    assertThat(threshold.precision().estimate()).isCloseTo(0.1, within(1e-9));
    assertThat(threshold.recall().estimate()).isCloseTo(0.1, within(1e-9));
    assertThat(threshold.fraudAmount().estimate()).isCloseTo(450, within(1e-6));
    assertThat(model.averagePrecision().estimate())
        .isCloseTo(
            IntStream.range(0, 100).mapToDouble(k -> (k + 1.0) / (10 * k + 1)).sum() / 100,
            within(1e-9));
    assertThat(model.calibration().stream().mapToLong(bin -> bin.paymentCount()).sum())
        .isEqualTo(1000);
  }

  @Test
  void exploredPaymentsStandForTheDeclinedOnes() {
    ThresholdFigures threshold =
        estimate(
                index -> {
                  boolean approved = index >= 100 || index % 4 == 0;
                  float decision = Decisions.pack(approved, index < 100 ? 0.25f : 1);
                  return createPayment(index, MATURE_AGE, index % 20 == 0, decision, !approved);
                })
            .total()
            .models()
            .getFirst()
            .thresholds()
            .getFirst();

    assertThat(threshold.precision().estimate()).isCloseTo(0.2, within(1e-9));
    assertThat(threshold.recall().estimate()).isCloseTo(20.0 / 65, within(1e-9));
  }

  @Test
  void declinesWithoutAPolicyHaveNoPrecision() {
    QualityReport report =
        estimate(
            index -> createPayment(index, MATURE_AGE, index % 10 == 0, Decisions.NONE, index < 80));

    List<ThresholdFigures> thresholds = report.total().models().getFirst().thresholds();
    assertThat(report.total().unmeasuredShare()).isEqualTo(0.08);
    assertThat(report.total().fraudRate().estimate()).isCloseTo(0.1, within(1e-9));
    assertThat(thresholds.getFirst().precision()).isNull();
    assertThat(thresholds.getFirst().fraudAmount()).isNull();
    assertThat(thresholds.getLast().precision()).isNotNull();
    assertThat(listCodes(report))
        .containsExactly(Code.UNMEASURED_PAYMENTS, Code.UNMEASURED_THRESHOLD);
  }

  @Test
  void aCallerThatDeclinesTheExploredPaymentsGetsNoPrecision() {
    QualityReport report =
        estimate(
            index -> {
              float decision =
                  Decisions.pack(index >= 100 || index % 4 == 0, index < 100 ? 0.25f : 1);
              return createPayment(index, MATURE_AGE, index % 10 == 0, decision, index < 100);
            });

    assertThat(report.total().unmeasuredShare()).isEqualTo(0.025);
    assertThat(report.total().models().getFirst().thresholds().getFirst().precision()).isNull();
    assertThat(listCodes(report)).contains(Code.NO_EXPLORED_PAYMENTS);
  }

  @Test
  void aPeriodBeforeAFixedDelayHasNoEstimates() {
    List<Payment> earlier =
        listPayments(
            index ->
                createPayment(
                    index,
                    5 * DAY_MILLIS + index * DAY_MILLIS / 10,
                    index % 5 == 0,
                    Decisions.NONE,
                    false));
    QualityReport report =
        estimate(
            listPayments(index -> createPayment(index, DAY_MILLIS, false, Decisions.NONE, false)),
            earlier);

    assertThat(listCodes(report)).containsExactly(Code.LABELS_NOT_DUE);
    assertThat(report.total().fraudRate()).isNull();
    assertThat(report.total().models().getFirst().thresholds().getFirst().threshold())
        .isEqualTo(getScore(99));
  }

  @Test
  void paymentsBeforeAFixedDelayAreEstimatedFromTheOthers() {
    IntFunction<Payment> create =
        index ->
            createPayment(
                index % 1000, index * DAY_MILLIS / 50, index % 5 == 0, Decisions.NONE, false);
    QualityReport report =
        estimate(listPayments(create), IntStream.range(1000, 5000).mapToObj(create).toList());

    assertThat(report.total().reportedFraudCount()).isEqualTo(130);
    assertThat(report.total().fraudRate().estimate()).isCloseTo(0.2, within(0.02));
  }

  @Test
  void oneSlowFraudWithOutlyingFeaturesKeepsTheIntervalsFinite() {
    IntFunction<Payment> create =
        index -> {
          float[] scores = {index % 10 == 0 ? 0.9f : 0.001f};
          long[] ages = index == 4999 ? AFTER_A_WEEK : index % 10 == 0 ? new long[] {0} : NO_AGES;
          return new Payment(
              index * DAY_MILLIS / 50,
              1,
              Decisions.NONE,
              false,
              ages,
              scores,
              new short[] {Payment.encodeNumber(scores[0])},
              1000 * scores[0],
              null);
        };

    QualityReport report =
        estimate(listPayments(create), IntStream.range(1000, 5000).mapToObj(create).toList());

    assertThat(report.total().fraudRate().estimate()).isCloseTo(0.1, within(0.01));
    assertThat(report.total().fraudRate().high()).isLessThan(0.2);
  }

  @Test
  void noPaymentsOrNoFraudsGiveNullsWithAReason() {
    QualityReport empty = estimate(List.of(), List.of());
    QualityReport unlabeled =
        estimate(index -> createPayment(index, MATURE_AGE, false, Decisions.NONE, false));

    assertThat(listCodes(empty)).containsExactly(Code.NO_PAYMENTS);
    assertThat(empty.total().models().getFirst().thresholds().getFirst().threshold()).isNaN();
    assertThat(listCodes(unlabeled)).containsExactly(Code.NO_FRAUD_REPORTED);
    assertThat(unlabeled.total().models().getFirst().logLoss()).isNull();
  }

  @Test
  void aNumberIsSegmentedByDeciles() {
    var options = new QualityEstimator.Options(List.of("served"), List.of(0.1), true, true);
    List<Payment> payments =
        listPayments(index -> createPayment(index, MATURE_AGE, index == 5, Decisions.NONE, false));

    QualityReport report =
        QualityEstimator.estimateQuality(createSample(payments, List.of()), options);

    assertThat(report.segments())
        .hasSize(10)
        .extracting(Segment::value)
        .contains("[0.0, 100.0)", "[900.0, inf)");
    assertThat(report.segments().getLast().figures().fraudRate().high()).isBetween(0.01, 0.05);
    assertThat(listCodes(report)).containsExactly(Code.SMALL_SEGMENTS);
  }

  @Test
  void reportedSharesComeFromTheOlderFrauds() {
    List<Payment> earlier = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      long[] ages = {index % 4 == 0 ? DAY_MILLIS : 10 * DAY_MILLIS};
      float[] scores = {};
      earlier.add(
          new Payment(MATURE_AGE, 1, Decisions.NONE, false, ages, scores, new short[0], 0, null));
    }

    assertThat(
            QualityEstimator.estimateReportedShares(
                createSample(List.of(), earlier),
                createSample(List.of(), List.of()),
                new long[] {1, 7 * DAY_MILLIS, WINDOW_MILLIS}))
        .containsExactly(0, 0.25, 1);
  }

  private static List<Code> listCodes(QualityReport report) {
    return report.notes().stream().map(Note::code).toList();
  }

  private static QualityReport estimate(Scenario scenario, QualityEstimator.Options options) {
    return QualityEstimator.estimateQuality(new SimulatedCohort(scenario, 0).sample, options);
  }

  private static QualityReport estimate(IntFunction<Payment> createPayment) {
    return estimate(listPayments(createPayment), List.of());
  }

  private static QualityReport estimate(List<Payment> period, List<Payment> earlier) {
    return QualityEstimator.estimateQuality(
        createSample(period, earlier),
        new QualityEstimator.Options(List.of("served"), List.of(0.1, 0.9), false, true));
  }

  private static QualitySample createSample(List<Payment> period, List<Payment> earlier) {
    return new QualitySample(
        period, earlier, WINDOW_MILLIS, 0, DelayPrior.CARD_PAYMENTS, List.of());
  }

  private static List<Payment> listPayments(IntFunction<Payment> createPayment) {
    return IntStream.range(0, 1000).mapToObj(createPayment).toList();
  }

  private static float getScore(int index) {
    return (1000 - index) / 2000f;
  }

  /** Its amount and its segment are {@code index}. A fraud is reported after a week. */
  private static Payment createPayment(
      int index, long ageMillis, boolean fraud, float decision, boolean stopped) {
    float[] scores = {getScore(index)};
    return new Payment(
        ageMillis,
        1,
        decision,
        stopped,
        fraud ? AFTER_A_WEEK : NO_AGES,
        scores,
        new short[] {Payment.encodeNumber(index)},
        index,
        (float) index);
  }
}
