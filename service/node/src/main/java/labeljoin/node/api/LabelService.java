package labeljoin.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import labeljoin.control.source.SourceProtocol;
import labeljoin.control.source.SourceProtocol.Report;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.RestorePoint;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.WatermarkGenerations;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.log.LogWriter;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.request.Failures;
import labeljoin.core.request.RequestRules;
import labeljoin.core.runtime.ClusterClock;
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

  /** The number of accepted events, and what the controller answered to a stream's range. */
  public record Receipt(
      int acceptedCount,
      @Nullable Long resumeOffset,
      @Nullable String knownStreamId,
      boolean replacesEarlierId,
      @Nullable String otherGroup,
      boolean awaitsResend,
      @Nullable Integer resumeLeaderEpoch) {}

  private static final long CLOCK_CHECK_TIMEOUT_MILLIS = 1000;
  private static final long CLOCK_POLL_MILLIS = 10;
  private static final long REPORT_TIMEOUT_MILLIS = 5000;
  private static final int TYPICAL_ENTRY_BYTES = 72;

  /** A label time that is a date, in any time zone, precedes its payment by less than this. */
  private static final long MAX_LABEL_LEAD_MILLIS = 2 * 86_400_000;

  private final PipelineConfig config;
  private final ClusterClock clock;
  private final ClusterState state;
  private final EventLoop loop;
  private final LogWriter log;
  private final @Nullable RestorePoint restorePoint;
  private final RequestRules rules;
  private final IdHasher hasher;
  private final List<LongConsumer> acceptedCounts = new ArrayList<>();
  private final LongConsumer acceptedAliasCount;

  public LabelService(NodeContext context, ClusterState state, LogWriter log) {
    this.state = state;
    loop = context.createLoop(Loop.LABELS);
    this.log = log;
    restorePoint = context.getCluster().restorePoint();
    config = context.getCluster().config();
    clock = context.getClusterClock();
    rules = new RequestRules(context, state);
    hasher = new IdHasher(context.getCluster().idHashKey());
    acceptedAliasCount =
        context
            .getMetrics()
            .addCounter(
                "aliases_accepted_total", "Aliases acknowledged, redelivered ones included.");
    for (PipelineConfig.LabelSource source : config.labelSources()) {
      acceptedCounts.add(
          context
              .getMetrics()
              .addCounter(
                  "labels_accepted_total",
                  "Label events acknowledged, redelivered ones included.",
                  "source",
                  source.name()));
    }
  }

  /**
   * Completes once the events are durable. Any failure other than {@code UNAVAILABLE} means that
   * nothing was stored.
   */
  public CompletableFuture<Receipt> append(Batch batch) {
    CompletableFuture<Receipt> result =
        clock.hasUncheckedStep()
            ? awaitClockCheck(CLOCK_CHECK_TIMEOUT_MILLIS).thenCompose(_ -> confirmAndAppend(batch))
            : confirmAndAppend(batch);
    return result.exceptionallyCompose(
        failure ->
            ServiceException.unwrap(failure) instanceof ServiceException refusal
                    && refusal.getCode() == ErrorCode.INVALID_ARGUMENT
                    && hasFutureTime(batch)
                ? rules.confirmRefusal(refusal).thenCompose(CompletableFuture::failedFuture)
                : result);
  }

  private boolean hasFutureTime(Batch batch) {
    return rules.isFarAhead(
        batch.labels().stream()
            .mapToLong(Label::getLatestTime)
            .reduce(batch.watermark(), Math::max));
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
  private CompletableFuture<Receipt> confirmAndAppend(Batch batch) {
    if (batch.watermark()
        <= clock.getEventTime() + clock.toEventDuration(ClusterClock.MAX_SKEW_MILLIS)) {
      return confirmSourcesAndAppend(batch);
    }
    return clock
        .checkWithPeer()
        .thenComposeAsync(
            confirmed ->
                confirmed
                    ? confirmSourcesAndAppend(batch)
                    : CompletableFuture.failedFuture(createUnconfirmedClockFailure()),
            loop);
  }

  private static ServiceException createUnconfirmedClockFailure() {
    return ServiceException.unavailable(
        "watermark cannot be checked until other nodes confirm this scorer's clock; retry on any scorer");
  }

  private CompletableFuture<Receipt> confirmSourcesAndAppend(Batch batch) {
    try {
      return state.isCurrent() || !needsCurrentSources(batch)
          ? encodeAndAppend(batch)
          : state.confirmCurrent().thenComposeAsync(_ -> encodeAndAppend(batch), loop);
    } catch (ServiceException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /**
   * The source's partition count decides whether a watermark holds for a whole feed, and whether an
   * added partition exists. For a batch with a range the controller decides.
   */
  private boolean needsCurrentSources(Batch batch) {
    return (batch.watermark() != Times.NONE && batch.range() == null)
        || batch.partition()
            >= config.labelSources().get(getSourceIndex(config, batch.source())).partitionCount();
  }

  /** Like {@link #append}; the result is the number of aliases. */
  public CompletableFuture<Integer> appendAliases(List<Alias> aliases) {
    try {
      return appendEntries(encodeAliases(aliases), 0, Times.NONE)
          .handle(
              (_, failure) -> {
                if (failure != null) {
                  throw Failures.toUnconfirmed(failure);
                }
                acceptedAliasCount.accept(aliases.size());
                return aliases.size();
              });
    } catch (ServiceException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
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
    int sourceIndex = getSourceIndex(config, batch.source());
    int partitionCount =
        SourceStates.getCurrent(state, config).getSource(sourceIndex).getPartitionCount();
    if (batch.range() != null) {
      checkRange(batch.range());
      partitionCount = Math.max(partitionCount, batch.range().partitionCount());
    }
    if (batch.partition() < 0 || batch.partition() >= partitionCount) {
      throw ServiceException.invalid(
          "partition must be from 0 to %d for source %s, but is %d"
              .formatted(partitionCount - 1, batch.source(), batch.partition()));
    }
    int labelCount = batch.labels().size();
    RequestRules.checkLabelCount(labelCount);
    if (batch.watermark() != Times.NONE && !clock.isConfirmed()) {
      throw createUnconfirmedClockFailure();
    }
    if (batch.watermark() != Times.NONE && batch.range() == null) {
      checkLabelsWereResent(sourceIndex, batch.source());
    }
    long now = clock.getEventTime();
    if (batch.watermark() != Times.NONE) {
      rules.checkTime("watermark", batch.watermark(), now);
    }
    byte[] entries = encodeLabels(batch, sourceIndex, now);
    int feedIndex = config.getFeedIndex(sourceIndex, batch.partition());
    long watermark = Math.min(batch.watermark(), now);
    int feedCount = config.labelSources().get(sourceIndex).partitionCount();
    boolean sharesFeed = batch.partition() % feedCount + feedCount < partitionCount;
    Supplier<CompletableFuture<Receipt>> append =
        () ->
            batch.range() != null || (sharesFeed && watermark != Times.NONE)
                ? appendEntries(entries, feedIndex, Times.NONE)
                    .thenComposeAsync(
                        _ ->
                            reportBatch(
                                new Report(
                                    sourceIndex,
                                    batch.partition(),
                                    labelCount,
                                    (int)
                                        batch.labels().stream()
                                            .filter(label -> label.value() == LabelValue.FRAUD)
                                            .count(),
                                    watermark,
                                    batch.range())),
                        loop)
                : appendEntries(entries, feedIndex, watermark)
                    .thenApply(_ -> new Receipt(labelCount, null, null, false, null, false, null));
    CompletableFuture<Receipt> receipt =
        batch.coversOtherPartitions() && feedCount > 1 && labelCount > 0
            ? reportImport(sourceIndex, batch.labels()).thenCompose(_ -> append.get())
            : append.get();
    return receipt.handle(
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
          acceptedCounts.get(sourceIndex).accept(labelCount);
          return result;
        });
  }

  /** Precedes the labels, so that no frontier is estimated from their partition. */
  private CompletableFuture<?> reportImport(int sourceIndex, List<Label> labels) {
    long labelTime = labels.stream().mapToLong(Label::labelTime).max().orElseThrow();
    SourceProtocol.Import report =
        new SourceProtocol.Import(
            sourceIndex,
            new SourceStates.ImportedLabels(
                Math.clamp(clock.getEventTime(), labelTime, labelTime + MAX_LABEL_LEAD_MILLIS),
                labels.size()));
    return state.callController(SourceProtocol.IMPORT, report, REPORT_TIMEOUT_MILLIS, loop);
  }

  /** After a restore, a watermark would pass the labels that only the lost cluster had. */
  private void checkLabelsWereResent(int sourceIndex, String source) {
    if (restorePoint == null) {
      return;
    }
    SourceStates sources = state.get(StateKeys.SOURCES);
    if (sources == null) {
      throw ServiceException.unavailable(
          "watermark cannot be checked until this scorer knows the sources' states; retry on any scorer");
    } else if (sources.getSource(sourceIndex).awaitsResend()) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "watermark is refused, since the cluster was restored to cut %d. Send the later labels of source %s again, without a watermark, and run `labeljoin sources resume %s`"
              .formatted(restorePoint.cut(), source, source));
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
    return current == null ? 0 : current.generations()[feedIndex];
  }

  /** Logs the watermarks that a removed partition of the source has held back. */
  public CompletableFuture<?> logReleasedWatermarks(int sourceIndex) {
    int feedCount = config.labelSources().get(sourceIndex).partitionCount();
    int addedCount =
        SourceStates.getCurrent(state, config).getSource(sourceIndex).getMaxPartitionCount()
            - feedCount;
    CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
    for (int partition = 0; partition < Math.min(feedCount, addedCount); partition++) {
      Report report = new Report(sourceIndex, partition, 0, 0, Times.NONE, null);
      previous = previous.thenComposeAsync(_ -> reportBatch(report), loop);
    }
    return previous;
  }

  /** Logs the watermark that the controller allows for the feed, unless a cut has it already. */
  private CompletableFuture<Receipt> reportBatch(Report report) {
    int feedIndex = config.getFeedIndex(report.sourceIndex(), report.partition());
    return state
        .callController(SourceProtocol.REPORT, report, REPORT_TIMEOUT_MILLIS, loop)
        .thenCompose(
            outcome -> {
              CutSummary cut = state.get(StateKeys.NEWEST_CUT);
              // The controller may still remember a partition's watermark from the future.
              long watermark =
                  getGeneration(feedIndex) == 0
                      ? outcome.feedWatermark()
                      : Math.min(outcome.feedWatermark(), report.watermark());
              boolean isNew = cut == null || watermark > cut.watermarks()[feedIndex];
              return appendEntries(new byte[0], feedIndex, isNew ? watermark : Times.NONE)
                  .thenApply(
                      _ ->
                          new Receipt(
                              report.labelCount(),
                              outcome.resumeOffset(),
                              outcome.knownStreamId(),
                              outcome.replacesEarlierId(),
                              outcome.otherGroup(),
                              outcome.awaitsResend(),
                              outcome.resumeLeaderEpoch()));
            });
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
    RequestRules.checkLabelCount(range.rejectedFraudOffsets().size());
    RequestRules.checkBatchSize("range.gap_bounds, in pairs,", range.gapBounds().size() / 2);
    long previousBound = range.startOffset();
    for (long bound : range.gapBounds()) {
      if (bound < previousBound || bound > range.endOffset() || range.gapBounds().size() % 2 != 0) {
        throw ServiceException.invalid(
            "range.gap_bounds must be ascending pairs of offsets in the range");
      }
      previousBound = bound;
    }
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
              true,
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
    List<String> names =
        config.labelSources().stream().map(PipelineConfig.LabelSource::name).toList();
    int index = names.indexOf(name);
    if (index < 0) {
      throw ServiceException.invalid(
          "source " + RequestRules.quoteName(name) + " is unknown; the sources are " + names);
    }
    return index;
  }
}
