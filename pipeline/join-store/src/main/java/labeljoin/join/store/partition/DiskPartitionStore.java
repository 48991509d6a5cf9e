package labeljoin.join.store.partition;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader.AggregateQuery;
import labeljoin.core.join.JoinReader.CountQuery;
import labeljoin.core.join.JoinReader.ErasedIds;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.History;
import labeljoin.core.join.JoinReader.IdUses;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.join.JoinReader.SampleQuery;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.LostRange;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.Schema;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.OutboxPage;
import labeljoin.join.store.block.BlockReads;
import labeljoin.join.store.query.ActivityCursor;
import labeljoin.join.store.query.AggregateScans;
import labeljoin.join.store.query.CountCursor;
import labeljoin.join.store.query.ExampleChangeCursor;
import labeljoin.join.store.query.ExampleCursor;
import labeljoin.join.store.query.LabelEffectCursor;
import labeljoin.join.store.query.MatchCursor;
import labeljoin.join.store.query.MiniblockExtents;
import labeljoin.join.store.query.SampleCursor;
import labeljoin.join.store.query.TrainingCursor;
import labeljoin.join.store.query.UnclaimedLabelCursor;
import labeljoin.join.store.state.CutApplier;
import labeljoin.join.store.state.HistoryReader;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * The join of one partition. Its state is far larger than memory, and most predictions never get a
 * label, so the design keeps the cost of an unlabeled prediction near that of writing it once.
 *
 * <ul>
 *   <li>A prediction's first record is a <b>row</b> of a columnar block ({@code block}, {@code
 *       column}). Its row id is fixed on arrival and survives merges, so the index, the deltas and
 *       the cursors all refer to it and none needs updating or pinning.
 *   <li>The <b>id index</b> ({@code index}) maps id hashes to row ids. Only its runs within the
 *       dedupe window have filters in memory.
 *   <li>Label events and later attempts are <b>deltas</b>, stamped with their cut and sorted by row
 *       id ({@code table}), so that a scan of a block meets them in one range.
 *   <li>Examples are not stored. An example is emitted by the first cut that has both its row and a
 *       frontier at its time, and its revisions follow from replaying the deltas ({@code
 *       state.RevisionHistory}). Closing a window therefore writes nothing but the frontier.
 *   <li>The <b>changelog</b> lists what each cut did to labels, and the rows that it revised.
 * </ul>
 *
 * <p>Nothing is updated in place and everything carries its cut, so a query as of an earlier cut is
 * a filter. Every file is immutable, and a checkpoint is a manifest that lists them. The halves of
 * a split share the parent's files and skip each other's entries.
 */
final class DiskPartitionStore implements PartitionStore {
  private final StoreState state;

  /** Each training round starts in the blocks in which the last one ended. */
  private final MiniblockExtents trainingMiniblocks;

  private final AggregateScans aggregateScans;
  private @Nullable Schema schema;
  private @Nullable CutApplier applier;

  DiskPartitionStore(StoreState state) {
    this.state = state;
    trainingMiniblocks = new MiniblockExtents(state);
    aggregateScans = new AggregateScans(state);

    state.blocks.setFeatureTypes(state.options.config().initialSchema().getTypes());
  }

  @Override
  public void dropLostObjects(List<String> keys) {
    state.blocks.dropLostObjects(keys);
  }

  @Override
  public Map<String, LostRange> findObjectRanges(List<String> keys) {
    return state.blocks.findObjectRanges(Set.copyOf(keys));
  }

  @Override
  public void setLastLegacyCut(long cut) {
    state.lastLegacyCut = cut;
  }

  @Override
  public long getAppliedCut() {
    return state.getAppliedCut();
  }

  @Override
  public void beginCut(CutSummary summary, Schema newSchema) {
    checkBetweenCuts();
    if (!newSchema.equals(schema)) {
      schema = newSchema;
      state.blocks.setFeatureTypes(newSchema.getTypes());
    }
    applier = new CutApplier(state, summary, newSchema.configChanges());
  }

  @Override
  public int applyEntries(byte[] entries, int offset, int length) {
    return getApplier().applyEntries(entries, offset, length);
  }

  @Override
  public CompletableFuture<?> prefetchEntries(Iterator<ByteBuffer> upcoming) {
    return getApplier().prefetchEntries(upcoming);
  }

  @Override
  public @Nullable String getTransferProblem() {
    return state.blocks.getTransferProblem();
  }

  @Override
  public void sealOutbox() {
    getApplier().sealOutbox();
  }

  @Override
  public @Nullable OutboxPage readOutbox(long cut, long position, long endPosition) {
    return state.outbox.readPage(cut, position, endPosition);
  }

  @Override
  public long findOverdueTime(long clockTime) {
    return state.findOverdueTime(clockTime);
  }

  @Override
  public @Nullable String findPostponingWindow() {
    return state.findPostponingWindow();
  }

  @Override
  public void expireOutbox(long lastCut) {
    state.outbox.expireCuts(lastCut);
  }

  @Override
  public void endCut() {
    getApplier().endCut();
    state.blocks.releaseLargeBuffers();
    aggregateScans.limitSpillFiles();
    applier = null;
  }

