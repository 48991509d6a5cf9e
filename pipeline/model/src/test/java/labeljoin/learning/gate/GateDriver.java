package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.learner.RoundResult;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;

/**
 * Gives a gate one round a day, with drawn label counts and with candidates that a test chooses.
 */
final class GateDriver {
  /** Returns the factor on a source's usual labels of one event day and label day. */
  interface LabelFactor {
    double getFactor(int sourceIndex, int eventDay, int labelDay);
  }

  static final int ISSUER = 1;
  static final double FRAUD_RATE = 0.01;
  private static final long DAY = DailyCount.DAY_MILLIS;
  private static final int ROWS_PER_DAY = 600;
  private static final double[] SHARES = {0.15, 0.35, 0.5};
  private static final int[] MIN_DELAYS = {0, 1, 10};
  private static final int[] MAX_DELAYS = {1, 8, 58};
  static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
      features: [{name: in_segment, type: bool}, {name: attacked, type: bool}]
      label_sources: [{name: customer, partitions: 1}, {name: issuer, partitions: 1}, {name: chargeback, partitions: 1}]
      windows: [1d, 60d]
      retention: 180d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """);

  LabelFactor labelFactor = (_, _, _) -> 1;
  boolean issuerUnmatched;
  boolean segmentLabeled = true;
  double attackRate;
  long acceptedCut;

  /** The share of the issuer's fraud labels that it retracts five days later. */
  double retractedShare;

  /** The share of the payments for which the issuer sends a label other than fraud. */
  double otherLabelShare;

  /** One payment in this many is in the segment. */
  int segmentPeriod = 20;

  /** The fraud rate of a second segment, which has a twentieth of the payments. */
  double attackedRate;

  /** The candidates' factor on the second segment's odds. */
  double attackedFactor = 1;

  /** Whether further changes of {@code attackRate} are in the sampled labels alone. */
  boolean attackIsUncounted;

  /** The rate of false fraud labels outside the segment. */
  double falseRate;

  /** Whether the issuer's fraud labels of the segment are lost. */
  boolean issuerOmitsSegment;

  /** Further payments in the segment, all declined, as a multiple of the usual payments. */
  int declinedMultiple;

  /** Whether the issuer alone reports the segment. */
  boolean issuerOwnsSegment;

  /** The share of the issuer's sampled fraud labels that is lost. */
  double issuerLostShare;

  /** Whether the segment's payments have a merchant id of their own. */
  boolean segmentIsMerchant;

  /** From this day on, every approved payment is outside the segment. */
  int segmentEndDay = Integer.MAX_VALUE;

  /** Returns the day on which one label arrives, from the day on which it is due. */
  IntUnaryOperator drawArrivalDay;

  /** If false, a round has the changes of its last day alone. */
  boolean samplesEveryDay;

  /** If false, the gate reviews each round without a candidate. */
  boolean hasCandidate = true;

  int chargebackWatermarkDay = Integer.MAX_VALUE;
  int day;
  Schema schema = CONFIG.initialSchema();

  private final long paymentsPerDay;
  private final double[] shares;
  private final SplittableRandom random;
  private final Map<Integer, Long> issuerCountsByDay = new HashMap<>();
  private final Map<Integer, List<DailyCount.Key>> postponedLabelsByDay = new HashMap<>();
  private final PredictionRecord record = new PredictionRecord(CONFIG.initialSchema());
  private final List<Resolution> resolutions = new ArrayList<>();

  /** By event day and source: the factor by which the segments change the labels. */
  private final List<double[]> segmentFactors = new ArrayList<>();

  private Verdict lastVerdict;
  private PublicationGate gate = new PublicationGate(CONFIG, Times.NONE);
  private Model servedModel = Artifacts.load(Artifacts.createPrior(), List.of());

  GateDriver(long seed, long paymentsPerDay) {
    this(seed, paymentsPerDay, SHARES);
  }

  /** Creates a driver whose sources report these shares of the fraud. */
  GateDriver(long seed, long paymentsPerDay, double... shares) {
    this.shares = shares;
    random = new SplittableRandom(seed);
    this.paymentsPerDay = paymentsPerDay;
  }

  /** Returns the served score outside the segment, over the usual fraud rate. */
  double getServedLevel() {
    return computeScore(false, false) / FRAUD_RATE;
  }

  double getSegmentScore() {
    return computeScore(true, false);
  }

  /** Replaces the gate by one restored from its state, and returns that state. */
  byte[] restartGate() {
    byte[] state = gate.saveState();
    gate = PublicationGate.restore(CONFIG, state);
    return state;
  }

  /** Restarts the gate from the state that release 0.3.0 would have had. */
  void restartFromOldRelease() {
    PublicationGate.State state =
        PublicationGate.ENVELOPE.decode(gate.saveState(), PublicationGate.State.class);
    List<ReferenceModel> referenceModels = state.level().referenceModels();
    referenceModels.replaceAll(
        reference ->
            new ReferenceModel(
                reference.day(), reference.artifact(), reference.retractions(), 0, 0));
    PublicationGate.Hold hold =
        lastVerdict.acceptable()
            ? new PublicationGate.Hold(referenceModels.getFirst().day(), List.of(ISSUER))
            : null;
    gate =
        PublicationGate.restore(
            CONFIG,
            PublicationGate.ENVELOPE.encode(
                new PublicationGate.State(
                    state.history(),
                    new PublicationGate.Reference(referenceModels, hold, Integer.MIN_VALUE),
                    state.highScores(),
                    state.rows(),
                    state.fraudRows(),
                    state.acceptedCut(),
                    null,
                    null,
                    null,
                    null,
                    0)));
  }

  /** Restarts the gate as if the second feature had been added after its reference models. */
  void restartWithAddedFeature() {
    PublicationGate.State state =
        PublicationGate.ENVELOPE.decode(gate.saveState(), PublicationGate.State.class);
    state
        .level()
        .referenceModels()
        .replaceAll(
            reference ->
                new ReferenceModel(
                    reference.day(), reference.artifact(), reference.retractions(), 1, 0));
    gate = PublicationGate.restore(CONFIG, PublicationGate.ENVELOPE.encode(state));
  }

  void setDeclarations(Declarations declarations) {
    gate.setDeclarations(declarations);
  }

  /** Gives the next round the operator's statement. */
  void resolveChange(Resolution.Cause cause, String source, Integer sinceDay) {
    acceptedCut = day;
    resolutions.add(new Resolution(cause, source, sinceDay));
  }

  /** Plays one round per day. */
  List<Verdict> playDays(int dayCount, double level, double segmentFactor) {
    return IntStream.range(0, dayCount).mapToObj(_ -> playRound(1, level, segmentFactor)).toList();
  }

  /**
   * Plays {@code dayCount} days in one round, whose candidate scores {@code level} times the usual
   * rate.
   */
  Verdict playRound(int dayCount, double level, double segmentFactor) {
    DailyCount.Sum counts = new DailyCount.Sum();
    for (int endDay = day + dayCount; day < endDay; day++) {
      counts.addPredictions(day, paymentsPerDay * (1 + declinedMultiple));
      segmentFactors.add(
          attackIsUncounted
              ? segmentFactors.getLast()
              : IntStream.range(0, SHARES.length)
                  .mapToDouble(this::computeSegmentFactor)
                  .toArray());
      for (int source = 0; source < SHARES.length; source++) {
        drawLabels(source, day, counts);
      }
      for (DailyCount.Key label : postponedLabelsByDay.getOrDefault(day, List.of())) {
        counts.addCount(new DailyCount.Key(DailyCount.Kind.EVENT, label.sourceIndex(), 0, day), 1);
        counts.addCount(label, 1);
      }
      counts.addCount(
          new DailyCount.Key(DailyCount.Kind.EVENT, ISSUER, 0, day),
          Math.round(otherLabelShare * paymentsPerDay));
      retractLabels(day - 5, retractedShare, counts);
    }
    long time = day * DAY;
    long chargebackWatermark = Math.min(time, chargebackWatermarkDay * DAY);
    CutSummary cut =
        new CutSummary(
            day,
            time,
            CONFIG.windows().stream()
                .mapToLong(window -> chargebackWatermark - window.lengthMillis())
                .toArray(),
            new double[2],
            new long[] {time, time, chargebackWatermark});
    addCounts(counts);
    gate.addChanges(
        cut,
        IntStream.range(day - (samplesEveryDay ? dayCount : 1), day)
            .boxed()
            .flatMap(this::drawChanges)
            .toList(),
        schema,
        0);
    gate.addChanges(
        cut,
        IntStream.range(0, declinedMultiple * ROWS_PER_DAY)
            .mapToObj(row -> createDeclinedChange(time - DAY + row))
            .toList(),
        schema,
        0);
    Verdict verdict =
        gate.reviewRound(
            cut,
            schema,
            acceptedCut,
            List.copyOf(resolutions),
            hasCandidate ? createCandidate(level, segmentFactor) : null,
            hasCandidate);
    resolutions.clear();
    lastVerdict = verdict;
    if (verdict.candidate() != null) {
      servedModel = Artifacts.load(verdict.candidate().artifact(), List.of());
    }
    return verdict;
  }

  /** Adds a source's labels of all the days so far. */
  void addPastLabels(int source) {
    DailyCount.Sum counts = new DailyCount.Sum();
    IntStream.range(0, day).forEach(labelDay -> drawLabels(source, labelDay, counts));
    addCounts(counts);
  }

  /** Adds as many payments and labels again to all the days so far. */
  void duplicatePastTraffic() {
    DailyCount.Sum counts = new DailyCount.Sum();
    IntStream.range(0, day).forEach(eventDay -> counts.addPredictions(eventDay, paymentsPerDay));
    addCounts(counts);
    IntStream.range(0, SHARES.length).forEach(this::addPastLabels);
  }

  /** Erases this share of the payments of each day from {@code fromDay} on, a chunk a day. */
  void erasePayments(int fromDay, double share) {
    for (int eventDay = fromDay; eventDay < day; eventDay++) {
      long eventTime = eventDay * DAY;
      gate.subtractErasures(
          random
              .longs(Math.round(share * paymentsPerDay))
              .mapToObj(
                  idHash ->
                      TrainingChange.createErasure(
                          idHash, eventTime, new Outcome[2], new Outcome[2]))
              .toList());
    }
  }

  /** Retracts all of the issuer's fraud labels of the days in {@code [fromDay, toDay)}. */
  void retractPastLabels(int fromDay, int toDay) {
    DailyCount.Sum counts = new DailyCount.Sum();
    IntStream.range(fromDay, toDay).forEach(labelDay -> retractLabels(labelDay, 1, counts));
    addCounts(counts);
  }

  private void addCounts(DailyCount.Sum counts) {
    long fraudCount = 0;
    for (DailyCount count : counts.toList()) {
      fraudCount += count.key().kind() == DailyCount.Kind.FRAUD_ADDED ? count.count() : 0;
      fraudCount -= count.key().kind() == DailyCount.Kind.FRAUD_REMOVED ? count.count() : 0;
    }
    gate.addActivity(
        new JoinActivity(0, new long[2], new long[] {0, fraudCount}, List.of(), counts.toList()));
  }

  /** Returns the source's labels on today's payments over those without the segments' fraud. */
  private double computeSegmentFactor(int source) {
    double segmentShare = day < segmentEndDay ? 1.0 / segmentPeriod : 0;
    double segmentFactor = !segmentLabeled ? 0 : attackRate == 0 ? 1 : attackRate / FRAUD_RATE;
    if (issuerOwnsSegment) {
      segmentFactor *= source == ISSUER ? 1 / shares[ISSUER] : 0;
    }
    segmentFactor *= issuerOmitsSegment && source == ISSUER ? 0 : 1;
    return 1 + segmentShare * (segmentFactor - 1) + Math.max(0, attackedRate / FRAUD_RATE - 1) / 20;
  }

  private void retractLabels(int labelDay, double share, DailyCount.Sum counts) {
    counts.addCount(
        new DailyCount.Key(DailyCount.Kind.FRAUD_REMOVED, ISSUER, labelDay, labelDay),
        Math.round(share * issuerCountsByDay.getOrDefault(labelDay, 0L)));
  }

  private void drawLabels(int source, int labelDay, DailyCount.Sum counts) {
    for (int delay = MIN_DELAYS[source]; delay <= Math.min(labelDay, MAX_DELAYS[source]); delay++) {
      long count =
          drawPoisson(
              paymentsPerDay
                  * FRAUD_RATE
                  * shares[source]
                  / (MAX_DELAYS[source] - MIN_DELAYS[source] + 1)
                  * segmentFactors.get(labelDay - delay)[source]
                  * labelFactor.getFactor(source, labelDay - delay, labelDay));
      for (; drawArrivalDay != null && count > 0; count--) {
        int arrivalDay = drawArrivalDay.applyAsInt(labelDay);
        postponedLabelsByDay
            .computeIfAbsent(arrivalDay, _ -> new ArrayList<>())
            .add(
                new DailyCount.Key(
                    DailyCount.Kind.FRAUD_ADDED, source, labelDay - delay, arrivalDay));
      }
      counts.addCount(new DailyCount.Key(DailyCount.Kind.EVENT, source, 0, labelDay), count);
      issuerCountsByDay.merge(labelDay, source == ISSUER ? count : 0, Long::sum);
      counts.addCount(
          issuerUnmatched && source == ISSUER
              ? new DailyCount.Key(DailyCount.Kind.UNMATCHED_EVENT, source, 0, labelDay)
              : new DailyCount.Key(DailyCount.Kind.FRAUD_ADDED, source, labelDay - delay, labelDay),
          count);
    }
  }

  private long drawPoisson(double mean) {
    if (mean > 100) {
      return Math.round(mean + Math.sqrt(mean) * random.nextGaussian());
    }
    long count = 0;
    for (double sum = random.nextExponential(); sum < mean; sum += random.nextExponential()) {
      count++;
    }
    return count;
  }

  private Stream<TrainingChange> drawChanges(int eventDay) {
    return IntStream.range(0, ROWS_PER_DAY)
        .mapToObj(
            row ->
                drawChange(
                    eventDay * DAY + row,
                    eventDay < segmentEndDay && row % segmentPeriod == 0,
                    row % 20 == 1));
  }

  private TrainingChange drawChange(long eventTime, boolean inSegment, boolean attacked) {
    record.score = (float) computeScore(inSegment, attacked);
    record.eventTime = eventTime;
    boolean fraud =
        (segmentLabeled || !inSegment)
            && random.nextDouble()
                < (inSegment && attackRate > 0
                    ? attackRate
                    : Math.max(FRAUD_RATE, attacked ? attackedRate : 0));
    long idHash = random.nextLong();
    // The hash chooses the source, so that the other draws do not depend on the options.
    double uniform = (idHash >>> 11) * 0x1p-53;
    int source = uniform < shares[0] ? 0 : uniform < shares[0] + shares[ISSUER] ? ISSUER : 2;
    source = issuerOwnsSegment && inSegment ? ISSUER : source;
    fraud &= source != ISSUER || (idHash & 1023) >= 1024 * issuerLostShare;
    fraud &= !(issuerOmitsSegment && inSegment && source == ISSUER);
    if (!inSegment && uniform < falseRate) {
      fraud = true;
      source = 0;
    }
    return new TrainingChange(
        idHash,
        eventTime,
        1,
        record.encode(),
        null,
        new Outcome[2],
        new Outcome[] {fraud ? new Outcome(1, 1, source) : Outcome.UNLABELED, null});
  }

  private TrainingChange createDeclinedChange(long eventTime) {
    TrainingChange change = drawChange(eventTime, true, false);
    change.after()[0] = new Outcome(0, 0, 0);
    return change;
  }

  private double computeScore(boolean inSegment, boolean attacked) {
    if (segmentIsMerchant) {
      record.setMerchantId(inSegment ? "segment" : "other");
    }
    record.setBits(1, attacked ? 1 : 0);
    record.setBits(0, inSegment ? 1 : 0);
    return servedModel.score(record);
  }

  private RoundResult.Candidate createCandidate(double level, double segmentFactor) {
    Forest forest =
        new Forest(
            Math.log(level * FRAUD_RATE / (1 - FRAUD_RATE)),
            List.of(new Input(Input.Kind.FEATURE, 0, null), new Input(Input.Kind.FEATURE, 1, null)),
            new int[] {0, 3},
            new int[] {0, Forest.LEAF, Forest.LEAF, 1, Forest.LEAF, Forest.LEAF},
            new long[] {1, 0, 0, 1, 0, 0},
            new long[] {1, 0, 0, 1, 0, 0},
            new int[] {1, 0, 0, 4, 0, 0},
            new float[] {
              0, (float) Math.log(segmentFactor), 0, 0, (float) Math.log(attackedFactor), 0
            });
    return new RoundResult.Candidate(Artifacts.encode(forest, List.of()), List.of());
  }
}
