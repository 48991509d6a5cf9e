package labeljoin.control.source;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import labeljoin.control.source.PartitionFacts.Position;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.control.source.SourceProtocol.Report;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.SourceStates;
import labeljoin.core.cluster.SourceStates.HeldPartition;
import labeljoin.core.cluster.SourceStates.SourceState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.runtime.Endpoint.Empty;

/**
 * Commits the {@link SourceFacts} and the alias watermark, and publishes {@link StateKeys#SOURCES}.
 *
 * <p>The log has one watermark per configured partition, its feed. Those that one scorer cannot
 * decide alone are reported here instead: a connector's, that of a partition which shares its feed,
 * and the aliases'. Cuts take them from a {@link Snapshot}. The facts are in the metadata, so a
 * restore takes them back together with the labels.
 */
public final class SourceRegistry {
  /**
   * What the facts prove to a cut that holds all that was acknowledged before they were read.
   *
   * @param watermarks by feed index
   */
  public record Snapshot(long[] watermarks, SourceProgress progress) {
    public long getHighestWatermark() {
      return LongStream.concat(
              Arrays.stream(watermarks),
              progress.partitionWatermarks().values().stream()
                  .flatMap(List::stream)
                  .mapToLong(Long::longValue))
          .reduce(progress.aliasWatermark(), Math::max);
    }
  }

  private static final String HEALTH_COMPONENT = "control.sources";
  private static final long HEALTH_INTERVAL_MILLIS = 1000;
  private static final int MAX_NAMED_HOLD_COUNT = 4;

  private final ControllerTerm term;
  private final Supplier<PipelineConfig> configSupplier;
  private PipelineConfig config;

  /** By source index: the facts after every requested change, committed or not. */
  private final List<SourceFacts> sources = new ArrayList<>();

  /**
   * By feed index: the highest that the facts have proved, since a later event may come before the
   * next snapshot and lower it.
   */
  private long[] feedWatermarks = new long[0];

  private final StreamReaders readers = new StreamReaders();
  private long aliasWatermark = Times.NONE;
  private Runnable changeListener = () -> {};
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(null);

  public SourceRegistry(ControllerTerm term, Supplier<PipelineConfig> configSupplier) {
    this.term = term;
    this.configSupplier = configSupplier;
    config = configSupplier.get();
  }

  /**
   * Follows the configuration, and takes the facts of each new source from {@code stored}. One
   * without stored facts may have been added after the backup, so it awaits a resend while any
   * other does.
   */
  private void addMissingSources(Map<String, byte[]> stored) {
    config = configSupplier.get();
    feedWatermarks = Times.extendArray(feedWatermarks, config.getFeedCount());
    int knownCount = sources.size();
    while (sources.size() < config.labelSources().size()) {
      sources.add(SourceStorage.decodeSource(stored, config, sources.size()));
    }
    for (int sourceIndex = knownCount; sourceIndex < sources.size(); sourceIndex++) {
      if (!stored.containsKey(SourceStorage.getHeaderKey(sourceIndex))
          && getStates().awaitsAnyResend()) {
        var _ = putSource(sourceIndex, sources.get(sourceIndex).requireResend());
      }
    }
  }

  private SourceFacts getSource(int sourceIndex) {
    addMissingSources(Map.of());
    return sources.get(sourceIndex);
  }

  public CompletableFuture<?> loadSources() {
    return term.read(SourceStorage.KEY_PREFIX)
        .thenCompose(
            stored -> {
              Map<String, byte[]> converted = LegacySources.convertValues(stored, config);
              Map<String, byte[]> values = new TreeMap<>(stored);
              values.putAll(converted);
              addMissingSources(values);
              aliasWatermark = SourceStorage.decodeAliasWatermark(values);
              term.publish(StateKeys.SOURCES, getStates());
              return commit(converted);
            });
  }

  /** Starts to serve reports. The newest cut must have been published. */
  public void start() {
    term.serve(SourceProtocol.REPORT, (_, report) -> applyReport(report));
    term.serve(
        SourceProtocol.ALIAS_USE,
        (_, use) -> putSource(use.sourceIndex(), getSource(use.sourceIndex()).markAliasUse()));
    term.serve(
        SourceProtocol.ALIAS_WATERMARK,
        (_, report) -> putAliasWatermark(Math.max(aliasWatermark, report.watermark())));

    term.getLoop().repeatMillis(HEALTH_INTERVAL_MILLIS, this::reportHealth);
    term.getLoop()
        .repeatMillis(
            HEALTH_INTERVAL_MILLIS, () -> readers.removeSilentGroups(getMonotonicMillis()));
  }

  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /** Sets a source's partition count, which cannot be below the configured one. */
  public CompletableFuture<?> resizeSource(int sourceIndex, int partitionCount) {
    return putSource(sourceIndex, getSource(sourceIndex).resize(partitionCount, getNextCut()));
  }

