package labeljoin.join.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.record.BatchEntryWriter;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.LogEntries;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.store.HashRange;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class EntrySplitterTest {
  @Property(tries = 200, seed = "1")
  void extractsExactlyTheRangeInLogOrder(
      @ForAll long seed,
      @ForAll @IntRange(max = 65_535) int firstSlot,
      @ForAll @IntRange(max = 65_535) int secondSlot) {
    HashRange range =
        new HashRange(Math.min(firstSlot, secondSlot), Math.max(firstSlot, secondSlot) + 1);
    SplittableRandom random = new SplittableRandom(seed);
    ByteWriter all = new ByteWriter(16);
    ByteWriter expected = new ByteWriter(16);
    for (int count = random.nextInt(300); count > 0; count--) {
      long slotNearBoundary =
          (long) (random.nextBoolean() ? range.startSlot() : range.endSlot())
              + random.nextInt(-1, 2);
      long hash = random.nextBoolean() ? random.nextLong() : slotNearBoundary << 48;
      int kind = random.nextInt(10) == 0 ? LogEntries.PADDING : LogEntries.PREDICTION;
      byte[] body = new byte[random.nextInt(40)];
      random.nextBytes(body);
      for (ByteWriter writer :
          range.containsHash(hash) && kind != LogEntries.PADDING
              ? List.of(all, expected)
              : List.of(all)) {
        writer.writeInt(body.length);
        writer.writeByte(kind);
        writer.writeLong(hash);
        writer.writeBytes(body);
      }
    }
    assertThat(splitEntries(all.toByteArray(), range)).isEqualTo(expected.toByteArray());
  }

  @Test
  void givesEachRowOfABatchToEveryRangeThatHasIt() {
    IdHasher hasher = new IdHasher(1);
    PredictionRecord[] records = new PredictionRecord[BatchEntryWriter.MAX_ROW_COUNT];
    for (int row = 0; row < records.length; row++) {
      records[row] = new PredictionRecord(new FeatureType[0]);
      records[row].setRequestId("id" + row);
    }
    ByteWriter batch = new ByteWriter(0);
    new BatchEntryWriter(hasher, batch).writeEntry(records, 0, records.length, 0);
    int slot = HashRange.getSlot(hasher.hash("id9"));
    List<HashRange> ranges =
        List.of(new HashRange(0, slot), new HashRange(slot, slot + 1), HashRange.ALL);
    List<PooledBytes> actual =
        new EntrySplitter()
            .splitEntries(new ByteReader(batch.toByteArray()), ranges, false)
            .entriesByRange();
    for (int index = 0; index < ranges.size(); index++) {
      ByteWriter expected = new ByteWriter(0);
      for (PredictionRecord record : records) {
        if (ranges.get(index).containsHash(hasher.hash(record.getRequestId()))) {
          LogEntries.writePrediction(expected, hasher, record);
        }
      }
      assertThat(actual.get(index).toByteArray()).isNotEmpty().isEqualTo(expected.toByteArray());
    }
  }

  @Property(tries = 500, seed = "1")
  void passesOnADamagedBatchWhateverTheRanges(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PredictionRecord[] records = new PredictionRecord[random.nextInt(1, 20)];
    for (int row = 0; row < records.length; row++) {
      records[row] = new PredictionRecord(new FeatureType[0]);
      records[row].setRequestId("id" + row);
    }
    ByteWriter writer = new ByteWriter(0);
    new BatchEntryWriter(new IdHasher(1), writer).writeEntry(records, 0, records.length, 0);
    int length = random.nextInt(LogEntries.HEADER_BYTES, writer.getSize());
    writer.setInt(0, length - LogEntries.HEADER_BYTES);
    byte[] damaged = Arrays.copyOf(writer.getArray(), length);
    int slot = random.nextInt(1, HashRange.SLOT_COUNT);

    byte[] all = splitEntries(damaged, HashRange.ALL);

    assertThat(all).isNotEmpty();
    List<String> halves = listEntries(splitEntries(damaged, new HashRange(0, slot)));
    halves.addAll(listEntries(splitEntries(damaged, new HashRange(slot, HashRange.SLOT_COUNT))));
    assertThat(halves).containsExactlyInAnyOrderElementsOf(listEntries(all));
  }

  private static List<String> listEntries(byte[] entries) {
    List<String> encoded = new ArrayList<>();
    for (int offset = 0; offset < entries.length; ) {
      int endOffset = offset + LogEntries.getEntryLength(entries, offset);
      encoded.add(HexFormat.of().formatHex(entries, offset, endOffset));
      offset = endOffset;
    }
    return encoded;
  }

  @Test
  void refusesATruncatedEntry() {
    ByteWriter writer = new ByteWriter(16);
    LogEntries.writeLabel(
        writer, new IdHasher(1), new LabelEvent("id", 0, 0, LabelValue.FRAUD, 0, 0));
    for (int length = 1; length < writer.getSize(); length++) {
      byte[] truncated = Arrays.copyOf(writer.getArray(), length);
      assertThatThrownBy(() -> splitEntries(truncated, HashRange.ALL))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  private static byte[] splitEntries(byte[] entries, HashRange range) {
    return new EntrySplitter()
        .splitEntries(new ByteReader(entries), List.of(range), false)
        .entriesByRange()
        .getFirst()
        .toByteArray();
  }
}
