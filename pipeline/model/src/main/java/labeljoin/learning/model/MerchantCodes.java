package labeljoin.learning.model;

import labeljoin.core.record.DerivedFeatures;

/**
 * Quantizes a merchant's statistics to one byte: the volume to a power of 4 in the high four bits,
 * and the fraud rate to a power of 2 in the low four. Zero bits stand for zero. With 16 values
 * each, the derived features compress to a few bits.
 */
public final class MerchantCodes {
  /** The index of the fraud rate in {@link DerivedFeatures#NAMES}. */
  public static final int FRAUD_RATE_INDEX = 1;

  private static final int MAX_LEVEL = 15;
  private static final double MIN_VOLUME = 0.25;
  private static final double MIN_FRAUD_COUNT = 0.05;

  private MerchantCodes() {}

  /** Returns the code for decayed counts of payments and of fraud; 0 if both are negligible. */
  public static int encode(double volume, double fraudCount) {
    int volumeLevel =
        volume < MIN_VOLUME ? 0 : Math.clamp(1 + Math.getExponent(volume) / 2, 1, MAX_LEVEL);
    int fraudLevel =
        fraudCount < MIN_FRAUD_COUNT
            ? 0
            : Math.clamp(MAX_LEVEL + Math.getExponent(fraudCount / (volume + 1)), 1, MAX_LEVEL);
    return volumeLevel << 4 | fraudLevel;
  }

  /** Sets {@code derivedFeatures} in the order of {@link DerivedFeatures#NAMES}. */
  public static void decode(int code, float[] derivedFeatures) {
    int volumeLevel = code >> 4;
    int fraudLevel = code & MAX_LEVEL;
    derivedFeatures[0] = volumeLevel == 0 ? 0 : 1 << (2 * (volumeLevel - 1));
    derivedFeatures[FRAUD_RATE_INDEX] = fraudLevel == 0 ? 0 : 1f / (1 << (MAX_LEVEL - fraudLevel));
  }
}
