package labeljoin.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.UUID;
import labeljoin.core.format.ByteWriter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BatchEntryTest {
  private static final IdHasher HASHER = new IdHasher(7);
  private static final long SCORED_TIME = -5;
  private static final double[] SPECIAL_NUMBERS = {
    -0.0,
    0.5,
    0x1p24 + 1,
    0x1p31,
    -0x1p31,
    0x1p63,
    -0x1p63,
    Float.MAX_VALUE,
    Double.MIN_VALUE,
    Double.NaN
  };

  private final BatchEntryReader reader = new BatchEntryReader();

  @Property(tries = 1500, seed = "1")
  void everyRowHasTheBytesOfItsRecord(@ForAll long seed) {
    Random random = new Random(seed);
    PredictionRecord[] records = createRecords(random);
    ByteWriter entries = new ByteWriter(0);
    BatchEntryWriter writer = new BatchEntryWriter(HASHER, entries);
    for (int start = 0; start < records.length; ) {
      entries.truncate(0);
      int end = writer.writeEntry(records, start, records.length, SCORED_TIME);
      int rowCount = reader.openBatch(LogEntries.readBody(entries.toByteArray(), 0));
      assertThat(rowCount).isEqualTo(end - start);
      for (int row = rowCount - 1; row >= 0; row--) {
        checkRow(row, records[start + row], false);
        checkRow(row, records[start + row], true);
      }
      start = end;
    }
  }

  @Test
  void storesUuidsAndSmallIntegersCompactly() {
    Random random = new Random(1);
    FeatureType[] types = new FeatureType[20];
    Arrays.fill(types, FeatureType.FLOAT32);
    PredictionRecord[] records = new PredictionRecord[BatchEntryWriter.MAX_ROW_COUNT];
    for (int row = 0; row < records.length; row++) {
      records[row] = new PredictionRecord(types);
      records[row].setRequestId(new UUID(random.nextLong(), random.nextLong()).toString());
      for (int feature = 0; feature < types.length; feature++) {
        records[row].setFloat32(feature, random.nextInt(-100, 100));
      }
    }
    ByteWriter entries = new ByteWriter(0);
    new BatchEntryWriter(HASHER, entries).writeEntry(records, 0, records.length, 0);
    assertThat(entries.getSize() / records.length).isLessThan(Long.BYTES + 16 + types.length + 5);
  }

  private void checkRow(int row, PredictionRecord record, boolean includesScoredTime) {
    ByteWriter output = new ByteWriter(0);
    reader.writeEntry(row, includesScoredTime, output);
    byte[] entry = output.toByteArray();
    ByteWriter expected = new ByteWriter(0);
    record.encode(expected);
    boolean isAttempt =
        includesScoredTime || record.attempt > 0 || SendIds.getResendNumber(record.sendId) > 0;
    if (isAttempt) {
      expected.writeLong(SCORED_TIME);
    }
    assertThat(LogEntries.getEntryLength(entry, 0)).isEqualTo(entry.length);
    assertThat(LogEntries.getKind(entry, 0))
        .isEqualTo(isAttempt ? LogEntries.ATTEMPT : LogEntries.PREDICTION);
    assertThat(LogEntries.getIdHash(entry, 0)).isEqualTo(HASHER.hash(record.getRequestId()));
    assertThat(
            Arrays.mismatch(
                LogEntries.readBody(entry, 0).readBytes(entry.length - LogEntries.HEADER_BYTES),
                expected.toByteArray()))
        .isEqualTo(-1);
  }

  private static PredictionRecord[] createRecords(Random random) {
    FeatureType[] types =
        new FeatureType
            [random.nextInt(100) == 0 ? Schema.MAX_FEATURE_COUNT + 256 : random.nextInt(20)];
    Arrays.setAll(types, _ -> FeatureType.values()[random.nextInt(FeatureType.values().length)]);
    int[] bitCounts = random.ints(types.length + 1, 0, Long.SIZE + 1).toArray();
    long[] bases = random.longs(types.length + 1).map(base -> base >> random.nextInt(64)).toArray();
    double irregularShare = random.nextBoolean() ? 0 : Math.pow(random.nextDouble(), 4);
    double missingShare = random.nextBoolean() ? 0 : random.nextDouble();
    double decisionShare = new double[] {0, 1, 0.9}[random.nextInt(3)];
    PredictionRecord[] records = new PredictionRecord[1 + random.nextInt(1 << random.nextInt(8))];
    for (int row = 0; row < records.length; row++) {
      PredictionRecord record = new PredictionRecord(types);
      records[row] = record;
      setFixedFields(record, random, random.nextDouble() < irregularShare);
      if (random.nextDouble() < decisionShare) {
        record.decision = new float[] {1, 1, 1, 0.05f, -0.05f, -0.0f}[random.nextInt(6)];
      }
      if (random.nextDouble() < irregularShare) {
        record.sendId =
            SendIds.pack(
                SendIds.MAX_PART >> random.nextInt(13), SendIds.MAX_PART >> random.nextInt(13));
      }
      for (int index = 0; index <= types.length; index++) {
        long number = bases[index] + (random.nextLong() & BatchFormat.getLowBits(bitCounts[index]));
        if (index == types.length) {
          record.eventTime = number;
        } else if (random.nextDouble() >= missingShare) {
          setFeature(record, index, number, random.nextDouble() < irregularShare, random);
        }
      }
    }
    return records;
  }

  private static void setFixedFields(PredictionRecord record, Random random, boolean irregular) {
    StringBuilder id = new StringBuilder(new UUID(random.nextLong(), random.nextLong()).toString());
    if (irregular) {
      id.setCharAt(random.nextInt(id.length()), "A-0g/".charAt(random.nextInt(5)));
      id.append(random.nextBoolean() ? "" : "x".repeat(random.nextInt(93)));
      record.attempt = random.nextInt() >>> random.nextInt(1, 32);
    }
    record.setRequestId(id.toString());
    record.setMerchantId("m".repeat(1 + random.nextInt(irregular ? 128 : 9)));
    record.modelVersion = irregular ? random.nextInt() : 70_000;
    record.score = random.nextFloat();
    Arrays.fill(record.derivedFeatures, irregular ? Float.NaN : random.nextInt(-3, 3));
  }

  private static void setFeature(
      PredictionRecord record, int index, long number, boolean irregular, Random random) {
    double real =
        irregular ? SPECIAL_NUMBERS[random.nextInt(SPECIAL_NUMBERS.length)] : (double) number;
    switch (record.getType(index)) {
      case FLOAT32 -> record.setFloat32(index, (float) real);
      case FLOAT64 -> record.setFloat64(index, real);
      case INT64 -> record.setBits(index, number);
      case BOOL -> record.setBits(index, number & 1);
      case STRING ->
          record.setString(
              index, irregular ? "é".repeat(random.nextInt(513)) : Long.toString(number));
    }
  }
}
