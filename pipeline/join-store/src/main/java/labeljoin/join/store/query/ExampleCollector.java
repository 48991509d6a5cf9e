package labeljoin.join.store.query;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.ExampleColumnsWriter;
import labeljoin.core.join.Outcome;
import labeljoin.join.store.block.Block;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.column.MiniblockRows;
import labeljoin.join.store.state.RevisionHistory;
import labeljoin.join.store.state.StoreState;
import org.jspecify.annotations.Nullable;

/**
 * Collects the examples of a scan into {@link ExampleColumns}. It defers the records until the scan
 * leaves their miniblock, and then has the block decode them column by column.
 */
final class ExampleCollector {
  /** Stays in the CPU's cache, and under the 250,000 bytes from which Jackson copies it thrice. */
  private static final int MAX_BATCH_BYTES = 160 << 10;

  private static final byte[] DEFERRED_RECORD = new byte[0];
  private static final Outcome DELETED_OUTCOME = new Outcome(0, 0, Outcome.NO_SOURCE);

  private final StoreState state;
  private final ExampleColumnsWriter writer;
  private final int batchBytes;
  private final MiniblockRows deferredRows = new MiniblockRows();
  private final List<ExampleColumns> batches = new ArrayList<>();
  private @Nullable Block block;
  private long currentBatchBytes;
  private long byteCount;
  private long reportedByteCount;

  /**
   * A batch ends once it has {@code batchBytes}, which it exceeds at most threefold or by one row.
   */
  ExampleCollector(StoreState state, ExampleColumns.Layout layout, int batchBytes) {
    this.state = state;
    this.batchBytes = Math.min(batchBytes, MAX_BATCH_BYTES);
    writer = new ExampleColumnsWriter(layout);
  }

  /** Adds the row's example of {@code window}, as of {@code cut}. */
  void addExample(ScannedRow row, RevisionHistory history, int window, long emissionCut, long cut) {
    addExample(
        row,
        history,
        history.createExample(DEFERRED_RECORD, row.eventTime, window, emissionCut, cut),
        cut);
  }

  /** Like {@link #addExample}, with the weight of {@link RevisionHistory#removeStoppedWeights}. */
  void addTrainingExample(
      ScannedRow row, RevisionHistory history, int window, long emissionCut, long cut) {
    Example example =
        history.createExample(DEFERRED_RECORD, row.eventTime, window, emissionCut, cut);
    Outcome[] outcomes = new Outcome[window + 1];
    outcomes[window] = example.outcome();
    history.removeStoppedWeights(outcomes, cut);
    addExample(
        row,
        history,
        new Example(
            DEFERRED_RECORD,
            row.eventTime,
            window,
            outcomes[window],
            example.revision(),
            example.cut()),
        cut);
  }

  private void addExample(ScannedRow row, RevisionHistory history, Example example, long cut) {
    byte[] attemptRecord = state.readAttemptRecord(history.getSnapshot(cut));
    if (attemptRecord != null) {
      copyDeferredRows();
    }
    writer.addOutcome(example);
    if (attemptRecord != null) {
      writer.addRecord(attemptRecord);
      updateSize();
      return;
    }
    block = row.block;
    deferredRows.addRow(row.getRowIndex());
    long maxRowBytes =
        block.getMaxRecordBytes(row.getRowIndex())
            + Long.BYTES * (long) writer.getLayout().getFeatureCount();
    if (deferredRows.isFull() || deferredRows.getCount() * maxRowBytes >= 3L * batchBytes) {
      copyDeferredRows();
    }
  }

  /** Adds a row that says that {@code cut} has erased the example of {@code window}. */
  void addDeletion(ScannedRow row, int window, long cut) {
    copyDeferredRows();
    writer.addOutcome(
        new Example(
            DEFERRED_RECORD,
            row.eventTime,
            window,
            DELETED_OUTCOME,
            Example.DELETED_REVISION,
            cut));
    writer.addRecord(RecordFields.createKeyRecord(row.block.readRecord(row.getRowIndex())));
    updateSize();
  }

  /** Must be called before the scan moves to another miniblock, and before the store changes. */
  void copyDeferredRows() {
    if (block != null) {
      block.copyRecords(deferredRows, writer);
      block = null;
      deferredRows.clear();
      updateSize();
    }
  }

  /** Returns the size of the examples that were completed since the last call. */
  int takeAddedBytes() {
    long addedCount = byteCount - reportedByteCount;
    reportedByteCount = byteCount;
    return (int) addedCount;
  }

  /** Returns the size of all examples that were ever completed. */
  long getByteCount() {
    return byteCount;
  }

  /** Ends the current batch, and moves all batches to {@code output}. */
  void drainBatches(List<ExampleColumns> output) {
    finishBatch();
    output.addAll(batches);
    batches.clear();
  }

  /** Returns a visitor that calls {@code selector}, which adds the examples of a row. */
  RowScanner.Visitor createVisitor(Consumer<ScannedRow> selector) {
    return new RowScanner.Visitor() {
      @Override
      public int visitRow(ScannedRow row) {
        selector.accept(row);
        return takeAddedBytes();
      }

      @Override
      public int finishMiniblock() {
        copyDeferredRows();
        return takeAddedBytes();
      }
    };
  }

  private void updateSize() {
    long size = writer.estimateDenseBytes();
    byteCount += size - currentBatchBytes;
    currentBatchBytes = size;
    if (size >= batchBytes) {
      finishBatch();
    }
  }

  private void finishBatch() {
    if (writer.getRecordCount() > 0) {
      batches.add(writer.takeColumns());
      currentBatchBytes = 0;
    }
  }
}
