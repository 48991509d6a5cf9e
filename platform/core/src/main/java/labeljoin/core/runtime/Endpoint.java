package labeljoin.core.runtime;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Codec;

/**
 * One kind of request between nodes. Requests and replies are immutable records, encoded by {@link
 * Codec}; a call to the node itself passes them by reference.
 *
 * @param name unique in the cluster, such as {@code log.append}
 * @param formatVersion sent with each request; a receiver refuses another version
 */
public record Endpoint<Q, R>(
    String name,
    int formatVersion,
    Class<Q> requestType,
    Class<R> replyType,
    TrafficClass trafficClass) {

  /**
   * Each traffic class has its own connection and its own bounded buffer, so one cannot delay
   * another.
   */
  public enum TrafficClass {
    SCORING,
    CONTROL,
    BULK
  }

  /** A request or reply without content. */
  public record Empty() {
    public static final Empty INSTANCE = new Empty();
  }

  /**
   * Serves an endpoint. A {@link ServiceException}, thrown or in the future, reaches the caller;
   * any other stops the node.
   */
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(String senderNodeId, Q request);
  }
}
