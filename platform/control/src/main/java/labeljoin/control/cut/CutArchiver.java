package labeljoin.control.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.storage.Archive;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves cuts through the tiers of {@link CutIndex}, one file at a time. A file is written before
 * the index names it and deleted after the index has dropped it, and its content follows from its
 * name, so a later term can repeat any step.
 */
public final class CutArchiver {
  private static final Logger LOG = LoggerFactory.getLogger(CutArchiver.class);
  private static final long CHECK_INTERVAL_MILLIS = 1000;

  private final ControllerTerm term;
  private final CutStore store;
  private final CutFiles files;
  private boolean deletionPending = true;
  private boolean failing;

  /** The time of the oldest page's last cut; null until it has been read. */
  private @Nullable Long oldestPageEndTime;

  public CutArchiver(ControllerTerm term, CutStore store, Archive archive) {
    this.term = term;
    this.store = store;
    files = new CutFiles(archive);
  }

  public void start() {
    term.getLoop().scheduleMillis(CHECK_INTERVAL_MILLIS, this::runSteps);
  }

  private void runSteps() {
    CompletableFuture<?> step = startNextStep(store.getIndex());
    if (step == null) {
      start();
      return;
    }
    term.getLoop()
        .onComplete(
            step,
            ignored -> {
              failing = false;
              runSteps();
            },
            failure -> {
              if (!failing) {
                LOG.warn("cannot archive cuts; retrying: {}", failure.getMessage());
              }
              failing = true;
              start();
            });
  }

  /** Starts the most urgent step, or returns null if there is nothing to do. */
  private @Nullable CompletableFuture<?> startNextStep(CutIndex index) {
    if (store.hasArchivableBlock()) {
      List<byte[]> cuts =
          store.getEncodedCuts(index.getNumbering().getNumber(index.firstStoredCut())).stream()
              .limit(index.cutsPerBlock())
              .toList();
      return commitIndexAfter(files.writeBlock(index.firstStoredCut(), cuts), index.addBlock());
    }
    JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
    long nextPageEnd = index.firstBlockCut() + index.cutsPerPage();
    if (progress != null
        && nextPageEnd
            <= Math.min(
                index.firstStoredCut(),
                index.getNumbering().getIndex(progress.checkpointedCut()))) {
      deletionPending = true;
      return commitIndexAfter(writePage(index), index.addPage());
    }
    if (deletionPending && index.firstBlockCut() > 1) {
      return files
          .deleteUnusedFiles(index)
          .thenRunAsync(() -> deletionPending = false, term.getLoop());
    }
    return index.firstPagedCut() < index.firstBlockCut() ? expireOldestPage(index) : null;
  }

  private @Nullable CompletableFuture<?> expireOldestPage(CutIndex index) {
    if (oldestPageEndTime == null) {
      return files
          .readPage(index.firstPagedCut(), term.getLoop())
          .thenAccept(
              summaries ->
                  oldestPageEndTime =
                      summaries.stream().mapToLong(CutSummary::time).max().orElseThrow());
    }

    if (oldestPageEndTime >= term.getConfig().getRetainedTime(store.getNewestSummary().time())) {
      return null;
    }
    oldestPageEndTime = null;
    deletionPending = true;
    return store.commitIndex(index.removePage());
  }

  private CompletableFuture<?> writePage(CutIndex index) {
    List<CutSummary> summaries = new ArrayList<>();
    CompletableFuture<?> reads = CompletableFuture.completedFuture(null);
    for (int offset = 0; offset < index.cutsPerPage(); offset += index.cutsPerBlock()) {
      long blockStart = index.firstBlockCut() + offset;
      reads =
          reads
              .thenCompose(ignored -> files.readBlock(blockStart, term.getLoop()))
              .thenAccept(cuts -> cuts.forEach(cut -> summaries.add(cut.summary())));
    }
    return reads.thenCompose(ignored -> files.writePage(index.firstBlockCut(), summaries));
  }

  private CompletableFuture<?> commitIndexAfter(CompletableFuture<?> write, CutIndex next) {
    return write.thenComposeAsync(ignored -> store.commitIndex(next), term.getLoop());
  }
}
