package labeljoin.simulation.training;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import labeljoin.control.completeness.DeliveryHistory;
import labeljoin.control.completeness.DeliveryPlanner;
import labeljoin.control.completeness.FrontierPlanner;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.join.LabelEffect;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.SourcedLabel;
import labeljoin.workload.audit.NaiveJoin;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.FeedFault;
import labeljoin.workload.traffic.FeedFault.Kind;
import labeljoin.workload.traffic.LabelFeeds;
import labeljoin.workload.traffic.ScheduledLabel;
import labeljoin.workload.traffic.TrafficGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the planner on the generator's feeds, with an hour between cuts. The true share that has
 * arrived at a frontier is computed from the complete labels of another, larger sample of payments.
 */
class DeliveryEstimatorTest {
  private static final long START = 1000 * DAY;
  private static final long FAULT_START = START + 75 * DAY;
  private static final int PARTITION_COUNT = 8;
  private static final int PAYMENTS_PER_DAY = 4000;
  private static final int HOUR_WINDOW = 0;
  private static final int DAY_WINDOW = 1;
  private static final int LONGEST_WINDOW = 4;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(createGenerator(0).getPipeline().formatYaml(START, 480));
  private static final TrueShare TRUE_SHARE = new TrueShare(createGenerator(99), 1_000_000);

  @ParameterizedTest
  @CsvSource({"PAUSED,0,0", "PAUSED,0,5", "PAUSED,1,0", "PAUSED,2,0", "SLOW,1,5", "REPLAYING,0,0"})
  void meetsTheThresholdAndAdvancesNearlyAsFarAsTheTrueShareAllows(
      Kind kind, int sourceIndex, int partition) {
    Run run =
        new Run(
            1 + sourceIndex + 3L * partition,
            new FeedFault(kind, sourceIndex, partition, FAULT_START, FAULT_START + 12 * DAY));
    run.advanceTo(FAULT_START - HOUR);
    assertThat(run.cut.completeness()).containsOnly(1.0);

    while (run.cut.time() < FAULT_START + 12 * DAY - HOUR) {
      run.advanceTo(run.cut.time() + HOUR);
      for (int window = 0; window < CONFIG.windows().size(); window++) {
        long frontier = run.cut.frontiers()[window];
        assertThat(TRUE_SHARE.computeCompleteness(window, frontier, run.cut.watermarks()))
            .isGreaterThanOrEqualTo(CONFIG.completenessThreshold());
        assertThat(run.cut.completeness()[window])
            .isGreaterThanOrEqualTo(CONFIG.completenessThreshold());
        long healthyFrontier = run.cut.time() - CONFIG.windows().get(window).lengthMillis() - HOUR;
        long laterFrontier = frontier + CONFIG.windows().get(window).lengthMillis() / 8;
        if (laterFrontier < healthyFrontier) {
          assertThat(TRUE_SHARE.computeCompleteness(window, laterFrontier, run.cut.watermarks()))
              .as("window %d is held", window)
              .isLessThan(0.995);
        }
      }
    }
    assertThat(run.getLag(LONGEST_WINDOW)).isLessThan(HOUR);

    run.advanceTo(run.cut.time() + 2 * HOUR);
    assertThat(run.cut.completeness()).containsOnly(1.0);
    assertThat(run.getLag(HOUR_WINDOW)).isLessThan(HOUR);
  }

  @Test
  void holdsOnlyTheWindowsThatThePausedPartitionOfTheHotMerchantMattersTo() {
    Run run = new Run(1, new FeedFault(Kind.PAUSED, 0, 0, FAULT_START, Long.MAX_VALUE));
    run.advanceTo(FAULT_START + 5 * DAY);

    assertThat(run.getLag(HOUR_WINDOW)).isGreaterThan(4 * DAY);
    assertThat(run.getLag(DAY_WINDOW)).isGreaterThan(4 * DAY);
    assertThat(IntStream.of(2, 3, 4).mapToLong(run::getLag)).allMatch(lag -> lag < HOUR);
  }

