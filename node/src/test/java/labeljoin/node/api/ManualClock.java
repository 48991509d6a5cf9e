package labeljoin.node.api;

import labeljoin.core.runtime.Clock;

/** A clock that a test advances. */
final class ManualClock implements Clock {
  long nowNanos;

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return nowNanos / 1_000_000;
  }
}
