package labeljoin.evaluation;

import static labeljoin.evaluation.CalendarStream.DAY;

import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;

/**
 * Payments whose features are sent wrongly from {@link #FAULT_TIME} until {@code repairTime}. No
 * fault changes a payment's probability of fraud.
 */
record FeatureFaultStream(Fault fault, long repairTime, long seed) implements PaymentStream {
  enum Fault {
    NONE,
    /** The strongest feature is null. */
    NULL_RISK,
    /** The same in 30% of the payments. */
    PARTLY_NULL_RISK,
    /** The same in all payments, while the fraud rate doubles. */
    NULL_RISK_IN_SURGE,
    /** The fraud rate doubles, and no feature is wrong. */
    SURGE,
    /** One of three correlated counts is null. */
    NULL_COUNT,
    NULL_COUNTS,
    NULL_DEVICE,
    NULL_NOISE,
    /** A feature is null that was always null in 10% of the payments, which have more fraud. */
    NULL_SPARSE_FEATURE,
    /** The strongest feature is sent for the first time. */
    ADDED_RISK,
    /** 40% of the payments have one new value of {@code device}. */
    NEW_DEVICE,
    /** Every value of {@code device} has a new name. */
    RENAMED_DEVICES,
    AMOUNT_IN_CENTS
  }

  static final long FAULT_TIME = 71 * DAY;

  private static final long PAYMENT_INTERVAL_MILLIS = DAY / 6000;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          clock: {origin: 1970-01-01T00:00:00Z, speed: 1}
          features:
            - {name: risk, type: float32}
            - {name: amount, type: float32}
            - {name: noise, type: float32}
            - {name: device, type: string}
            - {name: account_age, type: float32}
            - {name: count_1h, type: float32}
            - {name: count_1d, type: float32}
            - {name: count_7d, type: float32}
          label_sources:
            [{name: customer}, {name: issuer, min_delay: 6h}, {name: chargeback, min_delay: 3d}]
          """);
  private static final int RISK = 0;
  private static final int AMOUNT = 1;
  private static final int NOISE = 2;
  private static final int DEVICE = 3;
  private static final int ACCOUNT_AGE = 4;
  private static final int FIRST_COUNT = 5;
  private static final int COUNT_FEATURE_COUNT = 3;
  private static final double[] MIN_DELAY_DAYS = {0.005, 0.3, 4};
  private static final double[] MAX_DELAY_DAYS = {0.6, 10, 50};

  @Override
  public PipelineConfig getConfig() {
    return CONFIG;
  }

  @Override
  public long getEventTime(int sequence) {
    return sequence * PAYMENT_INTERVAL_MILLIS;
  }

  @Override
  public int countPaymentsUntil(long time) {
    return time < 0 ? 0 : (int) (time / PAYMENT_INTERVAL_MILLIS + 1);
  }

  @Override
  public void fillRecord(int sequence, PredictionRecord record) {
    drawPayment(sequence, record);
    double uniform = createRandom(sequence, 2).nextDouble();
    if (fault == Fault.ADDED_RISK && getEventTime(sequence) < FAULT_TIME) {
      record.setMissing(RISK);
    }
    switch (hasFault(sequence) ? fault : Fault.NONE) {
      case NONE, SURGE, ADDED_RISK -> {}
      case NULL_RISK, NULL_RISK_IN_SURGE -> record.setMissing(RISK);
      case PARTLY_NULL_RISK -> {
        if (uniform < 0.3) {
          record.setMissing(RISK);
        }
      }
      case NULL_COUNT -> record.setMissing(FIRST_COUNT);
      case NULL_COUNTS -> {
        for (int index = 0; index < COUNT_FEATURE_COUNT; index++) {
          record.setMissing(FIRST_COUNT + index);
        }
      }
      case NULL_DEVICE -> record.setMissing(DEVICE);
      case NULL_NOISE -> record.setMissing(NOISE);
      case NULL_SPARSE_FEATURE -> record.setMissing(ACCOUNT_AGE);
      case NEW_DEVICE -> record.setString(DEVICE, uniform < 0.4 ? "app" : record.getString(DEVICE));
      case RENAMED_DEVICES -> record.setString(DEVICE, "v2_" + record.getString(DEVICE));
      case AMOUNT_IN_CENTS -> record.setFloat32(AMOUNT, (float) (100 * record.getNumber(AMOUNT)));
    }
  }

  @Override
  public Truth getTruth(int sequence) {
    double probability =
        drawPayment(sequence, new PredictionRecord(CONFIG.initialSchema()))
            * ((fault == Fault.SURGE || fault == Fault.NULL_RISK_IN_SURGE) && hasFault(sequence)
                ? 2
                : 1);
    SplittableRandom random = createRandom(sequence, 1);
    boolean fraud = random.nextDouble() < probability;
    double uniform = random.nextDouble();
    int sourceIndex = uniform < 0.2 ? 0 : uniform < 0.65 ? 1 : 2;
    long labelTime =
        getEventTime(sequence)
            + (long)
                (DAY * random.nextDouble(MIN_DELAY_DAYS[sourceIndex], MAX_DELAY_DAYS[sourceIndex]));
    LabelEvent event = new LabelEvent("", labelTime, 0, LabelValue.FRAUD, sourceIndex, 0);
    return new Truth(
        Math.min(1, probability),
        fraud,
        EnumSet.of(Group.ALL),
        fraud ? List.of(new Delivery(event, labelTime)) : List.of());
  }

  private boolean hasFault(int sequence) {
    return getEventTime(sequence) >= FAULT_TIME && getEventTime(sequence) < repairTime;
  }

  /** Sets the true features, and returns the probability of fraud. */
  private double drawPayment(int sequence, PredictionRecord record) {
    SplittableRandom random = createRandom(sequence, 0);
    record.clearFeatures();
    record.setMerchantId("m" + random.nextInt(300));
    double risk = random.nextGaussian();
    double logAmount = random.nextGaussian();
    double activity = random.nextGaussian();
    boolean emulator = random.nextDouble() < 0.1;
    boolean guest = random.nextDouble() < 0.1;
    record.setFloat32(RISK, (float) risk);
    record.setFloat32(AMOUNT, (float) (40 * StrictMath.exp(logAmount)));
    record.setFloat32(NOISE, random.nextFloat());
    record.setString(DEVICE, emulator ? "emulator" : "d" + random.nextInt(3));
    if (!guest) {
      record.setFloat32(ACCOUNT_AGE, random.nextFloat(0, 1000));
    }
    for (int index = 0; index < COUNT_FEATURE_COUNT; index++) {
      record.setFloat32(FIRST_COUNT + index, (float) (activity + 0.5 * random.nextGaussian()));
    }
    double margin =
        -8.2 + 1.7 * risk + 0.7 * logAmount + activity + (emulator ? 2.5 : 0) + (guest ? 1.5 : 0);
    return 1 / (1 + StrictMath.exp(-margin));
  }

  private SplittableRandom createRandom(int sequence, int drawIndex) {
    return new SplittableRandom((seed << 40) + 4L * sequence + drawIndex);
  }
}
