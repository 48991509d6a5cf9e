package labeljoin.server.identity;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest generation of each replaced node. A change is durable before it takes effect, so a
 * node that has dealt with a new machine never deals with the old one again. Every quorum with the
 * one thus excludes every quorum with the other. One thread writes, and any thread reads.
 */
final class ReplacedNodes {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedNodes.class);
  private static final String FILE_NAME = "replaced-nodes";
  private static final Envelope ENVELOPE = new Envelope("LJRN", 1);

  private record StoredNodes(String clusterId, List<NodeSpec> nodes) {}

  private final Disk stateDisk;
  private final String clusterId;
  private volatile Map<String, NodeSpec> nodesById = Map.of();

  ReplacedNodes(Disk stateDisk, ClusterSpec cluster) {
    this.stateDisk = stateDisk;
    clusterId = cluster.clusterId();
    nodesById = mergeNodes(cluster.initialNodes());
    try {
      StoredNodes stored =
          stateDisk.exists(FILE_NAME)
              ? ENVELOPE.decode(stateDisk.readAll(FILE_NAME), StoredNodes.class)
              : null;
      if (stored != null && stored.clusterId.equals(clusterId)) {
        nodesById = mergeNodes(stored.nodes);
      }
    } catch (CorruptDataException | UncheckedIOException e) {
      LOG.warn("ignoring {}: {}", FILE_NAME, e.getMessage());
    }
  }

  List<NodeSpec> listNodes() {
    return List.copyOf(nodesById.values());
  }

  int getGeneration(String nodeId) {
    NodeSpec node = nodesById.get(nodeId);
    return node == null ? 0 : node.generation();
  }

  NodeSpec getNewest(NodeSpec node) {
    return nodesById.getOrDefault(node.id(), node);
  }

  /**
   * Stores the later generations among {@code members}, and passes each to {@code disconnect}
   * before it takes effect.
   *
   * @throws UncheckedIOException if nothing has changed, since the write failed
   */
  void addNodes(List<NodeSpec> members, Consumer<NodeSpec> disconnect) {
    Map<String, NodeSpec> merged = mergeNodes(members);
    if (!merged.equals(nodesById)) {
      stateDisk.writeAtomically(
          FILE_NAME, ENVELOPE.encode(new StoredNodes(clusterId, List.copyOf(merged.values()))));
      merged.values().forEach(disconnect);
      nodesById = merged;
    }
  }

  private Map<String, NodeSpec> mergeNodes(List<NodeSpec> nodes) {
    Map<String, NodeSpec> merged = new TreeMap<>(nodesById);
    nodes.stream()
        .filter(node -> node.generation() > 0)
        .forEach(node -> merged.merge(node.id(), node, NodeSpec::selectNewer));
    return merged;
  }
}
