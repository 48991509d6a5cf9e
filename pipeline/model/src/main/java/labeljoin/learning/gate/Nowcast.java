package labeljoin.learning.gate;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.gate.FaultSearch.Fault;
import labeljoin.learning.gate.Triangle.Cell;
import org.jspecify.annotations.Nullable;

/**
 * Estimates today's fraud labels per unit of exposure from the counts alone, and tells a change of
 * fraud from one of reporting.
 *
 * <p>A change of fraud scales every source's labels on the same payments. The {@link
 * ChangeResolver} weighs that against a fault in each source, and the <i>supported</i> level moves
 * only as far as every plausible hypothesis does. So where two causes give the same labels it
 * stays, and the finding asks the operator.
 */
final class Nowcast {
  /**
   * The saved form.
   *
   * @param levels by event day
   * @param supportedRatio the supported level over the last of {@code levels}
   */
  record State(
      List<DelayCurve.State> curves,
      TreeMap<Integer, Double> levels,
      double supportedRatio,
      ChangeResolver.State changes) {
    static State createInitial(@Nullable Fault suspect) {
      return new State(List.of(), new TreeMap<>(), 1, ChangeResolver.State.createInitial(suspect));
    }
  }

  /**
   * Today's supported level.
   *
   * @param lowLevel with {@code highLevel}: the range of the plausible hypotheses
   * @param logError the standard error of the level's logarithm
   */
  record Estimate(double level, double lowLevel, double highLevel, double logError) {}

  /** Fewer labels show nothing. */
  static final int MIN_FRAUD_COUNT = 30;

  /** The longest delay is observed on this many event days. */
  private static final int MATURE_DAY_COUNT = 63;

  private final PipelineConfig config;
  private final LabelHistory history;
  private final TrafficMix mix;
  private final List<DelayCurve> curves;
  private final List<SourceFinding> findings = new ArrayList<>();
  private NavigableMap<Integer, Double> levels;
  private double supportedRatio;
  private ChangeResolver.State changes;
  private List<Integer> expectedIndexes = List.of();
  private List<Triangle> triangles = List.of();

  Nowcast(PipelineConfig config, LabelHistory history, TrafficMix mix, State state) {
    this.mix = mix;
    this.config = config;
    this.history = history;
    curves =
        IntStream.range(0, config.labelSources().size())
            .mapToObj(
                index ->
                    new DelayCurve(
                        history.getMaxDelay(),
                        index < state.curves().size() ? state.curves().get(index) : null))
            .toList();
    levels = state.levels();
    supportedRatio = state.supportedRatio();
    changes = state.changes();
  }

  State getState() {
    return new State(
        curves.stream().map(DelayCurve::getState).toList(),
        new TreeMap<>(levels),
        supportedRatio,
        changes);
  }

  /** Returns the first event day that the estimate of {@code today} reads. */
  int getFirstDay(int today) {
    return today - history.getMaxDelay() - MATURE_DAY_COUNT;
  }

  /** Returns at most one finding for each source, as of the last estimate. */
  List<SourceFinding> getFindings() {
    return findings;
  }

  /** Returns whether a change of the labels has neither ended nor been settled. */
  boolean hasSuspect() {
    return changes.suspect() != null;
  }

  /** Returns whether the last estimate rests on more than one source's labels. */
  boolean isConfirmed(int today) {
    return triangles.stream().filter(Triangle::hasLabels).count() > 1
        || changes.hasRecentRealChange(today);
  }

  /** Returns the triangles of the last estimate, by source. */
  List<Triangle> getTriangles() {
    return triangles;
  }

  /**
   * Estimates the level from the complete days, and returns null if they have too few labels.
   *
   * @param completeDays by source: the first day that its watermarks have not wholly passed
   * @param resolutions the operator's statements since the last call
   */
  @Nullable Estimate estimateLevel(
      int[] completeDays, Declarations declarations, List<Resolution> resolutions) {
    int today = Arrays.stream(completeDays).max().orElseThrow();
    int firstDay = getFirstDay(today);
    findings.clear();
    triangles =
        IntStream.range(0, curves.size())
            .mapToObj(
                source ->
                    new Triangle(
                        history,
                        source,
                        history.findFirstPaymentDay(firstDay, today),
                        // Labels that have never had a watermark are the best evidence there is.
                        completeDays[source] <= history.findFirstPaymentDay(firstDay, today)
                            ? today
                            : completeDays[source],
                        declarations.calendars().get(getName(source)),
                        day -> history.getPaymentCount(day) * mix.computeMeanExposure(source, day)))
            .toList();
    if (triangles.stream()
            .flatMap(triangle -> triangle.cells.stream())
            .mapToDouble(cell -> cell.count)
            .sum()
        < MIN_FRAUD_COUNT) {
      return null;
    }
    if (levels.isEmpty()) {
      history.markLoaded(today);
    }
    curves.forEach(curve -> curve.dropPeriods(firstDay));
    changes =
        resolutions.isEmpty() ? changes : changes.withResolution(resolutions.getLast(), today);
    TriangleFit fit =
        new TriangleFit(
            triangles,
            curves,
            levels,
            firstDay,
            today,
            day -> mix.computeStepVariance(day) + changes.getStatedVariance(day));
    double supportedLevel =
        levels.isEmpty() ? Double.NaN : supportedRatio * levels.lastEntry().getValue();
    ChangeResolver resolver = new ChangeResolver(config, mix, fit, history, changes);
    FaultSearch search = resolver.resolveChanges(resolutions);
    changes = resolver.getState();
    Fault suspect = changes.suspect();
    double lowLevel = search.computeLevelQuantile(FaultSearch.MIN_PLAUSIBLE_PROBABILITY);
    double highLevel = search.computeLevelQuantile(1 - FaultSearch.MIN_PLAUSIBLE_PROBABILITY);
    if (suspect == null) {
      // However probable, a fault that is no suspect does not rule out that there is none.
      lowLevel = Math.min(lowLevel, search.getFaultlessLevel());
      highLevel = Math.max(highLevel, search.getFaultlessLevel());
    }
    boolean ambiguous =
        suspect != null
            && search.computeProbability(suspect) < ChangeResolver.MIN_CERTAIN_PROBABILITY;
    supportedLevel =
        suspect != null || Double.isNaN(supportedLevel)
            ? fit.getLevel(today)
            : Math.clamp(supportedLevel, lowLevel, highLevel);
    IntStream.range(0, curves.size())
        .forEach(source -> addFinding(source, fit, resolver, ambiguous));
    expectedIndexes = resolver.listExpectedSources();
    double provenLevel =
        ambiguous && expectedIndexes.size() == 1
            ? computeProvenLevel(expectedIndexes.getFirst(), today)
            : 0;
    supportedRatio = supportedLevel / fit.getLevel(today);
    levels = fit.normalizeLevels();
    double unit = fit.getLevel(today) / levels.lastEntry().getValue();
    return new Estimate(
        Math.max(supportedLevel, provenLevel) / unit,
        Math.min(supportedLevel, lowLevel) / unit,
        Math.max(supportedLevel, highLevel) / unit,
        search.getFaultlessLogError());
  }

