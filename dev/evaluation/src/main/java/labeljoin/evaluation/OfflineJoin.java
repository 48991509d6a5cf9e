package labeljoin.evaluation;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.join.store.LabelResolver;
import org.jspecify.annotations.Nullable;

/**
 * Computes in memory the training changes that a cluster's join would. Frontiers follow the
 * watermarks alone.
 */
final class OfflineJoin {
  private record PendingDelivery(long deliveryTime, int sequence) {}

  private final PaymentStream stream;
  private final PipelineConfig config;
  private final Int2ObjectOpenHashMap<List<PaymentStream.Delivery>> deliveries =
      new Int2ObjectOpenHashMap<>();
  private final PriorityQueue<PendingDelivery> pending =
      new PriorityQueue<>(Comparator.comparingLong(PendingDelivery::deliveryTime));

  /** The keys of {@code deliveries}; most look-ups end here, without a cache miss. */
  private final BitSet labeled = new BitSet();

  private final BitSet relabeled = new BitSet();
  private CutSummary previousCut;
  private CutSummary cut;
  private DailyCount.Sum dailyCounts = new DailyCount.Sum();
  private int newPaymentCount;

  OfflineJoin(PaymentStream stream, PipelineConfig config) {
    this.stream = stream;
    this.config = config;
    long[] frontiers = new long[config.windows().size()];
    Arrays.fill(frontiers, Times.NONE);
    cut = new CutSummary(0, Times.NONE, frontiers, new double[frontiers.length], new long[0]);
    previousCut = cut;
  }

  static long hashSequence(long sequence) {
    return HashCommon.murmurHash3(sequence + 1);
  }

  void addPayment(int sequence, List<PaymentStream.Delivery> paymentDeliveries) {
    newPaymentCount++;
    dailyCounts.addPredictions(DailyCount.toDay(stream.getEventTime(sequence)), 1);
    if (!paymentDeliveries.isEmpty()) {
      deliveries.put(sequence, paymentDeliveries);
      labeled.set(sequence);
      paymentDeliveries.forEach(
          delivery -> pending.add(new PendingDelivery(delivery.deliveryTime(), sequence)));
    }
  }

  CutSummary getCut() {
    return cut;
  }

  /** Makes the next cut, and returns those counts since the previous one that a learner reads. */
  JoinActivity makeCut(long time) {
    long[] frontiers =
        config.windows().stream()
            .mapToLong(window -> computeFrontier(window.lengthMillis(), time))
            .toArray();
    previousCut = cut;
    cut = new CutSummary(cut.number() + 1, time, frontiers, cut.completeness(), cut.watermarks());
    relabeled.clear();
    while (!pending.isEmpty() && pending.element().deliveryTime() <= time) {
      relabeled.set(pending.remove().sequence());
    }
    long[] reportedFraudCounts = new long[frontiers.length];
    Arrays.setAll(
        reportedFraudCounts,
        window ->
            relabeled.stream()
                .mapToLong(
                    sequence ->
                        resolveLabel(sequence, window, cut)
                            - resolveLabel(sequence, window, previousCut))
                .sum());
    relabeled.stream().forEach(this::countLabels);
    JoinActivity activity =
        new JoinActivity(
            newPaymentCount,
            new long[frontiers.length],
            reportedFraudCounts,
            List.of(),
            dailyCounts.toList());
    dailyCounts = new DailyCount.Sum();
    newPaymentCount = 0;
    return activity;
  }

