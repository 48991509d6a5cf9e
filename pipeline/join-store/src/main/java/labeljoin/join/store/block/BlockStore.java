package labeljoin.join.store.block;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.ReadPendingException;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.file.Merge;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunHeader;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Each prediction's first record, written once. Rows go to one of eight series: by whether they are
 * in the training sample, so that the trainer reads few blocks, and by their age on arrival, so
 * that late rows do not widen the time range of the others' blocks.
 *
 * <p>A checkpoint does not seal the open blocks, since that would make tiny blocks at low rates. It
 * copies them to a tail file, which the next checkpoint replaces.
 */
public final class BlockStore {
  /**
   * What the manifest keeps.
   *
   * @param droppedTime like {@code droppedCut}, the highest value among the dropped rows
   * @param lostKeys see {@link #dropLostObjects}; null before format version 7
   * @param replacedUploads null before format version 8
   */
  public record State(
      List<BlockFile.Descriptor> files,
      BlockFile.@Nullable Descriptor tail,
      long nextBlockId,
      long droppedTime,
      long droppedCut,
      @Nullable List<String> lostKeys,
      @Nullable List<ReplacedUpload> replacedUploads) {
    public static final State EMPTY = new State(List.of(), null, 0, Long.MIN_VALUE, 0, null, null);
  }

  /** An upload that only an earlier copy of the data directories reads. */
  public record ReplacedUpload(ColdFileId id, long oldestRecordTime) {}

  static final String FILE_EXTENSION = "blocks";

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
  private final long lateAgeMillis;
  private final RunSet<BlockFile> files;
  private final BlockFileIndex fileIndex;
  private final ColdReader coldReader;
  private final List<ReplacedUpload> replacedUploads;
  private final @Nullable BlockTiering tiering;
  private final OpenBlock[] openBlocks = new OpenBlock[2 * AGE_CLASS_COUNT];
  private final SealedBlock.Buffers buffers = new SealedBlock.Buffers();
  private ByteWriter encoded = new ByteWriter(0);
  private @Nullable BlockEncoder encoder;
  private @Nullable BlockFile currentFile;

  /** Keeps its parsed header for the next look-up: the rows of a retried batch share a block. */
  private @Nullable SealedBlock lastFoundBlock;

  private @Nullable BlockFile tailFile;
  private boolean tailStale;
  private FeatureType[] featureTypes = new FeatureType[0];
  private Predicate<BlockFile> isErasureDue = _ -> false;
  private long nextBlockId;
  private long droppedTime;
  private long droppedCut;

  public BlockStore(StoreDirectory directory, StoreOptions options, State state) {
    this.directory = directory;
    this.options = options;
    PipelineConfig config = options.config();
    lateAgeMillis =
        Math.max(MIN_LATE_AGE_MILLIS, (long) (LATE_AGE_WALL_MILLIS * config.clockSpeed()));
    long maxBytes = options.maxFileBytes();
    files =
        new RunSet<>(
            directory,
            // At high rates a checkpoint's file is large already. Merging those would write and
            // delete
            // every row once more, so it waits until the partition has many; see
            // journal/disk-contention.md.
            new RunSet.Policy(
                12, maxBytes >> 10, maxBytes / 2, 32, () -> BlockTiering.getMaxSpanMillis(options)),
            new BlockMerger());
    fileIndex = new BlockFileIndex(files);
    coldReader = new ColdReader(options);
    replacedUploads = new ArrayList<>(Objects.requireNonNullElse(state.replacedUploads, List.of()));
    tiering =
        options.cold() == null
            ? null
            : new BlockTiering(
                directory, options, options.cold(), files, coldReader, replacedUploads);
    Arrays.setAll(openBlocks, series -> new OpenBlock(series, options.range(), options.hasher()));
    state.files.forEach(file -> files.restoreRun(new BlockFile(directory, file)));
    nextBlockId = state.nextBlockId;
    droppedTime = state.droppedTime;
    droppedCut = state.droppedCut;
    dropLostObjects(Objects.requireNonNullElse(state.lostKeys, List.of()));
    if (state.tail != null) {
      restoreTail(new BlockFile(directory, state.tail));
    }
  }

