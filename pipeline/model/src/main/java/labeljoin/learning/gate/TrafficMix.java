package labeljoin.learning.gate;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.OutcomeMasks;
import org.jspecify.annotations.Nullable;

/**
 * How each source's fraud labels per payment change with the traffic alone: when risky payments are
 * declined, or a large merchant joins or leaves.
 *
 * <p>Each large merchant is a stratum, and the other merchants are one. An approved payment's
 * <i>exposure</i> is its score by a published model. Each day the next model is chain-linked to it,
 * as in a price index, on payments that neither was trained on. Only the index's steps are kept,
 * since a model's mean score also drifts as it ages and as features do. A source's <i>risk</i> in a
 * stratum compares it with the small merchants on the same event days, so that neither the level
 * nor the source's delays enter it.
 *
 * <p>The join's counts include the fraud labels of stopped payments, which say nothing about the
 * approved ones. So the stopped payments are a further stratum, whose risks explain those labels.
 */
final class TrafficMix {
  /** One stratum's sums on one event day. The fields are the saved state. */
  static final class Day {
    private double paymentCount;
    private double approvedCount;
    private double exposure;

    /** By the first source that reported them. */
    private final TreeMap<Integer, Double> fraudCounts = new TreeMap<>();

    private void moveFraud(int oldSource, int newSource) {
      fraudCounts.merge(oldSource, -1.0, Double::sum);
      fraudCounts.merge(newSource, 1.0, Double::sum);
      fraudCounts.remove(Outcome.NO_SOURCE);
    }
  }

  /** The fields are the saved state. */
  static final class Stratum {
    private double exposurePerScore = 1;
    private final TreeMap<Integer, Day> days = new TreeMap<>();

    /** The exposure per payment since the last step; 0 before the first link. */
    private double usualExposure;

    private Link link = new Link();

    /** The day of the merchant's first payment, which may precede {@code days}; null if unknown. */
    private @Nullable Integer firstDay;
  }

  /** Sums over the payments since the last link. The fields are the saved state. */
  static final class Link {
    private double paymentCount;
    private double scoreSum;
    private double squaredScoreSum;
    private double nextScoreSum;
  }

  /**
   * The saved form; {@code strata} are by merchant id, and {@code linkDay} is that of the last
   * link.
   */
  record State(
      ReferenceModel current,
      ReferenceModel next,
      int linkDay,
      TreeMap<String, Stratum> strata,
      @Nullable Stratum stopped) {}

  /** A merchant whose fraud a source does not seem to report. */
  record Omission(int sourceIndex, String merchantId, double expectedCount) {}

  /** No merchant has this id. */
  private static final String OTHERS = "";

  private static final double MIN_MERCHANT_SHARE = 0.03;
  private static final int MAX_STRATUM_COUNT = 64;
  private static final int ITERATION_COUNT = 10;

  /** A smaller move of the index is drift, and so is one within four standard errors. */
  private static final double MIN_LOG_STEP = 0.1;

  /** A link on this many payments removes half of the index's drift. */
  private static final double DRIFT_PAYMENT_COUNT = 20_000;

  /** A source omits a merchant if it reports under this share of the frauds that are expected. */
  private static final double MAX_OMITTED_SHARE = 0.1;

  private final TreeMap<String, Stratum> strata;

  /**
   * Has exposures and frauds, in the unit of the small merchants; {@code strata} count its
   * payments.
   */
  private final Stratum stopped;

  private ReferenceModel current;
  private ReferenceModel next;
  private int linkDay;

  /** By stratum and source, as of {@link #fitRisks}. */
  private final Map<String, double[]> risks = new TreeMap<>();

  private double[] stoppedRisks = {};
  private final List<Omission> omissions = new ArrayList<>();

  /** {@code state} is null for a new gate, and for one of release 0.3. */
  TrafficMix(@Nullable State state) {
    current = state == null ? ReferenceModel.PRIOR : state.current();
    next = state == null ? ReferenceModel.PRIOR : state.next();
    linkDay = state == null ? 0 : state.linkDay();
    strata = state == null ? new TreeMap<>(Map.of(OTHERS, new Stratum())) : state.strata();
    stopped = state == null || state.stopped() == null ? new Stratum() : state.stopped();
  }

  State getState() {
    return new State(current, next, linkDay, strata, stopped);
  }

  /** Returns the model whose scores are the exposures. */
  ReferenceModel getModel() {
    return current;
  }

