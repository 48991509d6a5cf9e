package labeljoin.workload.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.audit.IdHistory.ExampleSummary;

/**
 * Checks a cluster against the full history of its clients, through the public API alone. Run it
 * when no client is sending and the cluster has healed.
 *
 * <p>The expected examples come from {@link NaiveJoin}, whose input is what was logged. That is all
 * that was acknowledged, nothing that was refused, and an unknown part of the uncertain calls. The
 * cluster's look-up by id says which part, and the audit verifies that this answer lies between the
 * two bounds. A look-up reads the newest cut, and an uncertain write may join any later cut. So the
 * audit looks the uncertain ids up before and after its flush, and repeats until both agree.
 *
 * <p>A look-up costs far more than a row of a scan. An id whose examples already prove its only
 * record is therefore looked up only if it falls in a sample.
 *
 * <p>Memory is about 1 kB per payment of the history, which may be a sample. {@link
 * StreamingAuditor} audits every payment of a larger generated run.
 */
public final class Auditor {
  private static final int MAX_FLUSH_COUNT = 10;
  private static final int LOOKUP_SAMPLE_SIZE = 300;
  private static final int MAX_OPTIONAL_LOOKUP_COUNT = 2000;
  private static final int RESCORING_SAMPLE_SIZE = 500;

  private final Pipeline pipeline;
  private final History history;
  private final ClusterReader reader;
  private final AuditOptions options;
  private final AuditReport report = new AuditReport();
  private final Map<String, IdHistory> ids = new LinkedHashMap<>();
  private final Map<String, IdHistory> foreignIds = new LinkedHashMap<>();
  private final List<String> windowNames;
  private final List<ServedRecord> rescoringSample = new ArrayList<>();
  private final AggregateAudit aggregates;

  private Auditor(Pipeline pipeline, History history, ClusterReader reader, AuditOptions options) {
    this.pipeline = pipeline;
    this.history = history;
    this.reader = reader;
    this.options = options;
    aggregates = new AggregateAudit(pipeline, options, report);
    windowNames = pipeline.windows().stream().map(Pipeline.Window::name).toList();
  }

  public static AuditReport audit(
      Pipeline pipeline, History history, ClusterReader reader, AuditOptions options) {
    return new Auditor(pipeline, history, reader, options).run();
  }

  private AuditReport run() {
    indexHistory();
    long cut = flushUntilStable();
    long heldLabelCount = reader.getHeldLabelCount();
    CutTimeline timeline = new CutTimeline(pipeline, history, reader, cut, options);
    timeline.check(history, options, report);
    readExamples(cut);
    if (timeline.isComplete()) {
      readChanges(cut);
      checkEarlierCut(Math.max(1, cut / 2));
    }
    lookUpRemainingIds();
    readUnmatchedLabels();
    ModelAudit models = new ModelAudit(pipeline, options, reader, report);
    checkModels(models);
    aggregates.checkRecords(history, rescoringSample);
    long expiryTime =
        reader.getClusterTime() + options.getEventTimeTolerance() - pipeline.retentionMillis();
    boolean hasExpiry = removeExpiredIds(expiryTime, timeline.getFinalCut());
    long minHeldCount = 0;
    long maxHeldCount = 0;
    for (IdHistory id : ids.values()) {
      IntSummaryStatistics heldCounts = new IdAudit(pipeline, timeline, id, options).check(report);
      minHeldCount += heldCounts.getMin();
      maxHeldCount += heldCounts.getMax();
    }
    if (history.getSampleStride() > 1) {
      report.addNote(
          "one in " + history.getSampleStride() + " ids was audited; the totals were skipped");
    }
    boolean hasAllIds = !hasExpiry && history.getSampleStride() == 1;
    if (hasAllIds && !options.allowsOtherClients()) {
      checkHeldLabelCount(heldLabelCount, Math.clamp(heldLabelCount, minHeldCount, maxHeldCount));
    }
    if (timeline.isComplete()) {
      checkChangeFeed(
          timeline, hasAllIds && !history.hasErasures() ? models.getManifests() : List.of());
    } else {
      report.addNote("the change feed and the manifests' counts were skipped: cuts have expired");
    }
    return report;
  }

