package labeljoin.join.store.partition;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.join.JoinReader.ErasedIds;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.History;
import labeljoin.core.join.JoinReader.IdUses;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.LostRange;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.join.Shard;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.TrainingProgress;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.Schema;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.OutboxPage;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.block.BlockReads;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * One partition's join state on one disk. Single-threaded; calls block on the disk.
 *
 * <p>Queries mean what they do in {@link JoinReader}, for this store's range. They may be made at
 * any time, also inside a cut, as of any cut up to {@link #getAppliedCut}. They throw {@link
 * ServiceException}: {@code NOT_FOUND} for a later cut, and {@code EXPIRED} for dropped data.
 *
 * <p>A damaged or missing file gives a {@link CorruptDataException} whose cause is a {@code
 * CorruptFileException}. After any exception from a method that is not a query, close the store and
 * open a checkpoint. The store creates files and never deletes one.
 *
 * <p>No call blocks on the bucket. A query that needs a cold block throws {@code
 * ReadPendingException}.
 */
public interface PartitionStore extends AutoCloseable {
  /** Returns an empty store at {@code cut}: 0, unless the earlier cuts are lost. */
  static PartitionStore createEmpty(StoreOptions options, long cut) {
    return new DiskPartitionStore(StoreState.createEmpty(options, cut));
  }

  /**
   * Opens a checkpoint whose range contains that of {@code options}. It reads the manifest and the
   * unfilled blocks; other files are opened on first use.
   */
  static PartitionStore open(StoreOptions options, String manifestName) {
    return new DiskPartitionStore(StoreState.open(options, manifestName));
  }

  /**
   * Takes the rows in these objects of the bucket for absent, for good. Call it before any other
   * method.
   */
  void dropLostObjects(List<String> keys);

  /** Returns, for each of {@code keys} that this store reads, the predictions of its whole file. */
  Map<String, LostRange> findObjectRanges(List<String> keys);

  /**
   * Applies the cuts up to {@code cut} as release 0.3.0 did, which ignored expired predictions, so
   * that their replay after an upgrade changes nothing. Call it before the first cut.
   */
  void setLastLegacyCut(long cut);

  long getAppliedCut();

  /**
   * Starts the next cut, whose number may skip some after a restore. Features that {@code schema}
   * lacks are kept, only uncompressed.
   */
  void beginCut(CutSummary summary, Schema schema);

  /**
   * Applies whole {@link LogEntries} of the current cut, in log order. Entries outside this store's
   * range are skipped. The array is not retained.
   *
   * @return the number of bytes that were applied. If it is below {@code length}, the next entry
   *     needs a cold block: call {@link #prefetchEntries}, and then pass the rest again
   */
  int applyEntries(byte[] entries, int offset, int length);

  /**
   * Starts the bucket reads of as many entries as its memory allows, and changes no state.
   *
   * @param upcoming the entries that have not been applied, of this cut and later ones, in log
   *     order
   * @return completes on any thread once those reads have ended. After a failure, go on in the same
   *     way
   */
  CompletableFuture<?> prefetchEntries(Iterator<ByteBuffer> upcoming);

  /** Returns why a file cannot be moved to or from the bucket, or null. */
  @Nullable String getTransferProblem();

  /**
   * Says that the current cut has no further entry of an alias kind, and makes its outbox readable.
   * If the cut has such an entry in any range, every store must then be passed the outboxes of all
   * ranges, in the order of their positions, before {@link #endCut}. Passing a prefix of them twice
   * changes nothing.
   */
  void sealOutbox();

  /**
   * Returns the next label events whose alias {@code cut} has resolved, or null if that cut is not
   * sealed or has expired.
   *
   * @param position in this store's range
   * @param endPosition exclusive
   */
  @Nullable OutboxPage readOutbox(long cut, long position, long endPosition);

  /**
   * Returns the event time before which predictions are past the retention at {@code clockTime} and
   * have all examples. If the applied cut has reached that time, it omits those whose last example
   * is in its grace period.
   */
  long findOverdueTime(long clockTime);

  /** Returns a window whose frontier keeps predictions beyond the retention, or null. */
  @Nullable String findPostponingWindow();

