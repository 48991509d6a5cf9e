package labeljoin.learning.quality;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import labeljoin.learning.quality.QualityReport.Figures;
import labeljoin.learning.quality.QualityReport.ModelFigures;
import labeljoin.learning.quality.QualityReport.Segment;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;
import labeljoin.learning.quality.SimulatedCohort.Scenario;
import labeljoin.learning.quality.SimulatedCohort.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Compares reports with the final labels. Its arguments are the first seed, the seed count and,
 * optionally, a pattern of scenario names.
 */
final class CoverageRun {
  private static final List<Scenario> SCENARIOS =
      List.of(
          new Scenario("1,000 payments a day", 1000, 1, 8, 90, 0.05, 1),
          new Scenario("1 to 8 days old, 5% explored", 8000, 1, 8, 90, 0.05, 1),
          new Scenario("a cluster of 8 days", 8000, 1, 8, 8, 0.05, 1),
          new Scenario("a cluster of 30 days", 8000, 1, 8, 30, 0.05, 1),
          new Scenario("the last 30 days, sampled", 8000, 0, 30, 90, 0.05, 8),
          new Scenario("1% explored", 8000, 1, 8, 90, 0.01, 1),
          new Scenario("declines without a policy", 8000, 1, 8, 90, 0, 1));

  /** The results of one figure. */
  static final class Tally {
    int count;
    int coveredCount;
    int lowCount;
    int positiveCount;
    double squaredErrorSum;
    double truthSum;
    double estimateSum;
    double widthSum;

    double getCoverage() {
      return (double) coveredCount / count;
    }
  }

  final Map<String, Tally> tallies = new LinkedHashMap<>();

  CoverageRun(Scenario scenario, long firstSeed, int seedCount) {
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              SimulatedCohort cohort = new SimulatedCohort(scenario, seed);
              addSample(cohort.sample, SimulatedCohort.OPTIONS, cohort.truths, "slow");
            });
  }

  CoverageRun(ChangingCohort.Scenario scenario, long firstSeed, int seedCount) {
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              ChangingCohort cohort = new ChangingCohort(scenario, seed);
              addSample(
                  cohort.sample, cohort.createOptions(), cohort.truths, ChangingCohort.MERCHANT);
            });
  }

  public static void main(String[] arguments) {
    System.out.println("scenario;figure;count;truth;estimate;width;coverage;above 0;too low;rmse");
    long firstSeed = Long.parseLong(arguments[0]);
    int seedCount = Integer.parseInt(arguments[1]);
    String pattern = arguments.length < 3 ? ".*" : arguments[2];
    SCENARIOS.stream()
        .filter(scenario -> scenario.name().matches(pattern))
        .map(
            scenario -> new CoverageRun(scenario, firstSeed, seedCount).formatRows(scenario.name()))
        .forEach(System.out::print);
    ChangingCohort.SCENARIOS.stream()
        .filter(scenario -> scenario.getName().matches(pattern))
        .map(
            scenario ->
                new CoverageRun(scenario, firstSeed, seedCount).formatRows(scenario.getName()))
        .forEach(System.out::print);
  }

  private String formatRows(String scenarioName) {
    StringBuilder rows = new StringBuilder();
    tallies.forEach(
        (name, tally) ->
            rows.append(
                "%s;%s;%d;%.4g;%.4g;%.3g;%.3f;%d;%d;%.3g%n"
                    .formatted(
                        scenarioName,
                        name,
                        tally.count,
                        tally.truthSum / tally.count,
                        tally.estimateSum / tally.count,
                        tally.widthSum / tally.count,
                        tally.getCoverage(),
                        tally.positiveCount,
                        tally.lowCount,
                        Math.sqrt(tally.squaredErrorSum / tally.count))));
    return rows.toString();
  }

  private void addSample(
      QualitySample sample,
      QualityEstimator.Options options,
      List<Truth> truths,
      String segmentValue) {
    QualityReport report = QualityEstimator.estimateQuality(sample, options);
    addFigures("", report.total(), truths);
    for (Segment segment : Objects.requireNonNull(report.segments())) {
      if (segmentValue.equals(segment.value())) {
        addFigures(
            "segment ",
            segment.figures(),
            truths.stream().filter(truth -> truth.segment().equals(segmentValue)).toList());
      }
    }
  }

  private void addFigures(String prefix, Figures figures, List<Truth> truths) {
    double fraudCount = truths.stream().filter(Truth::fraud).count();
    addEstimate(prefix + "fraud_rate", figures.fraudRate(), fraudCount / truths.size());
    double[] precisions = new double[2];
    double[] losses = new double[2];
    for (int index = 0; index < 2; index++) {
      int model = index;
      ModelFigures estimates = figures.models().get(model);
      String name = prefix + estimates.model() + " ";
      precisions[model] = SimulatedCohort.computeAveragePrecision(truths, model);
      losses[model] = SimulatedCohort.computeLogLoss(truths, model);
      addEstimate(name + "average_precision", estimates.averagePrecision(), precisions[model]);
      addEstimate(name + "log_loss", estimates.logLoss(), losses[model]);
      addEstimate(
          name + "observed_over_expected",
          estimates.observedOverExpected(),
          fraudCount / truths.stream().mapToDouble(truth -> truth.scores()[model]).sum());
      for (ThresholdFigures threshold : estimates.thresholds()) {
        List<Truth> declined =
            truths.stream()
                .filter(truth -> truth.scores()[model] >= threshold.threshold())
                .toList();
        double caughtCount = declined.stream().filter(Truth::fraud).count();
        String rate = " at " + threshold.declineRate();
        addEstimate(
            name + "precision" + rate, threshold.precision(), caughtCount / declined.size());
        addEstimate(name + "recall" + rate, threshold.recall(), caughtCount / fraudCount);
        addEstimate(
            name + "fraud_amount" + rate,
            threshold.fraudAmount(),
            declined.stream().filter(Truth::fraud).mapToDouble(Truth::amount).sum());
      }
    }
    ModelFigures challenger = figures.models().getLast();
    addEstimate(
        prefix + "average_precision_gain",
        challenger.averagePrecisionGain(),
        precisions[1] - precisions[0]);
    addEstimate(prefix + "log_loss_gain", challenger.logLossGain(), losses[0] - losses[1]);
  }

  private synchronized void addEstimate(String name, @Nullable Estimate estimate, double truth) {
    if (estimate != null) {
      Tally tally = tallies.computeIfAbsent(name, _ -> new Tally());
      tally.count++;
      tally.coveredCount += estimate.low() <= truth && truth <= estimate.high() ? 1 : 0;
      tally.positiveCount += estimate.estimate() > 0 ? 1 : 0;
      tally.lowCount += estimate.high() < truth ? 1 : 0;
      tally.squaredErrorSum += Math.pow(estimate.estimate() - truth, 2);
      tally.truthSum += truth;
      tally.estimateSum += estimate.estimate();
      tally.widthSum += estimate.high() - estimate.low();
    }
  }
}
