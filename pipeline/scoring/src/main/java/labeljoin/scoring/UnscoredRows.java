package labeljoin.scoring;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.Executor;
import labeljoin.core.ServiceException;
import labeljoin.core.model.Model;
import labeljoin.core.model.ServedModels.Version;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that wait to be scored together, by one version. It owns a pool of records, of which
 * the caller fills the {@linkplain #getNextRecord next record}. Not thread-safe.
 */
final class UnscoredRows {
  /**
   * Receives the first {@code count} records, scored. The arrays are valid until it returns. It
   * sets an element of {@code listeners} to null once it is responsible for that reply.
   */
  interface Sink {
    void accept(PredictionRecord[] scored, ScoreListener[] listeners, int[] rows, int count);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(UnscoredRows.class);

  /** A record whose strings have grown beyond this is not reused. */
  private static final int MAX_POOLED_STRING_BYTES = 16 << 10;

  private final Schema schema;
  private final IdHasher drawHasher;
  private final Sink sink;
  private final Executor executor;
  private final ArrayDeque<PredictionRecord> pool = new ArrayDeque<>();
  private final PredictionRecord[] records = new PredictionRecord[Model.MAX_BATCH_SIZE];
  private final ScoreListener[] listeners = new ScoreListener[records.length];
  private final int[] rows = new int[records.length];
  private PredictionRecord nextRecord;
  private @Nullable Version version;
  private int count;

  UnscoredRows(Schema schema, IdHasher drawHasher, Sink sink, Executor executor) {
    this.drawHasher = drawHasher;
    this.schema = schema;
    this.sink = sink;
    this.executor = executor;
    nextRecord = new PredictionRecord(schema);
  }

  PredictionRecord getNextRecord() {
    return nextRecord;
  }

  /** Adds the next record, and replaces it. */
  void addNextRecord(Version scoringVersion, ScoreListener listener, int row) {
    if (version != null && version.number() != scoringVersion.number()) {
      scoreRecords();
    }
    version = scoringVersion;
    records[count] = nextRecord;
    listeners[count] = listener;
    rows[count] = row;
    if (++count == records.length) {
      scoreRecords();
    }
    takeNextRecord();
  }

  /** Removes the next record from the pool, and replaces it. */
  PredictionRecord takeNextRecord() {
    PredictionRecord taken = nextRecord;
    nextRecord = pool.isEmpty() ? new PredictionRecord(schema) : pool.removeLast();
    return taken;
  }

  /** Makes a record that was taken, perhaps under an earlier schema, the next one. */
  PredictionRecord restoreNextRecord(PredictionRecord taken) {
    if (taken.getFeatureCount() != nextRecord.getFeatureCount()) {
      return nextRecord.decode(taken.encode());
    }
    pool.add(nextRecord);
    nextRecord = taken;
    return taken;
  }

  /** Scores the waiting records, and passes them to the sink. An exception fails only them. */
  void scoreRecords() {
    if (version == null) {
      return;
    }
    try {
      scoreWith(version);
      sink.accept(records, listeners, rows, count);
    } catch (RuntimeException failure) {
      LOGGER.error("scoring {} records failed unexpectedly", count, failure);
    } finally {
      releaseRecords();
    }
  }

  private void scoreWith(Version version) {
    Model model = version.model();
    model.prefetchMerchants(records, count);
    for (int index = 0; index < count; index++) {
      PredictionRecord record = records[index];
      if (record.eventTime < version.trainedUntil()) {
        // The version's statistics include this payment's future.
        Arrays.fill(record.derivedFeatures, Float.NaN);
      } else {
        model.deriveFeatures(record);
      }
      record.modelVersion = version.number();
    }
    model.scoreBatch(records, count);
    for (int index = 0; index < count; index++) {
      PredictionRecord record = records[index];
      Policy policy =
          schema.policies().findEntry(record.eventTime).resolvePolicy(version.threshold());
      record.decision =
          policy == null || record.decision == Decisions.SUPPRESSED
              ? Decisions.NONE
              : policy.decidePayment(record, drawHasher);
    }
  }

  /** Returns the records to the pool, and fails the rows that the sink has not taken. */
  private void releaseRecords() {
    for (int index = 0; index < count; index++) {
      ScoreListener listener = listeners[index];
      if (listener != null) {
        int row = rows[index];
        executor.execute(
            () ->
                listener.onFailed(
                    row,
                    ServiceException.unavailable("internal error; the node's log has the cause")));
      }
      if (records[index].getStringArray().length <= MAX_POOLED_STRING_BYTES) {
        pool.add(records[index]);
      }
    }
    Arrays.fill(records, 0, count, null);
    Arrays.fill(listeners, 0, count, null);
    count = 0;
    version = null;
  }
}
