package labeljoin.log.replica;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.LogProtocol.StreamInventory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides in which groups this replica is up to date: where it holds everything that it ever
 * acknowledged, so that a barrier may take a missing stream as absent. Use it on the log's loop.
 *
 * <p>The disk lists the groups in which the replica is trusted, which spares a wiped node from
 * knowing which groups it used to be in. The runtime store lists those that were verified since the
 * machine has booted. In each group the replica is in one of four states, and acknowledges appends
 * in all of them, as far as {@link SealGuard} allows:
 *
 * <pre>
 * state       entered by                        left for UP TO DATE after a copy from
 * RESTARTED   a start: trusted and verified     each other member that answers, and at least one
 * UNVERIFIED  a start: trusted, not verified    both other members
 * SUSPECT     a new group, an empty disk,       both other members, which must be trusted
 *             damage, or an older position
 * UP TO DATE  a first start, or that copy       (it marks the group as trusted and verified)
 *
 * UNVERIFIED -> RESTARTED   by `nodes confirm`
 * any state  -> SUSPECT     by damage, or a remembered position that the disk does not reach
 * </pre>
 *
 * <ul>
 *   <li>A disk that has or may have gone back needs <em>both</em> other members, since either may
 *       have been the other one to acknowledge an entry. An unverified replica accepts any source,
 *       so that a reboot of every zone needs no operator.
 *   <li>It reads their inventories only after both have confirmed its new incarnation. Otherwise a
 *       writer could pair its acknowledgement from before the loss with a later one from a member
 *       whose inventory it had already read, and the entry would end up on one disk.
 *   <li>On a disk without space for repair, a trusted replica copies only what a barrier could
 *       otherwise miss: nothing if it is verified, and else the streams in which one member has
 *       more than the other. Every barrier has a report of one of those two.
 *   <li>Scrubbing knows exactly what it lost. Copying that from any one peer ends the suspicion, so
 *       damage that is found during another member's refill blocks neither. The extent is saved
 *       with the suspicion, so this holds across a restart.
 *   <li>The saved inventory likewise bounds damage that a start finds in the older part of the log.
 *       Such a disk may also have lost its end, so every peer must first have checked its position.
 * </ul>
 */
