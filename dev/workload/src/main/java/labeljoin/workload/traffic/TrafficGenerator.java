package labeljoin.workload.traffic;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;
import static labeljoin.workload.api.Pipeline.MINUTE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/**
 * Simulated card payments and their labels. A payment is a pure function of the seed and its
 * sequence number, on any machine, so that an auditor can regenerate a run instead of storing it.
 * Instances are immutable and thread-safe. {@link LabelFeeds} delivers the labels in time order.
 */
public final class TrafficGenerator {
  public static final int STRING_COUNT = 8;

  /** Every function, over two keys of this traffic that have both large and small values. */
  public static final List<Pipeline.Aggregate> AGGREGATES =
      List.of(
          new Pipeline.Aggregate("merchant_count_1d", "merchant_id", "count", null, DAY),
          new Pipeline.Aggregate(
              "merchant_amount_mean_3d", "merchant_id", "mean", "amount_0", 3 * DAY),
          new Pipeline.Aggregate(
              "merchant_city_count_1d", "merchant_id", "distinct_count", "city", DAY),
          new Pipeline.Aggregate(
              "merchant_fraud_count_7d", "merchant_id", "fraud_count", null, 7 * DAY),
          new Pipeline.Aggregate("city_amount_sum_1d", "city", "sum", "amount_0", DAY),
          new Pipeline.Aggregate("city_amount_max_3d", "city", "max", "amount_0", 3 * DAY),
          new Pipeline.Aggregate(
              "city_amount_ratio_3d", "city", "ratio_to_mean", "amount_0", 3 * DAY));

  /** The lowest clock speed at which an early label's time is within the API's limit. */
  private static final double MIN_SPEED_FOR_EARLY_LABELS = 60;

  /** The rate of false alarms, relative to the probability of fraud. */
  private static final double FALSE_ALARM_FACTOR = 0.2;

  /** The new pattern covers 1% of payments, so this factor raises the overall rate by half. */
  private static final double NEW_PATTERN_RATE_FACTOR = 50;

  private static final double DECLINED_SHARE_OF_LABELS = 0.1;
  private static final int FRAUD_DRAW = -2;
  private static final int DECLINE_DRAW = -3;
  private static final int SCRIPT_CHOICE_DRAW = -4;
  private static final int SCRIPT_SEED_DRAW = -5;
  private static final int REVERSAL_DRAW = -6;
  private static final int LOSS_DRAW = -7;

  private final long seedKey;
  private final ArrivalSchedule schedule;
  private final int floatCount;
  private final List<Disturbance> disturbances;
  private final long earlyLeadMillis;
  private final double declineProbability;
  private final double confirmationProbability;
  private final FraudModel fraudModel;
  private final Pipeline pipeline;
  private final @Nullable CardNetwork network;

  private TrafficGenerator(Builder options) {
    seedKey = Hashes.drawLong(options.seed, 0);
    schedule = options.schedule;
    floatCount = options.featureCount - STRING_COUNT;
    disturbances = new ArrayList<>(options.disturbances);
    disturbances.add(
        new Disturbance.Attack(
            Region.THREE_NUMBERS,
            options.newPatternTime,
            Long.MAX_VALUE,
            Disturbance.Attack.Form.ADDITIVE,
            Math.min(0.9, NEW_PATTERN_RATE_FACTOR * options.fraudRate)));
    earlyLeadMillis = options.earlyLeadMillis;
    declineProbability = DECLINED_SHARE_OF_LABELS * options.labelledShare;
    confirmationProbability =
        options.labelledShare - declineProbability - options.fraudRate * (1 + FALSE_ALARM_FACTOR);
    fraudModel = new FraudModel(options.fraudRate);
    network = options.network;
    pipeline =
        network == null
            ? createPipeline(options.featureCount, options.partitionCount)
            : CardNetwork.createPipeline(options.partitionCount, false);
  }