  /** Takes the blocks in these objects for absent. Their files are then rewritten without them. */
  public void dropLostObjects(List<String> keys) {
    coldReader.lostKeys.addAll(keys);
  }

  public RunSet<BlockFile> getRuns() {
    return files;
  }

  public long getDroppedTime() {
    return droppedTime;
  }

  public long getDroppedCut() {
    return droppedCut;
  }

  public void setFeatureTypes(FeatureType[] featureTypes) {
    this.featureTypes = featureTypes;
  }

  /** Appends an encoded record, and returns its row id. */
  public long appendRow(
      byte[] array, int offset, int length, long idHash, long eventTime, long cut) {
    int ageClass = 0;
    long age = directory.getTime() - eventTime;
    for (long limit = lateAgeMillis; age > limit && ageClass < AGE_CLASS_COUNT - 1; ageClass++) {
      limit *= AGE_CLASS_RATIO;
    }
    OpenBlock block = openBlocks[2 * ageClass + (BlockInfo.isSampledHash(idHash) ? 0 : 1)];
    if (block.rowCount == 0) {
      block.reset(nextBlockId++);
      visitOpenBlocks(
          other -> {
            if (other.id < block.id - MAX_OPEN_BLOCK_AGE) {
              sealBlock(other);
            }
          });
    }
    long rowId = RowIds.createRowId(block.id, block.rowCount);
    block.appendRow(array, offset, length, eventTime, cut);
    tailStale = true;
    if (block.isFull(options.blockRowCount())) {
      sealBlock(block);
    }
    return rowId;
  }

  /**
   * Returns the block, valid until this store changes, or null if it has expired.
   *
   * @param withPayload false if only ids, event times and arrival cuts will be read
   * @param reads keeps the read of a cold block until the call is repeated
   * @throws ReadPendingException if the block is cold and not in memory
   */
  public @Nullable Block findBlock(long id, boolean withPayload, BlockReads reads) {
    BlockFile file = findColdFile(id);
    if (file == null) {
      return findLocalBlock(id);
    }
    BlockLocation location = Objects.requireNonNull(file.findBlock(id));
    BlockRead read = coldReader.readBlock(file, location, withPayload, reads);
    if (!read.isLoaded()) {
      throw new ReadPendingException(read.pages());
    }
    return openBlock(read.pages().resultNow(), location);
  }

  /**
   * Like {@link #findBlock}, if only the id, event time and arrival cut of one row will be read.
   */
  public @Nullable Block findRowKeys(long rowId, BlockReads reads) {
    long id = RowIds.getBlockId(rowId);
    BlockFile file = findColdFile(id);
    if (file == null) {
      return findLocalBlock(id);
    }
    BlockLocation location = Objects.requireNonNull(file.findBlock(id));
    int miniblock = RowIds.getRowIndex(rowId) / ColumnWriter.MINIBLOCK_ROW_COUNT;
    BlockRead read = coldReader.readKeys(file, location, miniblock, reads);
    if (!read.isLoaded()) {
      throw new ReadPendingException(read.pages());
    }
    return read.firstPage() * PagedFile.CONTENT_BYTES > location.position()
        ? coldReader.openKeys(file, location, read.pages().resultNow(), buffers)
        : openBlock(read.pages().resultNow(), location);
  }

  /** Starts the read that {@link #findBlock} would wait for. */
  public void prefetchBlock(long id, boolean withPayload, BlockReads reads) {
    BlockFile file = findColdFile(id);
    if (file != null) {
      coldReader.readBlock(file, Objects.requireNonNull(file.findBlock(id)), withPayload, reads);
    }
  }

  /** Returns a block whose keys can be read without waiting, or null if there is none. */
  public @Nullable Block findResidentBlock(long id) {
    BlockFile file = findColdFile(id);
    if (file == null) {
      return findLocalBlock(id);
    }
    BlockLocation location = Objects.requireNonNull(file.findBlock(id));
    BlockRead read = coldReader.findCachedRead(file, location, false);
    return read != null && read.isLoaded() ? openBlock(read.pages().resultNow(), location) : null;
  }

