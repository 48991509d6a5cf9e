package labeljoin.join.store.block;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import labeljoin.core.join.LostRange;
import labeljoin.core.record.FeatureType;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.ReadPendingException;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.column.ColumnWriter;
import labeljoin.join.store.file.Merge;
import labeljoin.join.store.file.PagedFile;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Each prediction's first record: the blocks that {@link BlockAppender} writes, their files on the
 * disk and in the bucket, and their expiry.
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

  private final StoreDirectory directory;
  private final StoreOptions options;
  private final RunSet<BlockFile> files;
  private final BlockFileIndex fileIndex;
  private final ColdReader coldReader;
  private final List<ReplacedUpload> replacedUploads;
  private final @Nullable BlockTiering tiering;
  private final BlockAppender appender;
  private final SealedBlock.Buffers buffers = new SealedBlock.Buffers();

  /** Keeps its parsed header for the next look-up: the rows of a retried batch share a block. */
  private @Nullable SealedBlock lastFoundBlock;

  private Predicate<BlockFile> isErasureDue = _ -> false;
  private Predicate<BlockFile> mustBeLocal = _ -> false;
  private long droppedTime;
  private long droppedCut;

  public BlockStore(StoreDirectory directory, StoreOptions options, State state) {
    this.directory = directory;
    this.options = options;
    long maxBytes = options.maxFileBytes();
    files =
        new RunSet<>(
            directory,
            // Only the files that a failover or an erasure has ended early are small enough to
            // merge.
            new RunSet.Policy(
                12, maxBytes >> 10, maxBytes / 2, 16, () -> BlockTiering.getMaxSpanMillis(options)),
            new BlockMerger());
    fileIndex = new BlockFileIndex(files);
    coldReader = new ColdReader(options);
    replacedUploads = new ArrayList<>(Objects.requireNonNullElse(state.replacedUploads, List.of()));
    tiering =
        options.cold() == null
            ? null
            : new BlockTiering(
                directory, options, options.cold(), files, coldReader, replacedUploads);
    state.files.forEach(file -> files.restoreRun(new BlockFile(directory, file)));
    droppedTime = state.droppedTime;
    droppedCut = state.droppedCut;
    dropLostObjects(Objects.requireNonNullElse(state.lostKeys, List.of()));
    appender = new BlockAppender(directory, options, files, state.nextBlockId, state.tail);
  }

  /** Takes the blocks in these objects for absent. Their files are then rewritten without them. */
  public void dropLostObjects(List<String> keys) {
    coldReader.lostKeys.addAll(keys);
  }

  /** See {@code PartitionStore.findObjectRanges}. */
  public Map<String, LostRange> findObjectRanges(Set<String> keys) {
    Map<String, LostRange> rangesByKey = new TreeMap<>();
    for (BlockFile file : files.getRuns()) {
      if (file.isCold()) {
        Extent extent = file.getSummary().extent();
        ColdFile cold = file.getColdFile();
        LostRange range = cold.id().range().toLostRange(extent.minTime(), extent.maxTime());
        cold.streamKeys().filter(keys::contains).forEach(key -> rangesByKey.put(key, range));
      }
    }
    return rangesByKey;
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
    appender.setFeatureTypes(featureTypes);
  }

  /** Appends an encoded record, and returns its row id. */
  public long appendRow(
      byte[] array, int offset, int length, long idHash, long eventTime, long cut) {
    return appender.appendRow(array, offset, length, idHash, eventTime, cut);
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
    return RowIds.createRowId(Math.min(appender.getMinBlockId(), fileIndex.getMinId()), 0);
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
    return tiering != null && tiering.advanceTransfer(appliedCut, isErasureDue, mustBeLocal);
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
    Block block = appender.findOpenBlock(id);
    if (block == null && appender.getCurrentFile() != null) {
      block = findInFile(appender.getCurrentFile(), id);
    }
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
    appender.visitOpenBlocks(block -> blocks.add(block.getInfo()));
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
    appender.visitOpenBlocks(
        block -> rowsPerSlot[0] += block.getInfo().estimateRowsPerSlot(fromTime));
    return Math.round(rowsPerSlot[0] * options.range().getSlotCount());
  }

  /** Returns false only if no record has an event time in {@code [fromTime, toTime)}. */
  public boolean mayHaveRecords(long fromTime, long toTime) {
    List<Extent> extents = new ArrayList<>();
    visitFiles(file -> extents.add(file.getSummary().extent()));
    appender.visitOpenBlocks(block -> extents.add(block.getInfo().extent()));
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

  /**
   * Like {@link #expireFiles}, for the files that also hold later rows.
   *
   * @param stopTime earlier records have expired, and are erased without a delay, apart from the
   *     request ids of those from {@code time} on
   */
  public void eraseRecords(long time, long stopTime, long cut) {
    isErasureDue =
        file -> {
          Extent extent = file.getSummary().extent();
          long delayMillis =
              BlockTiering.isExpiringWhole(file, options)
                  ? options.getErasureDelayMillis()
                  : options.getRewriteDelayMillis();
          return extent.maxCut() <= cut
              && file.getOldestRecordTime(extent) < Math.max(stopTime, time - delayMillis);
        };
    // It must hold for a file if it does for a part of that, or a split would upload the part
    // again.
    mustBeLocal =
        file ->
            file.getOldestRecordTime(file.getSummary().extent()) < stopTime
                || (time < stopTime && spansTime(file, stopTime));
    long threshold = Math.max(time, stopTime);
    replacedUploads.removeIf(
        upload ->
            upload.oldestRecordTime < Math.max(stopTime, time - options.getRewriteDelayMillis()));
    // A cold file is downloaded first.
    files.rewriteRun(
        file -> !file.isCold() && isErasureDue.test(file),
        file -> {
          droppedTime = Math.max(droppedTime, threshold - 1);
          droppedCut = Math.max(droppedCut, file.getSummary().extent().maxCut());
          return new BlockFileErasure(
              file, createFile(), threshold, time, options.hasher(), appender::writeBlock);
        });
  }

  /**
   * Returns whether a cold file has rows on both sides of {@code time}. {@link #eraseRecords}
   * downloads those that span its {@code stopTime}.
   */
  public boolean hasColdFileSpanning(long time) {
    return files.getRuns().stream().anyMatch(file -> file.isCold() && spansTime(file, time));
  }

  private static boolean spansTime(BlockFile file, long time) {
    Extent extent = file.getSummary().extent();
    return extent.minTime() < time && extent.maxTime() >= time;
  }

  /** Marks for {@link #purgeFile} each file that may have a row of {@code eraser}. */
  public void startPurge(RowEraser eraser) {
    appender.sealBlocks(eraser::mayHaveErasedRows);
    appender.finishCurrentFile();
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
            new BlockFilePurge(file, createFile(), eraser, options.hasher(), appender::writeBlock));
  }

  /**
   * Seals the blocks that were opened before {@code cut}, and finishes an old file, so that a slow
   * series expires too.
   */
  public void sealBlocksBefore(long cut) {
    appender.sealBlocks(block -> block.extent().minCut() < cut);
    appender.finishFileIfOld();
  }

  /** Frees the read buffers if a block of large records has made them grow. */
  public void releaseLargeBuffers() {
    buffers.releaseIfLarge();
  }

  /** Returns the state, and adds the files that it refers to to {@code output}. */
  public State saveState(List<PagedFile> output) {
    appender.saveBlocks();
    if (!coldReader.lostKeys.isEmpty()) {
      coldReader.lostKeys.retainAll(
          listColdFiles().stream()
              .flatMap(ColdFile::streamKeys)
              .filter(coldReader.lostKeys::contains)
              .collect(Collectors.toSet()));
    }
    List<BlockFile.Descriptor> descriptors = new ArrayList<>();
    visitFiles(
        file -> {
          output.add(file.getFile());
          descriptors.add(file.getDescriptor());
        });
    BlockFile tailFile = appender.getTailFile();
    if (tailFile != null) {
      output.add(tailFile.getFile());
    }
    return new State(
        descriptors,
        tailFile == null ? null : tailFile.getDescriptor(),
        appender.getNextBlockId(),
        droppedTime,
        droppedCut,
        List.copyOf(new TreeSet<>(coldReader.lostKeys)),
        List.copyOf(replacedUploads));
  }

  private BlockFile createFile() {
    return new BlockFile(directory.createFile(FILE_EXTENSION));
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
      return new BlockFileMerge(inputs, createFile());
    }

    @Override
    public boolean allowsMerge(List<BlockFile> inputs) {
      return inputs.stream()
          .noneMatch(file -> file.isCold() || (tiering != null && tiering.isTransferring(file)));
    }
  }

  private void visitFiles(Consumer<BlockFile> visitor) {
    files.getRuns().forEach(visitor);
    if (appender.getCurrentFile() != null) {
      visitor.accept(appender.getCurrentFile());
    }
  }
}
