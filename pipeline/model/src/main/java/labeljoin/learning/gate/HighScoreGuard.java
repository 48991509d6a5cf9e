package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.PredictionFilter;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Detects high scores that never get a label, as when the caller declines them and sends no {@code
 * declined} label. They then train as legitimate, and the model forgets what it was blocking.
 *
 * <p>An attack that has ended also leaves high scores without labels, but it had labels until then.
 * So the labels that are missing must outnumber the recent ones several times.
 */
final class HighScoreGuard {
  /**
   * The payments of one event day whose score is at least a threshold.
   *
   * @param scoreSums by window, over the emitted examples
   */
  record Day(double[] scoreSums, long labeledCount) {}

  /** The payments whose score is at least one threshold. */
  record Band(TreeMap<Integer, Day> days, List<RecordSample.Row> rows) {}

  /**
   * The saved form.
   *
   * @param lowScoreSums with {@code lowFraudCounts}, by window: the decayed sums over the payments
   *     below every threshold
   * @param lowDays those payments by event day; null in release 0.3.0
   */
  record State(
      List<Band> bands,
      double[] lowScoreSums,
      double[] lowFraudCounts,
      int today,
      @Nullable TreeMap<Integer, Day> lowDays) {}

  /**
   * Scores from {@code threshold} up have had no label since {@code firstDay}.
   *
   * @param rows a sample of those payments
   */
  record Gap(double threshold, int firstDay, double expectedCount, List<RecordSample.Row> rows) {}

  /** The caller's threshold is unknown; one of these is less than 1.5 times above it. */
  private static final double[] THRESHOLDS = {0.05, 0.075, 0.11, 0.16, 0.24, 0.36, 0.54, 0.8};

  private static final int ROWS_PER_BAND = 128;
  private static final int MIN_ROW_COUNT = 20;

  /**
   * A gap is at most this long. Labels count for twice as long, so they outlast the gap that the
   * end of an attack leaves.
   */
  private static final int GAP_DAY_COUNT = 28;

  private static final double MIN_MISSING_COUNT = 10;
  private static final double MIN_MISSING_PER_RECENT_LABEL = 3;

  /** A candidate forgets if it keeps less than this share of the served scores. */
  private static final double MIN_KEPT_SHARE = 0.8;

  private final List<Band> bands;
  private final double[] lowScoreSums;
  private final double[] lowFraudCounts;
  private final TreeMap<Integer, Day> lowDays;
  private int today;

  HighScoreGuard(State state) {
    bands = state.bands();
    lowScoreSums = state.lowScoreSums();
    lowFraudCounts = state.lowFraudCounts();
    lowDays = Objects.requireNonNullElseGet(state.lowDays(), TreeMap::new);
    today = state.today();
  }

  static State createState(PipelineConfig config) {
    return new State(
        Stream.generate(() -> new Band(new TreeMap<>(), new ArrayList<>()))
            .limit(THRESHOLDS.length)
            .toList(),
        new double[config.windows().size()],
        new double[config.windows().size()],
        0,
        null);
  }

  State getState() {
    return new State(bands, lowScoreSums, lowFraudCounts, today, lowDays);
  }

  /** Forgets the payments so far, so that a gap needs new evidence. */
  void clearBands() {
    for (Band band : bands) {
      band.days().clear();
      band.rows().clear();
    }
  }

  void addChange(TrainingChange change, float score, boolean sampled) {
    if (score < THRESHOLDS[0]) {
      addToDay(change, score, lowDays);
      addEmittedScores(change, score, lowScoreSums);
      for (int window = 0; window < lowFraudCounts.length; window++) {
        lowFraudCounts[window] +=
            getLabel(change.after()[window]) - getLabel(change.before()[window]);
      }
    }
    for (int index = 0; index < THRESHOLDS.length && score >= THRESHOLDS[index]; index++) {
      Band band = bands.get(index);
      addToDay(change, score, band.days());
      if (sampled) {
        new RecordSample(band.rows(), ROWS_PER_BAND).addRecord(change, change.eventTime());
      }
    }
  }

  void removeRecords(PredictionFilter filter) {
    bands.forEach(band -> new RecordSample(band.rows(), ROWS_PER_BAND).removeRecords(filter));
  }

  /** Drops what is too old to matter, and the records before {@code minEventTime}. */
  void finishRound(int today, long minEventTime) {
    for (Band band : bands) {
      band.days().headMap(today - 2 * GAP_DAY_COUNT).clear();
      new RecordSample(band.rows(), ROWS_PER_BAND).trimRows(minEventTime);
    }
    lowDays.headMap(today - GAP_DAY_COUNT).clear();
    double decay = StrictMath.exp(Math.min(0, (double) this.today - today) / GAP_DAY_COUNT);
    this.today = today;
    Arrays.setAll(lowScoreSums, window -> decay * lowScoreSums[window]);
    Arrays.setAll(lowFraudCounts, window -> decay * lowFraudCounts[window]);
  }

