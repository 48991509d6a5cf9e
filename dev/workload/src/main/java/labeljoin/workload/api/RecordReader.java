package labeljoin.workload.api;

/** Reads the record of each prediction, whether or not it has an example yet. Thread-safe. */
public interface RecordReader {
  /** Receives one record. */
  interface RecordConsumer {
    /**
     * Must not retain {@code aggregates}.
     *
     * @param aggregates in the configuration's order; NaN for a missing value
     */
    void accept(String requestId, long eventTime, ScoreReply reply, double[] aggregates);
  }

  /** Reads the predictions with {@code fromTime <= event_time < toTime}, as of {@code cut}. */
  void readRecords(long cut, long fromTime, long toTime, RecordConsumer consumer);
}