  /** {@code fraudShares} are by source: the share of its labels that add a fraud. */
  Development computeDevelopment(double[] fraudShares) {
    return Development.compute(config, curves, expectedIndexes, fraudShares);
  }

  private void addFinding(int source, TriangleFit fit, ChangeResolver resolver, boolean ambiguous) {
    Fault suspect = changes.suspect();
    DelayCurve curve = curves.get(source);
    Onset onset = curve.getChange();
    SourceFinding.Kind kind =
        curve.isDeclaredFaulty() ? SourceFinding.Kind.DECLARED : SourceFinding.Kind.CHANGED;
    if (onset == null && suspect != null && suspect.sourceIndexes().contains(source)) {
      onset = suspect.onset();
      kind = ambiguous ? SourceFinding.Kind.AMBIGUOUS : kind;
    }
    if (onset == null) {
      return;
    }
    double ratio =
        Discrepancy.compareWithCurve(
                triangles.get(source).selectCells(onset::containsCell),
                curve,
                curve.getUsualRates(),
                fit::getDailyLevel)
            .getRatio();
    if (resolver.isAddition(source, onset)) {
      findings.add(
          new SourceFinding(
              source,
              kind,
              ratio,
              "source_added: source %s has no labels before %s, so the fraud rate follows the other sources until %s; import its earlier labels to end that"
                  .formatted(
                      getName(source),
                      LocalDate.ofEpochDay(onset.day()),
                      LocalDate.ofEpochDay(
                          onset.day() + history.getMaxDelay() + DelayCurve.RECENT_DAY_COUNT))));
      return;
    }
    String advice =
        switch (kind) {
          case AMBIGUOUS ->
              "its reporting or the fraud has changed, and `labeljoin models resume --real` or `--fault` says which";
          case DECLARED ->
              "it is declared faulty until its labels return, or until `labeljoin models resume --real --source "
                  + getName(source)
                  + "`";
          default ->
              "its reporting has changed, and `labeljoin models resume` accepts that for good";
        };
    findings.add(
        new SourceFinding(
            source,
            kind,
            ratio,
            String.format(
                Locale.ROOT,
                "feed_changed: source %s has joined %.2f times its usual fraud labels %s %s; %s",
                getName(source),
                ratio,
                onset.byReportDay() ? "since" : "on the payments since",
                LocalDate.ofEpochDay(onset.day()),
                advice)));
  }

  /**
   * Returns the highest level at which some week's payments since the suspect's onset, or those of
   * its first days, already have all the labels that they would ever get. No change of delays
   * explains that.
   */
  private double computeProvenLevel(int source, int today) {
    double totalRate = Arrays.stream(curves.get(source).getUsualRates()).sum();
    var cellsByDay =
        triangles.get(source).cells.stream().collect(Collectors.groupingBy(cell -> cell.eventDay));
    double level = 0;
    int onsetDay = Objects.requireNonNull(changes.suspect()).onset().day();
    for (int firstDay = onsetDay; firstDay <= Math.max(onsetDay, today - 7); firstDay++) {
      List<List<Cell>> days =
          IntStream.range(firstDay, firstDay + 7)
              .mapToObj(cellsByDay::get)
              .filter(Objects::nonNull)
              .toList();
      double count = days.stream().flatMap(List::stream).mapToDouble(cell -> cell.count).sum();
      double exposure = days.stream().mapToDouble(cells -> cells.getFirst().paymentExposure).sum();
      level = Math.max(level, (count - 2 * Math.sqrt(count)) / (1 + exposure * totalRate));
    }
    return level;
  }

  private String getName(int source) {
    return config.labelSources().get(source).name();
  }
}
