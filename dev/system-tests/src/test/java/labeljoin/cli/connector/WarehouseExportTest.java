package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import labeljoin.cli.common.TableOptions;
import labeljoin.connectors.label.LabelFile;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads what DuckDB exports, as the import commands do. */
class WarehouseExportTest {
  private static final String LABELS =
      "SELECT 'p' || i AS request_id, TIMESTAMPTZ '2026-01-01 00:00:00Z' AS label_time,"
          + " ['fraud', 'legit'][i % 2 + 1] AS label, ['a/b c+', NULL][i // 2 + 1] AS note FROM range(4) AS t(i)";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv"})
  void readsPartitionedPartsAsOneFile(String format) throws Exception {
    Path parts = export(LABELS, "parts", "FORMAT " + format + ", PARTITION_BY (label)");
    Files.writeString(parts.resolve("_SUCCESS"), "{}");
    Files.writeString(parts.resolve(".data_0.crc"), "checksum");
    export(
        "SELECT * EXCLUDE (label) FROM (" + LABELS + ") LIMIT 0",
        "parts/label=fraud/a-part-without-rows",
        "FORMAT " + format);

    assertThat(readLabels(parts))
        .hasSize(4)
        .containsExactlyInAnyOrderElementsOf(readLabels(export(LABELS, "whole", "FORMAT csv")));
  }

