package labeljoin.learning.learner.sample;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.PredictionFilter;
import labeljoin.core.join.StoppedPayments;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Schema;

/**
 * A bounded, stratified sample of all predictions, each once, with its current examples.
 *
 * <p>A change replaces its row, so a revision is never a second example, and correcting a label
 * undoes all of its effect. A row is kept if its priority, a hash, is below the inclusion
 * probability of its class. That probability falls with age. With the served score it rises for
 * negatives and falls for fraud, since surprising labels carry the information. It is known for
 * both classes of every row, which lets the fit remove the sampling bias exactly.
 */
public final class TrainingSample {
  public static final int MAX_SAMPLE_SHIFT = 6;
  public static final int NEGATIVE_CAPACITY = 48_000;
  private static final int FLAGGED_CAPACITY = 16_000;

  /** The capacities are multiplied by up to this, if the traffic and the interval allow it. */
  public static final int MAX_SCALE = 6;

  /**
   * A row takes one unit of capacity for each started multiple of this size. With a scale above 1
   * the size is lower, so that the records take at most 128 MiB.
   */
  private static final int BYTES_PER_UNIT = 1024;

  private static final double HALF_IMPORTANCE_AGE_MILLIS = 6 * 86_400_000.0;

  /**
   * The newest hours get more rows still, so that an attack shows in the sample at any traffic
   * rate.
   */
  private static final double FRESH_IMPORTANCE = 12;

  private static final double FRESH_AGE_MILLIS = 6 * 3_600_000.0;
  private static final double SCORE_FLOOR = 0.001;

  public record State(
      List<SampledRow> rows,
      Stratum.State flagged,
      Stratum.State negatives,
      LevelHistory shifts,
      long newestTime,
      long costSinceThinning) {}

  private final PipelineConfig config;
  private final RowTable rows = new RowTable();
  private final Stratum flagged;
  private final Stratum negatives;
  private final LevelHistory shifts;
  private long newestTime;
  private long costSinceThinning;
  private int featureCount;
  private long expiryTime = Times.NONE;
  private int scale = 1;
  private long[] frontiers = {};

  public TrainingSample(PipelineConfig config, State state) {
    this.config = config;
    for (SampledRow stored : state.rows()) {
      // Release 0.4.0 stored the labels that followed a decline.
      SampledRow row =
          StoppedPayments.isStopped(stored.getDecision(), false) ? stored.withoutLabel() : stored;
      // Releases before 0.3.0 stored no importances, and used these.
      rows.putRow(
          row.flaggedImportance() > 0
              ? row
              : row.withImportances(1, computeScoreImportance(row.servedScore())));
    }
    flagged = new Stratum(state.flagged());
    negatives = new Stratum(state.negatives());
    shifts = state.shifts();
    newestTime = state.newestTime();
    costSinceThinning = state.costSinceThinning();
  }

  public static State createState() {
    return new State(
        List.of(),
        Stratum.createState(),
        Stratum.createState(),
        LevelHistory.create(MAX_SAMPLE_SHIFT),
        Times.NONE,
        0);
  }

  public State getState() {
    return new State(
        rows.listSortedRows(),
        flagged.getState(),
        negatives.getState(),
        shifts,
        newestTime,
        costSinceThinning);
  }

  public void beginRound(CutSummary cut, Schema schema, int sampleShift, int capacityScale) {
    scale = capacityScale;
    frontiers = cut.frontiers();
    expiryTime = cut.getExpiryTime();
    featureCount = schema.features().size();
    // Older negatives outside this round's sample would miss their changes, so they go too.
    shifts.applyLevel(sampleShift, Arrays.stream(frontiers).max().orElseThrow());
  }

  /**
   * Forgets the records that are older than {@link #getMaxAgeMillis} at {@code time}, or that must
   * soon have left the disks.
   */
  public void expireRows(long time) {
    long overhangMillis = config.retentionMillis() / 64 * 3;
    rows.removeRowsBefore(
        Math.max(config.limitDeletionTime(time) - getMaxAgeMillis() + overhangMillis, expiryTime)
            - overhangMillis);
    rows.removeRowsBefore(Math.min(expiryTime, config.getExpiryStopTime()));
  }

  /** Returns the retention, unless that would leave few rows with the longest window's example. */
  private long getMaxAgeMillis() {
    return Math.max(config.retentionMillis(), config.windows().getLast().lengthMillis() / 2 * 3);
  }

  public void removeRows(PredictionFilter filter) {
    rows.retainRows(row -> !filter.matches(row.idHash(), row.eventTime()));
  }

  public long[] getFrontiers() {
    return frontiers;
  }

