package labeljoin.log.replica;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import labeljoin.core.ServiceException;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.RetryPolicy;
import labeljoin.log.protocol.LogProtocol.StreamInventory;
import labeljoin.log.wal.WalDirectory;
import labeljoin.log.wal.WalFile;
import labeljoin.log.wal.WalScanner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Indexes the files of earlier processes, and then verifies all files in turn. Use it on the log's
 * loop; it scans on the maintenance loop, so a node takes new streams however long its recovery
 * lasts.
 */
final class Scrubber {
  /** Receives each file whose damage has changed. */
  interface DamageListener {
    /**
     * {@code heldBefore} is the inventory before the damage, or null if the damage was found at the
     * start.
     */
    void onDamage(WalFile file, @Nullable List<StreamInventory> heldBefore);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** A range that has been unreadable for this many attempts counts as damaged. */
  private static final int MAX_READ_ATTEMPT_COUNT = 20;

  /**
   * The same at the start, while a peer is suspect or has not indexed its files. The extent of such
   * a loss is unknown, and two replicas that are suspect of one wait for an operator.
   */
  private static final int MAX_UNASSISTED_ATTEMPT_COUNT = 1200;

  private final Disk disk;
  private final LogLimits limits;
  private final EventLoop loop;
  private final EventLoop maintenanceLoop;
  private final WalDirectory directory;
  private final StreamCatalog catalog;
  private final DamageListener listener;
  private final WalDirectory.Listing startListing;

  private final List<WalFile.Summary> recoveredFiles = new ArrayList<>();

  private final Set<Long> scanningSequences = new HashSet<>();
  private BooleanSupplier canPeersRefill = () -> false;
  private boolean recovered;
  private long lastScrubbedSequence = -1;

  Scrubber(
      Disk disk,
      LogLimits limits,
      EventLoop loop,
      EventLoop maintenanceLoop,
      WalDirectory directory,
      StreamCatalog catalog,
      DamageListener listener) {
    this.disk = disk;
    this.limits = limits;
    this.loop = loop;
    this.maintenanceLoop = maintenanceLoop;
    this.directory = directory;
    this.catalog = catalog;
    this.listener = listener;
    this.startListing = directory.getListing();
  }

  void start(BooleanSupplier canPeersRefill, Runnable onRecovered) {
    this.canPeersRefill = canPeersRefill;
    recoverFile(0, 1, onRecovered);
  }

  boolean isRecovered() {
    return recovered;
  }

  /** Returns the files that this process found at its start, with their scanned lengths. */
  WalDirectory.Listing getRecoveredListing() {
    return new WalDirectory.Listing(startListing.nextSequence(), recoveredFiles);
  }

  /** Verifies a file now, because a read of it failed. */
  void verifyFile(long sequence) {
    if (recovered && scanningSequences.add(sequence)) {
      runVerification(sequence, 1);
    }
  }

  private void runVerification(long sequence, int attempt) {
    WalFile file = directory.findFile(sequence);
    if (file == null || attempt > MAX_READ_ATTEMPT_COUNT) {
      scanningSequences.remove(sequence);
      return;
    }
    loop.onComplete(
        scanFile(file, false, attempt == MAX_READ_ATTEMPT_COUNT),
        scan -> {
          scanningSequences.remove(sequence);
          if (directory.findFile(sequence) != null
              && scan.damagedBytes() != file.getSummary().damagedBytes()) {
            List<StreamInventory> heldBefore = catalog.listInventory(_ -> true);
            catalog.removeFile(file);
            indexFile(file, scan, heldBefore);
          }
          if (attempt == MAX_READ_ATTEMPT_COUNT) {
            // The file may become readable again before it has been refilled.
            loop.scheduleMillis(RetryPolicy.DISK.firstDelayMillis(), () -> verifyFile(sequence));
          }
        },
        _ ->
            loop.scheduleMillis(
                RetryPolicy.DISK.firstDelayMillis(), () -> runVerification(sequence, attempt + 1)));
  }

  private void scrubNextFile() {
    WalFile file = directory.findNextFile(lastScrubbedSequence);
    if (file != null && scanningSequences.isEmpty()) {
      lastScrubbedSequence = file.getId().sequence();
      verifyFile(lastScrubbedSequence);
    }
  }

  private void recoverFile(int index, int attempt, Runnable onRecovered) {
    if (index == startListing.files().size()) {
      recovered = true;
      loop.repeatMillis(limits.scrubIntervalMillis(), this::scrubNextFile);
      onRecovered.run();
      return;
    }
    long sequence = startListing.files().get(index).id().sequence();
    WalFile file = Objects.requireNonNull(directory.findFile(sequence));
    int maxAttemptCount =
        canPeersRefill.getAsBoolean() ? MAX_READ_ATTEMPT_COUNT : MAX_UNASSISTED_ATTEMPT_COUNT;
    loop.onComplete(
        scanFile(file, true, attempt >= maxAttemptCount),
        scan -> {
          indexFile(file, scan, null);
          recoveredFiles.add(file.getSummary());
          recoverFile(index + 1, 1, onRecovered);
        },
        _ ->
            loop.scheduleMillis(
                RetryPolicy.DISK.firstDelayMillis(),
                () -> recoverFile(index, attempt + 1, onRecovered)));
  }

  private void indexFile(
      WalFile file, WalScanner.Result scan, @Nullable List<StreamInventory> heldBefore) {
    boolean hasNewDamage = file.applyScan(scan);
    scan.chunks().forEach(chunk -> catalog.addChunk(file, chunk));
    // Less damage than before may still be in another range.
    if (hasNewDamage || heldBefore != null) {
      listener.onDamage(file, heldBefore);
    }
  }

  /** Fails if an existing file cannot be opened or read, which says nothing about its content. */
  private CompletableFuture<WalScanner.Result> scanFile(
      WalFile file, boolean recovering, boolean skipsUnreadable) {
    WalFile.Summary summary = file.getSummary();
    return maintenanceLoop.submit(
        () -> {
          try {
            return recovering
                ? WalScanner.recoverFile(disk, summary, limits.blockBytes(), skipsUnreadable)
                : WalScanner.verifyFile(disk, summary, limits.blockBytes(), skipsUnreadable);
          } catch (UncheckedIOException e) {
            LOG.warn("cannot scan {}: {}", summary.id().getPath(), e.getMessage());
            throw ServiceException.unavailable("cannot scan " + summary.id().getPath());
          }
        });
  }
}
