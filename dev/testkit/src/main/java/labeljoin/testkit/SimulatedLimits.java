package labeljoin.testkit;

import labeljoin.core.limits.Limits;
import labeljoin.core.limits.LogLimits;

/** Small files, buffers and periods, so that a short simulation crosses every limit. */
final class SimulatedLimits {
  static final Limits LIMITS =
      new Limits(
          new LogLimits(
              /* chunkBytes= */ 2 << 10,
              /* bufferBytes= */ 256 << 10,
              /* pacing= */ LogLimits.Pacing.DEFAULT,
              /* callTimeoutMillis= */ 400,
              /* syncIntervalMillis= */ 500,
              /* blockBytes= */ 512,
              /* extentBytes= */ 4 << 10,
              /* minFileBytes= */ 8 << 10,
              /* maxFileBytes= */ 64 << 10,
              /* reservedDiskBytes= */ 0,
              /* stateReserveBytes= */ 512,
              /* scrubIntervalMillis= */ 500,
              /* maxStreamCutBytes= */ 32 << 10,
              /* maxCutBytes= */ 128 << 10,
              /* truncationSlackMillis= */ 500,
              /* replacementDelayMillis= */ 4000,
              /* maxStreamsPerGroup= */ 24),
          new Limits.Store(
              /* bufferBytes= */ 16 << 10,
              /* maxBlockRowCount= */ 32,
              /* maxFileBytes= */ 64 << 10,
              /* pageBytes= */ 4 << 10),
          new Limits.Join(
              /* checkpointBytes= */ 64 << 10,
              /* checkpointAgeMillis= */ 3000,
              /* idleCheckpointAgeMillis= */ 6000,
              /* backlogBytes= */ 32 << 10,
              /* shuffleChunkBytes= */ 4 << 10,
              /* maxScanPageBytes= */ 2 << 10,
              /* fileCollectionMillis= */ 1000,
              /* failureMemoryMillis= */ 3000,
              /* minUsableBytes= */ 1 << 20,
              /* stableMillis= */ 1500,
              /* replacementMillis= */ 10_000,
              /* handoverMillis= */ 3000),
          new Limits.Training(
              /* changeBufferBytes= */ 64 << 10,
              /* maxRoundCutCount= */ 64,
              /* maxRoundItemCount= */ 4000,
              /* maxReplayRoundCount= */ 5,
              /* historyPageSize= */ 4,
              /* minExpiryPeriodMillis= */ 2000),
          new Limits.Control(
              /* cutsPerBlock= */ 8,
              /* cutsPerPage= */ 32,
              /* maxCommitBytes= */ 4 << 10,
              /* historySaveMillis= */ 3000),
          new Limits.Storage(
              /* pieceBytes= */ 16 << 10,
              /* maxListedCount= */ 20,
              /* verificationBytes= */ 4 << 10,
              /* scrubPauseMillis= */ 5000),
          new Limits.Aggregates(/* deadlineMillis= */ 200, /* minShardCount= */ 2));

  private SimulatedLimits() {}
}
