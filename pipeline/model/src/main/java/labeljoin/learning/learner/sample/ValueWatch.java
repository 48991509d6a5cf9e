package labeljoin.learning.learner.sample;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.Times;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Input;

/**
 * Finds the values of strings that have far more fraud than the mean, from all changes, and gives
 * their rows a minimum probability of being sampled.
 *
 * <p>At 40,000 payments a second the sample holds one negative in 100,000. An attack on one card
 * prefix then has no sampled negative, whatever the sample prefers, and so no known fraud rate.
 */
public final class ValueWatch {
  private static final double HALF_LIFE_MILLIS = 86_400_000;
  private static final double MAX_IDLE_MILLIS = 10 * HALF_LIFE_MILLIS;
  private static final int MAX_COUNTER_COUNT = 1 << 17;
  private static final int MAX_WATCHED_COUNT = 64;

  /** A watched value has at least this many times the mean fraud rate, less a standard error. */
  private static final double MIN_RATE_RATIO = 16;

  private static final double MIN_FRAUD_COUNT = 3;

  /** The sample takes about this many rows of each class in a half-life, for a watched value. */
  private static final double TARGET_ROW_COUNT = 100;

  /** The minimum inclusion probabilities of a row, if it is flagged and if its label is 0. */
  public record Floors(double flagged, double negative) {
    static final Floors NONE = new Floors(0, 0);
  }

  /** The decayed counts of one value since its first fraud, which is not counted. */
  private static final class Counter {
    double fraudCount;
    double expectedFraudCount;
    double paymentCount;

    /** The order in which counters were created or last had fraud. */
    long sequence;

    long lastFraudTime;

    double flaggedFloor;
    double negativeFloor;
  }

  /** The counters' fields, in ascending order of their keys. */
  public record State(
      long[] keys,
      double[] fraudCounts,
      double[] expectedFraudCounts,
      double[] paymentCounts,
      long[] sequences,
      long[] lastFraudTimes,
      long time) {}

  private static final Comparator<Counter> BY_FRAUD_COUNT =
      Comparator.<Counter>comparingDouble(counter -> counter.fraudCount)
          .thenComparingLong(counter -> counter.sequence)
          .reversed();

  private final Long2ObjectOpenHashMap<Counter> counters = new Long2ObjectOpenHashMap<>();
  private List<Input> inputs = List.of();
  private long time;
  private long nextSequence;

  public ValueWatch(State state) {
    for (int index = 0; index < state.keys().length; index++) {
      Counter counter = new Counter();
      counter.fraudCount = state.fraudCounts()[index];
      counter.expectedFraudCount = state.expectedFraudCounts()[index];
      counter.paymentCount = state.paymentCounts()[index];
      counter.sequence = state.sequences()[index];
      counter.lastFraudTime = state.lastFraudTimes()[index];
      counters.put(state.keys()[index], counter);
    }
    time = state.time();
  }

  public static State createState() {
    return new State(
        new long[0],
        new double[0],
        new double[0],
        new double[0],
        new long[0],
        new long[0],
        Times.NONE);
  }

  public State getState() {
    long[] keys = counters.keySet().longStream().sorted().toArray();
    List<Counter> sorted = Arrays.stream(keys).mapToObj(counters::get).toList();
    return new State(
        keys,
        sorted.stream().mapToDouble(counter -> counter.fraudCount).toArray(),
        sorted.stream().mapToDouble(counter -> counter.expectedFraudCount).toArray(),
        sorted.stream().mapToDouble(counter -> counter.paymentCount).toArray(),
        sorted.stream().mapToLong(counter -> counter.sequence).toArray(),
        sorted.stream().mapToLong(counter -> counter.lastFraudTime).toArray(),
        time);
  }

