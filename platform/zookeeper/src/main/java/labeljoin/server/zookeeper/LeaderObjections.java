package labeljoin.server.zookeeper;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.control.agent.Broadcast;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Tells the coordinators which leader this server could not follow. ZooKeeper's election compares
 * only histories and ids, so it would choose that leader again. Thread-safe.
 */
final class LeaderObjections {
  /** How long an objection stands, unless it is repeated or withdrawn. */
  static final long LIFETIME_MILLIS = 5000;

  private static final long CALL_TIMEOUT_MILLIS = 500;

  enum Reason {
    UNREACHABLE,
    DIGEST_MISMATCH
  }

  record Objection(String leaderId, Reason reason) {}

  private record Reply(@Nullable Objection objection) {}

  private static final Endpoint<Empty, Reply> READ =
      new Endpoint<>(
          "zookeeper.objection", 1, Empty.class, Reply.class, Endpoint.TrafficClass.CONTROL);

  private static final Endpoint<Reply, Empty> SEND =
      new Endpoint<>(
          "zookeeper.send-objection", 1, Reply.class, Empty.class, Endpoint.TrafficClass.CONTROL);

  private final NodeContext context;
  private final EventLoop loop;
  private final List<String> coordinatorIds;
  private @Nullable Objection objection;
  private long expiryMillis;

  /** By sender: until when it objects that this node's server cannot be followed. */
  private final Map<String, Long> receivedExpiryMillis = new HashMap<>();

  LeaderObjections(NodeContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
    coordinatorIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream().map(NodeSpec::id).toList();
  }

  void startServing() {
    context
        .getNetwork()
        .serve(READ, loop, (_, _) -> CompletableFuture.completedFuture(createReply()));
    context.getNetwork().serve(SEND, loop, this::receiveObjection);
  }

  private synchronized CompletableFuture<Empty> receiveObjection(String senderId, Reply sent) {
    if (new Objection(context.getSelf().id(), Reason.UNREACHABLE).equals(sent.objection())) {
      receivedExpiryMillis.put(senderId, context.getClock().getMonotonicMillis() + LIFETIME_MILLIS);
    } else {
      receivedExpiryMillis.remove(senderId);
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  /**
   * Returns whether a majority has said that it cannot follow this server. That needs no call of
   * this node, and no knowledge of its election.
   */
  synchronized boolean isUnreachableForMajority() {
    long nowMillis = context.getClock().getMonotonicMillis();
    return 2 * receivedExpiryMillis.values().stream().filter(millis -> nowMillis < millis).count()
        > coordinatorIds.size();
  }

  /**
   * Replaces this server's objection, and tells the leaders that it concerns; null withdraws it.
   */
  synchronized void setObjection(@Nullable Objection newObjection) {
    Stream.of(objection, newObjection)
        .filter(Objects::nonNull)
        .map(Objection::leaderId)
        .distinct()
        .forEach(
            leaderId ->
                context
                    .getNetwork()
                    .call(leaderId, SEND, new Reply(newObjection), CALL_TIMEOUT_MILLIS, loop));
    objection = newObjection;
    expiryMillis = context.getClock().getMonotonicMillis() + LIFETIME_MILLIS;
  }

  /** Returns the objection that a majority of the coordinators share, as a list of at most one. */
  CompletableFuture<List<Objection>> fetchMajorityObjections() {
    return Broadcast.callNodes(context, coordinatorIds, READ, CALL_TIMEOUT_MILLIS, loop)
        .thenApply(
            replies ->
                replies.values().stream()
                    .distinct()
                    .filter(
                        reply ->
                            2 * Collections.frequency(replies.values(), reply)
                                > coordinatorIds.size())
                    .map(Reply::objection)
                    .filter(Objects::nonNull)
                    .toList());
  }

  private synchronized Reply createReply() {
    return new Reply(context.getClock().getMonotonicMillis() < expiryMillis ? objection : null);
  }
}
