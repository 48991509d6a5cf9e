package labeljoin.control.cut;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.control.cut.AliasClaims.Outcome;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.Role;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;

/**
 * Logs a scorer's aliases in a later cut than any acknowledged one that they conflict with, by the
 * controller's {@link AliasClaims}. Without a controller it logs them at once, and without a flush
 * after its timeout, so that aliases need only the log. Thread-safe.
 */
public final class AliasSequencer {
  /** It exceeds the longest interval between two cuts. */
  private static final long CALL_TIMEOUT_MILLIS = 1500;

  private static final int MAX_HASHES_PER_CALL = 1 << 17;

  private record Claim(long[] hashes, CompletableFuture<Outcome> outcome) {}

  private final ClusterState state;
  private final EventLoop loop;
  private final Clock clock;
  private final IdHasher hasher;

  /** Each belongs to a request that the server has admitted, which bounds them. */
  private final ArrayDeque<Claim> unsentClaims = new ArrayDeque<>();

  private boolean isSending;

  public AliasSequencer(NodeContext context, ClusterState state, EventLoop loop) {
    this.state = state;
    this.loop = loop;
    clock = context.getClock();
    hasher = new IdHasher(context.getCluster().idHashKey());
  }

  /** Runs {@code append}, which logs {@code aliases}. */
  public CompletableFuture<?> appendInOrder(
      List<Alias> aliases, Supplier<CompletableFuture<?>> append) {
    if (aliases.isEmpty() || state.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return append.get();
    }
    long[] hashes = new long[2 * aliases.size()];
    for (int index = 0; index < aliases.size(); index++) {
      hashes[2 * index] = hasher.hashAlias(aliases.get(index).name());
      hashes[2 * index + 1] = hasher.hash(aliases.get(index).requestId());
    }
    long startMillis = clock.getMonotonicMillis();
    return claimAliases(hashes)
        .thenCompose(this::flushUnlessFree)
        .thenCompose(_ -> append.get())
        .thenCompose(
            _ ->
                clock.getMonotonicMillis() - startMillis < AliasClaims.CLAIM_MILLIS
                    ? CompletableFuture.completedFuture(Outcome.FREE)
                    : claimAliases(hashes));
  }

  private CompletableFuture<Boolean> flushUnlessFree(Outcome outcome) {
    return switch (outcome) {
      case FREE -> CompletableFuture.completedFuture(true);
      case UNKNOWN -> flushCut(CALL_TIMEOUT_MILLIS);
      case CONFLICT -> flushCut(CutLoop.FLUSH_TIMEOUT_MILLIS);
    };
  }

  /** Completes with whether the flush succeeded. It does not wait for the join. */
  private CompletableFuture<Boolean> flushCut(long timeoutMillis) {
    return state
        .callController(CutService.FLUSH, Endpoint.Empty.INSTANCE, timeoutMillis, loop)
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<Outcome> claimAliases(long[] hashes) {
    if (!state.isCurrent()) {
      return CompletableFuture.completedFuture(Outcome.FREE);
    }
    Claim claim = new Claim(hashes, new CompletableFuture<>());
    loop.execute(
        () -> {
          unsentClaims.add(claim);
          if (!isSending) {
            sendClaims();
          }
        });
    return claim.outcome;
  }

  private void sendClaims() {
    isSending = !unsentClaims.isEmpty();
    if (!isSending) {
      return;
    }
    List<Claim> claims = new ArrayList<>();
    for (int hashCount = 0; hashCount < MAX_HASHES_PER_CALL && !unsentClaims.isEmpty(); ) {
      claims.add(unsentClaims.remove());
      hashCount += claims.getLast().hashes.length;
    }
    var request = new AliasClaims.Request(claims.stream().map(Claim::hashes).toList());
    loop.onComplete(
        state.callController(AliasClaims.CLAIM, request, CALL_TIMEOUT_MILLIS, loop),
        reply -> {
          for (int index = 0; index < claims.size(); index++) {
            claims.get(index).outcome.complete(reply.outcomes().get(index));
          }
          // All scorers together then make at most 1,000 calls a second.
          loop.scheduleMillis(
              state.getMembership().getMembers(Role.SCORER).size(), this::sendClaims);
        },
        _ -> {
          claims.addAll(unsentClaims);
          unsentClaims.clear();
          isSending = false;
          claims.forEach(claim -> claim.outcome.complete(Outcome.FREE));
        });
  }
}