  /** Returns what is known of the block if it is in the bucket, and otherwise null. */
  public @Nullable BlockInfo findColdInfo(long id) {
    BlockFile file = findColdFile(id);
    return file == null ? null : Objects.requireNonNull(file.findBlock(id)).info();
  }

  /** Returns a row id below which every row has been dropped. */
  public long getMinRowId() {
    long minId = Math.min(nextBlockId, fileIndex.getMinId());
    minId = currentFile == null ? minId : Math.min(minId, currentFile.getSummary().minId());
    for (OpenBlock block : openBlocks) {
      minId = block.rowCount > 0 ? Math.min(minId, block.id) : minId;
    }
    return RowIds.createRowId(minId, 0);
  }

  /** Returns the highest id of a block in the bucket, or -1. */
  public long getMaxColdId() {
    return fileIndex.getMaxColdId();
  }

  public List<ColdFile> listColdFiles() {
    return files.getRuns().stream().filter(BlockFile::isCold).map(BlockFile::getColdFile).toList();
  }

  public List<ColdFileId> listReplacedUploads() {
    return replacedUploads.stream().map(ReplacedUpload::id).toList();
  }

  public @Nullable ColdFileId getPendingUpload() {
    return tiering == null ? null : tiering.getPendingUpload();
  }

  /** Returns why a file cannot be moved to or from the bucket, or null. */
  public @Nullable String getTransferProblem() {
    return tiering == null ? null : tiering.getProblem();
  }

  /** Does one step of moving a file to or from the bucket; returns false if there is none now. */
  public boolean advanceTransfer(long appliedCut) {
    return tiering != null && tiering.advanceTransfer(appliedCut, isErasureDue);
  }

  private @Nullable BlockFile findFile(long id) {
    BlockFile file = fileIndex.findFile(id);
    return file != null
            && file.isCold()
            && coldReader.isLost(file, Objects.requireNonNull(file.findBlock(id)))
        ? null
        : file;
  }

  private @Nullable BlockFile findColdFile(long id) {
    BlockFile file = id <= fileIndex.getMaxColdId() ? findFile(id) : null;
    return file != null && file.isCold() ? file : null;
  }

  private @Nullable Block findLocalBlock(long id) {
    for (OpenBlock block : openBlocks) {
      if (block.rowCount > 0 && block.id == id) {
        return block;
      }
    }
    Block block = currentFile == null ? null : findInFile(currentFile, id);
    BlockFile file = block == null ? findFile(id) : null;
    return file == null ? block : findInFile(file, id);
  }

  /**
   * Visits the blocks that {@code filter} accepts, within the first range of {@code idCount} ids
   * from {@code fromId} on that may have one. It must accept any extent that contains such a block.
   * Returns the id to go on from, or {@link Long#MAX_VALUE} at the end.
   */
  public long visitNextBlocks(
      long fromId, int idCount, Predicate<Extent> filter, Consumer<BlockInfo> visitor) {
    List<BlockFile> candidates = new ArrayList<>();
    visitFiles(
        file -> {
          if (file.getSummary().maxId() >= fromId && filter.test(file.getSummary().extent())) {
            candidates.add(file);
          }
        });
    List<BlockInfo> blocks = new ArrayList<>();
    visitOpenBlocks(block -> blocks.add(block.getInfo()));
    blocks.removeIf(block -> block.id() < fromId || !filter.test(block.extent()));
    LongSummaryStatistics ids =
        LongStream.concat(
                candidates.stream()
                    .flatMapToLong(
                        file ->
                            LongStream.of(
                                Math.max(fromId, file.getSummary().minId()),
                                file.getSummary().maxId())),
                blocks.stream().mapToLong(BlockInfo::id))
            .summaryStatistics();
    long endId =
        ids.getCount() == 0 || ids.getMax() - ids.getMin() < idCount
            ? Long.MAX_VALUE
            : ids.getMin() + idCount;
    for (BlockFile file : candidates) {
      for (BlockLocation location : file.listLocations(fromId, endId)) {
        if (!coldReader.isLost(file, location)) {
          blocks.add(location.info());
        }
      }
    }
    blocks.stream()
        .filter(block -> block.id() < endId && filter.test(block.extent()))
        .forEach(visitor);
    return endId;
  }

