package labeljoin.learning.trainer;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.Schema;

/** Each feature's missing share and drift among the payments of a period, as of {@code cut}. */
public record FeatureStatistics(long cut, long paymentCount, List<Feature> features) {
  static final long WEEK_MILLIS = 7 * 86_400_000L;

  private static final long MAX_VALUE_COUNT = 64_000_000;

  /**
   * One feature. Both values are NaN if the period has no payment.
   *
   * @param drift the population stability index against the week before; NaN if that has no payment
   */
  public record Feature(String name, double missingShare, double drift) {}

  /** Reads the statistics from the join, and decodes its pages on {@code executor}. */
  public static CompletableFuture<FeatureStatistics> readStatistics(
      JoinReader join, Schema schema, long cut, long fromTime, long toTime, Executor executor) {
    FeatureProfileReader reader =
        new FeatureProfileReader(join, schema, cut, MAX_VALUE_COUNT, executor);
    CompletableFuture<FeatureProfile> profile = reader.readProfile(fromTime, toTime);
    return profile
        .thenCompose(
            period ->
                period.slices().size() == 1
                    ? CompletableFuture.completedFuture(Optional.<long[]>empty())
                    : join.countPredictions(JoinReader.CountQuery.ofTotal(cut, fromTime, toTime)))
        .thenCombine(
            reader.readProfile(fromTime - WEEK_MILLIS, fromTime),
            (count, reference) -> createStatistics(cut, count, profile.resultNow(), reference));
  }

  private static FeatureStatistics createStatistics(
      long cut, Optional<long[]> count, FeatureProfile period, FeatureProfile reference) {
    Schema schema = period.schema();
    return new FeatureStatistics(
        cut,
        count.map(counts -> counts[0]).orElse(Math.round(period.countPayments())),
        IntStream.range(0, schema.features().size())
            .mapToObj(
                index ->
                    new Feature(
                        schema.features().get(index).name(),
                        period.computeMissingShare(index),
                        period.computeDrift(index, reference)))
            .toList());
  }
}
