package labeljoin.workload.audit;

import static labeljoin.workload.api.Pipeline.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.RecordReader;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.TrafficGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Audits a run whose aggregates come from a naive reading of its requests. */
class NetworkAuditTest {
  private static final int RATE = 250;
  private static final int PAST_COUNT = 800;
  private static final int PAYMENT_COUNT = PAST_COUNT + 5 * RATE;
  private static final int FIRST_IN_BURST = PAST_COUNT;
  private static final int EARLY_IN_BURST = PAST_COUNT + 400;
  private static final int LATE_IN_BURST = PAST_COUNT + 1200;
  private static final ScoreReply REPLY = new ScoreReply(0.25f, 1);
  private static final CardNetwork NETWORK = new CardNetwork(1, PAST_COUNT / 4, 4, RATE, 1);
  private static final TrafficGenerator GENERATOR =
      TrafficGenerator.builder(
              1,
              ArrivalSchedule.of(0, PAST_COUNT / 28.0)
                  .withGapBefore(PAST_COUNT, 28 * DAY + 1000, RATE * 86_400.0))
          .setNetwork(NETWORK)
          .build();
  private static final List<Map<String, Object>> REQUESTS =
      IntStream.range(0, PAYMENT_COUNT).mapToObj(NetworkAuditTest::readRequest).toList();
  private static final List<double[]> EXACT_VALUES =
      IntStream.range(PAST_COUNT, PAYMENT_COUNT).mapToObj(NetworkAuditTest::computeValues).toList();

  private final Map<Integer, double[]> valuesBySequence = new HashMap<>();
  private final ReplyLog replies = new ReplyLog(PAST_COUNT, ClientShare.ALL);
  private final AuditReport report = new AuditReport();

  NetworkAuditTest() {
    for (int sequence = PAST_COUNT; sequence < PAYMENT_COUNT; sequence++) {
      valuesBySequence.put(sequence, EXACT_VALUES.get(sequence - PAST_COUNT).clone());
      replies.addReply(sequence, 2_000_000, REPLY.score());
    }
  }

  @Test
  void exactValuesPass() {
    NetworkAudit audit = runAudit();

    assertThat(report.getFailedChecks()).isEmpty();
    assertThat(report.getCheckedCount(Check.AGGREGATES)).isGreaterThan(32L * 5 * RATE);
    assertThat(IntStream.range(0, 5 * RATE)).allMatch(audit::hasAllValues);
  }

  @ParameterizedTest
  @CsvSource({
    "card_count_30d, 1",
    "card_count_30d, -1",
    "card_sum_30d, 0.1",
    "card_max_30d, -0.1",
    "card_distinct_count_30d, 1",
    "device_count_1m, -1",
    "card_count_1h, 1",
    "device_sum_1d, -1",
  })
  void wrongValueOfASmallKeyFails(String name, double error) {
    changeValue(EARLY_IN_BURST, name, error);

    runAudit();

    assertThat(report.getFailedChecks()).containsExactly(Check.AGGREGATES);
    assertThat(report.toString()).contains(GENERATOR.getRequestId(EARLY_IN_BURST) + ": " + name);
  }

  @Test
  void violationNamesItsTimeKeyAndRowCount() {
    changeValue(EARLY_IN_BURST, "device_count_1m", -1);

    runAudit();

    assertThat(report.listViolations())
        .singleElement()
        .asString()
        .containsPattern(
            "event_time 1970-01-29T.*, 1.600 s after .*; device \\d+, with 1\\d\\d earlier rows");
  }

  @Test
  void selectsEveryPaymentOfAKeyNear256Rows() {
    NetworkRun run = new NetworkRun(GENERATOR, NETWORK, PAYMENT_COUNT, replies, 1, false);
    KeyAudit audit = new KeyAudit(run, (_, _) -> true, AuditOptions.createStrict(1), report);

    for (int index = 0; index < PAYMENT_COUNT - PAST_COUNT; index++) {
      double[] values = EXACT_VALUES.get(index);
      assertThat(audit.isAtBoundary(index))
          .isEqualTo(
              Stream.of(CardNetwork.KeyKind.values())
                  .mapToDouble(key -> values[key.getAggregateIndex(3, 0)])
                  .anyMatch(rowCount -> rowCount >= 224 && rowCount <= 320));
    }
    assertThat(audit.isAtBoundary(LATE_IN_BURST - PAST_COUNT)).isTrue();
  }

