package labeljoin.core.join;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Declaration;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.config.Times;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads the join, from any node. Thread-safe. Every {@code cut} must be a joined one. Futures
 * complete on any thread, and fail with a {@link ServiceException}. Ranges of cuts are {@code
 * (afterCut, cut]}, and of times {@code [from, to)}.
 */
public interface JoinReader {
  /** Holds one record of the largest size with its examples, and fits in a peer message. */
  int MAX_HISTORY_BYTES = 40 << 20;

  /** All that is known of one request id; {@code records} are encoded {@link PredictionRecord}s. */
  record History(List<byte[]> records, List<LabelEvent> labels, List<Example> examples) {}

  /**
   * Selects the keys in a range of {@link SeriesKey#getPosition positions}, and the rows that
   * requests from {@code minRequestTime} on may read.
   *
   * @param copyCount the copies of each key, which tells a partition when all have read a range
   * @param countsDatesFromDayEnd false for the spans of fraud that release 0.4.0 computes. It must
   *     not change in a copy's lifetime, since a tombstone removes only a span of its own rule
   */
  record AggregateQuery(
      List<Declaration> declarations,
      long afterCut,
      long cut,
      long fromPosition,
      long toPosition,
      long minRequestTime,
      int copyCount,
      boolean countsDatesFromDayEnd) {
    /** Creates the query as release 0.4.0 sends it. */
    public AggregateQuery(
        List<Declaration> declarations,
        long afterCut,
        long cut,
        long fromPosition,
        long toPosition,
        long minRequestTime,
        int copyCount) {
      this(declarations, afterCut, cut, fromPosition, toPosition, minRequestTime, copyCount, false);
    }

    public long getPositionCount() {
      return toPosition - fromPosition;
    }

    public AggregateQuery withAllPositions() {
      return new AggregateQuery(
          declarations,
          afterCut,
          cut,
          0,
          SeriesKey.POSITION_COUNT,
          minRequestTime,
          copyCount,
          countsDatesFromDayEnd);
    }

    public boolean containsPosition(long position) {
      return position >= fromPosition && position < toPosition;
    }
  }

  /**
   * Identifies one use of a request id.
   *
   * @param eventTime {@link Times#NONE} for a match whose records may be of several payments
   */
  record PredictionKey(String requestId, long eventTime) {}

  /**
   * The predictions of one request id.
   *
   * @param eventTimes those of its live predictions; none if the id is erased
   * @param hasErasedPrediction whether the id had a live prediction when it was first erased
   */
  record IdUses(List<Long> eventTimes, boolean hasErasedPrediction) {}

  /**
   * Those of some request ids that are erased.
   *
   * @param hasErasures whether the cluster has erased any id
   */
  record ErasedIds(List<String> requestIds, boolean hasErasures) {}

  /**
   * Selects examples.
   *
   * @param omitsStoppedWeights whether a {@code declined} that another label overrides gives weight
   *     0. Release 0.4.0 ignores it
   */
  record ExampleQuery(
      int windowIndex,
      long cut,
      long fromTime,
      long toTime,
      Shard shard,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean omitsStoppedWeights) {
    /**
     * In place of a window: selects each prediction in the cut, whatever the frontiers. Only the
     * records are meaningful.
     */
    public static final int ALL_PREDICTIONS = -1;

    public ExampleQuery(int windowIndex, long cut, long fromTime, long toTime, Shard shard) {
      this(windowIndex, cut, fromTime, toTime, shard, false);
    }
  }

  /**
   * Selects the trainer's input: every changed prediction in the time range that has ever had a
   * fraud label, and of the others those whose id hash has {@code sampleShift} low zero bits.
   * Shifts from 4 up avoid reading most rows.
   *
   * @param snapshot selects every live example as of {@code cut}, as if it were new. {@code
   *     afterCut} must then be {@code cut}. It needs {@code ProtocolVersions.RELEASE_0_4_1}
   */
  record TrainingQuery(
      long afterCut,
      long cut,
      long fromTime,
      long toTime,
      int sampleShift,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean snapshot) {
    public TrainingQuery(long afterCut, long cut, long fromTime, long toTime, int sampleShift) {
      this(afterCut, cut, fromTime, toTime, sampleShift, false);
    }

    public static TrainingQuery createSnapshot(long cut, long fromTime, int sampleShift) {
      return new TrainingQuery(cut, cut, fromTime, Long.MAX_VALUE, sampleShift, true);
    }
  }

