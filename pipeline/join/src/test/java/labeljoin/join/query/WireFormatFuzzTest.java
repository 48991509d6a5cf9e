package labeljoin.join.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.BatchEntryReader;
import labeljoin.core.record.BatchEntryWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.join.shuffle.EntrySplitter;
import labeljoin.join.store.HashRange;
import labeljoin.testkit.Fuzzer;
import labeljoin.testkit.TestExamples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The decoders of log entries and of scan pages. Checksums of the enclosing file or frame detect
 * damage; a decoder that still gets some must refuse it or return what the bytes encode.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WireFormatFuzzTest {
  private static final int INPUT_COUNT = 5000;
  private static final Schema SCHEMA =
      new Schema(
          Arrays.stream(FeatureType.values())
              .map(type -> new Schema.Feature(type.name(), type, false))
              .toList());
  private static final LabelEvent EVENT =
      new LabelEvent("é", 5, 1, LabelValue.FRAUD, 1, 2, false, true, "dp_é", 3L, true);
  private static final Outcome FRAUD = new Outcome(1, 1, 31);

  private final PredictionRecord record = createRecord();

  /** {@code includesScoredTimes} is false until the upgrade is finalized. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decodesLogEntries(boolean includesScoredTimes) {
    ByteWriter entries = new ByteWriter(0);
    LogEntries.writePrediction(entries, new IdHasher(1), record);
    LogEntries.writeLabel(entries, new IdHasher(1), EVENT);
    PredictionRecord sparse = createRecord();
    sparse.setMissing(1);
    new BatchEntryWriter(new IdHasher(1), entries)
        .writeEntry(new PredictionRecord[] {record, sparse}, 0, 2, 5);
    entries.writeBytes(LogEntries.createPadding(20));
    double refusedShare =
        new Fuzzer(List.of(entries.toByteArray()))
            .checkInputs(
                INPUT_COUNT,
                CorruptDataException.class,
                input -> decodeEntries(input, includesScoredTimes));
    assertThat(refusedShare).isStrictlyBetween(0.1, 0.9);
  }

  @Test
  void decodesScanPages() {
    byte[] encoded = record.encode();

    checkPages(ScanType.UNMATCHED_LABELS, EVENT);
    checkPages(
        ScanType.TRAINING_CHANGES,
        new TrainingChange(
            1, 5, 16, encoded, encoded, new Outcome[2], new Outcome[] {FRAUD, null}));
    checkPages(ScanType.LABEL_EFFECTS, new LabelEffect(3, true, 5, 6, 7, true));
    checkPages(
        ScanType.ACTIVITY,
        new JoinActivity(
            1,
            new long[] {2, 3},
            new long[] {1, -1},
            List.of(new JoinActivity.LabelCount(1, 2, 3, 4))));
  }

  @Test
  void decodesExampleColumns() {
    var layout = ExampleColumns.Layout.of(SCHEMA, false);
    Example dense = new Example(record.encode(), record.eventTime, 1, FRAUD, 2, 3);
    record.clearFeatures();
    List<Example> examples =
        List.of(
            dense,
            new Example(record.encode(), record.eventTime, 0, Outcome.UNLABELED, 1, 4),
            dense);
    byte[] encoded = TestExamples.encodeExamples(examples, layout).getEncoded();
    assertThat(TestExamples.decodeExamples(new ExampleColumns(encoded, layout)))
        .usingRecursiveComparison()
        .isEqualTo(examples);
    double refusedShare =
        new Fuzzer(List.of(encoded))
            .checkInputs(
                INPUT_COUNT,
                CorruptDataException.class,
                input ->
                    assertThat(TestExamples.decodeExamples(new ExampleColumns(input, layout)))
                        .doesNotContainNull());
    assertThat(refusedShare).isStrictlyBetween(0.1, 1.0);
  }

  private void decodeEntries(byte[] input, boolean includesScoredTimes) {
    decodeBatches(new ByteReader(input), includesScoredTimes);
    byte[] entries =
        new EntrySplitter()
            .splitEntries(new ByteReader(input), List.of(HashRange.ALL), includesScoredTimes)
            .entriesByRange()
            .getFirst()
            .toByteArray();
    for (int offset = 0;
        offset < entries.length;
        offset += LogEntries.getEntryLength(entries, offset)) {
      assertThat(LogEntries.getKind(entries, offset)).isNotEqualTo(LogEntries.BATCH);
      ByteReader body = LogEntries.readBody(entries, offset);
      if (LogEntries.getKind(entries, offset) == LogEntries.LABEL) {
        LabelEvent.decode(body);
      } else {
        record.decode(body);
        byte[] encoded = record.encode();
        assertThat(record.decode(encoded).encode()).isEqualTo(encoded);
      }
    }
  }

  /** {@link EntrySplitter} catches every exception of a batch, so this reads each without it. */
  private static void decodeBatches(ByteReader content, boolean includesScoredTimes) {
    byte[] entries = content.getArray();
    BatchEntryReader batch = new BatchEntryReader();
    while (content.getRemaining() > 0) {
      int offset = content.skip(LogEntries.HEADER_BYTES);
      content.skip(LogEntries.getEntryLength(entries, offset) - LogEntries.HEADER_BYTES);
      if (LogEntries.getKind(entries, offset) == LogEntries.BATCH) {
        int rowCount = batch.openBatch(LogEntries.readBody(entries, offset));
        for (int row = 0; row < rowCount; row++) {
          batch.writeEntry(row, includesScoredTimes, new ByteWriter(0));
        }
      }
    }
  }

  private static <T> void checkPages(ScanType<T> type, T item) {
    PageWriter page = new PageWriter();
    type.encoding().writeItem(item, page);
    assertThat(decodePage(type, page.getItems().toByteArray()))
        .usingRecursiveComparison()
        .isEqualTo(List.of(item));
    type.encoding().writeItem(item, page);
    double refusedShare =
        new Fuzzer(List.of(page.getItems().toByteArray()))
            .checkInputs(
                INPUT_COUNT,
                CorruptDataException.class,
                input -> assertThat(decodePage(type, input)).doesNotContainNull());
    assertThat(refusedShare).isStrictlyBetween(0.1, 1.0);
  }

  private static <T> List<T> decodePage(ScanType<T> type, byte[] items) {
    List<T> output = new ArrayList<>();
    type.encoding().readItems(new QueryProtocol.Page(0, 0, items, List.of(), true), output);
    return output;
  }

  private static PredictionRecord createRecord() {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId("request");
    record.setMerchantId("merchant");
    for (int index = 0; index < record.getFeatureCount(); index++) {
      if (record.getType(index) == FeatureType.STRING) {
        record.setString(index, "text");
      } else {
        record.setBits(index, 1);
      }
    }
    return record;
  }
}
