package labeljoin.learning.gate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.model.RateInterval;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;
import org.jspecify.annotations.Nullable;

/**
 * Turns the {@link Nowcast} of labels into a fraud rate, and collects the findings on each source.
 *
 * <p>Several sources may report one fraud, and labels are retracted or overridden. The frauds per
 * label are therefore measured too, except while a source is broken.
 */
final class RateEstimator {
  /**
   * The saved form.
   *
   * @param keptShares by source: of the fraud labels that are not retracted
   * @param firstBaselineDay the labels of earlier days are from before an accepted change
   */
  record State(
      Nowcast.State nowcast,
      TrafficMix.@Nullable State mix,
      Redundancy redundancy,
      double[] keptShares,
      int firstBaselineDay,
      int today) {
    static State createInitial(FaultSearch.@Nullable Fault suspect, int firstBaselineDay) {
      return new State(
          Nowcast.State.createInitial(suspect),
          null,
          new Redundancy(),
          new double[0],
          firstBaselineDay,
          0);
    }
  }

  /**
   * What the labels say after a round.
   *
   * @param support null if there are too few, and in the first week
   * @param measured the rows that {@code support} is about
   * @param interval of the approved payments' fraud rate; null if there are too few
   * @param coverage null unless every source with a finding omits some large merchant
   */
  record Result(
      List<SourceFinding> findings,
      LevelGuard.@Nullable Support support,
      List<RecordSample.Row> measured,
      @Nullable RateInterval interval,
      @Nullable FaultCoverage coverage) {}

  /** The standard error of the logarithm of the fraud that the delay prior adds. */
  private static final double PRIOR_SIGMA = 0.6;

  private static final double INTERVAL_Z_SCORE = 1.96;
  private static final double MAX_MATURE_PRIOR_SHARE = 0.05;

  /** A large merchant is new for this many days. */
  private static final int WARNED_DAY_COUNT = 14;

  /** Without a finding the learner, which reads more than counts, decides within this factor. */
  private static final double MIN_FREE_TOLERANCE = 1.07;

  /** Limits the tolerance of an estimate that rests on a few days. */
  private static final double MAX_TOLERANCE = 4;

  private final PipelineConfig config;
  private final LabelHistory history;
  private final Nowcast nowcast;
  private final TrafficMix mix;
  private final double[] keptShares;
  private final Redundancy redundancy;
  private final long[] roundLabelCounts;
  private long roundRedundantCount;
  private int firstBaselineDay;
  private int today;

  RateEstimator(PipelineConfig config, LabelHistory history, State state) {
    this.config = config;
    this.history = history;
    mix = new TrafficMix(state.mix());
    nowcast = new Nowcast(config, history, mix, state.nowcast());
    keptShares =
        IntStream.range(0, config.labelSources().size())
            .mapToDouble(
                source -> source < state.keptShares().length ? state.keptShares()[source] : 1)
            .toArray();
    redundancy = state.redundancy();
    roundLabelCounts = new long[keptShares.length];
    firstBaselineDay = state.firstBaselineDay();
    today = state.today();
  }

  State getState() {
    return new State(
        nowcast.getState(), mix.getState(), redundancy, keptShares, firstBaselineDay, today);
  }

  TrafficMix getMix() {
    return mix;
  }

  /** See {@link TrafficMix#linkModels}. A statement of a fault disputes the labels too. */
  void linkModels(@Nullable ReferenceModel passed, List<Resolution> resolutions) {
    mix.linkModels(
        today,
        passed,
        nowcast.hasSuspect() || !resolutions.stream().allMatch(Resolution::acceptsLabels));
  }

  void addActivity(JoinActivity activity) {
    roundRedundantCount -= activity.reportedFraudCounts()[config.windows().size() - 1];
    for (DailyCount count : activity.dailyCounts()) {
      history.addCount(count);
      long counted = history.isCounted(count.key()) ? count.count() : 0;
      if (count.key().kind() == DailyCount.Kind.FRAUD_ADDED) {
        roundLabelCounts[count.key().sourceIndex()] += counted;
        roundRedundantCount += counted;
      } else if (count.key().kind() == DailyCount.Kind.FRAUD_REMOVED) {
        roundRedundantCount -= counted;
      }
    }
  }

