package labeljoin.core.config;

import java.util.List;
import java.util.Map;
import labeljoin.core.record.IdHasher;
import org.jspecify.annotations.Nullable;

/**
 * What {@code init} fixes for the life of a cluster. Every node has a copy outside its data
 * directory.
 *
 * @param idHashKey the secret key of {@link IdHasher}
 * @param clockAnchorWallMillis the wall time at which the cluster clock reads its origin
 * @param config version 0; {@code ClusterState.getConfig} has the present sources, windows and
 *     retention
 * @param initialNodes the first members, which include every coordinator
 * @param initialScopesByTokenHash the tokens that the first controller commits; ignored from then
 *     on
 * @param configYaml the text of {@code config}, for backups
 * @param restorePoint null unless {@code labeljoin restore} created the cluster
 */
public record ClusterSpec(
    String clusterId,
    long idHashKey,
    long clockAnchorWallMillis,
    PipelineConfig config,
    List<NodeSpec> initialNodes,
    Map<String, List<String>> initialScopesByTokenHash,
    String configYaml,
    @Nullable RestorePoint restorePoint) {
  /** Creates the specification of a cluster without tokens. */
  public ClusterSpec(
      String clusterId,
      long idHashKey,
      long clockAnchorWallMillis,
      PipelineConfig config,
      List<NodeSpec> initialNodes) {
    this(clusterId, idHashKey, clockAnchorWallMillis, config, initialNodes, Map.of(), "", null);
  }

  public List<NodeSpec> getInitialNodes(Role role) {
    return initialNodes.stream().filter(node -> node.hasRole(role)).toList();
  }
}
