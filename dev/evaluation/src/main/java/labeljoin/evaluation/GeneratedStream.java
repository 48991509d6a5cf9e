package labeljoin.evaluation;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.ScheduledLabel;
import labeljoin.workload.traffic.Segment;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * The traffic generator's payments. The issuer's partition 0, which holds the hot merchant, is
 * paused in {@code [pauseTime, resumeTime)}.
 */
record GeneratedStream(
    TrafficGenerator generator, DelayPrior delayPrior, long pauseTime, long resumeTime)
    implements PaymentStream {
  private static final int PAUSED_SOURCE_INDEX = 1;

  /** At this speed the learner's work limit allows a fit in each round of an hour or more. */
  private static final double CLOCK_SPEED = 60;

  /** The generator delivers a label less than this long after its label time. */
  private static final long WATERMARK_LAG_MILLIS = Pipeline.MINUTE;

  @Override
  public PipelineConfig getConfig() {
    Pipeline pipeline = generator.getPipeline();
    return new PipelineConfig(
        null,
        CLOCK_SPEED,
        new Schema(
            pipeline.features().stream()
                .map(
                    feature ->
                        new Schema.Feature(
                            feature.name(),
                            FeatureType.valueOf(feature.type().toUpperCase(Locale.ROOT)),
                            false))
                .toList()),
        pipeline.sources().stream()
            .map(
                source ->
                    new LabelSource(
                        source.name(), source.partitionCount(), source.minDelayMillis()))
            .toList(),
        pipeline.windows().stream()
            .map(window -> new Window(window.name(), window.lengthMillis()))
            .toList(),
        pipeline.retentionMillis(),
        pipeline.dedupeWindowMillis(),
        pipeline.trainingIntervalMillis(),
        pipeline.completenessThreshold(),
        delayPrior);
  }

  @Override
  public long getEventTime(int sequence) {
    return generator.getSchedule().getEventTime(sequence);
  }

  @Override
  public int countPaymentsUntil(long time) {
    return Math.toIntExact(generator.getSchedule().countPaymentsUntil(time));
  }

  @Override
  public void fillRecord(int sequence, PredictionRecord record) {
    Payment payment = generator.getPayment(sequence);
    record.setMerchantId(payment.getMerchantId());
    record.clearFeatures();
    for (int index = 0; index < generator.getFloatCount(); index++) {
      record.setFloat32(index, payment.getFloat(index));
    }
    for (int index = 0; index < TrafficGenerator.STRING_COUNT; index++) {
      record.setString(generator.getFloatCount() + index, payment.getString(index));
    }
  }

  @Override
  public Truth getTruth(int sequence) {
    return getTruth(sequence, 0);
  }

  @Override
  public Truth getTruth(int sequence, float score) {
    Payment payment = generator.getPayment(sequence);
    Set<Group> groups = EnumSet.of(Group.ALL);
    if (payment.isHotMerchant()) {
      groups.add(Group.HOT_MERCHANT);
    }
    if (payment.getSegment() == Segment.SLOWEST) {
      groups.add(Group.SLOWEST_LABELS);
    }
    if (payment.isInNewPattern()) {
      groups.add(Group.NEW_PATTERN);
    }
    List<ScheduledLabel> labels = generator.getLabels(payment, score);
    return new Truth(
        payment.trueProbability(),
        payment.isFraud(),
        groups,
        labels.isEmpty()
            ? List.of()
            : labels.stream()
                .filter(label -> !generator.isUnmatched(label))
                .map(this::createDelivery)
                .toList());
  }

  @Override
  public long getWatermark(int sourceIndex, long time) {
    return (sourceIndex == PAUSED_SOURCE_INDEX && isPaused(time) ? pauseTime : time)
        - WATERMARK_LAG_MILLIS;
  }

  private Delivery createDelivery(ScheduledLabel label) {
    boolean delayed =
        label.sourceIndex() == PAUSED_SOURCE_INDEX
            && label.partition() == 0
            && isPaused(label.deliveryTime());
    return new Delivery(
        new LabelEvent(
            "",
            label.labelTime(),
            label.revision(),
            LabelValue.valueOf(label.value().name()),
            label.sourceIndex(),
            label.partition()),
        delayed ? resumeTime : label.deliveryTime());
  }

  private boolean isPaused(long time) {
    return time >= pauseTime && time < resumeTime;
  }
}
