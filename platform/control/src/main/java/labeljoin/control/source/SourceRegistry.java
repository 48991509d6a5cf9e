package labeljoin.control.source;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.Report;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.SourceStates.ImportedLabels;
import labeljoin.core.cluster.SourceStates.PartitionCount;
import labeljoin.core.cluster.SourceStates.SourceState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Endpoint.Empty;
import org.jspecify.annotations.Nullable;

/**
 * Commits and publishes {@link StateKeys#SOURCES}, and decides the watermarks that one scorer
 * cannot decide alone.
 *
 * <p>The log and the cuts have one watermark per configured partition, its feed. An added partition
 * shares a feed, which gets the lowest watermark of its partitions. A connector's watermark counts
 * only if the cluster has every earlier message of its stream, and few were rejected. Those
 * positions are in the metadata, so a restore takes them back together with the labels.
 */
public final class SourceRegistry {
  public static final String KEY_PREFIX = "control.source.";
  private static final String HEALTH_COMPONENT = "control.sources";
  private static final Envelope SOURCE_ENVELOPE = new Envelope("LJQS", 1);
  private static final Envelope PARTITION_ENVELOPE = new Envelope("LJQP", 2, 1);
  private static final long HEALTH_INTERVAL_MILLIS = 1000;
  private static final int MAX_RESIZE_COUNT = 1024;
  private static final int MAX_IMPORT_DAY_COUNT = 128;

  /** Fewer rejections in one sample are counted, but hold nothing. */
  private static final int MIN_HOLDING_REJECTION_COUNT = 10;

  /**
   * A sample starts at a rejection and ends at this many messages, so that the past dilutes no
   * fault.
   */
  private static final int SAMPLE_MESSAGE_COUNT = 1000;

  /** Shorter runs of consecutive rejections occur by chance at a tolerated rate. */
  private static final int MIN_RUN_LENGTH = 3;

  /** A run outlasts later rejections for as many messages as a connector reads at once. */
  private static final int RUN_RETENTION_OFFSET_COUNT = 10_000;

  /**
   * {@code resizedCount} is the partition count that an operator last set, or 0. The fraud sample
   * has only the messages that are or may be fraud labels.
   */
  private record StoredSource(
      SourceState state,
      long sampleMessageCount,
      long sampleRejectedCount,
      int resizedCount,
      long fraudSampleMessageCount,
      long fraudSampleRejectedCount) {
    /** Creates a source whose samples are empty. */
    static StoredSource create(SourceState state, int resizedCount) {
      return new StoredSource(state, 0, 0, resizedCount, 0, 0);
    }
  }

  private final ControllerTerm term;
  private final PipelineConfig config;

  /** The state after every requested change, committed or not, as is {@link #partitions}. */
  private final List<StoredSource> sources = new ArrayList<>();

