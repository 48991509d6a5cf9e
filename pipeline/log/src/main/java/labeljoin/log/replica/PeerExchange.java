package labeljoin.log.replica;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.LogProtocol.DiskPosition;
import labeljoin.log.protocol.LogProtocol.SyncReply;
import labeljoin.log.protocol.LogProtocol.SyncRequest;
import org.jspecify.annotations.Nullable;

/**
 * The periodic exchange with every node that shares a group with this one. One call announces this
 * replica's incarnation, tests the peer's health, compares disk positions, spreads the groups and
 * returns the peer's inventory. It needs no controller. Use it on the log's loop.
 */
final class PeerExchange {
  /** What the exchange tells the rest of the replica. */
  interface Listener {
    /** The peer restarted or lost data, so its earlier acknowledgements no longer count. */
    void onNewIncarnation(String nodeId);

    void onNewerGroups(ReplicaGroups groups);

    void onOlderDisk(String peerId);

    void onPeerUpdate();

    /** Returns whether this replica acknowledges appends of {@code use} to its open groups. */
    boolean acceptsAppends(DiskBudget.Use use);
  }

  private static final long POSITION_SAVE_INTERVAL_MILLIS = 1000;

  private final NodeContext context;
  private final LogLimits limits;
  private final EventLoop loop;
  private final LocalStorage storage;
  private final StateStore stateStore;
  private final RecoveryTracker recovery;
  private final Listener listener;
  private final RollbackDetector rollbackDetector;
  private final PeerPositionFile peerPositionFile;
  private final TreeMap<String, Peer> peers = new TreeMap<>();
  private final Map<String, Long> incarnations = new HashMap<>();
  private final TreeMap<String, DiskPosition> peerPositions;

  /** The peers whose remembered position this process has compared with its disk. */
  private final Set<String> checkedPeerIds = new HashSet<>();

  private List<Group> candidateGroups = List.of();
  private long diskGeneration;
  private boolean recoverySaved;
  private long eventNumber;
  private long positionsSavedMillis;
  private boolean isPeerAway;
  private long nextPositionMillis = Long.MIN_VALUE;

  PeerExchange(
      NodeContext context,
      LogLimits limits,
      EventLoop loop,
      LocalStorage storage,
      StateStore stateStore,
      RecoveryTracker recovery,
      RollbackDetector rollbackDetector,
      PeerPositionFile peerPositionFile,
      Listener listener) {
    this.context = context;
    this.limits = limits;
    this.loop = loop;
    this.storage = storage;
    this.stateStore = stateStore;
    this.recovery = recovery;
    this.listener = listener;
    this.rollbackDetector = rollbackDetector;
    this.peerPositionFile = peerPositionFile;
    this.peerPositions = new TreeMap<>(stateStore.getSaved().peerPositions());
    this.diskGeneration = stateStore.getSaved().diskGeneration();
    this.positionsSavedMillis = context.getClock().getMonotonicMillis();
  }

  Collection<Peer> getPeers() {
    return peers.values();
  }

  Peer getPeer(String nodeId) {
    return Objects.requireNonNull(peers.get(nodeId), nodeId);
  }

  boolean isAccepting(String nodeId, DiskBudget.Use use) {
    Peer peer = peers.get(nodeId);
    return peer != null && peer.isAccepting(use);
  }

  boolean hasAnswered(String nodeId) {
    Peer peer = peers.get(nodeId);
    return peer != null && peer.hasAnswered;
  }

  /** Returns whether every peer answers, has indexed its files, and is not suspect. */
  boolean canPeersRefill() {
    for (Group group : storage.catalog().listHeldGroups()) {
      for (String nodeId : group.nodeIds()) {
        Peer peer = peers.get(nodeId);
        if (peer != null && group.state().needsBarrier() && !peer.isTrusted(group.id())) {
          return false;
        }
      }
    }
    return peers.values().stream().allMatch(Peer::isRecovered);
  }

  long getDiskGeneration() {
    return diskGeneration;
  }

  Map<String, DiskPosition> copyPeerPositions() {
    return new TreeMap<>(peerPositions);
  }

  void setCandidateGroups(List<Group> groups) {
    if (!groups.equals(candidateGroups)) {
      candidateGroups = groups;
      updatePeers();
    }
  }

