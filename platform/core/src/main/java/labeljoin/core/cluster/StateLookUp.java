package labeljoin.core.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;

/** Looks up a name that an operator's command may have added without this node's knowledge. */
public final class StateLookUp {
  private StateLookUp() {}

  /**
   * Completes, on any thread, with the result of {@code lookUp}, which reads {@code state} and
   * throws for an unknown name. That refusal is passed on only if this node is current, and becomes
   * {@code UNAVAILABLE} otherwise.
   */
  public static <T> CompletableFuture<T> runConfirmed(ClusterState state, Supplier<T> lookUp) {
    boolean isCurrent = state.isCurrent();
    try {
      return CompletableFuture.completedFuture(lookUp.get());
    } catch (ServiceException refusal) {
      if (isCurrent) {
        throw refusal;
      }
    }
    return state.confirmCurrent().handle((_, failure) -> runAgain(lookUp, failure == null));
  }

  private static <T> T runAgain(Supplier<T> lookUp, boolean isCurrent) {
    try {
      return lookUp.get();
    } catch (ServiceException refusal) {
      throw isCurrent
          ? refusal
          : ServiceException.unavailable(
              refusal.getMessage()
                  + ", but no controller confirms this scorer's configuration; retry on any scorer");
    }
  }
}
