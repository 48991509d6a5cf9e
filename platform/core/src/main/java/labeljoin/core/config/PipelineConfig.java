package labeljoin.core.config;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;
import org.jspecify.annotations.Nullable;

/**
 * One version of the user's configuration. Times and durations are milliseconds of event time.
 *
 * <p>{@link ClusterSpec#config} is version 0, and {@link Schema#configChanges} leads to the later
 * ones. The lists of sources and windows only grow, so an index is a permanent id, and the newest
 * version decodes all data.
 *
 * @param clockOrigin null for the wall clock
 * @param initialSchema the features at creation; {@code StateKeys.SCHEMA} has the current ones
 * @param labelSources by index; {@code sourcePrecedence} orders them
 * @param windows by index: those of version 0 in ascending length, and then the added ones
 * @param initialColdStorage what the first controller commits; null for none
 * @param version the number of changes since the cluster's creation
 * @param sourcePrecedence the source indexes in ascending precedence
 * @param minRetainedTime earlier event times had left the retention of an earlier version
 * @param maxDeletionTime the time at which expiry is suspended, or {@link Long#MAX_VALUE}
 * @param shorterRetentions those that a longer one has replaced
 * @param restore the last one, or null
 */
public record PipelineConfig(
    @Nullable Long clockOrigin,
    double clockSpeed,
    Schema initialSchema,
    List<LabelSource> labelSources,
    List<Window> windows,
    long retentionMillis,
    long dedupeWindowMillis,
    long trainingIntervalMillis,
    double completenessThreshold,
    DelayPrior delayPrior,
    @Nullable ColdStorage initialColdStorage,
    int version,
    List<Integer> sourcePrecedence,
    long minRetainedTime,
    long maxDeletionTime,
    List<ShorterRetention> shorterRetentions,
    ConfigChange.@Nullable Restore restore) {
  /**
   * A replaced retention, which still applies to the predictions before {@code endTime}.
   *
   * @param endTime {@link Times#NONE} before {@code ProtocolVersions.RELEASE_0_4_1}
   * @param lastCutTime the deletion time of the last cut that had it
   */
  public record ShorterRetention(long lengthMillis, long endTime, long lastCutTime) {}

  /** Erased and expired records leave the disks within this part of the retention. */
  private static final int DEADLINES_PER_RETENTION = 8;

  public static final int MAX_WINDOW_COUNT = 16;
  public static final int MAX_SOURCE_COUNT = 32;
  public static final int MAX_PARTITIONS_PER_SOURCE = 1024;

  /** Each cut commits four watermarks per feed to ZooKeeper, and the archive keeps one. */
  public static final int MAX_FEED_COUNT = 2048;

  /** Creates version 0, whose {@code labelSources} are in ascending precedence. */
  public PipelineConfig(
      @Nullable Long clockOrigin,
      double clockSpeed,
      Schema initialSchema,
      List<LabelSource> labelSources,
      List<Window> windows,
      long retentionMillis,
      long dedupeWindowMillis,
      long trainingIntervalMillis,
      double completenessThreshold,
      DelayPrior delayPrior,
      @Nullable ColdStorage initialColdStorage) {
    this(
        clockOrigin,
        clockSpeed,
        initialSchema,
        labelSources,
        windows,
        retentionMillis,
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        delayPrior,
        initialColdStorage,
        0,
        IntStream.range(0, labelSources.size()).boxed().toList(),
        Times.NONE,
        Long.MAX_VALUE,
        List.of(),
        null);
  }

  /** Creates version 0 without cold storage. */
  public PipelineConfig(
      @Nullable Long clockOrigin,
      double clockSpeed,
      Schema initialSchema,
      List<LabelSource> labelSources,
      List<Window> windows,
      long retentionMillis,
      long dedupeWindowMillis,
      long trainingIntervalMillis,
      double completenessThreshold,
      DelayPrior delayPrior) {
    this(
        clockOrigin,
        clockSpeed,
        initialSchema,
        labelSources,
        windows,
        retentionMillis,
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        delayPrior,
        null);
  }

  /** Applies those of the cluster's {@code changes} that are after this version, if any. */
  public PipelineConfig applyChanges(List<ConfigChange> changes) {
    PipelineConfig config = this;
    while (config.version < changes.size()) {
      config = config.applyChange(changes.get(config.version));
    }
    return config;
  }

  /** Returns version {@code laterVersion}, after {@link Schema#checkConfigVersion}. */
  public PipelineConfig getVersion(Schema schema, int laterVersion) {
    schema.checkConfigVersion(laterVersion);
    return applyChanges(schema.configChanges().subList(0, laterVersion));
  }

  /** Returns the next version. */
  public PipelineConfig applyChange(ConfigChange change) {
    List<LabelSource> sources = new ArrayList<>(labelSources);
    List<Integer> precedence = new ArrayList<>(sourcePrecedence);
    if (change.source() != null) {
      String before = change.source().before();
      precedence.add(
          before == null ? precedence.size() : precedence.indexOf(findSourceIndex(before)),
          sources.size());
      sources.add(change.source().source());
    }
    ConfigChange.Retention retention = change.retention();
    long nextMinRetainedTime = minRetainedTime;
    long nextMaxDeletionTime = maxDeletionTime;
    ConfigChange.Restore nextRestore = restore;
    List<ShorterRetention> nextShorterRetentions = new ArrayList<>(shorterRetentions);
    if (retention != null) {
      if (retention.lengthMillis() > retentionMillis && retention.deletionTime() != Times.NONE) {
        long endTime =
            Math.min(
                getExpirableTime(retention.deletionTime()),
                Objects.requireNonNullElse(retention.completeTime(), Times.NONE));
        nextShorterRetentions.add(
            new ShorterRetention(retentionMillis, endTime, retention.deletionTime()));
      }
      nextMinRetainedTime = getRetainedTime(retention.deletionTime());
      if (retention.restore() != null) {
        nextRestore = retention.restore();
        nextMinRetainedTime = Math.max(nextMinRetainedTime, nextRestore.expiryTime());
      }
      nextMaxDeletionTime =
          retention.suspended()
              ? Math.min(maxDeletionTime, retention.deletionTime())
              : Long.MAX_VALUE;
    }
    return new PipelineConfig(
        clockOrigin,
        clockSpeed,
        initialSchema,
        List.copyOf(sources),
        Stream.concat(windows.stream(), Stream.ofNullable(change.window())).toList(),
        retention == null ? retentionMillis : retention.lengthMillis(),
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        delayPrior,
        initialColdStorage,
        version + 1,
        List.copyOf(precedence),
        nextMinRetainedTime,
        nextMaxDeletionTime,
        List.copyOf(nextShorterRetentions),
        nextRestore);
  }

  /** Returns this version with only the windows of version 0, which are in ascending length. */
  public PipelineConfig omitAddedWindows() {
    return new PipelineConfig(
        clockOrigin,
        clockSpeed,
        initialSchema,
        labelSources,
        windows.stream().filter(window -> window.startTime() == Times.NONE).toList(),
        retentionMillis,
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        delayPrior,
        initialColdStorage,
        version,
        sourcePrecedence,
        minRetainedTime,
        maxDeletionTime,
        shorterRetentions,
        restore);
  }

  /** Returns the time from which ages count at {@code time}, for whatever they delete. */
  public long limitDeletionTime(long time) {
    return Math.min(time, maxDeletionTime);
  }

  public boolean isExpirySuspended() {
    return maxDeletionTime != Long.MAX_VALUE;
  }

  /**
   * Returns the time before which labels, cuts, versions and policies expire at {@code time}. A
   * longer retention does not lower it.
   */
  public long getRetainedTime(long time) {
    return getMinEventTime(limitDeletionTime(time));
  }

  /** Returns the earliest event time that is within the retention, and so valid in a request. */
  public long getMinEventTime(long time) {
    return time == Times.NONE ? Times.NONE : Math.max(minRetainedTime, time - retentionMillis);
  }

  /**
   * Returns the event time before which predictions may expire at {@code time}. Unlike {@link
   * #getRetainedTime}, a longer retention lowers it, and so keeps those whose expiry was postponed.
   */
  public long getExpirableTime(long time) {
    if (time == Times.NONE) {
      return Times.NONE;
    }
    long deletionTime = limitDeletionTime(time);
    long expirableTime = Math.max(deletionTime - retentionMillis, getSourceExpiryTime());
    for (ShorterRetention shorter : shorterRetentions) {
      expirableTime =
          Math.max(expirableTime, Math.min(shorter.endTime, deletionTime - shorter.lengthMillis));
    }
    return expirableTime;
  }

  /**
   * Returns the event time at which expiry has last stopped for a longer retention, or {@link
   * Times#NONE}. The erasure of earlier records must not wait for expiry to advance.
   */
  public long getExpiryStopTime() {
    return shorterRetentions.stream()
        .mapToLong(ShorterRetention::endTime)
        .reduce(getSourceExpiryTime(), Math::max);
  }

  /**
   * Returns the clock time by which a read may hide expired predictions at {@code time}. A store
   * that has yet to apply a longer retention would hide live ones, so it is the time of that change
   * while the longer retention expires nothing.
   */
  public long limitReadTime(long time) {
    return shorterRetentions.stream()
        .filter(shorter -> time - retentionMillis < shorter.lastCutTime - shorter.lengthMillis)
        .mapToLong(ShorterRetention::lastCutTime)
        .reduce(time, Math::min);
  }

  /** Returns the expiry time that the source of a restore is known to have reached. */
  public long getSourceExpiryTime() {
    return restore == null ? Times.NONE : restore.expiryTime();
  }

  /**
   * Returns the event time before which reads hide predictions at {@code time}, since the source of
   * a restore may have expired them, and then erased their cardholder. They stay in the files while
   * expiry is suspended, and a longer retention shows those that it covers.
   */
  public long getHiddenTime(long time) {
    return restore == null || time == Times.NONE
        ? Times.NONE
        : Math.max(
            restore.expiryTime(),
            Math.min(restore.completeTime(), Math.min(time, restore.time()) - retentionMillis));
  }

  /**
   * Returns how long ago, at {@code time}, a step towards the erasure deadline must have become
   * possible to be due. A longer retention does not postpone the deadline of an earlier erasure, so
   * the shorter one sets the delay of all that precedes that deadline.
   *
   * @param getDelayMillis returns the step's delay for a retention
   */
  public long computeErasureDelayMillis(long time, LongUnaryOperator getDelayMillis) {
    long delayMillis = getDelayMillis.applyAsLong(retentionMillis);
    for (ShorterRetention shorter : shorterRetentions) {
      long deadline = shorter.lastCutTime + shorter.lengthMillis / DEADLINES_PER_RETENTION;
      long overdueMillis = time > deadline ? time - deadline : 0;
      delayMillis =
          Math.min(
              delayMillis,
              Math.max(getDelayMillis.applyAsLong(shorter.lengthMillis), overdueMillis));
    }
    return delayMillis;
  }

  /** Returns the index of the source {@code name}, or -1. */
  public int findSourceIndex(String name) {
    return labelSources.stream().map(LabelSource::name).toList().indexOf(name);
  }

  /** Returns the window indexes in ascending length. */
  public List<Integer> listWindowsByLength() {
    return IntStream.range(0, windows.size())
        .boxed()
        .sorted(Comparator.comparingLong(index -> windows.get(index).lengthMillis()))
        .toList();
  }

  /** Returns the longest window, which is the same in every version. */
  public Window getLongestWindow() {
    return windows.get(listWindowsByLength().getLast());
  }

  /** Returns the number of feeds. A feed is one configured partition of one source. */
  public int getFeedCount() {
    return getFeedIndex(labelSources.size(), 0);
  }

  /**
   * Numbers the feeds from 0, by source and then by partition. A partition that was added later
   * shares the feed of its number modulo the configured count.
   */
  public int getFeedIndex(int sourceIndex, int partition) {
    int index = partition == 0 ? 0 : partition % labelSources.get(sourceIndex).partitionCount();
    for (int source = 0; source < sourceIndex; source++) {
      index += labelSources.get(source).partitionCount();
    }
    return index;
  }
}
