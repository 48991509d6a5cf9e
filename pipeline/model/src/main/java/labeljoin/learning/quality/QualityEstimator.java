package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.join.DailyCount;
import labeljoin.learning.quality.QualityReport.CalibrationBin;
import labeljoin.learning.quality.QualityReport.Figures;
import labeljoin.learning.quality.QualityReport.ModelFigures;
import labeljoin.learning.quality.QualityReport.Segment;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;
import org.jspecify.annotations.Nullable;

/**
 * Estimates models' quality from immature labels with declines, as a pure function of a sample.
 *
 * <p>Each figure is a sum of {@code coefficient · label}, or a smooth function of such sums. So one
 * substitute for the final label serves them all: a reported fraud's {@link Cohort#getFraudCount
 * weight} for its age, over its chance of approval.
 */
public final class QualityEstimator {
  /** The intervals hold if from 0 to 3 times as many labels are to come as the prior expects. */
  private static final List<Double> PRIOR_SCALES = List.of(0.0, 3.0);

  /**
   * The intervals of recall hold if the labels that the prior supplies have up to this many times
   * the odds of the reported ones to reach a threshold, or that fraction.
   */
  private static final double MAX_LATE_ODDS_RATIO = 3;

  /** A lower share of labels that rest on the prior changes no interval visibly. */
  static final double MIN_ASSUMED_SHARE = 0.002;

  /** Above this share there are no gains, since the late labels may favor either model. */
  static final double MAX_ASSUMED_SHARE = 1.0 / 3;

  /**
   * What to estimate.
   *
   * @param modelNames in the order of {@link Payment#scores}; not empty
   * @param switchAges by model name, the ages at which its scores began to come from another model
   */
  public record Options(
      List<String> modelNames,
      List<Double> declineRates,
      boolean hasSegments,
      boolean hasAmounts,
      Map<String, List<Long>> switchAges) {
    public Options(
        List<String> modelNames,
        List<Double> declineRates,
        boolean hasSegments,
        boolean hasAmounts) {
      this(modelNames, declineRates, hasSegments, hasAmounts, Map.of());
    }
  }

  private final Options options;

  /** The first gives the estimates, and the others widen their intervals. */
  private final List<Cohort.Weights> scenarios = new ArrayList<>();

  /** By model and decline rate. */
  private final List<List<Float>> thresholds = new ArrayList<>();

  /** Whether a cohort had payments whose labels are not due. */
  private boolean hasImputedLabels;

  private QualityEstimator(Options options) {
    this.options = options;
  }

  public static QualityReport estimateQuality(QualitySample sample, Options options) {
    return new QualityEstimator(options).createReport(sample);
  }

  /**
   * Returns, for each window length, the share of the final fraud labels that the window has.
   *
   * @param timedSample the same payments, with the labels that a window shorter than a day can have
   */
  public static double[] estimateReportedShares(
      QualitySample sample, QualitySample timedSample, long[] lengthsMillis) {
    DelayCorrection delays = new DelayCorrection(new ClassifiedSample(sample), 1);
    return Arrays.stream(lengthsMillis)
        .mapToDouble(
            length -> {
              double share = delays.estimateReportedShare(length);
              long age = length + sample.lagMillis();
              double fraudCount = countFrauds(sample, age);
              return length >= DailyCount.DAY_MILLIS || fraudCount == 0
                  ? share
                  : share * countFrauds(timedSample, age) / fraudCount;
            })
        .toArray();
  }

  /** Returns the weight of the payments that have passed {@code age}, and were fraud then. */
  private static double countFrauds(QualitySample sample, long age) {
    return Stream.concat(sample.earlier().stream(), sample.period().stream())
        .filter(
            payment -> payment.ageMillis() >= age && payment.isObserved() && payment.isFraudAt(age))
        .mapToDouble(Payment::weight)
        .sum();
  }

