package labeljoin.testkit;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * One process's view of the state entries, which a test sets. A call to the controller is an error
 * unless a subclass overrides {@link #callController}. Thread-safe.
 */
public class FakeClusterState implements ClusterState {
  private final Map<String, Object> values = new ConcurrentHashMap<>();
  private final Map<String, List<Runnable>> listeners = new ConcurrentHashMap<>();
  private volatile boolean current = true;
  private volatile Health health = new Health(1, List.of(), List.of());

  /** Returns a view whose membership has all of {@code nodes} up. */
  public static FakeClusterState withMembers(List<NodeSpec> nodes) {
    FakeClusterState state = new FakeClusterState();
    state.setValue(
        StateKeys.MEMBERSHIP,
        new Membership(
            nodes.stream().map(node -> new Membership.Member(node, true, false, 1)).toList()));
    return state;
  }

  /** Returns a view whose calls to the controller fail with {@code UNAVAILABLE}. */
  public static FakeClusterState withUnavailableController() {
    return new FakeClusterState() {
      @Override
      public <Q, R> CompletableFuture<R> callController(
          Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
        return CompletableFuture.failedFuture(
            ServiceException.unavailable("no controller answers"));
      }
    };
  }

  public final <T> void setValue(StateKey<T> stateKey, T value) {
    if (!value.equals(values.put(stateKey.name(), value))) {
      listeners.getOrDefault(stateKey.name(), List.of()).forEach(Runnable::run);
    }
  }

  /** Returns the last report of any component; before the first, one that is not healthy. */
  public final Health getHealth() {
    return health;
  }

  @Override
  public final <T> @Nullable T get(StateKey<T> stateKey) {
    return stateKey.type().cast(values.get(stateKey.name()));
  }

  @Override
  public final <T> void subscribe(StateKey<T> stateKey, EventLoop loop, Consumer<T> listener) {
    Runnable notifyListener =
        () -> loop.execute(() -> Optional.ofNullable(get(stateKey)).ifPresent(listener));
    listeners
        .computeIfAbsent(stateKey.name(), _ -> new CopyOnWriteArrayList<>())
        .add(notifyListener);
    if (get(stateKey) != null) {
      notifyListener.run();
    }
  }

  @Override
  public <Q, R> CompletableFuture<R> callController(
      Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
    throw new AssertionError("unexpected call of " + endpoint.name() + " on the controller");
  }

  /** While {@code newCurrent} is false, the view is stale and reaches no peer. */
  public final void setCurrent(boolean newCurrent) {
    current = newCurrent;
  }

  @Override
  public final boolean isCurrent() {
    return current;
  }

  @Override
  public final CompletableFuture<?> confirmCurrent() {
    return current
        ? CompletableFuture.completedFuture(true)
        : CompletableFuture.failedFuture(ServiceException.unavailable("no peer answers"));
  }

  @Override
  public final boolean isSyncedWithPeers() {
    return current;
  }

  @Override
  public final CompletableFuture<?> syncWithPeers() {
    return confirmCurrent();
  }

  @Override
  public final boolean isControllerDown() {
    return false;
  }

  @Override
  public final void reportHealth(String component, Health newHealth) {
    health = newHealth;
  }
}
