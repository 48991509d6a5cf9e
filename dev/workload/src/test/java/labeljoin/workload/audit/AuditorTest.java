package labeljoin.workload.audit;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import labeljoin.workload.api.CutInfo;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.LabelFeeds;
import labeljoin.workload.traffic.TrafficGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs generated traffic through a correct fake cluster, and then plants one fault at a time. */
class AuditorTest {
  private static final long START = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final long STEP = 2 * DAY;
  private static final int PAYMENT_COUNT = 700;
  private static final TrafficGenerator GENERATOR =
      TrafficGenerator.builder(1, ArrivalSchedule.of(START, 10))
          .setFraudRate(0.2)
          .setLabelledShare(0.6)
          .build();
  private static final Pipeline PIPELINE = GENERATOR.getPipeline();
  private static final AuditOptions OPTIONS = AuditOptions.createStrict(86_400);

  private FakeCluster cluster = new FakeCluster(PIPELINE, START);
  private History history = new History(() -> cluster.now);
  private final List<GeneratedRun.SampledReply> replies = new ArrayList<>();

  private void runTraffic() {
    LabelFeeds feeds = new LabelFeeds(GENERATOR, PAYMENT_COUNT, List.of());
    for (cluster.now = START + STEP; cluster.now <= START + 72 * DAY; cluster.now += STEP) {
      while (replies.size() < PAYMENT_COUNT
          && GENERATOR.getSchedule().getEventTime(replies.size()) <= cluster.now) {
        ScoreReply reply = score(getRequest(replies.size()));
        replies.add(new GeneratedRun.SampledReply(replies.size(), reply, cluster.now));
      }
      feeds.poll(cluster.now).forEach(delivery -> sendLabels(GENERATOR.toLabelBatch(delivery)));
      flush();
      cluster.publishModel();
      history.observeCut(cluster.cuts.getLast());
      history.observeManifest(cluster.manifests.getLast());
    }
  }

  private static ScoreRequest getRequest(long sequence) {
    return GENERATOR.toScoreRequest(GENERATOR.getPayment(sequence));
  }

  private static ScoreRequest createRequest(String id, long time, float value, int attempt) {
    return new ScoreRequest(id, time, "merchant", Map.of("count_0", value), attempt);
  }

  private static LabelBatch createFraudBatch(String id, long time) {
    return new LabelBatch(
        "chargeback", 0, List.of(new Label(id, time, Label.Value.FRAUD, 9)), null);
  }

  private ScoreReply score(ScoreRequest request) {
    History.ScoreCall call = history.beginScore(request);
    ScoreReply reply = cluster.score(request);
    call.acknowledge(reply);
    return reply;
  }

  private void sendLabels(LabelBatch batch) {
    History.LabelCall call = history.beginLabels(batch);
    cluster.addLabels(batch);
    call.acknowledge();
  }

  private void flush() {
    history.beginFlush().acknowledge(cluster.flush());
  }

  private AuditReport audit() {
    return Auditor.audit(PIPELINE, history, cluster, OPTIONS);
  }

  @Test
  void anotherClientsWatermarkProvesNothingAboutTheLabelsOfTheHistory() {
    cluster.now = START + 72 * DAY;
    for (Pipeline.Source source : PIPELINE.sources()) {
      for (int partition = 0; partition < source.partitionCount(); partition++) {
        cluster.addLabels(new LabelBatch(source.name(), partition, List.of(), START + 65 * DAY));
      }
    }
    score(createRequest("late", START, 1, 0));
    flush();
    sendLabels(createFraudBatch("late", START + 4 * DAY));
    sendLabels(new LabelBatch("chargeback", 0, List.of(), START + 66 * DAY));
    AuditReport report =
        Auditor.audit(
            PIPELINE,
            history,
            cluster,
            OPTIONS.withOtherClients(true).withCompletenessCheck(false));
    assertThat(report.isPassed()).as(report.toString()).isTrue();
  }