  /**
   * Returns about how many of this store's rows have an event time of {@code fromTime} or later.
   */
  public long estimateRowCount(long fromTime) {
    double[] rowsPerSlot = {0};
    visitFiles(file -> rowsPerSlot[0] += file.estimateRowsPerSlot(fromTime));
    visitOpenBlocks(block -> rowsPerSlot[0] += block.getInfo().estimateRowsPerSlot(fromTime));
    return Math.round(rowsPerSlot[0] * options.range().getSlotCount());
  }

  /** Returns false only if no record has an event time in {@code [fromTime, toTime)}. */
  public boolean mayHaveRecords(long fromTime, long toTime) {
    List<Extent> extents = new ArrayList<>();
    visitFiles(file -> extents.add(file.getSummary().extent()));
    visitOpenBlocks(block -> extents.add(block.getInfo().extent()));
    return extents.stream()
        .anyMatch(extent -> extent.minTime() < toTime && extent.maxTime() >= fromTime);
  }

  /** Drops the files whose rows are all before {@code time} and arrived by {@code cut}. */
  public void expireFiles(long time, long cut) {
    long horizon =
        files.expireRuns(
            time,
            file -> {
              long maxCut = file.getSummary().extent().maxCut();
              droppedCut = maxCut <= cut ? Math.max(droppedCut, maxCut) : droppedCut;
              return maxCut <= cut;
            });
    droppedTime = Math.max(droppedTime, horizon);
  }

  /** Like {@link #expireFiles}, for the files that also hold later rows. */
  public void eraseRecords(long time, long cut) {
    isErasureDue =
        file -> {
          Extent extent = file.getSummary().extent();
          long delayMillis =
              BlockTiering.isExpiringWhole(file, options)
                  ? options.getErasureDelayMillis()
                  : options.getRewriteDelayMillis();
          return extent.maxCut() <= cut && file.getOldestRecordTime(extent) < time - delayMillis;
        };
    replacedUploads.removeIf(
        upload -> upload.oldestRecordTime < time - options.getRewriteDelayMillis());
    // A cold file is downloaded first.
    files.rewriteRun(
        file -> !file.isCold() && isErasureDue.test(file),
        file -> {
          droppedTime = Math.max(droppedTime, time - 1);
          droppedCut = Math.max(droppedCut, file.getSummary().extent().maxCut());
          return new BlockFileErasure(
              file, createFile(FILE_EXTENSION), time, options.hasher(), this::writeBlock);
        });
  }

  /** Marks for {@link #purgeFile} each file that may have a row of {@code eraser}. */
  public void startPurge(RowEraser eraser) {
    visitOpenBlocks(
        block -> {
          if (eraser.mayHaveErasedRows(block.getInfo())) {
            sealBlock(block);
          }
        });
    finishCurrentFile();
    // The blocks of these uploads are not known.
    replacedUploads.clear();
    files.markRuns(
        file ->
            file.getLocations().stream()
                .map(BlockLocation::info)
                .anyMatch(eraser::mayHaveErasedRows));
  }

  /** Starts to rewrite a marked file, once it is local; returns false if none remains. */
  public boolean purgeFile(RowEraser eraser) {
    return files.purgeRun(
        file -> !file.isCold(),
        file ->
            new BlockFilePurge(
                file, createFile(FILE_EXTENSION), eraser, options.hasher(), this::writeBlock));
  }

  /** Seals the blocks that were opened before {@code cut}, so that a slow series expires too. */
  public void sealBlocksBefore(long cut) {
    for (OpenBlock block : openBlocks) {
      if (block.rowCount > 0 && block.arrivalCuts[0] < cut) {
        sealBlock(block);
      }
    }
  }

