package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Calibrates a candidate to the fraud rate that the labels support, and refuses one whose segments
 * a changed source has moved apart, since one factor cannot repair that.
 *
 * <p>Segments are compared with a <i>reference model</i>, which passed 7 to 14 days ago. It stays
 * while a source has a finding, so that small steps cannot add up. The model of the exposures is a
 * second reference, which knows the segments that have appeared since.
 */
final class LevelGuard {
  /**
   * Recent records.
   *
   * @param payments chosen whatever their labels
   * @param measured the approved ones among them on which the level is measured
   * @param frauds those that were reported or declined, the latest labeled first
   * @param sourceFrauds the latest frauds of each source, however old, in the same order
   */
  record Samples(
      Schema schema,
      List<RecordSample.Row> payments,
      List<RecordSample.Row> measured,
      List<RecordSample.Row> frauds,
      List<RecordSample.Row> sourceFrauds) {}

  /**
   * The mean scores of {@link Samples#measured} that the labels support.
   *
   * @param minRate with {@code maxRate}: under the recent days' mixes of payments
   * @param logError the standard error of their logarithms
   * @param exposureModel the model with which the counts' exposures are measured
   * @param isConfirmed whether several sources have fraud labels, or the operator has recently
   *     declared a real change
   * @param priorShare the share of the rates that rests on the delay prior
   */
  record Support(
      double minRate,
      double maxRate,
      double logError,
      ReferenceModel exposureModel,
      boolean isConfirmed,
      double priorShare) {}

  /**
   * The result of a review.
   *
   * @param factor by which the candidate's odds must be multiplied
   * @param holdReason a code, a colon and details if no factor makes the candidate right
   * @param fallback a model from before a declared fault, if the one that serves may have learned
   *     it too
   */
  record Correction(double factor, @Nullable String holdReason, @Nullable ReferenceModel fallback) {
    static final Correction NONE = new Correction(1, null, null);
  }

  static final int REFERENCE_SPACING_DAY_COUNT = 7;
  static final int MIN_ROW_COUNT = 100;

  /** A smaller correction is noise. */
  static final double MIN_CORRECTION_FACTOR = 1.05;

  /** How far segments may move apart, or move the mean, without the support of their labels. */
  static final double FREE_MOVE_FACTOR = 1.3;

  /** A candidate that is further off has saturated scores, or a ranking that is no better. */
  private static final double MAX_CORRECTION_FACTOR = 20;

  /** The share of the level that unconfirmed segments may lose while a source has a finding. */
  private static final double MAX_FALLEN_SHARE = 0.1;

  /** The same if the correction alone lowers them, since no label can support that. */
  private static final double MAX_CORRECTED_FALLEN_SHARE = 0.02;

  private final List<ReferenceModel> referenceModels;

  /** {@code referenceModels} are the saved form, oldest first. */
  LevelGuard(List<ReferenceModel> referenceModels) {
    this.referenceModels = new ArrayList<>(referenceModels);
  }

  List<ReferenceModel> getReferenceModels() {
    return referenceModels;
  }

