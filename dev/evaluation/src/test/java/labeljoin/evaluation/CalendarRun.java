package labeljoin.evaluation;

import static labeljoin.evaluation.CalendarStream.DAY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.model.Model;
import labeljoin.core.model.RateInterval;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.evaluation.CalendarStream.Effect;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.trainer.TrainerDriver;

/** Plays a {@link CalendarStream} through the feed monitor, the learner and the gate, in memory. */
final class CalendarRun {
  /**
   * One day's results.
   *
   * @param ratio the approved payments' mean score over their true fraud rate, those outside a
   *     pilot included
   * @param ungatedRatio the same for the learner's own candidates
   * @param overallRatio the served ratio of all payments, declined ones included
   * @param ungatedOverallRatio the same for the learner's own candidates
   * @param interval the gate's estimate at the start of the day, over the approved payments' true
   *     rate
   * @param blockedCount the payments of {@link CalendarStream#isInBlockedSegment}
   * @param missedCount those of them that scored below the threshold
   * @param refusals the reasons of the rounds that published nothing
   */
  record Day(
      int index,
      double ratio,
      double ungatedRatio,
      double overallRatio,
      double ungatedOverallRatio,
      RateInterval interval,
      int blockedCount,
      int missedCount,
      List<String> refusals,
      List<String> warnings) {}

  /** Scores 0.6 from the vendor's threshold on, and 0.03 below it. */
  private static final Model VENDOR_MODEL =
      new DeclineRateRuns.FormulaModel(
          record ->
              record.getNumber(CalendarStream.SIGNAL_INDEX) >= CalendarStream.VENDOR_THRESHOLD
                  ? 5.4
                  : 1.5);

  private final CalendarStream stream;
  private final OfflineJoin join;
  private final TrainerDriver trainer;
  private final PredictionRecord record;
  private final List<byte[]> servedRecords = new ArrayList<>();
  private final PriorityQueue<PaymentStream.Delivery> matched = createQueue();
  private final PriorityQueue<PaymentStream.Delivery> unmatched = createQueue();
  private final Map<String, List<Long>> fraudTimesByMerchant = new HashMap<>();
  private Model model = Artifacts.load(Artifacts.createPrior(), List.of());
  private Model ungatedModel = model;
  private boolean isUngated;
  private RateInterval interval = new RateInterval(Double.NaN, 0, 1, 1);
  private long roundTime = CalendarStream.START_TIME;
  private int approvedCount;
  private int blockedCount;
  private int missedCount;
  private double probabilitySum;
  private double scoreSum;
  private double ungatedScoreSum;
  private double declinedProbabilitySum;
  private double declinedScoreSum;
  private double ungatedDeclinedScoreSum;

  private CalendarRun(CalendarStream stream) {
    this.stream = stream;
    join = new OfflineJoin(stream, stream.getConfig());
    trainer = new TrainerDriver(stream.getConfig());
    record = new PredictionRecord(stream.getConfig().initialSchema());
    unmatched.addAll(stream.listUnmatchedDeliveries());
  }

  static Set<Effect> parseEffects(String names) {
    return EnumSet.copyOf(Arrays.stream(names.split("[, ]", -1)).map(Effect::valueOf).toList());
  }

  /** Plays one round a day, and three from {@code firstDetailedDay} on. */
  static List<Day> playDays(
      Set<Effect> effects, long seed, int dayCount, int firstDetailedDay, boolean declares) {
    CalendarRun run = new CalendarRun(new CalendarStream(effects, seed, dayCount));
    run.trainer.setDeclarations(declares ? run.stream.getDeclarations() : Declarations.NONE);
    run.playRound(CalendarStream.START_TIME);
    List<Day> days = new ArrayList<>();
    for (int day = 0; day < dayCount; day++) {
      run.stream.findResolution(day).filter(_ -> declares).ifPresent(run.trainer::addResolution);
      days.add(run.playDay(day, day < firstDetailedDay ? 1 : 3));
    }
    return days;
  }

