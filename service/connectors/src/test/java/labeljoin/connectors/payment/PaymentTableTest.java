package labeljoin.connectors.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import labeljoin.connectors.table.NumberParser;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TextFile;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PaymentTableTest {
  @Test
  void aChunkRetainsLittleTextOfAWideUnusedColumn(@TempDir Path directory) throws IOException {
    int noteLength = 12_000;
    Path path =
        Files.writeString(
            directory.resolve("payments.csv"),
            "event_time,label,amount,note\n"
                + ("2026-01-01T00:00:00Z,,1," + "x".repeat(noteLength) + "\n").repeat(1000));
    var mapping =
        new PaymentTable.Mapping(
            new TimeColumns(List.of("event_time"), TimeParser.Format.AUTO, null),
            null,
            null,
            "label",
            null,
            null,
            List.of("note"),
            List.of(),
            NumberParser.DecimalMark.AUTO);
    List<Integer> rowCounts = new ArrayList<>();
    try (Table table =
        new Table.Delimited(
            TextFile.open(path, StandardCharsets.UTF_8), TableReader.Dialect.DEFAULT)) {
      new PaymentTable(table, mapping, null, new PaymentTable.Observer() {})
          .readPayments(1, chunk -> chunk.payments().size(), rowCounts::add);
    }

    assertThat(rowCounts.stream().mapToInt(count -> count).sum()).isEqualTo(1000);
    assertThat(rowCounts).allMatch(count -> count * noteLength * Character.BYTES < 4 << 20);
  }
}
