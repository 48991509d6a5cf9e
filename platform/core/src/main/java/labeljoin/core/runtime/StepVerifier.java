package labeljoin.core.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether the cluster clock follows a forward step of the zones' wall clocks. Thread-safe.
 *
 * <p>An outage and a wrong time source that all zones share look alike to wall clocks, and the
 * cluster clock cannot go back. So it needs a second reason: the <em>verified</em> time, which is
 * the last time that it followed plus the time that has elapsed since, on any node. While the zones
 * are too far ahead of that, the cluster clock reads the verified time.
 *
 * <p>An offset is a wall time less this node's monotonic time.
 */
public final class StepVerifier {
  /** The step that is followed although a monotonic clock contradicts it. */
  public static final long MAX_STEP_MILLIS = 60_000;

  /** The outage that the controller assumes after every machine has rebooted. */
  public static final long MAX_REBOOT_MILLIS = 600_000;

  /**
   * A node's verified time.
   *
   * @param suspendedMillis {@link Clock#getSuspendedMillis} when {@code offsetMillis} was valid
   * @param isContinuous whether some machine has measured all of the time since the cluster clock
   *     last followed the zones. Otherwise it lacks an outage of unknown length
   */
  public record State(long offsetMillis, long suspendedMillis, boolean isContinuous) {}

  private final Clock clock;
  private @Nullable State state;

  StepVerifier(Clock clock) {
    this.clock = clock;
  }

  /** Returns null until this node has learned a time that the cluster clock has reached. */
  public synchronized @Nullable State getState() {
    return state;
  }

  /** Continues from the {@link #getState state} of an earlier process since the machine's boot. */
  public synchronized void restoreState(State savedState) {
    state = savedState;
  }

  /** Records that the cluster clock has reached {@code offsetMillis}. */
  public synchronized void addEvidence(long offsetMillis, boolean isContinuous) {
    if (state == null) {
      state = new State(offsetMillis, clock.getSuspendedMillis(), isContinuous);
    } else if (offsetMillis > state.offsetMillis || (isContinuous && !state.isContinuous)) {
      State current = countSuspends(state);
      state =
          new State(
              Math.max(offsetMillis, current.offsetMillis),
              current.suspendedMillis,
              isContinuous || current.isContinuous);
    }
  }

  /**
   * Returns the offset of the cluster clock while the zones agree on {@code zoneOffsetMillis}, and
   * continues from it. Without any evidence that is the zones' offset, which only the controller
   * may declare verified.
   */
  public synchronized long followOffset(long zoneOffsetMillis, boolean isController) {
    long offsetMillis = limitOffset(zoneOffsetMillis, isController);
    // After a large step back, the correction must not count as a forward step.
    if (offsetMillis == zoneOffsetMillis
        && (state == null ? isController : offsetMillis >= state.offsetMillis - MAX_STEP_MILLIS)) {
      state =
          new State(
              offsetMillis,
              state == null ? clock.getSuspendedMillis() : state.suspendedMillis,
              true);
    }
    return offsetMillis;
  }

  /** Returns {@code offsetMillis}, or the verified offset if that is too far behind. */
  public synchronized long limitOffset(long offsetMillis, boolean isController) {
    if (state == null || offsetMillis <= state.offsetMillis + ClusterClock.MAX_SKEW_MILLIS) {
      return offsetMillis;
    }
    state = countSuspends(state);
    long maxStepMillis = isController && !state.isContinuous ? MAX_REBOOT_MILLIS : MAX_STEP_MILLIS;
    return offsetMillis <= state.offsetMillis + maxStepMillis ? offsetMillis : state.offsetMillis;
  }

  private State countSuspends(State previous) {
    long suspendedMillis = clock.getSuspendedMillis();
    return new State(
        previous.offsetMillis + suspendedMillis - previous.suspendedMillis,
        suspendedMillis,
        previous.isContinuous);
  }
}