  /** Gives each large merchant of {@code records} a stratum for its further payments. */
  void addLargeMerchants(List<byte[]> records, Schema schema) {
    PredictionRecord record = new PredictionRecord(schema);
    Map<String, Integer> counts = new HashMap<>();
    records.forEach(
        bytes -> counts.merge(getMerchantId(record.decodeHeader(bytes)), 1, Integer::sum));
    counts
        .values()
        .removeIf(
            count ->
                count < Math.max(Nowcast.MIN_FRAUD_COUNT, MIN_MERCHANT_SHARE * records.size()));
    for (String merchantId : new TreeMap<>(counts).keySet()) {
      if (strata.size() < MAX_STRATUM_COUNT
          && strata.putIfAbsent(merchantId, new Stratum()) == null) {
        getStratum(merchantId).exposurePerScore = getStratum(OTHERS).exposurePerScore;
      }
    }
  }

  /** See {@link PublicationGate#dateLargeMerchants}. */
  void dateMerchants(ToLongFunction<String> findFirstPaymentTime) {
    strata
        .tailMap(OTHERS, false)
        .forEach(
            (id, stratum) -> {
              if (stratum.firstDay == null) {
                stratum.firstDay = DailyCount.toDay(findFirstPaymentTime.applyAsLong(id));
              }
            });
  }

  /** Adds a chunk of a round's changes, which were read with {@code sampleShift}. */
  void addChanges(List<TrainingChange> chunk, Schema schema, int sampleShift) {
    addLargeMerchants(
        chunk.stream()
            .filter(change -> RecordSample.isEligible(change, sampleShift))
            .map(TrainingChange::record)
            .toList(),
        schema);
    PredictionRecord record = new PredictionRecord(schema);
    Model model = current.loadModel();
    Model nextModel = next.loadModel();
    for (TrainingChange change : chunk) {
      boolean sampled = Long.numberOfTrailingZeros(change.idHash()) >= sampleShift;
      boolean isNew = RecordSample.isEligible(change, sampleShift);
      int approvalChange =
          sampled ? countApproved(change.after()) - countApproved(change.before()) : 0;
      addStoppedChange(change, sampled ? 1 << sampleShift : 0, record, model);
      int oldSource = RecordSample.findFirstSource(change.before(), 1);
      int newSource = RecordSample.findFirstSource(change.after(), 1);
      if (!isNew && approvalChange == 0 && oldSource == newSource) {
        continue;
      }
      int eventDay = DailyCount.toDay(change.eventTime());
      Stratum stratum = getStratum(getMerchantId(record.decode(change.record())));
      // An earlier payment may have been counted before its merchant had a stratum.
      if (!isNew && !stratum.days.containsKey(eventDay)) {
        stratum = getStratum(OTHERS);
      }
      Day day = stratum.days.computeIfAbsent(eventDay, _ -> new Day());
      day.paymentCount += isNew ? 1 << sampleShift : 0;
      stratum.link.paymentCount += isNew ? 1 << sampleShift : 0;
      if (approvalChange != 0) {
        double weight = approvalChange << sampleShift;
        double score = model.score(record);
        day.approvedCount += weight;
        day.exposure = Math.max(0, day.exposure + stratum.exposurePerScore * weight * score);
        if (isNew) {
          stratum.link.scoreSum += weight * score;
          stratum.link.squaredScoreSum += weight * weight * score * score;
          stratum.link.nextScoreSum += weight * nextModel.score(record);
        }
      }
      day.moveFraud(oldSource, newSource);
    }
  }

  /** {@code weight} is the number of payments that the change stands for, whatever its labels. */
  private void addStoppedChange(
      TrainingChange change, int weight, PredictionRecord record, Model model) {
    int stopChange =
        (OutcomeMasks.isStopped(change.after()) ? 1 : 0)
            - (OutcomeMasks.isStopped(change.before()) ? 1 : 0);
    int oldSource = RecordSample.findFirstSource(change.before(), 0);
    int newSource = RecordSample.findFirstSource(change.after(), 0);
    if (stopChange != 0 || oldSource != newSource) {
      Day day = stopped.days.computeIfAbsent(DailyCount.toDay(change.eventTime()), _ -> new Day());
      double exposure =
          getStratum(OTHERS).exposurePerScore * model.score(record.decode(change.record()));
      day.exposure = Math.max(0, day.exposure + stopChange * weight * exposure);
      day.moveFraud(oldSource, newSource);
    }
  }

