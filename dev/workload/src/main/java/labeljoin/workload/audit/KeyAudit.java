package labeljoin.workload.audit;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.CardNetwork.KeyKind;

/**
 * Checks sampled aggregates of the network workload against rule 14. It regenerates the whole run
 * once for each kind of key, and keeps only the sequences of the sampled values. An aggregate must
 * lie between that of the payments that must count and that of those that may.
 */
final class KeyAudit {
  private static final int SCAN_CHUNK_SIZE = 1 << 20;
  private static final double SMALL_KEY_ERROR = 1e-5;

  /** Below this rank, one merchant in each doubling is sampled, since each has many payments. */
  private static final int MIN_DENSE_MERCHANT_RANK = 4096;

  // A key's samples are thinned until they read this many rows, but no further than to the minimum.
  private static final long MAX_ROW_READS_PER_KEY = 100_000_000;
  private static final int MIN_SAMPLES_PER_KEY = 8;

  // A key changes its form at 256 rows, so each payment with this many earlier ones is checked.
  private static final int MIN_BOUNDARY_ROW_COUNT = 224;
  private static final int MAX_BOUNDARY_ROW_COUNT = 320;

  /** Beyond this many of one kind of key, they are thinned. A sample takes about 500 bytes. */
  private static final int MAX_BOUNDARY_SAMPLE_COUNT = 500_000;

  /** A payment's aggregates, in the order of {@link CardNetwork#AGGREGATES}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Sample(long sequence, double[] values) {}

  /** Tells whether the reply at an index of the reply log had the values of a key. */
  interface ValuePresence {
    boolean hasValues(KeyKind key, int index);
  }

  /** One value of a key: its samples, and the ascending sequences of all its payments. */
  private record Series(List<Sample> samples, IntArrayList sequences) {}

  /** The functions of a growing set of payments. */
  private static final class Accumulator {
    private final IntArrayList usedWords = new IntArrayList();
    private long[] seenBits = {};
    private final double[] results = new double[CardNetwork.FUNCTIONS.size()];

    void addPayment(float amount, long countedValue) {
      int word = (int) (countedValue / Long.SIZE);
      if (word >= seenBits.length) {
        seenBits = Arrays.copyOf(seenBits, word + word / 2 + 1);
      }
      if (seenBits[word] == 0) {
        usedWords.add(word);
      }
      results[0]++;
      results[1] += amount;
      results[2] = Math.max(results[2], amount);
      results[3] += (double) (~(seenBits[word] >>> countedValue) & 1);
      seenBits[word] |= 1L << countedValue;
    }

    void clear() {
      usedWords.forEach((int word) -> seenBits[word] = 0);
      usedWords.clear();
      Arrays.fill(results, 0);
    }
  }

  private static final ThreadLocal<List<Accumulator>> ACCUMULATORS =
      ThreadLocal.withInitial(() -> List.of(new Accumulator(), new Accumulator()));

  private final NetworkRun run;
  private final ValuePresence presence;
  private final AuditOptions options;
  private final AuditReport report;

  /** By kind of key: the indexes in the reply log of the payments whose key is near 256 rows. */
  private final List<BitSet> boundaryIndexes;

  KeyAudit(NetworkRun run, ValuePresence presence, AuditOptions options, AuditReport report) {
    this.run = run;
    this.presence = presence;
    this.options = options;
    this.report = report;
    boundaryIndexes =
        Stream.of(KeyKind.values()).parallel().map(this::findBoundaryIndexes).toList();
  }

  private BitSet findBoundaryIndexes(KeyKind key) {
    BitSet indexes = new BitSet();
    short[] rowCounts = {};
    for (long sequence = 0; sequence < run.paymentCount(); sequence++) {
      int value = Math.toIntExact(run.getValue(key, sequence));
      rowCounts = ShortArrays.grow(rowCounts, value + 1);
      if (rowCounts[value] <= MAX_BOUNDARY_ROW_COUNT
          && rowCounts[value]++ >= MIN_BOUNDARY_ROW_COUNT
          && run.replies().ownsSequence(sequence)) {
        indexes.set(run.replies().getIndex(sequence));
      }
    }
    int stride = Math.ceilDiv(indexes.cardinality(), MAX_BOUNDARY_SAMPLE_COUNT);
    BitSet selected = new BitSet();
    indexes.stream().filter(index -> index % stride == 0).forEach(selected::set);
    return selected;
  }

