package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RetiredFeatures;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how each source's fraud labels per payment change with the traffic alone: when risky
 * payments are declined, or a large merchant joins or leaves.
 *
 * <p>Payments are stratified by large merchant, and otherwise by a reference model's score. A
 * source's labels in each stratum are taken to be proportional to its approved payments. Before the
 * first model, the reference model is the prior, so only merchants are stratified.
 */
final class TrafficMix {
  /**
   * Assigns a record to a stratum.
   *
   * @param scoreBounds ascending; the strata of {@code merchantHashes} follow theirs
   */
  record Strata(byte[] artifact, double[] scoreBounds, List<Integer> merchantHashes) {
    int getCount() {
      return scoreBounds.length + 1 + merchantHashes.size();
    }
  }

  /**
   * The samples at one time.
   *
   * @param approvedCounts by stratum, out of {@code paymentCount}
   * @param fraudCounts by source and stratum
   * @param factors by source, at that time
   * @param retiredIndexes null in a reference that was saved with {@code retiredCount} alone
   */
  record Reference(
      Strata strata,
      int paymentCount,
      int[] approvedCounts,
      int[][] fraudCounts,
      double[] factors,
      long retiredCount,
      @Nullable List<Integer> retiredIndexes) {}

  /**
   * The saved form.
   *
   * @param factors by the first event day to which they apply, and by source
   */
  record State(@Nullable Reference reference, TreeMap<Integer, double[]> factors) {}

  /** Each score stratum has half the payments of the one below. */
  private static final int SCORE_BOUND_COUNT = 6;

  private static final double MIN_MERCHANT_SHARE = 0.02;
  private static final int MIN_ROW_COUNT = 500;
  private static final double MIN_Z_SCORE = 4;
  private static final int KEPT_DAY_COUNT = 200;

  /** The reference is replaced only after this many days with steady factors. */
  private static final int STEADY_DAY_COUNT = 3;

  private static final double MAX_STEADY_FACTOR = 1.25;

  /** The sample has practically no payment that is older. */
  private static final int SAMPLED_DAY_COUNT = 7;

  private static final int REFERENCE_SPACING_DAY_COUNT = 7;
  private static final byte[] PRIOR_ARTIFACT = Artifacts.createPrior();

  private final int sourceCount;
  private final TreeMap<Integer, double[]> factors;
  private @Nullable Reference reference;

  /** {@code state} is null for a new gate, and for that of release 0.3.0. */
  TrafficMix(PipelineConfig config, @Nullable State state) {
    sourceCount = config.labelSources().size();
    factors = state == null ? new TreeMap<>() : state.factors();
    reference = state == null ? null : state.reference();
  }

  State getState() {
    return new State(reference, factors);
  }

  /**
   * Returns the factor on a source's labels per payment. Only ratios between days have a meaning.
   */
  double getFactor(int sourceIndex, int eventDay) {
    Map.Entry<Integer, double[]> entry = factors.floorEntry(eventDay);
    entry = entry == null ? factors.firstEntry() : entry;
    return entry == null || sourceIndex >= entry.getValue().length
        ? 1
        : entry.getValue()[sourceIndex];
  }

  boolean hasChangedSince(int day) {
    return factors.tailMap(day).keySet().stream().anyMatch(later -> hasChanged(day, later, 1));
  }

  /** Sets the factors of the newest sampled payments' day. */
  void observeSamples(LevelGuard.Samples samples, Schema schema) {
    if (reference == null || samples.payments().size() < MIN_ROW_COUNT) {
      return;
    }
    List<Integer> retiredIndexes = RetiredFeatures.listIndexes(schema);
    if (reference.retiredIndexes() == null
        ? reference.retiredCount() != retiredIndexes.size()
        : !reference.retiredIndexes().equals(retiredIndexes)) {
      // Without the feature, the same payments are in other strata.
      replaceReference(reference.strata().artifact(), samples, schema);
      return;
    }
    List<RecordSample.Row> rows =
        samples.payments().stream()
            .sorted(Comparator.comparingLong(RecordSample.Row::eventTime))
            .skip(samples.payments().size() / 2)
            .toList();
    Predicate<RecordSample.Row> isNew = findNewMerchants(reference.strata(), rows, schema);
    int[] approvedCounts =
        countApproved(reference.strata(), rows.stream().filter(isNew.negate()).toList(), schema);
    double[] changedFactors = reference.factors().clone();
    boolean significant = rows.stream().anyMatch(isNew);
    for (int source = 0; source < changedFactors.length; source++) {
      CountComparison change = predictChange(reference, source, approvedCounts, rows.size());
      significant |= Math.abs(change.getZScore()) >= MIN_Z_SCORE;
      changedFactors[source] *=
          change.getRatio() * computeNewMerchantFactor(source, samples.frauds(), isNew);
    }
    int day = DailyCount.toDay(rows.get(rows.size() / 2).eventTime());
    // A completed day keeps its factors, since the later rows may have another mix.
    if (factors.containsKey(day) && day < DailyCount.toDay(rows.getLast().eventTime())) {
      day++;
    }
    factors.put(day, significant ? changedFactors : reference.factors());
    factors.headMap(day - KEPT_DAY_COUNT).clear();
  }

