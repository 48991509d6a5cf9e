package labeljoin.control.membership;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.term.Term;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import org.jspecify.annotations.Nullable;

/**
 * The added and replaced scorers that the earlier scorers of two zones have not stored yet. A
 * scorer counts the zones of its own membership, so a quorum with such a machine might not
 * intersect its quorum. From protocol version 6.
 */
final class NewScorers {
  private static final String KEY_PREFIX = "control.new-scorer.";

  private final Term term;

  /** By id, a published version of the state that has the scorer, once there is one. */
  private final Map<String, @Nullable Version> versionsById = new TreeMap<>();

  NewScorers(Term term) {
    this.term = term;
  }

  CompletableFuture<?> loadIds() {
    return term.read(KEY_PREFIX)
        .thenAccept(
            values ->
                values
                    .values()
                    .forEach(id -> versionsById.put(new String(id, StandardCharsets.UTF_8), null)));
  }

  List<String> getIds() {
    return List.copyOf(versionsById.keySet());
  }

  /** Call it just before the commit of the member, since writes are ordered. */
  void addNode(NodeSpec node) {
    if (node.hasRole(Role.SCORER) && term.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
      versionsById.put(node.id(), null);
      var _ =
          term.write(
              Map.of(formatKey(node.id()), node.id().getBytes(StandardCharsets.UTF_8)), Set.of());
    }
  }

  /** Call it while every change of {@code nodes} is committed and published. */
  void removeKnownScorers(Collection<NodeState> nodes) {
    for (String nodeId : getIds()) {
      Version version = versionsById.computeIfAbsent(nodeId, _ -> term.getPublisher().getVersion());
      List<NodeState> earlier =
          nodes.stream()
              .filter(node -> node.spec.hasRole(Role.SCORER))
              .filter(node -> !versionsById.containsKey(node.spec.id()))
              .toList();
      // The operator has given up the others if fewer than two zones remain.
      if (countZones(earlier.stream().filter(node -> node.hasApplied(version)))
          >= Math.min(2, countZones(earlier.stream()))) {
        versionsById.remove(nodeId);
        var _ = term.write(Map.of(), Set.of(formatKey(nodeId)));
      }
    }
  }

  private static long countZones(Stream<NodeState> nodes) {
    return nodes.map(node -> node.spec.zone()).distinct().count();
  }

  private static String formatKey(String nodeId) {
    return KEY_PREFIX + nodeId;
  }
}
