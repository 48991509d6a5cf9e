package labeljoin.workload.client;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/** Encodes one payment for gRPC, as the generated builders do. */
abstract class ProtobufRequestEncoder extends RequestEncoder {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Encodes a {@link Payment}. */
  static final class UnaryPayment extends ProtobufRequestEncoder {
    @Override
    void writeMessage(ScoreRequest request) {
      writeString(Payment.REQUEST_ID_FIELD_NUMBER, request.requestId());
      writeVarintField(Payment.EVENT_TIME_MS_FIELD_NUMBER, request.eventTime());
      writeString(Payment.MERCHANT_ID_FIELD_NUMBER, request.merchantId());
      writeFeatures(request.features());
      if (request.attempt() != 0) {
        writeVarintField(Payment.ATTEMPT_FIELD_NUMBER, request.attempt());
      }
    }

    @Override
    void writeFeature(String name, Object value) {
      int entryStart = beginField(Payment.FEATURES_FIELD_NUMBER);
      writeString(1, name);
      int valueStart = beginField(2);
      switch (value) {
        case Float number -> {
          writeVarint(FeatureValue.FLOAT32_VALUE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED32);
          writeFixed(Float.floatToRawIntBits(number), Float.BYTES);
        }
        case Double number -> {
          writeVarint(FeatureValue.FLOAT64_VALUE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_FIXED64);
          writeFixed(Double.doubleToRawLongBits(number), Double.BYTES);
        }
        case Long number -> writeVarintField(FeatureValue.INT64_VALUE_FIELD_NUMBER, number);
        case Boolean flag -> writeVarintField(FeatureValue.BOOL_VALUE_FIELD_NUMBER, flag ? 1 : 0);
        default -> writeString(FeatureValue.STRING_VALUE_FIELD_NUMBER, (String) value);
      }
      endField(valueStart);
      endField(entryStart);
    }
  }

  /** Encodes a {@link PaymentBatch} of one row, without its id. */
  static final class OneRowBatch extends ProtobufRequestEncoder {
    @Override
    void writeMessage(ScoreRequest request) {
      writeStringColumn(PaymentBatch.REQUEST_IDS_FIELD_NUMBER, request.requestId());
      int start = beginField(PaymentBatch.EVENT_TIMES_MS_FIELD_NUMBER);
      writeFixed(request.eventTime(), Long.BYTES);
      endField(start);
      writeStringColumn(PaymentBatch.MERCHANT_IDS_FIELD_NUMBER, request.merchantId());
      if (request.attempt() != 0) {
        writeVarintField(PaymentBatch.ATTEMPTS_FIELD_NUMBER, request.attempt());
      }
      writeFeatures(request.features());
    }

    @Override
    void writeFeature(String name, Object value) {
      int start = beginField(PaymentBatch.FEATURES_FIELD_NUMBER);
      writeString(FeatureColumn.NAME_FIELD_NUMBER, name);
      switch (value) {
        case Float number ->
            writePacked(
                FeatureColumn.FLOAT32_VALUES_FIELD_NUMBER,
                Float.floatToRawIntBits(number),
                Float.BYTES);
        case Double number ->
            writePacked(
                FeatureColumn.FLOAT64_VALUES_FIELD_NUMBER,
                Double.doubleToRawLongBits(number),
                Double.BYTES);
        case Long number ->
            writeVarintField(
                FeatureColumn.INT64_VALUES_FIELD_NUMBER, CodedOutputStream.encodeZigZag64(number));
        case Boolean flag -> writePacked(FeatureColumn.BOOL_VALUES_FIELD_NUMBER, flag ? 1 : 0, 1);
        default -> writeStringColumn(FeatureColumn.STRING_VALUES_FIELD_NUMBER, (String) value);
      }
      endField(start);
    }

    private void writeStringColumn(int field, String value) {
      int start = beginField(field);
      int length = writeString(StringColumn.DATA_FIELD_NUMBER, value);
      int lengthsStart = beginField(StringColumn.LENGTHS_FIELD_NUMBER);
      writeVarint(length);
      endField(lengthsStart);
      endField(start);
    }

    private void writePacked(int field, long bits, int byteCount) {
      int start = beginField(field);
      writeFixed(bits, byteCount);
      endField(start);
    }
  }

  abstract void writeMessage(ScoreRequest request);

  @Override
  final void writeRequest(ScoreRequest request, @Nullable Integer modelVersion) {
    if (modelVersion != null) {
      throw new IllegalArgumentException(
          "modelVersion " + modelVersion + " is sent over HTTP only");
    }
    writeMessage(request);
  }

  @Override
  final void writeFloatPrefix(String name) {
    writeFeature(name, 0f);
    size -= Float.BYTES;
  }

  @Override
  final void writeFloat(float value) {
    writeFixed(Float.floatToRawIntBits(value), Float.BYTES);
  }

  /** Returns the string's length in bytes. */
  final int writeString(int field, String value) {
    byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
    writeVarint(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    writeVarint(utf8.length);
    writeBytes(utf8);
    return utf8.length;
  }

  /** Reserves one byte for the field's length, and returns where its content starts. */
  final int beginField(int field) {
    writeVarint(field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
    writeVarint(0);
    return size;
  }

  final void endField(int start) {
    int length = size - start;
    int shift = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
    if (shift == 0) {
      bytes[start - 1] = (byte) length;
      return;
    }
    reserveBytes(shift);
    System.arraycopy(bytes, start, bytes, start + shift, length);
    size = start - 1;
    writeVarint(length);
    size += length;
  }

  final void writeVarintField(int field, long value) {
    writeVarint(field << 3 | WireFormat.WIRETYPE_VARINT);
    writeVarint(value);
  }

  final void writeVarint(long value) {
    reserveBytes(10);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  final void writeFixed(long bits, int byteCount) {
    reserveBytes(Long.BYTES);
    LONG.set(bytes, size, bits);
    size += byteCount;
  }
}
