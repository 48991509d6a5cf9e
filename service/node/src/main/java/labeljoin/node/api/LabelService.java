package labeljoin.node.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import labeljoin.control.cut.AliasSequencer;
import labeljoin.control.source.SourceProtocol;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.Report;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.StateLookUp;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Times;
import labeljoin.core.cut.WatermarkGenerations;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.log.LogWriter;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.request.Failures;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** Validates batches of labels or aliases, and logs each one whole. Thread-safe. */
public final class LabelService {
  /** One label event of a {@link Batch}, with the components of {@link LabelEvent}. */
  public record Label(
      String requestId,
      long labelTime,
      LabelValue value,
      int revision,
      boolean aliased,
      @Nullable String labelId,
      @Nullable Long eventTime,
      boolean dateOnly) {
    public Label(String requestId, long labelTime, LabelValue value, int revision) {
      this(requestId, labelTime, value, revision, false, null, null, false);
    }

    private long getLatestTime() {
      return eventTime == null ? labelTime : Math.max(labelTime, eventTime);
    }
  }

  /**
   * Labels of one source partition, and a watermark or {@link Times#NONE}.
   *
   * @param coversOtherPartitions whether the labels may belong to any partition of the source
   */
  public record Batch(
      String source,
      int partition,
      List<Label> labels,
      long watermark,
      @Nullable StreamRange range,
      boolean coversOtherPartitions) {
    public Batch(String source, int partition, List<Label> labels, long watermark) {
      this(source, partition, labels, watermark, null, false);
    }
  }

  /** Aliases, and a watermark or {@link Times#NONE}. */
  public record AliasBatch(List<Alias> aliases, long watermark) {}

  /** The number of accepted events, and what the controller answered to a stream's range. */
  public record Receipt(int acceptedCount, Outcome outcome) {}

  private static final long CLOCK_CHECK_TIMEOUT_MILLIS = 1000;
  private static final long CLOCK_POLL_MILLIS = 10;
  private static final long REPORT_TIMEOUT_MILLIS = 5000;
  private static final int TYPICAL_ENTRY_BYTES = 72;

  private final NodeContext context;
  private final ClusterClock clock;
  private final ClusterState state;
  private final EventLoop loop;
  private final LogWriter log;
  private final @Nullable RestorePoint restorePoint;
  private final RequestRules rules;
  private final IdHasher hasher;
  private final AliasSequencer aliasSequencer;
  private final Map<String, LongConsumer> acceptedCountsBySource = new ConcurrentHashMap<>();
  private final LongConsumer acceptedAliasCount;

  public LabelService(NodeContext context, ClusterState state, LogWriter log) {
    this.state = state;
    loop = context.createLoop(Loop.LABELS);
    this.log = log;
    restorePoint = context.getCluster().restorePoint();
    this.context = context;
    clock = context.getClusterClock();
    rules = new RequestRules(context, state);
    hasher = new IdHasher(context.getCluster().idHashKey());
    aliasSequencer = new AliasSequencer(context, state, loop);
    acceptedAliasCount =
        context
            .getMetrics()
            .addCounter(
                "aliases_accepted_total", "Aliases acknowledged, redelivered ones included.");
    getConfig().labelSources().forEach(source -> getAcceptedCount(source.name()));
  }

  private PipelineConfig getConfig() {
    return state.getConfig(context);
  }

  private LongConsumer getAcceptedCount(String source) {
    return acceptedCountsBySource.computeIfAbsent(
        source,
        _ ->
            context
                .getMetrics()
                .addCounter(
                    "labels_accepted_total",
                    "Label events acknowledged, redelivered ones included.",
                    "source",
                    source));
  }

  /**
   * Completes once the events are durable. Any failure other than {@code UNAVAILABLE} means that
   * nothing was stored.
   */
  public CompletableFuture<Receipt> append(Batch batch) {
    long latestTime =
        batch.labels().stream()
            .mapToLong(Label::getLatestTime)
            .reduce(batch.watermark(), Math::max);
    return checkClockAndAppend(batch.watermark(), latestTime, () -> confirmSourcesAndAppend(batch));
  }

  /** Like {@link #append}; the result is the number of aliases. */
  public CompletableFuture<Integer> appendAliases(AliasBatch batch) {
    return batch.watermark() == Times.NONE
        ? ServiceException.captureFailure(() -> encodeAndAppend(batch))
        : checkClockAndAppend(batch.watermark(), batch.watermark(), () -> encodeAndAppend(batch));
  }