  /** Returns whether a key of the payment at {@code index} of the reply log is near 256 rows. */
  boolean isAtBoundary(int index) {
    return boundaryIndexes.stream().anyMatch(indexes -> indexes.get(index));
  }

  void checkSamples(List<Sample> samples) {
    for (KeyKind key : KeyKind.values()) {
      Long2ObjectMap<Series> seriesByValue = new Long2ObjectOpenHashMap<>();
      for (Sample sample : samples) {
        long value = run.getValue(key, sample.sequence);
        if (!Double.isNaN(sample.values[key.getAggregateIndex(0, 0)])
            && (key != KeyKind.MERCHANT
                || isSampledMerchant(value)
                || boundaryIndexes
                    .get(key.ordinal())
                    .get(run.replies().getIndex(sample.sequence)))) {
          seriesByValue
              .computeIfAbsent(value, _ -> new Series(new ArrayList<>(), new IntArrayList()))
              .samples
              .add(sample);
        }
      }
      collectSequences(key, seriesByValue);
      List.copyOf(seriesByValue.values()).parallelStream().forEach(each -> checkSeries(key, each));
    }
    long burstCount = samples.stream().filter(s -> run.network().isInBurst(s.sequence)).count();
    long boundaryCount =
        samples.stream().filter(s -> isAtBoundary(run.replies().getIndex(s.sequence))).count();
    report.addNote(
        String.format(
            Locale.ROOT,
            "the aggregates are those of %,d payments: %,d in bursts, %,d of keys near 256 rows",
            samples.size(),
            burstCount,
            boundaryCount));
    if (options.allowsOtherClients()) {
      report.addNote("the aggregates had no upper bound: they may count other runs' payments");
    }
  }

  private static boolean isSampledMerchant(long rank) {
    return rank == 0 || rank >= MIN_DENSE_MERCHANT_RANK || (rank >= 16 && Long.bitCount(rank) == 1);
  }

  private void collectSequences(KeyKind key, Long2ObjectMap<Series> seriesByValue) {
    int paymentCount = Math.toIntExact(run.paymentCount());
    IntStream.range(0, Math.ceilDiv(paymentCount, SCAN_CHUNK_SIZE))
        .parallel()
        .mapToObj(
            chunk ->
                IntStream.range(
                        0, Math.min(SCAN_CHUNK_SIZE, paymentCount - chunk * SCAN_CHUNK_SIZE))
                    .map(offset -> chunk * SCAN_CHUNK_SIZE + offset)
                    .filter(sequence -> seriesByValue.containsKey(run.getValue(key, sequence)))
                    .toArray())
        .forEachOrdered(
            sequences -> {
              for (int sequence : sequences) {
                seriesByValue.get(run.getValue(key, sequence)).sequences.add(sequence);
              }
            });
  }

  private void checkSeries(KeyKind key, Series series) {
    long maxCount = Math.max(MIN_SAMPLES_PER_KEY, MAX_ROW_READS_PER_KEY / series.sequences.size());
    ModelAudit.sampleEvenly(
            series.samples, key == KeyKind.MERCHANT ? (int) maxCount : Integer.MAX_VALUE)
        .parallelStream()
        .forEach(sample -> checkSample(key, sample, series.sequences));
  }

