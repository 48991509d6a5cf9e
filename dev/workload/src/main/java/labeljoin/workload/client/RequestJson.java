package labeljoin.workload.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Map;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ServedRecord;

/** Encodes the bodies of the requests other than scoring. */
final class RequestJson {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER).build();

  private interface MemberWriter {
    void write(JsonGenerator json) throws IOException;
  }

  private RequestJson() {}

  static byte[] encodeRescore(ServedRecord record) {
    return encodeObject(
        json -> {
          json.writeStringField("merchant_id", record.request().merchantId());
          writeFeatures(json, "features", record.request().features());
          writeFeatures(json, "derived_features", record.derivedFeatures());
        });
  }

  static byte[] encodeLabels(LabelBatch batch) {
    return encodeObject(
        json -> {
          json.writeStringField("source", batch.source());
          json.writeNumberField("partition", batch.partition());
          if (!batch.attributed()) {
            json.writeBooleanField("covers_other_partitions", true);
          }
          json.writeArrayFieldStart("labels");
          for (Label label : batch.labels()) {
            json.writeStartObject();
            json.writeStringField("request_id", label.requestId());
            writeTime(json, "label_time", label.labelTime());
            json.writeStringField("label", label.value().getApiName());
            json.writeNumberField("revision", label.revision());
            if (label.labelId() != null) {
              json.writeStringField("label_id", label.labelId());
            }
            if (label.eventTime() != null) {
              writeTime(json, "event_time", label.eventTime());
            }
            if (label.dateOnly()) {
              json.writeBooleanField("date_only", true);
            }
            json.writeEndObject();
          }
          json.writeEndArray();
          if (batch.watermark() != null) {
            writeTime(json, "watermark", batch.watermark());
          }
        });
  }

  private static void writeFeatures(JsonGenerator json, String name, Map<String, ?> features)
      throws IOException {
    json.writeObjectFieldStart(name);
    for (Map.Entry<String, ?> feature : features.entrySet()) {
      json.writeObjectField(feature.getKey(), feature.getValue());
    }
    json.writeEndObject();
  }

  private static void writeTime(JsonGenerator json, String name, long time) throws IOException {
    json.writeStringField(name, Instant.ofEpochMilli(time).toString());
  }

  private static byte[] encodeObject(MemberWriter members) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);
    try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
      json.writeStartObject();
      members.write(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
