package labeljoin.server.identity;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.RemovedNodes;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterConstants;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.server.peer.PeerNetwork;
import labeljoin.server.peer.PeerPolicy;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.FileDisk;
import labeljoin.server.runtime.ThreadLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node may run in its cluster, and which peers it serves. A node may not run
 * if it was removed or replaced, or if its constants differ from those of its data or of most
 * coordinators.
 */
public final class IdentityGuard implements PeerPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityGuard.class);
  private static final String CONSTANTS_FILE = "constants";
  private static final Envelope ENVELOPE = new Envelope("LJCN", 1);
  private static final long GREETING_TIMEOUT_MILLIS = 1000;

  /**
   * After this check the earlier release cannot open the data, so a slow coordinator must not count
   * as down. A connection that stays silent for about 5 s fails sooner.
   */
  private static final long UPGRADE_GREETING_TIMEOUT_MILLIS = 30_000;

  private final IdentityDirectory directory;
  private final NodeSpec self;
  private final ClusterConstants constants;
  private final List<String> coordinatorIds;
  private final List<NodeSpec> initialCoordinators;
  private final ReplacedNodes replacedNodes;
  private final Disk dataDisk;
  private final ForkDetector forkDetector;
  private final ProtocolGuard protocol;
  private final EventLoop loop = new ThreadLoop("identity", true, ProcessContext::halt);

  /** Each coordinator's conflict at the last contact, with its remedy, or "". Used on the loop. */
  private final Map<String, String> conflictsByNodeId = new TreeMap<>();

  /** False until every coordinator has had the time to answer once. Used on the loop. */
  private boolean isJudging;

  private final CompletableFuture<String> exitReason = new CompletableFuture<>();
  private volatile boolean hasStoredConstants;
  private volatile @Nullable ClusterState state;

  /** Throws {@link ServiceException} if the node's own files say that it may not run. */
  public IdentityGuard(
      IdentityDirectory directory,
      NodeSpec self,
      ClusterSpec cluster,
      Path dataDirectory,
      Path logDirectory) {
    this.directory = directory;
    this.self = self;
    constants = ClusterConstants.compute(cluster);
    initialCoordinators = cluster.getInitialNodes(Role.COORDINATOR);
    replacedNodes =
        new ReplacedNodes(new FileDisk(directory.statePath(), ProcessContext::halt), cluster);
    coordinatorIds = initialCoordinators.stream().map(NodeSpec::id).toList();
    dataDisk = new FileDisk(dataDirectory, ProcessContext::halt);
    protocol = new ProtocolGuard(dataDisk);
    forkDetector =
        new ForkDetector(
            AgentStorage.loadHistory(dataDisk, new FileDisk(logDirectory, ProcessContext::halt)));
    if (directory.isRemoved()) {
      throw new ServiceException(
          ErrorCode.FORBIDDEN,
          "node "
              + self.id()
              + " was removed from its cluster, or was replaced; this identity is no longer valid");
    }
    ClusterConstants stored = readStoredConstants();
    hasStoredConstants = stored != null;
    List<String> fields = stored == null ? List.of() : constants.listDifferences(stored);
    if (!fields.isEmpty()) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "%s in %s differs from the value that the data in %s was written with; restore identity.json as `labeljoin init` wrote it"
              .formatted(
                  String.join(", ", fields),
                  directory.path().resolve("identity.json"),
                  dataDirectory));
    }
  }

  /** Completes, with the reason, once the node must exit. */
  public CompletableFuture<String> getExitReason() {
    return exitReason;
  }

  /**
   * Asks the coordinators that are up, before any component has touched the data. It blocks until
   * each has answered or timed out.
   *
   * @param isUpgrade whether an earlier release ran on this node's data last
   */
  public void checkCoordinators(PeerNetwork network, boolean isUpgrade) {
    long timeoutMillis = isUpgrade ? UPGRADE_GREETING_TIMEOUT_MILLIS : GREETING_TIMEOUT_MILLIS;
    replacedNodes.listNodes().forEach(network::addNode);
    List<CompletableFuture<Boolean>> checks =
        coordinatorIds.stream()
            .map(nodeId -> network.runsOtherRelease(nodeId, timeoutMillis, loop))
            .toList();
    for (int index = 0; index < checks.size(); index++) {
      if (checks.get(index).join()) {
        throw ServiceException.invalid(describeOtherRelease(coordinatorIds.get(index)));
      }
    }
    startJudging();
    if (exitReason.isDone()) {
      throw ServiceException.invalid(exitReason.join());
    }
  }

  /** From now on, refusals by the coordinators can complete {@link #getExitReason}. */
  void startJudging() {
    CompletableFuture.runAsync(this::judgeConflicts, loop).join();
  }

  private static String describeOtherRelease(String nodeId) {
    return "node %s runs another release, which cannot be in one cluster with this one. After `labeljoin upgrade finalize`, start this node with that release. To upgrade from a release before 0.4: Stop every node, and then start each with the newer release"
        .formatted(nodeId);
  }

  /**
   * Follows the removals and replacements in {@code newState}, and stores the constants once a
   * controller has accepted them.
   */
  public void setState(ClusterState newState, Network network) {
    newState.subscribe(StateKeys.MEMBERSHIP, loop, _ -> followReplacements(newState, network));
    state = newState;
    forkDetector.start(newState, loop);
    newState.subscribe(
        StateKeys.PROTOCOL_VERSION, loop, version -> protocol.acceptVersion(version, exitReason));
    newState.subscribe(StateKeys.NEWEST_CUT, loop, _ -> storeConstants());
    newState.subscribe(
        StateKeys.REMOVED_NODES,
        loop,
        removed -> {
          if (removed.nodeIds().contains(self.id())) {
            handleRemoval(describeRemoval(self.id()));
          }
        });
  }

  private void followReplacements(ClusterState current, Network network) {
    try {
      replacedNodes.addNodes(
          current.getMembership().members().stream().map(Membership.Member::spec).toList(),
          network::addNode);
    } catch (UncheckedIOException e) {
      LOG.warn(
          "cannot record a replacement in {}; retrying: {}", directory.statePath(), e.getMessage());
      loop.scheduleMillis(
          RetryPolicy.RESTART.firstDelayMillis(), () -> followReplacements(current, network));
    }
    if (getGeneration(self.id()) > self.generation()) {
      handleRemoval(PeerPolicy.describeReplacement(self.id()));
    }
  }

  @Override
  public int getGeneration(String nodeId) {
    return replacedNodes.getGeneration(nodeId);
  }

  /** Returns the coordinators at their current addresses, in the order of {@code init}. */
  public List<NodeSpec> listCoordinators() {
    return initialCoordinators.stream().map(replacedNodes::getNewest).toList();
  }

  /** Until this node knows who was removed, it serves the coordinators alone, which never are. */
  @Override
  public void checkSender(String nodeId) {
    ClusterState current = state;
    RemovedNodes removed = current == null ? null : current.get(StateKeys.REMOVED_NODES);
    if (removed == null && !coordinatorIds.contains(nodeId)) {
      throw ServiceException.unavailable(
          "node " + self.id() + " does not know the cluster's members yet");
    } else if (removed != null && Collections.binarySearch(removed.nodeIds(), nodeId) >= 0) {
      throw new ServiceException(ErrorCode.FORBIDDEN, describeRemoval(nodeId));
    }
  }

  /** Returns whether {@code nodeId} has recently shown another branch of the metadata history. */
  public boolean isForked(String nodeId) {
    return forkDetector.isForked(nodeId);
  }

  @Override
  public ProtocolVersions getProtocolVersions() {
    return protocol.getUsableVersions();
  }

  @Override
  public MetadataHistory getHistory() {
    return forkDetector.getHistory();
  }

  @Override
  public void checkHistory(String nodeId, MetadataHistory history) {
    forkDetector.checkHistory(nodeId, history);
  }

  @Override
  public void onAnswer(String nodeId, @Nullable ServiceException refusal) {
    loop.execute(
        () -> {
          if (refusal != null && refusal.getCode() == ErrorCode.FORBIDDEN) {
            handleRemoval(refusal.getMessage());
          } else if (refusal == null) {
            recordConflict(nodeId, "");
          } else if (refusal.getCode() == ErrorCode.CONFLICT) {
            recordConflict(
                nodeId,
                refusal.getMessage()
                    + "; restore the file that was changed, as `labeljoin init` wrote it");
          }
        });
  }

  @Override
  public void onOtherRelease(String nodeId) {
    loop.execute(() -> recordConflict(nodeId, describeOtherRelease(nodeId)));
  }

  private void recordConflict(String nodeId, String reason) {
    if (coordinatorIds.contains(nodeId)) {
      conflictsByNodeId.put(nodeId, reason);
      if (isJudging) {
        judgeConflicts();
      }
    }
  }

  /**
   * Stored constants stand until most coordinators differ. Without them, the node is also wrong if
   * more coordinators have refused it than accepted it: ZooKeeper could otherwise elect it as
   * controller.
   */
  private void judgeConflicts() {
    isJudging = true;
    List<String> conflicts =
        conflictsByNodeId.values().stream().filter(reason -> !reason.isEmpty()).toList();
    if (conflicts.size()
        > (hasStoredConstants ? coordinatorIds.size() : conflictsByNodeId.size()) / 2) {
      exitReason.complete(conflicts.getFirst());
    }
  }

  private void handleRemoval(String reason) {
    try {
      directory.markRemoved();
    } catch (UncheckedIOException e) {
      LOG.warn("cannot record the removal in {}: {}", directory.statePath(), e.getMessage());
    }
    exitReason.complete(reason);
  }

  private void storeConstants() {
    if (hasStoredConstants) {
      return;
    }
    try {
      dataDisk.writeAtomically(CONSTANTS_FILE, ENVELOPE.encode(constants));
      hasStoredConstants = true;
    } catch (UncheckedIOException e) {
      LOG.debug("cannot write {}; retrying at the next cut: {}", CONSTANTS_FILE, e.getMessage());
    }
  }

  /** A damaged file counts as absent: the peers check the constants, and it is written again. */
  private @Nullable ClusterConstants readStoredConstants() {
    try {
      return dataDisk.exists(CONSTANTS_FILE)
          ? ENVELOPE.decode(dataDisk.readAll(CONSTANTS_FILE), ClusterConstants.class)
          : null;
    } catch (CorruptDataException | UncheckedIOException e) {
      return null;
    }
  }

  private static String describeRemoval(String nodeId) {
    return "node " + nodeId + " was removed from its cluster; a new node needs a new id";
  }
}
