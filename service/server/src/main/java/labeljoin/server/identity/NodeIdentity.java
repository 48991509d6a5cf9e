package labeljoin.server.identity;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.RestorePoint;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's {@code identity.json}: who it is, and what {@code init} fixed for its
 * cluster.
 *
 * @param idHashKey written as a string, since many JSON tools round a 64-bit number
 * @param configYaml the user's configuration, as written
 * @param scopesByTokenHash the cluster's first tokens; null if it has neither TLS nor tokens
 * @param restorePoint null unless {@code labeljoin restore} created the cluster
 */
public record NodeIdentity(
    int formatVersion,
    String clusterId,
    @JsonFormat(shape = JsonFormat.Shape.STRING) long idHashKey,
    long clockAnchorWallMillis,
    String configYaml,
    List<NodeSpec> initialNodes,
    NodeSpec self,
    @Nullable Map<String, List<String>> scopesByTokenHash,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RestorePoint restorePoint) {
  public static final int FORMAT_VERSION = 1;

  /** Returns the identity of a member that gets its tokens from the running cluster. */
  public static NodeIdentity create(ClusterSpec cluster, NodeSpec self, boolean usesTls) {
    return new NodeIdentity(
        FORMAT_VERSION,
        cluster.clusterId(),
        cluster.idHashKey(),
        cluster.clockAnchorWallMillis(),
        cluster.configYaml(),
        cluster.initialNodes(),
        self,
        usesTls ? Map.of() : null,
        cluster.restorePoint());
  }

  public ClusterSpec toClusterSpec() {
    return new ClusterSpec(
        clusterId,
        idHashKey,
        clockAnchorWallMillis,
        ConfigParser.parse(configYaml),
        initialNodes,
        Objects.requireNonNullElse(scopesByTokenHash, Map.of()),
        configYaml,
        restorePoint);
  }

  public NodeIdentity withSelf(NodeSpec node) {
    return new NodeIdentity(
        formatVersion,
        clusterId,
        idHashKey,
        clockAnchorWallMillis,
        configYaml,
        initialNodes,
        node,
        scopesByTokenHash,
        restorePoint);
  }

  /** Returns this identity with the later generations among {@code nodes} as initial nodes. */
  public NodeIdentity withAddresses(List<NodeSpec> nodes) {
    List<NodeSpec> newest =
        initialNodes.stream()
            .map(
                initial ->
                    nodes.stream()
                        .filter(node -> node.id().equals(initial.id()))
                        .reduce(initial, NodeSpec::selectNewer))
            .toList();
    return new NodeIdentity(
        formatVersion,
        clusterId,
        idHashKey,
        clockAnchorWallMillis,
        configYaml,
        newest,
        self,
        scopesByTokenHash,
        restorePoint);
  }

  /** Returns the identity of a node that joins later, and gets its tokens from the cluster. */
  public NodeIdentity withoutTokens() {
    return withTokens(usesTls() ? Map.of() : null);
  }

  public NodeIdentity withTokens(@Nullable Map<String, List<String>> newScopesByTokenHash) {
    return new NodeIdentity(
        formatVersion,
        clusterId,
        idHashKey,
        clockAnchorWallMillis,
        configYaml,
        initialNodes,
        self,
        newScopesByTokenHash,
        restorePoint);
  }

  public boolean usesTls() {
    return scopesByTokenHash != null;
  }
}