  private <T> CompletableFuture<T> checkClockAndAppend(
      long watermark, long latestTime, Supplier<CompletableFuture<T>> append) {
    CompletableFuture<T> result =
        clock.hasUncheckedStep()
            ? awaitClockCheck(CLOCK_CHECK_TIMEOUT_MILLIS)
                .thenCompose(_ -> confirmAndAppend(watermark, append))
            : confirmAndAppend(watermark, append);
    return result.exceptionallyCompose(
        failure ->
            ServiceException.unwrap(failure) instanceof ServiceException refusal
                    && refusal.getCode() == ErrorCode.INVALID_ARGUMENT
                    && rules.isFarAhead(latestTime)
                ? rules.confirmRefusal(refusal).thenCompose(CompletableFuture::failedFuture)
                : result);
  }

  /** Completes once other nodes have checked a step of the wall clock, or after the timeout. */
  private CompletableFuture<Boolean> awaitClockCheck(long timeoutMillis) {
    if (timeoutMillis <= 0 || !clock.hasUncheckedStep()) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    loop.execute(() -> loop.scheduleMillis(CLOCK_POLL_MILLIS, () -> delay.complete(true)));
    return delay.thenCompose(_ -> awaitClockCheck(timeoutMillis - CLOCK_POLL_MILLIS));
  }

  /** Only a clock that another zone has confirmed may lower a watermark by more than the skew. */
  private <T> CompletableFuture<T> confirmAndAppend(
      long watermark, Supplier<CompletableFuture<T>> append) {
    if (watermark <= clock.getEventTime() + clock.toEventDuration(ClusterClock.MAX_SKEW_MILLIS)) {
      return ServiceException.captureFailure(append);
    }
    return clock
        .checkWithPeer()
        .thenComposeAsync(
            confirmed ->
                confirmed
                    ? append.get()
                    : CompletableFuture.failedFuture(createUnconfirmedClockFailure()),
            loop);
  }

  private static ServiceException createUnconfirmedClockFailure() {
    return ServiceException.unavailable(
        "watermark cannot be checked until other nodes confirm this scorer's clock; retry on any scorer");
  }

  private CompletableFuture<Receipt> confirmSourcesAndAppend(Batch batch) {
    if (state.isCurrent()) {
      return encodeAndAppend(batch);
    }
    // For a batch with a range, the controller decides whose watermark it is.
    CompletableFuture<?> synced =
        batch.watermark() != Times.NONE && batch.range() == null
            ? state.syncWithPeers()
            : CompletableFuture.completedFuture(true);
    return synced
        .thenCompose(_ -> StateLookUp.runConfirmed(state, () -> checkPartition(batch)))
        .thenComposeAsync(_ -> encodeAndAppend(batch), loop);
  }

  /** Throws unless the batch's source and partition exist, and returns the partition count. */
  private int checkPartition(Batch batch) {
    PipelineConfig config = getConfig();
    int sourceIndex = getSourceIndex(config, batch.source());
    int partitionCount =
        SourceStates.getCurrent(state, config).getSource(sourceIndex).getPartitionCount();
    if (batch.range() != null) {
      partitionCount = Math.max(partitionCount, batch.range().partitionCount());
    }
    if (batch.partition() < 0 || batch.partition() >= partitionCount) {
      throw ServiceException.invalid(
          "partition must be from 0 to %d for source %s, but is %d"
              .formatted(partitionCount - 1, batch.source(), batch.partition()));
    }
    return partitionCount;
  }

  private CompletableFuture<Integer> encodeAndAppend(AliasBatch batch) {
    long watermark = clampWatermark(batch.watermark(), clock.getEventTime());
    if (watermark != Times.NONE) {
      checkResend(
          SourceStates::awaitsAnyResend,
          () ->
              "Send the later aliases again, without a watermark, and run `labeljoin sources resume` for each source");
    }
    byte[] entries = encodeAliases(batch.aliases());
    CompletableFuture<?> appended =
        aliasSequencer.appendInOrder(batch.aliases(), () -> appendEntries(entries, 0, Times.NONE));
    if (watermark != Times.NONE) {
      SourceProtocol.AliasWatermark report = new SourceProtocol.AliasWatermark(watermark);
      appended = appended.thenCompose(_ -> callController(SourceProtocol.ALIAS_WATERMARK, report));
    }
    return appended.handle(
        (_, failure) -> {
          if (failure != null) {
            throw Failures.toUnconfirmed(failure);
          }
          acceptedAliasCount.accept(batch.aliases().size());
          return batch.aliases().size();
        });
  }

