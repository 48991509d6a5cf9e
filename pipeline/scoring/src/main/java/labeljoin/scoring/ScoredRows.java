package labeljoin.scoring;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;

/** The answers that wait for one log append, in parallel arrays. */
final class ScoredRows {
  /**
   * A client that sends 40,000 rows a second every 4 ms stays at one call, and so does not wait.
   */
  private static final int ROWS_PER_CALL = 100;

  /** The rows may be acknowledged only while all of these are valid. */
  final List<Lease> leases = new ArrayList<>();

  private ScoreListener[] listeners;
  private int[] rows;
  private long[] eventTimes;
  private float[] scores;
  private int[] modelVersions;
  private float[] decisions;
  private int count;
  private int callCount;

  ScoredRows(int capacity) {
    listeners = new ScoreListener[capacity];
    rows = new int[capacity];
    eventTimes = new long[capacity];
    scores = new float[capacity];
    modelVersions = new int[capacity];
    decisions = new float[capacity];
  }

  int getCount() {
    return count;
  }

  /**
   * Returns the number of calls that the rows belong to. A call has one listener, and a large one
   * counts as several, since frequent large batches also gain from sharing a commit.
   */
  int getCallCount() {
    return Math.max(callCount, count / ROWS_PER_CALL);
  }

  @SuppressWarnings("ReferenceEquality")
  void add(ScoreListener listener, int row, PredictionRecord record) {
    if (count == 0 || listeners[count - 1] != listener) {
      callCount++;
    }
    if (count == rows.length) {
      listeners = Arrays.copyOf(listeners, count * 2);
      rows = Arrays.copyOf(rows, count * 2);
      eventTimes = Arrays.copyOf(eventTimes, count * 2);
      scores = Arrays.copyOf(scores, count * 2);
      modelVersions = Arrays.copyOf(modelVersions, count * 2);
      decisions = Arrays.copyOf(decisions, count * 2);
    }
    listeners[count] = listener;
    rows[count] = row;
    eventTimes[count] = record.eventTime;
    scores[count] = record.score;
    modelVersions[count] = record.modelVersion;
    decisions[count] = record.decision;
    count++;
  }

  /** A row before {@code retainedTime} fails, since its time may expire before a cut holds it. */
  void complete(ServedScores servedScores, long retainedTime) {
    servedScores.addScores(scores, count);
    for (int index = 0; index < count; index++) {
      if (eventTimes[index] < retainedTime) {
        listeners[index].onFailed(
            rows[index],
            ServiceException.unavailable(
                "event_time passed the retention while the record was logged"));
      } else {
        listeners[index].onScored(
            rows[index], scores[index], modelVersions[index], decisions[index]);
      }
    }
  }

  void fail(ServiceException failure) {
    for (int index = 0; index < count; index++) {
      listeners[index].onFailed(rows[index], failure);
    }
  }
}
