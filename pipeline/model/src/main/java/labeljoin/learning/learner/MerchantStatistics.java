package labeljoin.learning.learner;

import com.fasterxml.jackson.annotation.JsonInclude;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.format.Sha256;
import labeljoin.learning.model.MerchantCodes;
import labeljoin.learning.model.MerchantTable;
import org.jspecify.annotations.Nullable;

/**
 * Each merchant's exponentially decayed payment and fraud counts, and the tables that serve them.
 *
 * <p>The base table lists every merchant, and is rebuilt less often the larger it is. The overlay
 * lists merchants whose fraud count changed since, and follows every round. A large base outlives
 * the period in which retries need old versions, so a scorer holds at most three.
 */
final class MerchantStatistics {
  private static final double HALF_LIFE_MILLIS = 7 * 86_400_000.0;
  private static final int MAX_MERCHANT_COUNT = 12_500_000;
  private static final int MAX_OVERLAY_COUNT = 65_536;
  private static final long MIN_REBUILD_MILLIS = 3_600_000;
  private static final double REBUILD_MILLIS_PER_MERCHANT = 86_400_000 / 12e6;
  private static final double REBUILD_WALL_MILLIS_PER_MERCHANT = 0.05;

  /** Counts are rescaled before they can overflow a float. */
  private static final double MAX_HALF_LIVES = 32;

  /** The bits of a double's mantissa that a float lacks. */
  private static final long EXTRA_MANTISSA_MASK = (1L << (Double.PRECISION - Float.PRECISION)) - 1;

  /** After this many, one fraud is below the least count that {@link MerchantCodes} encodes. */
  private static final int VISIBLE_HALF_LIVES = 5;

  /**
   * Releases before 0.4 have {@code hashes}, the high halves of the keys, instead of the keys.
   *
   * @param weightedFromTime see {@link #isWeighted}; null before {@code upgrade finalize}
   */
  record State(
      int @Nullable [] hashes,
      int @Nullable [] overlayHashes,
      long @Nullable [] keys,
      long @Nullable [] overlayKeys,
      long[] counts,
      long scaleTime,
      long newestTime,
      long rebuildTime,
      boolean changedSinceRebuild,
      List<RoundResult.Table> tables,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long weightedFromTime) {}

  private final double clockSpeed;

  /**
   * Two floats: the payment count in the high half, the fraud count in the low. Both are scaled to
   * {@code scaleTime}.
   */
  private final Long2LongOpenHashMap counts;

  /** Scaled like {@link #counts}. It is empty between rounds. */
  private final Long2DoubleOpenHashMap unmeasuredVolumes = new Long2DoubleOpenHashMap(0);

  private final LongOpenHashSet overlayKeys;
  private long scaleTime;
  private long newestTime;
  private long rebuildTime;
  private boolean changedSinceRebuild;
  private boolean overlayChanged;
  private List<RoundResult.Table> tables;
  private @Nullable Long weightedFromTime;

  MerchantStatistics(PipelineConfig config, State state) {
    clockSpeed = config.clockSpeed();
    counts = new Long2LongOpenHashMap(readKeys(state.keys(), state.hashes()), state.counts());
    overlayKeys = new LongOpenHashSet(readKeys(state.overlayKeys(), state.overlayHashes()));
    scaleTime = state.scaleTime();
    newestTime = state.newestTime();
    rebuildTime = state.rebuildTime();
    changedSinceRebuild = state.changedSinceRebuild();
    tables = state.tables();
    weightedFromTime = state.weightedFromTime();
  }

  private static long[] readKeys(long @Nullable [] keys, int @Nullable [] hashes) {
    return keys != null
        ? keys
        : Arrays.stream(Objects.requireNonNull(hashes))
            .mapToLong(hash -> (long) hash << Integer.SIZE)
            .toArray();
  }

  static State createState() {
    return new State(
        null,
        null,
        new long[0],
        new long[0],
        new long[0],
        Times.NONE,
        Times.NONE,
        Times.NONE,
        false,
        List.of(),
        Long.MIN_VALUE);
  }

  State getState() {
    long[] keys = sortKeys(counts.keySet());
    return new State(
        null,
        null,
        keys,
        sortKeys(overlayKeys),
        Arrays.stream(keys).map(counts::get).toArray(),
        scaleTime,
        newestTime,
        rebuildTime,
        changedSinceRebuild,
        tables,
        weightedFromTime);
  }

  /**
   * Returns whether a payment at {@code eventTime} counts by rule 15. Otherwise its fraud counts as
   * 1, as in release 0.4.0, so that a reversal takes back what that release has added.
   */
  boolean isWeighted(long eventTime) {
    return weightedFromTime != null && eventTime >= weightedFromTime;
  }

  void disableWeights() {
    weightedFromTime = null;
  }

  /**
   * Returns the event time from which the caller must correct the counted payments, or none if the
   * weights were enabled before.
   */
  OptionalLong enableWeights(long time) {
    if (weightedFromTime != null) {
      return OptionalLong.empty();
    }
    weightedFromTime = time - (long) (VISIBLE_HALF_LIVES * HALF_LIFE_MILLIS);
    return OptionalLong.of(weightedFromTime);
  }

