package labeljoin.join.store.block;

import java.util.Arrays;
import java.util.function.IntPredicate;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.ExampleColumnsWriter.ColumnBuffer;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.column.BytesColumn;
import labeljoin.join.store.column.ColumnReader;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.column.MiniblockRows;

/** Which optional values some rows of a miniblock have. Its buffers are reused. */
final class RowShapes {
  private final ByteWriter shapes = new ByteWriter(0);
  private final ByteWriter lengths = new ByteWriter(0);
  private final ByteWriter derivedCounts = new ByteWriter(0);
  private final int[] offsets = new int[ColumnWriter.MINIBLOCK_ROW_COUNT + 1];
  private final MiniblockRows presentRows = new MiniblockRows();
  private boolean uniform;

  void readShapes(BytesColumn column, ColumnReader reader, MiniblockRows rows) {
    shapes.truncate(0);
    lengths.truncate(0);
    column.writeValues(reader, rows, shapes, lengths);
    for (int index = 0; index < rows.getCount(); index++) {
      offsets[index + 1] =
          offsets[index] + ByteReader.getUnsignedShort(lengths.getArray(), Short.BYTES * index);
    }
    // A shape starts with its feature count, so the shapes are equal if their bytes are periodic.
    byte[] array = shapes.getArray();
    int end = shapes.getSize();
    uniform = Arrays.equals(array, offsets[1], end, array, 0, end - offsets[1]);
  }

  /**
   * Returns those of {@code rows} that have {@code feature}, valid until the next call. The others
   * are marked absent in {@code target}, where the rows start at {@code firstTargetRow}.
   */
  MiniblockRows selectPresentRows(
      int feature, MiniblockRows rows, ColumnBuffer target, int firstTargetRow) {
    if (uniform && BlockEncoder.isPresent(shapes.getArray(), 0, feature)) {
      return rows;
    }
    return selectRows(
        index -> BlockEncoder.isPresent(shapes.getArray(), offsets[index], feature),
        rows,
        target,
        firstTargetRow);
  }

  /** Like {@link #selectPresentRows}, for the rows whose derived count includes a decision. */
  MiniblockRows selectRowsWithDecision(
      BytesColumn derivedCount,
      ColumnReader reader,
      MiniblockRows rows,
      ColumnBuffer target,
      int firstTargetRow) {
    derivedCounts.truncate(0);
    derivedCount.writeValues(reader, rows, derivedCounts, null);
    return selectRows(
        index -> derivedCounts.getArray()[index] > PredictionRecord.DECISION_INDEX,
        rows,
        target,
        firstTargetRow);
  }

  private MiniblockRows selectRows(
      IntPredicate isPresent, MiniblockRows rows, ColumnBuffer target, int firstTargetRow) {
    presentRows.clear();
    for (int index = 0; index < rows.getCount(); index++) {
      if (isPresent.test(index)) {
        presentRows.addRow(rows.getRow(index));
      } else {
        target.markAbsent(firstTargetRow + index, firstTargetRow + index + 1);
      }
    }
    return presentRows;
  }
}
