package labeljoin.connectors.label;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TextFile;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LabelFileTest {
  private static final String HEADER = "request_id,label_time,label\n";
  private static final long TIME = Instant.parse("2026-03-14T09:30:00Z").toEpochMilli();
  private static final long DAY = 86_400_000;
  private static final Label EXPECTED =
      Label.newBuilder()
          .setRequestId("8800001")
          .setLabelTimeMs(TIME)
          .setValue(LabelValue.LABEL_VALUE_FRAUD)
          .build();

  @TempDir private Path directory;
  private List<String> timeColumns = List.of("label_time");
  private TimeParser.Format format = TimeParser.Format.AUTO;
  private TableReader.Dialect dialect = TableReader.Dialect.DEFAULT;
  private ZoneId zone;
  private String revisionColumn;
  private LabelValue fixedValue;
  private boolean skipsExpired;
  private boolean namesSubjectColumns;
  private long retentionMillis = 180 * DAY;

  private TextFile openText(String content) throws IOException {
    return TextFile.open(
        Files.writeString(directory.resolve("labels"), content), StandardCharsets.UTF_8);
  }

  private LabelFile openLabels(TextFile text) throws IOException {
    TimeColumns times = new TimeColumns(timeColumns, format, zone);
    return new LabelFile(
        new Table.Delimited(text, dialect),
        new LabelFile.Mapping(
            "request_id",
            times,
            "label",
            revisionColumn,
            namesSubjectColumns ? "label_id" : null,
            namesSubjectColumns ? new TimeColumns(List.of("event_time"), format, zone) : null,
            fixedValue,
            false,
            null,
            List.of()),
        new LabelFile.TimeRange(TIME - retentionMillis, TIME + DAY, skipsExpired));
  }

  private List<Label> readLabels(String content) throws IOException {
    List<Label> labels = new ArrayList<>();
    try (TextFile text = openText(content)) {
      openLabels(text).read(row -> labels.add(row.label()));
    }
    return labels;
  }

  @Test
  void readsTheOptionalFieldsOfTheApiOnAnyLineOfNdjson() throws IOException {
    String line =
        "{\"request_id\": \"8800001\", \"label_time\": \"2026-03-14T09:30:00Z\", \"label\": \"fraud\"%s}\n";
    String content =
        line.formatted("")
            + line.formatted(", \"label_id\": \"d\", \"event_time\": \"2026-03-13T09:30:00Z\"");

    assertThat(readLabels(content))
        .containsExactly(
            EXPECTED, EXPECTED.toBuilder().setLabelId("d").setEventTimeMs(TIME - DAY).build());

    timeColumns = List.of("received");
    assertThatThrownBy(() -> readLabels(content.replace("label_time", "received")))
        .hasMessageContainingAll("line 2", "--event-time-column", "--exclude");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1000})
  void countsHeldLabelsInOneShardOrSeveral(int maxShardIdCount) throws IOException {
    String rows =
        IntStream.range(0, 100)
            .mapToObj(id -> id + ",2026-03-14,fraud\n")
            .collect(Collectors.joining());
    try (TextFile text = openText(HEADER + rows)) {
      LabelMatches matches =
          LabelMatches.count(
              openLabels(text),
              consumer -> {
                int id = 70;
                while (id < 300 && consumer.test(Integer.toString(id))) {
                  id++;
                }
              },
              maxShardIdCount);
      assertThat(matches.getHeldCount()).isEqualTo(30);
      assertThat(matches.getFirstHeldRow().lineNumber()).isEqualTo(72);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "8800001,202603140930,fraud",
        HEADER + "8800001,\" 202603140930 \",1.000000e+00",
        "{\"request_id\": \"8800001\", \"label_time\": \"2026-03-14 09:30 \", \"label\": \" fraud\"}",
        HEADER + "=\"8800001\",2026-03-14 02:30:00 America/Los_Angeles,1",
        "request_id,label_time,tz,label\n8800001,2026-03-14 09:30,UTC,Fraud",
        "{\"requestId\": 8800001, \"label_time\": 1.7734806e9, \"label\": true, \"revision\": 0.0}"
      })
  void readsSpellingsOfOneLabel(String content) throws IOException {
    assertThat(readLabels(content)).containsExactly(EXPECTED);
  }

  @Test
  void doesNotIgnoreAPartOfTheTimeInAnotherColumn() throws IOException {
    String zoned = "request_id,label_time,x,label\n8800001,2026-03-14 11:30:00,CEST,fraud";
    assertThatThrownBy(() -> readLabels(zoned))
        .hasMessageContaining("line 2, column x: \"CEST\" seems to be the time zone");
    assertThatThrownBy(() -> readLabels("Time Zone," + HEADER + "Pacific,a,2026-03-14 11:30,fraud"))
        .hasMessageContaining("seems to be the time zone");
    String split = "request_id,label_time,x,label\n8800001,2026-03-14,09:30,fraud";
    assertThatThrownBy(() -> readLabels(split)).hasMessageContaining("seems to be the time of day");
    timeColumns = List.of("label_time", "x");
    assertThat(readLabels(zoned)).containsExactly(EXPECTED);
    assertThat(readLabels(split)).containsExactly(EXPECTED);
    timeColumns = List.of("label_time");
    zone = ZoneOffset.ofHours(2);
    assertThat(readLabels(zoned)).containsExactly(EXPECTED);
  }

  @Test
  void refusesTimesOutsideTheClusterRange() throws IOException {
    String rows = HEADER + "8800001,2026-03-14 09:30,fraud\n";
    assertThatThrownBy(() -> readLabels(rows + "b,2062-03-14 09:30,fraud"))
        .hasMessageContainingAll("line 3", "is 2062-03-14T09:30:00Z, which is ahead");
    String expired = rows + "b,26/03/2014 09:30,fraud";
    assertThatThrownBy(() -> readLabels(expired))
        .hasMessageContainingAll("line 3", "is 2014-03-26", "--skip-expired");
    skipsExpired = true;
    assertThat(readLabels(expired)).containsExactly(EXPECTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"4400003.0", "4.4E+15", "4.400003e+15", "\"4,400,003\"", "'4400003"})
  void refusesAnIdThatWasFormattedAsANumber(String id) {
    assertThatThrownBy(() -> readLabels(HEADER + id + ",2026-03-14,fraud"))
        .hasMessageContainingAll("line 2, column request_id", "export the column as text");
  }

  @Test
  void jsonIdIsExactOnlyAsAStringOrAnInteger() throws IOException {
    String line = "{\"request_id\": %s, \"label_time\": \"2026-03-14\", \"label\": \"fraud\"}";
    assertThat(readLabels(line.formatted("\"4.0\"")).getFirst().getRequestId()).isEqualTo("4.0");
    assertThat(readLabels(line.formatted("\" a \"")).getFirst().getRequestId()).isEqualTo(" a ");
    for (String id : List.of("4400003.0", "{\"id\": 1}", "true")) {
      assertThatThrownBy(() -> readLabels(line.formatted(id)))
          .hasMessageContaining("must be a string or an integer");
    }
  }

  @Test
  void doesNotIgnoreAMisspelledRevision() {
    String table = "request_id,label_time,label,revison\na,2026-03-14,legit,1";
    String line =
        "{\"request_id\": \"a\", \"label_time\": \"2026-03-14\", \"label\": 0, \"revison\": 1}";
    for (String content : List.of(table, line)) {
      revisionColumn = null;
      assertThatThrownBy(() -> readLabels(content)).hasMessageContaining("seems to be a revision");
      revisionColumn = "verison";
      assertThatThrownBy(() -> readLabels(content.replace("revison", "version")))
          .hasMessageMatching(".*has no (column|field) verison.*");
    }
  }

  @Test
  void fixedValueDoesNotOverrideTheLabelColumn() {
    fixedValue = LabelValue.LABEL_VALUE_FRAUD;
    assertThatThrownBy(() -> readLabels(HEADER + "a,2026-03-14,Unauthorized\nb,2026-03-14,legit"))
        .hasMessageEndingWith("line 3, column label: \"legit\" contradicts --label");
  }

  @Test
  void refusesAFloatingPointId() {
    assertThatThrownBy(() -> readLabels(HEADER + "7.7451267E7,2026-03-14,fraud"))
        .hasMessageContaining("export the column as text");
    assertThatThrownBy(
            () ->
                readLabels(
                    "{\"request_id\": 8.812346e+15, \"label_time\": \"2026-03-14\", \"label\": 1}"))
        .hasMessageContaining("must be a string or an integer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL", "#N/A"})
  void refusesAMissingValueMarkerAsId(String id) {
    assertThatThrownBy(() -> readLabels(HEADER + id + ",2026-03-14,fraud"))
        .hasMessageContainingAll("line 2, column request_id", "missing value");
  }

  @Test
  void keepsAControlCharacterOfAnId() throws IOException {
    assertThat(readLabels(HEADER + "\1a\1,2026-03-14,fraud").getFirst().getRequestId())
        .isEqualTo("\1a\1");
  }

  @Test
  void escapesControlCharactersInAnError() {
    assertThatThrownBy(() -> readLabels(HEADER + "a,2026-03-14,x\033[2Jy"))
        .hasMessageContaining("x<U+001B>[2Jy");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "time_zone," + HEADER + "Asia/Tokyo,a,202603140930,fraud",
        "zone," + HEADER + "Asia/Tokyo,a,2026-03-14 09:30,fraud",
        "time_zone_name," + HEADER + "Asia/Tokyo,a,2026-03-14 09:30,fraud",
        "timezoneOffset," + HEADER + "+09:00,a,2026-03-14 09:30,fraud",
        "eventTimeZone," + HEADER + "Asia/Tokyo,a,2026-03-14 09:30,fraud",
        "request_id,label_time,zone,label\na,2026-03-14 09:30,KST,fraud"
      })
  void refusesAnUnusedTimeZoneColumn(String content) {
    assertThatThrownBy(() -> readLabels(content)).hasMessageContaining("seems to be the time zone");
  }

  @Test
  void refusesRowsBeforeTheHeader() throws IOException {
    String row = "8800001,2026-03-14T09:30:00Z,fraud\n";
    assertThatThrownBy(() -> readLabels(row.repeat(3) + HEADER))
        .hasMessageContaining("line 4: is the header, but line 1 is a valid row");
    String titles =
        "From,2026-03-01,\nTo,2026-03-31,\nCreated,2026-04-01,\nPeriod,2026-03-01,2026-03-31\n";
    assertThat(readLabels(titles + HEADER + row)).containsExactly(EXPECTED);
  }

  @Test
  void refusesRowsBeforeTheHeaderWhoseLastColumnIsEmpty() {
    String rows = "8800001,2026-03-14T09:30:00Z,fraud,\n".repeat(3);
    assertThatThrownBy(() -> readLabels(rows + "request_id,label_time,label,note\n" + rows))
        .hasMessageContaining("line 1 is a valid row");
  }

  @Test
  void refusesOneRowBeforeTheHeader() {
    String row = "8800001,2026-03-14T09:30:00Z,fraud\n";
    assertThatThrownBy(() -> readLabels(row + HEADER + row)).hasMessageContaining("is the header");
  }

  @Test
  void refusesRowsWithALineBreakBeforeTheHeader() {
    String rows = "8800001,2026-03-14T09:30:00Z,fraud,\"two\nlines\"\n".repeat(3);
    assertThatThrownBy(() -> readLabels(rows + "request_id,label_time,label,note\n" + rows))
        .hasMessageContaining("is the header");
  }

  @Test
  void refusesALabelThatMayMeanFraudOrFalse() throws IOException {
    assertThatThrownBy(() -> readLabels(HEADER + "a,2026-03-14,F"))
        .hasMessageContaining("may mean fraud or false");
    assertThat(readLabels(HEADER + "a,2026-03-14,f"))
        .extracting(Label::getValue)
        .containsExactly(LabelValue.LABEL_VALUE_LEGIT);
  }

  @Test
  void skipsNoRowThatIsCurrentIfItsYearIsFirst() {
    skipsExpired = true;
    assertThatThrownBy(() -> readLabels(HEADER + "a,26/03/14,fraud"))
        .hasMessageContaining("ambiguous");
  }

  @Test
  void refusesAColumnThatIsAlsoCurrentWithItsYearFirst() throws IOException {
    retentionMillis = 400 * DAY;
    assertThatThrownBy(() -> readLabels(HEADER + "a,26/02/25,fraud"))
        .hasMessageContainingAll("line 2", "ambiguous", "--time-format");
    assertThat(readLabels(HEADER + "a,26/02/26,fraud")).as("both readings are equal").hasSize(1);
    assertThat(readLabels(HEADER + "a,24/02/26,fraud\nb,25/02/26,fraud")).hasSize(2);
    format = TimeParser.Format.DMY;
    assertThat(readLabels(HEADER + "a,26/02/25,fraud")).hasSize(1);
  }

  @Test
  void refusesARowBeforeTheHeaderThatLacksAnUnusedColumn() {
    String header = HEADER.replace("\n", ",note\n");
    assertThatThrownBy(() -> readLabels("a,2026-03-14,fraud\n" + header + "b,2026-03-14,fraud,x"))
        .hasMessageContaining("line 1 is a valid row");
  }

  @Test
  void aTitleThatIsAValidRowNeedsItsOption() throws IOException {
    fixedValue = LabelValue.LABEL_VALUE_FRAUD;
    String content = "Disputes\nCreated,46095\nrequest_id,label_time\n8800001,2026-03-14 09:30\n";
    assertThatThrownBy(() -> readLabels(content))
        .hasMessageContainingAll("line 2 is a valid row", "--title-rows 2");
    dialect = new TableReader.Dialect(2, 0, false, false, null);
    assertThat(readLabels(content)).containsExactly(EXPECTED);
  }

  @Test
  void skipsAnExpiredRowOnceTheColumnOrAnOptionShowsItsFormat() throws IOException {
    skipsExpired = true;
    assertThat(readLabels(HEADER + "a,26/03/14,fraud\nb,28/02/26,fraud")).hasSize(1);
    assertThat(readLabels(HEADER + "a,1600000000,fraud\n8800001,1773480600,fraud"))
        .containsExactly(EXPECTED);
    format = TimeParser.Format.DMY;
    assertThat(readLabels(HEADER + "a,26/03/14,fraud")).isEmpty();
    format = TimeParser.Format.EPOCH_SECONDS;
    assertThat(readLabels(HEADER + "a,1600000000,fraud")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "03142026",
        "3142026",
        "260314",
        "2026073",
        "1403260930",
        "260314093000",
        "26-Mar-14"
      })
  void skipsNoDateThatHasExpiredOnlyAsItWasRead(String date) {
    skipsExpired = true;
    assertThatThrownBy(() -> readLabels(HEADER + "a," + date + ",fraud"))
        .hasMessageContainingAll("ambiguous", "--time-format");
  }

  @ParameterizedTest
  @CsvSource({"MDY,03142026", "MDY,031426", "DMY,14032026", "DMY,20260314", "YMD,260314"})
  void readsADateWithoutSeparatorsInTheGivenOrder(TimeParser.Format order, String date)
      throws IOException {
    format = order;
    assertThat(readLabels(HEADER + "a," + date + ",fraud"))
        .extracting(Label::getLabelTimeMs)
        .containsExactly(TIME - TIME % DAY);
  }

  @ParameterizedTest
  @CsvSource({
    "AUTO,2026-03-14,true",
    "AUTO,14 March 2026,true",
    "AUTO,20260314,true",
    "DMY,140326,true",
    "SPREADSHEET,46095,true",
    "AUTO,2026-03-14T00:00:00Z,false",
    "AUTO,14.03.2026 0:00,false",
    "AUTO,202603140000,false",
    "AUTO,1773446400,false"
  })
  void flagsADateAloneAndKeepsItsTime(TimeParser.Format timeFormat, String time, boolean expected)
      throws IOException {
    format = timeFormat;
    Label label = readLabels(HEADER + "a," + time + ",fraud").getFirst();
    assertThat(label.getLabelTimeMs()).isEqualTo(TIME - TIME % DAY);
    assertThat(label.getDateOnly()).isEqualTo(expected);
  }

  @Test
  void readsTheOptionalLabelIdAndEventTime() throws IOException {
    namesSubjectColumns = true;
    String header = "Label ID,event_time," + HEADER;
    String row = ",8800001,2026-03-14 09:30,fraud\n";
    assertThat(readLabels(header + "dp_1,2026-03-13T09:30:00.001Z" + row + "," + row))
        .containsExactly(
            EXPECTED.toBuilder().setLabelId("dp_1").setEventTimeMs(TIME - DAY + 1).build(),
            EXPECTED);
    assertThatThrownBy(() -> readLabels(header + "dp_1,2026-03-13" + row))
        .hasMessageContainingAll("column event_time", "exact time");
  }

  @Test
  void refusesADamagedHeaderOfALaterGzipMember() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    int lastMemberOffset = 0;
    for (String content : List.of(HEADER + "a,2026-03-14,fraud\n", "b,2026-03-14,fraud\n")) {
      lastMemberOffset = members.size();
      try (GZIPOutputStream member = new GZIPOutputStream(members)) {
        member.write(content.getBytes(StandardCharsets.UTF_8));
      }
    }
    byte[] bytes = members.toByteArray();
    bytes[lastMemberOffset] = 0;
    try (TextFile text =
        TextFile.open(Files.write(directory.resolve("labels.gz"), bytes), StandardCharsets.UTF_8)) {
      assertThatThrownBy(() -> openLabels(text).read(_ -> {}))
          .hasMessageContaining("after a valid .gz stream");
    }
  }

  @Test
  void readsAHeaderWithAQuotedLineBreak() {
    assertThatCode(
            () ->
                readLabels(
                    "request_id,label_time,label,\"case\nnote\"\na,2026-03-14,fraud,x\nb,2026-03-14,fraud,y\n"))
        .doesNotThrowAnyException();
  }
}
