package labeljoin.server.http.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import labeljoin.core.config.Times;

/** Writes JSON by the API's value rules. */
public final class JsonOutput {
  /** Writes the members of an object. */
  public interface Members {
    void write(JsonGenerator json) throws IOException;
  }

  /** Writes the members of the object that represents {@code item}. */
  public interface ItemWriter<T> {
    void write(JsonGenerator json, T item) throws IOException;
  }

  private static final JsonFactory FACTORY =
      new com.fasterxml.jackson.core.JsonFactoryBuilder()
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  private JsonOutput() {}

  /** Returns one object, followed by a newline. */
  public static byte[] encodeObject(Members members) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(128);
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      members.write(json);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  public static <T> void writeObjects(
      JsonGenerator json, String name, List<T> items, ItemWriter<T> writer) throws IOException {
    json.writeArrayFieldStart(name);
    for (T item : items) {
      json.writeStartObject();
      writer.write(json, item);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  public static void writeStrings(JsonGenerator json, String name, List<String> values)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(values.toArray(String[]::new), 0, values.size());
  }

  public static void writeUtf8(JsonGenerator json, String name, byte[] utf8, int length)
      throws IOException {
    json.writeFieldName(name);
    json.writeUTF8String(utf8, 0, length);
  }

  /** Writes null for NaN. */
  public static void writeOptionalNumber(JsonGenerator json, String name, double value)
      throws IOException {
    if (Double.isFinite(value)) {
      json.writeNumberField(name, value);
    } else {
      json.writeNullField(name);
    }
  }

  public static void writeTime(JsonGenerator json, String name, long time) throws IOException {
    json.writeFieldName(name);
    writeTime(json, time);
  }

  /** Writes null for {@link Times#NONE}. */
  static void writeTime(JsonGenerator json, long time) throws IOException {
    if (time == Times.NONE) {
      json.writeNull();
    } else {
      json.writeString(Times.formatTime(time));
    }
  }
}
