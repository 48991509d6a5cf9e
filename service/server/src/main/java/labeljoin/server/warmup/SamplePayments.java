package labeljoin.server.warmup;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.client.column.FeatureColumnWriter;
import labeljoin.client.column.StringColumnWriter;
import labeljoin.core.config.Times;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.server.grpc.ClusterMessages;
import labeljoin.server.http.json.JsonOutput;

/** Generates valid requests for any schema, in the encodings of both protocols. */
final class SamplePayments {
  private static final int MISSING_VALUE_PERIOD = 50;

  private final List<Schema.Feature> features;
  private final ClusterClock clock;
  private final SplittableRandom random = new SplittableRandom(1);

  SamplePayments(Schema schema, ClusterClock clock) {
    features = schema.listCallerFeatures();
    this.clock = clock;
  }

  /**
   * Returns {@code count} pipelined HTTP requests. The first has a header and a member of its own,
   * so it takes the general decoders instead of the fast paths.
   */
  byte[] createHttpRequests(int count) {
    ByteArrayOutputStream requests = new ByteArrayOutputStream();
    for (int index = 0; index < count; index++) {
      boolean unusual = index == 0;
      byte[] body =
          JsonOutput.encodeObject(
              json -> {
                writeJsonRequest(json);
                if (unusual) {
                  json.writeStringField("comment", "warm-up");
                }
              });
      String head =
          "POST /v1/score HTTP/1.1\r\nHost: 127.0.0.1:1\r\nContent-Type: application/json\r\n"
              + (unusual ? "Accept: */*\r\n" : "")
              + "Content-Length: "
              + body.length
              + "\r\n\r\n";
      requests.writeBytes(head.getBytes(StandardCharsets.UTF_8));
      requests.writeBytes(body);
    }
    return requests.toByteArray();
  }

  PaymentBatch createBatch(int rowCount) {
    PaymentBatch.Builder batch = PaymentBatch.newBuilder().setBatchId(random.nextInt(1, 1 << 20));
    batch.setWaitOnOverload(random.nextBoolean());
    StringColumnWriter requestIds = new StringColumnWriter(rowCount);
    StringColumnWriter merchantIds = new StringColumnWriter(rowCount);
    for (int row = 0; row < rowCount; row++) {
      byte[] requestId = createRequestId().getBytes(StandardCharsets.UTF_8);
      byte[] merchantId = createString().getBytes(StandardCharsets.UTF_8);
      requestIds.add(requestId, 0, requestId.length);
      merchantIds.add(merchantId, 0, merchantId.length);
      batch.addEventTimesMs(createEventTime());
    }
    features.forEach(feature -> batch.addFeatures(createColumn(feature, rowCount)));
    return batch.setRequestIds(requestIds.build()).setMerchantIds(merchantIds.build()).build();
  }

  Payment createPayment() {
    Payment.Builder payment =
        Payment.newBuilder()
            .setRequestId(createRequestId())
            .setMerchantId(createString())
            .setEventTimeMs(createEventTime());
    for (Schema.Feature feature : features) {
      FeatureValue.Builder value = FeatureValue.newBuilder();
      switch (feature.type()) {
        case FLOAT32 -> value.setFloat32Value((float) createNumber());
        case FLOAT64 -> value.setFloat64Value(createNumber());
        case INT64 -> value.setInt64Value((long) createNumber());
        case BOOL -> value.setBoolValue(random.nextBoolean());
        case STRING -> value.setStringValue(createString());
      }
      payment.putFeatures(
          feature.name(),
          (random.nextInt(MISSING_VALUE_PERIOD) == 0 ? value.clear() : value).build());
    }
    return payment.build();
  }

  private FeatureColumn createColumn(Schema.Feature feature, int rowCount) {
    FeatureColumnWriter column =
        new FeatureColumnWriter(feature.name(), ClusterMessages.toKind(feature.type()), rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (random.nextInt(MISSING_VALUE_PERIOD) == 0) {
        column.addMissing();
        continue;
      }
      switch (feature.type()) {
        case FLOAT32 -> column.addBits(Float.floatToRawIntBits((float) createNumber()));
        case FLOAT64 -> column.addBits(Double.doubleToRawLongBits(createNumber()));
        case INT64 -> column.addBits((long) createNumber());
        case BOOL -> column.addBits(random.nextInt(2));
        case STRING -> {
          byte[] value = createString().getBytes(StandardCharsets.UTF_8);
          column.addString(value, 0, value.length);
        }
      }
    }
    return column.build();
  }

  private void writeJsonRequest(JsonGenerator json) throws IOException {
    json.writeStringField("request_id", createRequestId());
    json.writeStringField("event_time", Times.formatTime(createEventTime()));
    json.writeStringField("merchant_id", createString());
    if (random.nextBoolean()) {
      json.writeNumberField("attempt", 0);
    }
    json.writeObjectFieldStart("features");
    for (Schema.Feature feature : features) {
      json.writeFieldName(feature.name());
      if (random.nextInt(MISSING_VALUE_PERIOD) == 0) {
        json.writeNull();
        continue;
      }
      switch (feature.type()) {
        case FLOAT32 -> json.writeNumber((float) createNumber());
        case FLOAT64 -> json.writeNumber(createNumber());
        case INT64 -> json.writeNumber((long) createNumber());
        case BOOL -> json.writeBoolean(random.nextBoolean());
        case STRING -> json.writeString(createString());
      }
    }
    json.writeEndObject();
  }

  /** Leads the clock, so that a sample does not become too old during the warm-up. */
  private long createEventTime() {
    return clock.getEventTime() + clock.toEventDuration(30_000);
  }

  private String createRequestId() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private double createNumber() {
    double value = random.nextGaussian() * Math.pow(10, random.nextInt(-4, 5));
    return random.nextInt(4) == 0 ? Math.rint(value) : value;
  }

  /** Half of the strings are equal, so that aggregates have a large key and many small ones. */
  private String createString() {
    if (random.nextBoolean()) {
      return "frequent";
    }

    return Long.toString(random.nextLong() >>> random.nextInt(8, 60), Character.MAX_RADIX);
  }
}
