package labeljoin.learning.trainer.feed;

import java.util.Locale;

/**
 * A feed's recent label volume against its baseline. The sums decay over at least a day of label
 * time, so that the daily cycle cancels, and over at least {@code DECAY_EVENT_COUNT} labels. The
 * fields are the saved state.
 */
final class VolumeTrend {
  private static final long MIN_DECAY_MILLIS = 86_400_000;
  private static final int MIN_GAPS_PER_DECAY = 4;
  private static final int DECAY_EVENT_COUNT = 250;

  /** This is 5 standard errors below 1 at {@code DECAY_EVENT_COUNT}. */
  private static final double MAX_DEGRADED_RATIO = 0.75;

  /** The sums cover this share of their final weight before they are judged. */
  private static final double MIN_WEIGHT = 0.8;

  private double eventCount;
  private double expectedByTime;
  private double expectedByPredictions;
  private double weight;

  /** Adds an interval of the watermark, with the baseline's two expectations for it. */
  void addInterval(
      double events,
      double eventsByTime,
      double eventsByPredictions,
      double millis,
      double longestGapMillis) {
    double decay =
        StrictMath.exp(
            -Math.min(
                millis / Math.max(MIN_DECAY_MILLIS, MIN_GAPS_PER_DECAY * longestGapMillis),
                Math.min(eventsByTime, eventsByPredictions) / DECAY_EVENT_COUNT));
    eventCount = decay * eventCount + events;
    expectedByTime = decay * expectedByTime + eventsByTime;
    expectedByPredictions = decay * expectedByPredictions + eventsByPredictions;
    weight = decay * weight + 1 - decay;
  }

  /** Returns the recent events over the lower expectation, or NaN without enough history. */
  double getRatio() {
    return weight < MIN_WEIGHT
        ? Double.NaN
        : eventCount / Math.min(expectedByTime, expectedByPredictions);
  }

  /** Returns whether the volume has fallen well below {@code peerRatio}, that of other feeds. */
  boolean isDegraded(double peerRatio) {
    return getRatio() < MAX_DEGRADED_RATIO * Math.min(1, peerRatio);
  }

  String describeDecrease() {
    return String.format(
        Locale.ROOT,
        "has recently sent about %d%% of its usual labels; unless its fraud or traffic has fallen,"
            + " it is losing labels and scores are too low",
        10 * Math.round(10 * getRatio()));
  }
}
