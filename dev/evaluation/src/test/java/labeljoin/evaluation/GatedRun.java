package labeljoin.evaluation;

import static labeljoin.evaluation.FeedChangeStream.CHANGE_DAY;
import static labeljoin.evaluation.FeedChangeStream.DAY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.gate.PublicationGate;
import labeljoin.learning.gate.Verdict;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;

/**
 * Plays a {@link FeedChangeStream} through the learner and the gate, in memory. The first {@link
 * #HISTORY_DAY_COUNT} days are loaded in one round.
 *
 * <p>Its {@code main} prints the figures of journal/decisions/publication-gate.md. The arguments
 * are lists of mixes, changes and seeds, and the number of days after the change.
 */
final class GatedRun {
  /**
   * The payments of one round, and the verdict after it.
   *
   * @param ratio the mean served score over the true fraud rate
   * @param segmentRatios the same by segment
   * @param ungatedRatio the same for the learner's own candidates
   * @param attackScore the mean score of the attacked payments, or NaN
   */
  record Round(
      double day,
      double ratio,
      List<Double> segmentRatios,
      double ungatedRatio,
      double attackScore,
      double ungatedAttackScore,
      double attackApprovedShare,
      Verdict verdict) {
    boolean isHeld() {
      return verdict.holdReason() != null || verdict.notes().containsKey("level_held");
    }
  }

  static final int HISTORY_DAY_COUNT = 100;

  private final FeedChangeStream stream;
  private final PipelineConfig config;
  private final OfflineJoin join;
  private final Learner learner;
  private final PublicationGate gate;
  private final PredictionRecord record;
  private final List<float[]> servedValues = new ArrayList<>();
  private final PriorityQueue<PaymentStream.Delivery> unmatched =
      new PriorityQueue<>(Comparator.comparingLong(PaymentStream.Delivery::deliveryTime));
  private Model model = Artifacts.load(Artifacts.createPrior(), List.of());
  private Model ungatedModel = model;

  GatedRun(FeedChangeStream stream) {
    this.stream = stream;
    config = stream.getConfig();
    join = new OfflineJoin(stream, config);
    learner = new Learner(config);
    gate = new PublicationGate(config, Times.NONE);
    record = new PredictionRecord(config.initialSchema());
  }

  public static void main(String[] arguments) {
    List<FeedChangeStream> streams = new ArrayList<>();
    for (String mix : arguments[0].split(",", -1)) {
      for (String change : arguments[1].split(",", -1)) {
        for (String seed : arguments[2].split(",", -1)) {
          streams.add(
              new FeedChangeStream(
                  FeedChangeStream.Mix.valueOf(mix),
                  FeedChangeStream.Change.valueOf(change),
                  Long.parseLong(seed)));
        }
      }
    }
    streams.parallelStream()
        .forEach(
            stream ->
                System.out.println(
                    stream
                        + " "
                        + summarize(
                            new GatedRun(stream).playDays(Integer.parseInt(arguments[3]), 2))));
  }

  /** Returns the rounds after the load; a round's day counts from the change. */
  List<Round> playDays(int dayCountAfterChange, int roundsPerDay) {
    playRound(HISTORY_DAY_COUNT * DAY);
    List<Round> rounds = new ArrayList<>();
    for (long time = HISTORY_DAY_COUNT * DAY + DAY / roundsPerDay;
        time <= (CHANGE_DAY + dayCountAfterChange) * DAY;
        time += DAY / roundsPerDay) {
      rounds.add(playRound(time));
    }
    return rounds;
  }

  private static String summarize(List<Round> all) {
    if (Boolean.getBoolean("verbose")) {
      all.forEach(
          round ->
              System.out.printf(
                  Locale.ROOT,
                  "%.1f %.2f %.2f %.2f %s %s %s%n",
                  round.day(),
                  round.ratio(),
                  round.ungatedRatio(),
                  round.attackScore(),
                  round.segmentRatios().stream()
                      .map(ratio -> Math.round(100 * ratio) / 100.0)
                      .toList(),
                  round.verdict().holdReason(),
                  round.verdict().warnings()));
    }
    List<Round> rounds = all.stream().filter(round -> round.day() > 0).toList();
    List<Round> last = rounds.subList(Math.max(0, rounds.size() - 20), rounds.size());
    return String.format(
        Locale.ROOT,
        "ratio %s, by segment %s, last 10 days %s, ungated %s; first warning on day %s, last on %s; %d rounds held, %d unpublished; ratio from 0.8 to 1.25 on day %s; attack scored 0.15 on day %s, ungated %s; approved from day 15 %s",
        formatRange(rounds, Round::ratio),
        IntStream.range(0, FeedChangeStream.SEGMENT_FACTORS.length)
            .mapToObj(segment -> formatRange(rounds, round -> round.segmentRatios().get(segment)))
            .toList(),
        formatRange(last, Round::ratio),
        formatRange(rounds, Round::ungatedRatio),
        findDay(all, round -> !round.verdict().warnings().isEmpty()),
        findDay(all.reversed(), round -> !round.verdict().warnings().isEmpty()),
        all.stream().filter(Round::isHeld).count(),
        all.stream().filter(round -> round.verdict().holdReason() != null).count(),
        findDay(rounds, round -> round.ratio() > 0.8 && round.ratio() < 1.25),
        findDay(rounds, round -> round.attackScore() > 0.15),
        findDay(rounds, round -> round.ungatedAttackScore() > 0.15),
        formatRange(
            rounds.stream().filter(round -> round.day() > 15).toList(),
            Round::attackApprovedShare));
  }