  /** Decays the counts to {@code cutTime}, and chooses the values to watch in this round. */
  public void beginRound(Schema schema, long cutTime) {
    inputs =
        Stream.concat(
                Stream.of(new Input(Input.Kind.MERCHANT, 0, null)),
                IntStream.range(0, schema.features().size())
                    .filter(index -> schema.features().get(index).type() == FeatureType.STRING)
                    .mapToObj(index -> new Input(Input.Kind.FEATURE, index, null)))
            .toList();
    double factor = StrictMath.pow(0.5, Math.max(0, (double) cutTime - time) / HALF_LIFE_MILLIS);
    time = cutTime;
    counters.values().removeIf(counter -> cutTime - counter.lastFraudTime > MAX_IDLE_MILLIS);
    nextSequence =
        1 + counters.values().stream().mapToLong(counter -> counter.sequence).max().orElse(0);
    List<Counter> watched =
        counters.values().stream()
            .filter(ValueWatch::hasHighRate)
            .sorted(BY_FRAUD_COUNT)
            .limit(MAX_WATCHED_COUNT)
            .toList();
    for (Counter counter : counters.values()) {
      counter.fraudCount *= factor;
      counter.expectedFraudCount *= factor;
      counter.paymentCount *= factor;
      counter.flaggedFloor = 0;
      counter.negativeFloor = 0;
    }
    for (Counter counter : watched) {
      counter.flaggedFloor = TARGET_ROW_COUNT / Math.max(TARGET_ROW_COUNT, counter.fraudCount);
      counter.negativeFloor = TARGET_ROW_COUNT / Math.max(TARGET_ROW_COUNT, counter.paymentCount);
    }
  }

  /**
   * Counts a change of {@code record}'s prediction, and returns the floors for its row.
   *
   * @param fraudChange the change of its newest label
   * @param expectedFraudChange the mean of that over all payments, times the sample weight
   * @param paymentCount the number of payments that the change adds
   */
  public Floors countChange(
      PredictionRecord record, int fraudChange, double expectedFraudChange, int paymentCount) {
    Floors floors = Floors.NONE;
    for (Input input : inputs) {
      long valueKey = input.computeKey(record, 0);
      if (valueKey == Input.MISSING) {
        continue;
      }
      long key = computeKey(input, valueKey);
      Counter counter = counters.get(key);
      if (counter == null) {
        if (fraudChange > 0) {
          addCounter(key);
        }
        continue;
      }
      counter.fraudCount = Math.max(0, counter.fraudCount + fraudChange);
      counter.expectedFraudCount += expectedFraudChange;
      counter.paymentCount += paymentCount;
      if (fraudChange > 0) {
        markFraud(counter);
      }
      if (counter.flaggedFloor > 0) {
        floors =
            new Floors(
                Math.max(floors.flagged(), counter.flaggedFloor),
                Math.max(floors.negative(), counter.negativeFloor));
      }
    }
    return floors;
  }

  /** Returns whether {@code input}'s value with the given hash is watched in this round. */
  public boolean isWatched(Input input, long hash) {
    Counter counter = counters.get(computeKey(input, hash));
    return counter != null && counter.flaggedFloor > 0;
  }

  private void addCounter(long key) {
    if (counters.size() >= MAX_COUNTER_COUNT) {
      evictCounters();
    }
    Counter counter = new Counter();
    markFraud(counter);
    counters.put(key, counter);
  }

  private void markFraud(Counter counter) {
    counter.sequence = nextSequence++;
    counter.lastFraudTime = time;
  }

  /** Keeps the watched values, and the half of all whose last fraud is the newest. */
  private void evictCounters() {
    long[] sequences =
        counters.values().stream().mapToLong(counter -> counter.sequence).sorted().toArray();
    long median = sequences[sequences.length / 2];
    counters.values().removeIf(counter -> counter.sequence < median && counter.flaggedFloor == 0);
  }

  private static boolean hasHighRate(Counter counter) {
    return counter.fraudCount >= MIN_FRAUD_COUNT
        && counter.fraudCount - Math.sqrt(counter.fraudCount)
            > MIN_RATE_RATIO * counter.expectedFraudCount;
  }

  /** Values that share 32 bits of their hash are watched together, but each is fitted by itself. */
  private static long computeKey(Input input, long hash) {
    long inputId = input.kind() == Input.Kind.MERCHANT ? -1 : input.index();
    return inputId << 32 | Integer.toUnsignedLong((int) hash);
  }
}
