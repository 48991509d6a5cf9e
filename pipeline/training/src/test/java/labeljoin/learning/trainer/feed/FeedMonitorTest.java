package labeljoin.learning.trainer.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.Codec;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinActivity.LabelCount;
import labeljoin.learning.declaration.ReportCalendar;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FeedMonitorTest {
  private static final long BUCKET = JoinActivity.BUCKET_MILLIS;
  private static final int BUCKETS_PER_DAY = 96;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 720}
      features: [{name: amount, type: float32}]
      label_sources: [{name: customer, partitions: 1}, {name: issuer, partitions: 1}]
      windows: [1d]
      retention: 180d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """);

  /** The mean counts of one bucket. Feed 0 sends confirmations and fraud, and feed 1 only fraud. */
  private record Rates(
      double payments, double confirmations, double customerFraud, double issuerFraud) {}

  private static final Rates NORMAL = new Rates(5000, 100, 5, 10);

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] watermarks = {Times.NONE, Times.NONE};
  private final List<LabelCount> sentCounts = new ArrayList<>();
  private FeedMonitor monitor = new FeedMonitor(CONFIG, new FeedMonitor.State());
  private long cut;
  private long acceptedCut;
  private int clockFactor = 1;
  private boolean issuerPaused;

  @Test
  void holdsWhenLabelsStopAndContinuesAfterTheBackfill() {
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
    run(20, new Rates(5000, 100, 5, 0));
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source issuer partition 0");

    run(3, NORMAL);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent");
    observe(
        5000,
        LongStream.range(cut - 23, cut - 3)
            .mapToObj(bucket -> new LabelCount(1, bucket * BUCKET, 10, 10))
            .toList());
    assertThat(monitor.findHoldReason()).isNull();
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
  }

  @Test
  void continuesWithoutBackfillOnceTheFeedHasRunLongerThanItsOutage() {
    run(BUCKETS_PER_DAY, NORMAL);
    run(20, new Rates(5000, 100, 5, 0));
    run(20, NORMAL);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent");
    run(62, NORMAL);
    assertThat(monitor.findHoldReason()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdsWhileAFeedMarksEverythingAsFraudUntilItIsCorrected(boolean everyPayment) {
    run(3 * BUCKETS_PER_DAY, NORMAL);
    sentCounts.clear();
    Rates broken = everyPayment ? new Rates(5000, 100, 5, 5000) : new Rates(5000, 0, 105, 10);
    run(2, broken);
    assertThat(monitor.findHoldReason())
        .startsWith("feed_all_fraud: source " + (everyPayment ? "issuer" : "customer"));
    run(20, broken);
    int feedIndex = everyPayment ? 1 : 0;
    List<LabelCount> wrongCounts =
        sentCounts.stream().filter(count -> count.feedIndex() == feedIndex).toList();

    run(3 * BUCKETS_PER_DAY, NORMAL);
    assertThat(monitor.findHoldReason()).startsWith("feed_all_fraud");
    List<LabelCount> corrections = new ArrayList<>();
    wrongCounts.forEach(
        count ->
            corrections.add(
                new LabelCount(feedIndex, count.bucketStartTime(), 0, 5 - count.fraudCount())));
    corrections.add(
        new LabelCount(
            feedIndex,
            cut * BUCKET,
            wrongCounts.stream().mapToLong(LabelCount::fraudCount).sum(),
            0));
    observe(5000, corrections);
    assertThat(monitor.findHoldReason()).isNull();
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
  }

  @Test
  void keepsAHoldInItsSavedStateUntilTheOperatorAcceptsTheFeed() {
    run(BUCKETS_PER_DAY, NORMAL);
    Rates withoutIssuer = new Rates(5000, 100, 5, 0);
    run(20, withoutIssuer);
    monitor =
        new FeedMonitor(
            CONFIG, Codec.decode(Codec.encode(monitor.getState()), FeedMonitor.State.class));
    run(1, withoutIssuer);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent");

    acceptedCut = cut + 1;
    assertNeverHeld(5 * BUCKETS_PER_DAY, withoutIssuer);
  }

  /** With a factor above 1, the labels are a replay that is slower than the cluster clock. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void doesNotHoldForAnAttackOrItsEnd(int factor) {
    clockFactor = factor;
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
    assertNeverHeld(BUCKETS_PER_DAY, new Rates(5000, 100, 250, 500));
    assertNeverHeld(5 * BUCKETS_PER_DAY, NORMAL);
  }

  @Test
  void continuesAfterAShortBurstOfFraud() {
    run(BUCKETS_PER_DAY, NORMAL);
    run(1, new Rates(10_000, 100, 5, 7000));
    run(6, NORMAL);
    assertThat(monitor.findHoldReason()).isNull();
  }

  @Test
  void doesNotHoldForASurgeOrTheEndOfTraffic() {
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
    assertNeverHeld(20, new Rates(500_000, 100, 5, 10));
    assertNeverHeld(20, new Rates(0, 0, 3, 10));
    assertNeverHeld(5 * BUCKETS_PER_DAY, new Rates(0, 0, 0, 0));
    // When traffic returns, the issuer's labels follow it with their delay.
    assertNeverHeld(BUCKETS_PER_DAY, new Rates(5000, 100, 5, 0));
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
  }

  @Test
  void doesNotHoldForAColdStartOrASparseFeed() {
    assertNeverHeld(BUCKETS_PER_DAY, new Rates(5000, 0, 0, 0));
    assertNeverHeld(3, new Rates(5000, 0, 4000, 0));
    assertNeverHeld(100 * BUCKETS_PER_DAY, new Rates(5000, 0, 0, 0.05));
  }

  @Test
  void doesNotHoldForAPausedFeedOrItsCatchUp() {
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
    issuerPaused = true;
    assertNeverHeld(5 * BUCKETS_PER_DAY, new Rates(5000, 100, 5, 0));
    issuerPaused = false;
    observe(
        5000,
        LongStream.range(cut - 5 * BUCKETS_PER_DAY, cut)
            .mapToObj(bucket -> new LabelCount(1, bucket * BUCKET, 10, 10))
            .toList());
    assertThat(monitor.findHoldReason()).isNull();
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
  }

  @Test
  void doesNotHoldForAFeedOfDailyFiles() {
    for (int day = 0; day < 30; day++) {
      assertNeverHeld(BUCKETS_PER_DAY - 1, new Rates(5000, 100, 5, 0));
      assertNeverHeld(1, new Rates(5000, 100, 5, 9600));
    }
  }

  /** Each watermark waits for a cut that covers the predictions before it; the labels do not. */
  @Test
  void doesNotHoldWhenLabelsEnterTheCutsAheadOfTheirWatermarks() {
    run(BUCKETS_PER_DAY, NORMAL);
    clockFactor = 100;
    observe(
        5000,
        LongStream.range(cut, cut + 5 * BUCKETS_PER_DAY)
            .mapToObj(bucket -> new LabelCount(1, bucket * BUCKET, 10, 10))
            .toList());
    clockFactor = 1;
    Rates withoutIssuer = new Rates(5000, 100, 5, 0);
    assertNeverHeld(5 * BUCKETS_PER_DAY - 1, withoutIssuer);
    assertThat(monitor.listWarnings()).isEmpty();
    run(20, withoutIssuer);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source issuer");
  }

  @Test
  void warnsWithoutHoldingWhileAFeedLosesHalfOfItsLabels() {
    assertNeverHeld(7 * BUCKETS_PER_DAY, NORMAL);
    assertThat(monitor.listWarnings()).isEmpty();
    assertNeverHeld(2 * BUCKETS_PER_DAY, new Rates(5000, 100, 5, 5));
    assertThat(monitor.listWarnings())
        .singleElement()
        .asString()
        .startsWith("feed_degraded: source issuer partition 0");
    assertNeverHeld(2 * BUCKETS_PER_DAY, NORMAL);
    assertThat(monitor.listWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2500, 5000})
  void doesNotWarnWhenEveryFeedHalves(int paymentCount) {
    run(7 * BUCKETS_PER_DAY, NORMAL);
    for (int bucket = 0; bucket < 5 * BUCKETS_PER_DAY; bucket++) {
      run(1, new Rates(paymentCount, 50, 2.5, 5));
      assertThat(monitor.listWarnings()).as("cut %d", cut).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoadOfHistoryBlindsNeitherCheck(boolean spike) {
    run(1, NORMAL);
    DailyCount.Sum history = new DailyCount.Sum();
    IntStream.range(-100, -1).forEach(day -> history.addPredictions(day, 5000 * BUCKETS_PER_DAY));
    long time = ++cut * BUCKET;
    monitor.observe(
        new CutSummary(cut, time, new long[1], new double[1], new long[] {time, time}),
        new JoinActivity(
            99 * 5000 * BUCKETS_PER_DAY, new long[1], new long[1], List.of(), history.toList()),
        0);
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);

    run(16, new Rates(5000, 100, 5, spike ? 5000 : 0));
    assertThat(monitor.findHoldReason()).startsWith(spike ? "feed_all_fraud" : "feed_silent");
  }

  /** The labels are joined before the first watermark, with it, or after live traffic has begun. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3})
  void loadedLabelsDoNotMakeTheLiveOnesLookFew(int liveBucketCount) {
    run(Math.max(0, liveBucketCount), NORMAL);
    issuerPaused = liveBucketCount < 0;
    observe(
        0,
        IntStream.range(-100 * BUCKETS_PER_DAY, 0)
            .mapToObj(bucket -> new LabelCount(1, bucket * BUCKET, 10, 10))
            .toList());
    issuerPaused = false;
    for (int bucket = 0; bucket < 5 * BUCKETS_PER_DAY; bucket++) {
      assertNeverHeld(1, NORMAL);
      assertThat(monitor.listWarnings()).as("cut %d", cut).isEmpty();
    }
  }

  @Test
  void learnsAWeekendWhoseReportsAreDatedMonday() {
    run(5 * BUCKETS_PER_DAY, NORMAL);
    Rates weekend = new Rates(5000, 100, 5, 0);
    run(2 * BUCKETS_PER_DAY, weekend);
    run(BUCKETS_PER_DAY, new Rates(5000, 100, 5, 30));
    assertNeverHeld(4 * BUCKETS_PER_DAY, NORMAL);
    assertNeverHeld(2 * BUCKETS_PER_DAY, weekend);
  }

  @Test
  void waitsForTheLostLabelsOfAFeedThatDeclinesOrOverrides() {
    Rates usual = new Rates(5000, 100, 0, 10);
    run(5 * BUCKETS_PER_DAY, usual);
    run(2 * BUCKETS_PER_DAY, new Rates(5000, 0, 0, 10));
    monitor.setAdditiveSources(List.of(1));
    run(BUCKETS_PER_DAY, usual);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source customer");
  }

  @Test
  void continuesAsSoonAsAFeedWithoutFraudLabelsResumes() {
    monitor.setAdditiveSources(List.of(0));
    Rates weekday = new Rates(5000, 100, 0, 10);
    Rates weekend = new Rates(5000, 0, 0, 10);
    run(5 * BUCKETS_PER_DAY, weekday);
    run(2 * BUCKETS_PER_DAY, weekend);
    run(8, weekday);
    assertNeverHeld(5 * BUCKETS_PER_DAY - 8, weekday);
    assertNeverHeld(2 * BUCKETS_PER_DAY, weekend);
  }

  @Test
  void learnsTheFirstWeekendOfAFeedThatDeclinesOrOverrides() {
    monitor.setAdditiveSources(List.of(1));
    Rates weekday = new Rates(5000, 100, 0, 10);
    Rates weekend = new Rates(5000, 0, 0, 10);
    run(5 * BUCKETS_PER_DAY, weekday);
    run(2 * BUCKETS_PER_DAY, weekend);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source customer");
    run(3 * BUCKETS_PER_DAY, weekday);
    assertNeverHeld(2 * BUCKETS_PER_DAY, weekday);
    assertNeverHeld(2 * BUCKETS_PER_DAY, weekend);
    assertNeverHeld(5 * BUCKETS_PER_DAY, weekday);
  }

  @Test
  void aFirstWeekendWithoutABacklogEndsWithinTheWeek() {
    run(5 * BUCKETS_PER_DAY, NORMAL);
    Rates weekend = new Rates(5000, 100, 5, 0);
    run(2 * BUCKETS_PER_DAY, weekend);
    run(4 * BUCKETS_PER_DAY, NORMAL);
    assertNeverHeld(BUCKETS_PER_DAY, NORMAL);
    assertNeverHeld(2 * BUCKETS_PER_DAY, weekend);
  }

  @Test
  void comparesImportedLabelsWithThePaymentsOfTheirOwnTime() {
    observe(0, List.of());
    observe(1, List.of());
    DailyCount.Sum history = new DailyCount.Sum();
    IntStream.range(-30, -2).forEach(day -> history.addPredictions(day, 100 * BUCKETS_PER_DAY));
    List<LabelCount> labels = new ArrayList<>();
    for (int bucket = -30 * BUCKETS_PER_DAY; bucket < -2 * BUCKETS_PER_DAY; bucket++) {
      int fraudCount = bucket / BUCKETS_PER_DAY == -10 ? 25 : 2;
      labels.add(new LabelCount(1, bucket * BUCKET, fraudCount, fraudCount));
    }
    monitor.observe(
        new CutSummary(++cut, cut * BUCKET, new long[1], new double[1], watermarks),
        new JoinActivity(
            28 * 100 * BUCKETS_PER_DAY, new long[1], new long[1], labels, history.toList()),
        0);
    assertThat(monitor.findHoldReason()).isNull();
  }

  @Test
  void earlyLabelsThatImportedPaymentsClaimAreNoFlood() {
    run(30 * BUCKETS_PER_DAY, new Rates(1, 0, 0, 0.05));
    DailyCount.Sum history = new DailyCount.Sum();
    history.addPredictions(20, 5000 * BUCKETS_PER_DAY);
    List<LabelCount> claimedLabels = new ArrayList<>();
    for (int bucket = 22 * BUCKETS_PER_DAY; bucket < 27 * BUCKETS_PER_DAY; bucket++) {
      observe(0, List.of(new LabelCount(1, bucket * BUCKET, 10, 0)));
      claimedLabels.add(new LabelCount(1, bucket * BUCKET, 0, 10));
      history.addCount(
          new DailyCount.Key(DailyCount.Kind.FRAUD_ADDED, 1, 20, bucket / BUCKETS_PER_DAY), 10);
    }
    monitor.observe(
        new CutSummary(++cut, cut * BUCKET, new long[1], new double[1], watermarks),
        new JoinActivity(
            5000 * BUCKETS_PER_DAY, new long[1], new long[1], claimedLabels, history.toList()),
        0);
    assertThat(monitor.hasFraudSpike()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "K34: a holiday has the labels of an outage",
      withExceptions = AssertionError.class)
  void publishesThroughAHoliday() {
    run(5 * BUCKETS_PER_DAY, NORMAL);
    assertNeverHeld(BUCKETS_PER_DAY, new Rates(5000, 100, 5, 0));
  }

  @Test
  void publishesThroughADeclaredHolidayAndHoldsIfTheLabelsStayAway() {
    run(5 * BUCKETS_PER_DAY, NORMAL);
    declareHoliday(5);
    assertNeverHeld(BUCKETS_PER_DAY, new Rates(5000, 100, 5, 0));
    run(20, new Rates(5000, 100, 5, 0));
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source issuer");
  }

  @Test
  void declaringAHolidayEndsItsHold() {
    run(5 * BUCKETS_PER_DAY, NORMAL);
    run(20, new Rates(5000, 100, 5, 0));
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source issuer");
    declareHoliday(5);
    assertNeverHeld(BUCKETS_PER_DAY - 20, new Rates(5000, 100, 5, 0));
  }

  private void declareHoliday(int day) {
    monitor.setCalendars(
        Map.of("issuer", new ReportCalendar(List.of(DayOfWeek.values()), List.of(day))));
  }

  @Test
  void aFeedOfDeclinesIsNotSilentBeforeTheExamplesCanShowThatItIsIdle() {
    run(5 * BUCKETS_PER_DAY, new Rates(5000, 100, 0, 10));
    Rates withoutDeclines = new Rates(5000, 0, 0, 10);
    assertNeverHeld(BUCKETS_PER_DAY, withoutDeclines);
    run(2, withoutDeclines);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source customer");
  }

  @Test
  void acceptsTheSilenceOfAnIdleSourceOnly() {
    run(BUCKETS_PER_DAY, NORMAL);
    Rates withoutCustomer = new Rates(5000, 0, 0, 10);
    run(20, withoutCustomer);
    monitor.acceptIdleSources(List.of(1));
    assertThat(monitor.findHoldReason()).startsWith("feed_silent: source customer");
    monitor.acceptIdleSources(List.of(0));
    assertNeverHeld(BUCKETS_PER_DAY, withoutCustomer);
  }

  @Test
  void anOutageStopsCountingAsUsualUnlessItRecurs() {
    Rates silent = new Rates(5000, 100, 5, 0);
    run(7 * BUCKETS_PER_DAY, NORMAL);
    run(5 * BUCKETS_PER_DAY, silent);
    run(185 * BUCKETS_PER_DAY, NORMAL);
    assertThat(monitor.findHoldReason()).isNull();
    run(20, silent);
    assertThat(monitor.findHoldReason()).startsWith("feed_silent");
  }

  @Test
  void weekendsStayUsual() {
    Rates weekend = new Rates(5000, 100, 5, 0);
    for (int week = 0; week < 30; week++) {
      run(5 * BUCKETS_PER_DAY, NORMAL);
      if (week < 2) {
        run(2 * BUCKETS_PER_DAY, weekend);
      } else {
        assertNeverHeld(2 * BUCKETS_PER_DAY, weekend);
      }
    }
  }

  private void assertNeverHeld(int bucketCount, Rates rates) {
    for (int index = 0; index < bucketCount; index++) {
      run(1, rates);
      assertThat(monitor.findHoldReason()).as("cut %d", cut).isNull();
    }
  }

  private void run(int bucketCount, Rates rates) {
    for (int index = 0; index < bucketCount; index++) {
      long customerFraud = drawCount(rates.customerFraud());
      long issuerFraud = drawCount(rates.issuerFraud());
      List<LabelCount> counts =
          Stream.of(
                  new LabelCount(
                      0,
                      cut * BUCKET,
                      customerFraud + drawCount(rates.confirmations()),
                      customerFraud),
                  new LabelCount(1, cut * BUCKET, issuerFraud, issuerFraud))
              .filter(count -> count.eventCount() > 0)
              .toList();
      sentCounts.addAll(counts);
      observe(drawCount(rates.payments()), counts);
    }
  }

  private void observe(long predictionCount, List<LabelCount> counts) {
    long time = ++cut * BUCKET;
    watermarks[0] = time;
    watermarks[1] = issuerPaused ? watermarks[1] : time;
    monitor.observe(
        new CutSummary(cut, time * clockFactor, new long[1], new double[1], watermarks.clone()),
        new JoinActivity(predictionCount, new long[1], new long[1], counts),
        acceptedCut);
  }

  /** Draws from a Poisson distribution, or from its normal approximation. */
  private long drawCount(double mean) {
    if (mean > 50) {
      return Math.round(random.nextGaussian(mean, Math.sqrt(mean)));
    }
    long count = 0;
    for (double sum = random.nextExponential(); sum < mean; sum += random.nextExponential()) {
      count++;
    }
    return count;
  }
}
