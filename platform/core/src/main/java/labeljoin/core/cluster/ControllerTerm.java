package labeljoin.core.cluster;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.MetadataStore;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's time as controller. Use it on {@link #getLoop} alone, where its futures
 * complete too.
 *
 * <p>Writes are fenced by the epoch and applied in call order. Any failed write ends the term, so a
 * module needs no retry logic: the next term starts a new instance from what was committed. A
 * module publishes or replies only what it has committed.
 */
public interface ControllerTerm {
  NodeContext getContext();

  /** Returns a loop that drops its tasks and timers once the term has ended. */
  EventLoop getLoop();

  /** Returns a number that is higher in each later term. */
  long getEpoch();

  /**
   * Returns the values whose key starts with {@code prefix}. Each module has its own prefix, such
   * as {@code join.}.
   */
  CompletableFuture<NavigableMap<String, byte[]>> read(String prefix);

  /**
   * Commits atomically. Concurrent writes are batched. The values may have any size, and one write
   * may name up to 4,000 keys. A key has the form of {@link MetadataStore#commit}, without {@code
   * .part-}.
   */
  CompletableFuture<?> write(Map<String, byte[]> puts, Set<String> deletes);

  /** Completes if no later term began before this call. */
  CompletableFuture<?> confirmLeadership();

  /** Serves {@code endpoint} during this term; see {@link ClusterState#callController}. */
  <Q, R> void serve(Endpoint<Q, R> endpoint, Endpoint.Handler<Q, R> handler);

  /** Pushes a new value to every node within milliseconds. A value equal to the last is ignored. */
  <T> void publish(StateKey<T> stateKey, T value);

  /**
   * Returns what a module published in this term. Membership, schema and the newest cut precede
   * every module's start.
   */
  <T> @Nullable T get(StateKey<T> stateKey);

  /**
   * Returns whether {@code nodeId} has reported that this term's newest value of the durable {@code
   * stateKey} is on its disk.
   */
  default boolean hasStored(String nodeId, StateKey<?> stateKey) {
    return false;
  }

  /** Calls {@code listener} with the current value, if any, and with each later one. */
  <T> void subscribe(StateKey<T> stateKey, Consumer<T> listener);

  /**
   * Returns event time as the zones agree on it, or a lower bound unless {@link #isTimeKnown}. It
   * never moves back.
   */
  long getEventTime();

  /**
   * Returns whether two zones have agreed on the time since the nodes started, and {@link
   * #getEventTime} follows them. It stands still while they are behind an earlier reading, and lags
   * after a step that nothing has verified.
   */
  boolean isTimeKnown();

  /** Returns {@link #isTimeKnown}, or true if every node's clock lags after an unverified step. */
  default boolean isTimeKnownOrHeld() {
    return isTimeKnown();
  }

  void reportHealth(String component, Health health);

  /** Returns the committed protocol version. {@code upgrade finalize} raises it within a term. */
  default int getProtocolVersion() {
    return Objects.requireNonNullElse(
        get(StateKeys.PROTOCOL_VERSION), ProtocolVersions.SUPPORTED.min());
  }

  /** Returns the newest version of the configuration that this term has committed. */
  default PipelineConfig getConfig() {
    Schema schema = Objects.requireNonNull(get(StateKeys.SCHEMA));
    return getContext().getCluster().config().applyChanges(schema.configChanges());
  }
}
