package labeljoin.join.store.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Varints;
import labeljoin.join.store.block.Block;
import labeljoin.join.store.block.BlockInfo;
import labeljoin.join.store.block.RecordFields;
import labeljoin.join.store.block.RowEraser;
import labeljoin.join.store.block.RowIds;
import labeljoin.join.store.table.SortedTable;

/**
 * Removes one batch of erasures from a partition's files: first from the blocks, then from the
 * tables. It keeps its progress in memory, so a store that is opened meanwhile starts it again.
 *
 * <p>It starts once neither the trainer nor a reproduction reads a cut before the batch's. Until
 * then they get the same changes as before the erasure, and only the reads of clients omit the
 * rows.
 */
final class ErasurePurge implements RowEraser {
  private final StoreState state;
  private final ErasureTable erasures;
  private final LongSet blockIds = new LongOpenHashSet();
  private final SequencedMap<SortedTable, SortedTable.Compactor> erasersByTable =
      new LinkedHashMap<>();

  ErasurePurge(StoreState state, ErasureTable.Batch batch) {
    this.state = state;
    erasures = state.erasures;
    erasures.setPurgeCut(batch.lastCut());
    erasures.rows.scanRange(
        0,
        Long.MAX_VALUE,
        (rowId, array, offset, length) -> {
          long cut = ErasedRow.decode(rowId, new ByteReader(array, offset, length)).cut();
          if (cut >= batch.firstCut() && cut <= batch.lastCut()) {
            blockIds.add(RowIds.getBlockId(rowId));
          }
          return true;
        });
    state.blocks.startPurge(this);

    RowDeltaTable deltas = state.deltas;
    dropValues(deltas.table, (rowId, _) -> erasures.isRowPurged(rowId));
    dropValues(
        deltas.overflow.table.entries,
        (_, entry) -> erasures.isRowPurged(Varints.readUnsigned(openValue(entry))));
    erasersByTable.put(
        deltas.summaries.table, (_, value) -> dropParts(value, SummaryTable::readRowId));
    erasersByTable.put(
        deltas.labelIds.table, (_, value) -> dropParts(value, Varints::readUnsigned));
    dropValues(
        state.attempts.table,
        (_, record) ->
            erasures.isPurged(
                state
                    .options
                    .hasher()
                    .hash(record.getArray(), 1, RecordFields.getIdLength(record.getArray(), 0))));
    dropValues(
        state.lateLabels.table.entries,
        (_, entry) -> erasures.isPurged(ByteReader.getLong(entry.getArray(), 0)));
    state
        .held
        .listEventTables()
        .forEach(
            table ->
                dropValues(table, (_, events) -> state.isErased(HeldEvent.decodeAnyEvent(events))));
    erasersByTable.put(state.aliases.table, state.aliases::purgeValue);
    erasersByTable.put(state.aliases.excessTable, state.aliases::purgeExcess);
    erasersByTable.keySet().forEach(SortedTable::startPurge);
    // Its files expire within a few cuts, unlike its buffer.
    state.outbox.table.flushIfBuffered();
  }

  /** Starts the next rewrite, if it can. Returns false once the purge has ended. */
  boolean startNextRewrite() {
    // The blocks say which deltas of inherited rows are erased.
    if (state.blocks.purgeFile(this)) {
      return true;
    }
    while (!erasersByTable.isEmpty()) {
      Map.Entry<SortedTable, SortedTable.Compactor> first = erasersByTable.firstEntry();
      if (first.getKey().purgeRun(first.getValue())) {
        return true;
      }
      erasersByTable.pollFirstEntry();
    }
    return false;
  }

  /** The id index has no row that a split gave to another store, so such a block is read. */
  @Override
  public boolean mayHaveErasedRows(BlockInfo block) {
    return blockIds.contains(block.id()) || !state.options.range().containsRange(block.range());
  }

  @Override
  public boolean isErased(Block block, int rowIndex) {
    long idHash = block.getIdHash(rowIndex);
    if (!erasures.isPurged(idHash)) {
      return false;
    }
    long rowId = RowIds.createRowId(block.getInfo().id(), rowIndex);
    if (!state.options.range().containsHash(idHash)
        && !erasures.readRowCuts(rowId, rowId).containsKey(rowId)) {
      erasures.addRow(
          new ErasedRow(
              rowId,
              idHash,
              block.getEventTime(rowIndex),
              block.getArrivalCut(rowIndex),
              erasures.findErasureCut(idHash)));
    }
    return erasures.isRowPurged(rowId);
  }

  private void dropValues(SortedTable table, BiPredicate<Long, ByteWriter> isErased) {
    erasersByTable.put(
        table,
        (key, value) -> {
          if (isErased.test(key, value)) {
            value.truncate(0);
          }
        });
  }

  /** Drops the parts of purged rows from a value whose parts each start with their length. */
  private void dropParts(ByteWriter value, ToLongFunction<ByteReader> readRowId) {
    byte[] parts = value.toByteArray();
    value.truncate(0);
    for (ByteReader reader = new ByteReader(parts); reader.getRemaining() > 0; ) {
      int start = reader.getPosition();
      int length = Varints.readUnsignedInt(reader);
      if (!erasures.isRowPurged(
          readRowId.applyAsLong(new ByteReader(parts, reader.skip(length), length)))) {
        value.writeBytes(parts, start, reader.getPosition() - start);
      }
    }
  }

  private static ByteReader openValue(ByteWriter value) {
    return new ByteReader(value.getArray(), 0, value.getSize());
  }
}
