package labeljoin.join.query;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.Times;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Pages;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.query.QueryProtocol.ScanKind;
import labeljoin.join.query.QueryProtocol.ScanQuery;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/** Reads the join from the owners in the {@link PartitionTable}, waiting through a failover. */
public final class JoinClient implements JoinReader {
  private static final long LOOK_UP_TIMEOUT_MILLIS = 2000;

  /** The slowest link, about 17 Mbit/s, on which a look-up of any size finishes in time. */
  private static final long MIN_LINK_BYTES_PER_MILLISECOND = 2 << 10;

  /** Half of the wall time within which an expired prediction must leave the example calls. */
  private static final long MAX_EXPIRY_DELAY_MILLIS = 15_000;

  private final NodeContext context;
  private final ClusterClock clock;
  private final ClusterState state;
  private final EventLoop keyLoop;
  private final EventLoop scanLoop;
  private final OwnerRouter keyRouter;
  private final OwnerRouter scanRouter;
  private final IdHasher hasher;
  private final AtomicLong nextScanId;

  public JoinClient(NodeContext context, ClusterState state) {
    this.context = context;
    clock = context.getClusterClock();
    this.state = state;
    keyLoop = context.createLoop(Loop.JOIN_LOOK_UP);
    scanLoop = context.createLoop(Loop.JOIN_SCAN);
    hasher = new IdHasher(context.getCluster().idHashKey());
    keyRouter = new OwnerRouter(context, state, keyLoop);
    scanRouter = new OwnerRouter(context, state, scanLoop);
    nextScanId = new AtomicLong(context.createRandom().nextLong());
  }

  @Override
  public CompletableFuture<History> lookUp(String requestId, long cut, int maxBytes) {
    return lookUpAtOwner(QueryProtocol.LOOK_UP, requestId, cut, maxBytes);
  }

  @Override
  public CompletableFuture<IdUses> lookUpUses(String requestId, long cut) {
    return lookUpAtOwner(QueryProtocol.LOOK_UP_USES, requestId, cut, 0);
  }

  /** Any partition can answer, so the first id only spreads the load. */
  @Override
  public CompletableFuture<ErasedIds> findErasedIds(List<String> requestIds, long cut) {
    return callOwner(
        QueryProtocol.FIND_ERASED_IDS,
        requestIds.isEmpty() ? "" : requestIds.getFirst(),
        range -> new QueryProtocol.ErasedIdsRequest(range, requestIds, cut),
        requestIds.stream().mapToInt(String::length).sum());
  }

  @Override
  public Pages<ExampleColumns> readExamples(ExampleQuery query, boolean omitFeatures) {
    var layout = ExampleColumns.Layout.of(state.getSchema(), omitFeatures);
    ScanQuery scan =
        new ScanQuery(
            ScanKind.EXAMPLES,
            0,
            query.cut(),
            query,
            null,
            null,
            layout,
            null,
            computeMinClockTime(),
            Times.NONE,
            null,
            null,
            null);
    return openScan(ScanType.createForExamples(scan), scan, null);
  }

  @Override
  public Pages<ExampleColumns> readExampleChanges(
      long afterCut, long cut, ChangeFilter filter, boolean omitFeatures) {
    var layout = ExampleColumns.Layout.of(state.getSchema(), omitFeatures);
    ScanQuery scan =
        new ScanQuery(
            ScanKind.EXAMPLE_CHANGES,
            afterCut,
            cut,
            null,
            null,
            null,
            layout,
            filter,
            computeMinClockTime(),
            computeMaxClockTime(),
            null,
            null,
            null);
    return openScan(ScanType.createForExamples(scan), scan, batch -> batch.getCut(0));
  }

  private long computeMinClockTime() {
    return clock.isConfirmed() ? subtractDelay(clock.getEventTime()) : Times.NONE;
  }

  /** Without any reference, the wall clock is no evidence against the time of the applied cut. */
  private long computeMaxClockTime() {
    return clock.isBounded() || clock.hasUncheckedStep()
        ? subtractDelay(clock.isHeld() ? clock.getEventTime() : clock.getLatestPossibleTime())
        : Times.NONE;
  }

  /** Returns the time that a read at {@code clockTime} must reflect, however far the join lags. */
  private long subtractDelay(long clockTime) {
    return state
        .getConfig(context)
        .limitReadTime(clockTime - clock.toEventDuration(MAX_EXPIRY_DELAY_MILLIS));
  }

  @Override
  public Pages<SampledPrediction> readSample(SampleQuery query) {
    return openScan(ScanType.SAMPLE, ScanQuery.ofSample(query), null);
  }

