package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.block.RowIds;

/** The deltas of a range of one block's rows. A row's are decoded only when asked for. */
public final class BlockDeltas {
  private static final int NO_PART = -1;

  private final RowDeltaTable table;

  /** Created at each load, since a window may have been added. */
  private RevisionHistory emptyHistory;

  /** Each part: the offset of the row's previous part (i32) | length (i32) | deltas. */
  private final ByteWriter parts = new ByteWriter(0);

  private int[] lastParts = new int[0];
  private long[] lastCuts = new long[0];
  private final BitSet flaggedRows = new BitSet();

  private long blockId;

  BlockDeltas(RowDeltaTable table) {
    this.table = table;
    emptyHistory = table.createRevisionHistory(0, 0, List.of());
  }

  /** Loads the rows in {@code [fromIndex, toIndex)}, and discards the earlier ones. */
  public void loadRows(long blockId, int fromIndex, int toIndex) {
    emptyHistory = table.createRevisionHistory(0, 0, List.of());
    if (lastParts.length < toIndex) {
      lastParts = new int[2 * Integer.highestOneBit(toIndex)];
      lastCuts = new long[lastParts.length];
    }
    Arrays.fill(lastParts, fromIndex, toIndex, NO_PART);
    flaggedRows.clear();
    parts.truncate(0);
    this.blockId = blockId;
    table.table.scanRange(
        RowIds.createRowId(blockId, fromIndex),
        RowIds.createRowId(blockId, toIndex - 1),
        this::addPart);
  }

  /** Returns the first row from {@code fromIndex} that may have had a fraud label, or -1. */
  public int findFlaggedRow(int fromIndex) {
    return flaggedRows.nextSetBit(fromIndex);
  }

  /** Returns whether the row may have had a fraud label. */
  public boolean isFlagged(int rowIndex) {
    return flaggedRows.get(rowIndex);
  }

  public boolean hasDeltaAfter(int rowIndex, long cut) {
    return lastParts[rowIndex] != NO_PART && lastCuts[rowIndex] > cut;
  }

  public RevisionHistory createRevisionHistory(int rowIndex, long eventTime) {
    if (lastParts[rowIndex] == NO_PART) {
      return emptyHistory;
    }
    List<RowDelta> deltas = new ArrayList<>();
    byte[] array = parts.getArray();
    for (int part = lastParts[rowIndex]; part != NO_PART; part = ByteReader.getInt(array, part)) {
      var reader =
          new ByteReader(array, part + Long.BYTES, ByteReader.getInt(array, part + Integer.BYTES));
      for (int index = 0; reader.getRemaining() > 0; index++) {
        deltas.add(index, RowDelta.decode(reader, eventTime));
      }
    }
    return table.createRevisionHistory(RowIds.createRowId(blockId, rowIndex), eventTime, deltas);
  }

  private boolean addPart(long rowId, byte[] array, int offset, int length) {
    int rowIndex = RowIds.getRowIndex(rowId);
    int part = parts.getSize();
    parts.writeInt(lastParts[rowIndex]);
    parts.writeInt(length);
    parts.writeBytes(array, offset, length);
    lastParts[rowIndex] = part;
    for (ByteReader reader = new ByteReader(array, offset, length); reader.getRemaining() > 0; ) {
      int end = Varints.readUnsignedInt(reader) + reader.getPosition();
      int kind = reader.readUnsignedByte();
      if (kind == RowDelta.FRAUD_LABEL || kind == RowDelta.OVERFLOW) {
        flaggedRows.set(rowIndex);
      }
      lastCuts[rowIndex] =
          kind == RowDelta.OVERFLOW ? Long.MAX_VALUE : Varints.readUnsigned(reader);
      reader.skip(end - reader.getPosition());
    }
    return true;
  }
}
