package labeljoin.server.identity;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.server.process.ProcessContext;
import labeljoin.server.runtime.FileDisk;
import labeljoin.server.runtime.ThreadLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards against a first-start marker that was copied to a replacement machine along with the
 * identity. With it, a node would trust its empty disk, so it waits until the coordinators have
 * said whether it has run before. Silence is no answer, and the node's own word does not count: a
 * majority of all coordinators, apart from the node itself, must know of no earlier run.
 */
public final class FirstStartCheck {
  private static final Logger LOG = LoggerFactory.getLogger(FirstStartCheck.class);
  private static final long TIMEOUT_MILLIS = 3000;
  private static final long LOG_INTERVAL_MILLIS = 10_000;
  private static final String MARKER_FILE = IdentityDirectory.FIRST_START_FILE;

  /** What the marker is renamed to once it has been honored. */
  static final String HONORED_FILE = "first-start-honored";

  /**
   * In a data or log directory from before the marker is consumed until the components have stored
   * their initial state.
   */
  private static final String PENDING_FILE = "first-start-pending";

  /** Each of these in a data or log directory proves an earlier run. */
  private static final List<String> COMPONENT_DIRECTORIES = List.of("cluster", "log", "zookeeper");

  record Answer(boolean hasRun, long checkpointedCut) {}

  static final Endpoint<Endpoint.Empty, Answer> HAS_RUN =
      new Endpoint<>(
          "node.has-run", 1, Endpoint.Empty.class, Answer.class, Endpoint.TrafficClass.CONTROL);

  private final Disk identityDisk;
  private final ClusterSpec cluster;
  private final NodeSpec self;
  private final Network network;
  private final EventLoop loop = new ThreadLoop("first-start", false, ProcessContext::halt);

  /** Whether this node has an original disk, and had never heard a controller when it started. */
  private volatile boolean pristine;

  private volatile @Nullable ClusterState state;
  private List<Disk> disks = List.of();

  public FirstStartCheck(
      IdentityDirectory directory, ClusterSpec cluster, NodeSpec self, Network network) {
    identityDisk = new FileDisk(directory.statePath(), ProcessContext::halt);
    this.cluster = cluster;
    this.self = self;
    this.network = network;
  }

  /**
   * Consumes the marker, and returns whether this is the node's first start. It blocks until that
   * is known, and meanwhile answers the checks of other nodes.
   */
  public boolean confirmFirstStart(Path... directories) {
    boolean hasMarker = identityDisk.exists(MARKER_FILE);
    boolean hasRun = identityDisk.exists(AgentStorage.POSITION_PATH);
    disks =
        Stream.of(directories)
            .distinct()
            .<Disk>map(directory -> new FileDisk(directory, ProcessContext::halt))
            .toList();
    boolean mayBeFirst =
        hasMarker
            && !hasRun
            && disks.stream()
                .noneMatch(disk -> COMPONENT_DIRECTORIES.stream().anyMatch(disk::exists));
    pristine = mayBeFirst || (!hasRun && identityDisk.exists(HONORED_FILE));
    if (self.hasRole(Role.COORDINATOR)) {
      network.serve(
          HAS_RUN,
          loop,
          (senderId, _) -> CompletableFuture.completedFuture(createAnswer(senderId)));
    }
    if (!hasMarker) {
      return pristine && disks.stream().allMatch(disk -> disk.exists(PENDING_FILE));
    }
    boolean firstStart = mayBeFirst && !hasRunBefore();
    pristine = firstStart;
    if (firstStart) {
      disks.forEach(disk -> disk.writeAtomically(PENDING_FILE, new byte[0]));
      identityDisk.rename(MARKER_FILE, HONORED_FILE);
    } else {
      LOG.warn("ignoring the first-start marker, since node {} has run before", self.id());
      identityDisk.delete(MARKER_FILE);
    }
    identityDisk.syncDirectory("");
    return firstStart;
  }

  /**
   * Ends a first start, and answers from the members in {@code newState} from now on. Call it once
   * the components have stored their initial state.
   */
  public void setState(ClusterState newState) {
    state = newState;
    for (Disk disk : disks) {
      if (disk.exists(PENDING_FILE)) {
        disk.delete(PENDING_FILE);
        disk.syncDirectory("");
      }
    }
  }

  /**
   * Returns whether a coordinator knows of a checkpoint of this restored cluster's own. Two zones
   * then have every partition, so no node needs the backup.
   */
  public boolean hasClusterPassedItsBackup() {
    RestorePoint point = cluster.restorePoint();
    return point != null
        && askCoordinators(listOtherCoordinatorIds()).values().stream()
            .anyMatch(answer -> answer.checkpointedCut() > point.cut());
  }

  private Set<String> listOtherCoordinatorIds() {
    Set<String> nodeIds = new TreeSet<>();
    cluster.getInitialNodes(Role.COORDINATOR).forEach(node -> nodeIds.add(node.id()));
    nodeIds.remove(self.id());
    return nodeIds;
  }

  private Answer createAnswer(String nodeId) {
    ClusterState current = state;
    List<String> startedIds =
        current == null
            ? List.of()
            : current.getMembership().members().stream()
                .filter(member -> member.incarnation() != 0)
                .map(member -> member.spec().id())
                .toList();
    if (startedIds.isEmpty() && !pristine) {
      throw ServiceException.unavailable(
          "node " + self.id() + " does not know which nodes have run");
    }
    JoinProgress join = current == null ? null : current.get(StateKeys.JOIN_PROGRESS);
    return new Answer(startedIds.contains(nodeId), join == null ? 0 : join.checkpointedCut());
  }

  private boolean hasRunBefore() {
    List<NodeSpec> coordinators = cluster.getInitialNodes(Role.COORDINATOR);
    Set<String> pendingIds = listOtherCoordinatorIds();
    int maxPendingCount = Math.max(0, pendingIds.size() - (coordinators.size() / 2 + 1));
    long logNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(TIMEOUT_MILLIS);
    while (true) {
      Map<String, Answer> answers = askCoordinators(pendingIds);
      if (answers.values().stream().anyMatch(Answer::hasRun)) {
        return true;
      }
      pendingIds.removeAll(answers.keySet());
      if (pendingIds.size() <= maxPendingCount) {
        return false;
      }
      if (System.nanoTime() - logNanos >= 0) {
        LOG.warn("the first start of node {} waits for the coordinators {}", self.id(), pendingIds);
        logNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(LOG_INTERVAL_MILLIS);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RetryPolicy.CALL.firstDelayMillis()));
    }
  }

  /** Returns the answers that arrive, by node id. */
  private Map<String, Answer> askCoordinators(Set<String> nodeIds) {
    Map<String, Answer> answers = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            nodeIds.stream()
                .map(
                    nodeId ->
                        network
                            .call(nodeId, HAS_RUN, Endpoint.Empty.INSTANCE, TIMEOUT_MILLIS, loop)
                            .thenAccept(answer -> answers.put(nodeId, answer))
                            .exceptionally(_ -> null))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return answers;
  }
}