  private long clampWatermark(long watermark, long now) {
    if (watermark != Times.NONE) {
      if (!clock.isConfirmed()) {
        throw createUnconfirmedClockFailure();
      }
      rules.checkTime("watermark", watermark, now);
    }
    return Math.min(watermark, now);
  }

  private byte[] encodeAliases(List<Alias> aliases) {
    RequestRules.checkBatchSize("aliases", aliases.size());
    ByteWriter entries = new ByteWriter(aliases.size() * TYPICAL_ENTRY_BYTES);
    for (int index = 0; index < aliases.size(); index++) {
      Alias alias = aliases.get(index);
      try {
        RequestRules.checkId("alias", alias.name());
        RequestRules.checkId("request_id", alias.requestId());
      } catch (ServiceException refusal) {
        throw qualifyRefusal("aliases", index, refusal);
      }
      LogEntries.writeAlias(entries, hasher, alias);
    }
    return entries.toByteArray();
  }

  private CompletableFuture<Receipt> encodeAndAppend(Batch batch) {
    PipelineConfig config = getConfig();
    int sourceIndex = getSourceIndex(config, batch.source());
    SourceStates.SourceState source = SourceStates.getCurrent(state, config).getSource(sourceIndex);
    if (batch.range() != null) {
      checkRange(batch.range());
    }
    int partitionCount = checkPartition(batch);
    int labelCount = batch.labels().size();
    RequestRules.checkLabelCount(labelCount);
    long now = clock.getEventTime();
    long watermark = clampWatermark(batch.watermark(), now);
    if (watermark != Times.NONE && batch.range() == null) {
      checkResend(
          states -> states.getSource(sourceIndex).awaitsResend(),
          () ->
              "Send the later labels of source %1$s again, without a watermark, and run `labeljoin sources resume %1$s`"
                  .formatted(batch.source()));
    }
    byte[] entries = encodeLabels(batch, sourceIndex, now);
    int feedIndex = config.getFeedIndex(sourceIndex, batch.partition());
    int feedCount = config.labelSources().get(sourceIndex).partitionCount();
    boolean sharesFeed = batch.partition() % feedCount + feedCount < partitionCount;
    Report report = new Report(sourceIndex, batch.partition(), watermark, batch.range());
    Supplier<CompletableFuture<Outcome>> append =
        () ->
            batch.range() != null || (sharesFeed && watermark != Times.NONE)
                ? appendEntries(entries, feedIndex, Times.NONE)
                    .thenCompose(_ -> callController(SourceProtocol.REPORT, report))
                : appendEntries(entries, feedIndex, watermark).thenApply(_ -> Outcome.NONE);
    // The alias watermark must limit the source before any watermark can pass such a label.
    CompletableFuture<Outcome> outcome =
        !source.usesAliases() && batch.labels().stream().anyMatch(Label::aliased)
            ? callController(SourceProtocol.ALIAS_USE, new SourceProtocol.AliasUse(sourceIndex))
                .thenCompose(_ -> append.get())
            : append.get();
    return outcome.handle(
        (result, failure) -> {
          if (failure != null) {
            // The controller's refusal of an announcement is certain, since it appends nothing.
            throw batch.range() != null
                    && batch.range().streamId().isEmpty()
                    && labelCount == 0
                    && ServiceException.unwrap(failure) instanceof ServiceException refusal
                    && refusal.getCode() == ErrorCode.INVALID_ARGUMENT
                ? refusal
                : Failures.toUnconfirmed(failure);
          }
          getAcceptedCount(batch.source()).accept(labelCount);
          return new Receipt(labelCount, result);
        });
  }

  private <Q, R> CompletableFuture<R> callController(Endpoint<Q, R> endpoint, Q request) {
    return state.callController(endpoint, request, REPORT_TIMEOUT_MILLIS, loop);
  }