  /** Release 0.4.0 stored the label that had overridden a {@code declined}. */
  public void removeStoppedLabel(TrainingChange change) {
    SampledRow row = rows.findRow(change.eventTime(), change.idHash());
    if (row != null && !row.isDeclined() && OutcomeMasks.isStopped(change.after())) {
      rows.putRow(row.withoutLabel());
    }
  }

  /** Replaces the prediction's row. */
  public void applyChange(TrainingChange change, float servedScore, ValueWatch.Floors floors) {
    newestTime = Math.max(newestTime, change.eventTime());
    SampledRow previous = rows.findRow(change.eventTime(), change.idHash());
    int fraudMask = OutcomeMasks.getFraudMask(change.after());
    int reversedMask =
        ((previous == null ? 0 : previous.reversedMask()) | findReversals(change)) & ~fraudMask;
    SampledRow row =
        new SampledRow(
            change.eventTime(),
            change.idHash(),
            change.record(),
            servedScore,
            OutcomeMasks.getEmittedMask(change.after()),
            fraudMask,
            OutcomeMasks.getDeclinedMask(change.after()),
            reversedMask,
            previous == null ? findFirstWatchedStage(change) : previous.firstWatchedStage(),
            0,
            0,
            fraudMask == 0
                ? 0
                : 1
                    + Objects.requireNonNull(
                            change.after()[Integer.numberOfTrailingZeros(fraudMask)])
                        .sourceIndex(),
            previous == null ? 0 : previous.retainedScore(),
            (previous != null && previous.revisedToFraud())
                || (fraudMask
                        & OutcomeMasks.getEmittedMask(change.before())
                        & ~OutcomeMasks.getFraudMask(change.before()))
                    != 0);
    row = assignImportances(row, floors);
    if (row.emittedMask() == 0 || !(isSampledAsFlagged(row) || isSampledAsNegative(row))) {
      if (previous != null) {
        rows.removeRow(previous);
      }
      return;
    }
    rows.putRow(row);
    if (previous == null) {
      costSinceThinning +=
          (long) computeCost(row) * (row.isFlagged() ? NEGATIVE_CAPACITY / FLAGGED_CAPACITY : 1);
      if (costSinceThinning > (long) scale * NEGATIVE_CAPACITY / 4) {
        thinRows();
      }
    }
  }

  /**
   * Returns the windows whose label 1 is taken back. The row's current stage counts with a
   * probability equal to the share of it that has elapsed, so that the mask describes the label at
   * a uniformly random time in each stage.
   */
  private int findReversals(TrainingChange change) {
    int mask =
        OutcomeMasks.getFraudMask(change.before()) & ~OutcomeMasks.getFraudMask(change.after());
    int stage = OutcomeMasks.getStage(change.before());
    return mask == 0 || stage == frontiers.length - 1 || hasPassedSamplingTime(change, stage)
        ? mask
        : mask & ~(1 << stage);
  }

  /**
   * The odds of the two importances are inverse to the served score, so the sample prefers the rows
   * that the model got wrong. A floor becomes an importance too, and so cannot exceed the capacity.
   * An explored row's importances are multiplied by the inverse of its approve probability, so that
   * the labeled rows are those that the sample would have without declines, as far as they exist.
   */
  private SampledRow assignImportances(SampledRow row, ValueWatch.Floors floors) {
    double inversePropensity = row.getInversePropensity();
    double negativeImportance = inversePropensity * computeScoreImportance(row.servedScore());
    double flaggedImportance =
        inversePropensity * Math.sqrt(Math.sqrt(SCORE_FLOOR / (row.servedScore() + SCORE_FLOOR)));
    if (floors.flagged() == 0 || computeAgeImportance(row) == 0) {
      return row.withImportances(flaggedImportance, negativeImportance);
    }
    double recency = 1 / (1 + (newestTime - row.eventTime()) / HALF_IMPORTANCE_AGE_MILLIS);
    double factor = recency * recency / computeAgeImportance(row);
    return row.withImportances(
        Math.max(flaggedImportance, factor * floors.flagged() / flagged.getRate(row.eventTime())),
        Math.max(
            negativeImportance, factor * floors.negative() / negatives.getRate(row.eventTime())));
  }

  private int findFirstWatchedStage(TrainingChange change) {
    int stage = OutcomeMasks.getStage(change.after());
    if (stage < 0 || OutcomeMasks.getEmittedMask(change.before()) != 0) {
      return 0;
    }
    return stage < frontiers.length - 1 && hasPassedSamplingTime(change, stage) ? stage + 1 : stage;
  }

  /** Returns whether the row has passed its random time in {@code stage}, which is not the last. */
  private boolean hasPassedSamplingTime(TrainingChange change, int stage) {
    long stageMillis =
        config.windows().get(stage + 1).lengthMillis() - config.windows().get(stage).lengthMillis();
    double uniform = (change.idHash() >>> 44) * 0x1p-20;
    return frontiers[stage] - change.eventTime() > uniform * stageMillis;
  }