  private static String formatRange(List<Round> rounds, ToDoubleFunction<Round> getValue) {
    DoubleSummaryStatistics values =
        rounds.stream().mapToDouble(getValue).filter(Double::isFinite).summaryStatistics();
    return values.getCount() == 0
        ? "-"
        : String.format(Locale.ROOT, "%.2f to %.2f", values.getMin(), values.getMax());
  }

  private static String findDay(List<Round> rounds, Predicate<Round> condition) {
    return rounds.stream()
        .filter(condition)
        .findFirst()
        .map(round -> Double.toString(round.day()))
        .orElse("-");
  }

  private Round playRound(long time) {
    double[] probabilitySums = new double[FeedChangeStream.SEGMENT_FACTORS.length];
    double[] scoreSums = new double[probabilitySums.length];
    double ungatedSum = 0;
    DoubleSummaryStatistics attackScores = new DoubleSummaryStatistics();
    DoubleSummaryStatistics ungatedAttackScores = new DoubleSummaryStatistics();
    double approvedCount = 0;
    for (int sequence = servedValues.size();
        sequence < stream.countPaymentsUntil(time);
        sequence++) {
      stream.fillRecord(sequence, record);
      model.deriveFeatures(record);
      float score = model.score(record);
      float ungatedScore = ungatedModel.score(record);
      float[] values = Arrays.copyOf(record.derivedFeatures, record.derivedFeatures.length + 1);
      values[values.length - 1] = score;
      servedValues.add(values);
      PaymentStream.Truth truth = stream.getTruth(sequence);
      probabilitySums[stream.getSegment(sequence)] += truth.probability();
      scoreSums[stream.getSegment(sequence)] += score;
      ungatedSum += ungatedScore;
      if (truth.groups().contains(PaymentStream.Group.NEW_PATTERN)) {
        attackScores.accept(score);
        ungatedAttackScores.accept(ungatedScore);
        approvedCount += score <= FeedChangeStream.DECLINE_THRESHOLD ? 1 : 0;
      }
      List<PaymentStream.Delivery> deliveries = stream.listDeliveries(sequence, truth, score);
      deliveries.stream().filter(stream::isUnmatched).forEach(unmatched::add);
      join.addPayment(
          sequence, deliveries.stream().filter(delivery -> !stream.isUnmatched(delivery)).toList());
    }
    double probabilitySum = Arrays.stream(probabilitySums).sum();
    return new Round(
        (double) time / DAY - CHANGE_DAY,
        Arrays.stream(scoreSums).sum() / probabilitySum,
        IntStream.range(0, scoreSums.length)
            .mapToObj(segment -> scoreSums[segment] / probabilitySums[segment])
            .toList(),
        ungatedSum / probabilitySum,
        attackScores.getAverage(),
        ungatedAttackScores.getAverage(),
        approvedCount / attackScores.getCount(),
        trainRound(time));
  }

  private Verdict trainRound(long time) {
    JoinActivity activity = addUnmatchedLabels(join.makeCut(time), time);
    CutSummary joined = join.getCut();
    CutSummary cut =
        new CutSummary(
            joined.number(),
            time,
            joined.frontiers(),
            joined.completeness(),
            new long[] {time, time, time});
    Schema schema = config.initialSchema();
    int sampleShift = learner.chooseSampleShift(cut, activity);
    List<TrainingChange> changes = join.collectChanges(sampleShift, this::encodeRecord);
    learner.beginRound(cut, schema, activity);
    learner.train(changes);
    RoundResult result = learner.finishRound();
    gate.addActivity(activity);
    gate.addChanges(cut, changes, schema, sampleShift);
    Verdict verdict =
        gate.reviewRound(cut, schema, 0, List.of(), result.candidate(), result.refitted());
    model = verdict.candidate() == null ? model : loadModel(verdict.candidate());
    ungatedModel = result.candidate() == null ? ungatedModel : loadModel(result.candidate());
    return verdict;
  }

  private JoinActivity addUnmatchedLabels(JoinActivity activity, long time) {
    List<DailyCount> counts = new ArrayList<>(activity.dailyCounts());
    while (!unmatched.isEmpty() && unmatched.element().deliveryTime() <= time) {
      LabelEvent event = unmatched.remove().event();
      for (DailyCount.Kind kind : List.of(DailyCount.Kind.EVENT, DailyCount.Kind.UNMATCHED_EVENT)) {
        counts.add(
            new DailyCount(
                new DailyCount.Key(
                    kind, event.sourceIndex(), 0, DailyCount.toDay(event.labelTime())),
                1));
      }
    }
    return new JoinActivity(
        activity.predictionCount(),
        activity.exampleCounts(),
        activity.reportedFraudCounts(),
        activity.labelCounts(),
        counts);
  }

  private byte[] encodeRecord(int sequence) {
    stream.fillRecord(sequence, record);
    float[] values = servedValues.get(sequence);
    record.eventTime = stream.getEventTime(sequence);
    record.score = values[values.length - 1];
    System.arraycopy(values, 0, record.derivedFeatures, 0, values.length - 1);
    return record.encode();
  }

  static Model loadModel(RoundResult.Candidate candidate) {
    return Artifacts.load(
        candidate.artifact(),
        candidate.tables().stream().map(table -> MerchantTable.wrap(table.bytes())).toList());
  }
}
