package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.model.MerchantCodes;
import labeljoin.learning.model.MerchantTable;

/**
 * Reconstructs {@code merchant_fraud_rate} for rows that were scored without a merchant table, as
 * imported payments and those of an imported model are. Their records do not change.
 *
 * <p>As in a table, a fraud counts from the end of the first window that shows it, so no row sees
 * its own label or a later one. The merchant's volume is taken to be constant.
 */
final class MerchantHistory {
  private MerchantHistory() {}

  /** Returns the rate of each of {@code rows}, which are ordered by event time. */
  static float[] computeFraudRates(
      PipelineConfig config,
      Schema schema,
      TrainingSample sample,
      List<SampledRow> rows,
      MerchantStatistics merchants) {
    List<Window> windows = config.windows();
    ToLongFunction<SampledRow> getReportTime =
        row ->
            row.eventTime()
                + windows.get(Integer.numberOfTrailingZeros(row.fraudMask())).lengthMillis();
    List<SampledRow> frauds =
        rows.stream()
            .filter(SampledRow::isFraud)
            .sorted(Comparator.comparingLong(getReportTime))
            .toList();
    PredictionRecord record = new PredictionRecord(schema);
    Long2DoubleOpenHashMap fraudCounts = new Long2DoubleOpenHashMap();
    float[] rates = new float[rows.size()];
    int fraudIndex = 0;
    for (int row = 0; row < rates.length; row++) {
      long time = rows.get(row).eventTime();
      while (fraudIndex < frauds.size()
          && getReportTime.applyAsLong(frauds.get(fraudIndex)) < time) {
        SampledRow fraud = frauds.get(fraudIndex++);
        fraudCounts.addTo(
            MerchantTable.computeKey(record.decodeHeader(fraud.record())),
            merchants.computeScale(fraud.eventTime())
                * fraud.getInversePropensity()
                / sample.getFlaggedProbability(fraud));
      }
      if (Float.isNaN(
          record.decodeHeader(rows.get(row).record())
              .derivedFeatures[MerchantCodes.FRAUD_RATE_INDEX])) {
        long key = MerchantTable.computeKey(record);
        double fraudCount =
            fraudCounts.get(key) / merchants.computeScale(time - windows.getFirst().lengthMillis());
        MerchantCodes.decode(
            MerchantCodes.encode(merchants.computeVolume(key), fraudCount), record.derivedFeatures);
      }
      rates[row] = record.derivedFeatures[MerchantCodes.FRAUD_RATE_INDEX];
    }
    return rates;
  }
}
