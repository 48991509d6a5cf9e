package labeljoin.join.store.block;

import java.util.function.BiConsumer;
import labeljoin.core.record.IdHasher;
import labeljoin.join.store.file.Merge;
import labeljoin.join.store.file.ReadBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a file without the records of erased predictions. Such a row keeps its request id and
 * event time, which the change feed reports as deleted.
 */
final class BlockFilePurge implements Merge<BlockFile> {
  private final BlockFile input;
  private final BlockFile output;
  private final RowEraser eraser;
  private final IdHasher hasher;
  private final BiConsumer<OpenBlock, BlockFile> blockWriter;
  private final SealedBlock.Buffers buffers = new SealedBlock.Buffers();
  private final ReadBuffer copyBuffer = new ReadBuffer();
  private int blockIndex;

  BlockFilePurge(
      BlockFile input,
      BlockFile output,
      RowEraser eraser,
      IdHasher hasher,
      BiConsumer<OpenBlock, BlockFile> blockWriter) {
    this.input = input;
    this.output = output;
    this.eraser = eraser;
    this.hasher = hasher;
    this.blockWriter = blockWriter;
  }

  @Override
  public @Nullable BlockFile mergeSlice() {
    if (blockIndex == input.getLocations().size()) {
      output.finishFile(input.getHeader()::replaceFile);
      return output;
    }
    BlockLocation location = input.getLocations().get(blockIndex++);
    if (eraser.mayHaveErasedRows(location.info())) {
      blockWriter.accept(purgeRows(location), output);
    } else {
      output.copyBlock(input.getFile(), location, copyBuffer);
    }
    return null;
  }

  private OpenBlock purgeRows(BlockLocation location) {
    BlockInfo info = location.info();
    Block source = new SealedBlock(input.getFile(), location, hasher, buffers);
    OpenBlock block = new OpenBlock(info.series(), info.range(), hasher);
    block.reset(info.id());
    for (int row = 0; row < info.rowCount(); row++) {
      byte[] record = source.readRecord(row);
      if (eraser.isErased(source, row)) {
        record = RecordFields.createKeyRecord(record);
      }
      block.appendRow(
          record, 0, record.length, source.getEventTime(row), source.getArrivalCut(row));
    }
    return block;
  }
}