  @Test
  void refusesAPartThatIsTruncatedOrADanglingLink() throws Exception {
    Path part = export(LABELS, "a.parquet", "FORMAT parquet").resolveSibling("b.parquet");
    Files.createFile(directory.resolve("export.done"));
    assertThat(readLabels(directory)).hasSize(4);

    Files.createFile(part);
    assertThatThrownBy(() -> readLabels(directory)).hasMessageContaining("b.parquet is empty");

    Files.delete(part);
    Files.createSymbolicLink(part, directory.resolve("unmounted"));
    assertThatThrownBy(() -> readLabels(directory)).hasMessageContaining("b.parquet is a link");
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv"})
  void noPassReadsAnotherVersionOfAFile(String format) throws Exception {
    Path parts = Files.createDirectory(directory.resolve("parts"));
    Path file = export(LABELS, "parts/labels", "FORMAT " + format);
    byte[] original = Files.readAllBytes(file);
    Path next = export(LABELS.replace("'p' ||", "'q' ||"), "next", "FORMAT " + format);
    try (Table single = new TableOptions().openTable(file);
        Table whole = new TableOptions().openTable(parts)) {
      List<String> expected = readLabels(single);
      assertThat(readLabels(whole)).isEqualTo(expected);

      Files.write(file, Files.readAllBytes(next));
      for (Table table : List.of(single, whole)) {
        assertThatThrownBy(() -> readLabels(table)).hasMessageContaining("has changed");
      }

      Files.write(file, original);
      Files.move(next, file, StandardCopyOption.REPLACE_EXISTING);
      assertThat(readLabels(single)).isEqualTo(expected);
      assertThatThrownBy(() -> readLabels(whole)).hasMessageContaining("has changed");
    }
  }

  @Test
  void readsEpochSecondsOfADoubleButNotOfAFloat() throws Exception {
    String query = "SELECT 'p' AS request_id, %s AS label_time, 'fraud' AS label";
    assertThat(readLabels(export(query.formatted("1767225600.25::DOUBLE"), "a", "FORMAT parquet")))
        .singleElement()
        .asString()
        .contains("1767225600250");
    Path coarse = export(query.formatted("1767225600::FLOAT"), "b", "FORMAT parquet");
    assertThatThrownBy(() -> readLabels(coarse)).hasMessageContaining("is not a time");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_delta_log", ".hoodie"})
  void refusesATableThatKeepsSupersededFiles(String logName) throws Exception {
    Path parts = export(LABELS, "parts", "FORMAT parquet, PARTITION_BY (label)");
    Files.createDirectory(parts.resolve(logName));

    for (Path path : List.of(parts, parts.resolve("label=fraud"), directory)) {
      assertThatThrownBy(() -> readLabels(path)).hasMessageContaining("transaction log " + logName);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1.metadata.json", "00002-5f3a.gz.metadata.json", "v3.metadata.json.gz"})
  void refusesTheDataFilesOfAnIcebergTable(String metadataName) throws Exception {
    Path metadata = Files.createDirectories(directory.resolve("table/metadata"));
    Path data = export(LABELS, "table/data", "FORMAT parquet, PARTITION_BY (label)");
    Files.writeString(metadata.resolve("notes.json"), "{}");
    assertThat(readLabels(data)).hasSize(4);

    Files.writeString(metadata.resolve(metadataName), "{}");
    Path link = Files.createSymbolicLink(directory.resolve("link"), data);

    for (Path path : List.of(data, data.resolve("label=fraud"), data.getParent(), link)) {
      assertThatThrownBy(() -> readLabels(path))
          .hasMessageContaining("an Iceberg table at " + data.getParent().toRealPath() + ",");
    }
  }

  @Test
  void refusesIcebergFilesByTheirFooterAlsoWithoutTheTablesMetadata() throws Exception {
    export(LABELS, "a", "FORMAT parquet");
    Path part = export(LABELS, "b", "FORMAT parquet, KV_METADATA {'iceberg.schema': '{}'}");

    assertThatThrownBy(() -> readLabels(directory))
        .hasMessageContaining("an Iceberg table at " + part);
    assertThat(readLabels(part)).hasSize(4);
  }

  /** Iceberg requires field ids of a writer, but no key in the footer. Exports may have ids too. */
  @Test
  void unmarkedIcebergFilesWithoutTheirMetadataLookLikeAnExport() throws Exception {
    String options = "FORMAT parquet, FIELD_IDS 'auto'";
    Files.createDirectories(directory.resolve("table/data"));
    Path metadata = Files.createDirectories(directory.resolve("table/metadata"));
    Files.writeString(metadata.resolve("v1.metadata.json"), "{}");
    Path data = export(LABELS, "table/data/superseded", options).getParent();
    export(LABELS, "table/data/current", options);
    assertThatThrownBy(() -> readLabels(data)).hasMessageContaining("an Iceberg table");
    Path exported = Files.createDirectory(directory.resolve("export"));

    Path moved = Files.move(data, directory.resolve("moved"));

    for (String name : List.of("superseded", "current")) {
      assertThat(moved.resolve(name))
          .hasSameBinaryContentAs(export(LABELS, "export/" + name, options));
    }
    assertThat(readLabels(moved)).hasSize(8).isEqualTo(readLabels(exported));
  }

  @Test
  void decodesTheValuesOfDirectoryNames() throws Exception {
    export(LABELS + " WHERE i = 0", "parts", "FORMAT parquet, PARTITION_BY (note)");
    Files.createDirectory(directory.resolve("parts/note=__HIVE_DEFAULT_PARTITION__"));
    export(
        "SELECT * EXCLUDE (note) FROM (" + LABELS + ") LIMIT 1",
        "parts/note=__HIVE_DEFAULT_PARTITION__/part",
        "FORMAT parquet");
    assertThat(readColumn(directory.resolve("parts"), "note")).containsExactly("", "a/b c+");
  }

  @Test
  void refusesPartsThatDiffer() throws Exception {
    export(LABELS, "a", "FORMAT parquet");
    export("SELECT *, 1 AS revision FROM (" + LABELS + ")", "b", "FORMAT parquet");
    assertThatThrownBy(() -> readLabels(directory)).hasMessageContaining("b has the columns");
    export(LABELS, "b", "FORMAT csv");
    assertThatThrownBy(() -> readLabels(directory)).hasMessageContaining("b has another format");
  }

  @Test
  void namesAnUnsupportedCodecOnlyIfItsColumnIsUsed() throws Exception {
    Path file = export(LABELS, "labels", "FORMAT parquet, COMPRESSION brotli");
    try (Table table = new TableOptions().openTable(file);
        RowReader rows = table.openRows(List.of())) {
      NamedRow row = rows.readRow();
      assertThat(row.getLineNumber()).isEqualTo(1);
      assertThatThrownBy(() -> row.getCell("label"))
          .hasMessageContaining("column label cannot be read")
          .hasMessageContaining("BROTLI is not supported");
    }
  }

  private Path export(String query, String name, String options) throws SQLException {
    Path path = directory.resolve(name);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (%s)".formatted(query, path, options));
    }
    return path;
  }

  private static List<String> readColumn(Path path, String name) throws IOException {
    List<String> values = new ArrayList<>();
    try (Table table = new TableOptions().openTable(path);
        RowReader rows = table.openRows(List.of(name))) {
      for (NamedRow row; (row = rows.readRow()) != null; ) {
        values.add(row.getCell(name).text());
      }
    }
    return values;
  }

  private static List<String> readLabels(Path path) throws IOException {
    try (Table table = new TableOptions().openTable(path)) {
      return readLabels(table);
    }
  }

  private static List<String> readLabels(Table table) throws IOException {
    var times = new TimeColumns(List.of("label_time"), TimeParser.Format.AUTO, ZoneOffset.UTC);
    List<String> labels = new ArrayList<>();
    new LabelFile(
            table,
            new LabelFile.Mapping(
                "request_id", times, "label", null, null, null, null, false, null, List.of()),
            new LabelFile.TimeRange(0, Long.MAX_VALUE, /* skipsExpired= */ false))
        .read(row -> labels.add(row.label().toString()));
    return labels;
  }
}
