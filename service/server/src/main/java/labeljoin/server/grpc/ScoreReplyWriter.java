package labeljoin.server.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import labeljoin.api.v1.PaymentScore;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.Decisions;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the replies of the scoring calls, with gRPC's prefix, into one reused buffer. The rare
 * fields come in a message of the same type, which protobuf merges by concatenation. Not
 * thread-safe.
 */
final class ScoreReplyWriter {
  private static final int MAX_RETAINED_BYTES = 256 << 10;

  private final ByteWriter output = new ByteWriter(256);

  /** Returns a {@link PaymentScore}, which is valid until the next call. */
  ByteWriter encodeScore(
      byte[] requestId,
      float score,
      int modelVersion,
      float decision,
      @Nullable PaymentScore rareFields) {
    beginMessage();
    writeLength(PaymentScore.REQUEST_ID_FIELD_NUMBER, requestId.length);
    output.writeBytes(requestId);
    if (Float.floatToRawIntBits(score) != 0) {
      writeFloat(PaymentScore.SCORE_FIELD_NUMBER, score);
    }
    writeUnlessZero(PaymentScore.MODEL_VERSION_FIELD_NUMBER, modelVersion);
    if (Decisions.isPresent(decision)) {
      writeUnlessZero(
          PaymentScore.DECISION_FIELD_NUMBER, ClusterMessages.toDecision(decision).getNumber());
      writeFloat(
          PaymentScore.APPROVE_PROBABILITY_FIELD_NUMBER, Decisions.getApproveProbability(decision));
    }
    return finishMessage(rareFields);
  }

  /**
   * Returns a {@link ScoreBatch}, which is valid until the next call.
   *
   * @param decisions null if no row has one
   */
  ByteWriter encodeBatch(
      long batchId,
      float[] scores,
      int[] modelVersions,
      float @Nullable [] decisions,
      @Nullable ScoreBatch rareFields) {
    beginMessage();
    writeUnlessZero(ScoreBatch.BATCH_ID_FIELD_NUMBER, batchId);
    writeLength(ScoreBatch.SCORES_FIELD_NUMBER, Float.BYTES * scores.length);
    for (float score : scores) {
      output.writeFloat(score);
    }
    int byteCount = 0;
    for (int version : modelVersions) {
      byteCount += CodedOutputStream.computeInt32SizeNoTag(version);
    }
    writeLength(ScoreBatch.MODEL_VERSIONS_FIELD_NUMBER, byteCount);
    for (int version : modelVersions) {
      writeVarint(version);
    }
    if (decisions != null) {
      writeDecisions(decisions);
    }
    return finishMessage(rareFields);
  }

  private void writeDecisions(float[] decisions) {
    writeLength(ScoreBatch.DECISIONS_FIELD_NUMBER, decisions.length);
    for (float decision : decisions) {
      output.writeByte(ClusterMessages.toDecision(decision).getNumber());
    }
    writeLength(ScoreBatch.APPROVE_PROBABILITIES_FIELD_NUMBER, Float.BYTES * decisions.length);
    for (float decision : decisions) {
      output.writeFloat(Decisions.getApproveProbability(decision));
    }
  }

  private void beginMessage() {
    output.clear(MAX_RETAINED_BYTES);
    output.writeByte(0);
    output.reserve(Integer.BYTES);
  }

  private ByteWriter finishMessage(@Nullable MessageLite rareFields) {
    if (rareFields != null) {
      output.writeBytes(rareFields.toByteArray());
    }
    output.setInt(1, Integer.reverseBytes(output.getSize() - MessageReader.PREFIX_BYTES));
    return output;
  }

  /** Starts a delimited field, unless it is empty. */
  private void writeLength(int fieldNumber, int length) {
    if (length > 0) {
      output.writeByte(fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED);
      writeVarint(length);
    }
  }

  private void writeUnlessZero(int fieldNumber, long value) {
    if (value != 0) {
      output.writeByte(fieldNumber << 3 | WIRETYPE_VARINT);
      writeVarint(value);
    }
  }

  private void writeFloat(int fieldNumber, float value) {
    output.writeByte(fieldNumber << 3 | WIRETYPE_FIXED32);
    output.writeFloat(value);
  }

  private void writeVarint(long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      output.writeByte((int) rest | 0x80);
    }
    output.writeByte((int) rest);
  }
}
