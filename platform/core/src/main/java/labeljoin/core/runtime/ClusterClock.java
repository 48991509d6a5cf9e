package labeljoin.core.runtime;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import labeljoin.core.config.ClusterSpec;

/**
 * Event time as this node reads it, in milliseconds since the epoch. Thread-safe.
 *
 * <p>It follows the node's wall clock while that is within {@link #MAX_DEVIATION_MILLIS} of a
 * <em>reference</em> from other nodes, and the reference otherwise. The reference is an offset from
 * monotonic time, so a step of the wall clock is noticed at the first reading after it.
 *
 * <p>If two zones disagree and nothing decides between them, the clock is only <em>bounded</em>: it
 * reads the earliest possible time, and {@link #getLatestPossibleTime} returns the latest.
 *
 * <p>A forward step of the wall clock may be a suspend of the machine, which monotonic time does
 * not count. So the clock is then neither confirmed nor bounded until other nodes have checked it.
 *
 * <p>While the {@link StepVerifier} rejects a step of the reference, the clock is <em>held</em>: it
 * lags the reference by that step, and {@link #getLatestPossibleTime} does not.
 */
public final class ClusterClock {
  /** The difference between two wall clocks that counts as ordinary skew. */
  public static final long MAX_SKEW_MILLIS = 1000;

  /** Leaves the rest of {@link #MAX_SKEW_MILLIS} for the error of the reference. */
  public static final long MAX_DEVIATION_MILLIS = 750;

  /** After a larger step back of the reference, the clock goes back instead of standing still. */
  private static final long MAX_STANDSTILL_MILLIS = StepVerifier.MAX_REBOOT_MILLIS;

  private static final long NO_REFERENCE = Long.MIN_VALUE;

  /**
   * Is replaced whole, so that no reading by a wrong reference outlasts its correction.
   *
   * @param uncertaintyMillis how far the true offset may exceed {@code offsetMillis}; 0 if
   *     confirmed
   * @param lagMillis how far the clock is held behind {@code offsetMillis}
   * @param wallOffsetMillis this node's wall time less its monotonic time when it was set
   */
  private record Reference(
      long offsetMillis,
      long uncertaintyMillis,
      long lagMillis,
      long wallOffsetMillis,
      AtomicLong highestTime) {
    boolean isConfirmed() {
      return offsetMillis != NO_REFERENCE && uncertaintyMillis == 0;
    }
  }

  private final Clock clock;
  private final ClusterSpec cluster;
  private final StepVerifier stepVerifier;
  private volatile Reference reference =
      new Reference(NO_REFERENCE, 0, 0, 0, new AtomicLong(Long.MIN_VALUE));
  private final AtomicBoolean stepReported = new AtomicBoolean();
  private volatile Runnable stepListener = () -> {};
  private volatile Supplier<CompletableFuture<Boolean>> peerCheck =
      () -> CompletableFuture.completedFuture(true);

  public ClusterClock(Clock clock, ClusterSpec cluster) {
    this.clock = clock;
    this.cluster = cluster;
    stepVerifier = new StepVerifier(clock);
  }

  public StepVerifier getStepVerifier() {
    return stepVerifier;
  }

  /** Returns a time that never moves back, unless {@link #setReference} corrects it. */
  public long getEventTime() {
    Reference current = reference;
    AtomicLong highestTime = current.highestTime();
    long time =
        toEventTime(correctWallMillis(current, clock.getWallMillis()) - current.lagMillis());
    long highest = highestTime.get();
    return time <= highest ? highest : highestTime.accumulateAndGet(time, Math::max);
  }

  /** Returns {@link #getEventTime}, or the upper bound of a clock that is held or not confirmed. */
  public long getLatestPossibleTime() {
    Reference current = reference;
    return toEventDuration(current.uncertaintyMillis() + current.lagMillis()) + getEventTime();
  }

  /**
   * Returns {@link #getEventTime}, but includes a step that waits only for a controller. The time
   * from which a rebooted node continues is behind its earlier readings, and this one is not.
   */
  public long getReportedTime() {
    long offsetMillis = reference.offsetMillis();
    return isHeld()
            && stepVerifier.limitOffset(offsetMillis, /* isController= */ true) == offsetMillis
        ? getLatestPossibleTime()
        : getEventTime();
  }

  public boolean isHeld() {
    return reference.lagMillis() > 0;
  }

  /** Returns whether two zones agree on the reference. Until then a reading may be far off. */
  public boolean isConfirmed() {
    Reference current = reference;
    return current.isConfirmed() && !hasUncheckedStep(current);
  }

  /** Returns whether the clock is confirmed or has bounds, so that it is not ahead. */
  public boolean isBounded() {
    Reference current = reference;
    return current.offsetMillis() != NO_REFERENCE && !hasUncheckedStep(current);
  }

  /** Returns whether the wall clock has stepped forward since the reference was set. */
  public boolean hasUncheckedStep() {
    return hasUncheckedStep(reference);
  }

  private boolean hasUncheckedStep(Reference current) {
    boolean stepped =
        current.offsetMillis() != NO_REFERENCE
            && getWallOffsetMillis() - current.wallOffsetMillis() > MAX_DEVIATION_MILLIS;
    if (stepped && !stepReported.getAndSet(true)) {
      stepListener.run();
    }
    return stepped;
  }

  /**
   * Has the effect of a forward step of the wall clock, for other evidence of a pause. Call it on
   * the thread that sets the reference.
   */
  public void suspectStep() {
    Reference current = reference;
    reference =
        new Reference(
            current.offsetMillis(),
            current.uncertaintyMillis(),
            current.lagMillis(),
            getWallOffsetMillis() - MAX_STANDSTILL_MILLIS,
            current.highestTime());
    stepReported.set(true);
    stepListener.run();
  }

