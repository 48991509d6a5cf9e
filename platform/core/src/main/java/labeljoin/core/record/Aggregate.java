package labeljoin.core.record;

import java.util.Locale;

/**
 * The definition of a feature that the cluster computes over the other predictions with the same
 * key. Features are named by their index in the {@link Schema}.
 *
 * @param keyIndex a string or int64 feature, or {@link #MERCHANT_ID}
 * @param inputIndex a feature, {@link #MERCHANT_ID} or {@link #NO_INPUT}
 * @param window as the user wrote it
 */
public record Aggregate(
    int keyIndex, Function function, int inputIndex, String window, long windowMillis) {
  public static final int MERCHANT_ID = -1;
  public static final int NO_INPUT = -2;
  public static final int MAX_AGGREGATE_COUNT = 256;
  public static final int MAX_KEY_COUNT = 8;

  /** Ignores how the windows were written. */
  public boolean hasSameValues(Aggregate other) {
    return equals(
        new Aggregate(
            other.keyIndex, other.function, other.inputIndex, window, other.windowMillis));
  }

  /** What an aggregate computes. */
  public enum Function {
    COUNT,
    SUM,
    MEAN,
    MAX,
    RATIO_TO_MEAN,
    DISTINCT_COUNT,
    FRAUD_COUNT;

    public String getPublicName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public boolean hasInput() {
      return this != COUNT && this != FRAUD_COUNT;
    }

    /** Returns whether the input must be a number. Otherwise the result is a count. */
    public boolean isArithmetic() {
      return hasInput() && this != DISTINCT_COUNT;
    }
  }
}
