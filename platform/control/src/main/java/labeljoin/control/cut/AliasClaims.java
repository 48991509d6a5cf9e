package labeljoin.control.cut;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;

/**
 * The controller's table of the aliases that may be acknowledged, and in no cut yet. A cut orders
 * its entries by stream, so an alias with another request id must be logged after a flush. Used on
 * the term's loop.
 *
 * <p>It has two generations. The older one is dropped by a flush that starts at least {@link
 * #CLAIM_MILLIS} after its last claim. While flushes fail, as they do without one replica group,
 * only a conflict waits, and briefly: the cuts still take the other groups' entries.
 */
final class AliasClaims {
  /** What must precede the logging of a batch. The name is sent. */
  enum Outcome {
    FREE,
    /**
     * The table lacks some claims, since it is new or full. Or a conflict's flush is likely to
     * fail.
     */
    UNKNOWN,
    CONFLICT
  }

  /** Each batch has pairs of an alias's hash and its request id's hash. */
  record Request(List<long[]> batches) {}

  record Reply(List<Outcome> outcomes) {}

  /** Sent only from {@code ProtocolVersions.RELEASE_0_4_1} on. */
  static final Endpoint<Request, Reply> CLAIM =
      new Endpoint<>(
          "cut.claim-aliases", 1, Request.class, Reply.class, Endpoint.TrafficClass.BULK);

  /** A claim covers an alias that is durable within this time after the claim was sent. */
  static final long CLAIM_MILLIS = 2000;

  /** A generation then takes 4 MiB. */
  static final int MAX_CLAIM_COUNT = 190_000;

  /** Replaces the id hash of an alias that was claimed for several ids. */
  private static final long SEVERAL_IDS = 0;

  private static final class Generation {
    final Long2LongMap idHashesByAliasHash = new Long2LongOpenHashMap();
    boolean isComplete = true;

    boolean hasOtherId(long aliasHash, long idHash) {
      return idHashesByAliasHash.getOrDefault(aliasHash, idHash) != idHash;
    }
  }

  private final EventLoop loop;
  private final Clock clock;
  private final Supplier<CompletableFuture<?>> flush;
  private Generation older = new Generation();
  private Generation newer = new Generation();
  private long rotationMillis;
  private boolean isFlushing;
  private boolean hasFlushFailed;

  AliasClaims(EventLoop loop, Clock clock, Supplier<CompletableFuture<?>> flush) {
    this.loop = loop;
    this.clock = clock;
    this.flush = flush;
    // It stands for the claims of earlier terms.
    older.isComplete = false;
    rotationMillis = clock.getMonotonicMillis();
  }

  Reply claimBatches(Request request) {
    if (!isFlushing && clock.getMonotonicMillis() - rotationMillis >= CLAIM_MILLIS) {
      isFlushing = true;
      loop.onComplete(
          ServiceException.captureFailure(() -> flush.get().thenApply(_ -> true)),
          _ -> rotateGenerations(),
          _ -> {
            isFlushing = false;
            hasFlushFailed = true;
          });
    }
    return new Reply(request.batches.stream().map(this::claimBatch).toList());
  }

  private Outcome claimBatch(long[] hashes) {
    Outcome outcome = older.isComplete && newer.isComplete ? Outcome.FREE : Outcome.UNKNOWN;
    for (int index = 0; index < hashes.length; index += 2) {
      long aliasHash = hashes[index];
      long idHash = hashes[index + 1];
      boolean conflicts =
          older.hasOtherId(aliasHash, idHash) || newer.hasOtherId(aliasHash, idHash);
      outcome = conflicts ? Outcome.CONFLICT : outcome;
      if (newer.idHashesByAliasHash.size() < MAX_CLAIM_COUNT) {
        newer.idHashesByAliasHash.put(
            aliasHash, newer.hasOtherId(aliasHash, idHash) ? SEVERAL_IDS : idHash);
      } else {
        newer.isComplete = false;
      }
    }
    if (hasFlushFailed) {
      return outcome == Outcome.CONFLICT ? Outcome.UNKNOWN : Outcome.FREE;
    }
    return outcome;
  }

  private void rotateGenerations() {
    older = newer;
    newer = new Generation();
    rotationMillis = clock.getMonotonicMillis();
    isFlushing = false;
    hasFlushFailed = false;
  }
}
