package labeljoin.server.grpc;

import io.grpc.Status;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import labeljoin.api.v1.Refusal;
import labeljoin.api.v1.RowError;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.scoring.Admission;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.FeatureIndex;
import labeljoin.scoring.ScoreListener;
import labeljoin.scoring.StreamAdmission;
import labeljoin.server.api.OutOfMemoryGuard;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code ScoreBatches} call, on its connection's event loop.
 *
 * <p>A batch is scored or shed as it arrives, so the batch scorer's admission limit bounds the
 * batches in progress. The next one is taken only while the client reads its replies, and with
 * {@code wait_on_overload} only while the scorer has capacity or the stream has no batch in
 * progress. Such a batch is never shed.
 */
final class ScoreStream implements GrpcCall {
  private static final int MAX_UNREAD_REPLY_BYTES = 1 << 20;
  private static final long HOLD_MILLIS = 5;
  private static final long RESERVATION_DELAY_MILLIS = 250;
  private static final Refusal OVERLOAD_REFUSAL =
      GrpcErrors.toRefusal(Admission.createOverloadFailure());

  private final GrpcStream stream;
  private final Authorizer.Grant grant;
  private ScoringCalls calls;
  private BatchScorer batchScorer;
  private StreamAdmission admission;
  private int pendingBatchCount;

  /**
   * The error messages and derived features of the batches in progress, which can make a reply far
   * larger than its batch.
   */
  private long pendingReplyBytes;

  private boolean waitsOnOverload;
  private boolean holdsBatch;
  private long heldMillis;

  /** Set once the input has ended or failed. */
  private @Nullable Runnable closeStream;

  ScoreStream(ScoringCalls calls, GrpcStream stream, Authorizer.Grant grant) {
    this.calls = calls;
    this.stream = stream;
    this.grant = grant;
    batchScorer = calls.batchScorer;
    admission = batchScorer.getAdmission().createStreamAdmission();
  }

  @Override
  public boolean hasOneRequest() {
    return false;
  }

  @Override
  public boolean isQuiescent() {
    return pendingBatchCount == 0 && !holdsBatch;
  }

  @Override
  public void onMoved(ScoringCalls scoring) {
    calls = scoring;
    batchScorer = calls.batchScorer;
    admission = batchScorer.getAdmission().createStreamAdmission();
  }

  @Override
  public boolean acceptsMessage() {
    return !holdsBatch
        && stream.getQueuedBytes() + pendingReplyBytes < MAX_UNREAD_REPLY_BYTES
        && !stream.isNearReplyLimit()
        && !(waitsOnOverload && pendingBatchCount > 0 && batchScorer.getAdmission().isBusy());
  }

  @Override
  public void onMessage(byte[] array, int offset, int length, boolean compressed) {
    if (compressed) {
      calls.decompressFor(this, array, offset, length);
      return;
    }
    grant.check(Authorizer.SCORE);
    FeatureIndex features = batchScorer.refreshFeatures();
    if (calls.rowReader.tryRead(array, offset, length, features, batchScorer.resetRecord())) {
      waitsOnOverload = false;
      submitSingleRow(calls.rowReader.getBatchId(), length);
      return;
    }
    PaymentBatchReader reader = calls.batchReader;
    try {
      reader.readHeader(array, offset, length);
      waitsOnOverload = reader.waitsOnOverload();
      if (waitsOnOverload && !batchScorer.getAdmission().hasBulkCapacity(this, length)) {
        holdBatch(Arrays.copyOfRange(array, offset, offset + length));
      } else if (waitsOnOverload || admission.tryAdmit(length)) {
        submitBatch(reader);
      } else {
        shedBatch(reader);
      }
    } finally {
      reader.release();
    }
  }

  @Override
  public void onHalfClose() {
    closeStream = () -> stream.close(Status.OK);
    completeIfAnswered();
  }

