package labeljoin.evaluation;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.EnumSet;
import java.util.List;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;

/**
 * Payments at a constant rate, with one source that reports each fraud after {@code delayMillis}.
 * From {@code changeDay} on, the fraud rate is multiplied by {@code changeFactor}.
 *
 * @param windows the configuration's list, separated by commas
 */
record SingleSourceStream(
    String windows,
    long delayMillis,
    int paymentsPerDay,
    int changeDay,
    double changeFactor,
    long seed)
    implements PaymentStream {
  static final long DAY = DailyCount.DAY_MILLIS;
  private static final double FRAUD_RATE = 0.04;

  @Override
  public PipelineConfig getConfig() {
    return ConfigParser.parse(
        """
        clock: {origin: 1970-01-01T00:00:00Z, speed: 7200}
        features: [{name: amount, type: float32}, {name: noise, type: float32}]
        label_sources: [{name: issuer}]
        windows: [%s]
        retention: 180d
        """
            .formatted(windows));
  }

  @Override
  public long getEventTime(int sequence) {
    return sequence * (DAY / paymentsPerDay) + 1;
  }

  @Override
  public int countPaymentsUntil(long time) {
    return time < 1 ? 0 : (int) ((time - 1) / (DAY / paymentsPerDay) + 1);
  }

  @Override
  public void fillRecord(int sequence, PredictionRecord record) {
    record.setMerchantId("m" + (int) (10 * drawUniform(sequence, 0)));
    record.setFloat32(0, (float) (500 * drawUniform(sequence, 1)));
    record.setFloat32(1, (float) drawUniform(sequence, 2));
  }

  @Override
  public Truth getTruth(int sequence) {
    long eventTime = getEventTime(sequence);
    double probability =
        FRAUD_RATE
            * (drawUniform(sequence, 1) > 0.8 ? 4 : 0.25)
            * (eventTime >= changeDay * DAY ? changeFactor : 1);
    boolean fraud = drawUniform(sequence, 3) < probability;
    LabelEvent label = new LabelEvent("", eventTime + delayMillis, 0, LabelValue.FRAUD, 0, 0);
    return new Truth(
        probability,
        fraud,
        EnumSet.of(Group.ALL),
        fraud ? List.of(new Delivery(label, label.labelTime())) : List.of());
  }

  private double drawUniform(int sequence, int index) {
    return (HashCommon.murmurHash3(~((seed << 40) + 4L * sequence + index)) >>> 11) * 0x1p-53;
  }
}
