package labeljoin.learning.trainer;

import static labeljoin.learning.trainer.FeatureStatistics.WEEK_MILLIS;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Compares the newest payments' features with those of the week before, on the active trainer. It
 * waits for no window, and no model depends on it. Use it on the trainer's loop.
 */
final class FeatureMonitor {
  /** What the monitor says of one feature; {@code warning} is null if it is as usual. */
  record Finding(double missingShare, double drift, @Nullable String warning) {
    static final Finding UNKNOWN = new Finding(Double.NaN, Double.NaN, null);
  }

  private static final long HOUR_MILLIS = 3_600_000;
  private static final long DAY_MILLIS = 24 * HOUR_MILLIS;

  /** With this many values, chance reaches neither limit. */
  private static final int MIN_PAYMENT_COUNT = 500;

  private static final double MAX_MISSING_SHARE_RISE = 0.1;

  /** The conventional limit of the population stability index. */
  private static final double MAX_DRIFT = 0.25;

  private static final int MAX_WARNING_COUNT = 10;
  private static final long MAX_VALUE_COUNT = 8_000_000;
  private static final long REFERENCE_STEP_MILLIS = 6 * HOUR_MILLIS;

  /** The pause between two checks is 5 minutes of event time, or more by these limits. */
  private static final long MIN_PAUSE_MILLIS = 5000;

  private static final long PAUSE_PER_READ_TIME = 20;

  private final TrainerServices services;
  private final NodeContext context;
  private volatile List<Finding> findings = List.of();
  private @Nullable FeatureProfile reference;
  private long referenceEndTime;
  private int gaugeCount;

  FeatureMonitor(TrainerServices services) {
    this.services = services;
    context = services.context();
  }

  /** Checks the features periodically, until {@code loop} drops its tasks. */
  void scheduleCheck(EventLoop loop, long lastReadMillis) {
    addGauges();
    long pauseMillis = (long) (HOUR_MILLIS / 12.0 / context.getCluster().config().clockSpeed());
    loop.scheduleMillis(
        Math.max(Math.max(MIN_PAUSE_MILLIS, pauseMillis), PAUSE_PER_READ_TIME * lastReadMillis),
        () -> {
          long startMillis = context.getClock().getMonotonicMillis();
          loop.onComplete(
              ServiceException.captureFailure(() -> checkFeatures(loop)),
              newFindings -> {
                findings = newFindings;
                scheduleCheck(loop, context.getClock().getMonotonicMillis() - startMillis);
              },
              // The status already says why the join cannot be read.
              _ -> scheduleCheck(loop, 0));
        });
  }

  /** Makes this node a standby, whose gauges have no value and no warning. */
  void clearFindings() {
    findings = List.of();
    reference = null;
    addGauges();
  }

  List<String> listWarnings() {
    return findings.stream()
        .flatMap(finding -> Stream.ofNullable(finding.warning()))
        .limit(MAX_WARNING_COUNT)
        .toList();
  }

