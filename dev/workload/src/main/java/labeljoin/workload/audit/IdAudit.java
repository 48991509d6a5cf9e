package labeljoin.workload.audit;

import static labeljoin.workload.api.CutInfo.formatTime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.audit.IdHistory.ExampleSummary;
import labeljoin.workload.audit.IdHistory.RecordSummary;
import labeljoin.workload.audit.IdHistory.SentRequest;

/** Checks the records, labels and examples of one request id as of the audited cut. */
final class IdAudit {
  /** Beyond this many records of one id, their possible log orders are too many to enumerate. */
  private static final int MAX_RECORD_COUNT = 8;

  /** Rule 3: the shortest wall time after a first record for which an attempt counts. */
  private static final long MIN_ATTEMPT_WALL_MILLIS = 600_000;

  private record LoggedRecord(SentRequest sent, ScoreReply reply) {}

  private final Pipeline pipeline;
  private final CutTimeline timeline;
  private final IdHistory id;
  private final AuditOptions options;
  private final List<LoggedRecord> records = new ArrayList<>();
  private final List<SourcedLabel> labels = new ArrayList<>();

  IdAudit(Pipeline pipeline, CutTimeline timeline, IdHistory id, AuditOptions options) {
    this.options = options;
    this.pipeline = pipeline;
    this.timeline = timeline;
    this.id = id;
  }

  /**
   * Runs the checks, and returns the possible numbers of held label events. There are several if no
   * example shows yet which record has fixed a prediction's event time.
   */
  IntSummaryStatistics check(AuditReport report) {
    resolveRecords(report);
    resolveLabels(report);
    List<LoggedRecord> deciding = records.stream().filter(this::mayDecideExample).toList();
    if (deciding.size() > MAX_RECORD_COUNT) {
      throw new IllegalStateException(
          "request_id " + id.requestId + " has more than " + MAX_RECORD_COUNT + " records");
    }
    List<NavigableMap<Long, LoggedRecord>> candidates = new ArrayList<>();
    addGroupings(new ArrayList<>(), deciding, candidates);
    List<NavigableMap<Long, LoggedRecord>> consistent =
        candidates.stream()
            .filter(predictions -> candidates.size() > 1 && isConsistent(predictions))
            .toList();
    List<NavigableMap<Long, LoggedRecord>> possible =
        consistent.isEmpty() ? candidates.subList(0, 1) : consistent;
    checkExamples(possible.getFirst(), report);
    return possible.stream().mapToInt(this::countHeldLabels).summaryStatistics();
  }

  /**
   * Rule 3: of one call's records, only the one with its reply may be carried. And of a request's
   * transmissions, only the lowest attempt may fix the event time, and only the highest be carried.
   */
  private boolean mayDecideExample(LoggedRecord record) {
    SentRequest sent = record.sent();
    if (!options.allowsEarlierRecords()
        && sent.callCount == 1
        && !sent.replies.isEmpty()
        && !sent.replies.contains(record.reply())) {
      return false;
    }
    int attempt = sent.request.attempt();
    IntSummaryStatistics attempts =
        records.stream()
            .map(other -> other.sent().request)
            .filter(other -> other.withAttempt(attempt).equals(sent.request))
            .mapToInt(ScoreRequest::attempt)
            .summaryStatistics();
    return attempt == attempts.getMin() || attempt == attempts.getMax();
  }

  private int countHeldLabels(NavigableMap<Long, LoggedRecord> predictions) {
    return (int)
        labels.stream()
            .filter(
                event ->
                    NaiveJoin.findOwner(predictions, event.label(), pipeline.dedupeWindowMillis())
                        == null)
            .count();
  }

  /** Without a look-up, the logged records are the acknowledged ones. */
  private void resolveRecords(AuditReport report) {
    List<LoggedRecord> acknowledged = new ArrayList<>();
    for (SentRequest sent : id.requests) {
      sent.replies.forEach(reply -> acknowledged.add(new LoggedRecord(sent, reply)));
    }
    if (id.lookup != null) {
      for (ServedRecord record : id.lookup.records()) {
        SentRequest sent = id.summarizeRecord(record).sent();
        report.expect(
            Check.NO_PHANTOM_DATA,
            sent != null,
            () -> id.requestId + ": a stored record was refused or never sent: " + record);
        // Records that differ only in their aggregates may have one score.
        if (sent != null && !records.contains(new LoggedRecord(sent, record.reply()))) {
          records.add(new LoggedRecord(sent, record.reply()));
        }
      }
    } else if (id.isProvedByExamples() || id.examples.isEmpty()) {
      records.addAll(acknowledged);
    }
    if (id.lookup != null || !id.examples.isEmpty()) {
      for (LoggedRecord record : acknowledged) {
        report.expect(
            Check.NO_LOST_RECORD,
            records.contains(record),
            () -> id.requestId + ": no stored record has the acknowledged " + record.reply());
      }
    }
  }

  /** Without a look-up, the logged events are the acknowledged ones. */
  private void resolveLabels(AuditReport report) {
    Prediction lookup = id.lookup;
    id.labelTicks.forEach(
        (event, tick) -> {
          if (id.unmatchedLabels.contains(event)) {
            return;
          }
          if (lookup == null || lookup.labels().contains(event)) {
            labels.add(event);
          }
          if (lookup != null && tick != History.NEVER) {
            report.expect(
                Check.NO_LOST_LABEL,
                lookup.labels().contains(event),
                () -> "the acknowledged " + event + " is not stored");
          }
        });
    if (lookup != null) {
      for (SourcedLabel event : lookup.labels()) {
        report.expect(
            Check.NO_PHANTOM_DATA,
            id.labelTicks.containsKey(event) && Collections.frequency(lookup.labels(), event) == 1,
            () -> event + " is stored, but was refused, never sent, or is listed twice");
      }
    }
  }

