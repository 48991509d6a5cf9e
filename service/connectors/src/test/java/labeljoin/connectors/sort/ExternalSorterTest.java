package labeljoin.connectors.sort;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import labeljoin.connectors.sort.ExternalSorter.Entry;
import labeljoin.core.format.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExternalSorterTest {
  private static final byte[] KEY_BYTES = {0, 0, 0, 0, 0, 0, 0, 1, 127, -128, -1};

  /** Keys share prefixes, may be shorter than 8 bytes, and some values exceed every buffer. */
  @ParameterizedTest
  @ValueSource(ints = {100, 5000, 1 << 20})
  void equalsASortInMemory(int bufferBytes) {
    Random random = new Random(bufferBytes);
    List<Entry> entries = new ArrayList<>();
    for (int count = 0; count < 5000; count++) {
      byte[] key = new byte[1 + random.nextInt(14)];
      for (int index = 0; index < key.length; index++) {
        key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
      }
      byte[] value = new byte[random.nextInt(random.nextInt(1000) == 0 ? 200_000 : 20)];
      random.nextBytes(value);
      entries.add(new Entry(key, value));
    }

    List<Entry> sorted;
    try (ExternalSorter sorter = new ExternalSorter(3, bufferBytes)) {
      Lists.partition(entries, 100).parallelStream().forEach(part -> putEntries(sorter, part));
      sorter.flushEntries();
      sorted =
          IntStream.range(0, ExternalSorter.PARTITION_COUNT)
              .boxed()
              .flatMap(sorter::readPartition)
              .toList();
    }

    assertThat(sorted)
        .isSortedAccordingTo(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
    assertThat(formatEntries(sorted)).isEqualTo(formatEntries(entries));
  }

  private static void putEntries(ExternalSorter sorter, List<Entry> entries) {
    sorter.putEntries(
        writer ->
            entries.forEach(
                entry -> writer.accept(wrapBytes(entry.key()), wrapBytes(entry.value()))));
  }

  private static ByteWriter wrapBytes(byte[] bytes) {
    ByteWriter writer = new ByteWriter(bytes.length);
    writer.writeBytes(bytes);
    return writer;
  }

  private static List<String> formatEntries(List<Entry> entries) {
    HexFormat hex = HexFormat.of();
    return entries.stream()
        .map(entry -> hex.formatHex(entry.key()) + "=" + hex.formatHex(entry.value()))
        .sorted()
        .toList();
  }
}