  public static Builder builder(long seed, ArrivalSchedule schedule) {
    return new Builder(seed, schedule);
  }

  /** Returns the configuration that fits this traffic; floats precede strings. */
  public Pipeline getPipeline() {
    return pipeline;
  }

  public ArrivalSchedule getSchedule() {
    return schedule;
  }

  public long getEarlyLeadMillis() {
    return earlyLeadMillis;
  }

  public int getFloatCount() {
    return floatCount;
  }

  /** Returns {@link Payment#key} alone. */
  public long getKey(long sequence) {
    return Hashes.drawLong(seedKey, sequence);
  }

  public Payment getPayment(long sequence) {
    long key = getKey(sequence);
    long eventTime = schedule.getEventTime(sequence);
    int merchantIndex = ReferenceRecord.drawMerchantIndex(key);
    boolean isInNewPattern = false;
    double probability = fraudModel.getProbability(key, merchantIndex);
    for (Disturbance disturbance : disturbances) {
      if (disturbance instanceof Disturbance.Attack attack
          && attack.containsPayment(key, eventTime)) {
        isInNewPattern = true;
        probability = attack.computeProbability(probability);
      }
    }
    boolean isFraud = Hashes.drawUniform(key, FRAUD_DRAW) < probability;
    boolean isDeclined =
        Hashes.drawUniform(key, DECLINE_DRAW) < declineProbability + 0.1 * probability;
    return new Payment(
        sequence,
        key,
        eventTime,
        schedule.getSubMillisNanos(sequence),
        merchantIndex,
        probability,
        isFraud,
        isDeclined,
        isInNewPattern);
  }

  public String getRequestId(long sequence) {
    return Payment.formatRequestId(getKey(sequence));
  }

  /**
   * Returns the sequence of {@code requestId}, or a negative number if it is not a generated id.
   */
  public long findSequence(String requestId) {
    try {
      long sequence = Hashes.findIndex(seedKey, Payment.parseKey(UUID.fromString(requestId)));
      return getRequestId(sequence).equals(requestId) ? sequence : -1;
    } catch (IllegalArgumentException notUuid) {
      return -1;
    }
  }

  /** Returns every delivery of every label event of {@code payment}; usually none. */
  public List<ScheduledLabel> getLabels(Payment payment) {
    List<ScheduledLabel> labels = drawLabels(payment);
    for (Disturbance disturbance : disturbances) {
      if (disturbance instanceof Disturbance.LostLabels loss
          && !labels.isEmpty()
          && Hashes.drawUniform(payment.key(), LOSS_DRAW - loss.sourceIndex()) < loss.share()) {
        labels =
            labels.stream()
                .filter(
                    label -> !label.isInPeriod(loss.sourceIndex(), loss.fromTime(), loss.toTime()))
                .toList();
      }
    }
    return labels;
  }

  /** Returns the deliveries for a payment that was answered with {@code score}. */
  public List<ScheduledLabel> getLabels(Payment payment, double score) {
    for (Disturbance disturbance : disturbances) {
      if (disturbance instanceof Disturbance.Declines declines && score > declines.threshold()) {
        return declines.sendsLabels() ? createScript(payment).drawDecline() : List.of();
      }
    }
    return getLabels(payment);
  }

  /** Returns whether {@link #toLabel} gives {@code label} an id that no payment has. */
  public boolean isUnmatched(ScheduledLabel label) {
    return disturbances.stream()
        .anyMatch(
            disturbance ->
                disturbance instanceof Disturbance.UnmatchedLabels unmatched
                    && label.isInPeriod(
                        unmatched.sourceIndex(), unmatched.fromTime(), unmatched.toTime()));
  }