  @Override
  public CompletableFuture<Optional<long[]>> countPredictions(CountQuery query) {
    if (state.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    var layout = ExampleColumns.Layout.of(state.getSchema(), false);
    CompletableFuture<Optional<long[]>> result = new CompletableFuture<>();
    sumCounts(
        openScan(ScanType.PREDICTION_COUNTS, ScanQuery.ofCount(query, layout), null),
        new long[query.countGroups()],
        result);
    return result;
  }

  private void sumCounts(
      Pages<long[]> pages, long[] sums, CompletableFuture<Optional<long[]>> result) {
    scanLoop.onComplete(
        pages.readNext(),
        page -> {
          if (page.isEmpty()) {
            result.complete(Optional.of(sums));
          } else if (page.stream().anyMatch(counts -> counts.length == 0)) {
            pages.close();
            result.complete(Optional.empty());
          } else {
            page.forEach(counts -> Arrays.setAll(sums, group -> sums[group] + counts[group]));
            sumCounts(pages, sums, result);
          }
        },
        result::completeExceptionally);
  }

  @Override
  public Pages<LabelEvent> readUnmatchedLabels(long cut) {
    return openScan(
        ScanType.UNMATCHED_LABELS, ScanQuery.ofCuts(ScanKind.UNMATCHED_LABELS, 0, cut), null);
  }

  @Override
  public Pages<LabelEvent> readHeldLabels(long cut) {
    return openScan(ScanType.HELD_LABELS, ScanQuery.ofCuts(ScanKind.HELD_LABELS, 0, cut), null);
  }

  @Override
  public Pages<AliasConflict> readAliasConflicts(long cut) {
    return openScan(
        ScanType.ALIAS_CONFLICTS, ScanQuery.ofCuts(ScanKind.ALIAS_CONFLICTS, 0, cut), null);
  }

  @Override
  public Pages<PredictionKey> readMatchingIds(FeatureMatch match, long cut) {
    var layout = ExampleColumns.Layout.of(state.getSchema(), false);
    return openScan(ScanType.MATCHING_IDS, ScanQuery.ofMatch(match, cut, layout), null);
  }

  @Override
  public Pages<TrainingChange> readTrainingChanges(TrainingQuery query) {
    return openScan(
        ScanType.TRAINING_CHANGES,
        new ScanQuery(
            ScanKind.TRAINING_CHANGES,
            query.afterCut(),
            query.cut(),
            null,
            query,
            null,
            null,
            null,
            Times.NONE,
            Times.NONE,
            null,
            null,
            null),
        null);
  }

  @Override
  public Pages<byte[]> readAggregateChanges(AggregateQuery query) {
    var layout = ExampleColumns.Layout.of(state.getSchema(), false);
    return openScan(
        ScanType.AGGREGATE_CHANGES,
        new ScanQuery(
            ScanKind.AGGREGATE_CHANGES,
            query.afterCut(),
            query.cut(),
            null,
            null,
            query,
            layout,
            null,
            Times.NONE,
            Times.NONE,
            null,
            null,
            null),
        null);
  }

  @Override
  public Pages<LabelEffect> readLabelEffects(long afterCut, long cut) {
    return openScan(
        ScanType.LABEL_EFFECTS, ScanQuery.ofCuts(ScanKind.LABEL_EFFECTS, afterCut, cut), null);
  }

  @Override
  public CompletableFuture<JoinActivity> readActivity(long afterCut, long cut) {
    CompletableFuture<JoinActivity> result = new CompletableFuture<>();
    sumActivity(
        openScan(ScanType.ACTIVITY, ScanQuery.ofCuts(ScanKind.ACTIVITY, afterCut, cut), null),
        new ActivitySum(),
        result);
    return result;
  }

  private void sumActivity(
      Pages<JoinActivity> pages, ActivitySum sum, CompletableFuture<JoinActivity> result) {
    scanLoop.onComplete(
        pages.readNext(),
        activities -> {
          if (activities.isEmpty()) {
            result.complete(sum.toActivity());
          } else {
            activities.forEach(sum::add);
            sumActivity(pages, sum, result);
          }
        },
        result::completeExceptionally);
  }

  private <T> Pages<T> openScan(
      ScanType<T> type, ScanQuery query, @Nullable ToLongFunction<T> sortKey) {
    return new ScanReader<>(
        context, state, scanLoop, scanRouter, nextScanId.incrementAndGet(), type, query, sortKey);
  }

  private <R> CompletableFuture<R> lookUpAtOwner(
      Endpoint<QueryProtocol.LookUpRequest, R> endpoint, String requestId, long cut, int maxBytes) {
    return callOwner(
        endpoint,
        requestId,
        range -> new QueryProtocol.LookUpRequest(range, requestId, cut, maxBytes),
        maxBytes);
  }

  private <Q, R> CompletableFuture<R> callOwner(
      Endpoint<Q, R> endpoint,
      String requestId,
      Function<HashRange, Q> createRequest,
      int maxBytes) {
    Clock clock = context.getClock();
    return RetryPolicy.CALL.callUntil(
        keyLoop,
        clock,
        clock.getMonotonicMillis() + Timeouts.LOOK_UP_WAIT_MILLIS,
        () ->
            keyLoop
                .submit(() -> sendLookUp(endpoint, requestId, createRequest, maxBytes))
                .thenCompose(reply -> reply));
  }

  private <Q, R> CompletableFuture<R> sendLookUp(
      Endpoint<Q, R> endpoint,
      String requestId,
      Function<HashRange, Q> createRequest,
      int maxBytes) {
    PartitionTable table = state.get(PartitionTable.STATE_KEY);
    if (table == null) {
      throw ServiceException.unavailable("the join's partition table has not arrived");
    }
    PartitionTable.Route route = table.findRoute(HashRange.getSlot(hasher.hash(requestId)));
    return keyRouter.callOwner(
        route.ownerId(),
        endpoint,
        createRequest.apply(route.range()),
        LOOK_UP_TIMEOUT_MILLIS + maxBytes / MIN_LINK_BYTES_PER_MILLISECOND);
  }
}
