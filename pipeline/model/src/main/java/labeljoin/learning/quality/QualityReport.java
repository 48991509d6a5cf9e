package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The quality of some models on a period's payments (rule 17). Estimates describe the measured
 * payments. If one is null, a note says why.
 *
 * @param segments the largest first; null if none were requested
 */
public record QualityReport(Figures total, @Nullable List<Segment> segments, List<Note> notes) {
  public QualityReport withFurtherNotes(List<Note> further) {
    return new QualityReport(
        total, segments, Stream.concat(notes.stream(), further.stream()).toList());
  }

  public QualityReport withPaymentCount(long paymentCount) {
    return new QualityReport(total.replaceFields(paymentCount, total.models), segments, notes);
  }

  /** Replaces the segments' payment counts, and sorts them by those. */
  public QualityReport withSegmentCounts(long[] paymentCounts) {
    List<Segment> counted = new ArrayList<>();
    for (Segment segment : Objects.requireNonNull(segments)) {
      Figures figures = segment.figures;
      counted.add(
          new Segment(
              segment.value, figures.replaceFields(paymentCounts[counted.size()], figures.models)));
    }
    counted.sort(Comparator.comparingLong(segment -> -segment.figures.paymentCount));
    return new QualityReport(total, counted, notes);
  }

  /** Returns this report without the whole period's gains in average precision. */
  public QualityReport withoutPrecisionGains() {
    List<ModelFigures> models =
        total.models.stream()
            .map(
                model ->
                    new ModelFigures(
                        model.model,
                        model.meanScore,
                        model.averagePrecision,
                        model.logLoss,
                        model.observedOverExpected,
                        null,
                        model.logLossGain,
                        model.thresholds,
                        model.calibration))
            .toList();
    return new QualityReport(total.replaceFields(total.paymentCount, models), segments, notes);
  }

  /**
   * The figures of a set of payments.
   *
   * @param paymentCount the sum of the sample's weights, until an exact count replaces it
   * @param unmeasuredShare NaN if there is no payment
   * @param reportedFraudCount the sampled fraud labels that the estimates rest on
   * @param exploredFraudCount those of them whose {@code approve_probability} was below 1
   */
  public record Figures(
      long paymentCount,
      double unmeasuredShare,
      int reportedFraudCount,
      int exploredFraudCount,
      @Nullable Estimate fraudRate,
      List<ModelFigures> models) {
    private Figures replaceFields(long newPaymentCount, List<ModelFigures> newModels) {
      return new Figures(
          newPaymentCount,
          unmeasuredShare,
          reportedFraudCount,
          exploredFraudCount,
          fraudRate,
          newModels);
    }
  }

  /** {@code value} is a string, a number, a boolean, or null for a missing value. */
  public record Segment(@Nullable Object value, Figures figures) {}

  /**
   * The figures of one model. A gain is its paired difference from the first model, and is positive
   * if it is better. The first model has none.
   *
   * @param meanScore of all payments, unmeasured ones included; NaN if there is none
   * @param calibration empty in a segment
   */
  public record ModelFigures(
      String model,
      double meanScore,
      @Nullable Estimate averagePrecision,
      @Nullable Estimate logLoss,
      @Nullable Estimate observedOverExpected,
      @Nullable Estimate averagePrecisionGain,
      @Nullable Estimate logLossGain,
      List<ThresholdFigures> thresholds,
      List<CalibrationBin> calibration) {}

  /**
   * The effect of declining the scores from {@code threshold} on.
   *
   * @param threshold the score that comes closest to {@code declineRate} on the whole period, also
   *     in a segment; NaN if the period has no payment
   * @param declinedShare the share of these payments that reach it
   */
  public record ThresholdFigures(
      double declineRate,
      float threshold,
      double declinedShare,
      @Nullable Estimate precision,
      @Nullable Estimate recall,
      @Nullable Estimate fraudAmount) {}

  /** The measured payments in one range of scores. */
  public record CalibrationBin(double meanScore, long paymentCount, Estimate fraudRate) {}

  /** Why estimates are null, or what limits them. */
  public record Note(Code code, String message) {}

  /** The kinds of {@link Note}. */
  public enum Code {
    NO_PAYMENTS,
    LABELS_NOT_DUE,
    NO_FRAUD_REPORTED,
    UNMEASURED_PAYMENTS,
    UNMEASURED_THRESHOLD,
    NO_EXPLORED_PAYMENTS,
    FEW_EXPLORED_FRAUDS,
    ASSUMED_DELAYS,
    TIED_SCORES,
    SMALL_SEGMENTS,
    OMITTED_SEGMENTS,
    SAMPLED,
    LAGGING_SOURCE,
    TRAINED_ON_PERIOD,
    UNTRAINED_SCORES,
    MISSING_MERCHANT_FEATURES,
    FEED_WARNING;

    public String getApiName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