  private Day playDay(int index, int roundsPerDay) {
    RateInterval estimate = interval;
    approvedCount = 0;
    blockedCount = 0;
    missedCount = 0;
    probabilitySum = 0;
    scoreSum = 0;
    ungatedScoreSum = 0;
    declinedProbabilitySum = 0;
    declinedScoreSum = 0;
    ungatedDeclinedScoreSum = 0;
    List<String> refusals = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (int round = 1; round <= roundsPerDay; round++) {
      TrainerDriver.Result result =
          playRound(CalendarStream.toTime(index) + round * DAY / roundsPerDay);
      Optional.ofNullable(result.refusalReason()).ifPresent(refusals::add);
      warnings.addAll(result.verdict().warnings());
      warnings.addAll(result.learned().listWarnings());
    }
    double trueRate = probabilitySum / approvedCount;
    return new Day(
        index,
        scoreSum / probabilitySum,
        ungatedScoreSum / probabilitySum,
        (scoreSum + declinedScoreSum) / (probabilitySum + declinedProbabilitySum),
        (ungatedScoreSum + ungatedDeclinedScoreSum) / (probabilitySum + declinedProbabilitySum),
        new RateInterval(
            estimate.estimate() / trueRate,
            estimate.low() / trueRate,
            estimate.high() / trueRate,
            estimate.priorShare()),
        blockedCount,
        missedCount,
        refusals,
        warnings);
  }

  private TrainerDriver.Result playRound(long time) {
    IntStream.range(servedRecords.size(), stream.countPaymentsUntil(time))
        .forEach(this::scorePayment);
    // The true rate of a pilot's 60 payments a day is mostly sampling error.
    stream.listUnscoredPayments(roundTime, time).forEach(this::measurePayment);
    roundTime = time;
    JoinActivity activity = addLabelCounts(join.makeCut(time), time);
    CutSummary cut = join.getCut();
    long[] watermarks = new long[stream.getConfig().getFeedCount()];
    Arrays.setAll(watermarks, source -> stream.getWatermark(source, time));
    TrainerDriver.Result result =
        trainer.runRound(
            new CutSummary(cut.number(), time, cut.frontiers(), cut.completeness(), watermarks),
            stream.getSchema(time),
            activity,
            sampleShift -> join.collectChanges(sampleShift, servedRecords::get));
    interval = Objects.requireNonNullElse(result.verdict().interval(), interval);
    if (result.learned().candidate() != null) {
      ungatedModel = GatedRun.loadModel(result.learned().candidate());
    }
    isUngated =
        result.refusalReason() == null
            && Objects.equals(result.verdict().candidate(), result.learned().candidate());
    if (result.refusalReason() == null) {
      model = GatedRun.loadModel(Objects.requireNonNull(result.verdict().candidate()));
    }
    return result;
  }

  private void scorePayment(int sequence) {
    PaymentStream.Truth truth = measurePayment(sequence);
    servedRecords.add(record.encode());
    truth.deliveries().stream()
        .filter(delivery -> delivery.event().value() == LabelValue.FRAUD)
        .findFirst()
        .ifPresent(delivery -> getFraudTimes().add(delivery.deliveryTime()));
    truth
        .deliveries()
        .forEach(delivery -> (stream.isMatched(delivery) ? matched : unmatched).add(delivery));
    join.addPayment(sequence, truth.deliveries().stream().filter(stream::isMatched).toList());
  }