  /** Adds the key's payments from the newest back, and compares at the older end of each window. */
  private void checkSample(KeyKind key, Sample sample, IntArrayList sequences) {
    long time = run.getEventTime(sample.sequence);
    boolean mayBeLarge = sequences.size() > AggregateAudit.MAX_SMALL_KEY_COUNT;
    long lagMillis =
        run.mayHaveFailures()
            ? AggregateAudit.LARGE_KEY_SLACK_WALL_MILLIS
            : AggregateAudit.LARGE_KEY_LAG_WALL_MILLIS;
    // A value that is read later than that has all that was acknowledged before the payment anyway.
    boolean mayLag = countUntil(sequences, time + lagMillis) > AggregateAudit.MAX_SMALL_KEY_COUNT;
    long acknowledgedTime = time - (mayLag ? lagMillis : 0);
    Accumulator required = ACCUMULATORS.get().getFirst();
    Accumulator possible = ACCUMULATORS.get().getLast();
    required.clear();
    possible.clear();
    int requiredEnd = countUntil(sequences, time);
    int possibleEnd =
        countUntil(sequences, time + (mayBeLarge ? AggregateAudit.LARGE_KEY_SLACK_WALL_MILLIS : 0));
    Supplier<String> describePayment =
        () ->
            String.format(
                Locale.ROOT,
                "event_time %s, %.3f s after the first live payment; %s %d, with %d earlier rows",
                Instant.ofEpochMilli(time),
                (time - run.getEventTime(run.network().getPastCount())) / 1000.0,
                key.name().toLowerCase(Locale.ROOT),
                run.getValue(key, sample.sequence),
                sequences.indexOf((int) sample.sequence));
    for (int window = 0; window < CardNetwork.WINDOW_MILLIS.size(); window++) {
      long millis = CardNetwork.WINDOW_MILLIS.get(window);
      for (int start = countUntil(sequences, time - millis); requiredEnd > start; ) {
        int sequence = sequences.getInt(--requiredEnd);
        if (sequence != sample.sequence && mustCount(key, sequence, acknowledgedTime)) {
          addPayment(required, key, sequence);
        }
      }
      millis += mayBeLarge ? millis / AggregateAudit.LARGE_KEY_WINDOW_DIVISOR : 0;
      for (int start = countUntil(sequences, time - millis); possibleEnd > start; ) {
        int sequence = sequences.getInt(--possibleEnd);
        if (sequence != sample.sequence) {
          addPayment(possible, key, sequence);
        }
      }
      checkWindow(
          sample,
          key.getAggregateIndex(window, 0),
          required,
          possible,
          mayBeLarge,
          describePayment);
    }
  }

  /** This client does not know when the payments of another were acknowledged. */
  private boolean mustCount(KeyKind key, int sequence, long acknowledgedTime) {
    ReplyLog replies = run.replies();
    if (!replies.ownsSequence(sequence)) {
      return sequence < run.network().getPastCount();
    }
    int index = replies.getIndex(sequence);
    int latencyMillis = replies.getLatencyMillis(index);
    // A payment is due at any instant of the millisecond of its event time.
    return presence.hasValues(key, index)
        && latencyMillis < ReplyLog.UNKNOWN_LATENCY
        && run.getEventTime(sequence) + 1 + latencyMillis <= acknowledgedTime;
  }

  private void addPayment(Accumulator accumulator, KeyKind key, int sequence) {
    accumulator.addPayment(
        CardNetwork.getAmount(run.generator().getKey(sequence)),
        run.getValue(key.getCountedKey(), sequence));
  }

  /** Returns how many of {@code sequences} have an event time of at most {@code time}. */
  private int countUntil(IntArrayList sequences, long time) {
    int low = 0;
    for (int high = sequences.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (run.getEventTime(sequences.getInt(middle)) <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Amounts are positive, so every function grows with the payments, and a missing maximum is 0.
   */
  private void checkWindow(
      Sample sample,
      int firstIndex,
      Accumulator required,
      Accumulator possible,
      boolean mayBeLarge,
      Supplier<String> describePayment) {
    for (int function = 0; function < CardNetwork.FUNCTIONS.size(); function++) {
      int index = firstIndex + function;
      double highest =
          options.allowsOtherClients() ? Double.POSITIVE_INFINITY : possible.results[function];
      double error =
          switch (CardNetwork.FUNCTIONS.get(function)) {
            case "count" -> 0;
            case "distinct_count" ->
                highest > AggregateAudit.MAX_EXACT_DISTINCT_COUNT
                    ? AggregateAudit.DISTINCT_COUNT_ERROR
                    : 0;
            default -> mayBeLarge ? AggregateAudit.RELATIVE_ERROR : SMALL_KEY_ERROR;
          };
      double min = required.results[function] * (1 - error);
      double max = highest * (1 + error);
      double value = Double.isNaN(sample.values[index]) ? 0 : sample.values[index];
      report.expect(
          Check.AGGREGATES,
          value >= min && value <= max,
          () ->
              "%s: %s is %s, expected %s to %s (%s)"
                  .formatted(
                      run.generator().getRequestId(sample.sequence),
                      CardNetwork.AGGREGATES.get(index).name(),
                      sample.values[index],
                      min,
                      max,
                      describePayment.get()));
    }
  }
}
