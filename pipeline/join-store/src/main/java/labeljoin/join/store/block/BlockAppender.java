package labeljoin.join.store.block;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.StoreFile;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.RunHeader;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Writes new rows. They go to one of eight series: by whether they are in the training sample, so
 * that the trainer reads few blocks, and by their age on arrival, so that late rows do not widen
 * the time range of the others' blocks.
 *
 * <p>Sealed blocks are appended to one file across checkpoints, until it is too large or too old to
 * be merged. So a block is written once. A checkpoint does not seal blocks that are less than half
 * full, since they cost disk and heap. It copies them to a tail file, which the next checkpoint
 * replaces.
 */
final class BlockAppender {
  /**
   * An open block is sealed once this many later ones exist. So the row ids of an index run are
   * close together, and leave its entries more bits of the hash.
   */
  private static final int MAX_OPEN_BLOCK_AGE = 64;

  private static final int AGE_CLASS_COUNT = 4;
  private static final int AGE_CLASS_RATIO = 8;
  private static final long MIN_LATE_AGE_MILLIS = 15 * 60_000;
  private static final long LATE_AGE_WALL_MILLIS = 5000;

  private final StoreDirectory directory;
  private final StoreOptions options;
  private final RunSet<BlockFile> finishedFiles;
  private final long lateAgeMillis;
  private final OpenBlock[] openBlocks = new OpenBlock[2 * AGE_CLASS_COUNT];
  private ByteWriter encoded = new ByteWriter(0);
  private @Nullable BlockEncoder encoder;
  private FeatureType[] featureTypes = new FeatureType[0];
  private long nextBlockId;

  private @Nullable BlockFile currentFile;
  private long maxFileBytes;
  private long firstWriteTime;
  private long lastWriteTime;

  private @Nullable BlockFile tailFile;
  private boolean tailStale;

  BlockAppender(
      StoreDirectory directory,
      StoreOptions options,
      RunSet<BlockFile> finishedFiles,
      long nextBlockId,
      BlockFile.@Nullable Descriptor tail) {
    this.directory = directory;
    this.options = options;
    this.finishedFiles = finishedFiles;
    this.nextBlockId = nextBlockId;
    lateAgeMillis =
        Math.max(
            MIN_LATE_AGE_MILLIS, (long) (LATE_AGE_WALL_MILLIS * options.config().clockSpeed()));
    Arrays.setAll(openBlocks, series -> new OpenBlock(series, options.range(), options.hasher()));
    if (tail != null) {
      restoreTail(new BlockFile(directory, tail));
    }
  }

  void setFeatureTypes(FeatureType[] featureTypes) {
    this.featureTypes = featureTypes;
  }

  long getNextBlockId() {
    return nextBlockId;
  }

  /** Returns the file of the newest sealed blocks, unless that is finished. */
  @Nullable BlockFile getCurrentFile() {
    return currentFile;
  }

  @Nullable BlockFile getTailFile() {
    return tailFile;
  }

  /** Returns the lowest id of a block that is in no finished file, or will be created. */
  long getMinBlockId() {
    long minId = currentFile == null ? nextBlockId : currentFile.getSummary().minId();
    for (OpenBlock block : openBlocks) {
      minId = block.rowCount > 0 ? Math.min(minId, block.id) : minId;
    }
    return minId;
  }

  @Nullable OpenBlock findOpenBlock(long id) {
    for (OpenBlock block : openBlocks) {
      if (block.rowCount > 0 && block.id == id) {
        return block;
      }
    }
    return null;
  }

  void visitOpenBlocks(Consumer<OpenBlock> visitor) {
    for (OpenBlock block : openBlocks) {
      if (block.rowCount > 0) {
        visitor.accept(block);
      }
    }
  }

  /** Appends an encoded record, and returns its row id. */
  long appendRow(byte[] array, int offset, int length, long idHash, long eventTime, long cut) {
    int ageClass = 0;
    long age = directory.getTime() - eventTime;
    for (long limit = lateAgeMillis; age > limit && ageClass < AGE_CLASS_COUNT - 1; ageClass++) {
      limit *= AGE_CLASS_RATIO;
    }
    OpenBlock block = openBlocks[2 * ageClass + (BlockInfo.isSampledHash(idHash) ? 0 : 1)];
    if (block.rowCount == 0) {
      block.reset(nextBlockId++);
      sealBlocks(other -> other.id() < block.id - MAX_OPEN_BLOCK_AGE);
    }
    long rowId = RowIds.createRowId(block.id, block.rowCount);
    block.appendRow(array, offset, length, eventTime, cut);
    tailStale = true;
    if (block.isFull(options.blockRowCount())) {
      sealBlock(block);
    }
    return rowId;
  }