  private AuditReport auditStreaming(long maxExampleCount) {
    GeneratedRun run =
        new GeneratedRun(GENERATOR, PAYMENT_COUNT, START + 72 * DAY, cluster.cuts.size(), replies);
    return StreamingAuditor.audit(PIPELINE, run, cluster, cluster, OPTIONS, maxExampleCount);
  }

  @Test
  void correctClusterPassesAndEveryCheckRuns() {
    runTraffic();
    AuditReport streaming = auditStreaming(Long.MAX_VALUE);
    assertThat(streaming.isPassed()).as(streaming.toString()).isTrue();
    assertThat(streaming.getCheckedCount(Check.MANIFEST_COUNTS)).isEqualTo(5);
    AuditReport sampled = auditStreaming(500);
    assertThat(sampled.isPassed()).as(sampled.toString()).isTrue();
    assertThat(sampled.getCheckedCount(Check.LABELS)).isBetween(400L, 520L);
    history.beginScore(getRequest(5)).acknowledge(replies.get(5).reply());
    AuditReport report = audit();
    assertThat(report.isPassed()).as(report.toString()).isTrue();
    assertThat(Check.values())
        .filteredOn(check -> check != Check.AGGREGATES)
        .allMatch(check -> report.getCheckedCount(check) > 0);
    assertThat(streaming.getCheckedCount(Check.LABELS))
        .isEqualTo(report.getCheckedCount(Check.LABELS) + 1);
  }

  @Test
  void aSampledHistoryAuditsItsOwnIdsAlone() {
    history = new History(() -> cluster.now, 4);
    runTraffic();
    AuditReport report = audit();
    assertThat(report.isPassed()).as(report.toString()).isTrue();
    assertThat(report.toString()).contains("one in 4 ids was audited");
    assertThat(history.getScoreCalls()).hasSizeBetween(PAYMENT_COUNT / 6, PAYMENT_COUNT / 3);

    String requestId = history.getScoreCalls().getFirst().request.requestId();
    cluster.records.remove(requestId);
    cluster.changes.removeIf(change -> change.record().request().requestId().equals(requestId));
    assertThat(audit().isPassed()).isFalse();
  }

  @Test
  void theStreamingAuditRequiresAPaymentUntilItExpires() {
    runTraffic();
    String requestId = getRequest(0).requestId();
    cluster.records.remove(requestId);
    cluster.changes.removeIf(change -> change.record().request().requestId().equals(requestId));
    assertThat(auditStreaming(Long.MAX_VALUE).isPassed()).isFalse();
    cluster.now = getRequest(0).eventTime() + PIPELINE.retentionMillis();
    AuditReport report = auditStreaming(Long.MAX_VALUE);
    assertThat(report.isPassed()).as(report.toString()).isTrue();
  }