  private QualityReport createReport(QualitySample sample) {
    ClassifiedSample classified = new ClassifiedSample(sample);
    List<ClassifiedPayment> period = classified.getPeriod();
    fitScenarios(classified);
    List<Ranking> rankings = rankPayments(period);
    for (Ranking ranking : rankings) {
      thresholds.add(options.declineRates().stream().map(ranking::findThreshold).toList());
    }
    Figures total = estimateFigures(period, rankings, /* hasCalibration= */ true);
    Segments segments = new Segments(options.hasSegments() ? sample.period() : List.of());
    List<Segment> segmentFigures =
        options.hasSegments() ? estimateSegments(period, segments) : null;
    return new QualityReport(
        total,
        segmentFigures,
        QualityNotes.listNotes(
            sample.period(),
            scenarios.getFirst(),
            hasImputedLabels,
            total,
            segmentFigures,
            segments.getOmittedCount()));
  }

  private void fitScenarios(ClassifiedSample sample) {
    Cohort.Weights weights = Cohort.Weights.create(sample, 1);
    scenarios.add(weights);
    if (weights.pools().isDue() && weights.assumedShare() >= MIN_ASSUMED_SHARE) {
      PRIOR_SCALES.stream()
          .map(scale -> Cohort.Weights.create(sample, scale))
          .filter(Cohort.Weights::hasLabels)
          .forEach(scenarios::add);
    }
  }

  private List<Segment> estimateSegments(List<ClassifiedPayment> period, Segments segments) {
    List<List<ClassifiedPayment>> members = new ArrayList<>();
    segments.listValues().forEach(_ -> members.add(new ArrayList<>()));
    for (ClassifiedPayment payment : period) {
      int index = segments.findIndex(payment.payment());
      if (index != Segments.NONE) {
        members.get(index).add(payment);
      }
    }
    List<Segment> result = new ArrayList<>();
    for (List<ClassifiedPayment> payments : members) {
      result.add(
          new Segment(
              segments.listValues().get(result.size()),
              estimateFigures(payments, rankPayments(payments), /* hasCalibration= */ false)));
    }
    return result;
  }

  private List<Ranking> rankPayments(List<ClassifiedPayment> members) {
    List<Payment> payments = members.stream().map(ClassifiedPayment::payment).toList();
    return IntStream.range(0, options.modelNames().size())
        .mapToObj(modelIndex -> new Ranking(payments, modelIndex))
        .toList();
  }

  private Figures estimateFigures(
      List<ClassifiedPayment> members, List<Ranking> rankings, boolean hasCalibration) {
    List<Cohort> cohorts = scenarios.stream().map(weights -> new Cohort(members, weights)).toList();
    List<Payment> payments = members.stream().map(ClassifiedPayment::payment).toList();
    List<Payment> frauds = payments.stream().filter(Payment::isReportedFraud).toList();
    double count = payments.stream().mapToDouble(Payment::weight).sum();
    return new Figures(
        Math.round(count),
        payments.stream()
                .filter(payment -> !payment.isMeasured())
                .mapToDouble(Payment::weight)
                .sum()
            / count,
        frauds.size(),
        (int) frauds.stream().filter(Payment::isExplored).count(),
        cohorts.getFirst().hasLabels() && cohorts.getFirst().isMostlyDue(_ -> 1)
            ? cohorts.stream()
                .map(cohort -> new ModelEvaluation(cohort, rankings.getFirst()).estimateFraudRate())
                .reduce(Estimate::extendInterval)
                .orElseThrow()
            : null,
        cohorts.stream()
            .map(cohort -> evaluateModels(cohort, rankings, hasCalibration))
            .reduce((first, other) -> zipLists(first, other, QualityEstimator::extendModel))
            .orElseThrow());
  }

