package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.HOUR_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.SPEED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreRequest;

/**
 * Sends payments with hedges and retries, and checks each logged aggregate against the bounds of
 * rule 14: what was acknowledged before the request must count, and what was sent by its end may.
 */
final class AggregateTraffic {
  private static final long PERIOD_MILLIS = 40;
  private static final long CALL_TIMEOUT_MILLIS = 300;
  private static final int CARD_COUNT = 40;
  private static final long LARGE_KEY_SLACK_MILLIS = 1000;
  private static final long LARGE_KEY_LAG_MILLIS = 100;

  /** Gets half of the payments, which makes it a large key. */
  private static final String LARGE_MERCHANT = "large";

  private static final class Payment {
    final ScoreRequest request;
    final long sentMillis;
    long acknowledgedMillis = Long.MAX_VALUE;
    List<Map<String, Double>> records = List.of();

    Payment(ScoreRequest request, long sentMillis) {
      this.request = request;
      this.sentMillis = sentMillis;
    }

    Object getCard() {
      return request.features().get("card");
    }

    double getAmount() {
      return (Float) request.features().get("amount");
    }
  }

  private final AggregateCluster fixture;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final List<Payment> payments = new ArrayList<>();

  /** Whatever was acknowledged before one of these times had been applied by all copies then. */
  private final List<Long> quietMillis = new ArrayList<>(List.of(0L));

  /** The times of the calls and replies at which a scorer was down. */
  private final NavigableSet<Long> failureMillis = new TreeSet<>();

  private boolean isSending = true;

  AggregateTraffic(AggregateCluster fixture) {
    this.fixture = fixture;
    simulator = fixture.simulator;
    random = simulator.getRandom().split();
    sendPayment();
  }

  private void sendPayment() {
    if (isSending) {
      Payment payment =
          new Payment(
              AggregateCluster.createRequest(
                  "r" + payments.size(),
                  simulator.getEventTime() - random.nextLong(200 * SPEED),
                  random.nextBoolean() ? LARGE_MERCHANT : "m" + random.nextInt(20),
                  "c" + random.nextInt(CARD_COUNT),
                  1 + random.nextInt(1000),
                  0),
              simulator.getNowMillis());
      payments.add(payment);
      callScorer(payment);
      if (random.nextInt(5) == 0) {
        simulator.scheduleMillis(random.nextInt(4), () -> callScorer(payment));
      }
    }
    simulator.scheduleMillis(random.nextLong(2 * PERIOD_MILLIS), this::sendPayment);
  }

  private void recordFailures() {
    if (fixture.cluster.hasFailedScorer()) {
      failureMillis.add(simulator.getNowMillis());
    }
  }

  private void callScorer(Payment payment) {
    recordFailures();
    fixture
        .cluster
        .score(fixture.cluster.chooseScorer(), payment.request, CALL_TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              recordFailures();
              if (failure == null) {
                payment.acknowledgedMillis =
                    Math.min(payment.acknowledgedMillis, simulator.getNowMillis());
              } else if (payment.acknowledgedMillis == Long.MAX_VALUE) {
                simulator.scheduleMillis(100, () -> callScorer(payment));
              }
            });
  }

  /** Waits until every payment is acknowledged and applied, on a cluster without faults. */
  void settle() {
    isSending = false;
    fixture.waitUntilReplicated();
    simulator.waitUntil(
        "every payment is acknowledged",
        () -> payments.stream().allMatch(payment -> payment.acknowledgedMillis < Long.MAX_VALUE),
        AggregateCluster.TIMEOUT_MILLIS);
    fixture.applyCuts();
    quietMillis.add(simulator.getNowMillis());
    isSending = true;
  }

  /** Returns the send times of the payments that have a record without some aggregate. */
  List<Long> checkRecords() {
    settle();
    isSending = false;
    payments.forEach(
        payment -> payment.records = fixture.readAggregates(payment.request.requestId()));
    for (Payment payment : payments) {
      assertThat(payment.records).as("%s", payment.request).isNotEmpty();
      checkValue(payment, "card_count", Payment::getCard, 4, rows -> (double) rows.count());
      checkValue(
          payment,
          "card_sum",
          Payment::getCard,
          1,
          rows -> rows.mapToDouble(Payment::getAmount).sum());
      checkValue(
          payment,
          "card_max",
          Payment::getCard,
          4,
          rows -> rows.mapToDouble(Payment::getAmount).max().orElse(0));
      checkValue(
          payment,
          "card_merchants",
          Payment::getCard,
          4,
          rows -> (double) rows.map(row -> row.request.merchantId()).distinct().count());
      checkValue(
          payment,
          "merchant_count",
          row -> row.request.merchantId(),
          4,
          rows -> (double) rows.count());
      checkValue(
          payment,
          "merchant_sum",
          row -> row.request.merchantId(),
          4,
          rows -> rows.mapToDouble(Payment::getAmount).sum());
      checkValue(
          payment,
          "merchant_cards",
          row -> row.request.merchantId(),
          1,
          rows -> (double) rows.map(Payment::getCard).distinct().count());
    }
    return payments.stream()
        .filter(payment -> !hasValues(payment, "card") || !hasValues(payment, "merchant"))
        .map(payment -> payment.sentMillis)
        .toList();
  }

  private static boolean hasValues(Payment payment, String keyName) {
    return payment.records.stream().allMatch(values -> values.containsKey(keyName + "_count"));
  }

  /** {@code function} must not fall when a row is added. */
  private void checkValue(
      Payment payment,
      String name,
      Function<Payment, Object> getKey,
      int windowHours,
      ToDoubleFunction<Stream<Payment>> function) {
    Object key = getKey.apply(payment);
    long slackMillis = key.equals(LARGE_MERCHANT) ? LARGE_KEY_SLACK_MILLIS : 0;
    long lagMillis =
        failureMillis
                .subSet(payment.sentMillis - slackMillis, payment.sentMillis + slackMillis)
                .isEmpty()
            ? Math.min(slackMillis, LARGE_KEY_LAG_MILLIS)
            : slackMillis;
    long toTime = payment.request.eventTime();
    long fromTime = toTime - windowHours * HOUR_MILLIS;
    long earliestTime = fromTime - (slackMillis > 0 ? windowHours * HOUR_MILLIS / 30 : 0);
    long lastQuietMillis =
        quietMillis.stream().filter(millis -> millis <= payment.sentMillis).toList().getLast();
    List<Payment> optional =
        payments.stream()
            .filter(other -> !other.equals(payment) && getKey.apply(other).equals(key))
            .filter(other -> other.request.eventTime() > earliestTime)
            .filter(other -> other.request.eventTime() <= toTime + slackMillis * SPEED)
            .toList();
    Stream<Payment> required =
        optional.stream()
            .filter(
                other ->
                    other.request.eventTime() > fromTime && other.request.eventTime() <= toTime)
            .filter(
                other ->
                    other.acknowledgedMillis < lastQuietMillis
                        || (other.acknowledgedMillis < payment.sentMillis - lagMillis
                            && hasValues(other, name.substring(0, name.indexOf('_')))));
    double min = function.applyAsDouble(required);
    double max = function.applyAsDouble(optional.stream());
    for (Map<String, Double> values : payment.records) {
      if (values.containsKey(name)) {
        assertThat(values.get(name))
            .as("%s of %s, sent at %d ms", name, payment.request, payment.sentMillis)
            .isBetween(min, max);
      }
    }
  }
}
