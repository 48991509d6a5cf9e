package labeljoin.join.store.query;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import labeljoin.join.store.ReadPendingException;
import labeljoin.join.store.block.Block;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.BlockReads;
import labeljoin.join.store.block.Extent;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * Visits planned rows a page at a time. Its position is a block id and a row index, which merges
 * and checkpoints do not change. Blocks that expire meanwhile are skipped.
 *
 * <p>The plan is bounded, however large the state is. Blocks are planned a range of ids at a time,
 * just before they are read. If the single rows that are planned in advance fill the plan, those
 * with the highest ids are left for another pass.
 *
 * <p>The planned blocks that are in the bucket are read ahead, several at a time.
 */
final class RowScanner {
  /** Produces the results of one row. */
  interface Visitor {
    /** Returns the number of record bytes that it added to the page. */
    int visitRow(ScannedRow row);

    /**
     * Is called before the scan leaves a miniblock or pauses. Returns the same as {@link
     * #visitRow}.
     */
    default int finishMiniblock() {
      return 0;
    }
  }

  /** Which rows are visited, and what is loaded for them. */
  enum Mode {
    KEYS_ONLY,
    ALL_ROWS,
    SAMPLED_OR_FLAGGED_ROWS
  }

  static final long ALL_MINIBLOCKS = -1;
  private static final int MINIBLOCK_ROW_COUNT = ColumnWriter.MINIBLOCK_ROW_COUNT;

  /** Work that produces no record is charged to the page as this many bytes. */
  private static final int ROW_COST = 4;

  private static final int RANGE_COST = 2048;

  /** The plan has at most one entry for this many bytes of a page, and as many again lazily. */
  private static final int PAGE_BYTES_PER_ENTRY = 32;

  /** An export's reading ahead takes this many pages of memory. */
  private static final int READ_AHEAD_PAGE_COUNT = 8;

  private static final int MAX_READ_AHEAD_STEP_COUNT = 128;

  private final StoreState state;
  private final Mode mode;
  private final BlockReads reads;

  /** By block id, a mask of the miniblocks that remain to be visited. */
  private final Long2LongRBTreeMap plan = new Long2LongRBTreeMap();

  private Predicate<Extent> filter = _ -> false;
  private Consumer<BlockInfo> planner = _ -> {};

  /** This pass covers the block ids from {@code passStartId} to before {@code passEndId}. */
  private long passStartId;

  private long passEndId = Long.MAX_VALUE;

  /** The first block id that has not been offered to the {@code planner}. */
  private long unplannedId;

  /** The first block id that has not been considered for reading ahead. */
  private long readAheadId;

  private int nextRowIndex;
  private long pageCost;

  RowScanner(StoreState state, Mode mode) {
    this.state = state;
    this.mode = mode;
    reads =
        new BlockReads(
            mode == Mode.ALL_ROWS
                ? (long) READ_AHEAD_PAGE_COUNT * state.options.pageBytes()
                : state.options.memoryBytes());
  }

  /** Calls {@code planner} with each block that {@code filter} accepts, when the scan nears it. */
  void planLazily(Predicate<Extent> filter, Consumer<BlockInfo> planner) {
    this.filter = filter;
    this.planner = planner;
  }

  void planBlock(BlockInfo block) {
    planMiniblocks(block.id(), ALL_MINIBLOCKS);
  }

  void planMiniblocks(long blockId, long miniblockMask) {
    plan.put(blockId, plan.get(blockId) | miniblockMask);
  }

  /** Plans the row, and with it the others of its miniblock. */
  void planRow(long rowId) {
    long blockId = RowIds.getBlockId(rowId);
    if (blockId < passStartId || blockId >= passEndId) {
      return;
    }
    planMiniblocks(blockId, 1L << (RowIds.getRowIndex(rowId) / MINIBLOCK_ROW_COUNT));
    if (plan.size() > getMaxEntryCount()) {
      passEndId = plan.lastLongKey();
      plan.remove(passEndId);
    }
  }

  /** Returns whether rows were left out of the finished pass. If so, they must be planned again. */
  boolean startNextPass() {
    if (passEndId == Long.MAX_VALUE) {
      return false;
    }
    passStartId = passEndId;
    unplannedId = passEndId;
    passEndId = Long.MAX_VALUE;
    return true;
  }

  /** Returns whether rows remain in this pass. {@link #planRow} must not be called during it. */
  boolean scanPage(Visitor visitor) {
    pageCost = 0;
    while (hasRows() && pageCost < state.options.pageBytes()) {
      if (plan.isEmpty() || plan.firstLongKey() >= unplannedId) {
        planNextBlocks();
        continue;
      }
      long blockId = plan.firstLongKey();
      Block block;
      try {
        block = findNeededBlock(blockId);
      } catch (ReadPendingException pending) {
        readAhead();
        if (pageCost == 0) {
          throw pending;
        }
        return true;
      }
      if (block == null || scanBlock(new ScannedRow(state, block), plan.get(blockId), visitor)) {
        plan.remove(blockId);
        nextRowIndex = 0;
        reads.removeRead(blockId);
        readAhead();
      }
    }
    return hasRows();
  }

