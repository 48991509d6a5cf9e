package labeljoin.server.grpc;

import io.grpc.Status;
import java.util.Arrays;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.scoring.Admission;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.FeatureIndex;
import labeljoin.scoring.MemoryPool;
import labeljoin.scoring.ScoreListener;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** Serves {@code Score} and {@code ScoreBatches} for the connections of one event loop. */
final class ScoringCalls {
  final ScorerApi api;
  final BatchScorer batchScorer;
  final MemoryPool.Account memory;
  final PaymentBatchReader batchReader = new PaymentBatchReader();
  final SingleRowReader rowReader = new SingleRowReader();
  final ScoreReplyWriter replyWriter = new ScoreReplyWriter();

  private static final Status OVERLOAD_STATUS =
      GrpcErrors.toStatus(Admission.createOverloadFailure());

  private final PaymentReader paymentReader = new PaymentReader();

  ScoringCalls(ScorerApi api, BatchScorer batchScorer, MemoryPool.Account memory) {
    this.api = api;
    this.batchScorer = batchScorer;
    this.memory = memory;
  }

  void startScore(GrpcStream stream, Authorizer.Grant grant) {
    grant.check(Authorizer.SCORE);
    stream.setCall(new ScoreCall(this, stream, grant), memory);
  }

  void startBatches(GrpcStream stream, Authorizer.Grant grant) {
    grant.check(Authorizer.SCORE);
    stream.setCall(new ScoreStream(this, stream, grant), memory);
  }

  /** Passes the decompressed message to {@code call}. */
  void decompressFor(GrpcCall call, byte[] array, int offset, int length) {
    ByteWriter message = Decompression.decompress(memory, array, offset, length);
    try {
      call.onMessage(message.getArray(), 0, message.getSize(), false);
    } finally {
      memory.release(message.getSize());
    }
  }

  private static final class ScoreCall implements GrpcCall, ScoreListener {
    private final GrpcStream stream;
    private final Authorizer.Grant grant;
    private ScoringCalls calls;
    private boolean awaitsScore;
    private byte[] requestId = GrpcStream.NO_BYTES;
    private @Nullable DerivedValues derivedValues;

    ScoreCall(ScoringCalls calls, GrpcStream stream, Authorizer.Grant grant) {
      this.calls = calls;
      this.stream = stream;
      this.grant = grant;
    }

    @Override
    public boolean hasOneRequest() {
      return true;
    }

    /** A move stops reading, so it cannot wait for a request that has yet to arrive. */
    @Override
    public boolean isQuiescent() {
      return !awaitsScore;
    }

    @Override
    public void onMoved(ScoringCalls scoring) {
      calls = scoring;
    }

    @Override
    public void onMessage(byte[] array, int offset, int length, boolean compressed) {
      grant.check(Authorizer.SCORE);
      BatchScorer batchScorer = calls.batchScorer;
      if (compressed) {
        calls.decompressFor(this, array, offset, length);
      } else if (batchScorer.getAdmission().tryAdmit()) {
        FeatureIndex features = batchScorer.refreshFeatures();
        PredictionRecord record = batchScorer.resetRecord();
        calls.paymentReader.readPayment(array, offset, length, features, record);
        requestId = Arrays.copyOf(record.requestId, record.requestIdLength);
        derivedValues =
            calls.paymentReader.returnsDerivedFeatures() ? new DerivedValues(features, 1) : null;
        awaitsScore = true;
        batchScorer.submit(this, 0);
      } else {
        stream.close(OVERLOAD_STATUS);
      }
    }

    @Override
    public void onRecord(int row, PredictionRecord record) {
      if (derivedValues != null) {
        derivedValues.setRow(row, record);
      }
    }

    @Override
    public void onScored(int row, float score, int modelVersion, float decision) {
      awaitsScore = false;
      stream.sendMessage(
          calls.replyWriter.encodeScore(
              requestId,
              score,
              modelVersion,
              decision,
              derivedValues == null ? null : derivedValues.toEntries()));
      stream.close(Status.OK);
    }

    @Override
    public void onFailed(int row, ServiceException failure) {
      awaitsScore = false;
      stream.close(GrpcErrors.toStatus(failure));
    }
  }
}
