package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Input;
import org.jspecify.annotations.Nullable;

/**
 * Calibrates a candidate to the fraud rate that the labels support, and refuses one whose segments
 * a changed source has moved apart, since one factor cannot repair that.
 *
 * <p>Segments are compared with an <i>anchor</i>, a model that passed 7 to 14 days ago. It stays
 * while a source has a finding, so that small steps cannot add up.
 */
final class LevelGuard {
  /**
   * A model that passed the gate.
   *
   * @param retractions by source, for the four weeks before {@code day}, as they were known then
   * @param featureCount of the schema of that time; 0 in an anchor of release 0.3.0
   * @param priorShare the share of its level that rested on the delay prior
   * @param minLogLift with {@code maxLogLift}: the range of {@link LevelMove#computeSegmentLift}
   *     over the models that have passed since
   */
  record Anchor(
      int day,
      byte[] artifact,
      List<LabelHistory.RetractionCounts> retractions,
      double meanScore,
      int featureCount,
      double priorShare,
      double minLogLift,
      double maxLogLift) {
    Anchor withLogLift(double logLift) {
      return new Anchor(
          day,
          artifact,
          retractions,
          meanScore,
          featureCount,
          priorShare,
          Math.min(minLogLift, logLift),
          Math.max(maxLogLift, logLift));
    }
  }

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
   * @param mixChanged whether the payments' scores have just moved, so the anchor may misread them
   */
  record Support(double minRate, double maxRate, boolean mixChanged) {}

  /**
   * The result of a review.
   *
   * @param factor by which the candidate's odds must be multiplied
   * @param holdReason a code, a colon and details if no factor makes the candidate right
   */
  record Correction(double factor, @Nullable String holdReason) {
    static final Correction NONE = new Correction(1, null);
  }

  static final int ANCHOR_SPACING_DAY_COUNT = 7;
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

  private final List<Anchor> anchors;

  /** {@code anchors} are the saved form, oldest first. */
  LevelGuard(List<Anchor> anchors) {
    this.anchors = new ArrayList<>(anchors);
  }

  List<Anchor> getAnchors() {
    return anchors;
  }

  Correction reviewCandidate(
      Model candidate, Support support, List<SourceFinding> findings, Samples samples) {
    Anchor anchor = anchors.isEmpty() ? null : anchors.getFirst();
    Model anchorModel = anchor == null ? candidate : Artifacts.load(anchor.artifact(), List.of());
    Function<List<RecordSample.Row>, LevelMove.Scores> computeScores =
        rows -> LevelMove.Scores.compute(rows, samples.schema(), anchorModel, candidate);
    LevelMove level = new LevelMove(computeScores.apply(samples.measured()), _ -> 0);
    double[] servedScores = RecordSample.readServedScores(samples.payments(), samples.schema());
    LevelMove move =
        new LevelMove(
            computeScores.apply(samples.payments()),
            row -> samples.payments().get(row).declined() ? servedScores[row] : 0);
    double minMove = support.minRate() / level.getMeanAnchorScore();
    double maxMove = support.maxRate() / level.getMeanAnchorScore();
    // The counts show an attack, and its end, days after the learner does. So the other payments
    // may stay at the anchor's level, as far as some lift since then explains the counts.
    double evenFactor = level.findMeanFactor(minMove, maxMove);
    if (anchor != null) {
      Anchor lifts = anchor.withLogLift(StrictMath.log(level.computeSegmentLift()));
      double evenMove =
          Math.clamp(
              1.0,
              minMove / StrictMath.exp(lifts.maxLogLift()),
              maxMove / StrictMath.exp(lifts.minLogLift()));
      double anchorFactor = level.findEvenFactor(evenMove);
      // During a finding the learner is the one that the changed labels mislead.
      evenFactor =
          findings.isEmpty() || support.mixChanged()
              ? Math.clamp(
                  1.0, Math.min(evenFactor, anchorFactor), Math.max(evenFactor, anchorFactor))
              : anchorFactor;
    }
    double factor = level.findTotalFactor(evenFactor, maxMove * FREE_MOVE_FACTOR);
    List<RecordSample.Row> undisputedFrauds =
        selectFrauds(
            samples.frauds(),
            findings,
            finding -> finding.kind() == SourceFinding.Kind.DECLARED,
            false);
    if (factor < evenFactor
        && listOrders(undisputedFrauds).map(computeScores).anyMatch(move::confirmsRisenSegments)) {
      factor = evenFactor;
    }
    String reason = null;
    if (Math.max(factor, 1 / factor) > MAX_CORRECTION_FACTOR) {
      reason =
          "the candidate's fraud rate is over 20 times too "
              + (factor < 1 ? "high" : "low")
              + " for the label counts";
    } else if (factor < evenFactor / FREE_MOVE_FACTOR && move.isRiseWidespread()) {
      reason =
          "the candidate raises the scores of over a third of the payments, which no second source confirms";
    } else if (factor < evenFactor
        && findings.stream().anyMatch(finding -> finding.kind() == SourceFinding.Kind.DECLARED)) {
      reason = "the candidate raises the scores of a segment that only a faulty source reports";
    } else if (anchor != null) {
      boolean fallsShort = level.computeMeanMove(factor) < minMove / FREE_MOVE_FACTOR;
      reason =
          checkSegments(
              anchor, candidate, factor, fallsShort, move, computeScores, findings, samples);
    }
    return new Correction(factor, reason == null ? null : "unsupported_move: " + reason);
  }