  /** Returns the rows that are in the sample now, ordered by event time. */
  public List<SampledRow> collectRows() {
    return rows.retainRows(row -> isSampledAsFlagged(row) || isSampledAsNegative(row));
  }

  /** Returns the same rows as {@link #collectRows}, and changes no state. */
  public List<SampledRow> listRows() {
    return rows.listSortedRows().stream()
        .filter(row -> isSampledAsFlagged(row) || isSampledAsNegative(row))
        .toList();
  }

  /**
   * Stores a fit's {@code score} of {@code row} if that is unmeasured, has none yet, and has passed
   * a quarter of its time in the sample. The labelled rows behind that score have matured by then,
   * and once they have expired, later fits have only the stored scores.
   */
  public void retainScore(SampledRow row, double score) {
    if (row.retainedScore() == 0
        && newestTime - row.eventTime() > getMaxAgeMillis() / 4
        && row.isUnmeasured()) {
      rows.putRow(row.withRetainedScore((float) score));
    }
  }

  /** Returns a declined row with an imputed label, on which its inclusion has not depended. */
  public SampledRow assignLabel(SampledRow row, boolean fraud) {
    double flaggedImportance =
        getNegativeProbability(row)
            / (flagged.getRate(row.eventTime()) * computeAgeImportance(row));
    return row.withLabel(fraud).withImportances(flaggedImportance, row.negativeImportance());
  }

  /** Returns the probability with which the row is kept if it is flagged. */
  public double getFlaggedProbability(SampledRow row) {
    return Math.min(1, flagged.getRate(row.eventTime()) * computeFlaggedImportance(row));
  }

  /** Returns the probability with which the row is kept if its label is 0. */
  public double getNegativeProbability(SampledRow row) {
    return Math.min(
        1.0 / (1 << shifts.getLevel(row.eventTime())),
        negatives.getRate(row.eventTime()) * computeNegativeImportance(row));
  }

  public boolean isSampledAsFlagged(SampledRow row) {
    return row.isFlagged() && row.getPriority() < getFlaggedProbability(row);
  }

  private boolean isSampledAsNegative(SampledRow row) {
    return !row.isFraud() && row.getPriority() < getNegativeProbability(row);
  }

  /**
   * Returns whether a row of the sample trains the forest. A flagged row with label 0 does only if
   * it would have been sampled without the flag.
   */
  public boolean isLabeled(SampledRow row) {
    return row.isFraud() || (!row.isDeclined() && isSampledAsNegative(row));
  }

  /** Returns the number of predictions that a row of the sample stands for. */
  public double getWeight(SampledRow row) {
    return row.isFraud()
        ? 1 / getFlaggedProbability(row)
        : isSampledAsNegative(row) ? 1 / getNegativeProbability(row) : 0;
  }

  private double computeAgeImportance(SampledRow row) {
    long ageMillis = newestTime - row.eventTime();
    double freshness = 1 / (1 + ageMillis / FRESH_AGE_MILLIS);
    return ageMillis > getMaxAgeMillis()
        ? 0
        : 1 / (1 + ageMillis / HALF_IMPORTANCE_AGE_MILLIS)
            + FRESH_IMPORTANCE * freshness * freshness;
  }

  private double computeNegativeImportance(SampledRow row) {
    return computeAgeImportance(row) * row.negativeImportance();
  }

  private double computeFlaggedImportance(SampledRow row) {
    return computeAgeImportance(row) * row.flaggedImportance();
  }

  private static double computeScoreImportance(double score) {
    double root = Math.sqrt(score + SCORE_FLOOR);
    return root * Math.sqrt(root);
  }

  private int computeCost(SampledRow row) {
    return 1
        + Math.max(row.record().length, 4 * featureCount)
            / Math.min(BYTES_PER_UNIT, 2 * BYTES_PER_UNIT / scale);
  }

  private void thinRows() {
    costSinceThinning = 0;
    rows.retainRows(this::countRowIfSampled);
    flagged.lowerRate(newestTime, (long) scale * FLAGGED_CAPACITY);
    negatives.lowerRate(newestTime, (long) scale * NEGATIVE_CAPACITY);
  }

  private boolean countRowIfSampled(SampledRow row) {
    boolean sampledAsFlagged = isSampledAsFlagged(row);
    boolean sampledAsNegative = isSampledAsNegative(row);
    if (sampledAsFlagged) {
      flagged.countRow(row.getPriority() / computeFlaggedImportance(row), computeCost(row));
    }
    if (sampledAsNegative) {
      negatives.countRow(row.getPriority() / computeNegativeImportance(row), computeCost(row));
    }
    return sampledAsFlagged || sampledAsNegative;
  }
}