  @Test
  void uncertainCallsMayOrMayNotBeLogged() {
    runTraffic();
    history.beginScore(createRequest("lost", START, 1, 0));
    history.beginScore(createRequest("logged", START, 1, 0));
    cluster.score(createRequest("logged", START, 1, 0));
    history.beginLabels(createFraudBatch(getRequest(1).requestId(), START + 5 * DAY));
    history.beginLabels(createFraudBatch(getRequest(2).requestId(), START + 5 * DAY));
    cluster.addLabels(createFraudBatch(getRequest(2).requestId(), START + 5 * DAY));
    sendLabels(createFraudBatch("held", START));
    AuditReport report = audit();
    assertThat(report.isPassed()).as(report.toString()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExampleMustCarryTheReplyOfItsOnlyCall(boolean carriesReply) {
    runTraffic();
    score(createRequest("id", START, 1, 0));
    List<ServedRecord> records = cluster.records.get("id");
    ServedRecord replied = records.getFirst();
    ScoreReply otherReply = new ScoreReply(0.5f, replied.reply().modelVersion());
    records.add(
        carriesReply ? 1 : 0,
        new ServedRecord(replied.request(), otherReply, replied.derivedFeatures()));

    assertThat(audit().getFailedChecks().contains(Check.FEATURES_AS_SERVED))
        .isEqualTo(!carriesReply);
  }

  @Test
  void auditsARequestThatWasSentWithManyAttempts() {
    runTraffic();
    for (int attempt = 0; attempt < 30; attempt++) {
      score(createRequest("id", START, 1, 0).withAttempt(attempt));
    }
    AuditReport report = audit();
    assertThat(report.isPassed()).as(report.toString()).isTrue();
  }

  @Test
  void attemptsMayBeLoggedInEitherOrderUnlessFlushSeparatesThem() {
    runTraffic();
    score(createRequest("id", START, 1, 0));
    score(createRequest("id", START + HOUR, 2, 0));
    score(createRequest("id", START + 9 * DAY, 3, 0));
    Collections.reverse(cluster.records.get("id"));
    AuditReport report = audit();
    assertThat(report.isPassed()).as(report.toString()).isTrue();
    score(createRequest("ordered", START, 1, 0));
    flush();
    score(createRequest("ordered", START, 2, 0));
    Collections.reverse(cluster.records.get("ordered"));
    assertThat(audit().getFailedChecks()).contains(Check.FEATURES_AS_SERVED);
  }

  /** The label names the second attempt's time, so it is held if the first was logged first. */
  @ParameterizedTest
  @CsvSource({
    "false, 0, true",
    "false, 1, true",
    "false, 2, false",
    "true, 0, false",
    "true, 1, true"
  })
  void theHeldCountMustFitAPossibleOrderOfAttempts(
      boolean isFlushed, int heldCount, boolean isExpectedToPass) {
    cluster =
        new FakeCluster(PIPELINE, START) {
          @Override
          public long getHeldLabelCount() {
            return heldCount;
          }
        };
    score(createRequest("id", START - 1, 1, 0));
    if (isFlushed) {
      flush();
    }
    score(createRequest("id", START, 2, 1));
    Label label = new Label("id", START, Label.Value.FRAUD, 0, null, START, false);
    sendLabels(new LabelBatch("chargeback", 0, List.of(label), null));

    AuditReport report = audit();
    assertThat(report.isPassed()).as(report.toString()).isEqualTo(isExpectedToPass);
    assertThat(report.toString().contains("held_label_count is")).isEqualTo(!isExpectedToPass);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void anExampleMustCarryAnAttemptUnlessItIsLate(boolean isLate, boolean isOmitted) {
    AuditOptions options = AuditOptions.createStrict(1);
    long margin = 2 * options.getEventTimeTolerance() + 1;
    cluster.omitsAttempts = isOmitted;
    runTraffic();
    score(createRequest("id", START, 1, 0));
    flush();
    cluster.now += PIPELINE.dedupeWindowMillis() + (isLate ? margin : -margin);
    score(createRequest("id", START, 2, 1));

    AuditReport report = Auditor.audit(PIPELINE, history, cluster, options);
    assertThat(report.isPassed()).as(report.toString()).isEqualTo(isLate == isOmitted);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "AGGREGATES") // AggregateAuditTest has it.
  void plantedFaultFailsItsCheck(Check check) {
    runWithFault(check);
    assertThat(audit().getFailedChecks()).contains(check);
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {
        "REVISIONS",
        "CUTS",
        "WATERMARKS",
        "FRONTIERS",
        "COMPLETENESS",
        "RETRIES",
        "AGGREGATES"
      })
  void plantedFaultFailsItsStreamingCheck(Check check) {
    runWithFault(check);
    assertThat(auditStreaming(Long.MAX_VALUE).getFailedChecks()).contains(check);
  }

  @ParameterizedTest
  @CsvSource({"-1,", "1,", "0, 1"})
  void anOldRequestWithAnotherVersionFailsEvenIfStaleOnesAreAllowed(
      int offset, Integer namedVersion) {
    runTraffic();
    ScoreRequest request = createRequest("old", START + 30 * DAY, 1, 0);
    int version = cluster.chooseVersion(request.eventTime()) + offset;
    history.beginScore(request, namedVersion).acknowledge(new ScoreReply(0.5f, version));

    assertThat(
            Auditor.audit(PIPELINE, history, cluster, OPTIONS.withStaleVersions(true))
                .getFailedChecks())
        .contains(Check.VERSION_RULE);
  }

  @Test
  void labelOvertakenByWatermarkFailsTheCutCheck() {
    runTraffic();
    LabelBatch overtaken = createFraudBatch("id", START + 5 * DAY);
    score(createRequest("id", START, 1, 0));
    history.beginLabels(overtaken).acknowledge();
    sendLabels(new LabelBatch("customer", 0, List.of(), cluster.now));
    cluster.flush();
    cluster.addLabels(overtaken);
    assertThat(audit().getFailedChecks()).containsExactly(Check.CUTS);
  }

  private void runWithFault(Check check) {
    cluster = createCluster(check);
    runTraffic();
    switch (check) {
      case AGGREGATES -> throw new IllegalArgumentException("the fake cluster has no aggregates");
      case NO_LOST_RECORD -> {
        String requestId = getRequest(5).requestId();
        cluster.records.remove(requestId);
        cluster.changes.removeIf(e -> e.record().request().requestId().equals(requestId));
      }
      case NO_LOST_LABEL -> cluster.labels.values().forEach(List::removeLast);
      case NO_PHANTOM_DATA -> {
        history.beginScore(createRequest("refused", START, 1, 0)).refuse();
        cluster.score(createRequest("refused", START, 1, 0));
      }
      case LABELS -> mutateLastChange(e -> copy(e, e.record(), new Outcome(1, "wrong", 1), 1));
      case FEATURES_AS_SERVED ->
          cluster.records.values().forEach(r -> r.getFirst().request().features().remove("city"));
      case REVISIONS -> mutateLastChange(e -> copy(e, e.record(), e.outcome(), e.revision() + 1));
      case CUTS -> {
        CutInfo cut = cluster.cuts.get(3);
        cluster.cuts.set(3, new CutInfo(4, cut.time() + 1, cut.frontiers(), cut.watermarks()));
      }
      case WATERMARKS -> cluster.addLabels(new LabelBatch("issuer", 1, List.of(), cluster.now));
      case FRONTIERS -> cluster.frontierOffset = -DAY;
      case MANIFEST_COUNTS -> {
        ModelManifest last = cluster.manifests.getLast();
        last.windows().replaceAll(w -> new ModelManifest.WindowSummary(w.frontier(), 1, 1, 0));
      }
      case RETRIES -> {
        ScoreReply first = replies.get(5).reply();
        history
            .beginScore(getRequest(5))
            .acknowledge(new ScoreReply(Math.nextUp(first.score()), first.modelVersion()));
      }
      case ONE_EXAMPLE_PER_WINDOW, COMPLETENESS, MANIFESTS, VERSION_RULE, RESCORING -> {}
    }
  }

  private static FakeCluster createCluster(Check fault) {
    return new FakeCluster(PIPELINE, START) {
      @Override
      public long flush() {
        frontierOffset = fault == Check.COMPLETENESS ? 20 * DAY : frontierOffset;
        return super.flush();
      }

      @Override
      public void readExamples(ExampleQuery query, Consumer<Example> consumer) {
        super.readExamples(
            query, fault == Check.ONE_EXAMPLE_PER_WINDOW ? consumer.andThen(consumer) : consumer);
      }

      @Override
      public byte[] getArtifact(int version) {
        return super.getArtifact(fault == Check.MANIFESTS ? version + 1 : version);
      }

      @Override
      int chooseVersion(long eventTime) {
        return super.chooseVersion(fault == Check.VERSION_RULE ? eventTime - STEP : eventTime);
      }

      @Override
      public float rescore(ServedRecord record) {
        return fault == Check.RESCORING
            ? Math.nextUp(super.rescore(record))
            : super.rescore(record);
      }
    };
  }

  private void mutateLastChange(UnaryOperator<Example> mutation) {
    cluster.changes.add(mutation.apply(cluster.changes.removeLast()));
  }

  private static Example copy(Example example, ServedRecord record, Outcome outcome, int revision) {
    return new Example(record, example.window(), outcome, revision, example.cut());
  }
}