  /**
   * Returns the rows on which a candidate can be compared with the last model: the approved ones,
   * which have labels. But a model without a feature that decided declines must spread their risk
   * over all payments.
   */
  List<RecordSample.Row> selectComparableRows(List<RecordSample.Row> rows, Schema schema) {
    boolean includesDeclined = current.readsRetiredFeature(schema);
    return rows.stream().filter(row -> includesDeclined || !row.declined()).toList();
  }

  /**
   * Links the next model once a day, or at once to the prior, and makes {@code passed} the one
   * after it.
   *
   * @param isDisputed whether the newest labels are. A link to a model that has learned them would
   *     keep their change in the level after its end
   */
  void linkModels(int today, @Nullable ReferenceModel passed, boolean isDisputed) {
    if (isDisputed) {
      next = current;
      strata.values().forEach(stratum -> stratum.link.nextScoreSum = stratum.link.scoreSum);
    }
    Link others = getStratum(OTHERS).link;
    if ((today == linkDay && current.featureCount() > 0)
        || strata.values().stream().mapToDouble(stratum -> stratum.link.paymentCount).sum()
            < LevelGuard.MIN_ROW_COUNT) {
      return;
    }
    for (Stratum stratum : strata.values()) {
      Link link = stratum.link.nextScoreSum > 0 ? stratum.link : others;
      if (link == stratum.link && link.scoreSum > 0) {
        double exposure = stratum.exposurePerScore * link.scoreSum / link.paymentCount;
        double drift = StrictMath.log(exposure / stratum.usualExposure);
        if (Math.abs(drift)
            > StrictMath.hypot(MIN_LOG_STEP, 4 * Math.sqrt(link.squaredScoreSum) / link.scoreSum)) {
          stratum.usualExposure = exposure;
        } else {
          stratum.exposurePerScore /=
              StrictMath.exp(drift * link.paymentCount / (link.paymentCount + DRIFT_PAYMENT_COUNT));
        }
      }
      stratum.exposurePerScore *=
          (link.scoreSum + Double.MIN_NORMAL) / (link.nextScoreSum + Double.MIN_NORMAL);
      stratum.link = new Link();
    }
    current = next;
    next = isDisputed || passed == null ? current : passed;
    linkDay = today;
  }

  /**
   * Forgets the days before {@code firstDay}, and fits the risks.
   *
   * @param isCovered takes a source index and a merchant id
   */
  void fitRisks(int firstDay, int sourceCount, BiPredicate<Integer, String> isCovered) {
    strata.values().forEach(stratum -> stratum.days.headMap(firstDay).clear());
    strata
        .entrySet()
        .removeIf(entry -> !entry.getKey().equals(OTHERS) && entry.getValue().days.isEmpty());
    risks.clear();
    strata
        .keySet()
        .forEach(
            id -> risks.put(id, IntStream.range(0, sourceCount).mapToDouble(_ -> 1).toArray()));
    Map<Integer, double[][]> totalsByDay = new HashMap<>();
    for (int iteration = 0; iteration < (strata.size() > 1 ? ITERATION_COUNT : 1); iteration++) {
      totalsByDay.clear();
      strata.forEach(
          (id, stratum) ->
              stratum.days.forEach(
                  (eventDay, day) -> {
                    double[][] totals =
                        totalsByDay.computeIfAbsent(eventDay, _ -> new double[2][sourceCount]);
                    day.fraudCounts.forEach((source, count) -> totals[0][source] += count);
                    Arrays.setAll(
                        totals[1],
                        source -> totals[1][source] + getRisks(id)[source] * day.exposure);
                  }));
      omissions.clear();
      strata
          .tailMap(OTHERS, false)
          .keySet()
          .forEach(id -> fitMerchant(id, totalsByDay, source -> isCovered.test(source, id)));
    }
    stopped.days.headMap(firstDay).clear();
    stoppedRisks = new double[sourceCount];
    if (stopped.days.values().stream().anyMatch(day -> !day.fraudCounts.isEmpty())) {
      fitStratum(stopped, stoppedRisks, totalsByDay, _ -> true);
    }
  }

  /** Returns the merchants that a source seems to omit, although it is not declared to. */
  List<Omission> listOmissions() {
    return omissions;
  }

  /** Returns the large merchants of which the source reports almost no fraud. */
  List<String> listOmittedMerchants(int sourceIndex) {
    return strata.tailMap(OTHERS, false).keySet().stream()
        .filter(
            id ->
                getRisks(id)[sourceIndex]
                    < MAX_OMITTED_SHARE * Arrays.stream(getRisks(id)).max().orElseThrow())
        .toList();
  }

