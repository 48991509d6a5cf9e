package labeljoin.control.membership;

import java.util.List;
import labeljoin.control.agent.AgentProtocol.Heartbeat;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.agent.HealthReports;
import labeljoin.control.agent.MemberCheck;
import labeljoin.control.agent.StateLease;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.limits.Timeouts;
import org.jspecify.annotations.Nullable;

/** What one term knows of a member. Time is counted in the ticks of {@link MemberRegistry}. */
final class NodeState {

  private static final long REPLACED_INCARNATION_MILLIS = 1000;

  /** The time from an answered {@link MemberCheck#CHECK} to the next. */
  private static final long CHECK_INTERVAL_MILLIS = 2000;

  private static final long LARGE_CHECK_INTERVAL_MILLIS = 2 * CHECK_INTERVAL_MILLIS;
  private static final long CHECK_RETRY_MILLIS = 400;

  final NodeSpec spec;
  MemberCheck.@Nullable SyncTimes syncTimes;
  boolean draining;
  long drainingMillis;

  /** Whether a machine has run with this generation's identity. Not tracked for generation 0. */
  boolean hasStarted;

  private long incarnation;
  private long replacedIncarnation;
  private long incarnationMillis;
  private long remainingMillis;
  private @Nullable Heartbeat heartbeat;

  /**
   * The time since an unanswered check became due, counted while heartbeats arrive; negative
   * before.
   */
  private long unansweredMillis;

  private long checkDelayMillis;

  /** Bounds the node's lease on its state entries, which may be from before this term. */
  private long remainingLeaseMillis = StateLease.LEADERSHIP_MILLIS + Timeouts.NODE_DOWN_MILLIS;

  /** Creates a member that is up for {@code remainingMillis} without a heartbeat. */
  NodeState(NodeSpec spec, boolean draining, long incarnation, long remainingMillis) {
    this.spec = spec;
    this.draining = draining;
    this.incarnation = incarnation;
    this.remainingMillis = remainingMillis;
  }

  boolean isUp() {
    return remainingMillis > 0
        && unansweredMillis < Timeouts.ONE_WAY_DOWN_MILLIS
        && (heartbeat == null || !heartbeat.linkCongested());
  }

  /** Returns whether to send a check now. Without heartbeats the node is down anyway. */
  boolean startCheckIfDue() {
    if (!hasHeartbeats() || unansweredMillis < 0 || checkDelayMillis > 0) {
      return false;
    }
    checkDelayMillis = CHECK_RETRY_MILLIS;
    return true;
  }

  void acceptCheckReply(MemberCheck.SyncTimes reply) {
    unansweredMillis =
        heartbeat != null && heartbeat.longHold()
            ? -LARGE_CHECK_INTERVAL_MILLIS
            : -CHECK_INTERVAL_MILLIS;
    syncTimes = reply;
  }

  boolean hasHeartbeats() {
    return heartbeat != null && remainingMillis > 0;
  }

  /** Returns whether the node is up and all of its components have reported in this term. */
  boolean hasReported() {
    return isUp() && heartbeat != null && heartbeat.healthComplete();
  }

  /** Returns whether the node may take its state entries for current, even if it is down. */
  boolean mayHoldLease() {
    return remainingLeaseMillis > 0;
  }

  /** A scorer must have stored {@code version} too, since it may restart without a controller. */
  boolean hasApplied(Version version) {
    return heartbeat != null
        && !version.isAfter(heartbeat.version())
        && (heartbeat.stored() || !spec.hasRole(Role.SCORER));
  }

  Membership.Member toMember() {
    return new Membership.Member(spec, isUp(), draining, incarnation);
  }

  void advanceTime(long elapsedMillis) {
    remainingMillis = Math.max(0, remainingMillis - elapsedMillis);
    remainingLeaseMillis -= elapsedMillis;
    checkDelayMillis -= elapsedMillis;
    if (hasHeartbeats()) {
      unansweredMillis += elapsedMillis;
    } else if (unansweredMillis < Timeouts.ONE_WAY_DOWN_MILLIS) {
      unansweredMillis = 0;
    }
    incarnationMillis += elapsedMillis;
    drainingMillis = draining ? drainingMillis + elapsedMillis : 0;
  }

  /** Records {@code next} and returns true, unless a later heartbeat has overtaken it. */
  boolean acceptHeartbeat(Heartbeat next) {
    if (next.incarnation() != incarnation) {
      if (next.incarnation() == replacedIncarnation
          && incarnationMillis < REPLACED_INCARNATION_MILLIS) {
        return false;
      }
      replacedIncarnation = incarnation;
      incarnation = next.incarnation();
      incarnationMillis = 0;
    } else if (heartbeat != null && next.number() <= heartbeat.number()) {
      return false;
    }
    heartbeat = next;
    remainingLeaseMillis = Timeouts.NODE_DOWN_MILLIS;
    if (next.silenceMillis() < Timeouts.ONE_WAY_DOWN_MILLIS) {
      remainingMillis = Timeouts.NODE_DOWN_MILLIS;
    }
    return true;
  }

  /** Returns the node's own report. One that is absent or incomplete counts as a missing copy. */
  Health getHealth() {
    if (heartbeat != null && hasReported()) {
      return heartbeat.health();
    }
    WaitReason.Code code =
        isUp()
            ? WaitReason.Code.NODE_NOT_REPORTED
            : hasHeartbeats() ? WaitReason.Code.NODE_UNREACHABLE : WaitReason.Code.NODE_DOWN;
    Health missing = new Health(1, List.of(code.createReason(spec.id())), List.of());
    return heartbeat != null && isUp()
        ? HealthReports.computeSum(List.of(missing, heartbeat.health()))
        : missing;
  }
}
