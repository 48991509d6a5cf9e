package labeljoin.node.erasure;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import labeljoin.core.config.Times;
import labeljoin.core.join.JoinReader.IdUses;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.join.Pages;
import labeljoin.core.runtime.EventLoop;
import labeljoin.node.erasure.ErasureProtocol.FeatureQuery;
import labeljoin.node.erasure.ErasureProtocol.Result;
import labeljoin.node.erasure.ErasureProtocol.ReusedIdAction;

/** Finds the request ids of a job's {@link Result}. It changes nothing, and runs on one loop. */
final class IdSelector {
  private static final int CONCURRENT_LOOK_UP_COUNT = 128;

  /** {@code refusal} is empty unless the job must erase nothing. */
  record Outcome(Result result, String refusal) {}

  private final EventLoop loop;
  private final BiFunction<String, Long, CompletableFuture<IdUses>> lookUpUses;
  private final int maxIdCount;

  /** {@code lookUpUses} takes a request id and a cut. */
  IdSelector(
      EventLoop loop,
      BiFunction<String, Long, CompletableFuture<IdUses>> lookUpUses,
      int maxIdCount) {
    this.loop = loop;
    this.lookUpUses = lookUpUses;
    this.maxIdCount = maxIdCount;
  }

  /** {@code matches} are the predictions of {@code query} at {@code cut}. */
  CompletableFuture<Outcome> selectIds(FeatureQuery query, Pages<PredictionKey> matches, long cut) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    readMatches(query, matches, cut, new TreeMap<>(), outcome);
    return outcome;
  }

  /** The tombstones of {@code requestIds} must be in {@code cut}. */
  CompletableFuture<List<String>> findUnmatchedIds(List<String> requestIds, long cut) {
    return filterIds(requestIds, cut, (_, uses) -> !uses.hasErasedPrediction());
  }

  /**
   * Keeps the first {@code maxIdCount + 1} ids, of which the last shows that there is another page.
   */
  private void readMatches(
      FeatureQuery query,
      Pages<PredictionKey> matches,
      long cut,
      NavigableMap<String, Set<Long>> timesById,
      CompletableFuture<Outcome> outcome) {
    String afterId = query.afterRequestId();
    loop.onComplete(
        matches.readNext(),
        page -> {
          for (PredictionKey key : page) {
            if (afterId == null || key.requestId().compareTo(afterId) > 0) {
              timesById
                  .computeIfAbsent(key.requestId(), _ -> HashSet.newHashSet(1))
                  .add(key.eventTime());
              if (timesById.size() > maxIdCount + 1) {
                timesById.pollLastEntry();
              }
            }
          }
          if (afterId == null && timesById.size() > maxIdCount) {
            matches.close();
            outcome.complete(
                new Outcome(
                    Result.EMPTY,
                    "the value matches over %d request ids, so nothing was erased; pass --all-matches if that is expected"
                        .formatted(maxIdCount)));
          } else if (page.isEmpty()) {
            loop.onComplete(
                checkReusedIds(query.reusedIdAction(), timesById, cut),
                outcome::complete,
                outcome::completeExceptionally);
          } else {
            readMatches(query, matches, cut, timesById, outcome);
          }
        },
        outcome::completeExceptionally);
  }

  /** A tombstone names an id, so it erases every prediction of that id. */
  private CompletableFuture<Outcome> checkReusedIds(
      ReusedIdAction action, NavigableMap<String, Set<Long>> timesById, long cut) {
    List<String> requestIds = timesById.keySet().stream().limit(maxIdCount).toList();
    String nextAfterId = timesById.size() > maxIdCount ? requestIds.getLast() : null;
    return filterIds(
            requestIds,
            cut,
            (requestId, uses) -> {
              Set<Long> matchedTimes = timesById.getOrDefault(requestId, Set.of());
              return matchedTimes.contains(Times.NONE)
                  || !matchedTimes.containsAll(uses.eventTimes());
            })
        .thenApply(
            reusedIds -> {
              if (action == ReusedIdAction.REFUSE && !reusedIds.isEmpty()) {
                return new Outcome(
                    new Result(List.of(), reusedIds, List.of(), null),
                    "%d of the request ids also have a payment without the value, so this job erased nothing; pass --reused-ids=erase to erase all predictions of those ids, or --reused-ids=keep to erase only the other ids"
                        .formatted(reusedIds.size()));
              }
              Set<String> keptIds =
                  action == ReusedIdAction.KEEP ? Set.copyOf(reusedIds) : Set.of();
              List<String> matchedIds =
                  requestIds.stream().filter(id -> !keptIds.contains(id)).toList();
              return new Outcome(new Result(matchedIds, reusedIds, List.of(), nextAfterId), "");
            });
  }

  private CompletableFuture<List<String>> filterIds(
      List<String> requestIds, long cut, BiPredicate<String, IdUses> isSelected) {
    CompletableFuture<List<String>> result = new CompletableFuture<>();
    filterBatch(requestIds, 0, cut, isSelected, new ArrayList<>(), result);
    return result;
  }

  private void filterBatch(
      List<String> requestIds,
      int fromIndex,
      long cut,
      BiPredicate<String, IdUses> isSelected,
      List<String> selectedIds,
      CompletableFuture<List<String>> result) {
    List<String> batch =
        requestIds.subList(
            fromIndex, Math.min(requestIds.size(), fromIndex + CONCURRENT_LOOK_UP_COUNT));
    if (batch.isEmpty()) {
      result.complete(selectedIds);
      return;
    }
    List<CompletableFuture<IdUses>> uses =
        batch.stream().map(id -> lookUpUses.apply(id, cut)).toList();
    loop.onComplete(
        CompletableFuture.allOf(uses.toArray(CompletableFuture<?>[]::new)),
        _ -> {
          for (int index = 0; index < batch.size(); index++) {
            if (isSelected.test(batch.get(index), uses.get(index).join())) {
              selectedIds.add(batch.get(index));
            }
          }
          filterBatch(requestIds, fromIndex + batch.size(), cut, isSelected, selectedIds, result);
        },
        result::completeExceptionally);
  }
}
