package labeljoin.node.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import labeljoin.control.source.SourceStorage;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.storage.Archive;
import labeljoin.join.checkpoint.JoinBackup;
import labeljoin.join.checkpoint.PartitionSnapshot;
import labeljoin.learning.trainer.coordinator.TrainingRestore;
import labeljoin.node.api.ReadService;
import labeljoin.storage.ArchiveListing;
import org.jspecify.annotations.Nullable;

/**
 * The controller's part in a backup. It wraps the log's collector, since it acts between two cuts.
 * Nothing is stored: a backup fails when the term ends.
 *
 * <ol>
 *   <li>It reads the connectors' positions, and flushes, so the cut has every label before them.
 *   <li>It announces the next cut as {@link JoinBackup#BACKUP_CUT}, and reads the metadata before
 *       any later cut is made.
 *   <li>It lists the archive. The controller's writes wait for that, as a page with later entries
 *       would conflict with the restored cluster's.
 *   <li>It collects the joiners' snapshots.
 * </ol>
 */
public final class BackupCoordinator implements LogCollector {
  private static final long POLL_MILLIS = 250;
  private static final long CALL_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_ENDED_ID_COUNT = 1000;
  private static final int PIECE_BYTES = 256 << 10;

  /** Creates the coordinator of each term, and gives the other modules their archive. */
  public static final class Factory implements Supplier<LogCollector> {
    private final Supplier<LogCollector> collectorFactory;
    private final GatedArchive archive;
    private final Cuts cuts;

    public Factory(Supplier<LogCollector> collectorFactory, Archive archive, Cuts cuts) {
      this.collectorFactory = collectorFactory;
      this.archive = new GatedArchive(archive);
      this.cuts = cuts;
    }

    public Archive getArchive() {
      return archive;
    }

    @Override
    public LogCollector get() {
      return new BackupCoordinator(collectorFactory.get(), archive, cuts);
    }
  }

  private final LogCollector collector;
  private final GatedArchive archive;
  private final Cuts cuts;
  private @Nullable Backup backup;

  /** A scorer that was paused can relay a backup's first step after its last. */
  private final Deque<String> endedIds = new ArrayDeque<>();

  private BackupCoordinator(LogCollector collector, GatedArchive archive, Cuts cuts) {
    this.collector = collector;
    this.archive = archive;
    this.cuts = cuts;
  }

  @Override
  public CompletableFuture<?> start(ControllerTerm term) {
    releaseFiles(term);
    term.serve(
        BackupProtocol.UPDATE,
        (_, update) -> CompletableFuture.completedFuture(applyUpdate(term, update)));
    term.serve(
        BackupProtocol.READ_SNAPSHOT,
        (_, read) ->
            CompletableFuture.completedFuture(
                getBackup(read.backupId()).readPiece(read.position())));
    return collector.start(term);
  }

  @Override
  public CompletableFuture<Proposal> collect(long round, long cutNumber) {
    return backup == null
        ? collector.collect(round, cutNumber)
        : backup.prepareCut(cutNumber).thenCompose(_ -> collector.collect(round, cutNumber));
  }

  @Override
  public CompletableFuture<List<String>> declareDataLost() {
    return collector.declareDataLost();
  }

