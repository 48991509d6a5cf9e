package labeljoin.evaluation;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;

/**
 * Payments at a constant rate, of which the fifth with the highest amount has 80% of the fraud.
 * Source 0 reports a fraud after a uniform delay. A false alarm is reversed or overridden by source
 * 1.
 *
 * @param falseAlarmFactor the rate of false alarms, relative to that of fraud
 * @param riskyDelayMillis added to the delays of that fifth
 */
record PlainStream(
    String windows,
    int paymentCount,
    long spanMillis,
    double fraudRate,
    long maxDelayMillis,
    double falseAlarmFactor,
    double declinedShare,
    long riskyDelayMillis)
    implements PaymentStream {
  @Override
  public PipelineConfig getConfig() {
    return new PipelineConfig(
        0L,
        1,
        new Schema(
            List.of(
                new Schema.Feature("amount", FeatureType.FLOAT64, false),
                new Schema.Feature("noise", FeatureType.FLOAT32, false))),
        List.of(new LabelSource("customer", 1, 0), new LabelSource("issuer", 1, 0)),
        Arrays.stream(windows.split(" "))
            .map(name -> new Window(name, Times.parseDuration("window", name)))
            .toList(),
        Times.parseDuration("retention", "180d"),
        86_400_000,
        900_000,
        0.98,
        DelayPrior.CARD_PAYMENTS);
  }

  @Override
  public long getEventTime(int sequence) {
    return sequence * (spanMillis / paymentCount);
  }

  @Override
  public int countPaymentsUntil(long time) {
    return time < 0 ? 0 : (int) (time / (spanMillis / paymentCount) + 1);
  }

  @Override
  public void fillRecord(int sequence, PredictionRecord record) {
    record.setMerchantId("m" + (int) (100 * drawUniform(sequence, 0)));
    record.setFloat64(0, 1e200 * drawUniform(sequence, 1));
    record.setFloat32(1, (float) drawUniform(sequence, 2));
  }

  @Override
  public Truth getTruth(int sequence) {
    boolean risky = drawUniform(sequence, 1) > 0.8;
    double share = risky ? 4 : 0.25;
    double odds = share * fraudRate / (1 - fraudRate);
    double probability = odds / (1 + odds);
    double draw = drawUniform(sequence, 3);
    long labelTime =
        getEventTime(sequence)
            + (risky ? riskyDelayMillis : 0)
            + (long) (maxDelayMillis * drawUniform(sequence, 4) * drawUniform(sequence, 5));
    List<Delivery> deliveries = List.of();
    if (drawUniform(sequence, 6) < declinedShare) {
      deliveries = List.of(createDelivery(getEventTime(sequence), 0, LabelValue.DECLINED, 0));
    } else if (draw < probability) {
      deliveries = List.of(createDelivery(labelTime, 0, LabelValue.FRAUD, 0));
    } else if (draw < probability * (1 + falseAlarmFactor)) {
      deliveries =
          List.of(
              createDelivery(labelTime, 0, LabelValue.FRAUD, 0),
              createDelivery(labelTime + maxDelayMillis / 3, 1, LabelValue.LEGIT, sequence % 2));
    }
    return new Truth(probability, draw < probability, EnumSet.of(Group.ALL), deliveries);
  }

  private static Delivery createDelivery(
      long labelTime, int revision, LabelValue value, int sourceIndex) {
    return new Delivery(new LabelEvent("", labelTime, revision, value, sourceIndex, 0), labelTime);
  }

  private static double drawUniform(int sequence, int index) {
    return (HashCommon.murmurHash3(~(8L * sequence + index)) >>> 11) * 0x1p-53;
  }
}
