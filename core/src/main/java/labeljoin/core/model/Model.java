package labeljoin.core.model;

import labeljoin.core.record.PredictionRecord;

/**
 * One whole, immutable model version. Thread-safe and bit-reproducible. The record's schema may be
 * newer or older than the model's.
 */
public interface Model {
  /** Sets {@code record.derivedFeatures} from this version's merchant table. */
  void deriveFeatures(PredictionRecord record);

  /**
   * Loads what {@link #deriveFeatures} will read for a batch into the CPU's cache, so that the
   * misses overlap.
   *
   * @param offsets where each merchant id starts in {@code merchantIds}, and where the last ends
   */
  default void prefetchMerchants(byte[] merchantIds, int[] offsets) {}

  /**
   * Returns the fraud probability from the record's merchant id, features and derived features
   * alone.
   */
  float score(PredictionRecord record);
}
