package labeljoin.server.api;

import java.util.Comparator;
import java.util.List;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.join.JoinReader;
import labeljoin.core.model.Explanation;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/** Explains logged scores (rule 17) on the caller's thread, which it blocks. Thread-safe. */
public final class Explanations {
  private static final int MAX_CONCURRENT_COUNT = 4;

  /** A logged record, and the explanation of its score. */
  public record Result(PredictionRecord record, Explanation explanation) {}

  private final ScorerApi api;

  /** Leaves most cores to scoring, and bounds the histories in the heap. */
  private final ConcurrencyLimit limit;

  Explanations(ScorerApi api) {
    this.api = api;
    int processorCount = api.services.context().getProcessorCount();
    limit =
        new ConcurrencyLimit(
            "explanations", Math.clamp(processorCount / 4, 1, MAX_CONCURRENT_COUNT), 5000);
  }

  /**
   * Explains the highest attempt of the newest prediction of {@code requestId}. {@code eventTime}
   * and {@code attempt}, unless null, first exclude the records with other values.
   */
  public Result explainPrediction(
      String requestId, @Nullable Long eventTime, @Nullable Long attempt) {
    try (var _ = limit.acquire()) {
      List<byte[]> encoded =
          Blocking.await(api.reads.readHistory(requestId, JoinReader.MAX_HISTORY_BYTES)).records();
      Schema schema = api.services.state().getSchema();
      List<PredictionRecord> records =
          encoded.stream()
              .map(bytes -> new PredictionRecord(schema).decode(bytes))
              .filter(record -> eventTime == null || record.eventTime == eventTime)
              .filter(record -> attempt == null || record.attempt == attempt)
              .toList();
      if (records.isEmpty()) {
        throw new ServiceException(
            ErrorCode.NOT_FOUND,
            "request_id %s has no %srecord in the newest joined cut"
                .formatted(
                    ServiceException.quoteName(requestId), encoded.isEmpty() ? "" : "such "));
      }
      PredictionRecord record = chooseRecord(records);
      Model model = Blocking.await(api.services.models().loadVersion(record.modelVersion)).model();
      return new Result(record, model.explainScore(record, schema));
    }
  }

  /** Of equal attempts it returns the carried send, which alone has an id, or else the first. */
  private PredictionRecord chooseRecord(List<PredictionRecord> records) {
    long newestTime = records.stream().mapToLong(record -> record.eventTime).max().orElseThrow();
    return records.stream()
        .filter(record -> newestTime - record.eventTime <= api.getConfig().dedupeWindowMillis())
        .max(
            Comparator.<PredictionRecord>comparingInt(record -> record.attempt)
                .thenComparingInt(record -> record.sendId))
        .orElseThrow();
  }
}