  /** Returns the changes since the previous cut, in event-time order. */
  List<TrainingChange> collectChanges(int sampleShift, IntFunction<byte[]> encodeRecord) {
    BitSet candidates = (BitSet) relabeled.clone();
    for (int window = 0; window < cut.frontiers().length; window++) {
      candidates.set(
          stream.countPaymentsUntil(previousCut.frontiers()[window]),
          stream.countPaymentsUntil(cut.frontiers()[window]));
    }
    List<TrainingChange> changes = new ArrayList<>();
    candidates.stream()
        .forEach(
            sequence -> {
              long idHash = hashSequence(sequence);
              List<LabelEvent> events = getEvents(sequence, cut);
              boolean flagged =
                  !events.isEmpty()
                      && events.stream().anyMatch(event -> event.value() == LabelValue.FRAUD);
              if (flagged || Long.numberOfTrailingZeros(idHash) >= sampleShift) {
                long eventTime = stream.getEventTime(sequence);
                @Nullable Outcome[] before =
                    LabelResolver.resolveOutcomes(
                        config,
                        eventTime,
                        getEvents(sequence, previousCut),
                        previousCut.frontiers());
                @Nullable Outcome[] after =
                    LabelResolver.resolveOutcomes(config, eventTime, events, cut.frontiers());
                boolean isRevised = !Arrays.equals(before, after);
                removeStoppedWeights(before, sequence, previousCut);
                removeStoppedWeights(after, sequence, cut);
                if (isRevised || !Arrays.equals(before, after)) {
                  changes.add(
                      new TrainingChange(
                          idHash,
                          eventTime,
                          flagged ? 1 : 1 << sampleShift,
                          encodeRecord.apply(sequence),
                          null,
                          before,
                          after));
                }
              }
            });
    return changes;
  }

  private void removeStoppedWeights(@Nullable Outcome[] outcomes, int sequence, CutSummary asOf) {
    LabelResolver resolver = new LabelResolver();
    getEvents(sequence, asOf).forEach(resolver::addEvent);
    for (int window = 0; window < outcomes.length; window++) {
      Outcome outcome = outcomes[window];
      long windowMillis = config.windows().get(window).lengthMillis();
      if (outcome != null
          && resolver.hasDeclinedLabel(stream.getEventTime(sequence), windowMillis)) {
        outcomes[window] = outcome.withoutWeight();
      }
    }
  }

  /** Adds the daily counts of the payment's labels since the previous cut. */
  private void countLabels(int sequence) {
    List<LabelEvent> previousEvents = getEvents(sequence, previousCut);
    LabelResolver before = new LabelResolver();
    previousEvents.forEach(before::addEvent);
    LabelResolver after = new LabelResolver();
    for (LabelEvent event : new LinkedHashSet<>(getEvents(sequence, cut))) {
      after.addEvent(event);
      if (!previousEvents.contains(event)) {
        countEvent(DailyCount.Kind.EVENT, event, 0);
      }
    }
    int eventDay = DailyCount.toDay(stream.getEventTime(sequence));
    for (int source = 0; source < config.labelSources().size(); source++) {
      if (!Objects.equals(before.getFraudAttribution(source), after.getFraudAttribution(source))) {
        countEvent(DailyCount.Kind.FRAUD_REMOVED, before.getFraudAttribution(source), eventDay);
        countEvent(DailyCount.Kind.FRAUD_ADDED, after.getFraudAttribution(source), eventDay);
      }
    }
  }

  private void countEvent(DailyCount.Kind kind, @Nullable LabelEvent event, int eventDay) {
    if (event != null) {
      dailyCounts.addCount(
          new DailyCount.Key(
              kind, event.sourceIndex(), eventDay, DailyCount.toDay(event.labelTime())),
          1);
    }
  }

  private long computeFrontier(long windowMillis, long time) {
    long watermark = time;
    for (int source = 0; source < config.labelSources().size(); source++) {
      if (config.labelSources().get(source).minDelayMillis() < windowMillis) {
        watermark = Math.min(watermark, stream.getWatermark(source, time));
      }
    }
    return watermark - windowMillis;
  }

  private List<LabelEvent> getEvents(int sequence, CutSummary asOf) {
    List<PaymentStream.Delivery> all = labeled.get(sequence) ? deliveries.get(sequence) : null;
    if (all == null || asOf.number() == 0 || stream.getEventTime(sequence) > asOf.time()) {
      return List.of();
    }
    return all.stream()
        .filter(delivery -> delivery.deliveryTime() <= asOf.time())
        .map(PaymentStream.Delivery::event)
        .toList();
  }

  private long resolveLabel(int sequence, int windowIndex, CutSummary asOf) {
    LabelResolver resolver = new LabelResolver();
    getEvents(sequence, asOf).forEach(resolver::addEvent);
    long windowMillis = config.windows().get(windowIndex).lengthMillis();
    return resolver
        .getOutcome(stream.getEventTime(sequence), windowMillis, config.sourcePrecedence())
        .label();
  }
}