  @Test
  void countsOnlyWatermarksWhileAllFeedsLoadOldLabelsTogether() {
    Run run = new Run(1, new FeedFault(Kind.PAUSED, 0, 0, Long.MAX_VALUE, Long.MAX_VALUE));
    run.advanceTo(START + 10 * DAY);
    long[] watermarks =
        Arrays.stream(run.cut.watermarks()).map(watermark -> watermark + HOUR).toArray();

    FrontierPlanner.Plan plan =
        run.planner.planFrontiers(
            run.cut, START + 100 * DAY, watermarks, SourceProgress.NONE, true);

    assertThat(plan.frontiers()[DAY_WINDOW]).isEqualTo(watermarks[0] - DAY);
    assertThat(plan.completeness()).containsOnly(1.0);
  }

  @Test
  void countsOnlyWatermarksWithTooLittleHistory() {
    Run run = new Run(1, new FeedFault(Kind.PAUSED, 0, 5, START + 61 * DAY, Long.MAX_VALUE));
    run.advanceTo(START + 65 * DAY);

    assertThat(run.getLag(LONGEST_WINDOW)).isGreaterThanOrEqualTo(4 * DAY);
    assertThat(run.cut.completeness()[LONGEST_WINDOW]).isEqualTo(1);
  }

  @Test
  void plansTheSameFromASavedHistoryWhoseSizeLevelsOff() {
    Run run = new Run(1, new FeedFault(Kind.PAUSED, 1, 0, START + 245 * DAY, Long.MAX_VALUE));
    run.advanceTo(START + 150 * DAY);
    int earlierSize = run.history.encode().length;
    run.advanceTo(START + 250 * DAY);
    DeliveryHistory restored = new DeliveryHistory(CONFIG);
    restored.restore(run.history.encode());

    assertThat(restored.encode().length).isLessThan(earlierSize * 11 / 10);
    long time = run.cut.time() + DAY;
    DeliveryPlanner successor = new DeliveryPlanner(CONFIG, restored);
    successor.planFrontiers(
        run.cut, run.cut.time(), run.cut.watermarks(), SourceProgress.NONE, false);
    FrontierPlanner.Plan plan =
        successor.planFrontiers(run.cut, time, run.cut.watermarks(), SourceProgress.NONE, true);
    assertThat(plan)
        .usingRecursiveComparison()
        .isEqualTo(
            run.planner.planFrontiers(
                run.cut, time, run.cut.watermarks(), SourceProgress.NONE, true));
    assertThat(plan.frontiers()[LONGEST_WINDOW]).isGreaterThan(run.cut.frontiers()[LONGEST_WINDOW]);
  }

  private static TrafficGenerator createGenerator(long seed) {
    return TrafficGenerator.builder(seed, ArrivalSchedule.of(START, PAYMENTS_PER_DAY))
        .setPartitionCount(PARTITION_COUNT)
        .setFraudRate(0.04)
        .setLabelledShare(0.3)
        .build();
  }

  /**
   * Applies events to their payments with the auditor's join, and reports those that change a label
   * or a weight.
   */
  private static final class EffectTracker {
    private final TrafficGenerator generator;
    private final Map<Long, Set<SourcedLabel>> labelsBySequence = new HashMap<>();

    EffectTracker(TrafficGenerator generator) {
      this.generator = generator;
    }

    LabelEffect apply(ScheduledLabel event) {
      long eventTime = generator.getSchedule().getEventTime(event.sequence());
      Set<SourcedLabel> labels =
          labelsBySequence.computeIfAbsent(event.sequence(), _ -> new HashSet<>());
      Set<SourcedLabel> before = Set.copyOf(labels);
      labels.add(
          new SourcedLabel(
              CONFIG.labelSources().get(event.sourceIndex()).name(),
              new Label("", event.labelTime(), event.value(), event.revision())));
      int windowMask = 0;
      for (int window = 0; window < CONFIG.windows().size(); window++) {
        long windowMillis = CONFIG.windows().get(window).lengthMillis();
        Outcome oldOutcome =
            NaiveJoin.resolveOutcome(
                generator.getPipeline().sources(), before, eventTime, windowMillis);
        Outcome newOutcome =
            NaiveJoin.resolveOutcome(
                generator.getPipeline().sources(), labels, eventTime, windowMillis);
        if (event.labelTime() <= eventTime + windowMillis
            && (oldOutcome.label() != newOutcome.label()
                || oldOutcome.weight() != newOutcome.weight())) {
          windowMask |= 1 << window;
        }
      }
      return new LabelEffect(
          CONFIG.getFeedIndex(event.sourceIndex(), event.partition()),
          event.value() == Label.Value.FRAUD,
          eventTime,
          event.labelTime(),
          windowMask,
          true);
    }
  }