  /** Derives the peers from the groups that this node holds or may write to. */
  void updatePeers() {
    String selfId = context.getSelf().id();
    Set<String> nodeIds = new TreeSet<>();
    storage.catalog().listHeldGroups().forEach(group -> nodeIds.addAll(group.getHolderIds()));
    candidateGroups.forEach(group -> nodeIds.addAll(group.nodeIds()));
    nodeIds.remove(selfId);
    peerPositionFile.removePositions(
        peers.keySet().stream().filter(nodeId -> !nodeIds.contains(nodeId)).toList());
    peers.keySet().retainAll(nodeIds);
    peerPositions.keySet().retainAll(nodeIds);
    nodeIds.forEach(nodeId -> peers.putIfAbsent(nodeId, new Peer(nodeId, getNowMillis())));
  }

  /** Call it when this replica's incarnation changes. */
  void resetAnnouncements() {
    peers.values().forEach(peer -> peer.announcedNumber = Long.MAX_VALUE);
  }

  /**
   * Call it as soon as the scrubber has recovered the files, before this replica can be up to date.
   */
  void checkOwnPosition() {
    for (DiskPosition remembered : rollbackDetector.getRememberedPositions()) {
      checkPosition(context.getSelf().id(), remembered);
    }
    stateStore.saveAndRun(() -> recoverySaved = true);
  }

  /** As with a peer, the verdict on this disk is durable before its evidence is replaced. */
  void saveOwnPosition() {
    DiskPosition position = storage.wal().getDiskPosition(diskGeneration);
    if (position != null && isVerdictSaved()) {
      rollbackDetector.offerPosition(position);
    }
  }

  /** Returns whether a restart would know of the damage and the older disk found so far. */
  private boolean isVerdictSaved() {
    return recoverySaved && stateStore.getSaved().diskGeneration() == diskGeneration;
  }

  /** Returns whether every peer has had the chance to expose this disk as an older one. */
  boolean hasCheckedAllPeers() {
    return checkedPeerIds.containsAll(peers.keySet());
  }

  void sendDueRequests() {
    boolean catchingUp = !recovery.listPendingGroups().isEmpty();
    long nowMillis = getNowMillis();
    for (Peer peer : peers.values()) {
      boolean urgent =
          peer.hasRecentFailure() || (peer.isResponsive() && (catchingUp || !peer.isAccepting()));
      if (urgent || nowMillis - peer.lastCallMillis >= limits.syncIntervalMillis()) {
        sendRequest(peer);
      }
    }
    isPeerAway =
        peers.values().stream().anyMatch(peer -> !peer.isAccepting() || peer.hasRecentFailure());
    savePeerPositions();
    if (nowMillis - positionsSavedMillis >= POSITION_SAVE_INTERVAL_MILLIS
        && !peerPositions.equals(stateStore.getSaved().peerPositions())) {
      positionsSavedMillis = nowMillis;
      stateStore.save();
    }
  }

  /**
   * While a peer is away, the first acknowledgement of each interval sends the position at once.
   */
  void recordAcknowledgement() {
    if (isPeerAway && getNowMillis() >= nextPositionMillis) {
      nextPositionMillis = getNowMillis() + limits.syncIntervalMillis();
      peers.values().stream().filter(Peer::isResponsive).forEach(this::sendRequest);
    }
  }

  /** While every peer is present, each has a second witness of its position. */
  private void savePeerPositions() {
    if (isPeerAway) {
      peerPositions.forEach(peerPositionFile::raisePosition);
    }
    peerPositionFile.saveIfChanged();
  }

