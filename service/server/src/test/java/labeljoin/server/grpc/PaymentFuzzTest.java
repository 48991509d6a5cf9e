package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.Payment;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A mutated payment is refused, or gives the record that protobuf's own parser sees in it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PaymentFuzzTest {
  private static final Schema SCHEMA =
      new Schema(
          Arrays.stream(FeatureType.values())
              .map(type -> new Schema.Feature("f" + type.ordinal(), type, false))
              .toList());

  private FeatureIndex features = new FeatureIndex(SCHEMA);
  private final PaymentReader reader = new PaymentReader();

  @Test
  void readsThePaymentOrRefusesIt() {
    Payment.Builder payment =
        Payment.newBuilder()
            .setRequestId("a\u00e9")
            .setMerchantId("m")
            .setEventTimeMs(-1)
            .setAttempt(300);
    for (Schema.Feature feature : SCHEMA.features()) {
      FeatureValue.Builder value = FeatureValue.newBuilder();
      switch (feature.type()) {
        case FLOAT32 -> value.setFloat32Value(-Float.MAX_VALUE);
        case FLOAT64 -> value.setFloat64Value(Double.MAX_VALUE);
        case INT64 -> value.setInt64Value(Long.MIN_VALUE);
        case BOOL -> value.setBoolValue(true);
        case STRING -> value.setStringValue("\u00e9x");
      }
      payment.putFeatures(feature.name(), value.build());
    }
    byte[] valid = payment.build().toByteArray();
    byte[] override =
        Payment.newBuilder()
            .setRequestId("b")
            .putFeatures("f0", FeatureValue.getDefaultInstance())
            .build()
            .toByteArray();
    List<byte[]> inputs = List.of(valid, Bytes.concat(valid, override));
    inputs.forEach(this::checkPayment);

    assertThat(new Fuzzer(inputs).checkInputs(30_000, ServiceException.class, this::checkPayment))
        .isStrictlyBetween(0.3, 0.98);
  }

  /** One reader gets every order of features, so its prediction of the next is often wrong. */
  @Test
  void readsFloatsWithSimilarNamesInAnyOrder() {
    features = new FeatureIndex(SingleRowReaderTest.WIDE_SCHEMA);
    SplittableRandom random = new SplittableRandom(1);
    List<Schema.Feature> floats = new ArrayList<>(features.getSchema().features());
    floats.removeIf(feature -> feature.type() != FeatureType.FLOAT32);
    List<byte[]> inputs = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      if (count % 3 == 2) {
        Collections.shuffle(floats, random);
      }
      Payment.Builder payment = Payment.newBuilder().setRequestId("a").setEventTimeMs(1);
      for (Schema.Feature feature : floats.subList(0, random.nextInt(12))) {
        payment.putFeatures(
            feature.name(), FeatureValue.newBuilder().setFloat32Value(random.nextFloat()).build());
      }
      byte[] valid = payment.build().toByteArray();
      inputs.add(count % 5 == 4 ? Bytes.concat(inputs.getLast(), valid) : valid);
    }
    inputs.forEach(this::checkPayment);

    assertThat(new Fuzzer(inputs).checkInputs(30_000, ServiceException.class, this::checkPayment))
        .isStrictlyBetween(0.3, 0.98);
  }

  private void checkPayment(byte[] bytes) {
    PredictionRecord actual = new PredictionRecord(features.getSchema());
    reader.readPayment(bytes, 0, bytes.length, features, actual);
    Payment payment;
    try {
      payment = Payment.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      // It also checks the text of values that a later one replaces.
      assertThat(e).hasMessageContaining("UTF-8");
      return;
    }
    PredictionRecord expected = new PredictionRecord(features.getSchema());
    expected.setRequestId(payment.getRequestId());
    expected.setMerchantId(payment.getMerchantId());
    expected.eventTime = payment.getEventTimeMs();
    expected.attempt = payment.getAttempt();
    expected.modelVersion = payment.getModelVersion();
    payment
        .getFeaturesMap()
        .forEach((name, value) -> setValue(expected, features.getIndex(name), value));
    assertThat(actual.encode()).isEqualTo(expected.encode());
  }

  private static void setValue(PredictionRecord record, int index, FeatureValue value) {
    switch (value.getValueCase()) {
      case VALUE_NOT_SET -> {}
      case FLOAT32_VALUE -> {
        assertThat(value.getFloat32Value()).isFinite();
        record.setFloat32(index, value.getFloat32Value());
      }
      case FLOAT64_VALUE -> record.setFloat64(index, value.getFloat64Value());
      case INT64_VALUE -> record.setBits(index, value.getInt64Value());
      case BOOL_VALUE -> record.setBits(index, value.getBoolValue() ? 1 : 0);
      case STRING_VALUE -> record.setString(index, value.getStringValue());
    }
  }
}
