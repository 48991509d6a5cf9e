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

  private static long drawWord(SplittableRandom random) {
    return switch (random.nextInt(6)) {
      case 0 -> Series.MISSING;
      case 1 -> Double.doubleToRawLongBits(Float.intBitsToFloat(random.nextInt()));
      case 2 -> random.nextBoolean() ? 0 : Long.MIN_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }
}
