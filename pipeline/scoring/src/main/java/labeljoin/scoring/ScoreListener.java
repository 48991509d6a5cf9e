package labeljoin.scoring;

import labeljoin.core.ServiceException;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;

/**
 * Receives the outcome of each row given to a {@link BatchScorer}, once, on the batch scorer's
 * thread.
 */
public interface ScoreListener {
  /**
   * Offers the row's scored record before it is logged, and so before either other call. {@code
   * record} is valid only during this call.
   */
  default void onRecord(int row, PredictionRecord record) {}

  /** The row's record is durable in two zones. {@code decision} is packed by {@link Decisions}. */
  void onScored(int row, float score, int modelVersion, float decision);

  /** The row's record may or may not have been logged. */
  void onFailed(int row, ServiceException failure);
}
