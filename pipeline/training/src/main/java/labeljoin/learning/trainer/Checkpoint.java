package labeljoin.learning.trainer;

import labeljoin.core.format.Envelope;
import labeljoin.learning.trainer.feed.FeedMonitor;
import org.jspecify.annotations.Nullable;

/**
 * The content of a checkpoint file.
 *
 * @param gateState null before release 0.3.0
 * @param feedMonitor the only part that a replay may compute differently; no model depends on it
 */
record Checkpoint(
    TrainingState.Totals totals,
    byte[] learnerState,
    FeedMonitor.State feedMonitor,
    int learnerVersion,
    byte @Nullable [] gateState) {
  static final Envelope ENVELOPE = new Envelope("LJCK", 1);
}