  private void indexHistory() {
    for (History.ScoreCall call : history.getScoreCalls()) {
      IdHistory id = ids.computeIfAbsent(call.request.requestId(), IdHistory::new);
      if (!call.isRefused) {
        id.addScoreCall(call);
      }
    }
    for (History.LabelCall call : history.getLabelCalls()) {
      for (Label label : call.batch.labels()) {
        IdHistory id = ids.computeIfAbsent(label.requestId(), IdHistory::new);
        if (!call.isRefused) {
          SourcedLabel event = new SourcedLabel(call.batch.source(), label);
          id.labelTicks.merge(event, call.acknowledgeTick, Math::min);
        }
      }
    }
  }

  private long flushUntilStable() {
    List<IdHistory> uncertainIds = ids.values().stream().filter(IdHistory::isUncertain).toList();
    for (int flushCount = 0; flushCount < MAX_FLUSH_COUNT; flushCount++) {
      History.FlushCall flush = history.beginFlush();
      long cut = reader.flush();
      flush.acknowledge(cut);
      boolean isStable = true;
      for (IdHistory id : uncertainIds) {
        Prediction before = id.lookup;
        Prediction after = reader.getPrediction(id.requestId);
        id.lookup = after;
        isStable &=
            before != null
                && before.records().containsAll(after.records())
                && before.labels().containsAll(after.labels());
      }
      if (isStable) {
        return cut;
      }
    }
    throw new IllegalStateException("writes still arrive after " + MAX_FLUSH_COUNT + " flushes");
  }

  private void readExamples(long cut) {
    int stride = Math.max(1, ids.size() * windowNames.size() / RESCORING_SAMPLE_SIZE);
    for (String window : windowNames) {
      reader.readExamples(
          new ClusterReader.ExampleQuery(window, cut, null, null),
          selectSample(
              example -> {
                IdHistory id = getId(example.record().request().requestId());
                id.examples.add(summarize(id, example));
                aggregates.addExample(example.record());
                if (ids.containsKey(id.requestId)
                    && Math.floorMod((id.requestId + window).hashCode() * 0x9E3779B1, stride)
                        == 0) {
                  rescoringSample.add(example.record());
                }
              }));
    }
  }

  private void readChanges(long cut) {
    AtomicLong lastCut = new AtomicLong(1);
    reader.readExampleChanges(
        0,
        cut,
        selectSample(
            example -> {
              IdHistory id = getId(example.record().request().requestId());
              long previousCut = lastCut.getAndSet(example.cut());
              if (report.expect(
                  Check.REVISIONS,
                  example.cut() >= previousCut && example.cut() <= cut,
                  () -> "the change feed has cut " + example.cut() + " after " + previousCut)) {
                id.changes.add(summarize(id, example));
              }
            }));
  }

  /** Checks that the shortest window, read as of {@code cut}, is the change feed up to there. */
  private void checkEarlierCut(long cut) {
    Map<String, Set<ExampleSummary>> actual = new HashMap<>();
    reader.readExamples(
        new ClusterReader.ExampleQuery(windowNames.getFirst(), cut, null, null),
        selectSample(
            example -> {
              IdHistory id = getId(example.record().request().requestId());
              actual
                  .computeIfAbsent(id.requestId, _ -> new HashSet<>(2))
                  .add(summarize(id, example));
            }));
    long expiryTime =
        reader.getClusterTime() + options.getEventTimeTolerance() - pipeline.retentionMillis();
    for (IdHistory id : ids.values()) {
      Map<Long, ExampleSummary> expected = new HashMap<>();
      id.changes.stream()
          .filter(change -> change.windowIndex() == 0 && change.cut() <= cut)
          .forEach(change -> expected.put(change.eventTime(), change));
      Set<ExampleSummary> examples = actual.getOrDefault(id.requestId, Set.of());
      report.expect(
          Check.CUTS,
          examples.equals(new HashSet<>(expected.values())) || id.getEarliestTime() <= expiryTime,
          () -> id.requestId + " as of cut " + cut + " is " + examples + ", not " + expected);
    }
  }

