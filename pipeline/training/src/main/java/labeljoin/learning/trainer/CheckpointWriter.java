package labeljoin.learning.trainer;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.format.Sha256;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.learner.Learner;
import labeljoin.learning.trainer.feed.FeedMonitor;
import labeljoin.learning.trainer.protocol.CheckpointPointer;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.CommitCheckpoint;
import labeljoin.learning.trainer.protocol.TrainingProtocol.RecoveryPoint;

/**
 * Writes a checkpoint when a standby's replay would otherwise take too long, or when the last one
 * holds back the expiry of records. The upload overlaps with the next rounds.
 */
final class CheckpointWriter {
  private static final long MAX_REPLAY_MILLIS = 2500;
  private static final int BASES_PER_RETENTION = 64;

  private final Archive archive;
  private final TaskScope scope;
  private final long epoch;
  private final long maxReplayRoundCount;

  private long lastRound;
  private long lastBaseTime;
  private long replayMillis;
  private boolean uploading;
  private boolean baseRequired;

  CheckpointWriter(
      NodeContext context, Archive archive, TaskScope scope, long epoch, RecoveryPoint start) {
    this.archive = archive;
    this.scope = scope;
    this.epoch = epoch;
    ClusterClock clock = context.getClusterClock();
    maxReplayRoundCount = context.getLimits().training().maxReplayRoundCount();

    long origin = clock.toEventTime(context.getCluster().clockAnchorWallMillis());
    lastRound = start.checkpoint().round();
    lastBaseTime = Math.max(origin, start.newestBaseTime());
  }

  /** Makes the next checkpoint a base one, due at once. */
  void requireBase() {
    baseRequired = true;
  }

  /** Completes when {@code state} and {@code monitor} may change again. */
  CompletableFuture<?> checkpointIfDue(
      PipelineConfig config, TrainingState state, FeedMonitor monitor, long elapsedMillis) {
    // The join keeps no older base's rounds readable, so a base is due one round early. It also
    // erases only what had expired at the last checkpoint.
    TrainingState.Totals totals = state.getTotals();
    long baseInterval =
        config.computeErasureDelayMillis(
                totals.cutTime(), retentionMillis -> retentionMillis / BASES_PER_RETENTION)
            - config.trainingIntervalMillis();
    replayMillis += elapsedMillis;
    if (uploading || totals.round() == lastRound || !isDue(totals, baseInterval)) {
      return CompletableFuture.completedFuture(false);
    }
    boolean base = baseRequired || totals.cutTime() - lastBaseTime >= baseInterval;
    baseRequired = false;
    uploading = true;
    replayMillis = 0;
    lastRound = totals.round();
    lastBaseTime = base ? totals.cutTime() : lastBaseTime;
    return scope
        .compute(
            () -> {
              byte[] bytes =
                  Checkpoint.ENVELOPE.encode(
                      new Checkpoint(
                          totals,
                          state.saveLearner(),
                          monitor.getState(),
                          Learner.VERSION,
                          state.saveGate()));
              return Map.entry(
                  new CheckpointPointer(
                      totals.round(),
                      totals.cut(),
                      totals.cutTime(),
                      Sha256.computeHash(bytes),
                      base,
                      totals.firstEventTime()),
                  bytes);
            })
        .thenAccept(file -> upload(file.getKey(), file.getValue()));
  }

  private boolean isDue(TrainingState.Totals totals, long baseInterval) {
    return baseRequired
        || replayMillis >= MAX_REPLAY_MILLIS
        || totals.round() - lastRound >= maxReplayRoundCount
        || totals.cutTime() - lastBaseTime >= baseInterval;
  }

  /** A refusal means that another trainer has taken over, so it needs no handling. */
  private void upload(CheckpointPointer pointer, byte[] bytes) {
    scope
        .getLoop()
        .onComplete(
            scope
                .storeFile(
                    "store a checkpoint", archive, pointer.getDirectory(), pointer.getName(), bytes)
                .thenCompose(
                    _ ->
                        scope.callController(
                            TrainingProtocol.COMMIT_CHECKPOINT,
                            new CommitCheckpoint(epoch, pointer))),
            _ -> uploading = false,
            _ -> uploading = false);
  }
}