  void sealBlocks(Predicate<BlockInfo> filter) {
    visitOpenBlocks(
        block -> {
          if (filter.test(block.getInfo())) {
            sealBlock(block);
          }
        });
  }

  /** Gives every row a durable file: a version of the current one, or the tail. */
  void saveBlocks() {
    sealBlocks(block -> block.rowCount() * 2 >= options.blockRowCount());
    BlockFile file = currentFile;
    if (file != null) {
      file.saveVersion(identity -> createHeader(file, identity, firstWriteTime, lastWriteTime));
    }
    if (tailStale) {
      writeTail();
    }
  }

  /** A file expires as a whole, so the span of its write times is limited like that of a merge. */
  void finishFileIfOld() {
    if (currentFile != null
        && directory.getTime() - firstWriteTime > BlockTiering.getMaxSpanMillis(options)) {
      finishCurrentFile();
    }
  }

  void finishCurrentFile() {
    BlockFile file = currentFile;
    if (file != null) {
      currentFile = null;
      file.finishFile(identity -> createHeader(file, identity, firstWriteTime, lastWriteTime));
      finishedFiles.addRun(file);
    }
  }

  void writeBlock(OpenBlock block, BlockFile file) {
    if (encoder == null || encoder.getCapacity() < block.rowCount) {
      encoder = new BlockEncoder(block.eventTimes.length);
    }
    encoded.truncate(0);
    int keyBytes = encoder.encodeBlock(block, featureTypes, encoded);
    file.appendBlock(block.getInfo(), keyBytes, encoded.getArray(), 0, encoded.getSize());
    if (encoded.getSize() > SealedBlock.MAX_SCRATCH_BYTES) {
      encoder = null;
      encoded = new ByteWriter(0);
    }
  }

  private void sealBlock(OpenBlock block) {
    finishFileIfOld();
    BlockFile file = currentFile;
    if (file == null) {
      file = new BlockFile(directory.createFile(BlockStore.FILE_EXTENSION));
      currentFile = file;
      maxFileBytes = finishedFiles.getMaxNewRunBytes();
      firstWriteTime = directory.getTime();
    }
    lastWriteTime = directory.getTime();
    writeBlock(block, file);
    block.clearRows();
    tailStale = true;
    if (file.getFile().getEndPosition() >= maxFileBytes) {
      finishCurrentFile();
    }
  }

  /** Reopens the tail's blocks. After a split they hold foreign rows, and stay sealed instead. */
  private void restoreTail(BlockFile tail) {
    if (!tail.getLocations().getFirst().info().range().equals(options.range())) {
      finishedFiles.restoreRun(tail);
      return;
    }
    tailFile = tail;
    SealedBlock.Buffers buffers = new SealedBlock.Buffers();
    for (BlockLocation location : tail.getLocations()) {
      Block source = new SealedBlock(tail.getFile(), location, options.hasher(), buffers);
      OpenBlock block = openBlocks[location.info().series()];
      block.reset(location.info().id());
      for (int row = 0; row < location.info().rowCount(); row++) {
        byte[] record = source.readRecord(row);
        block.appendRow(
            record, 0, record.length, source.getEventTime(row), source.getArrivalCut(row));
      }
    }
  }

  private void writeTail() {
    if (tailFile != null) {
      directory.releaseFile(tailFile.getFile());
      tailFile = null;
    }
    if (Arrays.stream(openBlocks).anyMatch(block -> block.rowCount > 0)) {
      BlockFile tail = new BlockFile(directory.createFile("tail"));
      visitOpenBlocks(block -> writeBlock(block, tail));
      long time = directory.getTime();
      tail.finishFile(identity -> createHeader(tail, identity, time, time));
      tailFile = tail;
    }
    tailStale = false;
  }

  private static RunHeader createHeader(
      BlockFile file, StoreFile identity, long firstTime, long lastTime) {
    Extent extent = file.getSummary().extent();
    return new RunHeader(identity, firstTime, lastTime, extent.maxTime(), extent.minTime());
  }
}
