package labeljoin.workload.audit;

import java.util.List;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.ScheduledLabel;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * A finished run of generated traffic, in constant space: every payment below {@code paymentCount}
 * was acknowledged, and so was every label of those with a delivery time up to {@code labelTime}.
 *
 * @param completeCut a cut that holds all of that
 * @param replySample some of the replies
 */
public record GeneratedRun(
    TrafficGenerator generator,
    long paymentCount,
    long labelTime,
    long completeCut,
    List<SampledReply> replySample) {
  /** A reply, with the cluster times at which its request was first sent and answered. */
  public record SampledReply(long sequence, ScoreReply reply, long sendTime) {}

  /** Returns the distinct label events of {@code payment} that were delivered. */
  List<SourcedLabel> getDeliveredLabels(Payment payment) {
    List<ScheduledLabel> labels = generator.getLabels(payment);
    if (labels.isEmpty()) {
      return List.of();
    }
    List<Pipeline.Source> sources = generator.getPipeline().sources();
    return labels.stream()
        .filter(label -> label.deliveryTime() <= labelTime && !label.isRedelivery())
        .map(
            label ->
                new SourcedLabel(sources.get(label.sourceIndex()).name(), generator.toLabel(label)))
        .toList();
  }

  Outcome getExpectedOutcome(Payment payment, Pipeline.Window window) {
    return NaiveJoin.resolveOutcome(
        generator.getPipeline().sources(),
        getDeliveredLabels(payment),
        payment.eventTime(),
        window.lengthMillis());
  }

  /** Returns the number of sent payments with an event time of at most {@code time}. */
  long countPaymentsUntil(long time) {
    return Math.min(paymentCount, generator.getSchedule().countPaymentsUntil(time));
  }
}