  /** Returns the exposure per payment of {@code eventDay}, or of the nearest day with payments. */
  double computeMeanExposure(int sourceIndex, int eventDay) {
    int nearestDay =
        strata.values().stream()
            .flatMap(
                stratum ->
                    Stream.of(stratum.days.floorKey(eventDay), stratum.days.ceilingKey(eventDay)))
            .filter(Objects::nonNull)
            .min(Comparator.comparingInt(day -> Math.abs(day - eventDay)))
            .orElse(eventDay);
    double exposure =
        stoppedRisks[sourceIndex] * stopped.days.getOrDefault(nearestDay, new Day()).exposure;
    double paymentCount = 0;
    for (Map.Entry<String, Stratum> entry : strata.entrySet()) {
      Day day = entry.getValue().days.getOrDefault(nearestDay, new Day());
      exposure += getRisks(entry.getKey())[sourceIndex] * day.exposure;
      paymentCount += day.paymentCount;
    }
    return paymentCount == 0 ? 0 : exposure / paymentCount;
  }

  /**
   * Returns the variance of the error in the step of the log exposure to {@code eventDay}. Scores
   * also move when a feature drifts, so the labels may follow any part of that step.
   */
  double computeStepVariance(int eventDay) {
    Day day = getStratum(OTHERS).days.getOrDefault(eventDay, new Day());
    Day previous = getStratum(OTHERS).days.getOrDefault(eventDay - 1, day);
    double step =
        StrictMath.log(day.exposure / day.paymentCount * previous.paymentCount / previous.exposure);
    return Double.isFinite(step) ? step * step / 4 : 0;
  }

  /**
   * Returns the small merchants' exposure per payment on the last week's days, over that of the
   * newest day. Days that differ little count as 1. A change may be one of risk or of a feature's
   * meaning, and until labels have shown which, the level may belong to any of those days.
   */
  DoubleSummaryStatistics summarizeRecentExposures() {
    double[] means =
        getStratum(OTHERS).days.descendingMap().values().stream()
            .limit(DelayCurve.RECENT_DAY_COUNT)
            .filter(day -> day.paymentCount >= LevelGuard.MIN_ROW_COUNT && day.exposure > 0)
            .mapToDouble(day -> day.exposure / day.paymentCount)
            .toArray();
    return DoubleStream.concat(
            DoubleStream.of(1),
            Arrays.stream(means)
                .map(mean -> mean / means[0])
                .filter(ratio -> Math.max(ratio, 1 / ratio) > Discrepancy.MIN_FACTOR))
        .summaryStatistics();
  }

  /** Returns the mean exposure of {@code rows}, by source. */
  double[] computeMeanExposures(List<RecordSample.Row> rows, Schema schema) {
    PredictionRecord record = new PredictionRecord(schema);
    Model model = current.loadModel();
    double[] means = new double[getRisks(OTHERS).length];
    for (RecordSample.Row row : rows) {
      String id = getMerchantId(record.decode(row.record()));
      double exposure = getStratum(id).exposurePerScore * model.score(record) / rows.size();
      Arrays.setAll(means, source -> means[source] + exposure * getRisks(id)[source]);
    }
    return means;
  }

  /** Returns the mean exposure of the last two days' approved payments, by source. */
  double[] computeLatestExposures() {
    int lastDay = streamDays().max().orElse(0);
    double[] sums = new double[getRisks(OTHERS).length];
    double count = 0;
    for (String id : strata.keySet()) {
      for (Day day : getStratum(id).days.tailMap(lastDay - 1).values()) {
        Arrays.setAll(sums, source -> sums[source] + day.exposure * getRisks(id)[source]);
        count += day.approvedCount;
      }
    }
    double divisor = Math.max(1, count);
    return Arrays.stream(sums).map(sum -> sum / divisor).toArray();
  }

  /** Returns the large merchants that joined on {@code firstDay} or later, after the first week. */
  List<String> listMerchantsSince(int firstDay) {
    int fromDay = Math.max(firstDay, streamDays().min().orElse(0) + DelayCurve.RECENT_DAY_COUNT);
    return strata.tailMap(OTHERS, false).keySet().stream()
        .filter(id -> getStratum(id).days.headMap(fromDay).isEmpty())
        .filter(id -> Objects.requireNonNullElse(getStratum(id).firstDay, fromDay) >= fromDay)
        .toList();
  }