  private List<ScheduledLabel> drawLabels(Payment payment) {
    double choice = Hashes.drawUniform(payment.key(), SCRIPT_CHOICE_DRAW);
    if (payment.isDeclined()) {
      return createScript(payment).drawDecline();
    } else if (payment.isFraud()) {
      return createScript(payment).drawFraud();
    }
    for (Disturbance disturbance : disturbances) {
      if (disturbance instanceof Disturbance.SlowReversals reversals
          && payment.getSegment() == reversals.segment()
          && Hashes.drawUniform(payment.key(), REVERSAL_DRAW)
                  * (1 - payment.trueProbability())
                  * (1 - reversals.share())
              < payment.trueProbability() * reversals.share()) {
        return createScript(payment).drawSlowReversal(reversals);
      }
    }
    if (choice < FALSE_ALARM_FACTOR * payment.trueProbability()) {
      return createScript(payment).drawFalseAlarm();
    } else if (1 - choice < confirmationProbability) {
      return createScript(payment).drawConfirmation();
    }
    return List.of();
  }

  public ScoreRequest toScoreRequest(Payment payment) {
    if (network != null) {
      return network.toScoreRequest(payment, pipeline.features());
    }
    Map<String, Object> features =
        new FeatureMap(
            pipeline.features(),
            new FeatureMap.Values() {
              @Override
              public Object getValue(int index) {
                return index < floatCount ? getFloat(index) : payment.getString(index - floatCount);
              }

              @Override
              public float getFloat(int index) {
                return index < floatCount ? payment.getFloat(index) : Float.NaN;
              }
            });
    return new ScoreRequest(
        payment.getRequestId(), payment.eventTime(), payment.getMerchantId(), features, 0);
  }

  public Label toLabel(ScheduledLabel label) {
    String requestId = (isUnmatched(label) ? "reference-" : "") + getRequestId(label.sequence());
    return new Label(requestId, label.labelTime(), label.value(), label.revision());
  }

  public LabelBatch toLabelBatch(LabelFeeds.Delivery delivery) {
    return new LabelBatch(
        pipeline.sources().get(delivery.sourceIndex()).name(),
        delivery.partition(),
        delivery.labels().stream().map(this::toLabel).toList(),
        delivery.watermark());
  }

  private LabelScript createScript(Payment payment) {
    long seed = Hashes.drawLong(payment.key(), SCRIPT_SEED_DRAW);
    return new LabelScript(payment, pipeline.sources(), disturbances, earlyLeadMillis, seed);
  }

  /** Returns whether a cluster with {@code pipeline} takes this traffic as the audits expect. */
  public static boolean isSupported(Pipeline pipeline) {
    int featureCount =
        Math.max(ReferenceRecord.FLOAT_COUNT + STRING_COUNT, pipeline.features().size());
    Pipeline expected =
        createPipeline(featureCount, pipeline.sources().getFirst().partitionCount());
    return pipeline.hasSameSchema(expected);
  }

  /** Returns the configuration for the given builder options, without building a generator. */
  public static Pipeline createPipeline(int featureCount, int partitionCount) {
    List<Pipeline.Feature> features = new ArrayList<>();
    for (int index = 0; index < featureCount - STRING_COUNT; index++) {
      features.add(new Pipeline.Feature(ReferenceRecord.getFloatName(index), "float32"));
    }
    for (String name : ReferenceRecord.STRING_NAMES) {
      features.add(new Pipeline.Feature(name, "string"));
    }
    List<Pipeline.Source> sources =
        List.of(
            new Pipeline.Source("customer", partitionCount, 0),
            new Pipeline.Source(
                "issuer", partitionCount, LabelScript.MIN_DELAYS[LabelScript.ISSUER]),
            new Pipeline.Source(
                "chargeback",
                Math.max(1, partitionCount / 2),
                LabelScript.MIN_DELAYS[LabelScript.CHARGEBACK]));
    List<Pipeline.Window> windows =
        LongStream.of(HOUR, DAY, 7 * DAY, 30 * DAY, 60 * DAY)
            .mapToObj(Pipeline.Window::ofLength)
            .toList();
    return new Pipeline(List.copyOf(features), sources, windows, 180 * DAY, DAY, 15 * MINUTE, 0.98);
  }

