package labeljoin.evaluation;

import static labeljoin.workload.api.Pipeline.DAY;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;

/**
 * Payments with a fraud rate of about 1.5%, which rises with {@code amount} and {@code velocity}.
 * An attack raises it to 60% in the region of one {@code device} and one {@code country}, which has
 * 1.8% of the payments. Customers report 40% of the fraud with a mean delay of a day, and the
 * issuer the rest with one of 5 days.
 */
record PolicyStream(long seed, int paymentsPerDay, int attackStartDay, int attackEndDay)
    implements PaymentStream {
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          clock: {origin: 1970-01-01T00:00:00Z, speed: 720}
          features:
            - {name: amount, type: float32}
            - {name: velocity, type: float32}
            - {name: device, type: string}
            - {name: country, type: string}
            - {name: noise, type: float32}
          label_sources: [{name: decision}, {name: customer}, {name: issuer}]
          windows: [1h, 1d, 7d, 30d]
          retention: 180d
          training: {interval: 1d}
          """);

  private record Payment(
      float amount, float velocity, int device, int country, SplittableRandom random) {
    boolean isInRegion() {
      return device == 0 && country == 0;
    }
  }

  @Override
  public PipelineConfig getConfig() {
    return CONFIG;
  }

  @Override
  public long getEventTime(int sequence) {
    return 1 + sequence * (DAY / paymentsPerDay);
  }

  @Override
  public int countPaymentsUntil(long time) {
    return time < 1 ? 0 : (int) ((time - 1) / (DAY / paymentsPerDay) + 1);
  }

  @Override
  public void fillRecord(int sequence, PredictionRecord record) {
    Payment payment = drawPayment(sequence);
    record.setMerchantId("m" + payment.random().nextInt(50));
    record.setFloat32(0, (float) (50 * Math.exp(payment.amount())));
    record.setFloat32(1, payment.velocity());
    record.setString(2, "d" + payment.device());
    record.setString(3, "c" + payment.country());
    record.setFloat32(4, payment.random().nextFloat());
  }

  @Override
  public Truth getTruth(int sequence) {
    Payment payment = drawPayment(sequence);
    long eventTime = getEventTime(sequence);
    double probability =
        payment.isInRegion() && eventTime >= attackStartDay * DAY && eventTime < attackEndDay * DAY
            ? 0.6
            : 1 / (1 + Math.exp(4.9 - 0.7 * payment.amount() - payment.velocity()));
    SplittableRandom random = payment.random().split();
    boolean fraud = random.nextDouble() < probability;
    boolean customer = random.nextDouble() < 0.4;
    long delayMillis = (long) (Math.min(random.nextExponential(), 5) * (customer ? 1 : 5) * DAY);
    return new Truth(
        probability,
        fraud,
        payment.isInRegion() ? EnumSet.of(Group.ALL, Group.NEW_PATTERN) : EnumSet.of(Group.ALL),
        fraud
            ? List.of(createDelivery(customer ? 1 : 2, eventTime + delayMillis, LabelValue.FRAUD))
            : List.of());
  }

  static Delivery createDelivery(int sourceIndex, long labelTime, LabelValue value) {
    return new Delivery(new LabelEvent("", labelTime, 0, value, sourceIndex, 0), labelTime);
  }

  private Payment drawPayment(int sequence) {
    SplittableRandom random = new SplittableRandom(HashCommon.murmurHash3((seed << 32) + sequence));
    return new Payment(
        (float) random.nextGaussian(),
        (float) random.nextGaussian(),
        random.nextInt(8),
        random.nextInt(7),
        random);
  }
}
