package labeljoin.workload.bench;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import labeljoin.workload.audit.ReplyLog;
import labeljoin.workload.load.Measurement;
import labeljoin.workload.traffic.ArrivalSchedule;

/**
 * Counts, by measured second, one client's payments that got a reply within the latency bound and
 * with no aggregate missing.
 */
final class OnTimeShares {
  private static final int SECONDS_PER_MINUTE = 60;

  // The counts before each second.
  private final long[] paymentCounts;
  private final long[] onTimeCounts;
  private final long[] missingCounts;

  /** {@code hasAllValues} takes an index in {@code replies}. The clock's speed is 1. */
  OnTimeShares(
      ArrivalSchedule schedule,
      ReplyLog replies,
      IntPredicate hasAllValues,
      long startTime,
      int secondCount) {
    paymentCounts = new long[secondCount + 1];
    onTimeCounts = new long[secondCount + 1];
    missingCounts = new long[secondCount + 1];
    int index = replies.getIndex(schedule.countPaymentsUntil(startTime - 1));
    for (int second = 1; second <= secondCount; second++) {
      int end = replies.getIndex(schedule.countPaymentsUntil(startTime + second * 1000L - 1));
      paymentCounts[second] = paymentCounts[second - 1] + end - index;
      onTimeCounts[second] = onTimeCounts[second - 1];
      missingCounts[second] = missingCounts[second - 1];
      for (; index < end; index++) {
        if (!hasAllValues.test(index)) {
          missingCounts[second]++;
        } else if (replies.getLatencyMillis(index) * 1000L <= Measurement.LATENCY_BOUND_MICROS) {
          onTimeCounts[second]++;
        }
      }
    }
  }

  /** Returns the lowest share of any 60 consecutive seconds, or that of a shorter measurement. */
  double getWorstMinuteShare() {
    int length = Math.min(SECONDS_PER_MINUTE, getSecondCount());
    return IntStream.rangeClosed(0, getSecondCount() - length)
        .mapToDouble(start -> getShare(onTimeCounts, start, start + length))
        .min()
        .orElseThrow();
  }

  double getMissingShare() {
    return getShare(missingCounts, 0, getSecondCount());
  }

  double[] getMissingCountsBySecond() {
    return IntStream.range(0, getSecondCount())
        .mapToDouble(second -> (double) (missingCounts[second + 1] - missingCounts[second]))
        .toArray();
  }

  private int getSecondCount() {
    return paymentCounts.length - 1;
  }

  private double getShare(long[] counts, int fromSecond, int toSecond) {
    return (double) (counts[toSecond] - counts[fromSecond])
        / Math.max(1, paymentCounts[toSecond] - paymentCounts[fromSecond]);
  }
}