  @Override
  public Checkpoint writeCheckpoint() {
    checkBetweenCuts();
    return state.writeCheckpoint();
  }

  @Override
  public boolean runMaintenance(long retainedCut) {
    boolean hasWork = state.runMaintenance(retainedCut);
    aggregateScans.evictScans();
    return hasWork;
  }

  @Override
  public Set<String> getFilesInUse() {
    Set<String> names = state.directory.getFileNames();
    names.addAll(aggregateScans.listFileNames());
    return names;
  }

  @Override
  public long getProgressCount() {
    return state.directory.getProgressCount();
  }

  @Override
  public long getHeldLabelCount() {
    return state.getHeldLabelCount();
  }

  @Override
  public long getPredictionCount() {
    return state.blocks.estimateRowCount(state.getExpiryTime());
  }

  @Override
  public History lookUp(String requestId, long cut, int maxBytes, BlockReads reads) {
    checkCuts(0, cut);
    return new HistoryReader(state, reads).readHistory(requestId, cut, maxBytes);
  }

  @Override
  public IdUses lookUpUses(String requestId, long cut, BlockReads reads) {
    checkCuts(0, cut);
    return new HistoryReader(state, reads).readUses(requestId, cut);
  }

  @Override
  public ErasedIds findErasedIds(List<String> requestIds) {
    return new ErasedIds(
        requestIds.stream()
            .filter(id -> state.erasures.isErased(state.options.hasher().hash(id)))
            .toList(),
        !state.erasures.isEmpty());
  }

  @Override
  public Cursor<ExampleColumns> readExamples(
      ExampleQuery query, ExampleColumns.Layout layout, int batchBytes) {
    checkCuts(0, query.cut());
    return new ExampleCursor(state, query, layout, batchBytes);
  }

  @Override
  public Cursor<ExampleColumns> readExampleChanges(
      long afterCut,
      long cut,
      long minClockTime,
      long maxClockTime,
      ChangeFilter filter,
      ExampleColumns.Layout layout,
      int batchBytes) {
    checkCuts(0, cut);
    return new ExampleChangeCursor(
        state, afterCut, cut, minClockTime, maxClockTime, filter, layout, batchBytes);
  }

  @Override
  public Cursor<LabelEvent> readUnmatchedLabels(long cut) {
    checkCuts(0, cut);
    return new UnclaimedLabelCursor(state, cut, /* unmatched= */ true);
  }

  @Override
  public Cursor<LabelEvent> readHeldLabels(long cut) {
    checkCuts(0, cut);
    return new UnclaimedLabelCursor(state, cut, /* unmatched= */ false);
  }

  @Override
  public Cursor<AliasConflict> readAliasConflicts(long cut) {
    checkCuts(0, cut);
    return state.aliases.readConflicts(cut);
  }

  @Override
  public Cursor<PredictionKey> readMatchingIds(FeatureMatch match, long cut, FeatureType[] types) {
    checkCuts(0, cut);
    return new MatchCursor(state, match, cut, types);
  }

  @Override
  public Cursor<SampledPrediction> readSample(SampleQuery query) {
    checkCuts(0, query.cut());
    return new SampleCursor(state, query);
  }

  @Override
  public Cursor<long[]> countPredictions(CountQuery query, FeatureType[] types) {
    checkCuts(0, query.cut());
    return new CountCursor(state, query, types);
  }

  @Override
  public Cursor<TrainingChange> readTrainingChanges(TrainingQuery query) {
    checkCuts(query.afterCut(), query.cut());
    return new TrainingCursor(state, trainingMiniblocks, query);
  }

  @Override
  public Cursor<JoinActivity> readActivity(long afterCut, long cut) {
    checkCuts(afterCut, cut);
    return new ActivityCursor(state, trainingMiniblocks, afterCut, cut);
  }

  @Override
  public Cursor<byte[]> readAggregateChanges(AggregateQuery query, FeatureType[] types) {
    checkCuts(query.afterCut(), query.cut());
    return aggregateScans.openCursor(query, types);
  }

  @Override
  public Cursor<LabelEffect> readLabelEffects(long afterCut, long cut) {
    checkCuts(afterCut, cut);
    return new LabelEffectCursor(state, afterCut, cut);
  }

  @Override
  public void close() {
    state.directory.close();
  }

  private void checkCuts(long afterCut, long cut) {
    if (afterCut < 0 || afterCut > cut) {
      throw ServiceException.invalid("after_cut " + afterCut + " must be from 0 to cut " + cut);
    }
    if (cut > getAppliedCut()) {
      throw new ServiceException(
          ErrorCode.NOT_FOUND, "cut " + cut + " is after the applied cut " + getAppliedCut());
    }
  }

  private void checkBetweenCuts() {
    if (applier != null) {
      throw new IllegalStateException("cut " + (getAppliedCut() + 1) + " has not ended");
    }
  }

  private CutApplier getApplier() {
    if (applier == null) {
      throw new IllegalStateException("no cut has begun after cut " + getAppliedCut());
    }
    return applier;
  }
}
