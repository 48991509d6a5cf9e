package labeljoin.core.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A part of the controller. An instance lives for one {@link ControllerTerm}, on that term's loop.
 */
public interface ControllerModule {
  /**
   * Loads the module's state, publishes its state entries and serves its endpoints. A failure ends
   * the term.
   */
  CompletableFuture<?> start(ControllerTerm term);

  /**
   * Discards the data that has no reachable copy, on an operator's command. Returns a description
   * of each loss.
   */
  default CompletableFuture<List<String>> declareDataLost() {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Follows {@link #declareDataLost} of every module, unless none of them has discarded data. */
  default CompletableFuture<?> acceptDataLoss() {
    return CompletableFuture.completedFuture(true);
  }
}
