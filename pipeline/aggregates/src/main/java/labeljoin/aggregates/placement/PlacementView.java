package labeljoin.aggregates.placement;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;

/**
 * The newest placement that a scorer has heard of, from the controller or from another scorer.
 * Thread-safe.
 */
public final class PlacementView {
  private static final long REFRESH_TIMEOUT_MILLIS = 5000;

  private final ClusterState state;
  private volatile Placement newest;

  public PlacementView(ClusterSpec cluster, ClusterState state) {
    this.state = state;
    newest = Placement.createInitial(cluster);
  }

  /** Returns the same instance until the epoch rises. */
  public Placement getPlacement() {
    Placement published = state.get(Placement.STATE_KEY);
    Placement known = newest;
    return published == null || published.epoch() <= known.epoch()
        ? known
        : adoptPlacement(published);
  }

  /** Returns the newer one of {@code placement} and the known one. */
  public synchronized Placement adoptPlacement(Placement placement) {
    if (placement.epoch() > newest.epoch()) {
      newest = placement;
    }
    return newest;
  }

  /** Completes once this view has every placement that was committed before the call. */
  public CompletableFuture<Placement> refreshPlacement(EventLoop loop) {
    return state
        .callController(
            PlacementProtocol.READ_PLACEMENT, Empty.INSTANCE, REFRESH_TIMEOUT_MILLIS, loop)
        .thenApply(this::adoptPlacement);
  }
}
