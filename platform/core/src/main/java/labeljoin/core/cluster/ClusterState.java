package labeljoin.core.cluster;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the cluster. Thread-safe. A state entry never goes back to an earlier value
 * while the node runs.
 */
public interface ClusterState {
  /**
   * Returns the newest known value, or null if none has arrived. Cheap enough for the scoring path.
   */
  <T> @Nullable T get(StateKey<T> stateKey);

  /**
   * Calls {@code listener} on {@code loop} with the current value, if any, and with later ones.
   * Values may be skipped.
   */
  <T> void subscribe(StateKey<T> stateKey, EventLoop loop, Consumer<T> listener);

  /**
   * Calls an endpoint of a {@link ControllerModule} on the current controller, as {@link
   * Network#call} does.
   */
  <Q, R> CompletableFuture<R> callController(
      Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop);

  /**
   * Returns whether this node certainly has every change whose operator command has returned. Only
   * then may an entry prove a request invalid. Call it before reading the entry.
   */
  boolean isCurrent();

  /**
   * Completes once this node has the changes whose command returned before this call. Only a
   * controller can confirm that: it waits through a failover, and then fails with {@code
   * UNAVAILABLE}.
   */
  CompletableFuture<?> confirmCurrent();

  /**
   * Returns whether this node {@link #isCurrent is current}, or has the entries of peers that all
   * lack a controller. Those peers may have missed a command too.
   */
  boolean isSyncedWithPeers();

  /**
   * Completes once this node is current, or has fetched the entries of its peers. That needs no
   * controller, but a node of another zone; otherwise it fails with {@code UNAVAILABLE}.
   */
  CompletableFuture<?> syncWithPeers();

  /** Returns whether this node has searched for a controller for longer than a failover takes. */
  boolean isControllerDown();

  /** Sets what this node's heartbeats report for {@code component}. */
  void reportHealth(String component, Health health);

  default Membership getMembership() {
    return Objects.requireNonNull(get(StateKeys.MEMBERSHIP));
  }

  default Schema getSchema() {
    return Objects.requireNonNull(get(StateKeys.SCHEMA));
  }

  /**
   * Returns a lower bound of the cluster's protocol version, whose formats every node can read. A
   * peer may already know a later one, so accept every supported format regardless of the result.
   */
  default int getProtocolVersion() {
    return Objects.requireNonNullElse(
        get(StateKeys.PROTOCOL_VERSION), ProtocolVersions.SUPPORTED.min());
  }

  /** Returns the cut that every partition has applied, or 0 if this node knows none. */
  default long getJoinedCut() {
    JoinProgress progress = get(StateKeys.JOIN_PROGRESS);
    return progress == null ? 0 : progress.joinedCut();
  }

  /** Returns the newest version of the configuration that this node knows. */
  default PipelineConfig getConfig(NodeContext context) {
    return context.getCluster().config().applyChanges(getSchema().configChanges());
  }

  /**
   * Returns whether this process has started on a copy of its data directory, and has discarded the
   * state entries that newer peers gave that copy.
   */
  default boolean hasDiscardedPeerState() {
    return false;
  }
}