  Correction reviewCandidate(
      Model candidate,
      Support support,
      List<SourceFinding> findings,
      Samples samples,
      double lastFactor) {
    ReferenceModel recent = support.exposureModel();
    ReferenceModel reference = referenceModels.isEmpty() ? null : referenceModels.getFirst();
    LevelMove level = new LevelMove(reference, candidate, samples.measured(), samples.schema());
    LevelMove recentLevel =
        new LevelMove(
            recent.featureCount() == 0 ? reference : recent,
            candidate,
            samples.measured(),
            samples.schema());
    double logError = support.logError() + recentLevel.computeLogError();
    double minRate = support.minRate();
    double maxRate = support.maxRate();
    // The counts show an attack, and its end, days after the learner does. So they may be about
    // all payments, or only about those that have not moved apart since either reference.
    double minFactor =
        Math.min(
            level.findMeanFactor(minRate),
            Math.min(level.findEvenFactor(minRate), recentLevel.findEvenFactor(minRate)));
    if (minFactor > 1 && findings.isEmpty()) {
      minFactor =
          Math.clamp(
              level.findOrdinaryFactor(
                  minRate, samples.frauds().stream().filter(row -> !row.declined()).toList()),
              1,
              minFactor);
    }
    double maxFactor =
        Math.max(
            level.findMeanFactor(maxRate),
            Math.max(level.findEvenFactor(maxRate), recentLevel.findEvenFactor(maxRate)));
    // During a finding the changed labels mislead the learner, about as far as in the last round.
    double ownFactor = findings.isEmpty() ? 1 : lastFactor;
    double evenFactor =
        combineFactors(ownFactor, Math.clamp(ownFactor, minFactor, maxFactor), logError);
    if (!support.isConfirmed() && (reference != null || findings.isEmpty())) {
      evenFactor =
          boundFactor(
              evenFactor,
              findings.isEmpty() ? List.of(recentLevel) : listReferenceMoves(candidate, samples),
              support.priorShare());
    }
    double maxMove = FREE_MOVE_FACTOR * StrictMath.exp(logError);
    if (Math.max(evenFactor, 1 / evenFactor) < MIN_CORRECTION_FACTOR) {
      evenFactor = 1;
    }
    LevelMove move =
        samples.payments().equals(samples.measured())
            ? level
            : new LevelMove(reference, candidate, samples.payments(), samples.schema());
    double factor = Math.min(evenFactor, level.findUnfallenFactor(maxRate * maxMove));
    if (factor < evenFactor
        && listOrders(selectFrauds(samples.frauds(), findings, SourceFinding::isDeclared, false))
            .anyMatch(move::confirmsRisenSegments)) {
      factor = evenFactor;
    }
    String reason = null;
    if (Math.max(factor, 1 / factor) > MAX_CORRECTION_FACTOR) {
      reason =
          "the candidate's fraud rate is over 20 times too "
              + (factor < 1 ? "high" : "low")
              + " for the label counts";
    } else if (factor < evenFactor && findings.stream().anyMatch(SourceFinding::isDeclared)) {
      return new Correction(
          factor,
          "unsupported_move: the candidate raises the scores of a segment that only a faulty source reports",
          reference);
    } else if (factor < evenFactor / FREE_MOVE_FACTOR && move.isRiseWidespread()) {
      reason =
          "the candidate raises the scores of over a third of the payments, which no second source confirms";
    } else if (reference != null) {
      boolean fallsShort = level.computeMeanScore(factor) < minRate / maxMove;
      reason = checkSegments(reference, factor, fallsShort, move, findings, samples);
      List<RecordSample.Row> reported =
          selectFrauds(samples.sourceFrauds(), findings, SourceFinding::losesLabels, true);
      if (reason == null
          && (contradictsCandidate(reported, move, factor, reference)
              || contradictsCandidate(reported, recentLevel, factor, reference))) {
        reason =
            "while a source loses labels, the candidate lowers the scores of a segment that it still reports";
      }
    }
    return new Correction(factor, reason == null ? null : "unsupported_move: " + reason, null);
  }

  /**
   * Returns {@code ownFactor} while it is within {@code logError} of {@code countsFactor}. Beyond
   * that, the result approaches {@code countsFactor}: a candidate that the counts contradict is no
   * evidence on the level, and a correction to the nearest bound would keep the whole {@code
   * logError} as a bias.
   */
  private static double combineFactors(double ownFactor, double countsFactor, double logError) {
    double difference = StrictMath.log(ownFactor / countsFactor);
    return Math.abs(difference) <= logError
        ? ownFactor
        : countsFactor * StrictMath.exp(logError * logError / difference);
  }

  /**
   * Limits {@code factor} so that the level lies between the candidate's own and those of the
   * earlier models of {@code moves}. Nothing confirms the counts of an only source, so they may
   * hold a level, but start no move. The part that rests on the delay prior is free, since no label
   * supported it.
   */
  private static double boundFactor(double factor, List<LevelMove> moves, double priorShare) {
    double minFactor = 1;
    double maxFactor = 1;
    for (LevelMove move : moves) {
      double keepingFactor = move.findKeepingFactor();
      minFactor = Math.min(minFactor, keepingFactor);
      maxFactor = Math.max(maxFactor, keepingFactor);
    }
    return Math.min(Math.max(factor, minFactor * (1 - priorShare)), maxFactor / (1 - priorShare));
  }