  /** Frees the read buffers if a block of large records has made them grow. */
  public void releaseLargeBuffers() {
    buffers.releaseIfLarge();
  }

  /** Returns the state, and adds the files that it refers to to {@code output}. */
  public State saveState(List<PagedFile> output) {
    finishCurrentFile();
    if (tailStale) {
      writeTail();
    }
    if (!coldReader.lostKeys.isEmpty()) {
      coldReader.lostKeys.retainAll(
          listColdFiles().stream()
              .flatMap(ColdFile::streamKeys)
              .filter(coldReader.lostKeys::contains)
              .collect(Collectors.toSet()));
    }
    files.collectFiles(output);
    if (tailFile != null) {
      output.add(tailFile.getFile());
    }
    return new State(
        files.getRuns().stream().map(BlockFile::getDescriptor).toList(),
        tailFile == null ? null : tailFile.getDescriptor(),
        nextBlockId,
        droppedTime,
        droppedCut,
        List.copyOf(new TreeSet<>(coldReader.lostKeys)),
        List.copyOf(replacedUploads));
  }

  /** Reopens the tail's blocks. After a split they hold foreign rows, and stay sealed instead. */
  private void restoreTail(BlockFile tail) {
    if (!tail.getLocations().getFirst().info().range().equals(options.range())) {
      files.restoreRun(tail);
      return;
    }
    tailFile = tail;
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
      BlockFile tail = createFile("tail");
      visitOpenBlocks(block -> writeBlock(block, tail));
      finishFile(tail);
      tailFile = tail;
    }
    tailStale = false;
  }

  private void sealBlock(OpenBlock block) {
    if (currentFile == null) {
      currentFile = createFile(FILE_EXTENSION);
    }
    writeBlock(block, currentFile);
    block.clearRows();
    tailStale = true;
    if (currentFile.getFile().getEndPosition() >= options.maxFileBytes() / 2) {
      finishCurrentFile();
    }
  }

  private void writeBlock(OpenBlock block, BlockFile file) {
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

  private void finishCurrentFile() {
    BlockFile file = currentFile;
    if (file != null) {
      currentFile = null;
      finishFile(file);
      files.addRun(file);
    }
  }

  private void finishFile(BlockFile file) {
    long time = directory.getTime();
    Extent extent = file.getSummary().extent();
    file.finishFile(
        identity -> new RunHeader(identity, time, time, extent.maxTime(), extent.minTime()));
  }

  private BlockFile createFile(String extension) {
    return new BlockFile(directory.createFile(extension));
  }

  private @Nullable Block findInFile(BlockFile file, long id) {
    BlockLocation location = file.findBlock(id);
    return location == null ? null : openBlock(file.getFile(), location);
  }

  private Block openBlock(PagedFile pages, BlockLocation location) {
    if (lastFoundBlock == null || !lastFoundBlock.isAt(pages, location)) {
      lastFoundBlock = new SealedBlock(pages, location, options.hasher(), buffers);
    }
    return lastFoundBlock;
  }

  private final class BlockMerger implements RunSet.Merger<BlockFile> {
    @Override
    public Merge<BlockFile> startMerge(List<BlockFile> inputs) {
      return new BlockFileMerge(inputs, createFile(FILE_EXTENSION));
    }

    @Override
    public boolean allowsMerge(List<BlockFile> inputs) {
      return inputs.stream()
          .noneMatch(file -> file.isCold() || (tiering != null && tiering.isTransferring(file)));
    }
  }

  private void visitFiles(Consumer<BlockFile> visitor) {
    files.getRuns().forEach(visitor);
    if (currentFile != null) {
      visitor.accept(currentFile);
    }
  }

  private void visitOpenBlocks(Consumer<OpenBlock> visitor) {
    for (OpenBlock block : openBlocks) {
      if (block.rowCount > 0) {
        visitor.accept(block);
      }
    }
  }
}