  /**
   * Returns the only source that has reported the merchant, if its reports alone will exceed the
   * small merchants' fraud rate; otherwise {@link Outcome#NO_SOURCE}.
   */
  int findSufficientSource(String merchantId) {
    TreeMap<Integer, Day> days = getStratum(merchantId).days;
    Day own = addDays(days.values());
    if (own.fraudCounts.size() != 1) {
      return Outcome.NO_SOURCE;
    }
    int source = own.fraudCounts.firstKey();
    Day others = addDays(getStratum(OTHERS).days.tailMap(days.firstKey()).values());
    Map<Integer, Double> usualCounts = addDays(getStratum(OTHERS).days.values()).fraudCounts;
    double share =
        usualCounts.getOrDefault(source, 0.0)
            / usualCounts.values().stream().mapToDouble(count -> count).sum();
    return share * own.fraudCounts.firstEntry().getValue() / own.approvedCount
            > others.fraudCounts.getOrDefault(source, 0.0) / others.approvedCount
        ? source
        : Outcome.NO_SOURCE;
  }

  private static Day addDays(Collection<Day> days) {
    Day sum = new Day();
    for (Day day : days) {
      sum.approvedCount += day.approvedCount;
      day.fraudCounts.forEach((source, count) -> sum.fraudCounts.merge(source, count, Double::sum));
    }
    sum.fraudCounts.values().removeIf(count -> count <= 0);
    return sum;
  }

  private IntStream streamDays() {
    return strata.values().stream()
        .flatMap(stratum -> stratum.days.keySet().stream())
        .mapToInt(day -> day);
  }

  static String getMerchantId(PredictionRecord record) {
    return new String(record.merchantId, 0, record.merchantIdLength, StandardCharsets.UTF_8);
  }

  private void fitMerchant(
      String id, Map<Integer, double[][]> totalsByDay, IntPredicate isCovered) {
    fitStratum(getStratum(id), getRisks(id), totalsByDay, isCovered)
        .forEach((source, expectedCount) -> omissions.add(new Omission(source, id, expectedCount)));
  }

  /**
   * Makes one step of iterative proportional fitting. A source whose labels are not due yet takes
   * the lowest risk of the others, since a slow source that omits a merchant is the common case.
   *
   * @param own the stratum's risks by source, which it sets
   * @return by the index of each source that seems to omit the stratum, the frauds that it lacks
   */
  private static Map<Integer, Double> fitStratum(
      Stratum stratum, double[] own, Map<Integer, double[][]> totalsByDay, IntPredicate isCovered) {
    double[] counts = new double[own.length];
    double[] expectedCounts = new double[own.length];
    stratum.days.forEach(
        (eventDay, day) -> {
          double[][] totals = totalsByDay.getOrDefault(eventDay, new double[2][own.length]);
          for (int source = 0; source < own.length; source++) {
            if (isCovered.test(source) && totals[1][source] > 0) {
              counts[source] += Math.max(0, day.fraudCounts.getOrDefault(source, 0.0));
              expectedCounts[source] +=
                  day.exposure * Math.max(0, totals[0][source]) / totals[1][source];
            }
          }
        });
    double pooledRisk =
        (Arrays.stream(counts).sum() + 1) / (Arrays.stream(expectedCounts).sum() + 1);
    double priorRisk =
        IntStream.range(0, own.length)
            .mapToDouble(source -> (counts[source] + 1) / (expectedCounts[source] + 1 / pooledRisk))
            .min()
            .orElseThrow();
    Map<Integer, Double> omittedCounts = new TreeMap<>();
    for (int source = 0; source < own.length; source++) {
      own[source] =
          isCovered.test(source) ? (counts[source] + priorRisk) / (expectedCounts[source] + 1) : 0;
      double expectedCount = pooledRisk * expectedCounts[source];
      if (counts[source] + 1 < MAX_OMITTED_SHARE * expectedCount) {
        omittedCounts.put(source, expectedCount);
      }
    }
    return omittedCounts;
  }

  private Stratum getStratum(String merchantId) {
    return Objects.requireNonNull(strata.get(strata.containsKey(merchantId) ? merchantId : OTHERS));
  }

  private double[] getRisks(String merchantId) {
    return Objects.requireNonNull(risks.get(risks.containsKey(merchantId) ? merchantId : OTHERS));
  }

  /** Returns 1 if the prediction has an example, and the newest one is not declined. */
  private static int countApproved(@Nullable Outcome[] outcomes) {
    int count = 0;
    for (Outcome outcome : outcomes) {
      count = outcome == null ? count : outcome.weight() == 0 ? 0 : 1;
    }
    return count;
  }
}
