package labeljoin.learning.gate;

import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.learning.declaration.Resolution;
import labeljoin.learning.gate.FaultSearch.Fault;
import labeljoin.learning.gate.Triangle.Cell;
import org.jspecify.annotations.Nullable;

/**
 * One round's decisions on whether each change of the labels is one of fraud or of reporting.
 *
 * <pre>
 * none -- plausible and significant --> suspect -- certain for a week --> changed, see DelayCurve
 *                                          '-- the other sources confirm it, or it is declared real --> none
 * </pre>
 */
final class ChangeResolver {
  /**
   * The saved form.
   *
   * @param suspectDay since when the sources of {@code suspect} have been suspect
   * @param resolvedDay the day of {@code resolution}, which covers the changes of earlier days
   * @param realDay no fault begins on this day or earlier
   */
  record State(
      @Nullable Fault suspect,
      int suspectDay,
      @Nullable Resolution resolution,
      int resolvedDay,
      int realDay) {
    static State createInitial(@Nullable Fault suspect) {
      return new State(suspect, 0, null, Integer.MIN_VALUE, Integer.MIN_VALUE);
    }

    State withResolution(Resolution newResolution, int today) {
      return new State(suspect, suspectDay, newResolution, today, realDay);
    }

    boolean hasRecentRealChange(int today) {
      return resolution != null
          && resolution.cause() == Resolution.Cause.REAL
          && today <= resolvedDay + MAX_ONSET_AGE;
    }

    /**
     * Returns the variance that the statement of a real change adds to the log level's step to
     * {@code eventDay}. It puts a jump into the week before it, which labels may show much later.
     */
    double getStatedVariance(int eventDay) {
      return resolution != null
              && resolution.cause() == Resolution.Cause.REAL
              && eventDay < resolvedDay
              && eventDay >= resolvedDay - DelayCurve.RECENT_DAY_COUNT
          ? LevelFilter.LARGE_JUMP_SIGMA
              * LevelFilter.LARGE_JUMP_SIGMA
              / DelayCurve.RECENT_DAY_COUNT
          : 0;
    }
  }

  static final double MIN_CERTAIN_PROBABILITY = 0.99;
  private static final int MAX_ONSET_AGE = 21;

  private final PipelineConfig config;
  private final TrafficMix mix;
  private final TriangleFit fit;
  private final List<Triangle> triangles;
  private final List<DelayCurve> curves;
  private final int maxDelay;
  private final int firstSettledDay;
  private final int today;
  private @Nullable Fault suspect;
  private final @Nullable Resolution resolution;
  private int suspectDay;
  private final int resolvedDay;
  private int realDay;

  ChangeResolver(
      PipelineConfig config, TrafficMix mix, TriangleFit fit, LabelHistory history, State state) {
    this.config = config;
    this.mix = mix;
    this.fit = fit;
    maxDelay = history.getMaxDelay();
    firstSettledDay = history.findFirstSettledDay();
    triangles = fit.getTriangles();
    curves = fit.getCurves();
    today = fit.getToday();
    suspect = state.suspect();
    suspectDay = state.suspectDay();
    resolution = state.resolution();
    resolvedDay = state.resolvedDay();
    realDay = state.realDay();
  }

  State getState() {
    return new State(suspect, suspectDay, resolution, resolvedDay, realDay);
  }

  /**
   * Updates the suspect and the curves' changes, and leaves the fit without the suspect's cells.
   *
   * @param resolutions the operator's statements since the last round
   * @return the hypotheses that remain
   */
  FaultSearch resolveChanges(List<Resolution> resolutions) {
    resolutions.forEach(this::applyResolution);
    IntStream.range(0, curves.size()).forEach(this::acceptAdditionIfMature);
    fit.fitWithout(suspect);
    IntStream.range(0, curves.size()).forEach(this::closeChangeIfUndone);
    FaultSearch search = searchFaults();
    if (suspect == null || !settleSuspect(suspect, search)) {
      return search;
    }
    suspect = null;
    fit.fitWithout(null);
    return searchFaults();
  }