  SyncReply handleRequest(String senderId, SyncRequest request) {
    Long previousIncarnation = incarnations.put(senderId, request.incarnation());
    boolean isNewIncarnation =
        previousIncarnation == null || previousIncarnation != request.incarnation();
    if (isNewIncarnation) {
      listener.onNewIncarnation(senderId);
    }
    Peer peer = peers.get(senderId);
    if (peer != null) {
      rememberPosition(senderId, peerPositionFile.findPosition(senderId));
      rememberPosition(senderId, request.diskPosition());
      savePeerPositions();
      if (isNewIncarnation) {
        sendRequest(peer);
      }
    }
    ReplicaGroups groups = storage.catalog().getGroups();
    return new SyncReply(
        recovery.getIncarnation(),
        listener.acceptsAppends(DiskBudget.Use.PREDICTIONS),
        listener.acceptsAppends(DiskBudget.Use.LABELS),
        listener.acceptsAppends(DiskBudget.Use.WATERMARKS),
        storage.scrubber().isRecovered(),
        // An emptied replica may not have learned yet that the sender is a peer.
        peer == null ? peerPositionFile.findPosition(senderId) : peerPositions.get(senderId),
        groups.version() > request.groupsVersion() ? groups : null,
        recovery.listTrustedGroupIds().stream().filter(this::isDiskChecked).toList(),
        storage.catalog().listInventory(request.groupIds()::contains));
  }

  /** A rebooted disk refills no member until both have had the chance to expose it. */
  private boolean isDiskChecked(long groupId) {
    Group group = storage.catalog().getGroups().findGroup(groupId);
    return group == null
        || recovery.isVerified(groupId)
        || group.nodeIds().stream()
            .allMatch(id -> id.equals(context.getSelf().id()) || checkedPeerIds.contains(id));
  }

  private void rememberPosition(String nodeId, @Nullable DiskPosition position) {
    DiskPosition previous = peerPositions.get(nodeId);
    if (position != null
        && (previous == null || DiskPosition.ORDER.compare(position, previous) > 0)) {
      peerPositions.put(nodeId, position);
      if (previous == null || previous.fileSalt() != position.fileSalt()) {
        stateStore.save();
      }
    }
  }

  private void checkPosition(String peerId, DiskPosition remembered) {
    if (remembered.generation() > diskGeneration
        || (remembered.generation() == diskGeneration
            && !storage.scrubber().getRecoveredListing().hasReached(remembered))) {
      diskGeneration = remembered.generation() + 1;
      listener.onOlderDisk(peerId);
    }
  }

  private void sendRequest(Peer peer) {
    if (peer.callPending) {
      return;
    }
    // A position replaces the peer's evidence of an older disk, so the verdict must be durable
    // first.
    boolean sendsPosition = checkedPeerIds.contains(peer.nodeId) && isVerdictSaved();
    List<Long> groupIds =
        storage.catalog().listHeldGroups().stream()
            .filter(group -> group.getHolderIds().contains(peer.nodeId))
            .map(Group::id)
            .toList();
    SyncRequest request =
        new SyncRequest(
            recovery.getIncarnation(),
            sendsPosition ? storage.wal().getDiskPosition(diskGeneration) : null,
            storage.catalog().getGroups().version(),
            groupIds);
    long requestNumber = ++eventNumber;
    peer.callPending = true;
    peer.lastCallMillis = getNowMillis();
    loop.onComplete(
        context
            .getNetwork()
            .call(peer.nodeId, LogProtocol.SYNC, request, limits.callTimeoutMillis(), loop),
        reply -> {
          peer.callPending = false;
          handleReply(peer, request, requestNumber, reply);
          listener.onPeerUpdate();
        },
        _ -> {
          peer.callPending = false;
          peer.recordFailure();
          listener.onPeerUpdate();
        });
  }

  private void handleReply(Peer peer, SyncRequest request, long requestNumber, SyncReply reply) {
    peer.recordReply(reply, getNowMillis());
    if (reply.newerGroups() != null) {
      listener.onNewerGroups(reply.newerGroups());
    }
    reply.streams().forEach(storage.catalog()::adoptTruncation);
    if (!storage.scrubber().isRecovered()) {
      return;
    }
    if (checkedPeerIds.add(peer.nodeId) && reply.rememberedPosition() != null) {
      checkPosition(peer.nodeId, reply.rememberedPosition());
    }
    if (request.incarnation() == recovery.getIncarnation()) {
      peer.announcedNumber = Math.min(peer.announcedNumber, ++eventNumber);
      if (reply.recovered()) {
        peer.recordInventory(new Peer.Inventory(requestNumber, request.groupIds(), reply));
      }
    }
  }

  private long getNowMillis() {
    return context.getClock().getMonotonicMillis();
  }
}