  /** The options of a generator. The defaults are the benchmark's reference workload. */
  public static final class Builder {
    private final long seed;
    private final ArrivalSchedule schedule;
    private final List<Disturbance> disturbances = new ArrayList<>();
    private int featureCount = ReferenceRecord.FLOAT_COUNT + STRING_COUNT;
    private int partitionCount = 4;
    private double fraudRate = 0.001;
    private double labelledShare = 0.03;
    private long newPatternTime = Long.MAX_VALUE;
    private long earlyLeadMillis = 10 * MINUTE;
    private @Nullable CardNetwork network;

    private Builder(long seed, ArrivalSchedule schedule) {
      this.seed = seed;
      this.schedule = schedule;
    }

    /** Sets the number of features, 8 of which are strings. Those beyond 40 carry no signal. */
    public Builder setFeatureCount(int featureCount) {
      requireRange("featureCount", featureCount, ReferenceRecord.FLOAT_COUNT + STRING_COUNT, 2000);
      this.featureCount = featureCount;
      return this;
    }

    /**
     * Sets the partitions of customer and issuer; chargeback has half as many. Labels are
     * partitioned by merchant, and partition 0 holds the hot one.
     */
    public Builder setPartitionCount(int partitionCount) {
      requireRange("partitionCount", partitionCount, 1, 1024);
      this.partitionCount = partitionCount;
      return this;
    }

    /** Takes the feature and partition counts from a cluster's configuration. */
    public Builder fitPipeline(Pipeline pipeline) {
      return setFeatureCount(pipeline.features().size())
          .setPartitionCount(pipeline.sources().getFirst().partitionCount());
    }

    /** Gives the payments the features, cards and devices of the network workload. */
    public Builder setNetwork(CardNetwork network) {
      this.network = network;
      return setFeatureCount(CardNetwork.FEATURE_COUNT);
    }

    /** Sets the mean probability of fraud before the new pattern. */
    public Builder setFraudRate(double fraudRate) {
      requireRange("fraudRate", fraudRate, 1e-6, 0.3);
      this.fraudRate = fraudRate;
      return this;
    }

    /** Sets the share of payments with a label. Fraud is labelled even if it exceeds this share. */
    public Builder setLabelledShare(double labelledShare) {
      requireRange("labelledShare", labelledShare, 0, 1);
      this.labelledShare = labelledShare;
      return this;
    }

    /** From {@code time} on, 1% of payments are 50 times as risky as the mean. */
    public Builder setNewPatternTime(long time) {
      newPatternTime = time;
      return this;
    }

    /** Adds a disturbance. Payments and labels that it does not affect stay the same. */
    public Builder addDisturbance(Disturbance disturbance) {
      disturbances.add(disturbance);
      return this;
    }

    /** Sets how long before its payment an early label is delivered; 0 turns early labels off. */
    public Builder setEarlyLeadMillis(long earlyLeadMillis) {
      this.earlyLeadMillis = earlyLeadMillis;
      return this;
    }

    /**
     * Fits early labels to a cluster clock: they lead their payments by at least 250 ms of wall
     * time, and are off if their label times would be further ahead than the API accepts.
     */
    public Builder setClockSpeed(double speed) {
      return setEarlyLeadMillis(
          speed < MIN_SPEED_FOR_EARLY_LABELS ? 0 : Math.max(10 * MINUTE, (long) (250 * speed)));
    }

    public TrafficGenerator build() {
      return new TrafficGenerator(this);
    }

    private static void requireRange(String name, double value, double minimum, double maximum) {
      if (!(value >= minimum && value <= maximum)) {
        throw new IllegalArgumentException(
            name + " must be between " + minimum + " and " + maximum + ", not " + value);
      }
    }
  }
}