  /** Returns the sources that have labels, or whose labels are still to come. */
  List<Integer> listExpectedSources() {
    return IntStream.range(0, curves.size())
        .filter(
            source ->
                triangles.get(source).awaitsFirstReport
                    || triangles.get(source).hasLabels()
                    || curves.get(source).getChange() != null)
        .boxed()
        .toList();
  }

  private void applyResolution(Resolution newResolution) {
    List<Integer> sourceIndexes =
        IntStream.range(0, curves.size())
            .filter(source -> newResolution.concernsSource(getName(source)))
            .boxed()
            .toList();
    Integer sinceDay = newResolution.sinceDay();
    if (sinceDay != null) {
      fit.fitWithout(new Fault(sourceIndexes, new Onset(true, sinceDay)));
      sourceIndexes.stream()
          .filter(source -> triangles.get(source).hasLabels())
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
  private FaultSearch searchFaults() {
    int firstOnsetDay =
        Math.min(today - MAX_ONSET_AGE, suspect == null ? today : suspect.onset().day());
    firstOnsetDay = Math.max(firstOnsetDay, Math.max(realDay + 1, fit.getFirstDay()));
    // A source's usual labels are those of a week or more.
    firstOnsetDay = Math.max(firstOnsetDay, firstSettledDay);
    FaultSearch search = new FaultSearch(triangles, fit, firstOnsetDay, today);
    Fault fault = search.findPlausibleFault();
    Fault previous = suspect;
    if (fault != null && previous != null && hasEnded(previous, fault)) {
      for (int source : previous.sourceIndexes()) {
        curves.get(source).excludeCells(previous.onset(), fault.onset());
      }
      suspect = null;
      fit.fitWithout(null);
      return searchFaults();
    }
    if (fault != null && !fault.equals(previous)) {
      fit.fitWithout(fault);
    }
    suspect =
        fault != null
                && isSignificant(fault.sourceIndexes(), fault.onset()::containsCell)
                && !fault.sourceIndexes().stream()
                    .allMatch(source -> ignoresExposureStep(source, fault.onset()))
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
   * Returns whether {@code later} is only the return of the labels that {@code earlier} changed. If
   * {@code earlier} is by report day, {@code later} may also be their surplus, as after a backlog.
   */
  private boolean hasEnded(Fault earlier, Fault later) {
    return later.sourceIndexes().equals(earlier.sourceIndexes())
        && earlier.sourceIndexes().stream()
            .allMatch(source -> curves.get(source).getChange() == null)
        && later.onset().day() > earlier.onset().day()
        && (earlier.onset().byReportDay()
            || !isSignificant(later.sourceIndexes(), later.onset()::containsCell))
        && isSignificant(
            earlier.sourceIndexes(),
            cell -> earlier.onset().containsCell(cell) && !later.onset().containsCell(cell));
  }

  /** Returns whether {@code fault} has become a change of its sources' curves, or one of fraud. */
  private boolean settleSuspect(Fault fault, FaultSearch search) {
    boolean certain = search.computeProbability(fault) >= MIN_CERTAIN_PROBABILITY;
    Resolution applicable =
        resolution != null
                && fault.onset().day() < resolvedDay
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
      realDay = resolvedDay - 1;
      return true;
    }
    // The next files of a weekly source may still make up for one that was short.
    long reportDayCount =
        fault.sourceIndexes().stream()
            .flatMap(
                source -> triangles.get(source).selectCells(fault.onset()::containsCell).stream())
            .map(cell -> cell.reportDay)
            .distinct()
            .count();
    boolean lasting =
        certain && today - suspectDay >= DelayCurve.RECENT_DAY_COUNT - 1 && reportDayCount > 2;
    if (applicable != null
        && applicable.cause() == Resolution.Cause.REAL
        && applicable.source() == null
        && certain
        && !lasting
        && age < MAX_ONSET_AGE) {
      // No change of fraud explains it, so the statement may be about another change. Accepting a
      // backlog would make its days the source's only usual ones.
      return false;
    }
    // After the longest delay no label can decide it, and the days before it are about to go.
    if (applicable == null && !lasting && age < Math.max(MAX_ONSET_AGE, maxDelay)) {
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
  boolean isAddition(int source, Onset onset) {
    return config.labelSources().get(source).startTime() != Times.NONE
        && !curves.get(source).isDeclaredFaulty()
        && triangles.get(source).selectCells(cell -> !onset.containsCell(cell)).stream()
                .mapToDouble(cell -> cell.count)
                .sum()
            < Nowcast.MIN_FRAUD_COUNT;
  }

  /**
   * The operator has declared this change by adding the source. Whether the source reports further
   * fraud, or the same fraud sooner, shows only once its payments have all of their labels.
   */
  private void acceptAdditionIfMature(int source) {
    Onset onset = curves.get(source).getChange();
    if (onset != null
        && today - onset.day() >= maxDelay + DelayCurve.RECENT_DAY_COUNT
        && isAddition(source, onset)) {
      curves.get(source).acceptChange();
    }
  }

  /**
   * Closes a change if the labels from some later onset on, or from its own, are the usual ones.
   */
  private void closeChangeIfUndone(int source) {
    DelayCurve curve = curves.get(source);
    Onset change = curve.getChange();
    if (change == null) {
      return;
    }
    List<Cell> cells = triangles.get(source).selectCells(change::containsCell);
    boolean hasUnchangedSource =
        listExpectedSources().stream().anyMatch(other -> curves.get(other).getChange() == null);
    Onset end = null;
    double highestLogRatio = Discrepancy.MIN_LOG_RATIO;
    for (int day = Math.max(change.day() + 1, today - MAX_ONSET_AGE); day < today; day++) {
      // Without an unchanged source, the fit takes returning labels for a change of the level.
      int lastDay = hasUnchangedSource ? today : day - 1;
      IntToDoubleFunction getLevel = eventDay -> fit.getDailyLevel(Math.min(eventDay, lastDay));
      for (Onset onset : List.of(new Onset(true, day), new Onset(false, day))) {
        List<Cell> later = cells.stream().filter(onset::containsCell).toList();
        Discrepancy usual =
            Discrepancy.compareWithCurve(later, curve, curve.getUsualRates(), getLevel);
        double logRatio =
            Discrepancy.compareWithCurve(later, curve, curve.getRates(), getLevel).computeLogRatio()
                - usual.computeLogRatio();
        if (logRatio > highestLogRatio && !usual.isMaterial()) {
          highestLogRatio = logRatio;
          end = onset;
        }
      }
    }
    Discrepancy whole =
        Discrepancy.compareWithCurve(cells, curve, curve.getUsualRates(), fit::getDailyLevel);
    end =
        !whole.isMaterial()
                && whole.getExpectedCount() >= Nowcast.MIN_FRAUD_COUNT
                && !curve.isDeclaredFaulty()
            ? change
            : end;
    if (end != null) {
      curve.closeChange(end);
      fit.fitWithout(suspect);
    }
  }

  private boolean isSignificant(List<Integer> sourceIndexes, Predicate<Cell> isIncluded) {
    return sourceIndexes.stream()
        .anyMatch(
            source ->
                Discrepancy.compute(
                        triangles.get(source).selectCells(isIncluded),
                        curves.get(source).getRates(),
                        fit::getDailyLevel,
                        cell -> cell.weight)
                    .isSignificant());
  }

  /**
   * Returns whether only the exposure has changed since the onset, and not the source's labels per
   * payment, as when a segment is declined that it never reported.
   */
  private boolean ignoresExposureStep(int source, Onset onset) {
    int day = onset.day() - DelayCurve.RECENT_DAY_COUNT;
    IntToDoubleFunction getStep =
        eventDay ->
            mix.computeMeanExposure(source, eventDay) / mix.computeMeanExposure(source, day);
    return Math.abs(StrictMath.log(getStep.applyAsDouble(today)))
            > StrictMath.log(Discrepancy.MIN_FACTOR)
        && !Discrepancy.compute(
                triangles.get(source).selectCells(onset::containsCell),
                curves.get(source).getRates(),
                eventDay -> fit.getLevel(day) / getStep.applyAsDouble(eventDay),
                cell -> cell.weight)
            .isSignificant();
  }

  private String getName(int source) {
    return config.labelSources().get(source).name();
  }
}
