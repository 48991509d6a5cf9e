package labeljoin.workload.bench;

import static labeljoin.workload.api.Pipeline.DAY;

import java.time.Duration;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.traffic.ClientShare;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one benchmark run.
 *
 * @param connectionCount the gateways, each of which sends one payment a message; 0 for one client
 * @param rate authorizations per second, of all clients together
 * @param pendingCount the payments of the 60 days before the measurement
 * @param warmupSeconds how much of those 60 days is sent on time, instead of being loaded as
 *     history
 * @param startTime the cluster time at which measurement starts, or null for once it is steady
 * @param readsExamples whether a consumer reads every example of every window
 * @param maxAuditedExampleCount beyond this many examples, the audit reads a sample
 * @param feedPauseSeconds how long the hot merchant's first label partition is paused, from a third
 *     of the measurement; above 0 it requires {@code startTime}
 */
public record BenchmarkSettings(
    Protocol protocol,
    int connectionCount,
    int rate,
    int secondCount,
    long pendingCount,
    int warmupSeconds,
    double labelledShare,
    long seed,
    Duration hedgeDelay,
    Duration batchInterval,
    ClientShare share,
    @Nullable Long startTime,
    Fault fault,
    boolean readsExamples,
    long maxAuditedExampleCount,
    boolean allowsStaleVersions,
    int feedPauseSeconds) {
  static final long PENDING_MILLIS = 60 * DAY;

  private static final long MAX_FAULT_MILLIS = 10_000;
  private static final double MAX_CLOCK_SPEED = 86_400;

  /** Returns the lowest pending count that a cluster clock can keep steady at {@code rate}. */
  public static long getMinPendingCount(int rate) {
    return (long) Math.ceil(rate * (PENDING_MILLIS / 1000.0) / MAX_CLOCK_SPEED);
  }

  /** Returns how long a fault lasts: 10 s, or a third of a shorter measurement. */
  public Duration getFaultDuration() {
    return Duration.ofMillis(Math.min(MAX_FAULT_MILLIS, secondCount * 1000L / 3));
  }

  /** Returns the clock speed at which 60 days hold {@code pendingCount} payments at the rate. */
  public double getSteadyClockSpeed() {
    return Math.min(MAX_CLOCK_SPEED, rate * (PENDING_MILLIS / 1000.0) / pendingCount);
  }
}