  private void lookUpRemainingIds() {
    List<IdHistory> provedIds = new ArrayList<>();
    List<IdHistory> labelledIds = new ArrayList<>();
    List<IdHistory> idsWithoutExamples = new ArrayList<>();
    for (IdHistory id : ids.values()) {
      if (id.isProvedByExamples()) {
        (id.labelTicks.isEmpty() ? provedIds : labelledIds).add(id);
      } else if (id.examples.isEmpty() && id.requests.size() <= 1) {
        idsWithoutExamples.add(id);
      } else {
        lookUp(id);
      }
    }
    ModelAudit.sampleEvenly(provedIds, LOOKUP_SAMPLE_SIZE).forEach(this::lookUp);
    ModelAudit.sampleEvenly(labelledIds, MAX_OPTIONAL_LOOKUP_COUNT).forEach(this::lookUp);
    ModelAudit.sampleEvenly(idsWithoutExamples, MAX_OPTIONAL_LOOKUP_COUNT).forEach(this::lookUp);
    for (List<IdHistory> group : List.of(labelledIds, idsWithoutExamples)) {
      if (group.size() > MAX_OPTIONAL_LOOKUP_COUNT) {
        String kind = group.getFirst().examples.isEmpty() ? "without an example" : "with labels";
        report.addNote(
            "looked up " + MAX_OPTIONAL_LOOKUP_COUNT + " of " + group.size() + " ids " + kind);
      }
    }
  }

  private void lookUp(IdHistory id) {
    if (id.lookup == null) {
      id.lookup = reader.getPrediction(id.requestId);
    }
  }

  private void readUnmatchedLabels() {
    List<SourcedLabel> events = new ArrayList<>();
    reader.readUnmatchedLabels(events::add);
    events.removeIf(event -> !history.isSampled(event.label().requestId()));
    long now = reader.getClusterTime() + options.getEventTimeTolerance();
    for (SourcedLabel event : events) {
      IdHistory id = getId(event.label().requestId());
      id.unmatchedLabels.add(event);
      report.expect(
          Check.NO_LOST_LABEL,
          event.label().labelTime() + pipeline.retentionMillis() <= now,
          () -> event + " became unmatched before its retention had passed");
    }
  }

  private void checkModels(ModelAudit models) {
    models.checkManifests(history.getObservedManifests());
    models.checkReplies(history.getScoreCalls());
    models.checkRescoring(rescoringSample);
  }

  /**
   * Drops the ids that may have expired while they were read, and returns whether there were any.
   * Of those, the labels that never had a prediction must be listed as unmatched.
   */
  private boolean removeExpiredIds(long expiryTime, CutInfo cut) {
    List<IdHistory> expired =
        ids.values().stream().filter(id -> id.getEarliestTime() <= expiryTime).toList();
    for (IdHistory id : expired) {
      ids.remove(id.requestId);
      id.labelTicks.forEach(
          (event, tick) -> {
            boolean isDue = event.label().labelTime() + pipeline.retentionMillis() < cut.time();
            if (id.requests.isEmpty() && tick != History.NEVER && isDue) {
              report.expect(
                  Check.NO_LOST_LABEL,
                  id.unmatchedLabels.contains(event),
                  () -> event + " found no prediction, but is not listed as unmatched");
            }
          });
    }
    if (!expired.isEmpty()) {
      report.addNote(expired.size() + " expired ids and the manifests' counts were skipped");
    }
    return !expired.isEmpty();
  }

  private void checkHeldLabelCount(long actual, long expected) {
    report.expect(
        actual > expected ? Check.NO_PHANTOM_DATA : Check.NO_LOST_LABEL,
        actual == expected,
        () -> "held_label_count is " + actual + ", expected " + expected);
  }

  private void checkChangeFeed(CutTimeline timeline, List<ModelManifest> manifests) {
    ChangeFeedAudit changeFeed = new ChangeFeedAudit(pipeline, timeline, report);
    ids.values().forEach(id -> changeFeed.check(id, true));
    foreignIds.values().forEach(id -> changeFeed.check(id, false));
    changeFeed.checkManifestCounts(manifests);
    if (options.checksCompleteness()) {
      changeFeed.checkCompleteness();
    }
  }

  private Consumer<Example> selectSample(Consumer<Example> consumer) {
    return example -> {
      if (history.isSampled(example.record().request().requestId())) {
        consumer.accept(example);
      }
    };
  }

  private IdHistory getId(String requestId) {
    IdHistory id = ids.get(requestId);
    if (id != null) {
      return id;
    }
    report.expect(
        Check.NO_PHANTOM_DATA,
        options.allowsOtherClients(),
        () -> "the cluster has request_id " + requestId + ", which was never sent");
    return foreignIds.computeIfAbsent(requestId, IdHistory::new);
  }

  private ExampleSummary summarize(IdHistory id, Example example) {
    return id.summarizeExample(example, windowNames.indexOf(example.window()));
  }
}
