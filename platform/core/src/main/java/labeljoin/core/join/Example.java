package labeljoin.core.join;

import labeljoin.core.record.PredictionRecord;

/**
 * One revision of an example.
 *
 * @param record an encoded {@link PredictionRecord}
 * @param eventTime the prediction's, which a later attempt's record may differ from
 * @param cut where this revision was emitted
 */
public record Example(
    byte[] record, long eventTime, int windowIndex, Outcome outcome, int revision, long cut) {
  /** Marks the deletion of an example. Only its request id, event time, window and cut are set. */
  public static final int DELETED_REVISION = 0;
}
