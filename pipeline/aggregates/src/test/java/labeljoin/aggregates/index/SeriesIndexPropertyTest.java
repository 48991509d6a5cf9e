package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.KeyValueStore;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedStore;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Compares the trees with a list of payments, at sizes that give many levels. */
class SeriesIndexPropertyTest {
  private static final long WINDOW_MILLIS = 3000;
  private static final long SLACK_MILLIS = 20;
  private static final long DEDUPE_WINDOW_MILLIS = 100;
  private static final int MAX_SMALL_KEY_ROW_COUNT = 8;
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: [{name: amount, type: float64}, {name: card, type: int64}]
              aggregates:
                - {name: count, key: merchant_id, function: count, window: 3s}
                - {name: sum, key: merchant_id, function: sum, feature: amount, window: 3s}
                - {name: max, key: merchant_id, function: max, feature: amount, window: 3s}
                - {name: cards, key: merchant_id, function: distinct_count, feature: card, window: 3s}
              label_sources: [{name: issuer}]
              """)
          .initialSchema();
  private static final Series SERIES =
      Series.listSeries(Declaration.listDeclarations(SCHEMA), new IdHasher(1)).getFirst();

  private record Payment(String id, String merchantId, long time, double amount, long card) {
    Payment withTime(long otherTime) {
      return new Payment(id, merchantId, otherTime, amount, card);
    }
  }

  private final KeyValueStore store = new SimulatedStore(SimulatedDisk.createStandalone(), "a");

  @Property(seed = "1", tries = 30)
  void answersAsAListOfPaymentsDoes(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 2000) int cardCount,
      @ForAll @IntRange(min = 1, max = 1000) int maxDelayMillis) {
    SplittableRandom random = new SplittableRandom(seed);
    SeriesIndex index = openIndex(random);
    List<Payment> payments = new ArrayList<>();
    for (long now = 0; payments.size() < 1500; now += random.nextInt(10)) {
      boolean isRetry = random.nextInt(10) == 0 && !payments.isEmpty();
      Payment payment =
          isRetry
              ? payments.get(payments.size() - 1 - random.nextInt(Math.min(20, payments.size())))
              : new Payment(
                  "r" + payments.size(),
                  "m" + Integer.numberOfTrailingZeros(random.nextInt()) / 3,
                  (now - random.nextInt(maxDelayMillis)) / 5 * 5,
                  random.nextInt(-100, 1000),
                  random.nextInt(cardCount));
      // A retry may have another time, while its prediction keeps the first.
      Payment sent = isRetry ? payment.withTime(payment.time + random.nextInt(-50, 50)) : payment;
      KeyRows request = createRows(sent, 0);
      Answer answer = index.answerAndCount(request);
      checkValues(
          sent,
          payments,
          Answer.mergeAnswers(
              new Query(SERIES, request.rows(), DEDUPE_WINDOW_MILLIS), answer, answer));
      if (!isRetry) {
        payments.add(payment);
      }
      index.applyChange(createRows(payments.get(random.nextInt(payments.size())), now + 1));
      if (random.nextInt(100) == 0) {
        index.writeMetadata(new byte[0]);
        index = openIndex(random);
        index.raiseMinRequestTime(now - 1500);
        deleteExpiredRows(index);
      }
    }

    index.raiseMinRequestTime(Integer.MAX_VALUE);
    deleteExpiredRows(index);
    assertThat(store.listEntries(new byte[0], 10)).as("only the metadata is left").hasSize(1);
  }

  private SeriesIndex openIndex(SplittableRandom random) {
    var shape = new SeriesIndex.Shape(MAX_SMALL_KEY_ROW_COUNT, 4, 3);
    return new SeriesIndex(
        store, List.of(SERIES), shape, random.nextInt(1 << 20), DEDUPE_WINDOW_MILLIS, SLACK_MILLIS);
  }

  private static void deleteExpiredRows(SeriesIndex index) {
    index.writeMetadata(new byte[0]);
    for (SeriesKey key = SeriesIndex.FIRST_KEY; key != null; ) {
      key = index.deleteExpiredRows(key, 3);
    }
    index.writeMetadata(new byte[0]);
  }

  private static KeyRows createRows(Payment payment, long cut) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId(payment.id);
    record.setMerchantId(payment.merchantId);
    record.setFloat64(0, payment.amount);
    record.setBits(1, payment.card);
    KeyRows change = Objects.requireNonNull(SERIES.createChange(record));
    SERIES.addPayment(change.rows(), record, payment.time, 0, cut);
    return change;
  }

  private static void checkValues(Payment payment, List<Payment> payments, double[] values) {
    List<Payment> exact = selectOthers(payment, payments, 0, 0);
    double[] amounts = exact.stream().mapToDouble(Payment::amount).toArray();
    assertThat(values[0]).isEqualTo(exact.size());
    assertThat(values[1]).isEqualTo(DoubleStream.of(amounts).sum());
    assertThat(values[2])
        .isEqualTo(DoubleStream.of(amounts).max().orElse(Double.NEGATIVE_INFINITY));
    double minCount = countCards(exact);
    double maxCount =
        exact.size() <= MAX_SMALL_KEY_ROW_COUNT
            ? minCount
            : countCards(selectOthers(payment, payments, WINDOW_MILLIS / 30, SLACK_MILLIS));
    assertThat(values[3])
        .isCloseTo(
            Math.clamp(values[3], minCount, maxCount), withinPercentage(minCount > 64 ? 5 : 0));
  }

  private static double countCards(List<Payment> payments) {
    return (double) payments.stream().mapToLong(Payment::card).distinct().count();
  }

  private static List<Payment> selectOthers(
      Payment payment, List<Payment> payments, long earlierMillis, long laterMillis) {
    return payments.stream()
        .filter(
            other -> other.merchantId.equals(payment.merchantId) && !other.id.equals(payment.id))
        .filter(other -> other.time > payment.time - WINDOW_MILLIS - earlierMillis)
        .filter(other -> other.time <= payment.time + laterMillis)
        .toList();
  }
}