  /** Adds the predictions of each log order that the flushes allow. */
  private void addGroupings(
      List<LoggedRecord> prefix,
      List<LoggedRecord> remaining,
      List<NavigableMap<Long, LoggedRecord>> groupings) {
    if (remaining.isEmpty()) {
      long limit =
          Math.max(
              pipeline.dedupeWindowMillis(),
              (long) (MIN_ATTEMPT_WALL_MILLIS * options.clockSpeed()));
      long tolerance = 2 * options.getEventTimeTolerance();
      NavigableMap<Long, LoggedRecord> withoutLate =
          groupAttempts(
              prefix,
              (first, attempt) ->
                  attempt.sent().firstSendTime - getLatestCutTime(first) > limit + tolerance);
      NavigableMap<Long, LoggedRecord> withoutPossiblyLate =
          groupAttempts(
              prefix,
              (first, attempt) ->
                  attempt.sent().getLatestScoringTime() - first.sent().firstSendTime
                      > limit - tolerance);
      groupings.add(withoutLate);
      if (!withoutPossiblyLate.equals(withoutLate)) {
        groupings.add(withoutPossiblyLate);
      }
    }
    for (LoggedRecord next : remaining) {
      List<LoggedRecord> rest = new ArrayList<>(remaining);
      rest.remove(next);
      if (rest.stream().noneMatch(other -> isLoggedBefore(other, next))) {
        prefix.add(next);
        addGroupings(prefix, rest, groupings);
        prefix.removeLast();
      }
    }
  }

  /** A first record's time is at most that of its cut, which may follow an outage. */
  private long getLatestCutTime(LoggedRecord record) {
    return timeline
        .findCut(timeline.getRecordDeadline(record.sent().firstAcknowledgeTick))
        .orElse(timeline.getFinalCut())
        .time();
  }

  private NavigableMap<Long, LoggedRecord> groupAttempts(
      List<LoggedRecord> order, BiPredicate<LoggedRecord, LoggedRecord> isLate) {
    return NaiveJoin.groupAttempts(
        order, record -> record.sent().request, pipeline.dedupeWindowMillis(), isLate);
  }

  /** If a request has several records, the history does not say which was acknowledged first. */
  private boolean isLoggedBefore(LoggedRecord first, LoggedRecord second) {
    return first.sent().replies.equals(List.of(first.reply()))
        && timeline.hasFlushBetween(first.sent().firstAcknowledgeTick, second.sent().firstSendTick);
  }

  private boolean isConsistent(NavigableMap<Long, LoggedRecord> predictions) {
    AuditReport trial = new AuditReport();
    checkExamples(predictions, trial);
    return trial.isPassed();
  }

  private void checkExamples(NavigableMap<Long, LoggedRecord> predictions, AuditReport report) {
    for (ExampleSummary example : id.examples) {
      report.expect(
          predictions.isEmpty() ? Check.NO_PHANTOM_DATA : Check.ONE_EXAMPLE_PER_WINDOW,
          predictions.containsKey(example.eventTime()),
          () -> describeKey(example.windowIndex(), example.eventTime()) + " has no prediction");
    }
    predictions.forEach(
        (eventTime, record) -> {
          List<SourcedLabel> events =
              NaiveJoin.selectLabels(predictions, eventTime, labels, pipeline.dedupeWindowMillis());
          for (int index = 0; index < pipeline.windows().size(); index++) {
            checkWindow(index, eventTime, record, events, report);
          }
        });
  }

  private void checkWindow(
      int windowIndex,
      long eventTime,
      LoggedRecord record,
      List<SourcedLabel> events,
      AuditReport report) {
    List<ExampleSummary> examples =
        id.examples.stream().filter(example -> example.hasKey(windowIndex, eventTime)).toList();
    int expectedCount =
        eventTime > pipeline.windows().get(windowIndex).startTime()
                && eventTime <= timeline.getFinalCut().frontiers().get(windowIndex)
            ? 1
            : 0;
    Supplier<String> key = () -> describeKey(windowIndex, eventTime);
    report.expect(
        Check.ONE_EXAMPLE_PER_WINDOW,
        examples.size() == expectedCount,
        () -> key.get() + " has " + examples.size() + " examples, expected " + expectedCount);
    long windowMillis = pipeline.windows().get(windowIndex).lengthMillis();
    for (ExampleSummary example : examples) {
      Outcome expected =
          NaiveJoin.resolveOutcome(pipeline.sources(), events, eventTime, windowMillis);
      report.expect(
          Check.LABELS,
          example.outcome().equals(expected),
          () -> key.get() + " has " + example.outcome() + ", expected " + expected + ": " + events);
      report.expect(
          Check.FEATURES_AS_SERVED,
          isCarried(record, example.record()),
          () -> key.get() + " does not carry the record that was served with " + record.reply());
    }
  }

  /** Derived features are compared between examples here, and with the score by rescoring. */
  private boolean isCarried(LoggedRecord expected, RecordSummary actual) {
    SentRequest sent = actual.sent();
    return sent != null
        && (sent.equals(expected.sent())
            || IdHistory.hasSameContent(sent.request, expected.sent().request))
        && actual.reply().equals(expected.reply())
        && (records.size() > 1 || actual.equals(id.examples.getFirst().record()));
  }

  private String describeKey(int windowIndex, long eventTime) {
    String window = pipeline.windows().get(windowIndex).name();
    return "(" + id.requestId + ", " + formatTime(eventTime) + ", " + window + ")";
  }
}
