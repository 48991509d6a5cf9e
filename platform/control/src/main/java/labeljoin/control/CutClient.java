package labeljoin.control;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import labeljoin.control.cut.CutFiles;
import labeljoin.control.cut.CutIndex;
import labeljoin.control.cut.CutLoop;
import labeljoin.control.cut.CutService;
import labeljoin.control.cut.CutService.ReadReply;
import labeljoin.control.cut.CutService.ReadRequest;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.Cut;
import labeljoin.core.cut.CutNumbering;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.core.storage.Archive;

/**
 * Reads cuts from the controller and the archive. A cut never changes, so it is cached. Calls are
 * repeated for as long as a change of controller takes.
 */
public final class CutClient implements Cuts {
  private static final long CALL_TIMEOUT_MILLIS = 2000;
  private static final int MAX_CACHED_CUT_COUNT = 64;
  private static final int MAX_CACHED_SUMMARY_COUNT = 2048;

  private record JoinWaiter(
      CutSummary cut, CompletableFuture<CutSummary> result, EventLoop.Timer timer) {}

  private final NodeContext context;
  private final ClusterState state;
  private final CutFiles files;
  private final EventLoop loop;
  private final CutSummary emptySummary;
  private final LinkedHashMap<Long, Cut> cachedCuts = new LinkedHashMap<>();
  private final LinkedHashMap<Long, CutSummary> cachedSummaries = new LinkedHashMap<>();
  private final List<JoinWaiter> joinWaiters = new ArrayList<>();
  private boolean subscribed;

  public CutClient(NodeContext context, ClusterState state, Archive archive) {
    this.context = context;
    this.state = state;
    files = new CutFiles(archive);
    loop = context.createLoop(Loop.CUTS);
    emptySummary = CutFiles.createEmptySummary(context);
  }

  @Override
  public CompletableFuture<List<Cut>> readCuts(long afterCut, int maxCount) {
    return retryUntil(
        getDeadlineMillis(Timeouts.CUT_READ_MILLIS), () -> fetchCuts(afterCut + 1, maxCount));
  }

  @Override
  public CompletableFuture<CutSummary> readSummary(long cut) {
    return retryUntil(
        getDeadlineMillis(Timeouts.CUT_READ_MILLIS),
        () -> fetchSummary(cut).thenApply(this::checkRetention));
  }

  @Override
  public CompletableFuture<CutSummary> readJoinedCut() {
    return retryUntil(
        getDeadlineMillis(Timeouts.CUT_READ_MILLIS),
        () ->
            state
                .callController(
                    CutService.READ_JOINED_CUT, Empty.INSTANCE, CALL_TIMEOUT_MILLIS, loop)
                .thenCompose(joined -> fetchSummary(joined.number())));
  }

  @Override
  public CompletableFuture<CutSummary> flush(long timeoutMillis) {
    long deadlineMillis = getDeadlineMillis(timeoutMillis);
    return retryUntil(
        deadlineMillis,
        () ->
            state
                .callController(
                    CutService.FLUSH,
                    Empty.INSTANCE,
                    Math.min(CutLoop.FLUSH_TIMEOUT_MILLIS, getRemainingMillis(deadlineMillis)),
                    loop)
                .thenCompose(cut -> awaitJoin(cut, deadlineMillis)));
  }

  private CompletableFuture<List<Cut>> fetchCuts(long firstCut, int maxCount) {
    List<Cut> cached = new ArrayList<>();
    for (Cut cut;
        cached.size() < maxCount && (cut = cachedCuts.get(firstCut + cached.size())) != null; ) {
      cached.add(cut);
    }
    if (!cached.isEmpty()) {
      return CompletableFuture.completedFuture(cached);
    }
    CutService.EncodedCut newest = state.get(CutService.NEWEST_ENCODED_CUT);
    if (newest != null && newest.number() == firstCut) {
      return CompletableFuture.completedFuture(
          cacheCuts(List.of(CutFiles.decodeCut(newest.content()))));
    }
    return requestCuts(new ReadRequest(firstCut, maxCount, false))
        .thenCompose(reply -> resolveCuts(firstCut, reply))
        .thenApply(cuts -> cuts.stream().limit(maxCount).toList());
  }

  private CompletableFuture<CutSummary> fetchSummary(long cut) {
    CutSummary known = cut == 0 ? emptySummary : cachedSummaries.get(cut);
    CutSummary newest = state.get(StateKeys.NEWEST_CUT);
    if (known != null || (newest != null && newest.number() == cut)) {
      return CompletableFuture.completedFuture(known != null ? known : newest);
    }
    if (cut < 0) {
      return CompletableFuture.failedFuture(createNotFound(cut));
    }
    return requestCuts(new ReadRequest(cut, 1, true))
        .thenCompose(reply -> resolveSummary(cut, reply));
  }

  private CompletableFuture<ReadReply> requestCuts(ReadRequest request) {
    return state.callController(CutService.READ_CUTS, request, CALL_TIMEOUT_MILLIS, loop);
  }

