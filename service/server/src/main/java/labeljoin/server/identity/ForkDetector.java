package labeljoin.server.identity;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the peers whose metadata history has forked from this node's, and names them in the
 * status. Either side would take the other's offsets, groups and checkpoints for its own, and
 * delete the only copy of its records. Thread-safe.
 */
final class ForkDetector {
  private static final Logger LOG = LoggerFactory.getLogger(ForkDetector.class);
  private static final String HEALTH_COMPONENT = "fork";
  private static final long REPORT_INTERVAL_MILLIS = 500;

  /** A refused node that runs connects again every second. */
  private static final long REFUSAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MetadataHistory storedHistory;
  private final Map<String, Long> refusalNanosByNodeId = new ConcurrentHashMap<>();
  private volatile @Nullable ClusterState state;

  ForkDetector(MetadataHistory storedHistory) {
    this.storedHistory = storedHistory;
  }

  void start(ClusterState newState, EventLoop loop) {
    state = newState;
    loop.repeatMillis(
        REPORT_INTERVAL_MILLIS, () -> newState.reportHealth(HEALTH_COMPONENT, computeHealth()));
  }

  MetadataHistory getHistory() {
    ClusterState current = state;
    MetadataHistory history = current == null ? null : current.get(StateKeys.METADATA_HISTORY);
    return history == null ? storedHistory : history;
  }

  void checkHistory(String nodeId, MetadataHistory history) {
    if (history.conflictsWith(getHistory())) {
      if (refusalNanosByNodeId.put(nodeId, System.nanoTime()) == null) {
        LOG.error("{}", describeFork(nodeId));
      }
      throw ServiceException.unavailable(describeFork(nodeId));
    }
  }

  boolean isForked(String nodeId) {
    return refusalNanosByNodeId.containsKey(nodeId);
  }

  private Health computeHealth() {
    refusalNanosByNodeId
        .values()
        .removeIf(refusalNanos -> System.nanoTime() - refusalNanos > REFUSAL_LIFETIME_NANOS);
    List<WaitReason> reasons =
        refusalNanosByNodeId.keySet().stream()
            .sorted()
            .map(WaitReason.Code.METADATA_FORKED::createReason)
            .toList();
    return new Health(reasons.size(), reasons, List.of());
  }

  private static String describeFork(String nodeId) {
    return WaitReason.Code.METADATA_FORKED.createReason(nodeId).formatText();
  }
}
