package labeljoin.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.scoring.Admission;
import labeljoin.scoring.BatchScorer;
import labeljoin.scoring.FeatureIndex;
import labeljoin.scoring.ScoreListener;
import labeljoin.server.http.json.DerivedFeatureWriter;
import labeljoin.server.http.json.JsonValues;
import labeljoin.server.http.json.RecordParser;
import labeljoin.server.http.json.RecordWriter;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/score} for the connections of one event loop. */
final class ScoreHandler {
  static final Route ROUTE = new Route(HttpMethod.POST, "/v1/score", Authorizer.SCORE, null);

  private static final Reply.Complete OVERLOAD_REPLY =
      Reply.createError(Admission.createOverloadFailure());

  private final BatchScorer batchScorer;
  private final RecordParser parser = new RecordParser();
  private final ByteWriter sharedBody = new ByteWriter(0);
  private final ByteWriter sharedReply = new ByteWriter(0);

  /** The features that {@link #derivedWriter} was created for. */
  private @Nullable FeatureIndex derivedWriterFeatures;

  private @Nullable DerivedFeatureWriter derivedWriter;

  ScoreHandler(BatchScorer batchScorer) {
    this.batchScorer = batchScorer;
  }

  /** Returns a refusal, or null if the connection will be given the reply later. */
  Reply.@Nullable Complete submit(HttpConnection connection, Exchange exchange) {
    Reply.Complete refusal = checkAdmission();
    return refusal == null ? submitBody(connection, exchange, exchange.body) : refusal;
  }

  /** Does the same for a body that is the next {@code length} bytes of {@code input}. */
  Reply.@Nullable Complete submit(
      HttpConnection connection, Exchange exchange, ByteBuf input, int length) {
    Reply.Complete refusal = checkAdmission();
    if (refusal != null) {
      input.skipBytes(length);
      return refusal;
    }
    sharedBody.truncate(0);
    sharedBody.reserve(length);
    input.readBytes(sharedBody.getArray(), 0, length);
    return submitBody(connection, exchange, sharedBody);
  }

  private Reply.@Nullable Complete checkAdmission() {
    return batchScorer.getAdmission().tryAdmit() ? null : OVERLOAD_REPLY;
  }

  private Reply.@Nullable Complete submitBody(
      HttpConnection connection, Exchange exchange, ByteWriter body) {
    try {
      // The body may have arrived long after the headers.
      ((Router.Accepted) exchange.decision).grant().checkNotRevoked();
      FeatureIndex features = batchScorer.refreshFeatures();
      PredictionRecord record = parser.parseRequest(body, features, batchScorer.resetRecord());
      byte[] requestId = Arrays.copyOf(record.requestId, record.requestIdLength);
      DerivedFeatureWriter writer =
          parser.returnsDerivedFeatures() ? getDerivedWriter(features) : null;
      batchScorer.submit(new PendingScore(connection, exchange, requestId, writer), 0);
      return null;
    } catch (ServiceException refusal) {
      return Reply.createError(refusal);
    } catch (RuntimeException failure) {
      return Reply.createInternalError(failure);
    }
  }

  private DerivedFeatureWriter getDerivedWriter(FeatureIndex features) {
    if (derivedWriter == null || !features.equals(derivedWriterFeatures)) {
      derivedWriter = new DerivedFeatureWriter(features.getSchema());
      derivedWriterFeatures = features;
    }
    return derivedWriter;
  }

  private final class PendingScore implements ScoreListener {
    private final HttpConnection connection;
    private final Exchange exchange;
    private final byte[] requestId;

    /** Null unless the request has {@code return_derived_features}. */
    private final @Nullable DerivedFeatureWriter derivedWriter;

    private @Nullable ByteWriter derivedMember;

    PendingScore(
        HttpConnection connection,
        Exchange exchange,
        byte[] requestId,
        @Nullable DerivedFeatureWriter derivedWriter) {
      this.connection = connection;
      this.exchange = exchange;
      this.requestId = requestId;
      this.derivedWriter = derivedWriter;
    }

    @Override
    public void onRecord(int row, PredictionRecord record) {
      if (derivedWriter != null) {
        derivedMember = new ByteWriter(256);
        derivedWriter.writeMember(derivedMember, record);
      }
    }

    @Override
    public void onScored(int row, float score, int modelVersion, float decision) {
      ByteWriter body = sharedReply;
      body.truncate(0);
      JsonValues.writeAscii(body, "{\"request_id\":");
      JsonValues.writeString(body, requestId, 0, requestId.length);
      JsonValues.writeAscii(body, ",\"score\":");
      JsonValues.writeFloat32(body, score);
      JsonValues.writeAscii(body, ",\"model_version\":");
      JsonValues.writeInteger(body, modelVersion);
      RecordWriter.writeDecision(body, decision);
      if (derivedMember != null) {
        body.writeBytes(derivedMember.getArray(), 0, derivedMember.getSize());
      }
      JsonValues.writeAscii(body, "}\n");
      connection.completeExchange(exchange, Reply.createBytes(Reply.JSON, body.toByteArray()));
    }

    @Override
    public void onFailed(int row, ServiceException failure) {
      connection.completeExchange(exchange, Reply.createError(failure));
    }
  }
}