  /**
   * Returns the gap of the lowest threshold that has one.
   *
   * @param deliveredShare of the usual labels, whatever the score; a broken source leaves high
   *     scores without labels too
   */
  @Nullable Gap findGap(double deliveredShare) {
    for (int index = 0; index < THRESHOLDS.length; index++) {
      Band band = bands.get(index);
      int firstDay = Integer.MAX_VALUE;
      double expectedCount = 0;
      for (Map.Entry<Integer, Day> entry : band.days().descendingMap().entrySet()) {
        if (entry.getValue().labeledCount() > 0 || entry.getKey() < today - GAP_DAY_COUNT) {
          break;
        }
        firstDay = entry.getKey();
        expectedCount += computeExpectedCount(entry.getValue());
      }
      // No score gets a label on a weekend, or between two weekly files.
      expectedCount *= Math.min(deliveredShare, computeLowScoreShare(firstDay));
      long firstTime = firstDay * DailyCount.DAY_MILLIS;
      List<RecordSample.Row> rows =
          band.rows().stream().filter(row -> row.eventTime() >= firstTime).toList();
      long labeledCount = band.days().values().stream().mapToLong(Day::labeledCount).sum();
      if (rows.size() >= MIN_ROW_COUNT
          && expectedCount >= MIN_MISSING_COUNT + MIN_MISSING_PER_RECENT_LABEL * labeledCount) {
        return new Gap(THRESHOLDS[index], firstDay, expectedCount, rows);
      }
    }
    return null;
  }

  /**
   * Returns whether the candidate lowers the gap's scores. One that raises more than it lowers, on
   * {@code recentRows}, has learned a larger attack, and does not count.
   */
  static boolean wouldForget(
      Gap gap, List<RecordSample.Row> recentRows, Schema schema, Model candidate) {
    if (Arrays.stream(RecordSample.computeScores(gap.rows(), schema, candidate)).sum()
        >= MIN_KEPT_SHARE
            * Arrays.stream(RecordSample.readServedScores(gap.rows(), schema)).sum()) {
      return false;
    }
    return sumScoresFrom(gap.threshold(), RecordSample.computeScores(recentRows, schema, candidate))
        <= 1
            + 2 * sumScoresFrom(gap.threshold(), RecordSample.readServedScores(recentRows, schema));
  }

  private static double sumScoresFrom(double threshold, double[] scores) {
    return Arrays.stream(scores).filter(score -> score >= threshold).sum();
  }

  /**
   * Returns the frauds that would have shown by now, if they showed as soon as those of low scores
   * do.
   */
  private double computeExpectedCount(Day day) {
    double expectedCount = 0;
    double previousShare = 0;
    for (int window = 0; window < lowScoreSums.length; window++) {
      double share =
          Math.clamp(lowFraudCounts[window] / (lowScoreSums[window] + 1), previousShare, 1);
      expectedCount += day.scoreSums()[window] * (share - previousShare);
      previousShare = share;
    }
    return expectedCount;
  }

  private void addToDay(TrainingChange change, float score, Map<Integer, Day> days) {
    int eventDay = DailyCount.toDay(change.eventTime());
    Day day = days.computeIfAbsent(eventDay, _ -> new Day(new double[lowScoreSums.length], 0));
    addEmittedScores(change, score, day.scoreSums());
    if (hasLabel(change.after()) && !hasLabel(change.before())) {
      days.put(eventDay, new Day(day.scoreSums(), day.labeledCount() + change.sampleWeight()));
    }
  }

  /**
   * Returns the share of their expected labels that the low scores have had since {@code firstDay}.
   */
  private double computeLowScoreShare(int firstDay) {
    Collection<Day> days = lowDays.tailMap(firstDay).values();
    double labeledCount = 1.0 + days.stream().mapToLong(Day::labeledCount).sum();
    // Two standard errors are taken for noise.
    return Math.min(
        1,
        (labeledCount + 2 * Math.sqrt(labeledCount))
            / (1 + days.stream().mapToDouble(this::computeExpectedCount).sum()));
  }

  private static void addEmittedScores(TrainingChange change, float score, double[] sums) {
    for (int window = 0; window < sums.length; window++) {
      if (change.before()[window] == null && change.after()[window] != null) {
        sums[window] += (double) score * change.sampleWeight();
      }
    }
  }

  private static boolean hasLabel(@Nullable Outcome[] outcomes) {
    return Arrays.stream(outcomes)
        .anyMatch(outcome -> outcome != null && outcome.sourceIndex() != Outcome.NO_SOURCE);
  }

  private static int getLabel(@Nullable Outcome outcome) {
    return outcome != null && outcome.isObservedFraud() ? 1 : 0;
  }
}
