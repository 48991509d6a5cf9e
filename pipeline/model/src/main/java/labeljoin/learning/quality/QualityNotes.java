package labeljoin.learning.quality;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.core.record.Decisions;
import labeljoin.learning.quality.QualityReport.Code;
import labeljoin.learning.quality.QualityReport.Figures;
import labeljoin.learning.quality.QualityReport.ModelFigures;
import labeljoin.learning.quality.QualityReport.Note;
import labeljoin.learning.quality.QualityReport.Segment;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;
import org.jspecify.annotations.Nullable;

/** Says why a report's estimates are null, and what limits the others. */
final class QualityNotes {
  private static final int FEW_FRAUDS = 10;

  private final List<Note> notes = new ArrayList<>();

  private QualityNotes() {}

  static List<Note> listNotes(
      List<Payment> period,
      Cohort.Weights weights,
      boolean hasImputedLabels,
      Figures total,
      @Nullable List<Segment> segments,
      int omittedSegmentCount) {
    QualityNotes notes = new QualityNotes();
    if (period.isEmpty()) {
      notes.addNote(Code.NO_PAYMENTS, "the period has no payment, so every estimate is null");
      return notes.notes;
    }
    notes.describeLabels(weights);
    if (hasImputedLabels) {
      notes.addNote(
          Code.LABELS_NOT_DUE,
          "some payments, such as those of a new segment or a new model, are unlike all whose labels"
              + " are due. The intervals allow for 0 to %d times their expected fraud, and a figure"
              + " that is mostly of new ones is null; choose an earlier period",
          Cohort.MAX_IMPUTATION_FACTOR);
    }
    notes.describeDeclines(period, weights, total);
    boolean hasDeclines = period.stream().anyMatch(payment -> !payment.isObserved());
    total
        .models()
        .forEach(
            model -> notes.describeThresholds(model, hasDeclines && total.fraudRate() != null));
    if (segments != null && total.fraudRate() != null) {
      notes.describeSegments(segments, omittedSegmentCount);
    }
    if (period.stream().anyMatch(payment -> payment.weight() > 1)) {
      notes.addNote(
          Code.SAMPLED, "the figures are from a weighted sample of %d payments", period.size());
    }
    return notes.notes;
  }

  private void describeLabels(Cohort.Weights weights) {
    double assumedShare = weights.assumedShare();
    if (!weights.pools().isDue()) {
      addNote(
          Code.LABELS_NOT_DUE,
          "under %s of the period's fraud labels are due, so every estimate is null; choose an"
              + " earlier period",
          formatShare(DelayCurve.MIN_REPORTED_SHARE));
    } else if (!weights.hasLabels()) {
      addNote(
          Code.NO_FRAUD_REPORTED,
          "no approved payment of the period is labelled fraud yet, so every estimate is null");
    } else if (assumedShare >= QualityEstimator.MIN_ASSUMED_SHARE) {
      addNote(
          Code.ASSUMED_DELAYS,
          "too few frauds are as old as the longest window, so %s of the fraud is assumed from the"
              + " delay prior. The intervals allow for 0 to 3 times as many such labels, and those of recall"
              + " for a third to 3 times their odds of reaching a threshold; import history to measure them%s",
          formatShare(assumedShare),
          assumedShare > QualityEstimator.MAX_ASSUMED_SHARE
              ? ". The gains are null, since those labels may favor either model"
              : "");
    }
  }

  private void describeDeclines(List<Payment> period, Cohort.Weights weights, Figures total) {
    if (total.unmeasuredShare() > 0) {
      addNote(
          Code.UNMEASURED_PAYMENTS,
          "%s of the payments were declined without a chance of approval, or against their"
              + " decision. The estimates describe the others, which understates a model that"
              + " caused those declines; a policy measures the declines that it may explore",
          formatShare(total.unmeasuredShare()));
    }
    if (period.stream().noneMatch(payment -> Decisions.isRandomDecline(payment.decision()))) {
      return;
    }
    if (!weights.hasExploration()) {
      addNote(
          Code.NO_EXPLORED_PAYMENTS,
          "the policy explored no payment, or the caller declined most of those that it did, so"
              + " the estimates leave out the payments that it declined");
    } else if (weights.hasLabels() && total.exploredFraudCount() < FEW_FRAUDS) {
      addNote(
          Code.FEW_EXPLORED_FRAUDS,
          "the declined payments are estimated from %d explored frauds, so the intervals are wide;"
              + " choose a longer period, or raise --explore",
          total.exploredFraudCount());
    }
  }

  private void describeThresholds(ModelFigures model, boolean mayBeUnmeasured) {
    List<Double> unmeasuredRates = new ArrayList<>();
    List<Double> missedRates = new ArrayList<>();
    for (ThresholdFigures figures : model.thresholds()) {
      if (mayBeUnmeasured && figures.precision() == null) {
        unmeasuredRates.add(figures.declineRate());
      }
      if (Math.abs(figures.declinedShare() / figures.declineRate() - 1) > 0.25) {
        missedRates.add(figures.declineRate());
      }
    }
    if (!unmeasuredRates.isEmpty()) {
      addNote(
          Code.UNMEASURED_THRESHOLD,
          "model %s has no estimates at the decline rates %s, since most of the fraud that it"
              + " expects there is in payments that are unmeasured, or whose labels are not due",
          model.model(),
          unmeasuredRates);
    }
    if (!missedRates.isEmpty()) {
      addNote(
          Code.TIED_SCORES,
          "model %s has too few distinct scores for the decline rates %s; declined_share is what"
              + " each threshold declines",
          model.model(),
          missedRates);
    }
  }

  private void describeSegments(List<Segment> segments, int omittedCount) {
    long incompleteCount =
        segments.stream()
            .filter(
                segment ->
                    segment.figures().models().stream()
                        .flatMap(model -> model.thresholds().stream())
                        .anyMatch(
                            figures -> figures.precision() == null || figures.recall() == null))
            .count();
    if (incompleteCount > 0) {
      addNote(
          Code.SMALL_SEGMENTS,
          "%d segments have null estimates: recall and average precision need a reported fraud,"
              + " and precision needs measured payments from the threshold on",
          incompleteCount);
    }
    if (omittedCount > 0) {
      addNote(
          Code.OMITTED_SEGMENTS,
          "only the %d largest segments are listed, of at least %d",
          segments.size(),
          segments.size() + omittedCount);
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The module does not depend on Error Prone.
  private void addNote(Code code, String format, Object... arguments) {
    notes.add(new Note(code, String.format(Locale.ROOT, format, arguments)));
  }

  private static String formatShare(double share) {
    return BigDecimal.valueOf(100 * share)
            .round(new MathContext(2))
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }
}
