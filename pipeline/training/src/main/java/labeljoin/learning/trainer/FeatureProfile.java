package labeljoin.learning.trainer;

import it.unimi.dsi.fastutil.longs.Long2DoubleAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleRowReader;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.Input;

/** The distribution of each feature over the payments of a period. */
record FeatureProfile(Schema schema, List<Slice> slices) {
  private static final int QUANTILE_COUNT = 10;

  /** A string's value has its own bin if it has this share in either period. */
  private static final double MIN_CATEGORY_SHARE = 0.02;

  /** Keeps the index finite if a bin is empty. */
  private static final double MIN_BIN_SHARE = 1e-4;

  /** Of a share that is a sum of the sampled rows' shares. */
  private static final double MAX_ROUNDING_ERROR = 1e-9;

  /** The payments of one scan: exact counts of missing values, and a uniform sample of the rows. */
  static final class Slice {
    private final SplittableRandom random = new SplittableRandom(1);

    /** By row and feature. A row's last key is that of its merchant. */
    private final List<long[]> sampledKeys = new ArrayList<>();

    private final long[] missingCounts;
    private final int capacity;
    private long minEventTime = Long.MAX_VALUE;
    long rowCount;

    /** The number of payments that each row stands for. */
    double weight = 1;

    Slice(int featureCount, int capacity) {
      missingCounts = new long[featureCount];
      this.capacity = capacity;
    }

    void addRows(ExampleColumns batch) {
      for (ExampleRowReader reader = new ExampleRowReader(batch); reader.readNextRow(); ) {
        long position = rowCount < capacity ? rowCount : random.nextLong(rowCount + 1);
        rowCount++;
        minEventTime = Math.min(minEventTime, reader.getRecord().eventTime);
        for (int index = 0; index < missingCounts.length; index++) {
          missingCounts[index] += reader.getRecord().isPresent(index) ? 0 : 1;
        }
        if (position == sampledKeys.size() && position < capacity) {
          sampledKeys.add(new long[missingCounts.length + 1]);
        }
        if (position < capacity) {
          Arrays.setAll(
              sampledKeys.get((int) position),
              index ->
                  new Input(
                          index < missingCounts.length ? Input.Kind.FEATURE : Input.Kind.MERCHANT,
                          index,
                          null)
                      .computeKey(reader.getRecord(), 0));
        }
      }
    }
  }

  double countPayments() {
    return slices.stream().mapToDouble(slice -> slice.weight * slice.rowCount).sum();
  }

  /** Returns {@code Long.MAX_VALUE} without a payment. */
  long findMinEventTime() {
    return slices.stream().mapToLong(slice -> slice.minEventTime).min().orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the probability that two payments have the same key of an aggregate, and so nearly the
   * same value. It is 0 for a feature that the caller sends.
   */
  double computeSharedKeyProbability(int index) {
    Aggregate aggregate = schema.features().get(index).aggregate();
    if (aggregate == null) {
      return 0;
    }
    int keyIndex =
        aggregate.keyIndex() == Aggregate.MERCHANT_ID
            ? schema.features().size()
            : aggregate.keyIndex();
    double rowCount = slices.stream().mapToInt(slice -> slice.sampledKeys.size()).sum();
    double squareSum =
        collectShares(keyIndex).values().doubleStream().map(share -> share * share).sum();
    // The squares include each row's pair with itself.
    return Math.max(0, squareSum - 1 / rowCount);
  }

  /** Returns NaN without a payment. */
  double computeMissingShare(int index) {
    return slices.stream().mapToDouble(slice -> slice.weight * slice.missingCounts[index]).sum()
        / countPayments();
  }

  /**
   * Returns the population stability index against {@code reference}, with missing as a bin. It is
   * NaN if either period has no payment.
   */
  double computeDrift(int index, FeatureProfile reference) {
    double share = computeMissingShare(index);
    double referenceShare = reference.computeMissingShare(index);
    return computeTerm(share, referenceShare)
        + sumValueTerms(index, reference, 1 - share, 1 - referenceShare);
  }

  /** Returns the same index of the present values alone, or 0 if either period has none. */
  double computeValueDrift(int index, FeatureProfile reference) {
    return collectShares(index).isEmpty() || reference.collectShares(index).isEmpty()
        ? 0
        : sumValueTerms(index, reference, 1, 1);
  }

  /** Returns the terms of the present values, which hold the given shares of their periods. */
  private double sumValueTerms(
      int index, FeatureProfile reference, double presentShare, double referencePresentShare) {
    Long2DoubleSortedMap shares = collectShares(index);
    Long2DoubleSortedMap referenceShares = reference.collectShares(index);
    boolean ordered = schema.features().get(index).type() != FeatureType.STRING;
    LongSortedSet bounds = new LongAVLTreeSet();
    if (ordered) {
      double sum = 0;
      for (var entry : referenceShares.long2DoubleEntrySet()) {
        int previousQuantile = (int) (sum * QUANTILE_COUNT);
        sum += entry.getDoubleValue();
        if (Math.min(QUANTILE_COUNT - 1, (int) (sum * QUANTILE_COUNT)) > previousQuantile) {
          bounds.add(entry.getLongKey());
        }
      }
    } else {
      for (Long2DoubleSortedMap period : List.of(shares, referenceShares)) {
        period
            .keySet()
            .longStream()
            .filter(key -> period.get(key) >= MIN_CATEGORY_SHARE)
            .forEach(bounds::add);
      }
    }
    // A number that is frequent, such as either value of a bool, also has its own bin.
    long[] keys = bounds.toLongArray();
    double[][] binShares = new double[2][2 * keys.length + 1];
    for (int period = 0; period < 2; period++) {
      for (var entry : (period == 0 ? shares : referenceShares).long2DoubleEntrySet()) {
        int position = Arrays.binarySearch(keys, entry.getLongKey());
        int bin =
            position < 0
                ? (ordered ? -2 * (position + 1) : 0)
                : 2 * position
                    + (!ordered || referenceShares.get(keys[position]) >= MIN_CATEGORY_SHARE
                        ? 1
                        : 0);
        binShares[period][bin] += entry.getDoubleValue();
      }
    }
    double sum = 0;
    for (int bin = 0; bin < binShares[0].length; bin++) {
      sum +=
          computeTerm(presentShare * binShares[0][bin], referencePresentShare * binShares[1][bin]);
    }
    return sum;
  }

  /** Returns the share of each key among the sampled values that are present. */
  private Long2DoubleSortedMap collectShares(int index) {
    Long2DoubleAVLTreeMap shares = new Long2DoubleAVLTreeMap();
    for (Slice slice : slices) {
      for (long[] keys : slice.sampledKeys) {
        shares.addTo(keys[index], slice.weight * slice.rowCount / slice.sampledKeys.size());
      }
    }
    shares.remove(Input.MISSING);
    double sum = shares.values().doubleStream().sum();
    shares.long2DoubleEntrySet().forEach(entry -> entry.setValue(entry.getDoubleValue() / sum));
    return shares;
  }

  private static double computeTerm(double share, double referenceShare) {
    double first = Math.max(MIN_BIN_SHARE, share);
    double second = Math.max(MIN_BIN_SHARE, referenceShare);
    return Math.abs(first - second) < MAX_ROUNDING_ERROR
        ? 0
        : (first - second) * StrictMath.log(first / second);
  }
}
