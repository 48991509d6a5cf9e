package labeljoin.server.grpc;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.api.v1.ImportReceipt;
import labeljoin.api.v1.RowError;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.scoring.Admission;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.ScoreListener;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** Scores and logs imported batches on a background thread of its own. Thread-safe. */
final class ImportScorer {
  private final EventLoop loop;
  private final BatchScorer batchScorer;
  private final PaymentBatchReader reader = new PaymentBatchReader();

  ImportScorer(ScorerApi api, int index) {
    loop = Loop.IMPORT.createInstance(api.services.context(), "-" + index);
    batchScorer = api.scoring.createBatchScorer(loop);
  }

  /** The future fails with {@code UNAVAILABLE} if any row may succeed when it is sent again. */
  CompletableFuture<ImportReceipt> importBatch(byte[] message, int length, Authorizer.Grant grant) {
    PendingReceipt receipt = new PendingReceipt();
    loop.execute(
        () -> {
          try {
            submitRows(message, length, grant, receipt);
          } catch (RuntimeException failure) {
            receipt.result.completeExceptionally(GrpcErrors.toServiceException(failure));
          } finally {
            reader.release();
          }
        });
    return receipt.result;
  }

  private void submitRows(
      byte[] message, int length, Authorizer.Grant grant, PendingReceipt receipt) {
    reader.readHeader(message, 0, length);
    grant.check(Authorizer.SCORE);
    if (reader.hasAggregates()) {
      grant.check(Authorizer.ADMIN);
    }
    batchScorer.getAdmission().admitBulkLoad();
    if (batchScorer.getAdmission().isBusy()) {
      throw Admission.createOverloadFailure();
    }
    reader.readColumns(batchScorer.refreshFeatures());
    receipt.remainingCount += reader.getRowCount();
    for (int row = 0; row < reader.getRowCount(); row++) {
      try {
        PredictionRecord record = batchScorer.resetRecord();
        record.decision = Decisions.SUPPRESSED;
        reader.readRow(row, record);
        batchScorer.submit(receipt, row);
      } catch (RuntimeException failure) {
        receipt.onFailed(row, GrpcErrors.toServiceException(failure));
      }
    }
    receipt.countDown();
  }

  private static final class PendingReceipt implements ScoreListener {
    final CompletableFuture<ImportReceipt> result = new CompletableFuture<>();

    /** The unanswered rows, plus one until all are submitted. */
    int remainingCount = 1;

    private final Map<String, RowError.Builder> errorsByMessage = new LinkedHashMap<>();
    private @Nullable ServiceException retryableFailure;

    @Override
    public void onScored(int row, float score, int modelVersion, float decision) {
      countDown();
    }

    @Override
    public void onFailed(int row, ServiceException failure) {
      if (failure.getCode() == ErrorCode.UNAVAILABLE) {
        retryableFailure = failure;
      } else {
        errorsByMessage
            .computeIfAbsent(
                failure.getMessage(),
                _ -> RowError.newBuilder().setError(GrpcErrors.toRefusal(failure)))
            .addRows(row);
      }
      countDown();
    }

    void countDown() {
      if (--remainingCount > 0) {
        return;
      } else if (retryableFailure != null) {
        result.completeExceptionally(retryableFailure);
        return;
      }
      ImportReceipt.Builder receipt = ImportReceipt.newBuilder();
      errorsByMessage.values().forEach(receipt::addRowErrors);
      result.complete(receipt.build());
    }
  }
}
