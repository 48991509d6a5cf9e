package labeljoin.workload.load;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.traffic.Payment;
import labeljoin.workload.traffic.Segment;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.jspecify.annotations.Nullable;

/**
 * The latencies and scores of the payments in a range of event time, by second of wall time.
 * Latency runs from the intended send time, so a stalled sender hides nothing. A failed request
 * counts as infinitely slow. Thread-safe.
 */
public final class Measurement {
  public static final long LATENCY_BOUND_MICROS = 25_000;
  private static final long FAILURE_MICROS = 1_000_000_000;
  private static final long LATE_SLOT_MICROS = 5000;

  private static final class Second {
    final Histogram latencyMicros = new AtomicHistogram(FAILURE_MICROS, 2);
    final List<FraudSums> fraudSums =
        Stream.generate(FraudSums::new).limit(Group.values().length).toList();
  }

  private static final class FraudSums {
    final DoubleAdder scoreSum = new DoubleAdder();
    final DoubleAdder probabilitySum = new DoubleAdder();
    final LongAdder scoredCount = new LongAdder();

    void addPayment(Payment payment, ScoreReply reply) {
      scoreSum.add(reply.score());
      probabilitySum.add(payment.trueProbability());
      scoredCount.increment();
    }
  }

  /** The payments that a fraud rate covers. */
  public enum Group {
    ALL,
    HOT_MERCHANT,
    SLOWEST_LABELS
  }

  /** Means over scored payments: of the served score, and of the true probability of fraud. */
  public record FraudRates(double predicted, double actual) {
    public double getRatio() {
      return predicted / actual;
    }
  }

  private final ClusterClock clock;
  private final long startTime;
  private final long endTime;
  private final List<Second> seconds;
  private final LongAdder overBoundCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final Map<Long, LateRequests> lateRequestsBySlot = new ConcurrentHashMap<>();

  public Measurement(ClusterClock clock, long startTime, int secondCount) {
    this.clock = clock;
    this.startTime = startTime;
    endTime = startTime + clock.toEventMillis(secondCount);
    seconds = Stream.generate(Second::new).limit(secondCount).toList();
  }

  public long getStartTime() {
    return startTime;
  }

  /** Returns the first event time that is not measured. */
  public long getEndTime() {
    return endTime;
  }

  public int getSecondCount() {
    return seconds.size();
  }

  void addReply(Payment payment, ScoreReply reply, long sendNanos, boolean hadFailed) {
    Second second = findSecond(payment);
    if (second != null) {
      second.fraudSums.get(Group.ALL.ordinal()).addPayment(payment, reply);
      if (payment.isHotMerchant()) {
        second.fraudSums.get(Group.HOT_MERCHANT.ordinal()).addPayment(payment, reply);
      }
      if (payment.getSegment() == Segment.SLOWEST) {
        second.fraudSums.get(Group.SLOWEST_LABELS.ordinal()).addPayment(payment, reply);
      }
      if (!hadFailed) {
        long micros = (System.nanoTime() - clock.getDueNanos(payment)) / 1000;
        addLatency(second, Math.clamp(micros, 0, FAILURE_MICROS));
        if (micros > LATENCY_BOUND_MICROS) {
          addLateRequest(payment, sendNanos);
        }
      }
    }
  }

  void addFailure(Payment payment, long sendNanos) {
    Second second = findSecond(payment);
    if (second != null) {
      failedCount.increment();
      addLatency(second, FAILURE_MICROS);
      addLateRequest(payment, sendNanos);
    }
  }

  public long getRequestCount() {
    return seconds.stream().mapToLong(second -> second.latencyMicros.getTotalCount()).sum();
  }

  /** Returns the number of requests that took more than 25 ms, failed ones included. */
  public long getOverBoundCount() {
    return overBoundCount.sum();
  }

  /** Returns the requests that {@link #getOverBoundCount} counts, in groups. */
  public List<LateRequests> listLateRequests() {
    return List.copyOf(lateRequestsBySlot.values());
  }

  public long getFailedCount() {
    return failedCount.sum();
  }

  /** Returns a percentile of the whole range in milliseconds, which may be infinite. */
  public double getLatencyMillis(double percentile) {
    Histogram total = new Histogram(FAILURE_MICROS, 2);
    seconds.forEach(second -> total.add(second.latencyMicros));
    return toMillis(total.getValueAtPercentile(percentile));
  }

  /** Returns the p99 of the results so far, or NaN if there is none. */
  public double getP99Millis(int secondIndex) {
    Histogram latencies = seconds.get(secondIndex).latencyMicros;
    return latencies.getTotalCount() == 0
        ? Double.NaN
        : toMillis(latencies.getValueAtPercentile(99));
  }

  public double[] getP99MillisBySecond() {
    return IntStream.range(0, seconds.size()).mapToDouble(this::getP99Millis).toArray();
  }

  /**
   * Returns each second's histogram as CSV. Unlike percentiles, those of several clients add up.
   */
  public String formatHistograms() {
    StringBuilder csv = new StringBuilder("second,latency_micros,count\n");
    for (int index = 0; index < seconds.size(); index++) {
      for (HistogramIterationValue bucket : seconds.get(index).latencyMicros.recordedValues()) {
        csv.append(
            index
                + ","
                + bucket.getValueIteratedTo()
                + ","
                + bucket.getCountAtValueIteratedTo()
                + "\n");
      }
    }
    return csv.toString();
  }

  /** Returns the rates of the seconds from {@code fromIndex} up to {@code toIndex}, exclusive. */
  public FraudRates getFraudRates(Group group, int fromIndex, int toIndex) {
    List<FraudSums> range =
        seconds.subList(fromIndex, toIndex).stream()
            .map(second -> second.fraudSums.get(group.ordinal()))
            .toList();
    long count = range.stream().mapToLong(sums -> sums.scoredCount.sum()).sum();
    return new FraudRates(
        range.stream().mapToDouble(sums -> sums.scoreSum.sum()).sum() / count,
        range.stream().mapToDouble(sums -> sums.probabilitySum.sum()).sum() / count);
  }

  private @Nullable Second findSecond(Payment payment) {
    if (payment.eventTime() < startTime || payment.eventTime() >= endTime) {
      return null;
    }
    return seconds.get((int) clock.toWallSeconds(payment.eventTime() - startTime));
  }

  private void addLatency(Second second, long micros) {
    second.latencyMicros.recordValue(micros);
    if (micros > LATENCY_BOUND_MICROS) {
      overBoundCount.increment();
    }
  }

  private void addLateRequest(Payment payment, long sendNanos) {
    long dueNanos = clock.getDueNanos(payment);
    long dueMicros = (long) (1e6 * clock.toWallSeconds(payment.eventTime() - startTime));
    lateRequestsBySlot.merge(
        dueMicros / LATE_SLOT_MICROS,
        new LateRequests(
            dueMicros, (System.nanoTime() - dueNanos) / 1000, (sendNanos - dueNanos) / 1000, 1),
        LateRequests::merge);
  }

  private static double toMillis(long micros) {
    return micros >= FAILURE_MICROS ? Double.POSITIVE_INFINITY : micros / 1000.0;
  }
}
