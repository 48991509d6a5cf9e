package labeljoin.join.cold;

import java.util.function.Supplier;
import labeljoin.core.runtime.EventLoop;
import labeljoin.join.partition.JoinerProtocol.BucketAccess;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether this joiner can read the bucket, also while it owns nothing. The controller
 * compares the joiners: if only some fail, their partitions move. Used on the joiner's loop.
 */
public final class BucketProbe {
  private static final long PERIOD_MILLIS = 5000;

  /** Lets every joiner notice an outage, or its end, before any of them changes its verdict. */
  private static final int AGREEING_PROBE_COUNT = 4;

  private final EventLoop loop;
  private final Supplier<ColdBucket> bucket;
  private @Nullable String failure;
  private int agreeingCount;

  public BucketProbe(EventLoop loop, Supplier<ColdBucket> bucket) {
    this.loop = loop;
    this.bucket = bucket;
  }

  /** Sends a probe now, and then one after each period. */
  public void sendProbes() {
    loop.onComplete(
        bucket.get().blobs().probe(),
        _ -> recordOutcome(null),
        cause -> recordOutcome(cause.getMessage()));
  }

  public BucketAccess getAccess() {
    if (agreeingCount < AGREEING_PROBE_COUNT) {
      return BucketAccess.UNKNOWN;
    }
    return failure == null ? BucketAccess.WORKING : BucketAccess.FAILING;
  }

  /** Returns why the last probe failed, or null. */
  public @Nullable String getFailure() {
    return failure;
  }

  private void recordOutcome(@Nullable String newFailure) {
    boolean agrees = (newFailure == null) == (failure == null);
    agreeingCount = agrees ? Math.min(agreeingCount + 1, AGREEING_PROBE_COUNT) : 1;
    failure = newFailure;
    loop.scheduleMillis(PERIOD_MILLIS, this::sendProbes);
  }
}
