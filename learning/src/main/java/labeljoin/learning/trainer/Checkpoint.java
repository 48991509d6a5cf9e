package labeljoin.learning.trainer;

import labeljoin.core.format.Envelope;

/**
 * The content of a checkpoint file.
 *
 * @param feedMonitor the only part that a replay may compute differently; no model depends on it
 */
record Checkpoint(
    TrainingState.Totals totals,
    byte[] learnerState,
    FeedMonitor.State feedMonitor,
    int learnerVersion) {
  static final Envelope ENVELOPE = new Envelope("LJCK", 1);
}
