package labeljoin.workload.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.audit.IdHistory.ExampleSummary;

/**
 * Checks the change feed. It also tallies the feed by cut, for the manifests' counts and for the
 * share of labels that arrived after their example's emission.
 *
 * <p>The history does not say which cut first held a label event, only by which cut it had to be
 * held. So a revision is accepted if some subset of the id's events explains it, and that subset
 * has every event that was due by the last cut in which the revision was current.
 */
final class ChangeFeedAudit {
  /** Beyond this many events that need not be in a cut, their subsets are not enumerated. */
  private static final int MAX_OPTIONAL_EVENT_COUNT = 12;

  /** A share of late labels may exceed its bound by this many standard deviations. */
  private static final double LATE_SHARE_DEVIATIONS = 4;

  /** One window's tallies. The arrays are changes of the counts, by cut. */
  private static final class WindowTally {
    final long[] exampleDeltas;
    final long[] positiveDeltas;
    long fraudCount;
    long lateFraudCount;
    long otherCount;
    long lateOtherCount;

    WindowTally(int cutCount) {
      exampleDeltas = new long[cutCount];
      positiveDeltas = new long[cutCount];
    }
  }

  private final Pipeline pipeline;
  private final CutTimeline timeline;
  private final AuditReport report;
  private final List<WindowTally> tallies;

  ChangeFeedAudit(Pipeline pipeline, CutTimeline timeline, AuditReport report) {
    this.pipeline = pipeline;
    this.timeline = timeline;
    this.report = report;
    int cutCount = Math.toIntExact(timeline.getFinalCut().cut() + 1);
    tallies = pipeline.windows().stream().map(_ -> new WindowTally(cutCount)).toList();
  }

  /** {@code isInHistory} is false for another client's id, whose inputs are unknown. */
  void check(IdHistory id, boolean isInHistory) {
    List<ExampleSummary> remaining = new ArrayList<>(id.changes);
    for (ExampleSummary example : id.examples) {
      Predicate<ExampleSummary> hasKey =
          change -> change.hasKey(example.windowIndex(), example.eventTime());
      List<ExampleSummary> revisions = remaining.stream().filter(hasKey).toList();
      remaining.removeIf(hasKey);
      if (report.expect(
          Check.REVISIONS,
          !revisions.isEmpty() && revisions.getLast().equals(example),
          () -> id.requestId + ": the change feed " + revisions + " does not end in " + example)) {
        checkSequence(id, revisions, isInHistory);
        tallyRevisions(revisions);
        if (isInHistory) {
          checkTiming(id, revisions);
        }
      }
    }
    report.expect(
        Check.REVISIONS,
        remaining.isEmpty(),
        () -> id.requestId + ": the change feed has rows that are no examples: " + remaining);
  }

  /** A summary lacks the features of another client's record, in which two attempts may differ. */
  private void checkSequence(IdHistory id, List<ExampleSummary> revisions, boolean isInHistory) {
    for (int index = 0; index < revisions.size(); index++) {
      ExampleSummary current = revisions.get(index);
      ExampleSummary previous = index == 0 ? null : revisions.get(index - 1);
      boolean isChange =
          previous == null
              || (previous.cut() < current.cut()
                  && (!previous.outcome().equals(current.outcome())
                      || !previous.record().equals(current.record())
                      || id.requests.size() > 1
                      || !isInHistory));
      report.expect(
          Check.REVISIONS,
          current.revision() == index + 1 && isChange,
          () -> id.requestId + ": revisions skip, repeat or share a cut: " + revisions);
    }
  }

  private void checkTiming(IdHistory id, List<ExampleSummary> revisions) {
    ExampleSummary first = revisions.getFirst();
    long closingCut = timeline.findClosingCut(first.windowIndex(), first.eventTime());
    long recordDeadline =
        id.requests.stream()
            .filter(sent -> sent.request.eventTime() == first.eventTime())
            .mapToLong(sent -> timeline.getRecordDeadline(sent.firstAcknowledgeTick))
            .min()
            .orElse(CutTimeline.NO_CUT);
    report.expect(
        Check.CUTS,
        first.cut() >= closingCut && first.cut() <= Math.max(closingCut, recordDeadline),
        () ->
            "%s: emitted %s; its frontier passed in cut %d, and its record was due by cut %d"
                .formatted(id.requestId, first, closingCut, recordDeadline));
    for (int index = 0; index + 1 < revisions.size(); index++) {
      ExampleSummary revision = revisions.get(index);
      long lastCut = revisions.get(index + 1).cut() - 1;
      report.expect(
          Check.CUTS,
          revision.record().sent() != null && isExplained(id, revision, lastCut),
          () ->
              "%s: %s was current in cut %d, which had to hold %s"
                  .formatted(id.requestId, revision, lastCut, listDueEvents(id, lastCut)));
    }
  }