  /**
   * Ends the round.
   *
   * @param reference gives the end of the baseline, and its retractions
   * @param resolutions the operator's statements since the last round
   */
  Result finishRound(
      int[] completeDays,
      @Nullable ReferenceModel reference,
      List<RecordSample.Row> payments,
      Schema schema,
      Declarations declarations,
      List<Resolution> resolutions) {
    int previousDay = today;
    today = Arrays.stream(completeDays).max().orElseThrow();
    history.finishRound(today);
    int firstDay = nowcast.getFirstDay(today);
    if (resolutions.stream().anyMatch(Resolution::acceptsLabels)) {
      firstBaselineDay = today + 1;
    }
    firstBaselineDay = Math.min(firstBaselineDay, today + 1);
    mix.addLargeMerchants(payments.stream().map(RecordSample.Row::record).toList(), schema);
    mix.fitRisks(
        firstDay,
        keptShares.length,
        (source, id) -> declarations.coversMerchant(getName(source), id));
    Nowcast.Estimate estimate = nowcast.estimateLevel(completeDays, declarations, resolutions);
    List<SourceFinding> findings = listFindings(completeDays, reference, firstDay);
    if (findings.stream().noneMatch(SourceFinding::isBroken)
        || redundancy.countLabels() < Nowcast.MIN_FRAUD_COUNT) {
      double decay =
          StrictMath.exp(Math.min(0, (double) previousDay - today) / FeedChecks.BASELINE_DAY_COUNT);
      redundancy.addRound(roundLabelCounts, roundRedundantCount, decay);
      Arrays.setAll(
          keptShares,
          source ->
              history.estimateKeptShare(
                  source,
                  Math.max(firstDay + FeedChecks.BASELINE_DAY_COUNT, firstBaselineDay)
                      - FeedChecks.BASELINE_DAY_COUNT,
                  today));
    }
    roundRedundantCount = 0;
    Arrays.fill(roundLabelCounts, 0);

    List<RecordSample.Row> comparable = mix.selectComparableRows(payments, schema);
    List<RecordSample.Row> measured = selectEstablished(comparable, schema);
    if (estimate == null || measured.size() < LevelGuard.MIN_ROW_COUNT) {
      return new Result(findings, null, measured, null, null);
    }
    double[] fraudShares = redundancy.estimateShares(keptShares.length);
    Arrays.setAll(fraudShares, source -> Math.max(0, keptShares[source] - fraudShares[source]));
    Development development = nowcast.computeDevelopment(fraudShares);
    double[] rates = development.computeRates(mix.computeMeanExposures(measured, schema));
    // The level's error grows on the days on which the learner errs most, so half of it counts. It
    // also grows while a source is set aside, and must not loosen that hold.
    double logError =
        StrictMath.hypot(
            findings.isEmpty() ? estimate.logError() / 2 : 0,
            development.logError() + 1 / (2 + redundancy.countLabels()));
    double tolerance =
        Math.clamp(
            StrictMath.exp(logError), findings.isEmpty() ? MIN_FREE_TOLERANCE : 1, MAX_TOLERANCE);
    if (!(rates[0] > 0 && Double.isFinite(rates[1] * tolerance))) {
      return new Result(findings, null, measured, null, null);
    }
    double rate = estimate.level() * Math.sqrt(rates[0] * rates[1]);
    DoubleSummaryStatistics recent = mix.summarizeRecentExposures();
    return new Result(
        findings,
        today < history.findFirstSettledDay()
            ? null
            : new LevelGuard.Support(
                rate * recent.getMin(),
                rate * recent.getMax(),
                StrictMath.log(tolerance * Math.sqrt(rates[1] / rates[0])),
                mix.getModel(),
                nowcast.isConfirmed(today),
                development.priorShare()),
        measured,
        createInterval(
            estimate, development, development.computeRates(mix.computeLatestExposures())),
        FaultCoverage.create(
            findings.stream()
                .map(finding -> mix.listOmittedMerchants(finding.sourceIndex()))
                .toList(),
            comparable,
            schema,
            rows -> {
              double[] ownRates = development.computeRates(mix.computeMeanExposures(rows, schema));
              return estimate.level() * Math.sqrt(ownRates[0] * ownRates[1]);
            }));
  }

  private List<SourceFinding> listFindings(
      int[] completeDays, @Nullable ReferenceModel reference, int firstDay) {
    int endDay =
        Math.min(
            today - LevelGuard.REFERENCE_SPACING_DAY_COUNT,
            reference == null ? today : reference.day());
    int startDay = Math.clamp(firstBaselineDay, endDay - FeedChecks.BASELINE_DAY_COUNT, endDay);
    history.dropDays(Integer.MIN_VALUE, Math.min(startDay, firstDay));
    history.dropDays(endDay, firstDay);
    FeedChecks checks = new FeedChecks(config, history, completeDays, startDay, endDay);
    // A young cluster's retractions rise as its labels age.
    List<LabelHistory.RetractionCounts> retractions =
        reference == null || reference.priorShare() > MAX_MATURE_PRIOR_SHARE
            ? List.of()
            : reference.retractions();
    return IntStream.range(0, keptShares.length)
        .mapToObj(
            source ->
                checks
                    .checkSource(source, retractions, today)
                    .or(
                        () ->
                            nowcast.getFindings().stream()
                                .filter(finding -> finding.sourceIndex() == source)
                                .findFirst()))
        .flatMap(Optional::stream)
        .toList();
  }

