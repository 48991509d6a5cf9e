package labeljoin.core.model;

import java.util.Map;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/**
 * One whole, immutable model version. Thread-safe and bit-reproducible. The record's schema may be
 * newer or older than the model's.
 */
public interface Model {
  int MAX_BATCH_SIZE = Long.SIZE;

  /** Sets {@code record.derivedFeatures} from this version's merchant table. */
  void deriveFeatures(PredictionRecord record);

  /**
   * Loads what {@link #deriveFeatures} will read for a batch into the CPU's cache, so that the
   * misses overlap.
   */
  default void prefetchMerchants(PredictionRecord[] records, int count) {}

  /**
   * Returns the fraud probability from the record's merchant id, features and derived features
   * alone.
   */
  float score(PredictionRecord record);

  /** Returns whether {@link #score} depends on {@code record.derivedFeatures}. */
  default boolean readsDerivedFeatures() {
    return false;
  }

  /** Returns the indexes of the features that another library's trees read. */
  default int[] listImportedFeatures() {
    return new int[0];
  }

  /** Returns the number of tree nodes, to which the heap of a loaded model is proportional. */
  default int getNodeCount() {
    return 0;
  }

  /** Explains {@link #score}, far more slowly. By default no feature contributes. */
  default Explanation explainScore(PredictionRecord record, Schema schema) {
    double score = score(record);
    return new Explanation(StrictMath.log(score / (1 - score)), Map.of());
  }

  /** Sets the score of each of the first {@code count} records, at most {@link #MAX_BATCH_SIZE}. */
  default void scoreBatch(PredictionRecord[] records, int count) {
    for (int index = 0; index < count; index++) {
      records[index].score = score(records[index]);
    }
  }
}
