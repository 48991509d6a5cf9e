package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.learning.quality.QualityReport.Figures;
import labeljoin.learning.quality.QualityReport.ModelFigures;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;

/**
 * Finds what is plainly wrong with a model before it serves. Only a whole 95% interval beyond a
 * wide limit counts, so an absent or uncertain estimate objects to nothing.
 */
public final class ModelReview {
  /** The report must have this one decline rate, which divides the payments into halves. */
  public static final double DECLINE_RATE = 0.5;

  private static final double MAX_LEVEL_FACTOR = 5;

  /** The highest fraud rate that a young cluster may have without labels that show it. */
  private static final double MAX_FRAUD_RATE = 0.1;

  /** Of the average precision of the served scores. */
  public static final double MAX_LOST_SHARE = 0.5;

  /** Of the recall that a random order has. */
  private static final double MIN_RECALL_SHARE = 0.75;

  private ModelReview() {}

  /** Returns the evidence against the second model of {@code figures}. The first is the served. */
  public static List<String> listObjections(Figures figures) {
    ModelFigures model = figures.models().get(1);
    List<String> objections = new ArrayList<>();
    Estimate level = model.observedOverExpected();
    // There is no gain while the prior supplies much of the fraud. Slower labels than it assumes
    // then look like scores that are too high.
    boolean canAwaitLabels = model.logLossGain() == null && model.meanScore() <= MAX_FRAUD_RATE;
    if (level != null
        && (level.low() > MAX_LEVEL_FACTOR
            || (level.high() < 1 / MAX_LEVEL_FACTOR && !canAwaitLabels))) {
      objections.add(
          "level: the fraud is %s times what its scores predict".formatted(formatEstimate(level)));
    }
    ThresholdFigures half = model.thresholds().getFirst();
    // Recall is of the measured payments, and every unmeasured one may be in the upper half.
    double randomRecall = half.declinedShare() - figures.unmeasuredShare();
    if (half.recall() != null && half.recall().high() < MIN_RECALL_SHARE * randomRecall) {
      objections.add(
          "ranking: the share %s of the payments with its highest scores has only %s of the fraud"
              .formatted(formatNumber(half.declinedShare()), formatEstimate(half.recall())));
    }
    Estimate served = figures.models().getFirst().averagePrecision();
    Estimate gain = model.averagePrecisionGain();
    if (served != null && gain != null && gain.high() < -MAX_LOST_SHARE * served.estimate()) {
      objections.add(
          "ranking: its average precision differs by %s from the served scores' %s"
              .formatted(formatEstimate(gain), formatNumber(served.estimate())));
    }
    return objections;
  }

  private static String formatEstimate(Estimate value) {
    return "%s (%s to %s)"
        .formatted(
            formatNumber(value.estimate()), formatNumber(value.low()), formatNumber(value.high()));
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%.3g", value);
  }
}