  @Override
  public void onInputFailure(Runnable closeStream) {
    this.closeStream = closeStream;
    completeIfAnswered();
  }

  @Override
  public void onRepliesSent() {
    stream.resume();
  }

  /** The stream may have no reply to wait for, so it polls until the scorer has capacity. */
  private void holdBatch(byte[] message) {
    calls.memory.acquire(message.length);
    holdsBatch = true;
    heldMillis = 0;
    scheduleHeldBatch(message);
  }

  private void scheduleHeldBatch(byte[] message) {
    stream
        .getLoop()
        .schedule(
            OutOfMemoryGuard.guardTask(() -> submitHeldBatch(message)),
            HOLD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private void submitHeldBatch(byte[] message) {
    if (stream.isOpen() && !batchScorer.getAdmission().hasBulkCapacity(this, message.length)) {
      heldMillis += HOLD_MILLIS;
      if (heldMillis >= RESERVATION_DELAY_MILLIS) {
        batchScorer.getAdmission().reserveBulkCapacity(this);
      }
      scheduleHeldBatch(message);
      return;
    }
    calls.memory.release(message.length);
    holdsBatch = false;
    try {
      if (stream.isOpen()) {
        onMessage(message, 0, message.length, false);
        stream.resume();
        completeIfAnswered();
      }
    } catch (RuntimeException failure) {
      stream.failInput(failure);
    } finally {
      batchScorer.getAdmission().releaseBulkCapacity(this);
    }
  }

  /** Submits the batch scorer's next record, which is a whole batch of {@code byteCount}. */
  private void submitSingleRow(long batchId, int byteCount) {
    if (!admission.tryAdmit(byteCount) || !batchScorer.getAdmission().tryAdmit()) {
      sendRefusal(batchId, OVERLOAD_REFUSAL);
      return;
    }
    batchScorer.getAdmission().countAdmittedRows(1);
    PendingReply reply = new PendingReply(batchId, 1, null);
    try {
      batchScorer.submit(reply, 0);
    } catch (RuntimeException failure) {
      reply.onFailed(0, GrpcErrors.toServiceException(failure));
    }
    reply.countDown();
  }

  private void submitBatch(PaymentBatchReader reader) {
    FeatureIndex features;
    try {
      if (waitsOnOverload) {
        batchScorer.getAdmission().admitBulkLoad();
      } else if (!batchScorer.getAdmission().tryAdmit()) {
        shedBatch(reader);
        return;
      }
      if (reader.hasAggregates()) {
        grant.check(Authorizer.ADMIN);
      }
      features = batchScorer.refreshFeatures();
      reader.readColumns(features);
      if (reader.getRowCount() == 0) {
        calls.api.checkReady();
      } else if (!waitsOnOverload) {
        batchScorer.getAdmission().countAdmittedRows(reader.getRowCount());
      }
    } catch (ServiceException refusal) {
      if (WireReader.isMalformed(refusal)) {
        throw refusal;
      }
      sendRefusal(reader.getBatchId(), GrpcErrors.toRefusal(refusal));
      return;
    }
    submitRows(reader, features);
  }

  private void submitRows(PaymentBatchReader reader, FeatureIndex features) {
    DerivedValues derivedValues =
        reader.returnsDerivedFeatures() ? new DerivedValues(features, reader.getRowCount()) : null;
    PendingReply reply = new PendingReply(reader.getBatchId(), reader.getRowCount(), derivedValues);
    if (reader.getRowCount() > 2) {
      LongSummaryStatistics times = reader.summarizeEventTimes();
      batchScorer.beginBatch(times.getMin(), times.getMax());
    }
    try {
      for (int row = 0; row < reader.getRowCount(); row++) {
        submitRow(reader, row, reply);
      }
    } finally {
      batchScorer.endBatch();
    }
    reply.countDown();
  }

  private void submitRow(PaymentBatchReader reader, int row, PendingReply reply) {
    try {
      PredictionRecord record = batchScorer.resetRecord();
      reader.readRow(row, record);
      // A 409 would fail the scores of a new client during a rolling upgrade.
      if (calls.api.services.state().getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
        record.sendId = reader.getSendId();
      }
      batchScorer.submit(reply, row);
    } catch (RuntimeException failure) {
      reply.onFailed(row, GrpcErrors.toServiceException(failure));
    }
  }

  private void shedBatch(PaymentBatchReader reader) {
    batchScorer.getAdmission().countShedRows(reader.countRows());
    sendRefusal(reader.getBatchId(), OVERLOAD_REFUSAL);
  }

  private void sendRefusal(long batchId, Refusal refusal) {
    ScoreBatch reply = ScoreBatch.newBuilder().setBatchId(batchId).setBatchError(refusal).build();
    stream.sendMessage(GrpcStream.frameMessage(reply));
    continueAfterReply();
  }

  private void continueAfterReply() {
    stream.resume();
    completeIfAnswered();
  }

  private void completeIfAnswered() {
    if (closeStream != null && pendingBatchCount == 0 && !holdsBatch) {
      closeStream.run();
    }
  }

  private final class PendingReply implements ScoreListener {
    private final long batchId;
    private final float[] scores;
    private final int[] modelVersions;
    private final @Nullable DerivedValues derivedValues;

    /** Each is null until a row has one. */
    private float @Nullable [] decisions;

    private @Nullable Map<String, RowError.Builder> errorsByMessage;

    /** The unanswered rows, plus one until all are submitted. */
    private int remainingCount;

    private long replyBytes;

    PendingReply(long batchId, int rowCount, @Nullable DerivedValues derivedValues) {
      this.derivedValues = derivedValues;
      replyBytes = derivedValues == null ? 0 : derivedValues.getByteCount();
      pendingReplyBytes += replyBytes;
      pendingBatchCount++;
      this.batchId = batchId;
      scores = new float[rowCount];
      modelVersions = new int[rowCount];
      remainingCount = rowCount + 1;
    }

    @Override
    public void onRecord(int row, PredictionRecord record) {
      if (derivedValues != null) {
        derivedValues.setRow(row, record);
      }
    }

    @Override
    public void onScored(int row, float score, int modelVersion, float decision) {
      if (Decisions.isPresent(decision)) {
        if (decisions == null) {
          decisions = new float[scores.length];
          Arrays.fill(decisions, Decisions.NONE);
        }
        decisions[row] = decision;
      }
      scores[row] = score;
      modelVersions[row] = modelVersion;
      countDown();
    }

    @Override
    public void onFailed(int row, ServiceException failure) {
      errorsByMessage = errorsByMessage == null ? new LinkedHashMap<>() : errorsByMessage;
      errorsByMessage
          .computeIfAbsent(
              failure.getMessage(),
              message -> {
                replyBytes += message.length();
                pendingReplyBytes += message.length();
                return RowError.newBuilder().setError(GrpcErrors.toRefusal(failure));
              })
          .addRows(row);
      if (derivedValues != null) {
        derivedValues.clearRow(row);
      }
      onScored(row, Float.NaN, -1, Decisions.NONE);
    }

    void countDown() {
      if (--remainingCount > 0) {
        return;
      }
      pendingBatchCount--;
      pendingReplyBytes -= replyBytes;
      stream.sendMessage(
          calls.replyWriter.encodeBatch(
              batchId, scores, modelVersions, decisions, buildRareFields()));
      continueAfterReply();
    }

    private @Nullable ScoreBatch buildRareFields() {
      if (derivedValues == null && errorsByMessage == null) {
        return null;
      }
      ScoreBatch.Builder reply = ScoreBatch.newBuilder();
      if (derivedValues != null) {
        derivedValues.addColumns(reply);
      }
      if (errorsByMessage != null) {
        errorsByMessage.values().forEach(reply::addRowErrors);
      }
      return reply.build();
    }
  }
}