  /** Returns the cuts from {@code firstCut} that are in {@code reply}, or in the block it names. */
  private CompletableFuture<List<Cut>> resolveCuts(long firstCut, ReadReply reply) {
    CutIndex index = reply.index();
    long firstIndex = index.getCeilingIndex(firstCut);
    if (firstIndex >= index.firstStoredCut()) {
      return CompletableFuture.completedFuture(
          cacheCuts(reply.encodedCuts().stream().map(CutFiles::decodeCut).toList()));
    }
    if (firstIndex < index.firstBlockCut()) {
      throw new ServiceException(
          ErrorCode.EXPIRED, "cut " + firstCut + " is checkpointed, and its segments are deleted");
    }
    long blockStart = index.getBlockStart(firstIndex);
    return files
        .readBlock(blockStart, loop)
        .exceptionallyCompose(CutClient::requestRetry)
        .thenApply(cuts -> cacheCuts(cuts).subList((int) (firstIndex - blockStart), cuts.size()));
  }

  private CompletableFuture<CutSummary> resolveSummary(long cut, ReadReply reply) {
    CutIndex index = reply.index();
    if (index.getNumbering().isSkipped(cut)) {
      CutNumbering numbering = index.getNumbering();
      throw new ServiceException(
          ErrorCode.EXPIRED,
          "cut %d was lost: the cluster was restored to cut %d, which cut %d follows"
              .formatted(
                  cut, numbering.getNumber(numbering.getIndex(cut)), numbering.getNextNumber(cut)));
    }
    long cutIndex = index.getCeilingIndex(cut);
    if (cutIndex < index.firstPagedCut()) {
      throw createExpired(cut);
    }
    if (cutIndex < index.firstBlockCut()) {
      long pageStart = index.getPageStart(cutIndex);
      return files
          .readPage(pageStart, loop)
          .exceptionallyCompose(CutClient::requestRetry)
          .thenApply(
              summaries -> {
                summaries.forEach(this::cacheSummary);
                return summaries.get((int) (cutIndex - pageStart));
              });
    }
    return resolveCuts(cut, reply)
        .thenApply(
            cuts -> cuts.stream().findFirst().orElseThrow(() -> createNotFound(cut)).summary());
  }

  /** A file that was deleted after the index was read has moved to the next tier. */
  private static <T> CompletableFuture<T> requestRetry(Throwable failure) {
    if (ServiceException.unwrap(failure) instanceof ServiceException expected) {
      throw ServiceException.unavailable("cannot read archived cuts: " + expected.getMessage());
    }
    return CompletableFuture.failedFuture(failure);
  }

  /** The joined cut and later ones stay readable, however long the join has been down. */
  private CutSummary checkRetention(CutSummary summary) {
    CutSummary newest = state.get(StateKeys.NEWEST_CUT);
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    if (newest != null
        && progress != null
        && summary.number() > 0
        && summary.number() < progress.joinedCut()
        && summary.time() < state.getConfig(context).getRetainedTime(newest.time())) {
      throw createExpired(summary.number());
    }
    return summary;
  }

  private CompletableFuture<CutSummary> awaitJoin(CutSummary cut, long deadlineMillis) {
    cacheSummary(cut);
    if (!subscribed) {
      subscribed = true;
      state.subscribe(StateKeys.JOIN_PROGRESS, loop, this::releaseWaiters);
    }
    CompletableFuture<CutSummary> result = new CompletableFuture<>();
    EventLoop.Timer timer =
        loop.scheduleMillis(
            getRemainingMillis(deadlineMillis),
            () -> {
              result.completeExceptionally(
                  ServiceException.unavailable("cut " + cut.number() + " is not joined yet"));
              joinWaiters.removeIf(waiter -> waiter.result().isDone());
            });
    joinWaiters.add(new JoinWaiter(cut, result, timer));
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    if (progress != null) {
      releaseWaiters(progress);
    }
    return result;
  }

  private void releaseWaiters(JoinProgress progress) {
    Predicate<JoinWaiter> joined = waiter -> waiter.cut().number() <= progress.joinedCut();
    List<JoinWaiter> released = joinWaiters.stream().filter(joined).toList();
    joinWaiters.removeIf(joined);
    for (JoinWaiter waiter : released) {
      waiter.timer().cancel();
      waiter.result().complete(waiter.cut());
    }
  }

  private List<Cut> cacheCuts(List<Cut> cuts) {
    for (Cut cut : cuts) {
      cachedCuts.putLast(cut.summary().number(), cut);
      cacheSummary(cut.summary());
      if (cachedCuts.size() > MAX_CACHED_CUT_COUNT) {
        cachedCuts.pollFirstEntry();
      }
    }
    return cuts;
  }

  private void cacheSummary(CutSummary summary) {
    cachedSummaries.putLast(summary.number(), summary);
    if (cachedSummaries.size() > MAX_CACHED_SUMMARY_COUNT) {
      cachedSummaries.pollFirstEntry();
    }
  }

  /** Runs {@code attempt} on the loop, and again while it fails with {@code UNAVAILABLE}. */
  private <T> CompletableFuture<T> retryUntil(
      long deadlineMillis, Supplier<CompletableFuture<T>> attempt) {
    return loop.submit(
            () -> RetryPolicy.CALL.callUntil(loop, context.getClock(), deadlineMillis, attempt))
        .thenCompose(result -> result);
  }

  private long getDeadlineMillis(long timeoutMillis) {
    return context.getClock().getMonotonicMillis() + timeoutMillis;
  }

  private long getRemainingMillis(long deadlineMillis) {
    return Math.max(1, deadlineMillis - context.getClock().getMonotonicMillis());
  }

  private static ServiceException createNotFound(long cut) {
    return new ServiceException(ErrorCode.NOT_FOUND, "cut " + cut + " does not exist yet");
  }

  private static ServiceException createExpired(long cut) {
    return new ServiceException(ErrorCode.EXPIRED, "cut " + cut + " is older than the retention");
  }
}