final class RecoveryTracker {
  /**
   * The state before a loss whose extent is known, which returns once the inventory is held again.
   */
  private record KnownLoss(StateStore.KnownLoss saved, List<Long> caughtUpGroupIds) {}

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryTracker.class);

  private final String selfId;
  private final Clock clock;
  private final long silenceMillis;
  private final RandomGenerator random;
  private final StreamCatalog catalog;
  private final StateStore stateStore;
  private final RollbackDetector rollbackDetector;
  private final TreeSet<Long> trustedGroupIds;
  private final TreeSet<Long> verifiedGroupIds;
  private final Set<Long> caughtUpGroupIds = new HashSet<>();

  /** For each group that is catching up, by member, the inventory that must be copied. */
  private final Map<Long, Map<String, Peer.Inventory>> targets = new HashMap<>();

  /** The streams that a known loss, or the catch-up of a group with barriers, waits for. */
  private final Set<String> requiredStreamIds = new HashSet<>();

  private final ArrayDeque<KnownLoss> knownLosses = new ArrayDeque<>();
  private long incarnation;

  RecoveryTracker(
      NodeContext context,
      StreamCatalog catalog,
      StateStore stateStore,
      RollbackDetector rollbackDetector) {
    this.selfId = context.getSelf().id();
    this.clock = context.getClock();
    this.silenceMillis = Timeouts.REPLICA_SILENCE_MILLIS;
    this.random = context.createRandom();
    this.catalog = catalog;
    this.stateStore = stateStore;
    this.rollbackDetector = rollbackDetector;
    this.verifiedGroupIds = new TreeSet<>(rollbackDetector.getVerifiedGroupIds());
    this.trustedGroupIds = new TreeSet<>(stateStore.getSaved().trustedGroupIds());
    stateStore
        .getSaved()
        .knownLosses()
        .forEach(loss -> knownLosses.add(new KnownLoss(loss, List.of())));
    this.incarnation = random.nextLong();
    if (context.isFirstStart()) {
      caughtUpGroupIds.addAll(trustedGroupIds);
      markVerified(trustedGroupIds);
    }
  }

  long getIncarnation() {
    return incarnation;
  }

  List<Long> listTrustedGroupIds() {
    return List.copyOf(trustedGroupIds);
  }

  List<StateStore.KnownLoss> listKnownLosses() {
    return knownLosses.stream().map(KnownLoss::saved).toList();
  }

  boolean isUpToDate(long groupId) {
    return caughtUpGroupIds.contains(groupId)
        && stateStore.getSaved().trustedGroupIds().contains(groupId);
  }

  boolean isTrusted(long groupId) {
    return trustedGroupIds.contains(groupId);
  }

  /** Returns whether the group was verified since the machine has booted, on any disk. */
  boolean isVerified(long groupId) {
    return verifiedGroupIds.contains(groupId);
  }

  boolean isUnverified(long groupId) {
    return trustedGroupIds.contains(groupId) && !verifiedGroupIds.contains(groupId);
  }

  /** Returns whether barriers count this replica only once it has copied {@code streamId}. */
  boolean isRequired(String streamId) {
    return requiredStreamIds.contains(streamId);
  }

  /** Applies an operator's statement that the disk has not gone back. It ends no suspicion. */
  void confirmDisk() {
    markVerified(trustedGroupIds);
  }

  private void markVerified(Set<Long> groupIds) {
    verifiedGroupIds.removeIf(catalog.getGroups()::isDeleted);
    if (verifiedGroupIds.addAll(groupIds)) {
      rollbackDetector.raiseGroupsVersion(catalog.getGroups().version());
    }
    rollbackDetector.setVerifiedGroupIds(List.copyOf(verifiedGroupIds));
  }

  /** Returns the groups in which this replica is a member that has not caught up. */
  List<Group> listPendingGroups() {
    return catalog.getGroups().groups().stream()
        .filter(
            group ->
                group.nodeIds().contains(selfId)
                    && group.state() != ReplicaGroups.State.RETIRED
                    && !isUpToDate(group.id()))
        .toList();
  }

  /**
   * Starts a new incarnation that is suspect in every group.
   *
   * @param heldBefore what the replica held before the loss, or null if that is unknown
   */
  void markSuspect(String reason, @Nullable List<StreamInventory> heldBefore, boolean isAtStart) {
    if (heldBefore == null) {
      knownLosses.clear();
    } else {
      knownLosses.add(
          new KnownLoss(
              new StateStore.KnownLoss(heldBefore, List.copyOf(trustedGroupIds), isAtStart),
              List.copyOf(caughtUpGroupIds)));
    }
    LOG.warn("log replica {} is suspect until its peers have refilled it: {}", selfId, reason);
    trustedGroupIds.clear();
    caughtUpGroupIds.clear();
    targets.clear();
    incarnation = random.nextLong();
    stateStore.save();
  }

  /** Becomes up to date in each group whose catch-up is complete. */
  void updateGroupStates(
      Function<String, Peer> getPeer, boolean hasCheckedAllPeers, boolean hasRepairSpace) {
    requiredStreamIds.clear();
    undoRepairedLosses(hasCheckedAllPeers);
    knownLosses.stream()
        .flatMap(loss -> loss.saved().inventory().stream())
        .filter(catalog::lacksData)
        .forEach(stream -> requiredStreamIds.add(stream.streamId()));
    ReplicaGroups groups = catalog.getGroups();
    trustedGroupIds.removeIf(groups::isDeleted);
    caughtUpGroupIds.removeIf(groups::isDeleted);
    targets.keySet().removeIf(groups::isDeleted);
    for (Group group : listPendingGroups()) {
      if (!caughtUpGroupIds.contains(group.id()) && hasCaughtUp(group, getPeer, hasRepairSpace)) {
        caughtUpGroupIds.add(group.id());
        markVerified(Set.of(group.id()));
        targets.remove(group.id());
        if (trustedGroupIds.add(group.id())) {
          stateStore.save();
        }
      }
    }
  }

  private void undoRepairedLosses(boolean hasCheckedAllPeers) {
    while (!knownLosses.isEmpty()
        && (hasCheckedAllPeers || !knownLosses.getLast().saved().foundAtStart())
        && knownLosses.getLast().saved().inventory().stream().noneMatch(catalog::lacksData)) {
      KnownLoss repaired = knownLosses.removeLast();
      trustedGroupIds.addAll(repaired.saved().trustedGroupIds());
      caughtUpGroupIds.addAll(repaired.caughtUpGroupIds());
      stateStore.save();
    }
    if (listPendingGroups().isEmpty()) {
      knownLosses.clear();
    }
  }

  private boolean hasCaughtUp(Group group, Function<String, Peer> getPeer, boolean hasRepairSpace) {
    boolean isWaived = group.waivedIncarnations().contains(incarnation);
    boolean isTrusted = trustedGroupIds.contains(group.id());
    boolean maySkipSilent = isWaived || (isTrusted && verifiedGroupIds.contains(group.id()));
    boolean needsTrustedSources =
        !isWaived && !isTrusted && group.state() != ReplicaGroups.State.FORMING;
    long nowMillis = clock.getMonotonicMillis();
    List<Peer> sources =
        group.nodeIds().stream()
            .filter(nodeId -> !nodeId.equals(selfId))
            .map(getPeer)
            .filter(peer -> !maySkipSilent || !peer.isUnusableSince(nowMillis - silenceMillis))
            .toList();
    long announcedNumber = sources.stream().mapToLong(peer -> peer.announcedNumber).max().orElse(0);
    List<Peer.Inventory> inventories =
        sources.stream()
            .map(source -> selectTarget(group, source, announcedNumber, needsTrustedSources))
            .filter(Objects::nonNull)
            .toList();
    if (sources.isEmpty() || inventories.size() < sources.size()) {
      return false;
    }
    List<StreamInventory> streams =
        inventories.stream()
            .flatMap(inventory -> inventory.reply().streams().stream())
            .filter(stream -> stream.groupId() == group.id())
            .toList();
    if (isTrusted && !hasRepairSpace) {
      streams = isVerified(group.id()) ? List.of() : listDifferingStreams(streams);
    }
    List<String> missingIds =
        streams.stream().filter(catalog::lacksData).map(StreamInventory::streamId).toList();
    if (group.state().needsBarrier()) {
      requiredStreamIds.addAll(missingIds);
    }
    return missingIds.isEmpty();
  }

  /** Returns those of two members' {@code streams} whose ranges only one of them has. */
  private static List<StreamInventory> listDifferingStreams(List<StreamInventory> streams) {
    Map<String, StreamInventory> firstById = new HashMap<>();
    Set<String> equalIds = new HashSet<>();
    for (StreamInventory stream : streams) {
      StreamInventory first = firstById.putIfAbsent(stream.streamId(), stream);
      if (first != null && first.ranges().equals(stream.ranges())) {
        equalIds.add(stream.streamId());
      }
    }
    return streams.stream().filter(stream -> !equalIds.contains(stream.streamId())).toList();
  }

  /** Keeps the first valid inventory, since under load the newest one is always ahead. */
  private Peer.@Nullable Inventory selectTarget(
      Group group, Peer source, long announcedNumber, boolean needsTrustedSource) {
    Peer.Inventory newest = source.newestInventory;
    if (newest == null) {
      return null;
    }
    Map<String, Peer.Inventory> groupTargets =
        targets.computeIfAbsent(group.id(), _ -> new HashMap<>());
    for (Peer.Inventory candidate :
        List.of(groupTargets.getOrDefault(source.nodeId, newest), newest)) {
      if (candidate.requestNumber() > announcedNumber
          && candidate.groupIds().contains(group.id())
          && candidate.reply().incarnation() == newest.reply().incarnation()
          && (!needsTrustedSource || candidate.reply().trustedGroupIds().contains(group.id()))) {
        groupTargets.put(source.nodeId, candidate);
        return candidate;
      }
    }
    return null;
  }
}
