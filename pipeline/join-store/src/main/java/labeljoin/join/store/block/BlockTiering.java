package labeljoin.join.store.block;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import labeljoin.core.ServiceException;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.ColdOptions;
import labeljoin.join.store.StoreOptions;
import labeljoin.join.store.file.RunSet;
import labeljoin.join.store.file.StoreDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Replaces old block files by cold ones, one at a time. Nothing waits for it: while the bucket
 * fails, files stay local. The replaced file is deleted like a merged one, once no needed
 * checkpoint lists it.
 *
 * <p>Only a file whose rows expire within the erasure delay of each other is uploaded. So only an
 * erasure or a longer retention rewrites an object while it has live rows, which a copy of the data
 * directories may need. Any other object, as release 0.3.0 wrote them, is replaced at once, so that
 * later copies name none. An earlier copy does name it, so it stays in the bucket until the erasure
 * of its first row is due.
 */
final class BlockTiering {
  private static final long MAX_PART_BYTES = 8 << 20;
  private static final int MAX_RETRY_DELAY_CUT_COUNT = 16;

  private final StoreDirectory directory;
  private final StoreOptions options;
  private final ColdOptions cold;
  private final RunSet<BlockFile> files;
  private final ColdReader reader;
  private final List<BlockStore.ReplacedUpload> replacedUploads;
  private @Nullable Transfer transfer;
  private @Nullable CompletableFuture<Runnable> part;
  private int partIndex;
  private int retryDelayCutCount = 1;

  /** Nothing is started while the applied cut is below this one. */
  private long resumeCut;

  private @Nullable String problem;

  BlockTiering(
      StoreDirectory directory,
      StoreOptions options,
      ColdOptions cold,
      RunSet<BlockFile> files,
      ColdReader reader,
      List<BlockStore.ReplacedUpload> replacedUploads) {
    this.replacedUploads = replacedUploads;
    this.directory = directory;
    this.options = options;
    this.cold = cold;
    this.files = files;
    this.reader = reader;
  }

  /** Returns the span of write times up to which block files are merged. */
  static long getMaxSpanMillis(StoreOptions options) {
    long retentionMillis = options.config().retentionMillis();
    // A file stays local until its newest row is cold, so a short span saves disk. The lower limit
    // bounds the number of files.
    return options.cold() == null
        ? retentionMillis / 36
        : Math.clamp(
            options.cold().hotPeriodMillis() / 2, retentionMillis / 720, retentionMillis / 36);
  }

  @Nullable ColdFileId getPendingUpload() {
    return transfer instanceof Upload upload ? upload.getId() : null;
  }

  /** Returns why the current transfer last failed, or null. */
  @Nullable String getProblem() {
    return problem;
  }

  boolean isTransferring(BlockFile file) {
    return transfer != null && transfer.getInput().equals(file);
  }

  /** Does the next step that need not wait; returns whether there was one. */
  boolean advanceTransfer(
      long appliedCut, Predicate<BlockFile> isErasureDue, Predicate<BlockFile> mustBeLocal) {
    if (appliedCut < resumeCut || (part != null && !part.isDone())) {
      return false;
    }
    Transfer current = transfer;
    if (current == null) {
      transfer = chooseTransfer(appliedCut, isErasureDue, mustBeLocal);
      resumeCut = transfer == null ? appliedCut + 1 : appliedCut;
      return transfer != null;
    }
    if (!files.isReplaceable(current.getInput())) {
      current.listOutputs().forEach(output -> directory.releaseFile(output.getFile()));
      endTransfer();
    } else if (part != null) {
      finishPart(part, appliedCut);
    } else if (partIndex < current.getPartCount()) {
      part = current.startPart(partIndex);
      part.whenComplete((_, _) -> cold.onTransfer().run());
    } else {
      finishTransfer(current, appliedCut);
    }
    return true;
  }