  /**
   * Adds to a merchant's counts; negative values take back earlier ones.
   *
   * @param idHash the prediction's, which seeds the rounding
   */
  void addCounts(
      long merchantKey, long idHash, long eventTime, int paymentCount, double fraudCount) {
    adoptTruncatedKey(merchantKey);
    if ((paymentCount == 0 && fraudCount == 0)
        || (counts.size() >= MAX_MERCHANT_COUNT && !counts.containsKey(merchantKey))) {
      return;
    }
    newestTime = Math.max(newestTime, eventTime);
    if (scaleTime == Times.NONE || eventTime - scaleTime > MAX_HALF_LIVES * HALF_LIFE_MILLIS) {
      double factor = 1 / computeScale(eventTime);
      counts
          .long2LongEntrySet()
          .fastForEach(
              entry ->
                  entry.setValue(
                      pack(
                          getVolume(entry.getLongValue()) * factor,
                          getFraudCount(entry.getLongValue()) * factor,
                          0)));
      scaleTime = eventTime;
    }
    double scale = computeScale(eventTime);
    long packed = counts.get(merchantKey);
    counts.put(
        merchantKey,
        pack(
            getVolume(packed) + paymentCount * scale,
            getFraudCount(packed) + fraudCount * scale,
            HashCommon.murmurHash3(~idHash)));
    changedSinceRebuild = true;
    if (fraudCount != 0) {
      overlayKeys.add(merchantKey);
      overlayChanged = true;
    }
  }

  /** Notes counted payments whose frauds are estimated once the merchant's rate is corrected. */
  void addUnmeasuredPayments(long merchantKey, long eventTime, int paymentCount) {
    unmeasuredVolumes.addTo(merchantKey, paymentCount * computeScale(eventTime));
  }

  /** The volume limits the noted payments, since the two may come from different samples. */
  void countUnmeasuredPayments() {
    for (long key : sortKeys(unmeasuredVolumes.keySet())) {
      double volume =
          Math.min(unmeasuredVolumes.get(key) / computeScale(newestTime), computeVolume(key));
      addCounts(key, key, newestTime, 0, volume * getFraudRate(key));
    }
    unmeasuredVolumes.clear();
    unmeasuredVolumes.trim();
  }

  /** The first merchant that a key of an earlier release matches takes over its counts. */
  private void adoptTruncatedKey(long key) {
    long truncatedKey = MerchantTable.truncateKey(key);
    if (!counts.containsKey(key) && counts.containsKey(truncatedKey)) {
      counts.put(key, counts.remove(truncatedKey));
      if (overlayKeys.remove(truncatedKey)) {
        overlayKeys.add(key);
      }
    }
  }

  /** Returns the merchant's frauds per payment, or 0 if it has no payment. */
  double getFraudRate(long merchantKey) {
    long packed = counts.get(merchantKey);
    return Math.min(1, getFraudCount(packed) / (getVolume(packed) + computeScale(newestTime)));
  }

  /** Returns the merchant's decayed count of payments, as of the newest one of any merchant. */
  double computeVolume(long merchantKey) {
    return getVolume(counts.get(merchantKey)) / computeScale(newestTime);
  }

  /**
   * Ends a round, and returns the current tables: the overlay, if there is one, and then the base.
   */
  List<RoundResult.Table> updateTables(long cutTime) {
    if (changedSinceRebuild && cutTime >= rebuildTime) {
      double scale = computeScale(newestTime);
      counts.values().removeIf((long packed) -> computeCode(packed, scale) == 0);
      tables = List.of(createTable(sortKeys(counts.keySet())));
      overlayKeys.clear();
      changedSinceRebuild = false;
      double millisPerMerchant =
          Math.max(REBUILD_MILLIS_PER_MERCHANT, REBUILD_WALL_MILLIS_PER_MERCHANT * clockSpeed);
      rebuildTime =
          cutTime + Math.max(MIN_REBUILD_MILLIS, (long) (counts.size() * millisPerMerchant));
    } else if (overlayChanged) {
      trimOverlay();
      tables = List.of(createTable(sortKeys(overlayKeys)), tables.getLast());
    }
    overlayChanged = false;
    return tables;
  }

  /** Keeps the merchants with the most fraud. The others wait for the next base table. */
  private void trimOverlay() {
    if (overlayKeys.size() > MAX_OVERLAY_COUNT) {
      long[] keys = sortKeys(overlayKeys);
      LongArrays.stableSort(
          keys, (left, right) -> Integer.compare((int) counts.get(left), (int) counts.get(right)));
      Arrays.stream(keys, 0, keys.length - MAX_OVERLAY_COUNT).forEach(overlayKeys::remove);
    }
  }

  private RoundResult.Table createTable(long[] keys) {
    double scale = computeScale(newestTime);
    byte[] bytes = MerchantTable.encode(keys, key -> computeCode(counts.get(key), scale));
    return new RoundResult.Table(Sha256.computeHash(bytes), bytes);
  }

  /** Returns the weight of a payment at {@code time}, up to a common factor. */
  double computeScale(long time) {
    return StrictMath.exp(StrictMath.log(2) * ((double) time - scaleTime) / HALF_LIFE_MILLIS);
  }

  private static int computeCode(long packed, double scale) {
    return MerchantCodes.encode(getVolume(packed) / scale, getFraudCount(packed) / scale);
  }

  private static long[] sortKeys(LongSet keys) {
    long[] sorted = keys.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static long pack(double volume, double fraudCount, long randomBits) {
    return (long) roundRandomly(volume, randomBits) << 32 | roundRandomly(fraudCount, randomBits);
  }

  /**
   * Returns the bits of one of the two floats next to {@code count}, whose expectation is {@code
   * count}. Rounding to the nearest would lose every addition below 2^-24 of a busy merchant's sum.
   */
  private static int roundRandomly(double count, long randomBits) {
    long bits = Double.doubleToRawLongBits(Math.max(0, count)) + (randomBits & EXTRA_MANTISSA_MASK);
    return Float.floatToRawIntBits((float) Double.longBitsToDouble(bits & ~EXTRA_MANTISSA_MASK));
  }

  private static double getVolume(long packed) {
    return Float.intBitsToFloat((int) (packed >>> 32));
  }

  private static double getFraudCount(long packed) {
    return Float.intBitsToFloat((int) packed);
  }
}
