package labeljoin.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowsPropertyTest {
  @Property(seed = "1", tries = 200)
  void decodesEveryBitThatWasEncoded(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Rows rows = new Rows(random.nextInt(12));
    for (int count = random.nextInt(1 << random.nextInt(10)); count > 0; count--) {
      int attempt = random.nextBoolean() ? 0 : random.nextInt() >>> 1;
      int row =
          rows.addRow(
              drawWord(random), drawWord(random), attempt, drawWord(random), random.nextBoolean());
      for (int column = 0; column < rows.getValueCount(); column++) {
        rows.setValue(row, column, drawWord(random));
      }
    }
    ByteWriter writer = new ByteWriter(1);
    new KeyRows(15, new SeriesKey(-1, 2), rows).encode(writer);
    ByteReader skipped = new ByteReader(writer.toByteArray());

    Rows decoded = KeyRows.decode(new ByteReader(writer.toByteArray())).rows();

    assertThat(KeyRows.skip(skipped)).isEqualTo(SeriesKey.POSITION_COUNT - 1);
    assertThat(skipped.getRemaining()).isZero();
    assertThat(decoded.copyRows(0, decoded.getCount()))
        .usingRecursiveComparison()
        .isEqualTo(rows.copyRows(0, rows.getCount()));
  }

  @Property(seed = "1", tries = 200)
  void findsRowsAsABinarySearchDoes(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] positions = random.longs(random.nextInt(80), 0, 100).distinct().sorted().toArray();
    Rows rows = new Rows(0);
    for (long position : positions) {
      rows.addRow(position / 10, position % 10, 0, 0, false);
    }

    for (long position = 0; position <= 100; position++) {
      assertThat(rows.findRow(position / 10, position % 10))
          .isEqualTo(Arrays.binarySearch(positions, position));
    }
  }

  /** One field or none differs besides the cut. */
  @Property(seed = "1", tries = 2000)
  void aRowConfirmsARequestOnlyIfItDiffersByItsCutAlone(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] fields = new long[5 + random.nextInt(1 << random.nextInt(6))];
    Arrays.setAll(fields, _ -> drawWord(random));
    fields[2] = random.nextBoolean() ? 0 : random.nextInt(1000);
    fields[3] = random.nextInt(2);
    fields[4] = 0;
    long[] changedFields = fields.clone();
    int changedIndex = random.nextBoolean() ? 4 : random.nextInt(fields.length);
    changedFields[changedIndex] ^= changedIndex == 3 ? 1 : 1L << random.nextInt(30);
    changedFields[4] = 1 + (random.nextLong() >>> (2 + random.nextInt(62)));
    byte[] request = encodeRow(fields);
    byte[] change = encodeRow(changedFields);

    assertThat(RowCodec.findEnd(change, 0)).isEqualTo(change.length);
    assertThat(RowCodec.readFirstTime(change, 0)).isEqualTo(changedFields[0]);
    assertThat(RowCodec.confirmsRows(change, 0, request, 0)).isEqualTo(changedIndex == 4);
    assertThat(RowCodec.confirmsRows(request, 0, change, 0)).isFalse();
    assertThat(RowCodec.confirmsRows(change, 0, change, 0)).isFalse();
  }

  /** {@code fields} are the time, id, attempt, whether it is removed, cut and values. */
  private static byte[] encodeRow(long[] fields) {
    Rows rows = new Rows(fields.length - 5);
    rows.addRow(fields[0], fields[1], (int) fields[2], fields[4], fields[3] != 0);
    for (int column = 0; column < rows.getValueCount(); column++) {
      rows.setValue(0, column, fields[5 + column]);
    }
    ByteWriter writer = new ByteWriter(1);
    RowCodec.writeRows(rows, writer);
    return writer.toByteArray();
  }

  private static long drawWord(SplittableRandom random) {
    return switch (random.nextInt(6)) {
      case 0 -> Series.MISSING;
      case 1 -> Double.doubleToRawLongBits(Float.intBitsToFloat(random.nextInt()));
      case 2 -> random.nextBoolean() ? 0 : Long.MIN_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }
}
