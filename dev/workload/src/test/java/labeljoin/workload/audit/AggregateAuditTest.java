package labeljoin.workload.audit;

import static labeljoin.workload.api.Pipeline.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.traffic.TrafficGenerator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregateAuditTest {
  private static final long NOW = 100 * HOUR;
  private static final ScoreReply REPLY = new ScoreReply(0.5f, 0);

  /** The amounts 2 and 4 must count, 12 may, and 100 is outside the window. The request has 6. */
  @ParameterizedTest
  @CsvSource({
    "count, 2, 3",
    "sum, 6, 18",
    "mean, 3, 6",
    "max, 4, 12",
    "ratio_to_mean, 1, 2",
    "distinct_count, 2, 3",
    "fraud_count, 0, 1"
  })
  void acceptsExactlyTheValuesThatTheHistoryAllows(String function, double min, double max) {
    assertThat(auditValue(function, NOW, min)).isTrue();
    assertThat(auditValue(function, NOW, max)).isTrue();
    assertThat(auditValue(function, NOW, min - 0.01)).isFalse();
    assertThat(auditValue(function, NOW, max + 0.01)).isFalse();
    assertThat(auditValue(function, NOW + 2 * HOUR, min)).as("of an old request").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"7, 7, true", "7, 8, false", "7, , false", ", 7, false", ", , true"})
  void expectsTheValuesThatAnImportedRequestCarried(
      @Nullable Long sent, @Nullable Long logged, boolean expected) {
    Pipeline pipeline =
        TrafficGenerator.createPipeline(40, 1)
            .withAggregates(
                List.of(new Pipeline.Aggregate("value", "merchant_id", "count", null, HOUR)));
    AuditReport report = new AuditReport();
    History history = new History(() -> NOW);
    ScoreRequest request = createRequest(6, 0);
    history
        .beginImport(request, 0, sent == null ? Map.of() : Map.of("value", sent))
        .acknowledge(REPLY);
    new AggregateAudit(pipeline, AuditOptions.createStrict(1), report)
        .checkRecords(
            history,
            List.of(
                new ServedRecord(
                    request, REPLY, logged == null ? Map.of() : Map.of("value", logged))));
    assertThat(report.isPassed()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"99, false, true", "100, false, false", "999, true, true", "1000, true, false"})
  void aLargeKeyMayLack100MillisOrASecondAfterAFailure(
      long ageMillis, boolean hasFailedNode, boolean expected) {
    Pipeline pipeline =
        TrafficGenerator.createPipeline(40, 1)
            .withAggregates(
                List.of(new Pipeline.Aggregate("value", "merchant_id", "count", null, HOUR)));
    AuditReport report = new AuditReport();
    AggregateAudit audit = new AggregateAudit(pipeline, AuditOptions.createStrict(1), report);
    AtomicLong clock = new AtomicLong(NOW - ageMillis);
    History history = new History(clock::get);
    history.setFailureDetector(() -> hasFailedNode);
    for (int amount = 1; amount <= 300; amount++) {
      ScoreRequest request = createRequest(amount, clock.get());
      history.beginScore(request).acknowledge(REPLY);
      audit.addExample(new ServedRecord(request, REPLY, Map.of("value", 0)));
    }
    clock.set(NOW);
    ScoreRequest request = createRequest(0, NOW);
    history.beginScore(request).acknowledge(REPLY);

    audit.checkRecords(history, List.of(new ServedRecord(request, REPLY, Map.of("value", 299L))));

    assertThat(report.isPassed()).isEqualTo(expected);
  }

  private static boolean auditValue(String function, long clockTime, double value) {
    String feature = function.equals("count") || function.equals("fraud_count") ? null : "amount";
    Pipeline pipeline =
        TrafficGenerator.createPipeline(40, 1)
            .withAggregates(
                List.of(new Pipeline.Aggregate("value", "merchant_id", function, feature, HOUR)));
    AuditReport report = new AuditReport();
    AggregateAudit audit = new AggregateAudit(pipeline, AuditOptions.createStrict(1), report);
    History history = new History(() -> clockTime);
    for (ScoreRequest request :
        List.of(createRequest(100, NOW - HOUR), createRequest(2, NOW - 1), createRequest(4, NOW))) {
      history.beginScore(request).acknowledge(REPLY);
      audit.addExample(new ServedRecord(request, REPLY, Map.of("value", 0)));
    }
    history.beginScore(createRequest(12, NOW - 1));
    history.beginLabels(
        new LabelBatch(
            "customer",
            0,
            List.of(
                new Label("r100", NOW, Label.Value.FRAUD, 0),
                new Label("r2", NOW + 1, Label.Value.FRAUD, 0)),
            null));
    ScoreRequest request = createRequest(6, NOW);
    history.beginScore(request).acknowledge(REPLY);
    audit.checkRecords(history, List.of(new ServedRecord(request, REPLY, Map.of("value", value))));
    return report.isPassed();
  }

  private static ScoreRequest createRequest(int amount, long eventTime) {
    return new ScoreRequest("r" + amount, eventTime, "m", Map.of("amount", (float) amount), 0);
  }
}
