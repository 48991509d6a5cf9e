package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.ByteReader;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Compares an index with a list of payments, at sizes that give many levels. */
class SeriesIndexPropertyTest {
  private static final long[] WINDOWS_MILLIS = {1000, 3000};
  private static final long SLACK_MILLIS = 20;
  private static final int MAX_SMALL_KEY_ROW_COUNT = 8;
  private static final int MAX_MEMORY_BYTES = 1 << 20;
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: [{name: amount, type: float64}, {name: card, type: int64}]
              aggregates:
                - {name: count_1, key: merchant_id, function: count, window: 1s}
                - {name: sum_1, key: merchant_id, function: sum, feature: amount, window: 1s}
                - {name: max_1, key: merchant_id, function: max, feature: amount, window: 1s}
                - {name: cards_1, key: merchant_id, function: distinct_count, feature: card, window: 1s}
                - {name: count, key: merchant_id, function: count, window: 3s}
                - {name: sum, key: merchant_id, function: sum, feature: amount, window: 3s}
                - {name: max, key: merchant_id, function: max, feature: amount, window: 3s}
                - {name: cards, key: merchant_id, function: distinct_count, feature: card, window: 3s}
              label_sources: [{name: issuer}]
              """)
          .initialSchema();

  private record Payment(
      String id, String merchantId, long time, double amount, long card, int attempt) {
    Payment withTime(long otherTime) {
      return new Payment(id, merchantId, otherTime, amount, card, attempt);
    }

    Payment withNextAttempt(double otherAmount) {
      return new Payment(id, merchantId, time, otherAmount, card, attempt + 1);
    }
  }

  private final List<Payment> payments = new ArrayList<>();

  /** A large key's distinct count may keep their values. */
  private final List<Payment> erasedPayments = new ArrayList<>();

  private IndexFixture fixture = createFixture(SeriesIndex.Shape.DEFAULT, 64 << 20);

  @Property(seed = "1", tries = 30)
  void answersAsAListOfPaymentsDoes(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 2000) int cardCount,
      @ForAll @IntRange(min = 1, max = 1000) int maxDelayMillis) {
    SplittableRandom random = new SplittableRandom(seed);
    fixture =
        createFixture(
            new SeriesIndex.Shape(MAX_SMALL_KEY_ROW_COUNT, 4, 3), random.nextInt(MAX_MEMORY_BYTES));
    payments.clear();
    erasedPayments.clear();
    // Half of the tries only repeat payments, so that every distinct count has narrow bounds.
    boolean changesPayments = random.nextBoolean();
    for (long now = 0; payments.size() < 1500; now += random.nextInt(10)) {
      boolean isRetry = random.nextInt(10) == 0 && !payments.isEmpty();
      int index = payments.size() - 1 - random.nextInt(Math.clamp(payments.size(), 1, 20));
      Payment payment =
          isRetry
              ? payments.get(index)
              : new Payment(
                  "r" + (payments.size() + erasedPayments.size()),
                  "m" + Integer.numberOfTrailingZeros(random.nextInt()) / 3,
                  (now - random.nextInt(maxDelayMillis)) / 5 * 5,
                  random.nextInt(-100, 1000),
                  random.nextInt(cardCount),
                  0);
      boolean isChanged = isRetry && changesPayments && random.nextBoolean();
      if (isChanged) {
        payment = payment.withNextAttempt(random.nextInt(-100, 1000));
        payments.set(index, payment);
      }
      // A retry may have another time, while its prediction keeps the first.
      boolean isShifted = isRetry && random.nextInt(3) > 0;
      Payment sent = isShifted ? payment.withTime(payment.time + random.nextInt(-50, 50)) : payment;
      checkValues(sent, fixture.answerRequest(createRows(sent, 0)), MAX_SMALL_KEY_ROW_COUNT);
      if (!isRetry) {
        payments.add(payment);
      } else if (isChanged && isShifted) {
        // The values of an attempt with another time count once its cut is applied.
        fixture.index.applyChange(createRows(payment, now + 1));
      }
      fixture.index.applyChange(createRows(payments.get(random.nextInt(payments.size())), now + 1));
      if (changesPayments && random.nextInt(30) == 0) {
        erasePayment(payments.remove(random.nextInt(payments.size())), now + 1);
      }
      if (random.nextInt(30) == 0) {
        fixture.flushStore(false);
      } else if (random.nextInt(100) == 0) {
        fixture.reopenIndex(random.nextInt(MAX_MEMORY_BYTES));
        fixture.index.raiseMinRequestTime(now - 1500);
        fixture.sweepStore();
      }
    }

    fixture.index.raiseMinRequestTime(Integer.MAX_VALUE);
    fixture.sweepStore();
    fixture.sweepStore();
    assertThat(fixture.store.getEntryCount()).isZero();
    assertThat(fixture.store.getDiskBytes()).isZero();
  }

  /** The counts are high enough for snapshots, and late rows make some of those unusable. */
  @Example
  void answersRetriesOfAHotKeyAsOfTheirTime() {
    SplittableRandom random = new SplittableRandom(1);
    for (int time = 0; time < 5000; time++) {
      for (int count = 0; count < (time == 4500 ? 2000 : 3 + time / 1000); count++) {
        Payment payment =
            new Payment(
                "r" + payments.size(), "m", time == 4500 ? 3000 : time, 1, random.nextLong(), 0);
        fixture.answerRequest(createRows(payment, 0));
        payments.add(payment);
      }
      if (time % 50 == 49) {
        Payment retry = payments.get(random.nextInt(payments.size()));
        checkValues(retry, fixture.answerRequest(createRows(retry, 0)), 256);
      }
    }
  }

  @Example
  void answersOtherBatchesWhileOneWaitsForTheDisk() {
    IntStream.range(0, 200)
        .forEach(key -> payments.add(new Payment("r" + key, "m" + key, 0, key, 0, 0)));
    payments.forEach(payment -> fixture.index.applyChange(createRows(payment, 1)));
    fixture.flushStore(false);
    List<Payment> probes =
        payments.stream().map(item -> new Payment("p", item.merchantId, 1, 0, 0, 0)).toList();
    List<KeyRows> requests = probes.stream().map(probe -> createRows(probe, 0)).toList();
    List<String> answeredBatches = new ArrayList<>();

    fixture.index.answerBatch(
        IndexFixture.encodeBatch(requests), fixture.loop, _ -> answeredBatches.add("cold"));
    fixture.index.answerBatch(
        IndexFixture.encodeBatch(List.of(createRows(new Payment("q", "new", 1, 0, 0, 0), 0))),
        fixture.loop,
        _ -> answeredBatches.add("new key"));
    fixture.loop.runForMillis(1000);

    assertThat(answeredBatches).containsExactly("new key", "cold");
    fixture.reopenIndex(MAX_MEMORY_BYTES);
    List<double[]> values = fixture.answerRequests(requests);
    IntStream.range(0, 200).forEach(key -> checkValues(probes.get(key), values.get(key), 256));
  }

  /** The join's row needs no look-up of its id only if it is far older than every request. */
  @Property(seed = "1", tries = 2)
  void theJoinsRowReplacesALaterAttemptOfTheFirstRequest(@ForAll boolean isReopened) {
    fixture = createFixture(SeriesIndex.Shape.DEFAULT, 64 << 20);
    payments.clear();
    for (int time = 0; time < 1000; time++) {
      payments.add(new Payment("r" + time, "m", time, 1, 0, 0));
      fixture.index.applyChange(createRows(payments.getLast(), 1));
    }
    Payment first = new Payment("first", "m", 1000, 1, 0, 0);
    payments.add(first);
    fixture.answerRequest(createRows(first.withTime(1000 + IndexFixture.DEDUPE_WINDOW_MILLIS), 0));
    if (isReopened) {
      fixture.reopenIndex(MAX_MEMORY_BYTES);
    }

    fixture.index.applyChange(createRows(first, 2));

    Payment probe = new Payment("probe", "m", 1200, 1, 0, 0);
    checkValues(probe, fixture.answerRequest(createRows(probe, 0)), 256);
  }

  @Example
  void anErasedAmountLeavesEveryFileOfASmallAndOfALargeKey() {
    double amount = Math.PI;
    for (int index = 0; index < 1000; index++) {
      boolean isErased = index == 0 || index == 500;
      String merchantId = index < 5 ? "small" : "large";
      payments.add(new Payment("r" + index, merchantId, index, isErased ? amount : 1, 0, 0));
      fixture.index.applyChange(createRows(payments.getLast(), 1));
    }
    fixture.sweepStore();
    fixture.sweepStore();
    assertThat(countStoredCopies(amount)).isGreaterThanOrEqualTo(2);
    fixture.reopenIndex(MAX_MEMORY_BYTES);

    erasePayment(payments.get(0), 2);
    erasePayment(payments.get(500), 2);
    fixture.sweepStore();
    fixture.sweepStore();

    assertThat(countStoredCopies(amount)).isZero();
  }

  private long countStoredCopies(double amount) {
    long count = 0;
    for (String name : fixture.disk.list("a")) {
      byte[] content = fixture.disk.readAll("a/" + name);
      for (int offset = 0; offset + Double.BYTES <= content.length; offset++) {
        count += ByteReader.getLong(content, offset) == Double.doubleToLongBits(amount) ? 1 : 0;
      }
    }
    return count;
  }

  private static IndexFixture createFixture(SeriesIndex.Shape shape, long memoryBytes) {
    return new IndexFixture(SCHEMA, shape, SLACK_MILLIS, memoryBytes);
  }

  private void erasePayment(Payment payment, long cut) {
    KeyRows change = createRows(payment, cut);
    long id = change.rows().getId(0);
    change.rows().removeRows(0, 1);
    change.rows().addRow(payment.time, id, Integer.MAX_VALUE, cut, true);
    fixture.index.applyChange(change);
    erasedPayments.add(payment);
  }

  private KeyRows createRows(Payment payment, long cut) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId(payment.id);
    record.setMerchantId(payment.merchantId);
    record.setFloat64(0, payment.amount);
    record.setBits(1, payment.card);
    KeyRows change = Objects.requireNonNull(fixture.series.createChange(record));
    fixture.series.addPayment(change.rows(), record, payment.time, payment.attempt, cut);
    return change;
  }

  private void checkValues(Payment payment, double[] allValues, int maxSmallKeyRowCount) {
    long maxWindowMillis = WINDOWS_MILLIS[1] + WINDOWS_MILLIS[1] / 30;
    List<Payment> nearby = selectOthers(payment, payments, maxWindowMillis, SLACK_MILLIS);
    List<Payment> nearbyOrErased = new ArrayList<>(nearby);
    nearbyOrErased.addAll(selectOthers(payment, erasedPayments, maxWindowMillis, SLACK_MILLIS));
    boolean isSmall =
        selectOthers(payment, nearby, WINDOWS_MILLIS[1], 0).size() <= maxSmallKeyRowCount;
    for (int window = 0; window < WINDOWS_MILLIS.length; window++) {
      double[] values = Arrays.copyOfRange(allValues, 4 * window, 4 * window + 4);
      long windowMillis = WINDOWS_MILLIS[window];
      List<Payment> exact = selectOthers(payment, nearby, windowMillis, 0);
      double[] amounts = exact.stream().mapToDouble(Payment::amount).toArray();
      assertThat(values[0]).isEqualTo(exact.size());
      assertThat(values[1]).isEqualTo(DoubleStream.of(amounts).sum());
      assertThat(values[2])
          .isEqualTo(DoubleStream.of(amounts).max().orElse(Double.NEGATIVE_INFINITY));
      List<Payment> tolerated =
          isSmall
              ? exact
              : selectOthers(
                  payment, nearbyOrErased, windowMillis + windowMillis / 30, SLACK_MILLIS);
      double minCount = countCards(exact);
      assertThat(values[3])
          .isCloseTo(
              Math.clamp(values[3], minCount, countCards(tolerated)),
              withinPercentage(minCount > 64 ? 5 : 0));
    }
  }

  private static double countCards(List<Payment> payments) {
    LongOpenHashSet cards = new LongOpenHashSet(payments.size());
    payments.forEach(payment -> cards.add(payment.card));
    return cards.size();
  }

  private static List<Payment> selectOthers(
      Payment payment, List<Payment> payments, long windowMillis, long laterMillis) {
    List<Payment> others = new ArrayList<>();
    for (Payment other : payments) {
      if (other.time > payment.time - windowMillis
          && other.time <= payment.time + laterMillis
          && other.merchantId.equals(payment.merchantId)
          && !other.id.equals(payment.id)) {
        others.add(other);
      }
    }
    return others;
  }
}
