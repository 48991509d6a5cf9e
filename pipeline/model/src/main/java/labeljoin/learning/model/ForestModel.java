package labeljoin.learning.model;

import java.util.Arrays;
import java.util.List;
import labeljoin.core.model.Explanation;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/**
 * A served model version: a forest and the merchant tables, of which the first with an entry
 * applies.
 */
final class ForestModel implements Model {
  private static final double MIN_PROBABILITY = 1e-7;

  private final ServingForest forest;
  private final MerchantTable[] tables;

  /** Keeps the compiler from removing the prefetching loads. Threads may race on it. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  ForestModel(Forest forest, List<MerchantTable> tables) {
    this(new ServingForest(forest), tables);
  }

  private ForestModel(ServingForest forest, List<MerchantTable> tables) {
    this.forest = forest;
    this.tables = tables.toArray(MerchantTable[]::new);
  }

  ForestModel withTables(List<MerchantTable> newTables) {
    return new ForestModel(forest, newTables);
  }

  @Override
  public int getNodeCount() {
    return forest.getForest().values().length;
  }

  @Override
  public void deriveFeatures(PredictionRecord record) {
    if (tables.length == 0) {
      Arrays.fill(record.derivedFeatures, Float.NaN);
      return;
    }
    long merchantKey = MerchantTable.computeKey(record);
    int code = MerchantTable.ABSENT;
    for (int index = 0; index < tables.length && code == MerchantTable.ABSENT; index++) {
      code = tables[index].findCode(merchantKey);
    }
    MerchantCodes.decode(code == MerchantTable.ABSENT ? 0 : code, record.derivedFeatures);
  }

  @Override
  public void prefetchMerchants(PredictionRecord[] records, int count) {
    long[] keys = new long[count];
    for (int row = 0; row < count; row++) {
      keys[row] = MerchantTable.computeKey(records[row]);
    }
    for (MerchantTable table : tables) {
      prefetchSum += table.touchBuckets(keys);
    }
  }

  @Override
  public float score(PredictionRecord record) {
    return toProbability(forest.computeMargin(record));
  }

  @Override
  public void scoreBatch(PredictionRecord[] records, int count) {
    double[] margins = new double[count];
    forest.computeMargins(records, count, margins);
    for (int row = 0; row < count; row++) {
      records[row].score = toProbability(margins[row]);
    }
  }

  @Override
  public boolean readsDerivedFeatures() {
    return forest.getForest().inputs().stream()
        .anyMatch(input -> input.kind() == Input.Kind.DERIVED_FEATURE);
  }

  @Override
  public int[] listImportedFeatures() {
    return forest.getForest().inputs().stream()
        .filter(input -> input.kind() == Input.Kind.IMPORTED_FEATURE)
        .mapToInt(Input::index)
        .toArray();
  }

  @Override
  public Explanation explainScore(PredictionRecord record, Schema schema) {
    return ScoreExplainer.explainScore(forest.getForest(), record, schema);
  }

  static float toProbability(double margin) {
    return (float)
        Math.clamp(1 / (1 + StrictMath.exp(-margin)), MIN_PROBABILITY, 1 - MIN_PROBABILITY);
  }
}
