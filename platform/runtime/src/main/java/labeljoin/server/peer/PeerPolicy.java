package labeljoin.server.peer;

import labeljoin.core.ServiceException;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.ProtocolVersions;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes of the cluster this one serves, and learns whether they serve it. Must not
 * block.
 */
public interface PeerPolicy {
  /** Serves every node. */
  PeerPolicy OPEN = _ -> {};

  static String describeReplacement(String nodeId) {
    return "node " + nodeId + " was replaced; this identity is no longer valid";
  }

  /**
   * Throws a {@link ServiceException}, which the sender gets, to end its connection. Called for
   * each request.
   */
  void checkSender(String nodeId);

  /** Returns the versions that this node offers. It serves the peers that offer one of them. */
  default ProtocolVersions getProtocolVersions() {
    return ProtocolVersions.SUPPORTED;
  }

  /** Returns the one generation of {@code nodeId} that this node serves and calls. */
  default int getGeneration(String nodeId) {
    return 0;
  }

  /** Returns what this node's peers pass to {@link #checkHistory}. */
  default MetadataHistory getHistory() {
    return MetadataHistory.NONE;
  }

  /**
   * Like {@link #checkSender}, and called before it, and also for each reply.
   *
   * @param history the sender's; that of a reply may end anywhere in the sender's last term
   */
  default void checkHistory(String nodeId, MetadataHistory history) {}

  /**
   * Reports that a node has accepted a connection, or has refused one: with {@code CONFLICT} for
   * other constants, and with {@code FORBIDDEN} since this node was removed or replaced.
   */
  default void onAnswer(String nodeId, @Nullable ServiceException refusal) {}

  /** Reports that a node has refused a connection for its protocol version. */
  default void onOtherRelease(String nodeId) {}
}
