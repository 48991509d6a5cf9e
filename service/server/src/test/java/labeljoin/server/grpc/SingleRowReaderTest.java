package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureKind;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;

/** What the reader accepts, {@link PaymentBatchReader} accepts too, as the same row. */
class SingleRowReaderTest {
  /** Most are floats. The names have every length up to 40, and differ only in the middle. */
  static final Schema WIDE_SCHEMA =
      new Schema(
          IntStream.range(0, 80)
              .mapToObj(
                  index ->
                      new Schema.Feature(
                          "x".repeat(index / 4)
                              + (index % 2 == 0 ? "a" : "b")
                              + "x".repeat((index + 2) / 4),
                          index % 7 < 5 && index > 60
                              ? FeatureType.values()[index % 7]
                              : FeatureType.FLOAT32,
                          false))
              .toList());

  private final SplittableRandom random = new SplittableRandom(1);
  private final FeatureIndex features = new FeatureIndex(WIDE_SCHEMA);
  private final SingleRowReader reader = new SingleRowReader();
  private final PaymentBatchReader reference = new PaymentBatchReader();
  private int acceptedCount;

  @Test
  void acceptsValidRowsInAnyOrderOfFeatures() {
    for (int count = 0; count < 500; count++) {
      compareReaders(createBatch(random.nextInt(81)).build().toByteArray());
    }
    assertThat(acceptedCount).isEqualTo(500);
  }

  @Test
  void leavesEveryOtherBatchToTheGeneralReader() {
    PaymentBatch valid = createBatch(80).build();
    FeatureColumn.Builder infinite =
        FeatureColumn.newBuilder().setName("a").addFloat32Values(Float.POSITIVE_INFINITY);
    for (PaymentBatch.Builder batch :
        List.of(
            valid.toBuilder().setWaitOnOverload(true),
            valid.toBuilder().setReturnDerivedFeatures(true),
            valid.toBuilder().addImported(true),
            valid.toBuilder().addModelVersions(1),
            valid.toBuilder().addEventTimesMs(1),
            valid.toBuilder().clearMerchantIds(),
            valid.toBuilder().setRequestIds(createStrings("i".repeat(129))),
            valid.toBuilder().addFeatures(valid.getFeatures(0)),
            valid.toBuilder().clearFeatures().addFeatures(infinite))) {
      compareReaders(batch.build().toByteArray());
    }
    assertThat(acceptedCount).isZero();
  }

  @Test
  void acceptsOnlyValidMutations() {
    List<byte[]> corpus =
        IntStream.range(0, 40).mapToObj(_ -> createBatch(6).build().toByteArray()).toList();
    new Fuzzer(corpus)
        .checkInputs(50_000, UnsupportedOperationException.class, this::compareReaders);
    assertThat(acceptedCount).isPositive();
  }

  private void compareReaders(byte[] message) {
    PredictionRecord actual = new PredictionRecord(WIDE_SCHEMA);
    byte[] array = Bytes.concat(new byte[2], message, random.nextBoolean() ? message : new byte[0]);
    if (!reader.tryRead(array, 2, message.length, features, actual)) {
      return;
    }
    acceptedCount++;
    PredictionRecord expected = new PredictionRecord(WIDE_SCHEMA);
    reference.readHeader(message, 0, message.length);
    reference.readColumns(features);
    reference.readRow(0, expected);
    assertThat(reference.getRowCount()).isOne();
    assertThat(reference.waitsOnOverload() || reference.returnsDerivedFeatures()).isFalse();
    assertThat(reader.getBatchId()).isEqualTo(reference.getBatchId());
    assertThat(actual.encode()).isEqualTo(expected.encode());
  }

  private PaymentBatch.Builder createBatch(int featureCount) {
    PaymentBatch.Builder batch =
        PaymentBatch.newBuilder()
            .setBatchId(random.nextInt(3) * random.nextLong())
            .setRequestIds(createStrings("id\u00e9" + random.nextInt()))
            .setMerchantIds(createStrings("m"))
            .addEventTimesMs(random.nextLong())
            .addAllAttempts(random.ints(random.nextInt(2)).boxed().toList());
    List<Schema.Feature> order = new ArrayList<>(WIDE_SCHEMA.features().reversed());
    if (random.nextBoolean()) {
      Collections.shuffle(order, random);
    }
    for (Schema.Feature feature : order.subList(0, featureCount)) {
      FeatureColumn.Builder column = batch.addFeaturesBuilder().setName(feature.name());
      switch (feature.type()) {
        case FLOAT32 -> column.addFloat32Values((float) random.nextGaussian());
        case FLOAT64 -> column.addFloat64Values(random.nextGaussian());
        case INT64 -> column.addInt64Values(random.nextLong() >> random.nextInt(64));
        case BOOL -> column.addBoolValues(random.nextBoolean());
        case STRING -> column.setStringValues(createStrings("s".repeat(random.nextInt(3) * 9)));
      }
      if (random.nextInt(10) == 0) {
        column.setKind(FeatureKind.FEATURE_KIND_FLOAT32);
      }
    }
    return batch;
  }

  private static StringColumn createStrings(String text) {
    ByteString utf8 = ByteString.copyFromUtf8(text);
    return StringColumn.newBuilder().setData(utf8).addLengths(utf8.size()).build();
  }
}