  /** The burst has a payment every 16 ms, and ends 200 ms after the changed one. */
  @ParameterizedTest
  @CsvSource({"-6, true", "-7, false", "12, true", "13, false"})
  void largeKeyMayLackTheLast100MillisOrIncludeLaterPayments(int error, boolean passes) {
    changeValue(LATE_IN_BURST, "device_count_1m", error);

    runAudit();

    assertThat(report.isPassed()).isEqualTo(passes);
  }

  @Test
  void wrongValueOfTheHotMerchantFails() {
    int sequence =
        IntStream.range(PAST_COUNT, PAYMENT_COUNT)
            .filter(each -> GENERATOR.getPayment(each).isHotMerchant())
            .findFirst()
            .orElseThrow();
    changeValue(sequence, "merchant_count_30d", -1);

    runAudit();

    assertThat(report.getFailedChecks()).containsExactly(Check.AGGREGATES);
  }

  @Test
  void paymentNeedNotCountBeforeItsReply() {
    replies.addReply(FIRST_IN_BURST, 4_000_000_000L, REPLY.score());
    changeValue(EARLY_IN_BURST, "device_count_1m", -1);

    runAudit();

    assertThat(report.getFailedChecks()).isEmpty();
  }

  @Test
  void paymentWithoutValuesIsMissingAndNeedNotCount() {
    Arrays.fill(valuesBySequence.get(FIRST_IN_BURST), 16, 32, Double.NaN);
    changeValue(EARLY_IN_BURST, "device_count_1m", -1);

    NetworkAudit audit = runAudit();

    assertThat(report.getFailedChecks()).isEmpty();
    assertThat(audit.hasAllValues(0)).isFalse();
  }

  @Test
  void recordWithAnotherScoreThanTheReplyFails() {
    replies.addReply(FIRST_IN_BURST, 2_000_000, 0.5f);

    runAudit();

    assertThat(report.getFailedChecks()).containsExactly(Check.FEATURES_AS_SERVED);
  }

  @Test
  void lostPaymentFails() {
    valuesBySequence.remove(PAYMENT_COUNT - 1);

    runAudit();

    assertThat(report.getFailedChecks()).containsExactly(Check.NO_LOST_RECORD);
  }

  private void changeValue(int sequence, String name, double error) {
    int index =
        CardNetwork.AGGREGATES.stream().map(Pipeline.Aggregate::name).toList().indexOf(name);
    valuesBySequence.get(sequence)[index] += error;
  }

  private NetworkAudit runAudit() {
    RecordReader reader =
        (_, fromTime, toTime, consumer) ->
            valuesBySequence.forEach(
                (sequence, values) -> {
                  long time = GENERATOR.getSchedule().getEventTime(sequence);
                  if (time >= fromTime && time < toTime) {
                    consumer.accept(GENERATOR.getRequestId(sequence), time, REPLY, values);
                  }
                });
    NetworkAudit audit =
        new NetworkAudit(
            new NetworkRun(GENERATOR, NETWORK, PAYMENT_COUNT, replies, 1, false),
            CardNetwork.AGGREGATES,
            report);
    audit.checkRecords(reader, 1, AuditOptions.createStrict(1));
    return audit;
  }

  private static Map<String, Object> readRequest(int sequence) {
    ScoreRequest request = GENERATOR.toScoreRequest(GENERATOR.getPayment(sequence));
    Map<String, Object> values = new HashMap<>(request.features());
    values.keySet().retainAll(Set.of("card_id", "device_id", "amount_0"));
    values.put("merchant_id", request.merchantId());
    values.put("event_time", request.eventTime());
    return values;
  }

  private static double[] computeValues(int sequence) {
    Map<String, Object> request = REQUESTS.get(sequence);
    Map<String, List<Map<String, Object>>> othersByKey = new HashMap<>();
    double[] values = new double[CardNetwork.AGGREGATES.size()];
    for (int index = 0; index < values.length; index++) {
      Pipeline.Aggregate aggregate = CardNetwork.AGGREGATES.get(index);
      long fromTime = (long) request.get("event_time") - aggregate.windowMillis();
      List<Object> inputs =
          othersByKey
              .computeIfAbsent(
                  aggregate.key(),
                  key ->
                      REQUESTS.subList(0, sequence).stream()
                          .filter(other -> other.get(key).equals(request.get(key)))
                          .toList())
              .stream()
              .filter(other -> (long) other.get("event_time") > fromTime)
              .map(other -> other.get(aggregate.feature()))
              .toList();
      var amounts = inputs.stream().mapToDouble(amount -> (float) amount);
      values[index] =
          switch (aggregate.function()) {
            case "count" -> inputs.size();
            case "sum" -> (float) amounts.sum();
            case "max" -> amounts.max().orElse(Double.NaN);
            default -> new HashSet<>(inputs).size();
          };
    }
    return values;
  }
}
