package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.PaymentBatch;
import labeljoin.api.v1.StringColumn;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.scoring.FeatureIndex;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A mutated batch is refused, or gives each row the values that its columns hold. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PaymentBatchFuzzTest {
  private static final int ROW_COUNT = 9;
  private static final Schema SCHEMA =
      new Schema(
          Arrays.stream(FeatureType.values())
              .map(type -> new Schema.Feature("f" + type.ordinal(), type, false))
              .toList());

  private final FeatureIndex features = new FeatureIndex(SCHEMA);
  private final PaymentBatchReader batchReader = new PaymentBatchReader();

  @Test
  void readsEachRowOrRefusesIt() {
    byte[] valid = createBatch().toByteArray();
    checkBatch(valid);
    assertThat(
            new Fuzzer(List.of(valid))
                .checkInputs(30_000, ServiceException.class, this::checkBatch))
        .isStrictlyBetween(0.3, 0.95);
  }

  @Test
  void refusesLengthsWhoseSumOverflows() {
    PaymentBatch.Builder batch = createBatch().toBuilder();
    batch.getRequestIdsBuilder().setLengths(0, -1).setLengths(1, 7);
    assertThatThrownBy(() -> readColumns(batch.build().toByteArray()))
        .hasMessageContaining("lengths sum to");
  }

  @Test
  void readsRandomSequencesWithOneReaderAndOneRecord() {
    SplittableRandom random = new SplittableRandom(1);
    PredictionRecord pooled = new PredictionRecord(SCHEMA);
    for (int count = 0; count < 3000; count++) {
      PaymentBatch batch = createRandomBatch(random);
      readColumns(batch.toByteArray());
      assertThat(batchReader.getRowCount()).isEqualTo(batch.getEventTimesMsCount());
      // A refused row leaves some of its values unread, as a skipped one does.
      for (int row = 0; row < batchReader.getRowCount(); row += random.nextInt(1, 3)) {
        pooled.clearFeatures();
        batchReader.readRow(row, pooled);
        assertThat(pooled.encode()).isEqualTo(readRow(batch, row).encode());
      }
      batchReader.release();
    }
  }

  @Test
  void decodesBoolColumnsWithinTwiceTheMessageSize() {
    List<Schema.Feature> flags =
        IntStream.range(0, 400)
            .mapToObj(index -> new Schema.Feature("f" + index, FeatureType.BOOL, false))
            .toList();
    int rowCount = PaymentBatchReader.MAX_ROW_COUNT;
    StringColumn ids = createStrings(new SplittableRandom(1), rowCount, 1, 1);
    PaymentBatch.Builder batch =
        PaymentBatch.newBuilder()
            .setRequestIds(ids)
            .setMerchantIds(ids)
            .addAllEventTimesMs(Collections.nCopies(rowCount, 1L));
    flags.forEach(
        flag ->
            batch
                .addFeaturesBuilder()
                .setName(flag.name())
                .addAllBoolValues(Collections.nCopies(rowCount, true)));
    byte[] message = batch.build().toByteArray();
    FeatureIndex flagIndex = new FeatureIndex(new Schema(flags));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    batchReader.readHeader(message, 0, message.length);
    batchReader.readColumns(flagIndex);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(2L * message.length);
  }

  private static PaymentBatch createRandomBatch(SplittableRandom random) {
    int rowCount = random.nextInt(random.nextInt(8) == 0 ? 100 : 4);
    PaymentBatch.Builder batch =
        PaymentBatch.newBuilder()
            .setRequestIds(createStrings(random, rowCount, 1, 40))
            .setMerchantIds(createStrings(random, rowCount, 1, 40))
            .addAllEventTimesMs(random.longs(rowCount).boxed().toList())
            .addAllAttempts(
                random.ints(random.nextBoolean() ? rowCount : 0, 0, 1000).boxed().toList());
    List<Schema.Feature> shuffled = new ArrayList<>(SCHEMA.features());
    Collections.shuffle(shuffled, random);
    for (Schema.Feature feature : shuffled.subList(0, random.nextInt(shuffled.size() + 1))) {
      byte[] missing = new byte[random.nextInt(rowCount / 8 + 2)];
      random.nextBytes(missing);
      FeatureColumn.Builder column =
          batch
              .addFeaturesBuilder()
              .setName(feature.name())
              .setMissing(ByteString.copyFrom(missing));
      switch (feature.type()) {
        case FLOAT32 ->
            random.doubles(rowCount).forEach(value -> column.addFloat32Values((float) value));
        case FLOAT64 -> random.doubles(rowCount).forEach(column::addFloat64Values);
        case INT64 ->
            random.longs(rowCount).forEach(value -> column.addInt64Values(value >> (value & 63)));
        case BOOL -> random.ints(rowCount).forEach(value -> column.addBoolValues(value > 0));
        case STRING ->
            column.setStringValues(
                createStrings(random, rowCount, 0, random.nextBoolean() ? 0 : 300));
      }
    }
    return batch.build();
  }

  private static StringColumn createStrings(
      SplittableRandom random, int rowCount, int minLength, int maxLength) {
    StringColumn.Builder column = StringColumn.newBuilder();
    StringBuilder data = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      int length = random.nextInt(minLength, maxLength + 1);
      column.addLengths(length);
      data.repeat('a' + random.nextInt(26), length);
    }
    return column.setData(ByteString.copyFromUtf8(data.toString())).build();
  }

  private void checkBatch(byte[] bytes) {
    PaymentBatchReader reader = readColumns(bytes);
    PaymentBatch batch;
    try {
      batch = PaymentBatch.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw ServiceException.invalid(e.toString());
    }

    for (int row = 0; row < reader.getRowCount(); row++) {
      PredictionRecord actual = new PredictionRecord(SCHEMA);
      reader.readRow(row, actual);
      assertThat(actual.encode()).isEqualTo(readRow(batch, row).encode());
    }
  }

  private PaymentBatchReader readColumns(byte[] bytes) {
    batchReader.readHeader(bytes, 0, bytes.length);
    batchReader.readColumns(features);
    return batchReader;
  }

  private PredictionRecord readRow(PaymentBatch batch, int row) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId(readString(batch.getRequestIds(), row));
    record.setMerchantId(readString(batch.getMerchantIds(), row));
    record.eventTime = batch.getEventTimesMs(row);
    record.attempt = batch.getAttemptsList().isEmpty() ? 0 : batch.getAttempts(row);
    record.modelVersion = batch.getModelVersionsList().isEmpty() ? 0 : batch.getModelVersions(row);
    for (FeatureColumn column : batch.getFeaturesList()) {
      if (BitSet.valueOf(column.getMissing().toByteArray()).get(row)) {
        continue;
      }
      int index = features.getIndex(column.getName());
      switch (record.getType(index)) {
        case FLOAT32 -> record.setFloat32(index, column.getFloat32Values(row));
        case FLOAT64 -> record.setFloat64(index, column.getFloat64Values(row));
        case INT64 -> record.setBits(index, column.getInt64Values(row));
        case BOOL -> record.setBits(index, column.getBoolValues(row) ? 1 : 0);
        case STRING -> record.setString(index, readString(column.getStringValues(), row));
      }
      if (record.getType(index) != FeatureType.STRING) {
        assertThat(record.getNumber(index)).isFinite();
      }
    }
    return record;
  }

  private static String readString(StringColumn column, int row) {
    int start = column.getLengthsList().stream().limit(row).reduce(0, Math::addExact);
    return column.getData().substring(start, start + column.getLengths(row)).toStringUtf8();
  }

  private static PaymentBatch createBatch() {
    StringColumn strings =
        StringColumn.newBuilder()
            .setData(ByteString.copyFromUtf8("aé".repeat(ROW_COUNT)))
            .addAllLengths(repeatValue(3))
            .build();
    PaymentBatch.Builder batch =
        PaymentBatch.newBuilder()
            .setRequestIds(strings)
            .setMerchantIds(strings)
            .addAllEventTimesMs(repeatValue(1L))
            .addAllAttempts(repeatValue(2));
    for (Schema.Feature feature : SCHEMA.features()) {
      FeatureColumn.Builder column =
          batch
              .addFeaturesBuilder()
              .setName(feature.name())
              .setMissing(ByteString.copyFrom(new byte[] {2}));
      switch (feature.type()) {
        case FLOAT32 -> column.addAllFloat32Values(repeatValue(Float.MAX_VALUE));
        case FLOAT64 -> column.addAllFloat64Values(repeatValue(-Double.MAX_VALUE));
        case INT64 -> column.addAllInt64Values(repeatValue(-1L));
        case BOOL -> column.addAllBoolValues(repeatValue(true));
        case STRING -> column.setStringValues(strings);
      }
    }
    return batch.build();
  }

  private static <T> List<T> repeatValue(T value) {
    return Collections.nCopies(ROW_COUNT, value);
  }
}