  private boolean isExplained(IdHistory id, ExampleSummary revision, long lastCut) {
    List<SourcedLabel> due = listDueEvents(id, lastCut);
    List<SourcedLabel> optional =
        id.labelTicks.keySet().stream().filter(event -> !due.contains(event)).toList();
    if (optional.size() > MAX_OPTIONAL_EVENT_COUNT) {
      return true;
    }
    long windowMillis = pipeline.windows().get(revision.windowIndex()).lengthMillis();
    for (int subset = 0; subset < 1 << optional.size(); subset++) {
      List<SourcedLabel> events = new ArrayList<>(due);
      for (int index = 0; index < optional.size(); index++) {
        if ((subset >> index & 1) == 1) {
          events.add(optional.get(index));
        }
      }
      List<SourcedLabel> owned =
          NaiveJoin.selectLabels(
              new TreeMap<>(Map.of(revision.eventTime(), revision)),
              revision.eventTime(),
              events,
              pipeline.dedupeWindowMillis());
      Outcome outcome =
          NaiveJoin.resolveOutcome(pipeline.sources(), owned, revision.eventTime(), windowMillis);
      if (outcome.equals(revision.outcome())) {
        return true;
      }
    }
    return false;
  }

  /** No event is due for a reused id, since it may belong to another of the id's predictions. */
  private List<SourcedLabel> listDueEvents(IdHistory id, long cut) {
    var times =
        id.requests.stream().mapToLong(sent -> sent.request.eventTime()).summaryStatistics();
    if (times.getMax() - times.getMin() > pipeline.dedupeWindowMillis()) {
      return List.of();
    }
    return id.labelTicks.entrySet().stream()
        .filter(entry -> timeline.getLabelDeadline(entry.getValue()) <= cut)
        .map(Map.Entry::getKey)
        .filter(event -> !id.unmatchedLabels.contains(event))
        .toList();
  }

  private void tallyRevisions(List<ExampleSummary> revisions) {
    Outcome first = revisions.getFirst().outcome();
    Outcome last = revisions.getLast().outcome();
    WindowTally tally = tallies.get(revisions.getFirst().windowIndex());
    tally.exampleDeltas[(int) revisions.getFirst().cut()]++;
    int label = 0;
    for (ExampleSummary revision : revisions) {
      tally.positiveDeltas[(int) revision.cut()] += revision.outcome().label() - label;
      label = revision.outcome().label();
    }
    if (last.label() == 1) {
      tally.fraudCount++;
      tally.lateFraudCount += 1 - first.label();
    } else if (last.labelSource() != null) {
      tally.otherCount++;
      tally.lateOtherCount += first.labelSource() == null ? 1 : 0;
    }
  }

  /** Call after every id has been checked. */
  void checkManifestCounts(List<ModelManifest> manifests) {
    for (int index = 0; index < tallies.size(); index++) {
      long[] exampleCounts = accumulate(tallies.get(index).exampleDeltas);
      long[] positiveCounts = accumulate(tallies.get(index).positiveDeltas);
      for (ModelManifest manifest : manifests) {
        if (manifest.cut() < exampleCounts.length) {
          int cut = (int) manifest.cut();
          ModelAudit.checkCounts(manifest, index, exampleCounts[cut], positiveCounts[cut], report);
        }
      }
    }
  }

  /** Call after every id has been checked. The share is judged over the whole run. */
  void checkCompleteness() {
    for (int index = 0; index < tallies.size(); index++) {
      WindowTally tally = tallies.get(index);
      String window = pipeline.windows().get(index).name();
      checkLateShare("fraud labels of " + window, tally.lateFraudCount, tally.fraudCount);
      checkLateShare("other labels of " + window, tally.lateOtherCount, tally.otherCount);
    }
  }

  private void checkLateShare(String subject, long lateCount, long totalCount) {
    double allowedCount = (1 - pipeline.completenessThreshold()) * totalCount;
    report.expect(
        Check.COMPLETENESS,
        lateCount <= allowedCount + LATE_SHARE_DEVIATIONS * Math.sqrt(allowedCount) + 1,
        () -> lateCount + " of " + totalCount + " " + subject + " arrived after their frontier");
  }

  private static long[] accumulate(long[] deltas) {
    long[] sums = deltas.clone();
    for (int index = 1; index < sums.length; index++) {
      sums[index] += sums[index - 1];
    }
    return sums;
  }
}
