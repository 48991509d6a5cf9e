package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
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
 * substitute for the final label serves them all: a reported fraud's {@link DelayCorrection
 * pseudo-label} over its chance of approval. Each model has its own, so its figures do not depend on
 * the other models.
 */
public final class QualityEstimator {
  /** The intervals hold if from 0 to 3 times as many labels are to come as the prior expects. */
  private static final List<Double> PRIOR_SCALES = List.of(0.0, 3.0);

  /** A lower share of labels that rest on the prior changes no interval visibly. */
  static final double MIN_ASSUMED_SHARE = 0.002;

  /** Above this share there are no gains, since the late labels may favor either model. */
  static final double MAX_ASSUMED_SHARE = 1.0 / 3;

  /**
   * What to estimate.
   *
   * @param modelNames in the order of {@link Payment#scores}; not empty
   */
  public record Options(
      List<String> modelNames,
      List<Double> declineRates,
      boolean hasSegments,
      boolean hasAmounts) {}

  /** A model's figures that have gains; null where they cannot be estimated. */
  private record Metrics(@Nullable Linearization precision, @Nullable Linearization loss) {}

  private final Options options;

  /** The level fits. The first gives the estimates, and the others widen their intervals. */
  private final List<Cohort.Weights> scenarios = new ArrayList<>();

  private QualityEstimator(Options options) {
    this.options = options;
  }

  public static QualityReport estimateQuality(QualitySample sample, Options options) {
    return new QualityEstimator(options).createReport(sample);
  }

  /** Returns, for each delay, the share of the final fraud labels that are reported within it. */
  public static double[] estimateReportedShares(QualitySample sample, long[] delaysMillis) {
    DelayCorrection delays = DelayCorrection.fitLevel(sample, 1);
    return IntStream.range(0, delaysMillis.length)
        .mapToDouble(index -> delays.estimateReportedShare(delaysMillis[index]))
        .toArray();
  }

  private QualityReport createReport(QualitySample sample) {
    List<Payment> period = sample.period();
    Segments segments = new Segments(options.hasSegments() ? period : List.of());
    DelayCorrection delays = DelayCorrection.fitLevel(sample, 1);
    scenarios.add(Cohort.Weights.create(period, delays));
    if (delays.isDue() && delays.getAssumedShare() >= MIN_ASSUMED_SHARE) {
      PRIOR_SCALES.stream()
          .map(scale -> Cohort.Weights.create(period, DelayCorrection.fitLevel(sample, scale)))
          .filter(Cohort.Weights::hasLabels)
          .forEach(scenarios::add);
    }
    List<Group> groups = new ArrayList<>(List.of(new Group(period, /* hasCalibration= */ true)));
    groups.addAll(groupBySegment(period, segments));
    for (int index = 0; index < options.modelNames().size(); index++) {
      int modelIndex = index;
      List<Cohort.Weights> weights =
          scenarios.stream().map(level -> level.fitModel(segments, modelIndex)).toList();
      Ranking ranking = new Ranking(period, modelIndex);
      List<Float> thresholds = options.declineRates().stream().map(ranking::findThreshold).toList();
      groups.forEach(group -> group.addModel(modelIndex, weights, thresholds));
    }
    Figures total = groups.getFirst().toFigures();
    List<Segment> segmentFigures =
        options.hasSegments()
            ? IntStream.range(1, groups.size())
                .mapToObj(index -> new Segment(segments.listValues().get(index - 1), groups.get(index).toFigures()))
                .toList()
            : null;
    return new QualityReport(
        total,
        segmentFigures,
        QualityNotes.listNotes(
            period, scenarios.getFirst(), total, segmentFigures, segments.getOmittedCount()));
  }

  private List<Group> groupBySegment(List<Payment> period, Segments segments) {
    List<List<Payment>> members = new ArrayList<>();
    segments.listValues().forEach(_ -> members.add(new ArrayList<>()));
    for (Payment payment : period) {
      int index = segments.findIndex(payment);
      if (index != Segments.NONE) {
        members.get(index).add(payment);
      }
    }
    return members.stream().map(payments -> new Group(payments, /* hasCalibration= */ false)).toList();
  }

  /** The figures of the period or of one segment. */
  private final class Group {
    private final List<Payment> payments;
    private final boolean hasCalibration;
    private final List<ModelFigures> models = new ArrayList<>();

    /** The first model's, by scenario. */
    private final List<Metrics> baselines = new ArrayList<>();

    private @Nullable Estimate fraudRate;

    Group(List<Payment> payments, boolean hasCalibration) {
      this.payments = payments;
      this.hasCalibration = hasCalibration;
    }

    /** Call it in the order of the models. {@code weights} is by scenario. */
    void addModel(int modelIndex, List<Cohort.Weights> weights, List<Float> thresholds) {
      Ranking ranking = new Ranking(payments, modelIndex);
      List<ModelFigures> figures = new ArrayList<>();
      for (int scenario = 0; scenario < weights.size(); scenario++) {
        var evaluation = new ModelEvaluation(new Cohort(payments, weights.get(scenario)), ranking);
        figures.add(evaluateModel(modelIndex, scenario, evaluation, thresholds));
      }
      models.add(figures.stream().reduce(QualityEstimator::extendModel).orElseThrow());
    }

    Figures toFigures() {
      List<Payment> frauds =
          payments.stream()
              .filter(payment -> payment.isObserved() && payment.isFraudAt(payment.ageMillis()))
              .toList();
      double count = payments.stream().mapToDouble(Payment::weight).sum();
      return new Figures(
          Math.round(count),
          payments.stream().filter(payment -> !payment.isMeasured()).mapToDouble(Payment::weight).sum() / count,
          frauds.size(),
          (int) frauds.stream().filter(Payment::isExplored).count(),
          fraudRate,
          models);
    }

    private ModelFigures evaluateModel(
        int modelIndex, int scenario, ModelEvaluation evaluation, List<Float> thresholds) {
      boolean canEstimate = evaluation.cohort().canEstimate();
      Linearization precision = canEstimate ? evaluation.linearizeAveragePrecision() : null;
      Linearization loss = canEstimate ? evaluation.linearizeLogLoss() : null;
      Metrics baseline = new Metrics(null, null);
      if (modelIndex == 0) {
        baselines.add(new Metrics(precision, loss));
        Estimate rate = canEstimate ? evaluation.estimateFraudRate() : null;
        fraudRate = scenario == 0 ? rate : extend(fraudRate, rate);
      } else if (scenarios.getFirst().delays().getAssumedShare() <= MAX_ASSUMED_SHARE) {
        baseline = baselines.get(scenario);
      }
      return new ModelFigures(
          options.modelNames().get(modelIndex),
          evaluation.computeMeanScore(),
          precision == null ? null : precision.toEstimate().skewUpward().clamp(0, 1),
          loss == null ? null : loss.toEstimate().clamp(0, Double.MAX_VALUE),
          canEstimate ? evaluation.estimateObservedOverExpected() : null,
          precision == null || baseline.precision == null
              ? null
              : precision.estimateDifference(baseline.precision).clamp(-1, 1),
          loss == null || baseline.loss == null ? null : baseline.loss.estimateDifference(loss),
          evaluation.evaluateThresholds(options.declineRates(), thresholds, options.hasAmounts()),
          canEstimate && hasCalibration ? evaluation.estimateCalibration() : List.of());
    }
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
