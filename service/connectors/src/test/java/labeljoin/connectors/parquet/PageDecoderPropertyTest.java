package labeljoin.connectors.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.apache.parquet.schema.PrimitiveType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads what the library's writer wrote, in each of its encodings. */
class PageDecoderPropertyTest {
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message row {
            optional float a; required double b; optional int32 c; optional int64 d;
            optional boolean e; optional binary f (STRING); required binary g (STRING);
            optional fixed_len_byte_array(16) h (UUID); required int96 spark;
            required int64 instant (TIMESTAMP(MICROS, true));
            required int64 local (TIMESTAMP(NANOS, false));
          }""");
  private static final ZoneId ZONE = ZoneId.of("Europe/Paris");

  private final Random random = new Random(1);

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "PARQUET_1_0, true, false",
    "PARQUET_1_0, false, false",
    "PARQUET_2_0, true, false",
    "PARQUET_2_0, false, false",
    "PARQUET_2_0, false, true"
  })
  void givesEveryWrittenValue(WriterVersion version, boolean usesDictionary, boolean splitsBytes)
      throws IOException {
    Path path = directory.resolve("table.parquet");
    List<List<String>> expected = writeFile(path, 20_000, version, usesDictionary, splitsBytes);

    assertThat(readTexts(path)).isEqualTo(expected);
  }

  @Test
  void aStoredTimeEqualsThatOfItsText() throws IOException {
    Path path = directory.resolve("table.parquet");
    writeFile(path, 3000, WriterVersion.PARQUET_1_0, true, false);
    TimeParser parser = new TimeParser(TimeParser.Format.AUTO, ZONE);
    try (RowReader reader = new ParquetTable(path).openRows(List.of())) {
      for (NamedRow row; (row = reader.readRow()) != null; ) {
        for (String name : List.of("spark", "instant", "local")) {
          assertThat(new TimeColumns(List.of(name), TimeParser.Format.AUTO, ZONE).parse(row))
              .isEqualTo(parser.parse(row.getCell(name)));
        }
      }
    }
  }

  /** The file has no checksums, so a changed byte may also give another value. */
  @Test
  void aDamagedPageGivesNoOtherException() throws IOException {
    Path path = directory.resolve("table.parquet");
    writeFile(path, 60, WriterVersion.PARQUET_1_0, true, false);
    byte[] intact = Files.readAllBytes(path);
    int refusedCount = 0;
    for (int trial = 0; trial < 300; trial++) {
      byte[] damaged = intact.clone();
      damaged[Integer.BYTES + random.nextInt(damaged.length / 3)] = (byte) random.nextInt();
      Files.write(path, damaged);
      try {
        readTexts(path);
      } catch (TableException refusal) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isPositive();
  }

  private static List<List<String>> readTexts(Path path) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    try (RowReader reader = new ParquetTable(path).openRows(List.of())) {
      for (NamedRow row; (row = reader.readRow()) != null; ) {
        rows.add(
            reader.getColumnNames().stream().map(row::getCell).map(cell -> cell.text()).toList());
      }
    }
    return rows;
  }

  /** The share of nulls and the number of different values change every 700 rows. */
  private List<List<String>> writeFile(
      Path path, int rowCount, WriterVersion version, boolean usesDictionary, boolean splitsBytes)
      throws IOException {
    List<List<String>> texts = new ArrayList<>();
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withConf(new PlainParquetConfiguration())
            .withType(SCHEMA)
            .withWriterVersion(version)
            .withDictionaryEncoding(usesDictionary)
            .withByteStreamSplitEncoding(splitsBytes)
            .withDictionaryPageSize(8 << 10)
            .withPageRowCountLimit(version == WriterVersion.PARQUET_1_0 ? 1500 : 300)
            .withRowGroupRowCountLimit(17_000)
            .withPageWriteChecksumEnabled(false)
            .build()) {
      for (int row = 0; row < rowCount; row++) {
        Group group = new SimpleGroup(SCHEMA);
        List<String> rowTexts = new ArrayList<>();
        for (int field = 0; field < SCHEMA.getFieldCount(); field++) {
          PrimitiveType type = SCHEMA.getType(field).asPrimitiveType();
          boolean isNull =
              type.isRepetition(PrimitiveType.Repetition.OPTIONAL)
                  && random.nextInt(4) < row / 700 % 5;
          long number = random.nextLong(2L << ((row / 700 + 3) % 12)) - 1;
          rowTexts.add(
              isNull ? "" : ParquetValues.formatValue(addValue(group, field, number), type));
        }
        writer.write(group);
        texts.add(rowTexts);
      }
    }
    return texts;
  }

  /** Returns the boxed value. */
  private static Object addValue(Group group, int field, long number) {
    Object value =
        switch (SCHEMA.getType(field).asPrimitiveType().getPrimitiveTypeName()) {
          case FLOAT -> Float.valueOf(number / -3f);
          case DOUBLE -> Double.valueOf(number / 7d);
          case INT32 -> Integer.valueOf((int) -number);
          case INT64 -> Long.valueOf(number * 12_345_678_901_234L);
          case BOOLEAN -> Boolean.valueOf(number % 2 == 0);
          case BINARY -> Binary.fromString(number == 0 ? "" : "é" + number);
          case FIXED_LEN_BYTE_ARRAY -> Binary.fromString("%016d".formatted(number));
          case INT96 -> new NanoTime(2_461_000 + (int) number, (number + 1) * 1_234_567).toBinary();
        };
    switch (value) {
      case Float typed -> group.add(field, typed);
      case Double typed -> group.add(field, typed);
      case Integer typed -> group.add(field, typed);
      case Long typed -> group.add(field, typed);
      case Boolean typed -> group.add(field, typed);
      default -> group.add(field, (Binary) value);
    }
    return value;
  }
}
