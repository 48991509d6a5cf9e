package labeljoin.connectors.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import labeljoin.connectors.payment.FileAggregates;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.testkit.SimulatedDisk;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a file's values with a scan of all its payments. The times have many ties. */
class HistoryAggregatesPropertyTest {
  private static final int PAYMENT_COUNT = 2500;
  private static final long WINDOW_MILLIS = 3000;
  private static final long DEDUPE_WINDOW_MILLIS = 500;
  private static final long NEVER = Long.MAX_VALUE;
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: [{name: amount, type: float64}, {name: card, type: int64}]
              aggregates:
                - {name: count, key: card, function: count, window: 3s}
                - {name: short_count, key: card, function: count, window: 1s}
                - {name: sum, key: card, function: sum, feature: amount, window: 3s}
                - {name: mean, key: card, function: mean, feature: amount, window: 3s}
                - {name: max, key: card, function: max, feature: amount, window: 3s}
                - {name: ratio, key: card, function: ratio_to_mean, feature: amount, window: 3s}
                - {name: merchants, key: card, function: distinct_count, feature: merchant_id, window: 3s}
                - {name: frauds, key: card, function: fraud_count, window: 3s}
              label_sources: [{name: issuer}]
              """)
          .initialSchema();

  /** It is fraud in {@code [fraudTime, reversalTime)}. */
  private record Payment(
      String id,
      long time,
      String merchantId,
      @Nullable Long card,
      @Nullable Double amount,
      long fraudTime,
      long reversalTime) {}

  /** One row of a payment, at {@code time}. */
  private record Row(Payment payment, long time, @Nullable LabelValue label, long labelTime) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void equalsTheOracleInAnyOrderOfTheRows(long seed) {
    Random random = new Random(seed);
    List<Payment> payments = new ArrayList<>();
    List<Row> rows = new ArrayList<>();
    Map<String, Long> clusterTimes = new HashMap<>();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      Payment payment = createPayment(random, index);
      payments.add(payment);
      rows.add(
          new Row(
              payment,
              payment.time,
              payment.fraudTime == NEVER ? null : LabelValue.FRAUD,
              payment.fraudTime));
      long lastRowTime = payment.time;
      boolean hasRetry = payment.reversalTime == NEVER && random.nextInt(10) == 0;
      if (hasRetry) {
        lastRowTime += random.nextInt(2) * DEDUPE_WINDOW_MILLIS;
      }
      // An interrupted import has stored these, or a live attempt.
      if (random.nextInt(hasRetry ? 2 : 25) == 0) {
        clusterTimes.put(
            payment.id,
            (random.nextBoolean() ? payment.time : lastRowTime)
                + random.nextInt(-1, 2) * DEDUPE_WINDOW_MILLIS);
      }
      if (payment.reversalTime != NEVER) {
        rows.add(new Row(payment, payment.time, LabelValue.LEGIT, payment.reversalTime));
      } else if (lastRowTime - clusterTimes.getOrDefault(payment.id, lastRowTime)
          > DEDUPE_WINDOW_MILLIS) {
        // By rule 3, a row two windows after the cluster's prediction is another one.
        Payment nextUse =
            new Payment(
                payment.id,
                lastRowTime,
                payment.merchantId,
                payment.card,
                payment.amount,
                NEVER,
                NEVER);
        payments.add(nextUse);
        rows.add(new Row(nextUse, lastRowTime, null, 0));
      } else if (hasRetry) {
        rows.add(new Row(payment, lastRowTime, null, 0));
      }
    }
    assertThat(payments).hasSizeGreaterThan(PAYMENT_COUNT);
    long otherTime = 10L * random.nextInt(-600, 600);
    Map<Payment, Map<String, Double>> values =
        computeHistory(rows, clusterTimes, otherTime, 1 << 20, random);

    // With this memory, the large key fits into its buffer.
    assertThat(computeHistory(rows, clusterTimes, otherTime, 256 << 20, random)).isEqualTo(values);
    for (Payment payment : payments) {
      Map<String, Double> actual = Objects.requireNonNull(values.get(payment));
      Map<String, Double> expected = computeExpected(payments, payment, otherTime);
      assertThat(actual.keySet()).as("%s", payment).isEqualTo(expected.keySet());
      expected.forEach(
          (name, value) ->
              assertThat(actual.get(name))
                  .as("%s of %s", name, payment)
                  .isCloseTo(value, within(1e-6)));
    }
  }

  /** Card 0 is a large key, with so few merchants that a longer window has no more of them. */
  private static Payment createPayment(Random random, int index) {
    boolean isLarge = random.nextBoolean();
    long time = 10L * random.nextInt(-500, 500);
    long fraudTime = random.nextInt(5) == 0 ? time + 10L * random.nextInt(400) : NEVER;
    return new Payment(
        "p" + index,
        time,
        "m" + random.nextInt(isLarge ? 3 : 20),
        random.nextInt(20) == 0 ? null : (Long) (isLarge ? 0L : random.nextLong(1, 100)),
        random.nextInt(10) == 0 ? null : (Double) (1.0 + random.nextInt(1000)),
        fraudTime,
        fraudTime != NEVER && random.nextBoolean()
            ? fraudTime + 10L * random.nextInt(1, 200)
            : NEVER);
  }

  /** Also checks that exactly one row of each payment, at its earliest time, is not skipped. */
  private static Map<Payment, Map<String, Double>> computeHistory(
      List<Row> rows,
      Map<String, Long> clusterTimes,
      long otherTime,
      long memoryBytes,
      Random random) {
    Collections.shuffle(rows, random);
    try (HistoryAggregates history =
        new HistoryAggregates(
            SCHEMA, DEDUPE_WINDOW_MILLIS, _ -> SimulatedDisk.createStandalone(), memoryBytes)) {
      history.addRows(writer -> addRows(rows, clusterTimes, otherTime, writer));
      history.computeValues();
      Map<Payment, Map<String, Double>> valuesByPayment = new HashMap<>();
      for (List<Row> chunk : Lists.partition(rows, 1 + random.nextInt(100))) {
        RowValues values = history.readValues(chunk.size());
        for (int index = 0; index < chunk.size(); index++) {
          Row row = chunk.get(index);
          if (!values.isSkipped(index)) {
            assertThat(row.time).isEqualTo(row.payment.time);
            assertThat(valuesByPayment.put(row.payment, mapValues(values, index))).isNull();
          }
        }
      }
      return valuesByPayment;
    }
  }

  private static void addRows(
      List<Row> rows,
      Map<String, Long> clusterTimes,
      long otherTime,
      HistoryAggregates.RowWriter writer) {
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      writer.addPayment(
          index,
          createRecord(row),
          row.label == null
              ? null
              : FileAggregates.createLabelEvent(
                  row.payment.id, row.labelTime, row.label, 0, false));
    }
    clusterTimes.forEach(
        (id, time) -> writer.addClusterPrediction(id.getBytes(StandardCharsets.UTF_8), time));
    // This one is another use of an id.
    Payment reused =
        rows.stream()
            .map(Row::payment)
            .max(Comparator.comparingLong(item -> Math.abs(item.time - otherTime)))
            .orElseThrow();
    writer.addClusterPrediction(reused.id.getBytes(StandardCharsets.UTF_8), otherTime);
  }

  private static Map<String, Double> mapValues(RowValues values, int row) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    values.copyValues(row, record);
    Map<String, Double> valuesByName = new HashMap<>();
    for (int index = 0; index < record.getFeatureCount(); index++) {
      if (record.isPresent(index)) {
        valuesByName.put(SCHEMA.features().get(index).name(), record.getNumber(index));
      }
    }
    return valuesByName;
  }

  private static Map<String, Double> computeExpected(
      List<Payment> payments, Payment own, long otherTime) {
    Map<String, Double> values = new HashMap<>();
    if (own.card == null) {
      return values;
    }
    List<Payment> others =
        payments.stream().filter(item -> own.card.equals(item.card) && !item.equals(own)).toList();
    if (!isInWindow(otherTime, own, 1000)) {
      values.put(
          "short_count",
          (double) others.stream().filter(item -> isInWindow(item.time, own, 1000)).count());
    }
    if (isInWindow(otherTime, own, WINDOW_MILLIS)) {
      return values;
    }
    List<Payment> window =
        others.stream().filter(item -> isInWindow(item.time, own, WINDOW_MILLIS)).toList();
    DoubleSummaryStatistics amounts =
        window.stream()
            .map(Payment::amount)
            .filter(Objects::nonNull)
            .mapToDouble(amount -> amount)
            .summaryStatistics();
    values.put("count", (double) window.size());
    values.put("sum", amounts.getSum());
    values.put("merchants", (double) window.stream().map(Payment::merchantId).distinct().count());
    values.put(
        "frauds",
        (double)
            others.stream()
                .filter(
                    item ->
                        isInWindow(item.fraudTime, own, WINDOW_MILLIS)
                            && item.reversalTime > own.time)
                .count());
    if (amounts.getCount() > 0) {
      values.put("mean", amounts.getAverage());
      values.put("max", amounts.getMax());
      if (own.amount != null) {
        values.put("ratio", own.amount / amounts.getAverage());
      }
    }
    return values;
  }

  private static boolean isInWindow(long time, Payment own, long windowMillis) {
    return time > own.time - windowMillis && time <= own.time;
  }

  private static PredictionRecord createRecord(Row row) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId(row.payment.id);
    record.setMerchantId(row.payment.merchantId);
    record.eventTime = row.time;
    if (row.payment.amount != null) {
      record.setFloat64(0, row.payment.amount);
    }
    if (row.payment.card != null) {
      record.setBits(1, row.payment.card);
    }
    return record;
  }
}