  /** Lets the store drop the outboxes up to {@code lastCut}, which no partition will replay. */
  void expireOutbox(long lastCut);

  void endCut();

  /** Writes and syncs the state as of the applied cut. Not allowed inside a cut. */
  Checkpoint writeCheckpoint();

  /**
   * Does a few milliseconds of merging and expiry, at any time.
   *
   * @param retainedCut {@link TrainingProgress#checkpointCut}: what later cuts changed is kept
   * @return whether more work is waiting
   */
  boolean runMaintenance(long retainedCut);

  /**
   * Returns the names of the files that this store reads or is writing. Any other file that no
   * needed checkpoint lists can be deleted.
   */
  Set<String> getFilesInUse();

  /**
   * Returns a number that rises during an update that takes long, as when a prediction claims
   * millions of held events. It may be called from any thread.
   */
  long getProgressCount();

  /** Returns the exact number of held label events at the end of the applied cut. */
  long getHeldLabelCount();

  /**
   * Returns the number of live predictions; an estimate once some have expired or after a split.
   */
  long getPredictionCount();

  default History lookUp(String requestId, long cut) {
    return lookUp(requestId, cut, JoinReader.MAX_HISTORY_BYTES);
  }

  default History lookUp(String requestId, long cut, int maxBytes) {
    return lookUp(requestId, cut, maxBytes, new BlockReads(0));
  }

  /**
   * Throws {@code TOO_LARGE} if the history has more than {@code maxBytes}. A repeated call must
   * pass the same {@code reads}.
   */
  History lookUp(String requestId, long cut, int maxBytes, BlockReads reads);

  /** A repeated call must pass the same {@code reads}. */
  IdUses lookUpUses(String requestId, long cut, BlockReads reads);

  /** Every partition has the tombstones of all ranges. */
  ErasedIds findErasedIds(List<String> requestIds);

  /** Returns batches of about {@code batchBytes}, none of them empty. */
  Cursor<ExampleColumns> readExamples(
      ExampleQuery query, ExampleColumns.Layout layout, int batchBytes);

  /**
   * Returns batches like {@link #readExamples}, in cut order. The rows of one have the same cut.
   *
   * @param minClockTime what has expired by this time is hidden in the cuts before it
   * @param maxClockTime a change of another prediction that is {@link #findOverdueTime overdue}
   *     then fails the scan with {@code UNAVAILABLE}
   */
  Cursor<ExampleColumns> readExampleChanges(
      long afterCut,
      long cut,
      long minClockTime,
      long maxClockTime,
      ChangeFilter filter,
      ExampleColumns.Layout layout,
      int batchBytes);

  /** Reads the changes, with expiry by the time of the applied cut. */
  default Cursor<ExampleColumns> readExampleChanges(
      long afterCut, long cut, Shard shard, ExampleColumns.Layout layout, int batchBytes) {
    return readExampleChanges(
        afterCut,
        cut,
        Times.NONE,
        Times.NONE,
        new ChangeFilter(shard, null, false),
        layout,
        batchBytes);
  }

  Cursor<LabelEvent> readUnmatchedLabels(long cut);

  Cursor<LabelEvent> readHeldLabels(long cut);

  Cursor<AliasConflict> readAliasConflicts(long cut);

  /** See {@link JoinReader#readMatchingIds}. */
  Cursor<PredictionKey> readMatchingIds(FeatureMatch match, long cut, FeatureType[] types);

  Cursor<SampledPrediction> readSample(JoinReader.SampleQuery query);

  /** Returns a cursor whose items add up to the result of {@link JoinReader#countPredictions}. */
  Cursor<long[]> countPredictions(JoinReader.CountQuery query, FeatureType[] types);

  Cursor<TrainingChange> readTrainingChanges(TrainingQuery query);

  /** Returns a cursor whose items add up to the result. */
  Cursor<JoinActivity> readActivity(long afterCut, long cut);

  /** {@code types} are those of a schema that has every feature of these cuts. */
  Cursor<byte[]> readAggregateChanges(AggregateQuery query, FeatureType[] types);

  Cursor<LabelEffect> readLabelEffects(long afterCut, long cut);

  @Override
  void close();
}
