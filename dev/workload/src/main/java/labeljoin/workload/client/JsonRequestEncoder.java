package labeljoin.workload.client;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.time.Instant;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/** Encodes the body of {@code POST /v1/score}. Every feature is followed by a comma at first. */
final class JsonRequestEncoder extends RequestEncoder {
  /** From here on, {@link Float#toString} uses an exponent. */
  private static final int MAX_PLAIN_FLOAT = 10_000_000;

  private static final int MAX_INTEGER_BYTES = 11;

  @Override
  void writeRequest(ScoreRequest request, @Nullable Integer modelVersion) {
    writeByte('{');
    writeFeature("request_id", request.requestId());
    writeFeature("event_time", Instant.ofEpochMilli(request.eventTime()).toString());
    writeFeature("merchant_id", request.merchantId());
    if (request.attempt() != 0) {
      writeFeature("attempt", request.attempt());
    }
    if (modelVersion != null) {
      writeFeature("model_version", modelVersion);
    }
    writeUtf8("\"features\":{");
    writeFeatures(request.features());
    size -= bytes[size - 1] == ',' ? 1 : 0;
    writeUtf8("}}");
  }

  @Override
  void writeFeature(String name, Object value) {
    writeFloatPrefix(name);
    if (value instanceof String text) {
      writeString(text);
    } else {
      writeUtf8(value.toString());
    }
    writeByte(',');
  }

  @Override
  void writeFloatPrefix(String name) {
    writeString(name);
    writeByte(':');
  }

  @Override
  void writeFloat(float value) {
    int integer = (int) value;
    if (Float.compare(integer, value) == 0 && Math.abs(value) < MAX_PLAIN_FLOAT) {
      reserveBytes(MAX_INTEGER_BYTES);
      size = NumberOutput.outputInt(integer, bytes, size);
      writeByte('.');
      writeByte('0');
    } else {
      writeUtf8(Float.toString(value));
    }
    writeByte(',');
  }

  private void writeString(String text) {
    writeByte('"');
    if (needsEscapes(text)) {
      writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    } else {
      writeUtf8(text);
    }
    writeByte('"');
  }

  private static boolean needsEscapes(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        return true;
      }
    }
    return false;
  }

  private void writeByte(char ascii) {
    reserveBytes(1);
    bytes[size++] = (byte) ascii;
  }
}
