package labeljoin.join.store.block;

import java.util.function.BiConsumer;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.file.Merge;
import labeljoin.join.store.file.ReadBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a file whose rows expire at very different times, such as imported history. Each expired
 * record is replaced by one that has only its event time, so that every row id stays valid. One
 * that a later attempt must still find keeps its request id too.
 */
final class BlockFileErasure implements Merge<BlockFile> {
  private static final String ERASED_ID = "-";

  private final BlockFile input;
  private final BlockFile output;
  private final long threshold;
  private final long keyThreshold;
  private final IdHasher hasher;
  private final BiConsumer<OpenBlock, BlockFile> blockWriter;
  private final SealedBlock.Buffers buffers = new SealedBlock.Buffers();
  private final ReadBuffer copyBuffer = new ReadBuffer();
  private final PredictionRecord erased = new PredictionRecord(new FeatureType[0]);
  private long oldestTime = Long.MAX_VALUE;
  private int blockIndex;

  /**
   * Erases the records whose event time is before {@code threshold}, which must be at least {@code
   * keyThreshold}. Those from {@code keyThreshold} on keep their request ids.
   */
  BlockFileErasure(
      BlockFile input,
      BlockFile output,
      long threshold,
      long keyThreshold,
      IdHasher hasher,
      BiConsumer<OpenBlock, BlockFile> blockWriter) {
    this.input = input;
    this.output = output;
    this.threshold = threshold;
    this.keyThreshold = keyThreshold;
    this.hasher = hasher;
    this.blockWriter = blockWriter;
    erased.setRequestId(ERASED_ID);
    erased.setMerchantId(ERASED_ID);
  }

  @Override
  public @Nullable BlockFile mergeSlice() {
    if (blockIndex == input.getLocations().size()) {
      output.finishFile(file -> input.getHeader().replaceFile(file, oldestTime));
      return output;
    }
    BlockLocation location = input.getLocations().get(blockIndex++);
    long minTime = location.info().extent().minTime();
    if (minTime >= threshold) {
      oldestTime = Math.min(oldestTime, minTime);
      output.copyBlock(input.getFile(), location, copyBuffer);
    } else {
      blockWriter.accept(eraseRows(location), output);
    }
    return null;
  }

  private OpenBlock eraseRows(BlockLocation location) {
    BlockInfo info = location.info();
    Block source = new SealedBlock(input.getFile(), location, hasher, buffers);
    OpenBlock block = new OpenBlock(info.series(), info.range(), hasher);
    block.reset(info.id());
    for (int row = 0; row < info.rowCount(); row++) {
      long eventTime = source.getEventTime(row);
      byte[] record;
      if (eventTime < keyThreshold) {
        erased.eventTime = eventTime;
        record = erased.encode();
      } else if (eventTime < threshold) {
        record = RecordFields.createKeyRecord(source.readRecord(row));
      } else {
        oldestTime = Math.min(oldestTime, eventTime);
        record = source.readRecord(row);
      }
      block.appendRow(record, 0, record.length, eventTime, source.getArrivalCut(row));
    }
    return block;
  }
}