  private BackupProtocol.Status applyUpdate(ControllerTerm term, BackupProtocol.Update update) {
    if (update.step() == BackupProtocol.Step.BEGIN
        && backup == null
        && !endedIds.contains(update.backupId())) {
      backup = new Backup(term, update.backupId());
      backup.readPositions();
    }
    boolean isRunning = backup != null && backup.id.equals(update.backupId());
    if (update.step() == BackupProtocol.Step.END) {
      endedIds.add(update.backupId());
      if (endedIds.size() > MAX_ENDED_ID_COUNT) {
        endedIds.remove();
      }
      if (isRunning) {
        releaseFiles(term);
      }
      return new BackupProtocol.Status(0);
    } else if (update.step() == BackupProtocol.Step.BEGIN && backup != null && !isRunning) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "another backup is running; one whose command was killed ends after "
              + BackupProtocol.LEASE_MILLIS / 1000
              + " s");
    }
    Backup running = getBackup(update.backupId());
    if (running.failure != null) {
      throw new ServiceException(ErrorCode.NOT_FOUND, "the backup has ended: " + running.failure);
    }
    running.renewLease();
    if (update.step() == BackupProtocol.Step.RELEASE_ARCHIVE) {
      archive.resumeDeletions();
    }
    return new BackupProtocol.Status(running.encodedSnapshot.length);
  }

  private Backup getBackup(String backupId) {
    if (backup == null || !backup.id.equals(backupId)) {
      throw new ServiceException(
          ErrorCode.NOT_FOUND,
          "the backup has ended, since the controller changed or its lease expired");
    }
    return backup;
  }

  private void releaseFiles(ControllerTerm term) {
    backup = null;
    archive.resumeWrites();
    archive.resumeDeletions();
    term.publish(JoinBackup.BACKUP_CUT, 0L);
  }

  private final class Backup {
    private final ControllerTerm term;
    private final String id;
    private Map<String, byte[]> earlierSourceValues = Map.of();
    private boolean flushed;
    private long cut;
    private boolean metadataRead;
    private byte[] encodedSnapshot = new byte[0];
    private @Nullable String failure;
    private EventLoop.@Nullable Timer leaseTimer;

    Backup(ControllerTerm term, String id) {
      this.term = term;
      this.id = id;
    }

    void renewLease() {
      if (leaseTimer != null) {
        leaseTimer.cancel();
      }
      leaseTimer =
          term.getLoop()
              .scheduleMillis(
                  BackupProtocol.LEASE_MILLIS,
                  () -> {
                    if (equals(backup)) {
                      releaseFiles(term);
                    }
                  });
    }

    void readPositions() {
      continueAfter(
          term.read(SourceStorage.KEY_PREFIX),
          values -> {
            earlierSourceValues = values;
            continueAfter(
                cuts.flush(ReadService.FLUSH_TIMEOUT_MILLIS),
                _ ->
                    continueAfter(
                        archive.deferChanges(),
                        _ -> {
                          flushed = true;
                          requestCut();
                        }));
          });
    }

    /**
     * An idle cluster would make its next cut only seconds later. The backup does not depend on the
     * result.
     */
    private void requestCut() {
      term.getLoop().onComplete(cuts.flush(ReadService.FLUSH_TIMEOUT_MILLIS), _ -> {}, _ -> {});
    }

    /** Completes when the round that may make {@code nextCut} can start. */
    CompletableFuture<?> prepareCut(long nextCut) {
      if (flushed && cut == 0) {
        cut = nextCut;
        term.publish(JoinBackup.BACKUP_CUT, cut);
      } else if (flushed && nextCut > cut && !metadataRead) {
        metadataRead = true;
        CutSummary summary = Objects.requireNonNull(term.get(StateKeys.NEWEST_CUT));
        CompletableFuture<NavigableMap<String, byte[]>> read = term.read("");
        continueAfter(
            read,
            values ->
                listArchive(summary, MetadataImport.selectValues(values, earlierSourceValues)));
        return read;
      }
      return CompletableFuture.completedFuture(true);
    }

    private void listArchive(CutSummary summary, Map<String, byte[]> metadata) {
      ClusterClock clock = term.getContext().getClusterClock();
      long clockLagMillis =
          clock.isHeld()
              ? Math.max(
                  0,
                  clock.toWallMillis(clock.getLatestPossibleTime())
                      - clock.toWallMillis(summary.time()))
              : 0;
      // A later term could have deleted files before they were listed.
      continueAfter(
          ArchiveListing.listFiles(term.getContext(), term.getLoop())
              .thenCompose(files -> term.confirmLeadership().thenApply(_ -> files)),
          files -> {
            archive.resumeWrites();
            collectSnapshots(
                partitions ->
                    encodedSnapshot =
                        new ClusterSnapshot(
                                cut,
                                summary.time(),
                                term.getContext().getClusterClock().toWallMillis(summary.time()),
                                clockLagMillis,
                                TrainingRestore.getNewestVersion(metadata),
                                getMembership().members().stream()
                                    .map(Membership.Member::spec)
                                    .toList(),
                                metadata,
                                files,
                                partitions)
                            .encode());
          });
    }

    private void collectSnapshots(Consumer<List<PartitionSnapshot>> onComplete) {
      JoinProgress progress = term.get(StateKeys.JOIN_PROGRESS);
      if (progress == null || progress.joinedCut() < cut) {
        term.getLoop()
            .scheduleMillis(
                POLL_MILLIS,
                () -> {
                  if (equals(backup)) {
                    collectSnapshots(onComplete);
                  }
                });
        return;
      }
      List<PartitionSnapshot> candidates = new ArrayList<>();
      CompletableFuture<?>[] calls =
          getMembership().getMembers(Role.JOINER).stream()
              .filter(Membership.Member::up)
              .map(
                  joiner ->
                      term.getContext()
                          .getNetwork()
                          .call(
                              joiner.spec().id(),
                              JoinBackup.LIST_SNAPSHOTS,
                              Endpoint.Empty.INSTANCE,
                              CALL_TIMEOUT_MILLIS,
                              term.getLoop())
                          .thenAccept(reply -> candidates.addAll(reply.snapshots()))
                          .exceptionally(_ -> null))
              .toArray(CompletableFuture<?>[]::new);
      continueAfter(
          CompletableFuture.allOf(calls),
          _ -> {
            List<PartitionSnapshot> partitions = JoinBackup.selectSnapshots(candidates, cut);
            if (partitions == null) {
              failure =
                  "a joiner that had applied cut " + cut + " has restarted or does not answer";
            } else {
              onComplete.accept(partitions);
            }
          });
    }

    BackupProtocol.Piece readPiece(int position) {
      if (position < 0 || position >= encodedSnapshot.length) {
        throw ServiceException.invalid(
            "position "
                + position
                + " is outside the snapshot of "
                + encodedSnapshot.length
                + " bytes");
      }
      return new BackupProtocol.Piece(
          Arrays.copyOfRange(
              encodedSnapshot, position, Math.min(encodedSnapshot.length, position + PIECE_BYTES)));
    }

    private Membership getMembership() {
      return Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP));
    }

    /**
     * Runs {@code nextStep} on the term's loop, unless {@code step} fails or this backup has ended.
     */
    private <T> void continueAfter(CompletableFuture<T> step, Consumer<T> nextStep) {
      term.getLoop()
          .onComplete(
              step,
              result -> {
                if (equals(backup)) {
                  nextStep.accept(result);
                }
              },
              cause -> failure = cause.getMessage());
    }
  }
}