  private final Map<String, PartitionProgress> partitions = new TreeMap<>();
  private final StreamReaders readers = new StreamReaders();
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);

  public SourceRegistry(ControllerTerm term) {
    this.term = term;
    config = term.getContext().getCluster().config();
  }

  /** Returns whether {@code key} holds a source partition's watermark and stream positions. */
  public static boolean isPartitionKey(String key) {
    return key.startsWith(KEY_PREFIX) && key.indexOf('.', KEY_PREFIX.length()) >= 0;
  }

  /** Sets {@link SourceState#awaitsResend} of every source in the {@code metadata} of a backup. */
  public static void requireResend(Map<String, byte[]> metadata, PipelineConfig config) {
    List<SourceState> initial = SourceStates.createInitial(config).sources();
    for (int sourceIndex = 0; sourceIndex < initial.size(); sourceIndex++) {
      byte[] value = metadata.get(getSourceKey(sourceIndex));
      StoredSource stored =
          value == null
              ? StoredSource.create(initial.get(sourceIndex), 0)
              : SOURCE_ENVELOPE.decode(value, StoredSource.class);
      SourceState state = stored.state;
      metadata.put(
          getSourceKey(sourceIndex),
          SOURCE_ENVELOPE.encode(
              new StoredSource(
                  new SourceState(
                      state.partitionCounts(),
                      state.rejectedCount(),
                      state.held(),
                      true,
                      state.importEndTime(),
                      state.recentImports()),
                  0,
                  0,
                  stored.resizedCount,
                  0,
                  0)));
    }
  }

  public CompletableFuture<?> loadSources() {
    return term.read(KEY_PREFIX)
        .thenAccept(
            values -> {
              for (SourceState initial : SourceStates.createInitial(config).sources()) {
                byte[] value = values.get(getSourceKey(sources.size()));
                sources.add(
                    value == null
                        ? StoredSource.create(initial, 0)
                        : SOURCE_ENVELOPE.decode(value, StoredSource.class));
              }
              values.forEach(
                  (key, value) -> {
                    if (isPartitionKey(key)) {
                      partitions.put(key, decodeProgress(key, value));
                    }
                  });
              term.publish(StateKeys.SOURCES, getStates());
            });
  }

  private PartitionProgress decodeProgress(String key, byte[] value) {
    PartitionProgress progress = PARTITION_ENVELOPE.decode(value, PartitionProgress.class);
    int sourceIndex = Integer.parseInt(key, KEY_PREFIX.length(), key.lastIndexOf('.'), 10);
    return Envelope.readFormatVersion(value) == 1
        ? progress.convertFormat1(sources.get(sourceIndex).state.held())
        : progress;
  }

  /** Starts to serve reports. The newest cut must have been published. */
  public void start() {
    term.serve(SourceProtocol.REPORT, (_, report) -> applyReport(report));
    term.serve(SourceProtocol.IMPORT, (_, report) -> recordImport(report));
    term.getLoop().repeatMillis(HEALTH_INTERVAL_MILLIS, this::reportHealth);
    term.getLoop()
        .repeatMillis(
            HEALTH_INTERVAL_MILLIS, () -> readers.removeSilentGroups(getMonotonicMillis()));
  }

  private long getMonotonicMillis() {
    return term.getContext().getClock().getMonotonicMillis();
  }

  /** Sets a source's partition count, which cannot be below the configured one. */
  public CompletableFuture<?> resizeSource(int sourceIndex, int partitionCount) {
    Map<String, byte[]> puts = new TreeMap<>();
    setPartitionCount(sourceIndex, partitionCount, puts);
    StoredSource stored = sources.get(sourceIndex);
    putSource(
        sourceIndex,
        new StoredSource(
            stored.state,
            stored.sampleMessageCount,
            stored.sampleRejectedCount,
            partitionCount,
            stored.fraudSampleMessageCount,
            stored.fraudSampleRejectedCount),
        puts);
    return commit(puts);
  }

  /** Ends a source's holds, or only its wait for {@code retiredStream} if that is set. */
  public CompletableFuture<?> resumeSource(
      int sourceIndex, @Nullable String retiredStream, boolean acceptsRejected) {
    SourceState state = sources.get(sourceIndex).state;
    if (retiredStream == null && state.awaitsResend() && state.held() && !acceptsRejected) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "source %1$s is held by rejected messages as well as by the restore; send those labels again too, then run `labeljoin sources resume %1$s --accept-rejected`"
              .formatted(config.labelSources().get(sourceIndex).name()));
    }
    Map<String, byte[]> puts = new TreeMap<>();
    if (retiredStream != null) {
      setPartitionCount(sourceIndex, countRemainingPartitions(sourceIndex, retiredStream), puts);
    }
    // A partition that a resize removed keeps its positions, and may return.
    int maxCount = state.getMaxPartitionCount();
    for (int partition = 0; partition < maxCount; partition++) {
      PartitionProgress progress = getProgress(sourceIndex, partition);
      putProgress(
          sourceIndex,
          partition,
          retiredStream == null
              ? progress.clearRejectedOffsets()
              : progress.hasStream(retiredStream)
                  ? progress.clearStreamWatermark().removeStream(retiredStream)
                  : progress,
          puts);
    }
    if (retiredStream != null) {
      return commit(puts);
    }
    putSource(
        sourceIndex,
        new StoredSource(
            new SourceState(
                state.partitionCounts(),
                state.rejectedCount(),
                false,
                false,
                state.importEndTime(),
                state.recentImports()),
            0,
            0,
            sources.get(sourceIndex).resizedCount,
            0,
            0),
        puts);
    return commit(puts);
  }

  /**
   * Leaves out the added partitions that only {@code stream} has, since they would never advance.
   */
  private int countRemainingPartitions(int sourceIndex, String stream) {
    int count = sources.get(sourceIndex).state.getPartitionCount();
    PartitionProgress first = getProgress(sourceIndex, 0);
    List<PartitionProgress.Position> others = first.removeStream(stream).positions();
    boolean isWidest =
        first.positions().stream()
            .anyMatch(
                position -> position.stream().equals(stream) && position.partitionCount() == count);
    // A position of release 0.3.0 has no partition count.
    if (!isWidest || others.stream().anyMatch(position -> position.partitionCount() == 0)) {
      return count;
    }
    return others.stream()
        .mapToInt(PartitionProgress.Position::partitionCount)
        .reduce(
            Math.max(
                config.labelSources().get(sourceIndex).partitionCount(),
                sources.get(sourceIndex).resizedCount),
            Math::max);
  }

  /**
   * Stops waiting for the partitions that only the stream's earlier id had. The others take over
   * their labels, and so their lowest watermark.
   */
  private void removeReplacedPartitions(
      int sourceIndex, StreamRange range, Map<String, byte[]> puts) {
    int count = Math.max(1, range.partitionCount());
    setPartitionCount(
        sourceIndex, Math.max(count, countRemainingPartitions(sourceIndex, range.stream())), puts);
    long lowestWatermark = Long.MAX_VALUE;
    for (int partition = sources.get(sourceIndex).state.getMaxPartitionCount() - 1;
        partition >= 0;
        partition--) {
      PartitionProgress progress = getProgress(sourceIndex, partition);
      if (partition < count) {
        putProgress(
            sourceIndex, partition, progress.limitWatermark(range.stream(), lowestWatermark), puts);
      } else if (progress.hasOtherId(range)) {
        lowestWatermark = Math.min(lowestWatermark, progress.watermark());
        putProgress(sourceIndex, partition, progress.removeStream(range.stream()), puts);
      }
    }
  }

  private CompletableFuture<Empty> recordImport(SourceProtocol.Import report) {
    StoredSource stored = sources.get(report.sourceIndex());
    SourceState state = stored.state;
    TreeMap<Long, ImportedLabels> importsByDay =
        Stream.concat(state.recentImports().stream(), Stream.of(report.labels()))
            .collect(
                Collectors.toMap(
                    labels -> TimeUnit.MILLISECONDS.toDays(labels.endTime()),
                    labels -> labels,
                    (first, second) ->
                        new ImportedLabels(
                            Math.max(first.endTime(), second.endTime()),
                            first.count() + second.count()),
                    TreeMap::new));
    long importEndTime = state.importEndTime();
    if (importsByDay.size() > MAX_IMPORT_DAY_COUNT) {
      importEndTime = Math.max(importEndTime, importsByDay.pollFirstEntry().getValue().endTime());
    }
    Map<String, byte[]> puts = new TreeMap<>();
    putSource(
        report.sourceIndex(),
        new StoredSource(
            new SourceState(
                state.partitionCounts(),
                state.rejectedCount(),
                state.held(),
                state.awaitsResend(),
                importEndTime,
                List.copyOf(importsByDay.values())),
            stored.sampleMessageCount,
            stored.sampleRejectedCount,
            stored.resizedCount,
            stored.fraudSampleMessageCount,
            stored.fraudSampleRejectedCount),
        puts);
    return commit(puts).thenApply(_ -> new Empty());
  }

  private CompletableFuture<Outcome> applyReport(Report report) {
    int sourceIndex = report.sourceIndex();
    PartitionProgress previous = getProgress(sourceIndex, report.partition());
    boolean awaitsResend = sources.get(sourceIndex).state.awaitsResend();
    PartitionProgress progress;
    Map<String, byte[]> puts = new TreeMap<>();
    StreamRange range = report.range();
    if (range == null) {
      progress = previous.raiseWatermark(report.watermark());
    } else if (range.streamId().isEmpty()) {
      progress = previous.announceStream(range);
    } else {
      String otherGroup = readers.findOtherGroup(sourceIndex, range, getMonotonicMillis());
      if (otherGroup != null) {
        return CompletableFuture.completedFuture(
            new Outcome(Times.NONE, null, null, false, otherGroup, awaitsResend, null));
      }
      String knownStreamId = previous.findConflictingId(range, awaitsResend);
      long storedOffset = previous.getStoredOffset(range);
      if (knownStreamId != null
          || range.startOffset() > storedOffset
          || previous.needsValidation(range)) {
        return CompletableFuture.completedFuture(
            new Outcome(
                Times.NONE,
                knownStreamId == null ? Math.min(storedOffset, range.startOffset()) : null,
                knownStreamId,
                previous.replacesEarlierId(range.stream()),
                null,
                awaitsResend,
                previous.getLeaderEpoch(range)));
      }
      previous.checkStreamCount(range.stream());
      if (report.partition() == 0 && previous.hasOtherId(range)) {
        removeReplacedPartitions(sourceIndex, range, puts);
        previous = getProgress(sourceIndex, 0);
      }
      if (previous.hasOtherId(range)) {
        updatePartitions(
            sourceIndex,
            other ->
                other.hasOtherId(range) ? other.limitWatermark(range.stream(), Times.NONE) : other,
            puts);
        previous = getProgress(sourceIndex, report.partition());
      }
      if (range.partitionCount() > sources.get(sourceIndex).state.getPartitionCount()) {
        setPartitionCount(sourceIndex, range.partitionCount(), puts);
      }
      List<Long> recentOffsets = new ArrayList<>(previous.getRecentRejectedOffsets(range));
      if (range.endOffset() > storedOffset) {
        List<Long> rejectedOffsets =
            range.rejectedOffsets().stream()
                .filter(offset -> offset >= storedOffset)
                .sorted()
                .toList();
        recentOffsets.addAll(rejectedOffsets);
        removeGaps(recentOffsets, range.gapBounds(), storedOffset);
        countFraudMessages(
            sourceIndex,
            Math.min(report.fraudCount(), countValidMessages(range)),
            range.rejectedFraudOffsets().stream().filter(offset -> offset >= storedOffset).count(),
            puts);
        countMessages(
            sourceIndex,
            (int) Math.min(report.labelCount(), countValidMessages(range)),
            rejectedOffsets.size(),
            !rejectedOffsets.isEmpty()
                && (hasRejectionBurst(recentOffsets)
                    || hasSpreadBurst(report, range, recentOffsets)),
            puts);
      }
      progress =
          previous.addRange(
              range, report.watermark(), selectRecentOffsets(recentOffsets, range.endOffset()));
    }
    if (range != null
        && report.partition() == 0
        && !previous.hasStream(range.stream())
        && progress.hasStream(range.stream())
        && !previous.positions().isEmpty()) {
      // A partition that is ahead of its feed would pass the labels of the added stream.
      updatePartitions(sourceIndex, PartitionProgress::clearStreamWatermark, puts);
      progress = progress.clearStreamWatermark();
    }
    SourceState state = sources.get(sourceIndex).state;
    boolean isHeld = state.held() || state.awaitsResend();
    if (range != null && !isHeld) {
      progress = progress.raiseToLowestStream(report.partition(), getProgress(sourceIndex, 0));
    }
    putProgress(sourceIndex, report.partition(), progress, puts);
    boolean replacesEarlierId = range != null && progress.replacesEarlierId(range.stream());
    // A resize below a stream's partition count lasts only until that stream reports.
    boolean lacksPartitions =
        (range != null || report.watermark() == Times.NONE)
            && getProgress(sourceIndex, 0).positions().stream()
                .anyMatch(position -> position.partitionCount() > state.getPartitionCount());
    long feedWatermark =
        awaitsResend || lacksPartitions
            ? Times.NONE
            : listFeedPartitions(sourceIndex, report.partition())
                .mapToLong(partition -> getProgress(sourceIndex, partition).watermark())
                .min()
                .orElse(Times.NONE);
    return commit(puts)
        .thenApply(
            _ ->
                new Outcome(
                    feedWatermark, null, null, replacesEarlierId, null, awaitsResend, null));
  }

  /**
   * Raises each offset by the length of the later gaps, so that differences count messages. The
   * gaps before {@code storedOffset} were removed earlier.
   */
  private static void removeGaps(
      List<Long> sortedOffsets, List<Long> gapBounds, long storedOffset) {
    long gapLength = 0;
    int boundIndex = gapBounds.size() - 2;
    for (int index = sortedOffsets.size() - 1; index >= 0; index--) {
      long offset = sortedOffsets.get(index);
      for (;
          boundIndex >= 0 && gapBounds.get(boundIndex + 1) > Math.max(offset, storedOffset);
          boundIndex -= 2) {
        gapLength +=
            gapBounds.get(boundIndex + 1) - Math.max(gapBounds.get(boundIndex), storedOffset);
      }
      sortedOffsets.set(index, offset + gapLength);
    }
  }

  private void updatePartitions(
      int sourceIndex, UnaryOperator<PartitionProgress> update, Map<String, byte[]> puts) {
    int maxCount = sources.get(sourceIndex).state.getMaxPartitionCount();
    for (int partition = 0; partition < maxCount; partition++) {
      putProgress(sourceIndex, partition, update.apply(getProgress(sourceIndex, partition)), puts);
    }
  }

  private void putProgress(
      int sourceIndex, int partition, PartitionProgress progress, Map<String, byte[]> puts) {
    if (!progress.equals(getProgress(sourceIndex, partition))) {
      String key = getPartitionKey(sourceIndex, partition);
      partitions.put(key, progress);
      puts.put(key, PARTITION_ENVELOPE.encode(progress));
    }
  }

  private void setPartitionCount(int sourceIndex, int count, Map<String, byte[]> puts) {
    PipelineConfig.LabelSource source = config.labelSources().get(sourceIndex);
    StoredSource stored = sources.get(sourceIndex);
    if (count < source.partitionCount() || count > PipelineConfig.MAX_PARTITIONS_PER_SOURCE) {
      throw ServiceException.invalid(
          "partitions must be from %d, as configured for source %s, to %d"
              .formatted(
                  source.partitionCount(),
                  source.name(),
                  PipelineConfig.MAX_PARTITIONS_PER_SOURCE));
    } else if (count == stored.state.getPartitionCount()) {
      return;
    } else if (stored.state.partitionCounts().size() > MAX_RESIZE_COUNT) {
      throw ServiceException.invalid(
          "partitions of source "
              + source.name()
              + " has changed "
              + MAX_RESIZE_COUNT
              + " times, which is the limit");
    }
    List<PartitionCount> counts = new ArrayList<>(stored.state.partitionCounts());
    counts.add(
        new PartitionCount(
            Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT)).number() + 1, count));
    putSource(
        sourceIndex,
        new StoredSource(
            new SourceState(
                List.copyOf(counts),
                stored.state.rejectedCount(),
                stored.state.held(),
                stored.state.awaitsResend(),
                stored.state.importEndTime(),
                stored.state.recentImports()),
            stored.sampleMessageCount,
            stored.sampleRejectedCount,
            stored.resizedCount,
            stored.fraudSampleMessageCount,
            stored.fraudSampleRejectedCount),
        puts);
  }

  /**
   * Rejected messages are undelivered labels, so their share must leave the completeness threshold
   * met.
   */
  private void countMessages(
      int sourceIndex,
      int labelCount,
      int rejectedCount,
      boolean hasBurst,
      Map<String, byte[]> puts) {
    StoredSource stored = sources.get(sourceIndex);
    if (rejectedCount == 0 && (labelCount == 0 || stored.sampleRejectedCount == 0)) {
      return;
    }
    long messageSum = stored.sampleMessageCount + labelCount + rejectedCount;
    long rejectedSum = stored.sampleRejectedCount + rejectedCount;
    boolean held = stored.state.held() || hasBurst || exceedsThreshold(rejectedSum, messageSum);
    boolean endsSample = messageSum >= SAMPLE_MESSAGE_COUNT;
    putSource(
        sourceIndex,
        new StoredSource(
            new SourceState(
                stored.state.partitionCounts(),
                stored.state.rejectedCount() + rejectedCount,
                held,
                stored.state.awaitsResend(),
                stored.state.importEndTime(),
                stored.state.recentImports()),
            endsSample ? 0 : messageSum,
            endsSample ? 0 : rejectedSum,
            stored.resizedCount,
            stored.fraudSampleMessageCount,
            stored.fraudSampleRejectedCount),
        puts);
  }

  /** The threshold applies to the fraud labels alone too, which the others would dilute. */
  private void countFraudMessages(
      int sourceIndex, long fraudCount, long rejectedCount, Map<String, byte[]> puts) {
    StoredSource stored = sources.get(sourceIndex);
    if (rejectedCount == 0 && (fraudCount == 0 || stored.fraudSampleRejectedCount == 0)) {
      return;
    }
    long messageSum = stored.fraudSampleMessageCount + fraudCount + rejectedCount;
    long rejectedSum = stored.fraudSampleRejectedCount + rejectedCount;
    boolean endsSample = messageSum >= SAMPLE_MESSAGE_COUNT;
    putSource(
        sourceIndex,
        new StoredSource(
            new SourceState(
                stored.state.partitionCounts(),
                stored.state.rejectedCount(),
                stored.state.held() || exceedsThreshold(rejectedSum, messageSum),
                stored.state.awaitsResend(),
                stored.state.importEndTime(),
                stored.state.recentImports()),
            stored.sampleMessageCount,
            stored.sampleRejectedCount,
            stored.resizedCount,
            endsSample ? 0 : messageSum,
            endsSample ? 0 : rejectedSum),
        puts);
  }

  private boolean exceedsThreshold(long rejectedCount, long messageCount) {
    return rejectedCount >= MIN_HOLDING_REJECTION_COUNT
        && rejectedCount > (1 - config.completenessThreshold()) * messageCount;
  }

  /** A message can have many labels, but a rejected one counts once. */
  private static long countValidMessages(StreamRange range) {
    long count = range.endOffset() - range.startOffset() - range.rejectedOffsets().size();
    for (int index = 0; index < range.gapBounds().size(); index += 2) {
      count -= range.gapBounds().get(index + 1) - range.gapBounds().get(index);
    }
    return Math.max(0, count);
  }

  /**
   * Applies the rule to each run of one partition's messages, which the source's sample could
   * dilute or split.
   */
  private boolean hasRejectionBurst(List<Long> sortedOffsets) {
    for (int first = 0; first < sortedOffsets.size(); first++) {
      for (int last = first + MIN_HOLDING_REJECTION_COUNT - 1;
          last < sortedOffsets.size();
          last++) {
        long messageCount = sortedOffsets.get(last) - sortedOffsets.get(first) + 1;
        if (messageCount > SAMPLE_MESSAGE_COUNT) {
          break;
        } else if (last - first + 1 > (1 - config.completenessThreshold()) * messageCount) {
          return true;
        }
      }
    }
    return false;
  }

  /** A producer spreads one run of rejections over the partitions, whose order a backlog hides. */
  private boolean hasSpreadBurst(Report report, StreamRange range, List<Long> recentOffsets) {
    int sourceIndex = report.sourceIndex();
    return IntStream.range(0, sources.get(sourceIndex).state.getPartitionCount())
            .mapToObj(
                partition ->
                    partition == report.partition()
                        ? recentOffsets
                        : getProgress(sourceIndex, partition).getRecentRejectedOffsets(range))
            .mapToInt(offsets -> listOffsetsInRuns(offsets).size())
            .sum()
        >= MIN_HOLDING_REJECTION_COUNT;
  }

  /** Returns the rejections that a later burst may continue, in this partition or another. */
  private static List<Long> selectRecentOffsets(List<Long> sortedOffsets, long endOffset) {
    return Stream.concat(
            sortedOffsets.reversed().stream().limit(MIN_HOLDING_REJECTION_COUNT - 1),
            listOffsetsInRuns(sortedOffsets).reversed().stream()
                .limit(MIN_HOLDING_REJECTION_COUNT - 1)
                .filter(offset -> endOffset - offset <= RUN_RETENTION_OFFSET_COUNT))
        .distinct()
        .sorted()
        .toList();
  }

  private static List<Long> listOffsetsInRuns(List<Long> sortedOffsets) {
    List<Long> offsets = new ArrayList<>();
    for (int start = 0, end = 1; end <= sortedOffsets.size(); end++) {
      if (end == sortedOffsets.size() || sortedOffsets.get(end) != sortedOffsets.get(end - 1) + 1) {
        if (end - start >= MIN_RUN_LENGTH) {
          offsets.addAll(sortedOffsets.subList(start, end));
        }
        start = end;
      }
    }
    return offsets;
  }

  private void putSource(int sourceIndex, StoredSource source, Map<String, byte[]> puts) {
    sources.set(sourceIndex, source);
    puts.put(getSourceKey(sourceIndex), SOURCE_ENVELOPE.encode(source));
  }

  /** Completes once {@code puts} and every earlier change are committed. */
  private CompletableFuture<?> commit(Map<String, byte[]> puts) {
    if (!puts.isEmpty()) {
      SourceStates states = getStates();
      lastCommit =
          term.write(puts, Set.of()).thenRun(() -> term.publish(StateKeys.SOURCES, states));
    }
    return lastCommit;
  }

  private void reportHealth() {
    List<WaitReason> reasons = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      String name = config.labelSources().get(sourceIndex).name();
      if (sources.get(sourceIndex).state.held()) {
        reasons.add(WaitReason.Code.MESSAGE_REJECTED.createReason(name));
      }
      if (sources.get(sourceIndex).state.awaitsResend()) {
        reasons.add(WaitReason.Code.RESEND_UNCONFIRMED.createReason(name));
      }
      addLagReason(sourceIndex, reasons);
      addStreamLagReason(sourceIndex, reasons);
    }
    term.reportHealth(HEALTH_COMPONENT, new Health(0, reasons, List.of()));
  }

  /** A cut shows one watermark for the partitions of a feed, and so not which of them is behind. */
  private void addLagReason(int sourceIndex, List<WaitReason> reasons) {
    PipelineConfig.LabelSource source = config.labelSources().get(sourceIndex);
    int count = sources.get(sourceIndex).state.getPartitionCount();
    for (int feed = 0;
        feed < Math.min(source.partitionCount(), count - source.partitionCount());
        feed++) {
      List<Integer> byWatermark =
          listFeedPartitions(sourceIndex, feed)
              .boxed()
              .sorted(
                  Comparator.comparingLong(
                      partition -> getProgress(sourceIndex, partition).watermark()))
              .toList();
      long lowest = getProgress(sourceIndex, byWatermark.getFirst()).watermark();
      if (lowest + getMaxLagMillis()
          < getProgress(sourceIndex, byWatermark.getLast()).watermark()) {
        reasons.add(
            WaitReason.Code.PARTITION_LAGGING.createReason(
                source.name(), byWatermark.getFirst(), byWatermark.getLast()));
        return;
      }
    }
  }

  private IntStream listFeedPartitions(int sourceIndex, int partition) {
    int feedCount = config.labelSources().get(sourceIndex).partitionCount();
    int count = sources.get(sourceIndex).state.getPartitionCount();
    return IntStream.iterate(partition % feedCount, next -> next < count, next -> next + feedCount);
  }

  private void addStreamLagReason(int sourceIndex, List<WaitReason> reasons) {
    for (int partition = 0;
        partition < sources.get(sourceIndex).state.getPartitionCount();
        partition++) {
      PartitionProgress progress = getProgress(sourceIndex, partition);
      List<PartitionProgress.Position> byWatermark =
          progress.positions().stream()
              .sorted(Comparator.comparingLong(PartitionProgress.Position::watermark))
              .toList();
      if (byWatermark.size() > 1
          && byWatermark.getFirst().watermark() + getMaxLagMillis()
              < byWatermark.getLast().watermark()) {
        reasons.add(
            WaitReason.Code.TOPIC_LAGGING.createReason(
                config.labelSources().get(sourceIndex).name(),
                byWatermark.getFirst().stream(),
                byWatermark.getLast().stream()));
        return;
      }
    }
  }

  private long getMaxLagMillis() {
    return Math.max(
        config.trainingIntervalMillis(),
        term.getContext().getClusterClock().toEventDuration(10_000));
  }

  private PartitionProgress getProgress(int sourceIndex, int partition) {
    return partitions.getOrDefault(getPartitionKey(sourceIndex, partition), PartitionProgress.NONE);
  }

  private SourceStates getStates() {
    return new SourceStates(sources.stream().map(StoredSource::state).toList());
  }

  private static String getSourceKey(int sourceIndex) {
    return KEY_PREFIX + sourceIndex;
  }

  private static String getPartitionKey(int sourceIndex, int partition) {
    return getSourceKey(sourceIndex) + "." + partition;
  }
}