  private void finishTransfer(Transfer finished, long appliedCut) {
    finished.finishFile();
    List<BlockFile> outputs = new ArrayList<>();
    for (BlockFile output : finished.listOutputs()) {
      if (output.getSummary().blockCount() > 0) {
        outputs.add(output);
      } else {
        directory.releaseFile(output.getFile());
      }
    }
    BlockFile input = finished.getInput();
    if (input.isCold() && !reader.hasLostPart(input) && !files.isMarked(input)) {
      replacedUploads.add(
          new BlockStore.ReplacedUpload(
              input.getColdFile().id(), input.getOldestRecordTime(input.getSummary().extent())));
    }
    files.replaceRun(input, outputs);
    endTransfer();
    if (finished instanceof TimeSplit) {
      // Otherwise a merge could join the outputs again.
      transfer = startUpload(outputs.getFirst(), appliedCut);
    }
  }

  private void finishPart(CompletableFuture<Runnable> finished, long appliedCut) {
    part = null;
    if (finished.isCompletedExceptionally()
        && ServiceException.unwrap(finished.exceptionNow()) instanceof ServiceException failure) {
      problem = "a block file cannot be moved: " + failure.getMessage();
      resumeCut = appliedCut + retryDelayCutCount;
      retryDelayCutCount = Math.min(2 * retryDelayCutCount, MAX_RETRY_DELAY_CUT_COUNT);
      return;
    }
    finished.join().run();
    partIndex++;
    problem = null;
    retryDelayCutCount = 1;
  }

  private void endTransfer() {
    transfer = null;
    part = null;
    partIndex = 0;
    problem = null;
    files.invalidateSelection();
  }

  private @Nullable Transfer chooseTransfer(
      long appliedCut, Predicate<BlockFile> isErasureDue, Predicate<BlockFile> mustBeLocal) {
    for (BlockFile file : files.getRuns()) {
      if (file.isCold()) {
        if (!isExpiringWhole(file, options)
            || reader.hasLostPart(file)
            || files.isMarked(file)
            || mustBeLocal.test(file)) {
          return new Download(file, createLocalFile(), reader);
        }
      } else if (isUploadDue(file)
          && !isErasureDue.test(file)
          && !mustBeLocal.test(file)
          && files.isReplaceable(file)
          && !files.isMarked(file)) {
        if (isExpiringWhole(file, options)) {
          return startUpload(file, appliedCut);
        }
        long maxSpanMillis = options.getErasureDelayMillis();
        OptionalLong time = file.findSplitTime(maxSpanMillis);
        if (time.isPresent()) {
          return new TimeSplit(
              file,
              createLocalFile(),
              createLocalFile(),
              time.getAsLong() - maxSpanMillis,
              time.getAsLong());
        }
      }
    }
    return null;
  }

  /** Returns whether the file's last row expires before the erasure of its first is due. */
  static boolean isExpiringWhole(BlockFile file, StoreOptions options) {
    return file.getOldestRecordTime(file.getSummary().extent())
        >= file.getHeader().horizon() - options.getErasureDelayMillis();
  }

  private Upload startUpload(BlockFile file, long appliedCut) {
    // An upload holds a part and its copy that was read back.
    var parts = FileParts.divideFile(file, Math.min(options.memoryBytes() / 2, MAX_PART_BYTES));
    BlockFile output = new BlockFile(directory.createFile("cold"));
    var id =
        new ColdFileId(
            options.range(),
            appliedCut,
            cold.uploadNamePrefix().get() + output.getFile().getName());
    return new Upload(file, output, cold.bucket(), id, parts);
  }

  private BlockFile createLocalFile() {
    return new BlockFile(directory.createFile(BlockStore.FILE_EXTENSION));
  }

  /** Cold files are never merged, so a small one waits until no later file can join it. */
  private boolean isUploadDue(BlockFile file) {
    long time = directory.getTime();
    return file.getSummary().extent().maxTime() < time - cold.hotPeriodMillis()
        && (file.getSizeBytes() >= options.maxFileBytes() / 4
            || time - file.getHeader().firstWriteTime() > 2 * getMaxSpanMillis(options));
  }
}