  /**
   * Selects a sample of the predictions in the time range, whatever the frontiers. It has every one
   * that has had a fraud label among about {@code maxScannedCount} rows, and about {@code
   * sampleSize} others. A range within both limits is returned whole.
   *
   * @param windowMillis the length of the window whose labels are returned; {@code windowIndex}
   *     selects the one that tells stopped payments
   * @param sourceLagsMillis by source index, and possibly negative; see {@link
   *     SampledPrediction#labelChangeTimes}
   */
  record SampleQuery(
      long cut,
      long fromTime,
      long toTime,
      int windowIndex,
      long windowMillis,
      List<Long> sourceLagsMillis,
      long maxScannedCount,
      int sampleSize) {}

  /**
   * Selects the predictions in the time range, whatever the frontiers.
   *
   * @param grouping null for one group of all. Otherwise every record of the range is read
   * @param maxScannedCount about the most rows that all partitions together read
   */
  record CountQuery(
      long cut, long fromTime, long toTime, @Nullable Grouping grouping, long maxScannedCount) {
    private static final long MAX_SCANNED_KEY_COUNT = 64_000_000;

    /** Reads only keys: of the blocks at the range's ends, and of those that predate a split. */
    public static CountQuery ofTotal(long cut, long fromTime, long toTime) {
      return new CountQuery(cut, fromTime, toTime, null, MAX_SCANNED_KEY_COUNT);
    }

    public int countGroups() {
      return grouping == null ? 1 : grouping.countGroups();
    }
  }

  /**
   * Fails with {@code TOO_LARGE} above {@code maxBytes}, which is at most {@link
   * #MAX_HISTORY_BYTES}.
   */
  CompletableFuture<History> lookUp(String requestId, long cut, int maxBytes);

  CompletableFuture<IdUses> lookUpUses(String requestId, long cut);

  /** Reads as of {@code cut} or a later one. It needs protocol version 6. */
  CompletableFuture<ErasedIds> findErasedIds(List<String> requestIds, long cut);

  Pages<ExampleColumns> readExamples(ExampleQuery query, boolean omitFeatures);

  /** Returns each example or revision emitted in the cuts, in cut order. */
  Pages<ExampleColumns> readExampleChanges(
      long afterCut, long cut, ChangeFilter filter, boolean omitFeatures);

  /** Returns the sample in no particular order. Two calls may return different samples. */
  Pages<SampledPrediction> readSample(SampleQuery query);

  /**
   * Returns the number of predictions in each group. It is empty before protocol version 6, or if
   * it would take more than {@code maxScannedCount} rows.
   */
  CompletableFuture<Optional<long[]>> countPredictions(CountQuery query);

  Pages<LabelEvent> readUnmatchedLabels(long cut);

  /** Returns the events held at {@code cut}, less those that a later cut has already matched. */
  Pages<LabelEvent> readHeldLabels(long cut);

  Pages<AliasConflict> readAliasConflicts(long cut);

  /**
   * Returns each prediction of which any record matches, in no particular order. That includes an
   * erased one whose records are still on disk.
   */
  Pages<PredictionKey> readMatchingIds(FeatureMatch match, long cut);

  /**
   * Returns the same set of changes whenever it is called, in no particular order. Later expiry has
   * no effect on it: if a needed file was dropped (see {@code TrainingProgress.checkpointCut}), it
   * fails with {@code EXPIRED}.
   */
  Pages<TrainingChange> readTrainingChanges(TrainingQuery query);

  /** Returns the same counts whenever it is called, like {@link #readTrainingChanges}. */
  CompletableFuture<JoinActivity> readActivity(long afterCut, long cut);

  Pages<LabelEffect> readLabelEffects(long afterCut, long cut);

  /**
   * Returns rows that bring a copy of the aggregates from {@code afterCut} to {@code cut}, in no
   * particular order. From cut 0, they are those of all retained predictions. An item is a sequence
   * of encoded {@link KeyRows}.
   */
  Pages<byte[]> readAggregateChanges(AggregateQuery query);
}
