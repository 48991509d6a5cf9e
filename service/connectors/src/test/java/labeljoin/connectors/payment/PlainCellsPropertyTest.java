package labeljoin.connectors.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import labeljoin.connectors.parquet.ParquetTable;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.NumberParser;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TextFile;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fast path for plain cells gives the value or the error of the rules, for every type. */
class PlainCellsPropertyTest {
  private static final List<String> TEXT_TOKENS =
      List.of(
          "-", ".", ".", ",", "0", "+", "e", "E5", " ", "NA", "\\N", "=", "\"", "é", "x", "\u00a0");
  private static final double[] SPECIAL_NUMBERS = {
    Double.NaN, Double.POSITIVE_INFINITY, -0.0, 1e39, -1e-50, 0x1p53, 0.1
  };
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message row {
            optional float a; optional double b; optional int32 c; optional int64 d;
            optional int32 e (INTEGER(32, false)); optional int64 f (INTEGER(64, false));
            optional int32 g (DECIMAL(9, 2)); optional int64 h (DECIMAL(18, 0));
            optional int64 i (DECIMAL(18, 11)); optional int32 j (DATE);
            optional binary k (STRING); optional binary l; optional boolean m;
          }""");

  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void inDelimitedText() throws IOException {
    StringBuilder text = new StringBuilder("row,value\n");
    for (int row = 0; row < 3000; row++) {
      text.append(row).append(",\"").append(drawText().replace("\"", "\"\"")).append("\"\n");
    }
    Path path = Files.writeString(directory.resolve("cells.csv"), text);
    try (Table table =
        new Table.Delimited(
            TextFile.open(path, StandardCharsets.UTF_8), TableReader.Dialect.DEFAULT)) {
      for (NumberParser.DecimalMark mark : NumberParser.DecimalMark.values()) {
        comparePaths(table, new NumberParser(mark));
      }
      NumberParser withoutEvidence = new NumberParser(NumberParser.DecimalMark.AUTO);
      withoutEvidence.requirePointEvidence();
      comparePaths(table, withoutEvidence);
    }
  }

  @Test
  void inParquet() throws IOException {
    Path path = directory.resolve("cells.parquet");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(path))
            .withConf(new PlainParquetConfiguration())
            .withType(SCHEMA)
            .build()) {
      for (int row = 0; row < 2000; row++) {
        Group group = new SimpleGroup(SCHEMA);
        for (int field = 0; field < SCHEMA.getFieldCount(); field++) {
          if (random.nextInt(10) > 0) {
            addValue(group, field);
          }
        }
        writer.write(group);
      }
    }
    comparePaths(new ParquetTable(path), new NumberParser(NumberParser.DecimalMark.AUTO));
  }

  private void addValue(Group group, int field) {
    double number =
        random.nextInt(5) == 0
            ? SPECIAL_NUMBERS[random.nextInt(SPECIAL_NUMBERS.length)]
            : drawInteger() / Math.pow(10, random.nextInt(4));
    switch (SCHEMA.getType(field).asPrimitiveType().getPrimitiveTypeName()) {
      case FLOAT -> group.add(field, (float) number);
      case DOUBLE -> group.add(field, number);
      case INT32 -> group.add(field, (int) drawInteger());
      case INT64 -> group.add(field, random.nextInt(50) == 0 ? Long.MIN_VALUE : drawInteger());
      case BOOLEAN -> group.add(field, random.nextBoolean());
      case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          group.add(
              field,
              Binary.fromConstantByteArray(
                  drawText()
                      .getBytes(
                          random.nextBoolean()
                              ? StandardCharsets.UTF_8
                              : StandardCharsets.ISO_8859_1)));
    }
  }

  private long drawInteger() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private String drawText() {
    if (random.nextInt(50) == 0) {
      return "7".repeat(Schema.MAX_STRING_BYTES + random.nextInt(2));
    } else if (random.nextBoolean()) {
      return drawInteger() / 1000 + "." + Math.abs(drawInteger() / 1000);
    }
    StringBuilder text = new StringBuilder();
    for (int count = random.nextInt(4); count > 0; count--) {
      text.append(
          random.nextBoolean()
              ? Long.toString(drawInteger())
              : TEXT_TOKENS.get(random.nextInt(TEXT_TOKENS.size())));
    }
    return text.toString();
  }

  private static void comparePaths(Table table, NumberParser numbers) throws IOException {
    try (RowReader reader =
        table.openRows(table.hasTypedNumbers() ? List.of() : List.of("value"))) {
      for (NamedRow row; (row = reader.readRow()) != null; ) {
        for (int column = 0; column < reader.getColumnNames().size(); column++) {
          for (FeatureType type : FeatureType.values()) {
            compareCell(table, numbers, row, column, new Schema.Feature("feature", type, false));
          }
        }
      }
    }
  }

  private static void compareCell(
      Table table, NumberParser numbers, NamedRow row, int column, Schema.Feature feature) {
    FeatureParser parser =
        new FeatureParser(
            List.of(feature), List.of(column), numbers, table.hasTypedNumbers(), _ -> false);
    FeatureValues values = parser.copyPlainCells(new NamedRow[] {row});
    Object actual =
        captureOutcome(
            () -> {
              parser.finishRow(row, values, 0);
              return values.getValue(0, 0);
            });
    assertThat(actual)
        .as(() -> row.getCell(column) + " as " + feature.type())
        .isEqualTo(captureOutcome(() -> parser.parseCell(row, column, feature)));
  }

  /** Returns a list, whose equality tells 0 from -0. */
  private static Object captureOutcome(Supplier<@Nullable Object> parse) {
    try {
      return Collections.singletonList(parse.get());
    } catch (TableException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
