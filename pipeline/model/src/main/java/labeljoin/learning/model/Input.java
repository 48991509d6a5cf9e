package labeljoin.learning.model;

import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * One input of the trees. It maps a record to a key: a long that has the order of the value, so
 * that every split is a range test, whatever the type and scale.
 *
 * @param index the feature's index in the schema or in {@link DerivedFeatures#NAMES}
 * @param riskTable if not null, the key is the risk level of the string instead of its hash
 * @param fullHash whether a string's key is all 64 bits of its hash. Learners before release 0.4
 *     used the low 32
 * @param categories if not null, the key is the value's code
 */
public record Input(
    Kind kind,
    int index,
    @Nullable RiskTable riskTable,
    boolean fullHash,
    @Nullable CategoryCodes categories) {
  /** The key of a missing value. It is below every other. */
  public static final long MISSING = Long.MIN_VALUE;

  private static final com.dynatrace.hash4j.hashing.Hasher64 HASHER =
      com.dynatrace.hash4j.hashing.Hashing.komihash5_0();

  /** Where an input's value comes from. */
  public enum Kind {
    FEATURE,
    DERIVED_FEATURE,
    MERCHANT,
    EVENT_TIME,
    /**
     * A uniform non-negative hash of the merchant id and of every feature of the caller. Only
     * versions of releases before 0.4 read it.
     */
    PAYMENT_HASH,
    /** As {@link #FEATURE}, but always with {@code fullHash}. */
    IMPORTED_FEATURE
  }

  public Input(Kind kind, int index, @Nullable RiskTable riskTable) {
    this(kind, index, riskTable, true);
  }

  public Input(Kind kind, int index, @Nullable RiskTable riskTable, boolean fullHash) {
    this(kind, index, riskTable, fullHash, null);
  }

  public static long hashMerchant(PredictionRecord record) {
    return Math.max(
        MISSING + 1, HASHER.hashBytesToLong(record.merchantId, 0, record.merchantIdLength));
  }

  /** Returns whether both inputs read the same value of a record. */
  public boolean hasSameSource(Input other) {
    return kind == other.kind && index == other.index;
  }

  /** Returns the key of {@code record}, taking {@code eventTime} as its time. */
  public long computeKey(PredictionRecord record, long eventTime) {
    long key =
        switch (kind) {
          case FEATURE -> computeFeatureKey(record, index, fullHash);
          case IMPORTED_FEATURE -> computeFeatureKey(record, index, true);
          case DERIVED_FEATURE ->
              index < record.derivedFeatures.length
                  ? convertToKey(record.derivedFeatures[index])
                  : MISSING;
          case MERCHANT -> fullHash ? hashMerchant(record) : (int) hashMerchant(record);
          case EVENT_TIME -> eventTime;
          case PAYMENT_HASH -> hashPayment(record);
        };
    return applyTable(key);
  }

  /** Returns the code or the risk level of {@code key}, or itself if this input has no table. */
  long applyTable(long key) {
    if (categories != null) {
      return categories.findCode(key);
    }
    return riskTable == null || key == MISSING ? key : riskTable.findLevel(key);
  }

  /** Missing values do not count, so that adding a feature to the schema changes no score. */
  private static long hashPayment(PredictionRecord record) {
    long hash = (int) hashMerchant(record);
    for (int feature = 0; feature < record.getFeatureCount(); feature++) {
      long key = computeFeatureKey(record, feature, false);
      hash = key == MISSING ? hash : HASHER.hashLongLongToLong(hash, key);
    }
    return HASHER.hashLongLongToLong(hash, 0) >>> 1;
  }

  static long computeFeatureKey(PredictionRecord record, int index, boolean fullHash) {
    if (index >= record.getFeatureCount() || !record.isPresent(index)) {
      return MISSING;
    }
    if (record.getType(index) == FeatureType.FLOAT32) {
      return convertToKey(Float.intBitsToFloat((int) record.getBits(index)));
    }
    return computeOtherKey(record, index, fullHash);
  }

  /** Is separate so that the compiler inlines the common case. */
  private static long computeOtherKey(PredictionRecord record, int index, boolean fullHash) {
    return switch (record.getType(index)) {
      case FLOAT32, FLOAT64 -> convertToKey(record.getNumber(index));
      case INT64, BOOL -> Math.max(MISSING + 1, record.getBits(index));
      case STRING ->
          fullHash
              ? Math.max(MISSING + 1, hashString(record, index))
              : (int) hashString(record, index);
    };
  }

  private static long hashString(PredictionRecord record, int index) {
    return HASHER.hashBytesToLong(
        record.getStringArray(), record.getStringOffset(index), record.getStringLength(index));
  }

  private static long convertToKey(double value) {
    if (Double.isNaN(value)) {
      return MISSING;
    }
    // Adding 0.0 maps -0.0 to 0.0. Negative doubles order by descending magnitude bits.
    long bits = Double.doubleToRawLongBits(value + 0.0);
    return bits ^ (bits >> 63 >>> 1);
  }
}
