package labeljoin.connectors.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.record.FeatureType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CellParsersTest {
  private static List<Cell> createCells(String... texts) {
    return IntStream.range(0, texts.length)
        .mapToObj(index -> new Cell(texts[index], Path.of("f.csv"), index + 2, "c"))
        .toList();
  }

  private static Instant parseFirstTime(TimeParser.Format format, ZoneId zone, String... texts) {
    TimeParser parser = new TimeParser(format, zone);
    createCells(texts).forEach(parser::observe);
    return Instant.ofEpochMilli(parser.parse(createCells(texts).getFirst()));
  }

  private static Instant parseFirstTime(String... texts) {
    return parseFirstTime(TimeParser.Format.AUTO, ZoneOffset.UTC, texts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "America/Havana", "Australia/Lord_Howe"})
  void aLocalTimeIsExactOrRefusedAndEveryDateIsRead(ZoneId zone) {
    int refusedCount = 0;
    for (LocalDateTime time = LocalDateTime.of(2026, 1, 1, 0, 0);
        time.getYear() == 2026;
        time = time.plusMinutes(30)) {
      List<ZoneOffset> offsets = zone.getRules().getValidOffsets(time);
      for (String pattern : List.of("yyyy-MM-dd HH:mm:ss", "d MMM yyyy HH:mm", "yyyyMMddHHmm")) {
        String text = time.format(DateTimeFormatter.ofPattern(pattern, Locale.US));
        if (offsets.size() == 1) {
          assertThat(parseFirstTime(TimeParser.Format.AUTO, zone, text))
              .isEqualTo(time.toInstant(offsets.getFirst()));
        } else {
          refusedCount++;
          assertThatThrownBy(() -> parseFirstTime(TimeParser.Format.AUTO, zone, text))
              .hasMessageContainingAll("line 2", "clock change");
        }
      }
      for (var formatter : List.of(DateTimeFormatter.ISO_DATE, DateTimeFormatter.BASIC_ISO_DATE)) {
        assertThat(parseFirstTime(TimeParser.Format.AUTO, zone, time.format(formatter)))
            .isEqualTo(time.toLocalDate().atStartOfDay(zone).toInstant());
      }
    }
    assertThat(refusedCount).isPositive();
  }

  private static double parseFirstNumber(String... texts) {
    NumberParser parser = new NumberParser(NumberParser.DecimalMark.AUTO);
    createCells(texts).forEach(parser::observe);
    Cell cell = createCells(texts).getFirst();
    BigDecimal exact = parser.parse(cell);
    assertThat(parser.parseFloat(cell)).isEqualTo(exact.floatValue());
    assertThat(parser.parseDouble(cell)).isEqualTo(exact.doubleValue());
    return exact.doubleValue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2018-05-16T13:05:00Z",
        "2018-05-16 13:05",
        "2018-05-16 15:05:00.000+0200",
        "2018/5/16 13:05:00 UTC",
        "16.05.2018 13:05",
        "5/16/18 1:05 PM",
        "16/05/2018, 13:05:00",
        "16-May-2018 13:05",
        "May 16, 2018 1:05pm",
        "Wed, 16 May 2018 13:05:00 GMT",
        "1526475900",
        "1526475900.000",
        "1526475900000",
        "20180516T130500Z",
        "201805161305",
        "20180516130500000",
        "2018-05-16 15:05:00 CEST",
        "2018-05-16 14:05:00 CET",
        "2018-05-16 06:05:00 America/Los_Angeles",
        "2018-05-16T15:05:00+02:00[Europe/Paris]",
        "May 16 2018 15:05:00 GMT+0200 (Central European Summer Time)",
        "20180516130500"
      })
  void readsSpellingsOfOneTime(String text) {
    assertThat(parseFirstTime(text)).isEqualTo("2018-05-16T13:05:00Z");
  }

  @Test
  void otherRowsOrAnOptionResolveAnAmbiguousTime() {
    assertThat(parseFirstTime("01/02/2024", "13/02/2024")).isEqualTo("2024-02-01T00:00:00Z");
    assertThat(parseFirstTime("01/02/2024", "01/13/2024")).isEqualTo("2024-01-02T00:00:00Z");
    assertThat(parseFirstTime("43236", "10")).isEqualTo("1970-01-01T12:00:36Z");
    assertThat(parseFirstTime(TimeParser.Format.SPREADSHEET, ZoneId.of("Europe/Paris"), "43236.5"))
        .isEqualTo("2018-05-16T10:00:00Z");
    assertThatThrownBy(() -> parseFirstTime("01/02/2024"))
        .hasMessage(
            "f.csv, line 2, column c: \"01/02/2024\" is ambiguous; pass --time-format dmy or mdy");
    assertThatThrownBy(() -> parseFirstTime("43236.5")).hasMessageContaining("is ambiguous");
    assertThatThrownBy(() -> parseFirstTime("13/02/2024", "02/13/2024"))
        .hasMessageContaining("both");
    assertThatThrownBy(() -> parseFirstTime("2024-02-30")).hasMessageContaining("not a valid time");
  }

  @Test
  void otherRowsResolveAnAmbiguousNumber() {
    assertThat(parseFirstNumber("1,234", "0,5")).isEqualTo(1.234);
    assertThat(parseFirstNumber("1,234", "0.5")).isEqualTo(1234);
    assertThat(parseFirstNumber("1.234", "0,5")).isEqualTo(1234);
    assertThat(parseFirstNumber("1.234")).isEqualTo(1.234);
    assertThat(parseFirstNumber("-1 234,5")).isEqualTo(-1234.5);
    assertThat(parseFirstNumber("1.5E+03")).isEqualTo(1500);
    assertThatThrownBy(() -> parseFirstNumber("1,234")).hasMessageContaining("is ambiguous");
    assertThatThrownBy(() -> parseFirstNumber("0.5", "0,5")).hasMessageContaining("line 3");
    assertThatThrownBy(() -> parseFirstNumber("$5")).hasMessageContaining("is not a number");
  }

  @Test
  void refusesTimesWithSeveralReadings() {
    assertThatThrownBy(() -> parseFirstTime("26-03-14 09:30"))
        .hasMessageContaining("--time-format ymd, dmy or mdy");
    assertThat(parseFirstTime(TimeParser.Format.YMD, ZoneOffset.UTC, "26-03-14 09:30"))
        .isEqualTo("2026-03-14T09:30:00Z");
    assertThatThrownBy(() -> parseFirstTime("2026031409")).hasMessageContaining("is ambiguous");
    assertThatThrownBy(() -> parseFirstTime("2026-03-14 09:30 CST"))
        .hasMessageContaining("the time zone CST");
    assertThat(parseFirstTime("20260314", "20260315", "20261399"))
        .isEqualTo("2026-03-14T00:00:00Z");
    assertThatThrownBy(() -> parseFirstTime("20261399", "20260314", "20260315"))
        .hasMessageContaining("is not a date");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FLOAT32|12.5 7 NA",
        "FLOAT32|01 02 1234567",
        "FLOAT64|1234567.88 1234567.89",
        "INT64|41111111 41111112",
        "STRING|10.0.0.1 192.168.100.200",
        "STRING|14.2.1 14.2.2",
        "STRING|02134 2134",
        "STRING|74537604221431003881865 1"
      })
  void infersATypeThatKeepsValuesDistinct(FeatureType expectedType, String values) {
    ColumnProfile profile = new ColumnProfile();
    createCells(values.split(" ", -1)).forEach(profile::observe);
    assertThat(profile.inferType()).isEqualTo(expectedType);
  }

  @Test
  void escapesFormulasOnly() {
    assertThat(
            Stream.of("=1+1", "'=1+1", "@a", "-a", "-5", "a=b").map(SpreadsheetText::escapeFormula))
        .containsExactly("'=1+1", "''=1+1", "'@a", "'-a", "-5", "a=b");
  }

  @Test
  void aPointIsAmbiguousInAFileWithSemicolons() {
    NumberParser parser = new NumberParser(NumberParser.DecimalMark.AUTO);
    parser.requirePointEvidence();
    List<Cell> cells = createCells("1.250", "980");
    cells.forEach(parser::observe);
    assertThatThrownBy(() -> parser.parse(cells.getFirst())).hasMessageContaining("--decimal-mark");
  }

  @Test
  void textInANumericColumnNamesTheOption() {
    assertThatThrownBy(() -> parseFirstNumber("SW1A 1AA", "10115"))
        .hasMessageContaining("--string-columns");
  }
}