  /** Returns null if the block has expired, or is cold and has no row to visit. */
  private @Nullable Block findNeededBlock(long blockId) {
    BlockInfo cold = state.blocks.findColdInfo(blockId);
    if (cold != null && !hasRowsToVisit(cold)) {
      pageCost += RANGE_COST;
      return null;
    }
    return state.blocks.findBlock(blockId, mode != Mode.KEYS_ONLY, reads);
  }

  private boolean hasRowsToVisit(BlockInfo block) {
    if (mode != Mode.SAMPLED_OR_FLAGGED_ROWS || block.isSampled()) {
      return true;
    }
    state.blockDeltas.loadRows(block.id(), 0, block.rowCount());
    return state.blockDeltas.findFlaggedRow(0) >= 0;
  }

  /** Stops before the ids that are not planned yet, which it would otherwise pass. */
  private void readAhead() {
    long endId = Math.min(unplannedId, state.blocks.getMaxColdId() + 1);
    if (readAheadId >= endId) {
      return;
    }
    LongIterator blockIds = plan.subMap(readAheadId, endId).keySet().iterator();
    for (int count = 0;
        count < MAX_READ_AHEAD_STEP_COUNT && blockIds.hasNext() && !reads.isFull();
        count++) {
      long blockId = blockIds.nextLong();
      readAheadId = blockId + 1;
      BlockInfo cold = state.blocks.findColdInfo(blockId);
      if (cold != null && hasRowsToVisit(cold)) {
        state.blocks.prefetchBlock(blockId, mode != Mode.KEYS_ONLY, reads);
      }
    }
  }

  private boolean hasRows() {
    return !plan.isEmpty() || unplannedId < passEndId;
  }

  private void planNextBlocks() {
    unplannedId =
        state.blocks.visitNextBlocks(
            unplannedId,
            getMaxEntryCount(),
            filter,
            block -> {
              pageCost += ROW_COST;
              if (block.id() < passEndId) {
                planner.accept(block);
              }
            });
    pageCost += RANGE_COST;
  }

  private int getMaxEntryCount() {
    return Math.max(2, state.options.pageBytes() / PAGE_BYTES_PER_ENTRY);
  }

  /** Returns whether the block is finished. */
  private boolean scanBlock(ScannedRow row, long miniblockMask, Visitor visitor) {
    int rowCount = row.info.rowCount();
    while (nextRowIndex < rowCount) {
      long remainingMiniblocks =
          miniblockMask & (ALL_MINIBLOCKS << (nextRowIndex / MINIBLOCK_ROW_COUNT));
      if (remainingMiniblocks == 0) {
        return true;
      }
      if (pageCost >= state.options.pageBytes()) {
        return false;
      }
      int firstMiniblock = Long.numberOfTrailingZeros(remainingMiniblocks);
      int endMiniblock =
          firstMiniblock + Long.numberOfTrailingZeros(~(remainingMiniblocks >>> firstMiniblock));
      nextRowIndex = Math.max(nextRowIndex, firstMiniblock * MINIBLOCK_ROW_COUNT);
      scanRows(row, Math.min(rowCount, endMiniblock * MINIBLOCK_ROW_COUNT), visitor);
    }
    return true;
  }

  private void scanRows(ScannedRow row, int endIndex, Visitor visitor) {
    if (mode != Mode.KEYS_ONLY) {
      state.blockDeltas.loadRows(row.info.id(), nextRowIndex, endIndex);
    }
    pageCost += RANGE_COST;
    boolean flaggedOnly = mode == Mode.SAMPLED_OR_FLAGGED_ROWS && !row.info.isSampled();
    int miniblock = nextRowIndex / MINIBLOCK_ROW_COUNT;
    do {
      int rowIndex = flaggedOnly ? state.blockDeltas.findFlaggedRow(nextRowIndex) : nextRowIndex;
      if (rowIndex < 0) {
        nextRowIndex = endIndex;
        break;
      }
      if (rowIndex / MINIBLOCK_ROW_COUNT != miniblock) {
        pageCost += visitor.finishMiniblock();
        miniblock = rowIndex / MINIBLOCK_ROW_COUNT;
      }
      row.selectRow(rowIndex);
      pageCost += ROW_COST + visitor.visitRow(row);
      nextRowIndex = rowIndex + 1;
    } while (nextRowIndex < endIndex && pageCost < state.options.pageBytes());
    pageCost += visitor.finishMiniblock();
  }
}