  /** Notes a model that has passed, and makes it an anchor if {@code next} is one and is due. */
  void addPassedModel(Model model, @Nullable Anchor next, Samples samples) {
    anchors.replaceAll(
        anchor -> {
          Model anchorModel = Artifacts.load(anchor.artifact(), List.of());
          LevelMove level =
              new LevelMove(
                  LevelMove.Scores.compute(
                      samples.measured(), samples.schema(), anchorModel, model),
                  _ -> 0);
          return anchor.withLogLift(StrictMath.log(level.computeSegmentLift()));
        });
    if (next != null
        && (anchors.isEmpty()
            || next.day() - anchors.getLast().day() >= ANCHOR_SPACING_DAY_COUNT)) {
      anchors.add(next);
      anchors.subList(0, Math.max(0, anchors.size() - 2)).clear();
    }
  }

  /**
   * Returns how the candidate moves segments without the support of their labels, or null.
   *
   * @param fallsShort whether its fallen segments take the mean far below the supported one
   */
  private static @Nullable String checkSegments(
      Anchor anchor,
      Model candidate,
      double factor,
      boolean fallsShort,
      LevelMove move,
      Function<List<RecordSample.Row>, LevelMove.Scores> computeScores,
      List<SourceFinding> findings,
      Samples samples) {
    boolean misreads = readsRetiredFeature(anchor.artifact(), samples.schema());
    double formerMove = anchor.meanScore() / move.getMeanAnchorScore();
    // Only a model that a retirement has skewed is worse than a doubtful candidate.
    boolean anchorSkewed = misreads && Math.max(formerMove, 1 / formerMove) > FREE_MOVE_FACTOR;
    boolean hasNewFeature = !findings.isEmpty() && dependsOnNewFeatures(candidate, anchor, samples);
    boolean corrected = !findings.isEmpty() && Math.max(factor, 1 / factor) > MIN_CORRECTION_FACTOR;
    boolean keepsRanking = corrected && !misreads && !hasNewFeature;
    boolean hasBrokenSource = findings.stream().anyMatch(SourceFinding::isBroken);
    // A young anchor's segments rightly move as the learner learns their delays.
    double maxGroupMove = FREE_MOVE_FACTOR / (1 - anchor.priorShare());
    double maxFallenShare =
        keepsRanking && !move.lowersFallenSegments()
            ? MAX_CORRECTED_FALLEN_SHARE
            : MAX_FALLEN_SHARE;
    // A source that only adds labels cannot lower a segment, unless the correction does.
    boolean mayLower = corrected || findings.stream().anyMatch(SourceFinding::losesLabels);
    boolean lowersSegment =
        mayLower
            ? move.computeMoveWithFallenSegments(factor)
                < (1 - maxFallenShare) * move.computeEvenMove(factor)
            : fallsShort;
    List<RecordSample.Row> trustedFrauds =
        selectFrauds(
            samples.frauds().stream().filter(row -> !row.declined()).toList(),
            findings,
            finding -> finding.kind() != SourceFinding.Kind.AMBIGUOUS,
            false);
    if (lowersSegment
        && listOrders(trustedFrauds).map(computeScores).noneMatch(move::confirmsFallenSegments)) {
      return "the candidate lowers the scores of a large segment, whose fraud labels continue";
    }
    if (findings.isEmpty() || anchorSkewed) {
      return null;
    }
    if (!hasNewFeature
        && listOrders(
                selectFrauds(samples.sourceFrauds(), findings, SourceFinding::losesLabels, true))
            .map(computeScores)
            .allMatch(frauds -> move.contradictsLoweredScores(frauds, factor, maxGroupMove))) {
      return "while a source loses labels, the candidate lowers the scores of a segment that it still reports";
    }
    if ((corrected || hasBrokenSource)
        && (hasBrokenSource || !hasNewFeature || move.changesGroupMeans(factor, maxGroupMove))
        && move.computeLargestGroupMove(factor) > maxGroupMove) {
      return "while a source's labels have changed, the candidate shifts the fraud rate between risky and safe payments";
    }
    return keepsRanking && move.computeShareLostToCorrection(factor) > MAX_CORRECTED_FALLEN_SHARE
        ? "while a source's labels have changed, correcting the candidate's level would lower the scores of a segment"
        : null;
  }

  static boolean readsRetiredFeature(byte[] artifact, Schema schema) {
    return Artifacts.listInputs(artifact).stream()
        .anyMatch(
            input ->
                input.kind() == Input.Kind.FEATURE
                    && schema.features().get(input.index()).retired());
  }

  /** Returns whether the features that are newer than the anchor change the scores markedly. */
  private static boolean dependsOnNewFeatures(Model candidate, Anchor anchor, Samples samples) {
    List<Schema.Feature> features = new ArrayList<>(samples.schema().features());
    if (anchor.featureCount() == 0 || features.size() <= anchor.featureCount()) {
      return false;
    }
    features
        .subList(anchor.featureCount(), features.size())
        .replaceAll(feature -> new Schema.Feature(feature.name(), feature.type(), true));
    double[] scores = RecordSample.computeScores(samples.payments(), samples.schema(), candidate);
    double[] maskedScores =
        RecordSample.computeScores(samples.payments(), new Schema(features), candidate);
    double excess = 0;
    for (int row = 0; row < scores.length; row++) {
      excess +=
          Math.abs(scores[row] - maskedScores[row]) - (MIN_CORRECTION_FACTOR - 1) * scores[row];
    }
    return excess > 0;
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
