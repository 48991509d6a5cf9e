package labeljoin.join.store.query;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.join.Shard;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.block.Block;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.state.ErasureTable;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * The row that a {@link RowScanner} is at. Only its event time and arrival cut are read eagerly.
 */
final class ScannedRow {
  private static final int MINIBLOCK_ROW_COUNT = ColumnWriter.MINIBLOCK_ROW_COUNT;

  final Block block;
  final BlockInfo info;
  long eventTime;
  long arrivalCut;

  private final StoreState state;

  private final boolean inherited;
  private final long[] miniblockTimes = new long[MINIBLOCK_ROW_COUNT];
  private final long[] miniblockCuts = new long[MINIBLOCK_ROW_COUNT];
  private @Nullable Long2LongMap erasureCuts;
  private int miniblock = -1;
  private int rowIndex;

  ScannedRow(StoreState state, Block block) {
    this.state = state;
    this.block = block;
    info = block.getInfo();
    inherited = !state.options.range().containsRange(info.range());
  }

  void selectRow(int index) {
    rowIndex = index;
    if (index / MINIBLOCK_ROW_COUNT != miniblock) {
      miniblock = index / MINIBLOCK_ROW_COUNT;
      block.readMiniblockKeys(miniblock, miniblockTimes, miniblockCuts);
    }
    eventTime = miniblockTimes[index % MINIBLOCK_ROW_COUNT];
    arrivalCut = miniblockCuts[index % MINIBLOCK_ROW_COUNT];
  }

  int getRowIndex() {
    return rowIndex;
  }

  long getRowId() {
    return RowIds.createRowId(info.id(), rowIndex);
  }

  long getIdHash() {
    return block.getIdHash(rowIndex);
  }

  /** Returns false for a row that a split gave to another store. */
  boolean isOwned() {
    return !inherited || state.options.range().containsHash(getIdHash());
  }

  /** Returns the cut that erased the row, or {@link ErasureTable#NO_CUT}. */
  long getErasureCut() {
    if (state.erasures.isEmpty()) {
      return ErasureTable.NO_CUT;
    }
    if (erasureCuts == null) {
      erasureCuts =
          state.erasures.readRowCuts(
              RowIds.createRowId(info.id(), 0), RowIds.createRowId(info.id(), info.rowCount() - 1));
    }
    return erasureCuts.get(getRowId());
  }

  /** Returns whether any cut has erased the row. No client sees it then, as of any cut. */
  boolean isErased() {
    return getErasureCut() != ErasureTable.NO_CUT;
  }

  /**
   * Returns whether the row's records and labels may be gone. An erasure lists no row that has
   * expired, but removes its attempts.
   */
  boolean isPurged() {
    return isErased()
        ? getErasureCut() <= state.erasures.getPurgeCut()
        : !state.erasures.isEmpty()
            && eventTime < state.getExpiryTime()
            && state.erasures.isPurged(getIdHash());
  }

  boolean hasDeltaAfter(long cut) {
    return state.blockDeltas.hasDeltaAfter(rowIndex, cut);
  }

  RevisionHistory createRevisionHistory() {
    return state.blockDeltas.createRevisionHistory(rowIndex, eventTime);
  }

  /** Returns the record that the examples of {@code snapshot} carry. */
  byte[] readRecord(RevisionHistory.Snapshot snapshot) {
    byte[] record = state.readAttemptRecord(snapshot);
    return record == null ? block.readRecord(rowIndex) : record;
  }

  /**
   * Returns that record as of {@code cut}, but without its decision if the prediction's records
   * differ in {@code approve_probability}. Its chance of approval is then unknown (rule 15).
   */
  byte[] readTrainingRecord(RevisionHistory history, long cut) {
    byte[] record = readRecord(history.getSnapshot(cut));
    return hasVaryingProbability(record, history, cut)
        ? PredictionRecord.removeDecision(record)
        : record;
  }

  /**
   * Returns whether {@code record} and another one have different values of {@code
   * approve_probability}. A later record without a decision is that of an import or a backtest,
   * which decided nothing. A first one may be that of an attempt from before the policy.
   */
  boolean hasVaryingProbability(byte[] record, RevisionHistory history, long cut) {
    float decision = PredictionRecord.readDecision(record);
    List<byte[]> attempts =
        Decisions.isPresent(decision) ? state.readAttemptRecords(history, 0, cut) : List.of();
    return !attempts.isEmpty()
        && Stream.concat(
                attempts.stream().map(PredictionRecord::readDecision).filter(Decisions::isPresent),
                Stream.of(PredictionRecord.readDecision(block.readRecord(rowIndex))))
            .map(Decisions::getApproveProbability)
            .anyMatch(probability -> probability != Decisions.getApproveProbability(decision));
  }

  boolean isIn(Shard shard) {
    return shard.count() == 1 || shard.containsHash(getIdHash());
  }
}