  /** Scores the payment in {@code record}, and adds it to the day's sums. */
  private PaymentStream.Truth measurePayment(int sequence) {
    stream.fillRecord(sequence, record);
    record.eventTime = stream.getEventTime(sequence);
    if (stream.hasEffect(Effect.COMPROMISED_MERCHANTS)) {
      record.setBits(
          CalendarStream.SIGNAL_INDEX,
          getFraudTimes().stream()
              .filter(time -> time <= record.eventTime && time > record.eventTime - 7 * DAY)
              .count());
    }
    boolean isPinned =
        stream.hasEffect(Effect.VENDOR_SCORE)
            && record.eventTime < CalendarStream.toTime(CalendarStream.UNPIN_DAY);
    Model servedModel = isPinned ? VENDOR_MODEL : model;
    servedModel.deriveFeatures(record);
    record.score = servedModel.score(record);
    if (stream.isInBlockedSegment(sequence)) {
      blockedCount++;
      missedCount += record.score < CalendarStream.POLICY_THRESHOLD ? 1 : 0;
    }
    record.decision = stream.decidePayment(sequence, record.score);
    PaymentStream.Truth truth = stream.getTruth(sequence, record.score);
    float ungatedScore = isUngated || isPinned ? record.score : ungatedModel.score(record);
    if (!stream.isDeclined(sequence, record.score)) {
      approvedCount++;
      probabilitySum += truth.probability();
      scoreSum += record.score;
      ungatedScoreSum += ungatedScore;
    } else {
      declinedProbabilitySum += truth.probability();
      declinedScoreSum += record.score;
      ungatedDeclinedScoreSum += ungatedScore;
    }
    return truth;
  }

  /** Returns the times of the fraud labels of the merchant of {@code record}. */
  private List<Long> getFraudTimes() {
    return fraudTimesByMerchant.computeIfAbsent(record.getMerchantId(), _ -> new ArrayList<>());
  }

  private JoinActivity addLabelCounts(JoinActivity activity, long time) {
    DailyCount.Sum dailyCounts = new DailyCount.Sum();
    activity.dailyCounts().forEach(count -> dailyCounts.addCount(count.key(), count.count()));
    Map<JoinActivity.LabelCount, JoinActivity.LabelCount> labelCounts =
        new TreeMap<>(
            Comparator.comparingInt(JoinActivity.LabelCount::feedIndex)
                .thenComparingLong(JoinActivity.LabelCount::bucketStartTime));
    for (LabelEvent event : removeDueEvents(matched, time)) {
      countEvent(labelCounts, event, event.value() == LabelValue.FRAUD ? 1 : 0);
    }
    for (LabelEvent event : removeDueEvents(unmatched, time)) {
      countEvent(labelCounts, event, 0);
      for (DailyCount.Kind kind : List.of(DailyCount.Kind.EVENT, DailyCount.Kind.UNMATCHED_EVENT)) {
        dailyCounts.addCount(
            new DailyCount.Key(kind, event.sourceIndex(), 0, DailyCount.toDay(event.labelTime())),
            1);
      }
    }
    return new JoinActivity(
        activity.predictionCount(),
        activity.exampleCounts(),
        activity.reportedFraudCounts(),
        List.copyOf(labelCounts.values()),
        dailyCounts.toList());
  }

  private static void countEvent(
      Map<JoinActivity.LabelCount, JoinActivity.LabelCount> counts,
      LabelEvent event,
      int fraudCount) {
    long startTime = event.labelTime() / JoinActivity.BUCKET_MILLIS * JoinActivity.BUCKET_MILLIS;
    var count = new JoinActivity.LabelCount(event.sourceIndex(), startTime, 1, fraudCount);
    counts.merge(
        count,
        count,
        (sum, _) ->
            new JoinActivity.LabelCount(
                sum.feedIndex(), startTime, sum.eventCount() + 1, sum.fraudCount() + fraudCount));
  }

  private static List<LabelEvent> removeDueEvents(
      PriorityQueue<PaymentStream.Delivery> queue, long time) {
    List<LabelEvent> events = new ArrayList<>();
    while (!queue.isEmpty() && queue.element().deliveryTime() <= time) {
      events.add(queue.remove().event());
    }
    return events;
  }

  private static PriorityQueue<PaymentStream.Delivery> createQueue() {
    return new PriorityQueue<>(Comparator.comparingLong(PaymentStream.Delivery::deliveryTime));
  }
}
