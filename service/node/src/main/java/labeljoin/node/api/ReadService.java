package labeljoin.node.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToIntBiFunction;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.StateLookUp;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Pages;
import labeljoin.core.join.Shard;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.Window;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.learning.trainer.FeatureStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the cut and the arguments of each read. Thread-safe. A cut that is not joined yet counts
 * as a future one, so that every cut that a caller can name is readable on every scorer.
 */
public final class ReadService {
  public static final long FLUSH_TIMEOUT_MILLIS = 30_000;

  private static final int MAX_ERASED_ID_QUERY_COUNT = 4096;

  /**
   * A streamed result as of {@code cut}.
   *
   * @param exposures by window index, for {@link NewestExamples} alone
   */
  public record Snapshot<T>(long cut, Pages<T> pages, List<Float> exposures) {
    public Snapshot(long cut, Pages<T> pages) {
      this(cut, pages, List.of());
    }
  }

  /**
   * Selects examples; a null {@code cut} is the newest joined one. A null {@code window} selects
   * every prediction.
   */
  public record ExampleFilter(
      @Nullable String window,
      @Nullable Long cut,
      long fromTime,
      long toTime,
      Shard shard,
      boolean omitsStoppedWeights) {
    public ExampleFilter(
        @Nullable String window, @Nullable Long cut, long fromTime, long toTime, Shard shard) {
      this(window, cut, fromTime, toTime, shard, false);
    }
  }

  private final NodeContext context;

  private final ClusterClock clock;
  private final ClusterState state;
  private final Cuts cuts;
  private final JoinReader join;
  private final StatusService status;

  public ReadService(
      NodeContext context, ClusterState state, Cuts cuts, JoinReader join, StatusService status) {
    this.status = status;
    this.context = context;

    clock = context.getClusterClock();
    this.state = state;
    this.cuts = cuts;
    this.join = join;
  }

  public CompletableFuture<CutSummary> flush() {
    return observe(cuts.flush(FLUSH_TIMEOUT_MILLIS));
  }

  /** Returns a joined cut, or the newest one if {@code cut} is null. */
  public CompletableFuture<CutSummary> readCut(@Nullable Long cut) {
    if (cut == null) {
      return observe(cuts.readJoinedCut());
    }
    RequestRules.checkNotNegative("cut", cut);
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    if (progress != null && cut <= progress.joinedCut()) {
      return observe(cuts.readSummary(cut));
    }
    return observe(cuts.readJoinedCut())
        .thenCompose(
            joined -> {
              checkJoined("cut", cut, joined);
              return cut == joined.number()
                  ? CompletableFuture.completedFuture(joined)
                  : cuts.readSummary(cut);
            });
  }

  /** Fails with {@code NOT_FOUND} if the newest joined cut holds nothing about the id. */
  public CompletableFuture<JoinReader.History> readHistory(String requestId, int maxBytes) {
    RequestRules.checkId("request_id", requestId);
    return observe(cuts.readJoinedCut())
        .thenCompose(cut -> join.lookUp(requestId, cut.number(), maxBytes))
        .thenApply(
            history -> {
              if (history.records().isEmpty()
                  && history.labels().isEmpty()
                  && history.examples().isEmpty()) {
                throw new ServiceException(
                    ErrorCode.NOT_FOUND,
                    "request_id "
                        + ServiceException.quoteName(requestId)
                        + " has no record or label in the newest joined cut");
              }
              return history;
            });
  }

