package labeljoin.join.coordinator;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.Role;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.MemberIndex;

/** The controller's judgement of each joiner, from the membership and the joiner's own reports. */
final class JoinerTracker {

  /**
   * How long after the start of a term, or a pause of the controller, the joiners may take to be
   * heard.
   */
  private static final long GRACE_MILLIS = 700;

  private record Contact(JoinerProtocol.Report report, long reportMillis, long sessionId) {}

  private final Clock clock;
  private final Supplier<Membership> membership;
  private final MemberIndex members;
  private final long minUsableBytes;
  private final long stableMillis;
  private final long replacementMillis;
  private final Map<String, Contact> contacts = new TreeMap<>();
  private final Map<String, Long> availableSinceMillis = new HashMap<>();
  private final Map<String, Long> lastUpMillis = new HashMap<>();

  /** By zone: when a joiner last appeared that was new, or had been down for long. */
  private final Map<String, Long> lastArrivalMillis = new HashMap<>();

  private long listeningSinceMillis;
  private long lastUpdateMillis;
  private long lastSessionId;
  private boolean bucketWorking;

  JoinerTracker(NodeContext context, Supplier<Membership> membership) {
    this.membership = membership;
    clock = context.getClock();
    members = new MemberIndex(membership);
    minUsableBytes = context.getLimits().join().minUsableBytes();
    stableMillis = context.getLimits().join().stableMillis();
    replacementMillis = context.getLimits().join().replacementMillis();
    listeningSinceMillis = clock.getMonotonicMillis();
    lastUpdateMillis = listeningSinceMillis;
  }

  /**
   * Returns false for a report that a later one has overtaken. A report that does not continue the
   * node's session in term {@code epoch} starts a new session.
   */
  boolean addReport(String nodeId, JoinerProtocol.Report report, long epoch) {
    Contact previous = contacts.get(nodeId);
    if (previous != null && previous.report().incarnation() != report.incarnation()) {
      availableSinceMillis.remove(nodeId);
    } else if (previous != null && previous.report().sequence() >= report.sequence()) {
      return false;
    }
    long sessionId =
        previous != null
                && report.controllerEpoch() == epoch
                && report.sessionId() == previous.sessionId()
            ? report.sessionId()
            : ++lastSessionId;
    contacts.put(nodeId, new Contact(report, clock.getMonotonicMillis(), sessionId));
    return true;
  }

  /** Returns the session of a node that has reported. */
  long getSessionId(String nodeId) {
    return Objects.requireNonNull(contacts.get(nodeId)).sessionId();
  }

