package labeljoin.control.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.Broadcast;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.Envelope;

/** Commits and publishes {@link StateKeys#PROTOCOL_VERSION}, which never decreases. */
public final class ProtocolRegistry {
  private static final String KEY = "control.protocol-version";
  private static final Envelope ENVELOPE = new Envelope("LJPV", 1);
  private static final long CALL_TIMEOUT_MILLIS = 3000;

  private final ControllerTerm term;

  /** The version after every started change, committed or not. */
  private int version;

  public ProtocolRegistry(ControllerTerm term) {
    this.term = term;
  }

  /**
   * Fails if this node does not support the stored version, so call it before any other value is
   * decoded. A new cluster starts with the highest one, as does one that was stopped for the
   * upgrade to release 0.4.
   */
  public CompletableFuture<?> loadVersion() {
    return term.read(KEY)
        .thenCompose(
            values -> {
              byte[] stored = values.get(KEY);
              if (stored == null) {
                return commitVersion(ProtocolVersions.SUPPORTED.max());
              }
              version = ENVELOPE.decode(stored, Integer.class);
              // This also stops the node, if it does not support the version.
              term.publish(StateKeys.PROTOCOL_VERSION, version);
              if (!ProtocolVersions.SUPPORTED.containsVersion(version)) {
                throw ServiceException.unavailable(
                    ProtocolVersions.SUPPORTED.describeMismatch(version));
              }
              return CompletableFuture.completedFuture(version);
            });
  }

  /** Gives a backup's {@code metadata} the version of a new cluster, unless it has a later one. */
  public static void raiseRestoredVersion(Map<String, byte[]> metadata) {
    metadata.computeIfPresent(
        KEY,
        (_, stored) ->
            ENVELOPE.encode(
                Math.max(
                    ENVELOPE.decode(stored, Integer.class), ProtocolVersions.SUPPORTED.max())));
  }

  /** Raises the version to the highest that a member supports, and returns it. */
  CompletableFuture<Integer> finalizeUpgrade(CommandGuard guard) {
    List<String> nodeIds = listMemberIds();
    return Broadcast.callNodes(
            term.getContext(),
            nodeIds,
            AgentProtocol.READ_PROTOCOL_VERSIONS,
            CALL_TIMEOUT_MILLIS,
            term.getLoop())
        .thenCompose(
            replies -> {
              guard.checkConditions(term);
              return commitVersion(chooseVersion(version, listMemberIds(), replies));
            });
  }

  /** Throws {@code CONFLICT} if some members support a later version than others, or may. */
  static int chooseVersion(
      int current, List<String> memberIds, Map<String, ProtocolVersions> versionsByNodeId) {
    int highest =
        versionsByNodeId.values().stream()
            .mapToInt(ProtocolVersions::max)
            .reduce(current, Math::max);
    List<String> obstacles =
        memberIds.stream()
            .filter(
                nodeId ->
                    !versionsByNodeId.containsKey(nodeId)
                        || versionsByNodeId.get(nodeId).max() < highest)
            .map(
                nodeId ->
                    nodeId
                        + (versionsByNodeId.containsKey(nodeId)
                            ? " runs an earlier release"
                            : " does not answer"))
            .toList();
    if (highest > current && !obstacles.isEmpty()) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "protocol version %d needs every node on the new release, but %s; start each with it, or remove it"
              .formatted(highest, String.join(", ", obstacles)));
    }
    return highest;
  }

  private List<String> listMemberIds() {
    return Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP)).members().stream()
        .map(member -> member.spec().id())
        .toList();
  }

  private CompletableFuture<Integer> commitVersion(int newVersion) {
    version = newVersion;
    return term.write(Map.of(KEY, ENVELOPE.encode(newVersion)), Set.of())
        .thenApply(
            _ -> {
              term.publish(StateKeys.PROTOCOL_VERSION, newVersion);
              return newVersion;
            });
  }
}