  private List<LevelMove> listReferenceMoves(Model candidate, Samples samples) {
    return referenceModels.stream()
        .map(reference -> new LevelMove(reference, candidate, samples.measured(), samples.schema()))
        .toList();
  }

  /** Makes {@code passed} a reference model if one is due. */
  void addReferenceModel(ReferenceModel passed) {
    if (referenceModels.isEmpty()
        || passed.day() - referenceModels.getLast().day() >= REFERENCE_SPACING_DAY_COUNT) {
      referenceModels.add(passed);
      referenceModels.subList(0, Math.max(0, referenceModels.size() - 2)).clear();
    }
  }

  private static boolean contradictsCandidate(
      List<RecordSample.Row> frauds, LevelMove move, double factor, ReferenceModel reference) {
    return listOrders(frauds)
        .allMatch(
            rows -> move.contradictsLoweredScores(rows, factor, computeMaxGroupMove(reference)));
  }

  /** A young reference model's segments rightly move as the learner learns their delays. */
  private static double computeMaxGroupMove(ReferenceModel reference) {
    return FREE_MOVE_FACTOR / (1 - reference.priorShare());
  }

  /**
   * Returns how the candidate moves segments without the support of their labels, or null.
   *
   * @param fallsShort whether its fallen segments take the mean far below the supported one
   */
  private static @Nullable String checkSegments(
      ReferenceModel reference,
      double factor,
      boolean fallsShort,
      LevelMove move,
      List<SourceFinding> findings,
      Samples samples) {
    boolean corrected = !findings.isEmpty() && Math.max(factor, 1 / factor) > MIN_CORRECTION_FACTOR;
    double maxFallenShare =
        corrected && !move.lowersFallenSegments() ? MAX_CORRECTED_FALLEN_SHARE : MAX_FALLEN_SHARE;
    // A source that only adds labels cannot lower a segment, unless the correction does.
    boolean lowersSegment =
        (corrected || findings.stream().anyMatch(SourceFinding::losesLabels))
            ? move.computeShareLostToFall(factor) > maxFallenShare
            : fallsShort;
    List<RecordSample.Row> frauds =
        samples.frauds().stream().filter(row -> !row.declined()).toList();
    List<RecordSample.Row> trustedFrauds =
        selectFrauds(frauds, findings, SourceFinding::losesLabels, false);
    if (trustedFrauds.size() < LevelMove.MIN_FRAUD_COUNT) {
      trustedFrauds =
          selectFrauds(
              frauds,
              findings,
              finding -> finding.losesLabels() && finding.kind() != SourceFinding.Kind.AMBIGUOUS,
              false);
    }
    if (lowersSegment && listOrders(trustedFrauds).noneMatch(move::confirmsFallenSegments)) {
      return "the candidate lowers the scores of a large segment, whose fraud labels continue";
    }
    if ((corrected || findings.stream().anyMatch(SourceFinding::isBroken))
        && move.computeLargestGroupMove(factor) > computeMaxGroupMove(reference)) {
      return "while a source's labels have changed, the candidate shifts the fraud rate between risky and safe payments";
    }
    return corrected && move.computeShareLostToCorrection(factor) > MAX_CORRECTED_FALLEN_SHARE
        ? "while a source's labels have changed, correcting the candidate's level would lower the scores of a segment"
        : null;
  }

  /** Returns the frauds whose source has a finding that meets {@code condition}, or the others. */
  private static List<RecordSample.Row> selectFrauds(
      List<RecordSample.Row> frauds,
      List<SourceFinding> findings,
      Predicate<SourceFinding> condition,
      boolean included) {
    List<Integer> sourceIndexes =
        findings.stream().filter(condition).map(SourceFinding::sourceIndex).toList();
    return frauds.stream()
        .filter(row -> sourceIndexes.contains(row.sourceIndex()) == included)
        .toList();
  }

  /**
   * A change shows first on the latest payments, or in the latest labels if only a slow source
   * reports it.
   */
  private static Stream<List<RecordSample.Row>> listOrders(List<RecordSample.Row> frauds) {
    return Stream.of(
        frauds.stream()
            .sorted(Comparator.comparingLong(RecordSample.Row::eventTime).reversed())
            .toList(),
        frauds);
  }
}
