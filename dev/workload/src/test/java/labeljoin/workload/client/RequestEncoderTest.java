package labeljoin.workload.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.Payment;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

/** Each encoder writes the message that protobuf's builders or Jackson write. */
class RequestEncoderTest {
  private static final int REQUEST_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void encodesPayments() throws IOException {
    RequestEncoder encoder = Protocol.GRPC_UNARY.createEncoder();
    for (ScoreRequest request : createRequests()) {
      Payment.Builder expected =
          Payment.newBuilder()
              .setRequestId(request.requestId())
              .setEventTimeMs(request.eventTime())
              .setMerchantId(request.merchantId())
              .setAttempt(request.attempt());
      request.features().forEach((name, value) -> expected.putFeatures(name, toValue(value)));
      assertThat(Payment.parseFrom(encoder.encodeRequest(request, null)))
          .isEqualTo(expected.build());
    }
  }

  @Test
  void encodesBatches() throws IOException {
    RequestEncoder encoder = Protocol.GRPC.createEncoder();
    for (ScoreRequest request : createRequests()) {
      PaymentBatch.Builder expected =
          PaymentBatch.newBuilder()
              .setRequestIds(toStrings(request.requestId()))
              .addEventTimesMs(request.eventTime())
              .setMerchantIds(toStrings(request.merchantId()))
              .addAllAttempts(request.attempt() == 0 ? List.of() : List.of(request.attempt()));
      request.features().forEach((name, value) -> expected.addFeatures(toColumn(name, value)));
      assertThat(PaymentBatch.parseFrom(encoder.encodeRequest(request, null)))
          .isEqualTo(expected.build());
    }
  }

  @Test
  void encodesJson() throws IOException {
    RequestEncoder encoder = Protocol.HTTP.createEncoder();
    ObjectMapper mapper = new ObjectMapper();
    for (ScoreRequest request : createRequests()) {
      Map<String, Object> expected = new LinkedHashMap<>();
      expected.put("request_id", request.requestId());
      expected.put("event_time", Instant.ofEpochMilli(request.eventTime()).toString());
      expected.put("merchant_id", request.merchantId());
      if (request.attempt() != 0) {
        expected.put("attempt", request.attempt());
      }
      expected.put("model_version", 7);
      expected.put("features", request.features());
      assertThat(new String(encoder.encodeRequest(request, 7), StandardCharsets.UTF_8))
          .isEqualTo(mapper.writeValueAsString(expected));
    }
  }

  private List<ScoreRequest> createRequests() {
    List<ScoreRequest> requests = new ArrayList<>();
    List<Pipeline.Feature> features = List.of();
    for (int count = 1; count <= REQUEST_COUNT; count++) {
      if (count % 10 == 0) {
        features =
            random
                .ints(random.nextInt(60), 0, 150)
                .distinct()
                .mapToObj(length -> new Pipeline.Feature("f".repeat(length + 1), "float32"))
                .toList();
      }
      Object[] values = features.stream().map(_ -> drawValue()).toArray();
      FeatureMap map =
          new FeatureMap(
              features,
              new FeatureMap.Values() {
                @Override
                public Object getValue(int index) {
                  return values[index];
                }

                @Override
                public float getFloat(int index) {
                  return values[index] instanceof Float number ? number : Float.NaN;
                }
              });
      requests.add(
          new ScoreRequest(
              drawText(),
              random.nextLong(1L << 42),
              drawText(),
              random.nextBoolean() ? map : new LinkedHashMap<>(map),
              random.nextInt(3) * 100));
    }
    return requests;
  }

  private Object drawValue() {
    return switch (random.nextInt(8)) {
      case 0 -> null;
      case 1 -> drawText();
      case 2 -> random.nextLong() >> random.nextInt(64);
      case 3 -> random.nextBoolean();
      case 4 -> random.nextGaussian();
      case 5 -> (float) (random.nextLong() >> random.nextInt(64));
      case 6 -> -0f;
      default -> (float) Math.exp(10 * random.nextGaussian());
    };
  }

  private String drawText() {
    return List.of("a", "\"", "\\", "\n", "\u00e9")
        .get(random.nextInt(5))
        .repeat(1 + random.nextInt(random.nextBoolean() ? 5 : 200));
  }

  private static FeatureValue toValue(Object value) {
    FeatureValue.Builder builder = FeatureValue.newBuilder();
    return switch (value) {
      case Float number -> builder.setFloat32Value(number).build();
      case Double number -> builder.setFloat64Value(number).build();
      case Long number -> builder.setInt64Value(number).build();
      case Boolean flag -> builder.setBoolValue(flag).build();
      default -> builder.setStringValue((String) value).build();
    };
  }

  private static FeatureColumn.Builder toColumn(String name, Object value) {
    FeatureColumn.Builder builder = FeatureColumn.newBuilder().setName(name);
    return switch (value) {
      case Float number -> builder.addFloat32Values(number);
      case Double number -> builder.addFloat64Values(number);
      case Long number -> builder.addInt64Values(number);
      case Boolean flag -> builder.addBoolValues(flag);
      default -> builder.setStringValues(toStrings((String) value));
    };
  }

  private static StringColumn toStrings(String text) {
    ByteString utf8 = ByteString.copyFromUtf8(text);
    return StringColumn.newBuilder().setData(utf8).addLengths(utf8.size()).build();
  }
}