  /** Observes the samples as they are at the end of event day {@code day}. */
  void finishDay(int day, LevelGuard.Samples samples, Schema schema) {
    observeSamples(samples, schema);
    if (reference == null || (!hasReferenceModel() && day % REFERENCE_SPACING_DAY_COUNT == 0)) {
      offerReference(PRIOR_ARTIFACT, samples, schema);
    }
  }

  /** Returns whether a fitted model stratifies the reference. */
  boolean hasReferenceModel() {
    return reference != null && !Arrays.equals(reference.strata().artifact(), PRIOR_ARTIFACT);
  }

  /** Makes the samples and {@code artifact} the reference, unless the mix is changing. */
  void offerReference(byte[] artifact, LevelGuard.Samples samples, Schema schema) {
    int day = factors.isEmpty() ? 0 : factors.lastKey();
    // Declines may begin with the first model, and only its score strata show them.
    int steadyDayCount = hasReferenceModel() ? STEADY_DAY_COUNT : 1;
    if (samples.payments().size() >= MIN_ROW_COUNT
        && !hasChanged(day - steadyDayCount, day, MAX_STEADY_FACTOR)) {
      replaceReference(artifact, samples, schema);
    }
  }

  /** Returns the first event time by which the samples have every feature that the model reads. */
  private static long findFeatureStartTime(
      byte[] artifact, LevelGuard.Samples samples, Schema schema) {
    List<Input> inputs =
        new ArrayList<>(
            Artifacts.listInputs(artifact).stream()
                .filter(input -> input.kind() == Input.Kind.FEATURE)
                .toList());
    PredictionRecord record = new PredictionRecord(schema);
    long startTime = Long.MIN_VALUE;
    for (RecordSample.Row row :
        Stream.concat(samples.payments().stream(), samples.frauds().stream())
            .sorted(Comparator.comparingLong(RecordSample.Row::eventTime))
            .toList()) {
      record.decode(row.record());
      if (inputs.removeIf(input -> record.isPresent(input.index()))) {
        startTime = row.eventTime();
      }
    }
    return startTime;
  }

  private static long countRetiredFeatures(Schema schema) {
    return schema.features().stream().filter(Schema.Feature::retired).count();
  }

  private void replaceReference(byte[] artifact, LevelGuard.Samples samples, Schema schema) {
    int day = factors.isEmpty() ? 0 : factors.lastKey();
    // A slow source's frauds may predate a feature, and would be in other strata than the payments.
    long startTime = findFeatureStartTime(artifact, samples, schema);
    // The factors are those of the newer half, and the older half may predate a change of the mix.
    boolean changing = hasChanged(day - SAMPLED_DAY_COUNT, day, MAX_STEADY_FACTOR);
    int paymentCount = samples.payments().size();
    List<RecordSample.Row> rows =
        samples.payments().stream()
            .sorted(Comparator.comparingLong(RecordSample.Row::eventTime))
            .skip(changing ? Math.min(paymentCount / 2, paymentCount - MIN_ROW_COUNT) : 0)
            .filter(row -> row.eventTime() >= startTime)
            .toList();
    List<RecordSample.Row> frauds =
        samples.frauds().stream().filter(row -> row.eventTime() >= startTime).toList();
    if (rows.size() < MIN_ROW_COUNT) {
      return;
    }
    double[] scores = RecordSample.computeScores(rows, schema, Artifacts.load(artifact, List.of()));
    Arrays.sort(scores);
    double[] bounds = new double[SCORE_BOUND_COUNT];
    Arrays.setAll(bounds, index -> scores[scores.length - (scores.length >> (index + 1))]);
    Set<Integer> merchantHashes =
        new TreeSet<>(listLargeMerchants(rows, schema, MIN_MERCHANT_SHARE));
    if (changing && reference != null) {
      // The frauds of a merchant that has left must not count for the others' score strata.
      merchantHashes.addAll(reference.strata().merchantHashes());
    }
    Strata strata = new Strata(artifact, bounds, List.copyOf(merchantHashes));
    int[][] fraudCounts = new int[sourceCount][];
    Arrays.setAll(
        fraudCounts,
        source -> {
          List<RecordSample.Row> own =
              frauds.stream().filter(row -> row.sourceIndex() == source).toList();
          boolean pooled =
              own.size() < SourceBaseline.MIN_FRAUD_COUNT
                  && 2L * own.size()
                      < samples.frauds().stream()
                          .filter(row -> row.sourceIndex() == source)
                          .count();
          return countApproved(strata, pooled ? frauds : own, schema);
        });
    reference =
        new Reference(
            strata,
            rows.size(),
            countApproved(strata, rows, schema),
            fraudCounts,
            IntStream.range(0, sourceCount).mapToDouble(source -> getFactor(source, day)).toArray(),
            countRetiredFeatures(schema),
            RetiredFeatures.listIndexes(schema));
    if (factors.isEmpty()) {
      // The first entry also applies to earlier days, so it must precede the first observation.
      factors.put(DailyCount.toDay(rows.get(rows.size() / 2).eventTime()) - 1, reference.factors());
    }
  }

