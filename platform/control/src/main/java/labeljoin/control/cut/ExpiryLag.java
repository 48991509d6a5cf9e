package labeljoin.control.cut;

import java.time.Duration;
import java.util.Optional;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.ClusterClock;

/**
 * How far deletion is behind the cluster clock.
 *
 * <p>A long outage and a wrong time source in every zone look alike: the clock moves by more than
 * the monotonic time that the controller has observed. Such a step is added to the lag, so deletion
 * goes on as if it had not happened. After {@link #HOLD_WALL_MILLIS} of running time, each further
 * hour takes an hour off the lag. A restart adds no running time.
 *
 * @param lag in event time
 * @param releaseTime the expiry time at which the lag is next reduced
 */
record ExpiryLag(long lag, long releaseTime) {
  static final ExpiryLag NONE = new ExpiryLag(0, 0);

  private static final long HOLD_WALL_MILLIS = Duration.ofDays(1).toMillis();
  private static final long RELEASE_WALL_MILLIS = Duration.ofHours(1).toMillis();

  /**
   * Returns the lag of a cut at {@code time}, made {@code elapsedMillis} after {@code previous}.
   */
  ExpiryLag advance(CutSummary previous, long time, long elapsedMillis, ClusterClock clock) {
    if (previous.number() == 0) {
      return NONE;
    }
    long maxStep = clock.toEventDuration(ClusterClock.MAX_TRUSTED_STEP_MILLIS);
    if (time < previous.time()) {
      long remainingLag = time - previous.getDeletionTime();
      return remainingLag <= maxStep ? NONE : new ExpiryLag(remainingLag, releaseTime);
    }
    long step = time - previous.time() - clock.toEventDuration(elapsedMillis);
    if (step > maxStep) {
      return new ExpiryLag(lag + step, time - lag - step + clock.toEventDuration(HOLD_WALL_MILLIS));
    }
    if (lag == 0 || time - lag < releaseTime) {
      return this;
    }
    long release = clock.toEventDuration(RELEASE_WALL_MILLIS);
    return lag <= release ? NONE : new ExpiryLag(lag - release, time - lag + 2 * release);
  }

  /** Returns what the operator should know of a lag at {@code time}. */
  Optional<WaitReason> describe(long time) {
    return lag == 0
        ? Optional.empty()
        : Optional.of(
            WaitReason.Code.CLOCK_STEP_UNCONFIRMED.createReason(
                Times.formatTime(time), Times.formatTime(time - lag)));
  }
}
