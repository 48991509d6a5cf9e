package labeljoin.evaluation;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.MerchantTable;
import labeljoin.workload.api.Pipeline;

/**
 * Measures the CPU time of scoring and of training on the reference record, and a table of 12
 * million merchants.
 */
public final class CostMeasurement {
  private static final int DAY_COUNT = 40;
  private static final int PAYMENTS_PER_DAY = 200_000;
  private static final int RECORD_COUNT = 256;
  private static final int CALL_COUNT = 2_000_000;
  private static final int MERCHANT_COUNT = 12_000_000;

  private CostMeasurement() {}

  /** Returns the lines of a report. */
  public static List<String> measureCosts(long seed) {
    PaymentStream stream = Scenario.NEW_PATTERN.createStream(seed, PAYMENTS_PER_DAY);
    ProductLearner learner = new ProductLearner(stream.getConfig());
    new OfflineRun(stream, Method.PRODUCT, learner)
        .playRounds(Scenario.START_TIME, Scenario.getTime(DAY_COUNT), 2 * Pipeline.DAY);
    ProductLearner.RoundCost cost = learner.getLastCost();
    return List.of(
        String.format(Locale.ROOT, "score: %.0f ns", measureScoring(stream, learner.getModel())),
        "apply one change: " + cost.changeNanos() / cost.changeCount() + " ns",
        "fit, gate and tables: " + cost.finishNanos() / 1_000_000 + " ms",
        "artifact: " + cost.artifactBytes() + " B; merchant tables: " + cost.tableBytes() + " B",
        measureLargeTable(stream));
  }

  /** Each batch of records is new, so that the branch predictor cannot learn their paths. */
  private static double measureScoring(PaymentStream stream, Model model) {
    List<PredictionRecord> records =
        Stream.generate(() -> new PredictionRecord(stream.getConfig().initialSchema()))
            .limit(RECORD_COUNT)
            .toList();
    long nanos = 0;
    int sequence = 0;
    while (sequence < CALL_COUNT) {
      for (PredictionRecord record : records) {
        stream.fillRecord(sequence++, record);
        model.deriveFeatures(record);
      }
      long startNanos = ProductLearner.readThreadCpuNanos();
      for (PredictionRecord record : records) {
        record.score = model.score(record);
      }
      nanos += ProductLearner.readThreadCpuNanos() - startNanos;
    }
    return (double) nanos / sequence;
  }

  private static String measureLargeTable(PaymentStream stream) {
    PredictionRecord record = new PredictionRecord(stream.getConfig().initialSchema());
    long[] keys =
        IntStream.range(0, MERCHANT_COUNT)
            .mapToLong(
                index -> {
                  record.setMerchantId(Integer.toString(index));
                  return MerchantTable.computeKey(record);
                })
            .sorted()
            .distinct()
            .toArray();
    byte[] bytes = MerchantTable.encode(keys, key -> (int) key & 0xFF);
    long startNanos = ProductLearner.readThreadCpuNanos();
    Model model = Artifacts.load(Artifacts.createPrior(), List.of(MerchantTable.wrap(bytes)));
    long loadedNanos = ProductLearner.readThreadCpuNanos();
    for (int call = 0; call < CALL_COUNT; call++) {
      record.setMerchantId(Integer.toString(call));
      model.deriveFeatures(record);
    }
    return String.format(
        Locale.ROOT,
        "table of %d merchants: %d B; load %d ms; look-up of a cold merchant %d ns",
        MERCHANT_COUNT,
        bytes.length,
        (loadedNanos - startNanos) / 1_000_000,
        (ProductLearner.readThreadCpuNanos() - loadedNanos) / CALL_COUNT);
  }
}