  /** {@code listener} runs on the first thread that notices an unchecked step. */
  public void setStepListener(Runnable listener) {
    stepListener = listener;
  }

  /**
   * Completes, on any thread, with whether another zone confirms after this call that the clock is
   * not far behind. It is after a pause of the machine that neither of its clocks has counted.
   */
  public CompletableFuture<Boolean> checkWithPeer() {
    return peerCheck.get();
  }

  /** Sets the implementation of {@link #checkWithPeer}. */
  public void setPeerCheck(Supplier<CompletableFuture<Boolean>> check) {
    peerCheck = check;
  }

  /** Returns this node's wall time less its monotonic time. */
  public long getWallOffsetMillis() {
    return clock.getWallMillis() - clock.getMonotonicMillis();
  }

  /** Returns the agreed wall time less this node's monotonic time, if one was ever confirmed. */
  public OptionalLong getReferenceOffsetMillis() {
    Reference current = reference;
    return current.isConfirmed() ? OptionalLong.of(current.offsetMillis()) : OptionalLong.empty();
  }

  /** Returns whether the clock follows its reference and not the node's wall clock. */
  public boolean isWallClockSkewed() {
    long wallMillis = clock.getWallMillis();
    return reference.isConfirmed() && correctWallMillis(reference, wallMillis) != wallMillis;
  }

  /**
   * Returns whether a reference of {@code offsetMillis} would step this clock, once it is
   * confirmed, away from its wall clock.
   */
  public boolean disagreesWith(long offsetMillis) {
    long wallMillis = clock.getWallMillis();
    long referenceMillis = clock.getMonotonicMillis() + offsetMillis;
    return reference.isConfirmed()
        && Math.abs(referenceMillis - wallMillis) > MAX_DEVIATION_MILLIS
        && Math.abs(referenceMillis - correctWallMillis(reference, wallMillis))
            > MAX_DEVIATION_MILLIS;
  }

  /**
   * Sets the reference.
   *
   * @param offsetMillis the cluster's wall time less this node's monotonic time
   * @param correctsReadings whether the clock steps back if an earlier reading is far ahead of the
   *     reference; otherwise it stands still until the reference reaches that reading, unless that
   *     or the previous reference is more than {@link #MAX_STANDSTILL_MILLIS} ahead
   */
  public void setReference(long offsetMillis, boolean correctsReadings) {
    long verifiedMillis = stepVerifier.followOffset(offsetMillis, /* isController= */ false);
    // The last reading of an idle node is older than the step, and so is less far ahead.
    boolean stepsBack =
        reference.offsetMillis() - reference.lagMillis() > verifiedMillis + MAX_STANDSTILL_MILLIS;
    long maxLeadMillis = correctsReadings || stepsBack ? MAX_SKEW_MILLIS : MAX_STANDSTILL_MILLIS;
    long maxTime = toEventTime(clock.getMonotonicMillis() + verifiedMillis + maxLeadMillis);
    AtomicLong highestTime = reference.highestTime();
    long highest = highestTime.get();
    if (!reference.isConfirmed() || highest > maxTime) {
      highestTime = new AtomicLong(highest > maxTime ? Long.MIN_VALUE : highest);
    }
    reference =
        new Reference(
            offsetMillis, 0, offsetMillis - verifiedMillis, getWallOffsetMillis(), highestTime);
    stepReported.set(false);
  }

  /**
   * Bounds a clock that is not confirmed.
   *
   * @param minOffsetMillis the earliest possible wall time less this node's monotonic time
   * @param maxOffsetMillis the same for the latest possible wall time
   */
  public void setBounds(long minOffsetMillis, long maxOffsetMillis) {
    if (reference.isConfirmed()) {
      throw new IllegalStateException("a confirmed clock takes no bounds");
    }
    reference =
        new Reference(
            minOffsetMillis,
            Math.max(1, maxOffsetMillis - minOffsetMillis),
            0,
            getWallOffsetMillis(),
            reference.offsetMillis() != NO_REFERENCE
                ? reference.highestTime()
                : new AtomicLong(Long.MIN_VALUE));
    stepReported.set(false);
  }

  private long correctWallMillis(Reference current, long wallMillis) {
    long offsetMillis = current.offsetMillis();
    if (offsetMillis == NO_REFERENCE) {
      return wallMillis;
    }
    long referenceMillis = clock.getMonotonicMillis() + offsetMillis;
    return Math.abs(wallMillis - referenceMillis) > MAX_DEVIATION_MILLIS
        ? referenceMillis
        : wallMillis;
  }

  /** Returns what the cluster clock reads at {@code wallMillis}. */
  public long toEventTime(long wallMillis) {
    Long origin = cluster.config().clockOrigin();
    long anchor = cluster.clockAnchorWallMillis();
    return (origin == null ? anchor : origin) + toEventDuration(wallMillis - anchor);
  }

  /** Returns the wall time at which the cluster clock reads {@code eventTime}. */
  public long toWallMillis(long eventTime) {
    long anchor = cluster.clockAnchorWallMillis();
    return anchor + (long) ((eventTime - toEventTime(anchor)) / cluster.config().clockSpeed());
  }

  /** Returns how much event time passes in {@code wallMillis}. */
  public long toEventDuration(long wallMillis) {
    return (long) (wallMillis * cluster.config().clockSpeed());
  }
}