  private List<ModelFigures> evaluateModels(
      Cohort base, List<Ranking> rankings, boolean hasCalibration) {
    List<ModelFigures> models = new ArrayList<>();
    Linearization firstPrecision = null;
    Linearization firstLoss = null;
    for (int index = 0; index < rankings.size(); index++) {
      Cohort cohort =
          base.splitByScore(
              rankings.get(index),
              options.switchAges().getOrDefault(options.modelNames().get(index), List.of()));
      hasImputedLabels |= cohort.hasImputedLabels();
      ModelEvaluation evaluation = new ModelEvaluation(cohort, rankings.get(index));
      boolean canEstimate = evaluation.canEstimate();
      Linearization precision = canEstimate ? evaluation.linearizeAveragePrecision() : null;
      Linearization loss = canEstimate ? evaluation.linearizeLogLoss() : null;
      models.add(
          new ModelFigures(
              options.modelNames().get(index),
              evaluation.computeMeanScore(),
              precision == null ? null : precision.toEstimate().skewUpward().clamp(0, 1),
              loss == null ? null : loss.toEstimate().clamp(0, Double.MAX_VALUE),
              canEstimate ? evaluation.estimateObservedOverExpected() : null,
              precision == null || firstPrecision == null
                  ? null
                  : precision.estimateDifference(firstPrecision).clamp(-1, 1),
              loss == null || firstLoss == null ? null : firstLoss.estimateDifference(loss),
              evaluation
                  .evaluateThresholds(
                      options.declineRates(), thresholds.get(index), options.hasAmounts())
                  .stream()
                  .map(this::widenRecall)
                  .toList(),
              cohort.hasLabels() && hasCalibration ? evaluation.estimateCalibration() : List.of()));
      if (index == 0 && scenarios.getFirst().assumedShare() <= MAX_ASSUMED_SHARE) {
        firstPrecision = precision;
        firstLoss = loss;
      }
    }
    return models;
  }

  /** The scenarios scale all late labels alike, which leaves a share of them as it is. */
  private ThresholdFigures widenRecall(ThresholdFigures figures) {
    Estimate recall = figures.recall();
    return recall == null
        ? figures
        : new ThresholdFigures(
            figures.declineRate(),
            figures.threshold(),
            figures.declinedShare(),
            figures.precision(),
            new Estimate(
                recall.estimate(),
                mixLateRecall(recall.low(), 1 / MAX_LATE_ODDS_RATIO),
                mixLateRecall(recall.high(), MAX_LATE_ODDS_RATIO)),
            figures.fraudAmount());
  }

  private double mixLateRecall(double recall, double oddsRatio) {
    double lateRecall = oddsRatio * recall / (oddsRatio * recall + 1 - recall);
    return recall + scenarios.getFirst().assumedShare() * (lateRecall - recall);
  }

  private static ModelFigures extendModel(ModelFigures first, ModelFigures other) {
    return new ModelFigures(
        first.model(),
        first.meanScore(),
        extend(first.averagePrecision(), other.averagePrecision()),
        extend(first.logLoss(), other.logLoss()),
        extend(first.observedOverExpected(), other.observedOverExpected()),
        extend(first.averagePrecisionGain(), other.averagePrecisionGain()),
        extend(first.logLossGain(), other.logLossGain()),
        zipLists(first.thresholds(), other.thresholds(), QualityEstimator::extendThreshold),
        zipLists(first.calibration(), other.calibration(), QualityEstimator::extendBin));
  }

  private static ThresholdFigures extendThreshold(ThresholdFigures first, ThresholdFigures other) {
    return new ThresholdFigures(
        first.declineRate(),
        first.threshold(),
        first.declinedShare(),
        extend(first.precision(), other.precision()),
        extend(first.recall(), other.recall()),
        extend(first.fraudAmount(), other.fraudAmount()));
  }

  private static CalibrationBin extendBin(CalibrationBin first, CalibrationBin other) {
    return new CalibrationBin(
        first.meanScore(),
        first.paymentCount(),
        first.fraudRate().extendInterval(other.fraudRate()));
  }

  private static @Nullable Estimate extend(@Nullable Estimate first, @Nullable Estimate other) {
    return first == null ? null : first.extendInterval(Objects.requireNonNullElse(other, first));
  }

  private static <T> List<T> zipLists(List<T> first, List<T> other, BinaryOperator<T> combiner) {
    return IntStream.range(0, first.size())
        .mapToObj(index -> combiner.apply(first.get(index), other.get(index)))
        .toList();
  }
}
