package labeljoin.core.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Reads what another node knows of the replica groups and the members, without a controller. */
public interface PeerViewReader {
  /**
   * A node's state entries.
   *
   * @param groups null if the node has received none
   * @param members empty if the node has received no membership
   * @param groupsConfirmed whether {@code groups} are as new as all that the node has ever stored
   */
  record View(@Nullable ReplicaGroups groups, List<NodeSpec> members, boolean groupsConfirmed) {}

  CompletableFuture<View> readView(String nodeId, EventLoop replyLoop);
}