  /** Ends a source's holds, or only its wait for a retired stream. */
  public CompletableFuture<?> resumeSource(SourceProtocol.Resume resume) {
    int sourceIndex = resume.sourceIndex();
    SourceFacts source = getSource(sourceIndex);
    if (resume.retiredStream() != null) {
      return putSource(sourceIndex, source.retireStream(resume.retiredStream(), getNextCut()));
    } else if (resume.rejectedCount() != null
        && resume.rejectedCount() != source.header().rejectedCount()) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "rejected_count is %d, but source %s has had %d rejected messages; send the labels of the others again too, then pass that count"
              .formatted(
                  resume.rejectedCount(),
                  config.labelSources().get(sourceIndex).name(),
                  source.header().rejectedCount()));
    } else if (source.header().awaitsResend()
        && source.getState().isHeld()
        && !resume.acceptsRejected()) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "source %1$s is held by rejected messages as well as by the restore; send those labels again too, then run `labeljoin sources resume %1$s --accept-rejected`"
              .formatted(config.labelSources().get(sourceIndex).name()));
    }
    return putSource(sourceIndex, source.resume());
  }

  /**
   * Derives the watermarks. One above {@code maxWatermark} is first lowered for good, since silence
   * would advance it if each cut lowered it to the clock.
   */
  public Snapshot takeSnapshot(long maxWatermark) {
    addMissingSources(Map.of());
    Map<Integer, List<Long>> partitionWatermarks = new TreeMap<>();
    Map<Integer, Long> rejectedCounts = new TreeMap<>();
    var _ = putAliasWatermark(Math.min(aliasWatermark, maxWatermark));
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      SourceFacts source = sources.get(sourceIndex).limitWatermarks(maxWatermark);
      var _ = putSource(sourceIndex, source);
      if (source.getPartitionCount() > source.getConfiguredCount()) {
        long[] own = SourceWatermarks.derivePartitionWatermarks(source);
        partitionWatermarks.put(sourceIndex, Arrays.stream(own).boxed().toList());
      }
      if (source.header().rejectedCount() > 0) {
        rejectedCounts.put(sourceIndex, source.header().rejectedCount());
      }
    }
    Arrays.setAll(feedWatermarks, feed -> Math.min(feedWatermarks[feed], maxWatermark));
    return new Snapshot(
        feedWatermarks.clone(),
        new SourceProgress(
            partitionWatermarks, rejectedCounts, aliasWatermark, listAliasedSources()));
  }

  /**
   * Returns the log's watermarks by feed, without the rises from {@code previous} in feeds that
   * several partitions share, or whose source is held. A scorer logs one only if it knew of no
   * resize, so it becomes a fact of the feed's first partition, for a later snapshot.
   */
  public long[] attributeLoggedWatermarks(long[] previous, long[] logged) {
    addMissingSources(Map.of());
    long[] watermarks = logged.clone();
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      int feedCount = sources.get(sourceIndex).getConfiguredCount();
      int addedCount = sources.get(sourceIndex).getPartitionCount() - feedCount;
      int derivedCount =
          sources.get(sourceIndex).getState().isHeld()
              ? feedCount
              : Math.min(feedCount, addedCount);
      for (int partition = 0; partition < derivedCount; partition++) {
        int feed = config.getFeedIndex(sourceIndex, partition);
        if (logged[feed] > previous[feed]) {
          var _ = applyReport(new Report(sourceIndex, partition, logged[feed], null));
          watermarks[feed] = previous[feed];
        }
      }
    }
    return watermarks;
  }

  /** Returns whether the cluster was restored, and no source has been resumed since. */
  public boolean awaitsFirstResume() {
    return sources.stream().allMatch(source -> source.header().awaitsResend());
  }

  /** Returns {@link SourceProgress#aliasedSources} as of now. */
  public List<Integer> listAliasedSources() {
    return IntStream.range(0, sources.size())
        .filter(index -> aliasWatermark != Times.NONE && sources.get(index).header().usesAliases())
        .boxed()
        .toList();
  }

  private CompletableFuture<Outcome> applyReport(Report report) {
    SourceFacts source = getSource(report.sourceIndex());
    StreamRange range = report.range();
    String otherGroup =
        range == null || range.streamId().isEmpty()
            ? null
            : readers.findOtherGroup(report.sourceIndex(), range, getMonotonicMillis());
    if (otherGroup != null) {
      return CompletableFuture.completedFuture(
          new Outcome(null, null, false, otherGroup, source.header().awaitsResend(), null));
    }
    SourceFacts.Transition transition = source.applyReport(report, getNextCut());
    return putSource(report.sourceIndex(), transition.facts()).thenApply(_ -> transition.outcome());
  }

  private CompletableFuture<Empty> putSource(int sourceIndex, SourceFacts next) {
    SourceFacts previous = sources.set(sourceIndex, next);
    raiseFeedWatermarks(sourceIndex, next);
    return commit(SourceStorage.encodeChanges(sourceIndex, previous, next));
  }

  private void raiseFeedWatermarks(int sourceIndex, SourceFacts source) {
    long[] derived =
        SourceWatermarks.deriveFeedWatermarks(
            SourceWatermarks.derivePartitionWatermarks(source), source.getConfiguredCount());
    int firstFeed = config.getFeedIndex(sourceIndex, 0);
    for (int feed = 0; feed < derived.length; feed++) {
      feedWatermarks[firstFeed + feed] = Math.max(feedWatermarks[firstFeed + feed], derived[feed]);
    }
  }

  private CompletableFuture<Empty> putAliasWatermark(long watermark) {
    boolean isChanged = watermark != aliasWatermark;
    aliasWatermark = watermark;
    return commit(isChanged ? SourceStorage.encodeAliasWatermark(watermark) : Map.of());
  }

  /** Completes once {@code puts} and every earlier change are committed. */
  private CompletableFuture<Empty> commit(Map<String, byte[]> puts) {
    if (!puts.isEmpty()) {
      SourceStates states = getStates();
      lastCommit =
          term.write(puts, Set.of()).thenRun(() -> term.publish(StateKeys.SOURCES, states));
      changeListener.run();
    }
    return lastCommit.thenApply(_ -> Empty.INSTANCE);
  }

  private void reportHealth() {
    List<WaitReason> reasons = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < sources.size(); sourceIndex++) {
      String name = config.labelSources().get(sourceIndex).name();
      SourceState state = sources.get(sourceIndex).getState();
      state.heldPartitions().stream()
          .map(held -> describeHold(name, held))
          .distinct()
          .limit(MAX_NAMED_HOLD_COUNT)
          .forEach(reasons::add);
      if (state.awaitsResend()) {
        reasons.add(WaitReason.Code.RESEND_UNCONFIRMED.createReason(name));
      }
      addStreamLagReason(name, sources.get(sourceIndex), reasons);
    }
    term.reportHealth(HEALTH_COMPONENT, new Health(0, reasons, List.of()));
  }

  private static WaitReason describeHold(String name, HeldPartition held) {
    return held.offset() == null
        ? WaitReason.Code.SOURCE_HELD.createReason(name)
        : WaitReason.Code.MESSAGE_REJECTED.createReason(
            name, held.partition(), held.offset(), held.stream());
  }

  private void addStreamLagReason(String name, SourceFacts source, List<WaitReason> reasons) {
    long maxLagMillis =
        Math.max(
            config.trainingIntervalMillis(),
            term.getContext().getClusterClock().toEventDuration(10_000));
    for (PartitionFacts partition : source.partitions()) {
      List<Position> byWatermark =
          partition.positions().stream()
              .sorted(Comparator.comparingLong(Position::watermark))
              .toList();
      if (byWatermark.size() > 1
          && byWatermark.getFirst().watermark() + maxLagMillis
              < byWatermark.getLast().watermark()) {
        reasons.add(
            WaitReason.Code.TOPIC_LAGGING.createReason(
                name, byWatermark.getFirst().stream(), byWatermark.getLast().stream()));
        return;
      }
    }
  }

  private long getNextCut() {
    return Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT)).number() + 1;
  }

  private long getMonotonicMillis() {
    return term.getContext().getClock().getMonotonicMillis();
  }

  private SourceStates getStates() {
    return new SourceStates(sources.stream().map(SourceFacts::getState).toList());
  }
}