  /**
   * After a restore, a watermark would pass the labels or aliases that only the lost cluster had.
   */
  private void checkResend(Predicate<SourceStates> awaitsResend, Supplier<String> instruction) {
    if (restorePoint == null) {
      return;
    }
    if (state.get(StateKeys.SOURCES) == null) {
      throw ServiceException.unavailable(
          "watermark cannot be checked until this scorer knows the sources' states; retry on any scorer");
    } else if (awaitsResend.test(SourceStates.getCurrent(state, getConfig()))) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "watermark is refused, since the cluster was restored to cut %d. %s"
              .formatted(restorePoint.cut(), instruction.get()));
    }
  }

  private CompletableFuture<?> appendEntries(byte[] entries, int feedIndex, long watermark) {
    return entries.length == 0 && watermark == Times.NONE
        ? CompletableFuture.completedFuture(true)
        : log.appendLabels(
            entries,
            feedIndex,
            WatermarkGenerations.encodeValue(getGeneration(feedIndex), watermark));
  }

  private int getGeneration(int feedIndex) {
    WatermarkGenerations current = state.get(StateKeys.WATERMARK_GENERATIONS);
    return current == null ? 0 : current.getGeneration(feedIndex);
  }

  private static void checkRange(StreamRange range) {
    RequestRules.checkStringLength(
        "range.stream", RequestRules.encodeUtf8("range.stream", range.stream()).length);
    RequestRules.checkStringLength(
        "range.group", RequestRules.encodeUtf8("range.group", range.group()).length);
    if (!range.streamId().isEmpty() || range.endOffset() > 0) {
      RequestRules.checkId("range.stream_id", range.streamId());
    }
    RequestRules.checkNotNegative("range.start_offset", range.startOffset());
    RequestRules.checkNotNegative(
        "range.end_offset less range.start_offset", range.endOffset() - range.startOffset());
    if (range.endLeaderEpoch() != null) {
      RequestRules.checkNotNegative("range.end_leader_epoch", range.endLeaderEpoch());
    }
    RequestRules.checkLabelCount(range.rejectedOffsets().size());

    if (range.partitionCount() > PipelineConfig.MAX_PARTITIONS_PER_SOURCE) {
      throw ServiceException.invalid(
          "range.partition_count must be at most %d, but is %d"
              .formatted(PipelineConfig.MAX_PARTITIONS_PER_SOURCE, range.partitionCount()));
    }
  }

  private byte[] encodeLabels(Batch batch, int sourceIndex, long now) {
    ByteWriter entries = new ByteWriter(batch.labels().size() * TYPICAL_ENTRY_BYTES);
    for (int index = 0; index < batch.labels().size(); index++) {
      Label label = batch.labels().get(index);
      try {
        RequestRules.checkId(label.aliased() ? "alias" : "request_id", label.requestId());
        RequestRules.checkNotNegative("revision", label.revision());
        rules.checkTime("label_time", label.labelTime(), now);
        if (label.labelId() != null) {
          RequestRules.checkId("label_id", label.labelId());
        }
        // An old event_time is valid: its prediction may still await an example, and redelivery
        // must not fail.
        if (label.eventTime() != null) {
          rules.checkTime("event_time", label.eventTime(), now);
        }
      } catch (ServiceException refusal) {
        throw qualifyRefusal(index, refusal);
      }
      LogEntries.writeLabel(
          entries,
          hasher,
          new LabelEvent(
              label.requestId(),
              label.labelTime(),
              label.revision(),
              label.value(),
              sourceIndex,
              batch.partition(),
              label.aliased(),
              !batch.coversOtherPartitions(),
              label.labelId(),
              label.eventTime(),
              label.dateOnly()));
    }
    return entries.toByteArray();
  }

  /** Prefixes the label's index to a refusal whose message starts with a field of the label. */
  public static ServiceException qualifyRefusal(int labelIndex, ServiceException refusal) {
    return qualifyRefusal("labels", labelIndex, refusal);
  }

  /** Prefixes {@code field[index].} to the message of {@code refusal}. */
  public static ServiceException qualifyRefusal(String field, int index, ServiceException refusal) {
    return new ServiceException(
        refusal.getCode(), field + "[" + index + "]." + refusal.getMessage());
  }

  public static int getSourceIndex(PipelineConfig config, String name) {
    List<String> names = config.labelSources().stream().map(LabelSource::name).toList();
    int index = names.indexOf(name);
    if (index < 0) {
      throw ServiceException.invalid(
          "source " + ServiceException.quoteName(name) + " is unknown; the sources are " + names);
    }
    return index;
  }
}
