package labeljoin.join.shuffle;

import java.util.List;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.store.HashRange;

/** How an owner pulls the label events that other partitions have resolved from aliases. */
public final class OutboxProtocol {
  public static final Endpoint<Request, Reply> READ =
      new Endpoint<>("join.outbox", 1, Request.class, Reply.class, Endpoint.TrafficClass.BULK);

  /**
   * Asks {@code ownerId} for the events of {@code ranges} in a page of its outbox of {@code cut}.
   */
  public record Request(
      String ownerId,
      long cut,
      long position,
      long endPosition,
      List<HashRange> ranges,
      long timeoutMillis) {}

  /**
   * The entries for each range of the request; the list is empty if the owner cannot answer yet.
   */
  public record Reply(List<byte[]> entriesByRange, long nextPosition) {
    public static final Reply NOT_READY = new Reply(List.of(), 0);
  }

  private OutboxProtocol() {}
}
