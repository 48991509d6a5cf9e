package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.MerchantCodes;

/**
 * Keeps a fit from reading a blocked merchant's falling {@code fraud_count} as the end of its
 * attack.
 *
 * <p>That aggregate counts labels, which stopped payments do not get, whereas {@code
 * merchant_fraud_rate} is corrected for them. So at the rates of which over a quarter of the recent
 * payments are stopped, each row's count is lowered by a random factor down to the explored share,
 * as blocking would lower it. At lower rates the counts stay, and show the start of an attack.
 */
final class BlockedMerchants {
  private static final long RECENT_MILLIS = 7 * DailyCount.DAY_MILLIS;
  static final double MIN_STOPPED_SHARE = 0.25;

  private BlockedMerchants() {}

  /** Changes the bins of those {@code columns} that are a {@code fraud_count} by merchant. */
  static void lowerFraudCounts(
      Schema schema, TrainingSample sample, List<SampledRow> rows, List<Column> columns) {
    List<Column> countColumns =
        columns.stream().filter(column -> isMerchantFraudCount(schema, column.input())).toList();
    if (countColumns.isEmpty()) {
      return;
    }
    Input rateInput = new Input(Input.Kind.DERIVED_FEATURE, MerchantCodes.FRAUD_RATE_INDEX, null);
    byte[] rateBins =
        columns.stream()
            .filter(column -> column.input().equals(rateInput))
            .findFirst()
            .orElseThrow()
            .bins();
    int firstBin = findFirstBlockedBin(sample, rows, rateBins);
    PredictionRecord record = new PredictionRecord(schema);
    for (int row = 0; row < rateBins.length; row++) {
      if ((rateBins[row] & 0xFF) >= firstBin) {
        record.decode(rows.get(row).record());
        double uniform = (HashCommon.mix(rows.get(row).idHash()) >>> 11) * 0x1p-53;
        double share = StrictMath.pow(Policy.DEFAULT_EXPLORE_SHARE, uniform);
        for (Column column : countColumns) {
          int index = column.input().index();
          if (record.isPresent(index)) {
            record.setBits(index, (long) (share * (double) record.getBits(index)));
            column.bins()[row] = (byte) column.findBin(column.input().computeKey(record, 0));
          }
        }
      }
    }
  }

  /** Returns the lowest bin of the rate from which on the payments are blocked, or none. */
  private static int findFirstBlockedBin(
      TrainingSample sample, List<SampledRow> rows, byte[] rateBins) {
    double[] excessCounts = new double[Column.MAX_BIN_COUNT];
    long startTime = rows.getLast().eventTime() - RECENT_MILLIS;
    for (int row = rows.size() - 1; row >= 0 && rows.get(row).eventTime() > startTime; row--) {
      excessCounts[rateBins[row] & 0xFF] +=
          sample.getWeight(rows.get(row))
              * ((rows.get(row).isDeclined() ? 1 : 0) - MIN_STOPPED_SHARE);
    }
    int firstBin = Column.MAX_BIN_COUNT;
    double highestSum = 0;
    double sum = 0;
    for (int bin = Column.MAX_BIN_COUNT - 1; bin > 0; bin--) {
      sum += excessCounts[bin];
      if (sum > highestSum) {
        highestSum = sum;
        firstBin = bin;
      }
    }
    return firstBin;
  }

  private static boolean isMerchantFraudCount(Schema schema, Input input) {
    Aggregate aggregate =
        input.kind() == Input.Kind.FEATURE
            ? schema.features().get(input.index()).aggregate()
            : null;
    return aggregate != null
        && aggregate.function() == Aggregate.Function.FRAUD_COUNT
        && aggregate.keyIndex() == Aggregate.MERCHANT_ID;
  }
}