  private CompletableFuture<List<Finding>> checkFeatures(EventLoop loop) {
    JoinProgress join = services.state().get(StateKeys.JOIN_PROGRESS);
    if (join == null || join.joinedCut() == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    FeatureProfileReader reader =
        new FeatureProfileReader(
            services.joinReader(),
            services.state().getSchema(),
            join.joinedCut(),
            MAX_VALUE_COUNT,
            loop);
    return checkPeriod(reader, context.getClusterClock().getEventTime(), HOUR_MILLIS);
  }

  /** Doubles {@code lengthMillis}, up to about a day, until the period has enough payments. */
  private CompletableFuture<List<Finding>> checkPeriod(
      FeatureProfileReader reader, long toTime, long lengthMillis) {
    long fromTime = toTime - lengthMillis;
    return reader
        .readProfile(fromTime, toTime)
        .thenCompose(
            period ->
                period.countPayments() < MIN_PAYMENT_COUNT && lengthMillis < DAY_MILLIS
                    ? checkPeriod(reader, toTime, 2 * lengthMillis)
                    : readReference(reader, fromTime)
                        .thenCompose(week -> checkProfile(reader, fromTime, toTime, period, week)));
  }

  /**
   * Checks {@code period}, which is {@code [fromTime, toTime)}, against the {@code week} before.
   */
  static CompletableFuture<List<Finding>> checkProfile(
      FeatureProfileReader reader,
      long fromTime,
      long toTime,
      FeatureProfile period,
      FeatureProfile week) {
    return readSeasonalPeriod(reader, fromTime, toTime, WEEK_MILLIS, week.findMinEventTime())
        .thenApply(
            seasonal ->
                IntStream.range(0, reader.schema().features().size())
                    .mapToObj(index -> checkFeature(index, period, week, seasonal))
                    .toList());
  }

  private CompletableFuture<FeatureProfile> readReference(
      FeatureProfileReader reader, long fromTime) {
    long endTime = fromTime - Math.floorMod(fromTime, REFERENCE_STEP_MILLIS);
    // History may still be imported into a week that is empty.
    if (reference != null
        && referenceEndTime == endTime
        && reference.schema().equals(reader.schema())
        && reference.countPayments() >= MIN_PAYMENT_COUNT) {
      return CompletableFuture.completedFuture(reference);
    }
    return reader
        .readProfile(endTime - WEEK_MILLIS, endTime)
        .thenApply(
            week -> {
              reference = week;
              referenceEndTime = endTime;
              return week;
            });
  }

  /**
   * Reads the same hours {@code offsetMillis} earlier. If they have no payment, as on a young
   * cluster, it reads those of the earliest day after {@code minEventTime} that has one. A later
   * day would hide a change as soon as that had lasted a day.
   */
  private static CompletableFuture<FeatureProfile> readSeasonalPeriod(
      FeatureProfileReader reader,
      long fromTime,
      long toTime,
      long offsetMillis,
      long minEventTime) {
    long dayCount = Math.max(1, (fromTime - Math.min(fromTime, minEventTime)) / DAY_MILLIS);
    long nextOffsetMillis = Math.min(offsetMillis - DAY_MILLIS, dayCount * DAY_MILLIS);
    return reader
        .readProfile(fromTime - offsetMillis, Math.min(fromTime, toTime - offsetMillis))
        .thenCompose(
            period ->
                period.countPayments() > 0 || nextOffsetMillis == 0
                    ? CompletableFuture.completedFuture(period)
                    : readSeasonalPeriod(reader, fromTime, toTime, nextOffsetMillis, minEventTime));
  }

  /**
   * A feature such as the hour always differs from the whole {@code week}. So a warning also needs
   * a difference from the {@code seasonal} period.
   */
  static Finding checkFeature(
      int index, FeatureProfile period, FeatureProfile week, FeatureProfile seasonal) {
    Schema.Feature feature = period.schema().features().get(index);
    double missingShare = period.computeMissingShare(index);
    double drift = period.computeDrift(index, week);
    String warning = null;
    if (feature.retired()
        || Math.min(period.countPayments(), week.countPayments()) < MIN_PAYMENT_COUNT) {
      return new Finding(missingShare, drift, null);
    } else if (missingShare - week.computeMissingShare(index) > MAX_MISSING_SHARE_RISE
        && !(missingShare - seasonal.computeMissingShare(index) <= MAX_MISSING_SHARE_RISE)) {
      warning =
          String.format(
              Locale.ROOT,
              "feature_missing: %s is missing in %.0f%% of the newest payments, against %.0f%% in the week before",
              feature.name(),
              100 * missingShare,
              100 * week.computeMissingShare(index));
    } else if (2 * period.countPayments() * (1 - missingShare) >= MIN_PAYMENT_COUNT
        && Math.min(
                period.computeValueDrift(index, week), period.computeValueDrift(index, seasonal))
            > computeMaxDrift(index, week)) {
      warning =
          String.format(
              Locale.ROOT,
              "feature_drift: the values of %s have a population stability index of %.2f against the week before; if their unit or meaning has changed, correct the sender or retire the feature",
              feature.name(),
              period.computeValueDrift(index, week));
    }
    return new Finding(missingShare, drift, warning);
  }

  /**
   * The payments of one key share its aggregate, so they count as one value. The index that chance
   * gives is proportional to the inverse of the number of independent values.
   */
  private static double computeMaxDrift(int index, FeatureProfile week) {
    return MAX_DRIFT * (1 + MIN_PAYMENT_COUNT * week.computeSharedKeyProbability(index));
  }

  private void addGauges() {
    for (; gaugeCount < services.state().getSchema().features().size(); gaugeCount++) {
      addGauge(
          "feature_missing_share",
          "Share of the newest payments that lack the feature.",
          Finding::missingShare);
      addGauge(
          "feature_drift",
          "Population stability index of the newest payments against the week before.",
          Finding::drift);
      addGauge(
          "feature_changed",
          "1 if the feature is missing more than usual, or its values have drifted.",
          finding -> finding.warning() == null ? 0 : 1);
    }
  }

  private void addGauge(String name, String help, ToDoubleFunction<Finding> getValue) {
    int index = gaugeCount;
    context
        .getMetrics()
        .addGauge(
            name,
            help,
            () -> {
              List<Finding> current = findings;
              return getValue.applyAsDouble(
                  index < current.size() ? current.get(index) : Finding.UNKNOWN);
            },
            "feature",
            services.state().getSchema().features().get(index).name());
  }
}
