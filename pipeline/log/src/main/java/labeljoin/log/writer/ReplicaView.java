package labeljoin.log.writer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.StreamKind;

/** What a writer uses of the replica on its own node. Use it on the log's loop. */
public interface ReplicaView {
  /** What the replica tells the writer. */
  interface Listener {
    /** The groups or the health of a peer may have changed. */
    void onViewChange();

    /** A replica restarted or lost data, so its earlier acknowledgements no longer count. */
    void onNewIncarnation(String nodeId);
  }

  ReplicaGroups getGroups();

  /**
   * Returns whether a replica, this node's included, answers and has a working disk with space for
   * {@code use}. It is a hint.
   */
  boolean isAccepting(String nodeId, DiskBudget.Use use);

  /** Sets the groups that the writer may use, so that {@link #isAccepting} covers their members. */
  void setCandidateGroups(List<ReplicaGroups.Group> groups);

  /** Returns a future that completes on the log's loop once the chunks are fsynced on this node. */
  CompletableFuture<LogProtocol.AppendReply> appendLocally(
      LogProtocol.AppendRequest request, StreamKind kind);
}
