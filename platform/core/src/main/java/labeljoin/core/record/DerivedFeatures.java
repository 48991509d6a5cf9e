package labeljoin.core.record;

import java.util.List;

/**
 * The float32 features that a model version adds at scoring time. The list is fixed, since a
 * record's decision follows them.
 */
public final class DerivedFeatures {
  public static final List<String> NAMES = List.of("merchant_volume", "merchant_fraud_rate");

  private DerivedFeatures() {}

  /** Returns whether {@code record} was scored without a merchant table. */
  public static boolean areMissing(PredictionRecord record) {
    return Float.isNaN(record.derivedFeatures[0]);
  }
}