  /** Throws {@code CONFLICT} while a joiner may run release 0.4.0. */
  public CompletableFuture<JoinReader.ErasedIds> findErasedIds(List<String> requestIds) {
    if (state.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "this call needs `labeljoin upgrade finalize`");
    } else if (requestIds.size() > MAX_ERASED_ID_QUERY_COUNT) {
      throw ServiceException.invalid(
          "request_ids has more than " + MAX_ERASED_ID_QUERY_COUNT + " ids");
    }
    requestIds.forEach(id -> RequestRules.checkId("request_ids", id));
    return observe(cuts.readJoinedCut())
        .thenCompose(cut -> join.findErasedIds(requestIds, cut.number()));
  }

  public CompletableFuture<Snapshot<ExampleColumns>> readExamples(
      ExampleFilter filter, boolean omitFeatures) {
    String window = filter.window();
    return findIndex(window, JoinReader.ExampleQuery.ALL_PREDICTIONS, ReadService::getWindowIndex)
        .thenCompose(windowIndex -> readExamples(filter, windowIndex, omitFeatures));
  }

  private CompletableFuture<Snapshot<ExampleColumns>> readExamples(
      ExampleFilter filter, int windowIndex, boolean omitFeatures) {
    return readCut(filter.cut())
        .thenApply(
            cut ->
                new Snapshot<>(
                    cut.number(),
                    join.readExamples(
                        new JoinReader.ExampleQuery(
                            windowIndex,
                            cut.number(),
                            filter.fromTime(),
                            Math.max(filter.fromTime(), filter.toTime()),
                            filter.shard(),
                            filter.omitsStoppedWeights()),
                        omitFeatures)));
  }

  /**
   * Fails with {@code EXPIRED} if {@code afterCut} has expired, since changes after it may have.
   *
   * @param window null for every window
   */
  public CompletableFuture<Snapshot<ExampleColumns>> readExampleChanges(
      long afterCut,
      @Nullable Long cut,
      @Nullable String window,
      Shard shard,
      boolean includeDeleted,
      boolean omitFeatures) {
    RequestRules.checkNotNegative("after_cut", afterCut);
    if (cut != null && afterCut > cut) {
      throw ServiceException.invalid("after_cut " + afterCut + " is greater than cut " + cut);
    }
    return findIndex(window, -1, ReadService::getWindowIndex)
        .thenCompose(
            index ->
                readExampleChanges(
                    afterCut,
                    cut,
                    new ChangeFilter(shard, window == null ? null : index, includeDeleted),
                    omitFeatures));
  }

  private CompletableFuture<Snapshot<ExampleColumns>> readExampleChanges(
      long afterCut, @Nullable Long cut, ChangeFilter filter, boolean omitFeatures) {
    return readCut(cut)
        .thenCompose(
            last -> {
              checkJoined("after_cut", afterCut, last);
              return cuts.readSummary(afterCut).thenApply(_ -> last.number());
            })
        .thenApply(
            last ->
                new Snapshot<>(
                    last, join.readExampleChanges(afterCut, last, filter, omitFeatures)));
  }

  /**
   * Reads the statistics as of the newest joined cut.
   *
   * @param fromTime null for a day before {@code toTime}
   * @param toTime null for the present
   * @param executor decodes up to seconds' worth of records
   */
  public CompletableFuture<FeatureStatistics> readFeatureStatistics(
      @Nullable Long fromTime, @Nullable Long toTime, Executor executor) {
    long now = clock.getEventTime();
    if (fromTime != null && toTime != null && fromTime > toTime) {
      throw ServiceException.invalid("from_time must not be after to_time");
    }
    // A long period is sampled in equal parts, so it must not reach far beyond the predictions.
    long minTime = now - 2 * getConfig().retentionMillis();
    long maxTime = now + clock.toEventDuration(RequestRules.MAX_LEAD_WALL_MILLIS);
    long endTime = Math.clamp(toTime == null ? maxTime : toTime, minTime, maxTime);
    long startTime =
        Math.clamp(
            fromTime == null ? (toTime == null ? now : endTime) - DailyCount.DAY_MILLIS : fromTime,
            minTime,
            endTime);
    return readCut(null)
        .thenCompose(
            cut ->
                FeatureStatistics.readStatistics(
                    join, state.getSchema(), cut.number(), startTime, endTime, executor));
  }

  public CompletableFuture<Snapshot<LabelEvent>> readUnmatchedLabels() {
    return observe(cuts.readJoinedCut())
        .thenApply(cut -> new Snapshot<>(cut.number(), join.readUnmatchedLabels(cut.number())));
  }

  public CompletableFuture<Snapshot<AliasConflict>> readAliasConflicts() {
    return observe(cuts.readJoinedCut())
        .thenApply(cut -> new Snapshot<>(cut.number(), join.readAliasConflicts(cut.number())));
  }

  /** Reads the held events of the source named {@code source}, or of all if it is null. */
  public CompletableFuture<Snapshot<LabelEvent>> readHeldLabels(@Nullable String source) {
    return findIndex(source, -1, LabelService::getSourceIndex)
        .thenCompose(
            sourceIndex ->
                observe(cuts.readJoinedCut())
                    .thenApply(
                        cut ->
                            new Snapshot<>(
                                cut.number(),
                                new FilteredPages<>(
                                    join.readHeldLabels(cut.number()),
                                    event ->
                                        source == null || event.sourceIndex() == sourceIndex))));
  }

  /**
   * Looks up a window or a source. It refuses {@code name} only once this node has every finished
   * change of the configuration.
   */
  private CompletableFuture<Integer> findIndex(
      @Nullable String name, int indexOfNull, ToIntBiFunction<PipelineConfig, String> getIndex) {
    if (name == null) {
      return CompletableFuture.completedFuture(indexOfNull);
    }
    return StateLookUp.runConfirmed(state, () -> getIndex.applyAsInt(getConfig(), name));
  }

  private PipelineConfig getConfig() {
    return state.getConfig(context);
  }

  private CompletableFuture<CutSummary> observe(CompletableFuture<CutSummary> joinedCut) {
    return joinedCut.thenApply(
        cut -> {
          // The reply names the cut's sources and windows, so this node must know them.
          state.getSchema().checkConfigVersion(cut.configVersion());
          status.observeJoinedCut(cut);
          return cut;
        });
  }

  private static void checkJoined(String field, long cut, CutSummary joined) {
    if (cut > joined.number()) {
      throw new ServiceException(
          ErrorCode.NOT_FOUND,
          "%s %d is a future cut; the newest joined cut is %d"
              .formatted(field, cut, joined.number()));
    }
  }

  private static int getWindowIndex(PipelineConfig config, String name) {
    List<String> names = config.windows().stream().map(Window::name).toList();
    int index = names.indexOf(name);
    if (index < 0) {
      throw ServiceException.invalid(
          "window " + ServiceException.quoteName(name) + " is unknown; the windows are " + names);
    }
    return index;
  }
}