  private boolean hasChanged(int fromDay, int toDay, double minFactor) {
    return IntStream.range(0, sourceCount)
        .mapToDouble(source -> getFactor(source, toDay) / getFactor(source, fromDay))
        .anyMatch(ratio -> ratio > minFactor || ratio < 1 / minFactor);
  }

  /**
   * Compares the source's reference frauds, scaled to {@code approvedCounts}, with their number.
   */
  private static CountComparison predictChange(
      Reference reference, int sourceIndex, int[] approvedCounts, int paymentCount) {
    CountComparison total = CountComparison.EMPTY;
    for (int stratum = 0; stratum < approvedCounts.length; stratum++) {
      double earlierCount = reference.approvedCounts()[stratum];
      // A slow source still reports the frauds of a stratum that has no payments any more.
      if (earlierCount >= reference.paymentCount() >> (SCORE_BOUND_COUNT + 1)) {
        double count = approvedCounts[stratum];
        double fraudCount = reference.fraudCounts()[sourceIndex][stratum];
        double scale = fraudCount / earlierCount * reference.paymentCount() / paymentCount;
        total =
            total.add(
                new CountComparison(
                    scale * count,
                    fraudCount,
                    scale * scale * (1 + count + count * count / earlierCount)));
      }
    }
    return total;
  }

  /** Returns the source's frauds since new merchants began, over those at the other merchants. */
  private static double computeNewMerchantFactor(
      int sourceIndex, List<RecordSample.Row> frauds, Predicate<RecordSample.Row> isNew) {
    long startTime =
        frauds.stream()
            .filter(isNew)
            .mapToLong(RecordSample.Row::eventTime)
            .min()
            .orElse(Long.MAX_VALUE);
    List<RecordSample.Row> rows =
        frauds.stream()
            .filter(row -> row.sourceIndex() == sourceIndex && row.eventTime() >= startTime)
            .toList();
    return (rows.size() + 1.0) / (rows.stream().filter(isNew.negate()).count() + 1.0);
  }

  private static Predicate<RecordSample.Row> findNewMerchants(
      Strata strata, List<RecordSample.Row> rows, Schema schema) {
    List<Integer> hashes =
        new ArrayList<>(listLargeMerchants(rows, schema, 3 * MIN_MERCHANT_SHARE));
    hashes.removeAll(strata.merchantHashes());
    PredictionRecord record = new PredictionRecord(schema);
    return row -> hashes.contains((int) Input.hashMerchant(record.decodeHeader(row.record())));
  }

  private static List<Integer> listLargeMerchants(
      List<RecordSample.Row> rows, Schema schema, double minShare) {
    PredictionRecord record = new PredictionRecord(schema);
    Map<Integer, Integer> counts = new TreeMap<>();
    rows.forEach(
        row ->
            counts.merge(
                (int) Input.hashMerchant(record.decodeHeader(row.record())), 1, Integer::sum));
    counts.values().removeIf(count -> count < minShare * rows.size());
    return List.copyOf(counts.keySet());
  }

  private static int[] countApproved(Strata strata, List<RecordSample.Row> rows, Schema schema) {
    double[] scores =
        RecordSample.computeScores(rows, schema, Artifacts.load(strata.artifact(), List.of()));
    PredictionRecord record = new PredictionRecord(schema);
    int[] counts = new int[strata.getCount()];
    for (int index = 0; index < scores.length; index++) {
      double score = scores[index];
      RecordSample.Row row = rows.get(index);
      int merchantIndex =
          strata
              .merchantHashes()
              .indexOf((int) Input.hashMerchant(record.decodeHeader(row.record())));
      int stratum =
          merchantIndex >= 0
              ? strata.scoreBounds().length + 1 + merchantIndex
              : (int) Arrays.stream(strata.scoreBounds()).filter(bound -> score >= bound).count();
      counts[stratum] += row.declined() ? 0 : 1;
    }
    return counts;
  }
}
