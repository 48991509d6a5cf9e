package labeljoin.learning.trainer.coordinator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.trainer.protocol.CheckpointPointer;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RecoveryPoint;
import labeljoin.learning.trainer.protocol.TrainingRound;
import org.jspecify.annotations.Nullable;

/** The coordinator's record of the committed rounds and checkpoints. Use it on the term's loop. */
final class RoundLedger {
  /**
   * The checkpoints that can be read.
   *
   * @param bases in ascending order; never empty
   */
  private record Checkpoints(CheckpointPointer newest, List<CheckpointPointer> bases) {}

  private static final int MAX_ROUNDS_PER_REPLY = 64;

  private final Archive archive;
  private final PagedHistory<TrainingRound> rounds;
  private final StoredValue<Checkpoints> checkpoints;
  private @Nullable CompletableFuture<TrainingRound> pendingRound;
  private final EventLoop loop;
  private final ControllerTerm term;

  /**
   * Whether files may be left that no pointer names, as after a failed deletion or an earlier term.
   */
  private boolean deletionPending = true;

  private long newestCut;

  RoundLedger(ControllerTerm term, Archive archive, Map<String, byte[]> stored) {
    this.archive = archive;
    loop = term.getLoop();
    this.term = term;
    rounds = new PagedHistory<>(term, archive, stored, "rounds", TrainingRound.class);
    checkpoints =
        new StoredValue<>(
            term,
            stored,
            "checkpoints",
            Checkpoints.class,
            new Checkpoints(CheckpointPointer.INITIAL, List.of(CheckpointPointer.INITIAL)));
    newestCut = rounds.getNewestNumber() == 0 ? 0 : rounds.getTail().getLast().cut().number();
  }

  long getCheckpointCut() {
    return checkpoints.getCommitted().newest().cut();
  }

  /** Returns whether the join is about to keep expired records for the newest checkpoint. */
  boolean isCheckpointOverdue(long time) {
    return getTime(checkpoints.getCommitted().newest())
        < time - term.getConfig().computeErasureDelayMillis(time, retention -> retention / 32);
  }

  private long getTime(CheckpointPointer checkpoint) {
    NodeContext context = term.getContext();
    long originTime =
        context.getClusterClock().toEventTime(context.getCluster().clockAnchorWallMillis());
    return Math.max(originTime, checkpoint.cutTime());
  }

  /** Commits {@code round} unless one with its number exists, and returns the committed one. */
  CompletableFuture<TrainingRound> beginRound(TrainingRound round) {
    long newestRound = rounds.getNewestNumber();
    if (round.number() <= newestRound) {
      return rounds.read(round.number(), 1).thenApply(List::getFirst);
    }
    if (round.number() != newestRound + 1 || round.afterCut() != newestCut) {
      throw TrainingProtocol.createConflict(
          "round "
              + round.number()
              + " after cut "
              + round.afterCut()
              + " does not follow round "
              + newestRound
              + ", which ends at cut "
              + newestCut);
    }
    if (pendingRound == null || pendingRound.isDone()) {
      rounds.requireCapacity();
      pendingRound =
          rounds
              .writeNext(round)
              .thenApply(
                  _ -> {
                    rounds.expose(round);
                    newestCut = round.cut().number();
                    return round;
                  });
    }
    return pendingRound;
  }

  CompletableFuture<List<TrainingRound>> readRounds(long firstRound) {
    return rounds.read(firstRound, MAX_ROUNDS_PER_REPLY);
  }

  /**
   * Returns the newest checkpoint for {@link Long#MAX_VALUE}, and otherwise the newest base
   * checkpoint before {@code round}.
   */
  RecoveryPoint findRecoveryPoint(long round) {
    Checkpoints current = checkpoints.getCommitted();
    CheckpointPointer checkpoint =
        round == Long.MAX_VALUE
            ? current.newest()
            : current.bases().reversed().stream()
                .filter(base -> base.round() < round)
                .findFirst()
                .orElseThrow(
                    () ->
                        new ServiceException(
                            ErrorCode.EXPIRED,
                            "every checkpoint before round " + round + " has expired"));
    return new RecoveryPoint(
        checkpoint, rounds.getNewestNumber(), current.bases().getLast().cutTime());
  }

  CompletableFuture<?> commitCheckpoint(CheckpointPointer checkpoint) {
    Checkpoints current = checkpoints.getLatest();
    if (checkpoint.round() <= current.newest().round()) {
      return checkpoints.set(current);
    }
    List<CheckpointPointer> bases =
        checkpoint.base()
            ? Stream.concat(current.bases().stream(), Stream.of(checkpoint)).toList()
            : current.bases();
    return checkpoints
        .set(new Checkpoints(checkpoint, bases))
        .thenRun(
            () ->
                archive.deleteBefore(
                    CheckpointPointer.RECENT_DIRECTORY,
                    ModelFiles.formatSortKey(current.newest().round())));
  }

  void archiveOldRounds() {
    rounds.archiveBefore(Long.MAX_VALUE);
  }

  /**
   * Deletes the base checkpoints that hold a record which expired 3/64 of the retention before
   * {@code expiryTime}, or that are that old and precede an erasure; also those before them, and
   * their rounds. The newest one stays.
   */
  CompletableFuture<?> expireCheckpoints(long expiryTime) {
    Checkpoints current = checkpoints.getLatest();
    int keptIndex = current.bases().size() - 1;
    while (keptIndex > 0 && !isOverdue(current.bases().get(keptIndex - 1), expiryTime)) {
      keptIndex--;
    }
    if (keptIndex == 0 && !deletionPending) {
      return CompletableFuture.completedFuture(false);
    }
    deletionPending = false;
    List<CheckpointPointer> bases =
        List.copyOf(current.bases().subList(keptIndex, current.bases().size()));
    long firstRound = bases.getFirst().round();
    return checkpoints
        .set(new Checkpoints(current.newest(), bases))
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    archive.deleteBefore(
                        CheckpointPointer.BASE_DIRECTORY, ModelFiles.formatSortKey(firstRound)),
                    rounds.deletePagesBefore(firstRound + 1)))
        .whenCompleteAsync((_, failure) -> deletionPending |= failure != null, loop);
  }

  private boolean isOverdue(CheckpointPointer base, long expiryTime) {
    PipelineConfig config = term.getConfig();
    long retentionMillis = config.retentionMillis();
    // Versions can be reproduced for about this long. The sample may keep an expired record for as
    // long. That leaves 1/32 of the retention for the rounds, so that a record is gone within 1/8.
    // A version's base precedes it by up to 1/64 of the retention, or by a round if that is longer.
    // The trainer adds rounds to a long interval, so none is longer than 1/32.
    long graceMillis =
        config.computeErasureDelayMillis(
            expiryTime,
            retention ->
                retention / 32
                    + Math.clamp(config.trainingIntervalMillis(), retention / 64, retention / 32));
    boolean precedesErasure =
        base.cut() < Objects.requireNonNullElse(term.get(StateKeys.ERASURE_CUT), 0L);
    boolean mayHaveExpiredRecord =
        base.round() > 0 && base.firstEventTime() < config.getExpiryStopTime();
    return (base.round() > 0 && base.getFirstExpiryTime(retentionMillis) + graceMillis < expiryTime)
        || ((precedesErasure || mayHaveExpiredRecord) && getTime(base) + graceMillis < expiryTime);
  }
}
