package labeljoin.join.store.query;

import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import labeljoin.join.store.block.Block;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.state.StoreState;

/**
 * Visits planned rows a page at a time. Its position is a block id and a row index, which merges
 * and checkpoints do not change. Blocks that expire meanwhile are skipped.
 */
final class RowScanner {
  /** Produces the results of one row. */
  interface Visitor {
    /** Returns the number of record bytes that it added to the page. */
    int visitRow(ScannedRow row);

    /** Is called before the scan leaves a tile or pauses. Returns the same as {@link #visitRow}. */
    default int finishTile() {
      return 0;
    }
  }

  /** Which rows are visited, and what is loaded for them. */
  enum Mode {
    KEYS_ONLY,
    ALL_ROWS,
    SAMPLED_OR_FLAGGED_ROWS
  }

  static final long ALL_TILES = -1;
  private static final int TILE_ROW_COUNT = ColumnWriter.TILE_ROW_COUNT;

  /** Work that produces no record is charged to the page as this many bytes. */
  private static final int ROW_COST = 4;

  private static final int RANGE_COST = 2048;

  private final StoreState state;
  private final Mode mode;

  /** By block id, a mask of the tiles that remain to be visited. */
  private final Long2LongRBTreeMap plan = new Long2LongRBTreeMap();

  private int nextRowIndex;
  private long pageCost;

  RowScanner(StoreState state, Mode mode) {
    this.state = state;
    this.mode = mode;
  }

  void planBlock(BlockInfo block) {
    planTiles(block.id(), ALL_TILES);
  }

  void planTiles(long blockId, long tileMask) {
    plan.put(blockId, plan.get(blockId) | tileMask);
  }

  /** Plans the row, and with it the others of its tile. */
  void planRow(long rowId) {
    planTiles(RowIds.getBlockId(rowId), 1L << (RowIds.getRowIndex(rowId) / TILE_ROW_COUNT));
  }

  /** Returns whether rows remain. No row may be planned after the first call. */
  boolean scanPage(Visitor visitor) {
    pageCost = 0;
    while (!plan.isEmpty() && pageCost < state.options.pageBytes()) {
      long blockId = plan.firstLongKey();
      Block block = state.blocks.findBlock(blockId);
      if (block == null || scanBlock(new ScannedRow(state, block), plan.get(blockId), visitor)) {
        plan.remove(blockId);
        nextRowIndex = 0;
      }
    }
    return !plan.isEmpty();
  }

  /** Returns whether the block is finished. */
  private boolean scanBlock(ScannedRow row, long tileMask, Visitor visitor) {
    int rowCount = row.info.rowCount();
    while (nextRowIndex < rowCount) {
      long remainingTiles = tileMask & (ALL_TILES << (nextRowIndex / TILE_ROW_COUNT));
      if (remainingTiles == 0) {
        return true;
      }
      if (pageCost >= state.options.pageBytes()) {
        return false;
      }
      int firstTile = Long.numberOfTrailingZeros(remainingTiles);
      int endTile = firstTile + Long.numberOfTrailingZeros(~(remainingTiles >>> firstTile));
      nextRowIndex = Math.max(nextRowIndex, firstTile * TILE_ROW_COUNT);
      scanRows(row, Math.min(rowCount, endTile * TILE_ROW_COUNT), visitor);
    }
    return true;
  }

  private void scanRows(ScannedRow row, int endIndex, Visitor visitor) {
    if (mode != Mode.KEYS_ONLY) {
      state.blockAnnotations.loadRows(row.info.id(), nextRowIndex, endIndex);
    }
    pageCost += RANGE_COST;
    boolean flaggedOnly = mode == Mode.SAMPLED_OR_FLAGGED_ROWS && !row.info.isSampled();
    int tile = nextRowIndex / TILE_ROW_COUNT;
    do {
      int rowIndex =
          flaggedOnly ? state.blockAnnotations.findFlaggedRow(nextRowIndex) : nextRowIndex;
      if (rowIndex < 0) {
        nextRowIndex = endIndex;
        break;
      }
      if (rowIndex / TILE_ROW_COUNT != tile) {
        pageCost += visitor.finishTile();
        tile = rowIndex / TILE_ROW_COUNT;
      }
      row.selectRow(rowIndex);
      pageCost += ROW_COST + visitor.visitRow(row);
      nextRowIndex = rowIndex + 1;
    } while (nextRowIndex < endIndex && pageCost < state.options.pageBytes());
    pageCost += visitor.finishTile();
  }
}
