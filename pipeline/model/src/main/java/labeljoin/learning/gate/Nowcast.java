package labeljoin.learning.gate;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.gate.FaultSearch.Fault;
import labeljoin.learning.gate.Triangle.Cell;
import org.jspecify.annotations.Nullable;

/**
 * Estimates today's fraud labels per unit of exposure from the counts alone, and tells a change of
 * fraud from one of reporting.
 *
 * <p>A change of fraud scales every source's labels on the same payments. Each round weighs that
 * against a fault in each source, and the <i>supported</i> level moves only as far as every
 * plausible hypothesis does. So where two causes give the same labels it stays, and the finding
 * asks the operator.
 *
 * <pre>
 * none -- plausible and significant --> suspect -- certain for a week --> changed, see DelayCurve
 *                                          '-- the other sources confirm it, or it is declared real --> none
 * </pre>
 */
final class Nowcast {
  /**
   * The saved form.
   *
   * @param levels by event day
   * @param supportedRatio the supported level over the last of {@code levels}
   * @param suspectDay since when the sources of {@code suspect} have been suspect
   * @param resolvedDay the day of {@code resolution}, which covers the changes up to then
   * @param realDay no fault begins on this day or earlier
   */
  record State(
      List<DelayCurve.State> curves,
      TreeMap<Integer, Double> levels,
      double supportedRatio,
      @Nullable Fault suspect,
      int suspectDay,
      @Nullable Resolution resolution,
      int resolvedDay,
      int realDay) {
    static State createInitial(@Nullable Fault suspect) {
      return new State(
          List.of(), new TreeMap<>(), 1, suspect, 0, null, Integer.MIN_VALUE, Integer.MIN_VALUE);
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

  private static final int MAX_ONSET_AGE = 21;
  private static final double MIN_CERTAIN_PROBABILITY = 0.99;

  private final PipelineConfig config;
  private final LabelHistory history;
  private final TrafficMix mix;
  private final List<DelayCurve> curves;
  private final List<SourceFinding> findings = new ArrayList<>();
  private NavigableMap<Integer, Double> levels;
  private double supportedRatio;
  private @Nullable Fault suspect;
  private @Nullable Resolution resolution;
  private int suspectDay;
  private int resolvedDay;
  private int realDay;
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
    suspect = state.suspect();
    suspectDay = state.suspectDay();
    resolution = state.resolution();
    resolvedDay = state.resolvedDay();
    realDay = state.realDay();
  }

  State getState() {
    return new State(
        curves.stream().map(DelayCurve::getState).toList(),
        new TreeMap<>(levels),
        supportedRatio,
        suspect,
        suspectDay,
        resolution,
        resolvedDay,
        realDay);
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
    return suspect != null;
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
    curves.forEach(curve -> curve.dropPeriods(firstDay));
    TriangleFit fit =
        new TriangleFit(triangles, curves, levels, firstDay, today, mix::computeStepVariance);
    double supportedLevel =
        levels.isEmpty() ? Double.NaN : supportedRatio * levels.lastEntry().getValue();
    resolutions.forEach(statement -> applyResolution(statement, fit, today));
    IntStream.range(0, curves.size()).forEach(source -> acceptAdditionIfMature(source, today));
    fit.fitWithout(suspect);
    IntStream.range(0, curves.size()).forEach(source -> closeChangeIfUndone(source, fit, today));
    FaultSearch search = searchFaults(fit, today);
    if (suspect != null && settleSuspect(suspect, search, today)) {
      suspect = null;
      fit.fitWithout(null);
      search = searchFaults(fit, today);
    }
    double lowLevel = search.computeLevelQuantile(FaultSearch.MIN_PLAUSIBLE_PROBABILITY);
    double highLevel = search.computeLevelQuantile(1 - FaultSearch.MIN_PLAUSIBLE_PROBABILITY);
    supportedLevel =
        suspect != null || Double.isNaN(supportedLevel)
            ? fit.getLevel(today)
            : Math.clamp(supportedLevel, lowLevel, highLevel);
    boolean ambiguous =
        suspect != null && search.computeProbability(suspect) < MIN_CERTAIN_PROBABILITY;
    IntStream.range(0, curves.size()).forEach(source -> addFinding(source, fit, ambiguous));
    List<Integer> expectedIndexes = listExpectedSources();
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
    return Development.compute(config, curves, listExpectedSources(), fraudShares);
  }

  private List<Integer> listExpectedSources() {
    return IntStream.range(0, curves.size())
        .filter(
            source ->
                triangles.get(source).awaitsFirstReport
                    || hasLabels(source)
                    || curves.get(source).getChange() != null)
        .boxed()
        .toList();
  }

  private void applyResolution(Resolution newResolution, TriangleFit fit, int today) {
    resolution = newResolution;
    resolvedDay = today;
    List<Integer> sourceIndexes =
        IntStream.range(0, curves.size())
            .filter(source -> newResolution.concernsSource(getName(source)))
            .boxed()
            .toList();
    Integer sinceDay = newResolution.sinceDay();
    if (sinceDay != null) {
      fit.fitWithout(new Fault(sourceIndexes, new Onset(true, sinceDay)));
      sourceIndexes.stream()
          .filter(this::hasLabels)
          .forEach(source -> curves.get(source).openFault(sinceDay));
      suspect = null;
    }
    sourceIndexes.stream()
        .map(curves::get)
        .filter(curve -> curve.getChange() != null)
        .forEach(curve -> resolveChange(curve, newResolution));
  }

  private static void resolveChange(DelayCurve curve, Resolution resolution) {
    if (resolution.cause() == Resolution.Cause.FAULT) {
      curve.declareFault();
    } else if (resolution.source() != null || !curve.isDeclaredFaulty()) {
      curve.acceptChange();
    }
  }

  /** Sets {@code suspect}, and leaves the fit without its cells. */
  private FaultSearch searchFaults(TriangleFit fit, int today) {
    int firstOnsetDay =
        Math.min(today - MAX_ONSET_AGE, suspect == null ? today : suspect.onset().day());
    firstOnsetDay = Math.max(firstOnsetDay, Math.max(realDay + 1, getFirstDay(today)));
    FaultSearch search = new FaultSearch(triangles, fit, firstOnsetDay, today);
    Fault fault = search.findPlausibleFault();
    Fault previous = suspect;
    if (fault != null && previous != null && hasEnded(previous, fault, fit)) {
      for (int source : previous.sourceIndexes()) {
        curves.get(source).excludeCells(previous.onset(), fault.onset());
      }
      suspect = null;
      fit.fitWithout(null);
      return searchFaults(fit, today);
    }
    if (fault != null && !fault.equals(previous)) {
      fit.fitWithout(fault);
    }
    suspect =
        fault != null
                && isSignificant(fault.sourceIndexes(), fault.onset()::containsCell, fit)
                && !fault.sourceIndexes().stream()
                    .allMatch(source -> ignoresExposureStep(source, fault.onset(), fit, today))
            ? fault
            : null;
    if (suspect != null
        && (previous == null || !previous.sourceIndexes().equals(suspect.sourceIndexes()))) {
      suspectDay = today;
    }
    if (suspect == null && (fault != null || previous != null)) {
      fit.fitWithout(null);
    }
    return Objects.equals(suspect, previous)
        ? search
        : new FaultSearch(triangles, fit, firstOnsetDay, today);
  }

  /**
   * Returns whether {@code later} is only the return of the labels that {@code earlier} changed.
   */
  private boolean hasEnded(Fault earlier, Fault later, TriangleFit fit) {
    return later.sourceIndexes().equals(earlier.sourceIndexes())
        && earlier.sourceIndexes().stream()
            .allMatch(source -> curves.get(source).getChange() == null)
        && later.onset().day() > earlier.onset().day()
        && !isSignificant(later.sourceIndexes(), later.onset()::containsCell, fit)
        && isSignificant(
            earlier.sourceIndexes(),
            cell -> earlier.onset().containsCell(cell) && !later.onset().containsCell(cell),
            fit);
  }

  /** Returns whether {@code fault} has become a change of its sources' curves, or one of fraud. */
  private boolean settleSuspect(Fault fault, FaultSearch search, int today) {
    boolean certain = search.computeProbability(fault) >= MIN_CERTAIN_PROBABILITY;
    Resolution applicable =
        resolution != null
                && fault.onset().day() <= resolvedDay
                && fault.sourceIndexes().stream()
                    .map(this::getName)
                    .anyMatch(resolution::concernsSource)
            ? resolution
            : null;
    int age = today - fault.onset().day();
    if (applicable != null
        && applicable.cause() == Resolution.Cause.UNSTATED
        && listExpectedSources().size() == 1
        && age <= 2 * curves.get(fault.sourceIndexes().getFirst()).findMedianDelay()) {
      // Slower labels still look like fewer ones, and neither a source nor the operator says which.
      return false;
    }
    if (applicable != null
        && !fault.onset().byReportDay()
        && (applicable.cause() == Resolution.Cause.REAL
            || (applicable.cause() == Resolution.Cause.UNSTATED && !certain))) {
      realDay = resolvedDay;
      return true;
    }
    // The next files of a weekly source may still make up for one that was short.
    long reportDayCount =
        fault.sourceIndexes().stream()
            .flatMap(source -> selectCells(source, fault.onset()::containsCell).stream())
            .map(cell -> cell.reportDay)
            .distinct()
            .count();
    boolean lasting =
        certain && today - suspectDay >= DelayCurve.RECENT_DAY_COUNT - 1 && reportDayCount > 2;
    // After the longest delay no label can decide it, and the days before it are about to go.
    if (applicable == null && !lasting && age < Math.max(MAX_ONSET_AGE, history.getMaxDelay())) {
      return false;
    }
    for (int source : fault.sourceIndexes()) {
      curves.get(source).openChange(fault.onset());
      if (applicable != null) {
        resolveChange(curves.get(source), applicable);
      }
    }
    return true;
  }

  /** Returns whether the change at {@code onset} is only the start of a source that was added. */
  private boolean isAddition(int source, Onset onset) {
    return config.labelSources().get(source).startTime() != Times.NONE
        && !curves.get(source).isDeclaredFaulty()
        && selectCells(source, cell -> !onset.containsCell(cell)).stream()
                .mapToDouble(cell -> cell.count)
                .sum()
            < MIN_FRAUD_COUNT;
  }

  /**
   * The operator has declared this change by adding the source. Whether the source reports further
   * fraud, or the same fraud sooner, shows only once its payments have all of their labels.
   */
  private void acceptAdditionIfMature(int source, int today) {
    Onset onset = curves.get(source).getChange();
    if (onset != null
        && today - onset.day() >= history.getMaxDelay() + DelayCurve.RECENT_DAY_COUNT
        && isAddition(source, onset)) {
      curves.get(source).acceptChange();
    }
  }

  /**
   * Closes a change if the labels from some later onset on, or from its own, are the usual ones.
   */
  private void closeChangeIfUndone(int source, TriangleFit fit, int today) {
    DelayCurve curve = curves.get(source);
    Onset change = curve.getChange();
    if (change == null) {
      return;
    }
    List<Cell> cells = selectCells(source, change::containsCell);
    List<Integer> others =
        listExpectedSources().stream()
            .filter(other -> curves.get(other).getChange() == null)
            .toList();
    Onset end = null;
    double highestLogRatio = Discrepancy.MIN_LOG_RATIO;
    for (int day = Math.max(change.day() + 1, today - MAX_ONSET_AGE); day < today; day++) {
      // Without an unchanged source, the fit takes returning labels for a change of the level.
      int lastDay = others.isEmpty() ? day - 1 : today;
      IntToDoubleFunction getLevel = eventDay -> fit.getDailyLevel(Math.min(eventDay, lastDay));
      for (Onset onset : List.of(new Onset(true, day), new Onset(false, day))) {
        List<Cell> later = cells.stream().filter(onset::containsCell).toList();
        Discrepancy usual = compareCells(later, curve, curve.getUsualRates(), getLevel);
        double logRatio =
            compareCells(later, curve, curve.getRates(), getLevel).computeLogRatio()
                - usual.computeLogRatio();
        if (logRatio > highestLogRatio && !usual.isMaterial() && isLevelShown(others, later)) {
          highestLogRatio = logRatio;
          end = onset;
        }
      }
    }
    Discrepancy whole = compareCells(cells, curve, curve.getUsualRates(), fit::getDailyLevel);
    end =
        !whole.isMaterial()
                && whole.getExpectedCount() >= MIN_FRAUD_COUNT
                && !curve.isDeclaredFaulty()
            ? change
            : end;
    if (end != null) {
      curve.closeChange(end);
      fit.fitWithout(suspect);
    }
  }

  /** A source whose labels return looks like a broken one during a surge, until another reports. */
  private boolean isLevelShown(List<Integer> others, List<Cell> cells) {
    int[] days =
        cells.stream()
            .filter(cell -> cell.count > 0)
            .mapToInt(cell -> cell.eventDay)
            .sorted()
            .toArray();
    int firstDay = days.length == 0 ? 0 : days[days.length / 2];
    return others.isEmpty()
        || others.stream()
                .flatMap(other -> selectCells(other, cell -> cell.eventDay >= firstDay).stream())
                .mapToDouble(cell -> cell.count)
                .sum()
            >= MIN_FRAUD_COUNT;
  }

  private void addFinding(int source, TriangleFit fit, boolean ambiguous) {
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
        compareCells(
                selectCells(source, onset::containsCell),
                curve,
                curve.getUsualRates(),
                fit::getDailyLevel)
            .getRatio();
    if (isAddition(source, onset)) {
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
    int onsetDay = Objects.requireNonNull(suspect).onset().day();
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

  private boolean isSignificant(
      List<Integer> sourceIndexes, Predicate<Cell> isIncluded, TriangleFit fit) {
    return sourceIndexes.stream()
        .anyMatch(
            source ->
                Discrepancy.compute(
                        selectCells(source, isIncluded),
                        curves.get(source).getRates(),
                        fit::getDailyLevel,
                        cell -> cell.weight)
                    .isSignificant());
  }

  /**
   * Returns whether only the exposure has changed since the onset, and not the source's labels per
   * payment, as when a segment is declined that it never reported.
   */
  private boolean ignoresExposureStep(int source, Onset onset, TriangleFit fit, int today) {
    int day = onset.day() - DelayCurve.RECENT_DAY_COUNT;
    IntToDoubleFunction getStep =
        eventDay ->
            mix.computeMeanExposure(source, eventDay) / mix.computeMeanExposure(source, day);
    return Math.abs(StrictMath.log(getStep.applyAsDouble(today)))
            > StrictMath.log(Discrepancy.MIN_FACTOR)
        && !Discrepancy.compute(
                selectCells(source, onset::containsCell),
                curves.get(source).getRates(),
                eventDay -> fit.getLevel(day) / getStep.applyAsDouble(eventDay),
                cell -> cell.weight)
            .isSignificant();
  }

  private static Discrepancy compareCells(
      List<Cell> cells, DelayCurve curve, double[] rates, IntToDoubleFunction getLevel) {
    double[] usualRates = curve.getUsualRates();
    return Discrepancy.compute(
        cells,
        rates,
        getLevel,
        cell -> usualRates[cell.getLastDelay()] > 0 ? 1 / curve.getDispersion() : 0);
  }

  private List<Cell> selectCells(int source, Predicate<Cell> condition) {
    return triangles.get(source).cells.stream().filter(condition).toList();
  }

  private boolean hasLabels(int source) {
    return triangles.get(source).cells.stream().anyMatch(cell -> cell.count > 0);
  }

  private String getName(int source) {
    return config.labelSources().get(source).name();
  }
}
