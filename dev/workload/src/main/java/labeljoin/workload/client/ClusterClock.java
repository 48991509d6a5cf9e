package labeljoin.workload.client;

import java.util.concurrent.TimeUnit;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.traffic.Payment;

/**
 * A client's estimate of the cluster clock. It is behind by at most the fastest status reply's
 * one-way delay, and never ahead.
 *
 * @param baseTime the cluster time at which {@link System#nanoTime} was {@code baseNanos}
 */
public record ClusterClock(long baseTime, long baseNanos, double speed) {
  private static final int SAMPLE_COUNT = 30;

  public static ClusterClock synchronize(HttpCluster cluster) {
    ClusterClock best = sample(cluster);
    for (int count = 1; count < SAMPLE_COUNT; count++) {
      ClusterClock clock = sample(cluster);
      if (clock.baseTime > best.toTime(clock.baseNanos)) {
        best = clock;
      }
    }
    return best;
  }

  public long getTime() {
    return toTime(System.nanoTime());
  }

  /** Returns the cluster time at which {@link System#nanoTime} is {@code nanos}. */
  public long toTime(long nanos) {
    return baseTime + (long) ((nanos - baseNanos) * speed / 1e6);
  }

  /** Returns the value of {@link System#nanoTime} at which the cluster clock reads {@code time}. */
  public long toNanos(long time) {
    return baseNanos + (long) ((time - baseTime) * 1e6 / speed);
  }

  /** Returns the value of {@link System#nanoTime} at which {@code payment} is to be sent. */
  public long getDueNanos(Payment payment) {
    return toNanos(payment.eventTime()) + (long) (payment.subMillisNanos() / speed);
  }

  /** Converts seconds of wall time to milliseconds of event time. */
  public long toEventMillis(double wallSeconds) {
    return (long) (wallSeconds * 1000 * speed);
  }

  /** Converts milliseconds of event time to seconds of wall time. */
  public double toWallSeconds(long eventMillis) {
    return eventMillis / speed / 1000;
  }

  public void sleepUntil(long time) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(toNanos(time) - System.nanoTime());
  }

  private static ClusterClock sample(HttpCluster cluster) {
    ClusterStatus status = cluster.getStatus();
    return new ClusterClock(status.now(), System.nanoTime(), status.speed());
  }
}
