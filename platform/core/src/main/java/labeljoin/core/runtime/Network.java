package labeljoin.core.runtime;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;

/**
 * Requests between nodes. Thread-safe. A request may be lost, delayed, reordered or delivered
 * twice, even after its call has timed out; without faults one traffic class keeps the order of the
 * calls.
 */
public interface Network {
  /** Serves {@code endpoint} on {@code loop}. Until then its callers get {@code UNAVAILABLE}. */
  <Q, R> void serve(Endpoint<Q, R> endpoint, EventLoop loop, Endpoint.Handler<Q, R> handler);

  /**
   * Sends {@code request}. The future completes on {@code replyLoop}, and fails only with a {@link
   * ServiceException}: the handler's, or {@code UNAVAILABLE} on a timeout, a lost connection or a
   * full buffer.
   */
  <Q, R> CompletableFuture<R> call(
      String nodeId, Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop);

  /** Sets the address of an added or replaced node, unless a later generation of it is known. */
  void addNode(NodeSpec node);

  /**
   * Returns the latest known generation of {@code nodeId}. No later call reaches an earlier one,
   * and no request of a later one has been served.
   */
  int getGeneration(String nodeId);
}