  private static RateInterval createInterval(
      Nowcast.Estimate estimate, Development development, double[] rates) {
    double priorShare = development.priorShare();
    double logError =
        StrictMath.hypot(
            StrictMath.hypot(estimate.logError(), development.logError()),
            PRIOR_SIGMA * priorShare);
    double factor = StrictMath.exp(INTERVAL_Z_SCORE * logError);
    return new RateInterval(
        Math.min(1, estimate.level() * Math.sqrt(rates[0] * rates[1])),
        Math.min(1, estimate.lowLevel() * rates[0] / factor),
        Math.min(1, estimate.highLevel() * rates[1] * factor),
        priorShare);
  }

  /** Leaves out the new large merchants, whose slow sources have not reported yet. */
  private List<RecordSample.Row> selectEstablished(List<RecordSample.Row> rows, Schema schema) {
    List<String> newIds = mix.listMerchantsSince(today - history.getMaxDelay());
    PredictionRecord record = new PredictionRecord(schema);
    List<RecordSample.Row> established =
        rows.stream()
            .filter(
                row ->
                    !newIds.contains(TrafficMix.getMerchantId(record.decodeHeader(row.record()))))
            .toList();
    return 2 * established.size() < rows.size() ? rows : established;
  }

  /** Returns a warning for each new large merchant that no declared coverage names. */
  List<String> describeNewMerchants(Declarations declarations) {
    return listNewMerchants(declarations).stream()
        .map(
            id ->
                "new_merchant: the scores of merchant "
                    + id
                    + " rest on an assumption about the sources that will report its fraud, and can be several times off until `labeljoin sources coverage` declares them")
        .toList();
  }

  /**
   * Adds the assumption that no other source covers a new merchant whose only source so far reports
   * more than the usual fraud rate by itself. That is the cause nearest to the supported level.
   */
  Declarations assumeCoverage(Declarations declarations) {
    Declarations assumed = declarations;
    for (String id : listNewMerchants(declarations)) {
      int onlySource = mix.findSufficientSource(id);
      for (int source = 0; source < keptShares.length; source++) {
        if (onlySource != Outcome.NO_SOURCE
            && source != onlySource
            && !declarations.coverages().containsKey(getName(source))) {
          assumed = assumed.withOmission(getName(source), id);
        }
      }
    }
    return assumed;
  }

  private List<String> listNewMerchants(Declarations declarations) {
    return mix
        .listMerchantsSince(Math.max(today - WARNED_DAY_COUNT, history.findFirstSettledDay()))
        .stream()
        .filter(
            id ->
                declarations.coverages().values().stream()
                    .noneMatch(coverage -> coverage.only() || !coverage.coversMerchant(id)))
        .toList();
  }

  /** Returns the declarations that the labels point to, each as a code, a colon and details. */
  List<String> listSuggestions(Declarations declarations) {
    List<String> suggestions = new ArrayList<>();
    for (TrafficMix.Omission omission : mix.listOmissions()) {
      suggestions.add(
          String.format(
              Locale.ROOT,
              "coverage_undeclared: source %s has reported almost none of the %.0f frauds that were expected of merchant %s; if it does not cover that merchant, declare that with `labeljoin sources coverage %1$s --except`",
              getName(omission.sourceIndex()),
              omission.expectedCount(),
              omission.merchantId()));
    }
    for (int source = 0; source < keptShares.length; source++) {
      Triangle triangle = nowcast.getTriangles().get(source);
      if (!declarations.calendars().containsKey(getName(source))
          && triangle.openWeekdays.size() < 7) {
        String weekdays =
            triangle.openWeekdays.stream()
                .map(ReportCalendar::abbreviateWeekday)
                .collect(Collectors.joining(","));
        suggestions.add(
            String.format(
                Locale.ROOT,
                "calendar_undeclared: source %s reports mostly on %s; if that is its calendar, run `labeljoin sources calendar %1$s --weekdays %2$s`, with its --holidays",
                getName(source),
                weekdays));
      }
    }
    return suggestions;
  }

  private String getName(int source) {
    return config.labelSources().get(source).name();
  }
}