  private static final class TrueShare {
    private record Key(int window, boolean fraud, int feedIndex) {}

    private final Map<Key, List<Long>> sortedDelays = new HashMap<>();

    TrueShare(TrafficGenerator generator, int paymentCount) {
      EffectTracker tracker = new EffectTracker(generator);
      LongStream.range(0, paymentCount)
          .mapToObj(generator::getPayment)
          .flatMap(
              payment ->
                  generator.getLabels(payment).stream()
                      .sorted(Comparator.comparingLong(ScheduledLabel::deliveryTime)))
          .map(tracker::apply)
          .forEach(
              effect ->
                  IntStream.range(0, CONFIG.windows().size())
                      .filter(window -> (effect.windowMask() >> window & 1) == 1)
                      .forEach(
                          window ->
                              sortedDelays
                                  .computeIfAbsent(
                                      new Key(window, effect.fraud(), effect.feedIndex()),
                                      _ -> new ArrayList<>())
                                  .add(effect.labelTime() - effect.eventTime())));
      sortedDelays.values().forEach(Collections::sort);
    }

    /**
     * Returns the lower of the two shares that the watermarks cover for predictions at {@code
     * frontier}.
     */
    double computeCompleteness(int window, long frontier, long[] watermarks) {
      return Math.min(
          computeShare(window, true, frontier, watermarks),
          computeShare(window, false, frontier, watermarks));
    }

    private double computeShare(int window, boolean fraud, long frontier, long[] watermarks) {
      long eventCount = 0;
      long coveredCount = 0;
      for (int feedIndex = 0; feedIndex < watermarks.length; feedIndex++) {
        List<Long> delays = sortedDelays.getOrDefault(new Key(window, fraud, feedIndex), List.of());
        int position = Collections.binarySearch(delays, watermarks[feedIndex] - frontier);
        eventCount += delays.size();
        coveredCount += position >= 0 ? position + 1 : -position - 1;
      }
      return (double) coveredCount / eventCount;
    }
  }

  private static final class Run {
    final DeliveryHistory history = new DeliveryHistory(CONFIG);
    final DeliveryPlanner planner = new DeliveryPlanner(CONFIG, history);
    final LabelFeeds feeds;
    final EffectTracker tracker;
    CutSummary cut;

    Run(long seed, FeedFault fault) {
      TrafficGenerator generator = createGenerator(seed);
      feeds = new LabelFeeds(generator, Long.MAX_VALUE, List.of(fault));
      tracker = new EffectTracker(generator);
      cut =
          new CutSummary(
              0,
              START,
              createNullTimes(CONFIG.windows().size()),
              new double[CONFIG.windows().size()],
              createNullTimes(CONFIG.getFeedCount()));
    }

    private static long[] createNullTimes(int count) {
      return LongStream.generate(() -> Times.NONE).limit(count).toArray();
    }

    long getLag(int window) {
      return cut.time() - CONFIG.windows().get(window).lengthMillis() - cut.frontiers()[window];
    }

    void advanceTo(long endTime) {
      for (long time = cut.time() + HOUR; time <= endTime; time += HOUR) {
        long[] watermarks = cut.watermarks().clone();
        DeliveryHistory batch = history.createBatch();
        for (LabelFeeds.Delivery delivery : feeds.poll(time)) {
          int feedIndex = CONFIG.getFeedIndex(delivery.sourceIndex(), delivery.partition());
          watermarks[feedIndex] = Math.max(watermarks[feedIndex], delivery.watermark());
          delivery.labels().forEach(label -> batch.add(tracker.apply(label)));
        }
        FrontierPlanner.Plan plan =
            planner.planFrontiers(cut, time, watermarks, SourceProgress.NONE, false);
        cut =
            new CutSummary(
                cut.number() + 1, time, plan.frontiers(), plan.completeness(), watermarks);
        history.append(batch, cut);
      }
    }
  }
}