  /** Call this several times a second. */
  void update() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - lastUpdateMillis > Timeouts.JOINER_DOWN_MILLIS / 2) {
      listeningSinceMillis = nowMillis;
    }
    lastUpdateMillis = nowMillis;
    contacts.keySet().removeIf(nodeId -> members.findMember(nodeId) == null);
    bucketWorking =
        contacts.entrySet().stream()
            .anyMatch(
                contact ->
                    contact.getValue().report().bucketAccess()
                            == JoinerProtocol.BucketAccess.WORKING
                        && isResponsive(contact.getKey()));
    for (Membership.Member member : membership.get().getMembers(Role.JOINER)) {
      String nodeId = member.spec().id();
      if (isAvailable(nodeId)) {
        availableSinceMillis.putIfAbsent(nodeId, nowMillis);
      } else {
        availableSinceMillis.remove(nodeId);
      }
      if (isResponsive(nodeId) || !lastUpMillis.containsKey(nodeId)) {
        if (!lastUpMillis.containsKey(nodeId) || isDownForLong(nodeId)) {
          lastArrivalMillis.put(member.spec().zone(), nowMillis);
        }
        lastUpMillis.put(nodeId, nowMillis);
      }
    }
  }

  boolean isResponsive(String nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null
        && members.isUp(nodeId)
        && clock.getMonotonicMillis() - contact.reportMillis() < Timeouts.JOINER_DOWN_MILLIS;
  }

  /** Returns whether the node runs while its joiner does not answer, as during its start. */
  boolean isUpWithoutReport(String nodeId) {
    return members.isUp(nodeId) && !isResponsive(nodeId);
  }

  /** Returns whether the node can own partitions. */
  boolean isAvailable(String nodeId) {
    Contact contact = contacts.get(nodeId);
    return contact != null && !hasProblem(contact.report()) && isResponsive(nodeId);
  }

  /** Returns whether the node is unavailable, and has had the time to show otherwise. */
  boolean hasFailed(String nodeId) {
    long listeningMillis = clock.getMonotonicMillis() - listeningSinceMillis;
    Contact contact = contacts.get(nodeId);
    boolean knownBad = !members.isUp(nodeId) || (contact != null && hasProblem(contact.report()));
    return !isAvailable(nodeId)
        && listeningMillis >= (knownBad ? GRACE_MILLIS : Timeouts.JOINER_DOWN_MILLIS);
  }

  /** Returns whether every responsive joiner has had the time to report what it holds. */
  boolean hasReportTimeoutElapsed() {
    return clock.getMonotonicMillis() - listeningSinceMillis >= Timeouts.JOINER_DOWN_MILLIS;
  }

  /**
   * Returns whether the node has been available for long enough to be given work without need. If
   * another joiner can use the bucket, it must have shown that it can too.
   */
  boolean isStable(String nodeId) {
    Long sinceMillis = availableSinceMillis.get(nodeId);
    return sinceMillis != null
        && isAvailable(nodeId)
        && (!bucketWorking
            || Objects.requireNonNull(contacts.get(nodeId)).report().bucketAccess()
                == JoinerProtocol.BucketAccess.WORKING)
        && clock.getMonotonicMillis() - sinceMillis >= stableMillis;
  }

  boolean isDraining(String nodeId) {
    Membership.Member member = members.findMember(nodeId);
    return member != null && member.draining();
  }

  String getZone(String nodeId) {
    return members.getZone(nodeId);
  }

  /** Returns the number of zones in which one of {@code nodeIds} is responsive. */
  long countZones(Collection<String> nodeIds) {
    return nodeIds.stream().filter(this::isResponsive).map(members::getZone).distinct().count();
  }

  /** Returns the newest report of each responsive joiner, by node id. */
  Map<String, JoinerProtocol.Report> getReports() {
    Map<String, JoinerProtocol.Report> reports = new TreeMap<>();
    contacts.forEach(
        (nodeId, contact) -> {
          if (isResponsive(nodeId)) {
            reports.put(nodeId, contact.report());
          }
        });
    return reports;
  }

  /**
   * Returns the free space beyond the minimum that each responsive joiner will have once the copies
   * in progress have ended.
   */
  Map<String, Long> computeSpareBytes(Collection<PartitionState> partitions) {
    Map<String, Long> spareBytes = new HashMap<>();
    getReports()
        .forEach(
            (nodeId, report) -> {
              // The joiner has not measured its disk yet.
              if (report.usableBytes() != Long.MAX_VALUE) {
                spareBytes.put(nodeId, report.usableBytes() - minUsableBytes);
              }
            });
    for (PartitionState partition : partitions) {
      if (partition.record.formerReplicaIds().isEmpty()) {
        continue;
      }
      long byteCount = partition.record.checkpoint().byteCount();
      for (String nodeId : partition.record.listNodeIds()) {
        long heldBytes = partition.committed.holderIds.contains(nodeId) ? byteCount : 0;
        long plannedBytes = partition.record.replicaIds().contains(nodeId) ? byteCount : 0;
        spareBytes.computeIfPresent(nodeId, (_, bytes) -> bytes + heldBytes - plannedBytes);
      }
    }
    return spareBytes;
  }

  /**
   * Returns the joiners for the planner. Those of a zone that is down, or is still returning, are
   * retained: otherwise the first to return would be given the replicas of all the others.
   */
  List<PartitionPlanner.Node> listNodes() {
    List<Membership.Member> joiners = membership.get().getMembers(Role.JOINER);
    long settledBeforeMillis = clock.getMonotonicMillis() - replacementMillis / 2;
    Set<String> settledZones = new HashSet<>();
    for (Membership.Member joiner : joiners) {
      String zone = joiner.spec().zone();
      if (!joiner.draining()
          && isResponsive(joiner.spec().id())
          && lastArrivalMillis.getOrDefault(zone, Long.MIN_VALUE) <= settledBeforeMillis) {
        settledZones.add(zone);
      }
    }
    return joiners.stream()
        .map(
            joiner ->
                new PartitionPlanner.Node(
                    joiner.spec().id(),
                    joiner.spec().zone(),
                    chooseState(joiner, settledZones.contains(joiner.spec().zone()))))
        .toList();
  }

  private PartitionPlanner.State chooseState(Membership.Member joiner, boolean zoneSettled) {
    if (joiner.draining()) {
      return PartitionPlanner.State.INELIGIBLE;
    } else if (!isDownForLong(joiner.spec().id())) {
      return PartitionPlanner.State.ELIGIBLE;
    }
    return zoneSettled ? PartitionPlanner.State.INELIGIBLE : PartitionPlanner.State.RETAINED;
  }

  /** While no joiner can use the bucket, moving partitions would only add failovers. */
  private boolean hasProblem(JoinerProtocol.Report report) {
    return report.problem() != null
        || (bucketWorking && report.bucketAccess() == JoinerProtocol.BucketAccess.FAILING);
  }

  private boolean isDownForLong(String nodeId) {
    long nowMillis = clock.getMonotonicMillis();
    return nowMillis - lastUpMillis.getOrDefault(nodeId, nowMillis) >= replacementMillis;
  }
}
