package labeljoin.connectors.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableReaderTest {
  @TempDir private Path directory;

  private TableReader.Dialect dialect = TableReader.Dialect.DEFAULT;
  private Charset encoding = StandardCharsets.UTF_8;

  private List<String> readRows(byte[] content) throws IOException {
    Path file = Files.write(directory.resolve("table.csv"), content);
    List<String> rows = new ArrayList<>();
    try (TextFile text = TextFile.open(file, encoding);
        TableReader reader = TableReader.open(text, dialect, List.of("request_id", "name"))) {
      for (TableReader.Row row; (row = reader.readRow()) != null; ) {
        rows.add(row.getStringCell("request_id").text() + "=" + row.getStringCell("name").text());
      }
    }
    return rows;
  }

  private List<String> readRows(String text) throws IOException {
    return readRows(text.getBytes(StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "request_id,name\n1,\"a,b\"\n2,\u00e9\n",
        "\ufeffREQUEST_ID;Name\r\n1;a,b\r\n2;\u00e9",
        "requestId,name\n=\"1\",\"a,b\" \n\ufeffrequestId,name\n2\u00a0,\u00e9\n",
        "name\tRequest ID\r\"a,b\"\t1\r\u00e9\t2\r",
        "sep=;\nPayments \"of May\n\nrequest_id;name;\n;;\n1 ; a,b;\n\n2;\u00e9;\n;;\n"
      })
  void readsSpellingsOfOneTable(String text) throws IOException {
    assertThat(readRows(text)).containsExactly("1=a,b", "2=\u00e9");
  }

  @Test
  void paddingInsideQuotesIsAnErrorUntilItIsKeptOrStripped() throws IOException {
    String text = "request_id,name,note\n 1 , \"ACME1   \" ,\" x \"\n";
    assertThatThrownBy(() -> readRows(text))
        .hasMessageContainingAll("line 2, column name: \"ACME1   \"", "--padding keep");
    dialect = new TableReader.Dialect(0, 0, false, false, TableReader.Padding.KEEP);
    assertThat(readRows(text)).containsExactly("1=ACME1   ");
    dialect = new TableReader.Dialect(0, 0, false, false, TableReader.Padding.STRIP);
    assertThat(readRows(text)).containsExactly("1=ACME1");
  }

  @Test
  void readsGzipAndRejectsTruncatedGzip() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(bytes)) {
      gzip.write("request_id,name\n1,\u00e9\n".getBytes(StandardCharsets.UTF_8));
    }
    assertThat(readRows(bytes.toByteArray())).containsExactly("1=\u00e9");
    assertThatThrownBy(() -> readRows(Arrays.copyOf(bytes.toByteArray(), bytes.size() - 6)))
        .hasMessageEndingWith("is a truncated gzip file");
  }

  @Test
  void errorsNameTheLineAndTheCause() {
    assertThatThrownBy(() -> readRows("title\nrequest_id,name\n1,a\n\n2\n"))
        .hasMessageEndingWith(
            "line 5: has 1 values, but the header has 2. If a footer starts there, pass --footer-rows 1");
    assertThatThrownBy(() -> readRows("request_id,name\n1,a,b"))
        .hasMessageEndingWith(
            "line 2: has 3 values, but the header has 2. If a footer starts there, pass --footer-rows 1");
    assertThatThrownBy(() -> readRows("request_id,name\n1,a,b\n2,c"))
        .hasMessageEndingWith("line 2: has 3 values, but the header has 2");
    assertThatThrownBy(() -> readRows("request_id;title\n1;a\n"))
        .hasMessageEndingWith("has no column name; its columns seem to be [request_id, title]");
    assertThatThrownBy(() -> readRows("request_id,name,NAME\n1,a,b\n"))
        .hasMessageEndingWith("two columns are named name");
    assertThatThrownBy(
            () -> readRows("request_id,name\n1,\u00e9\n".getBytes(StandardCharsets.ISO_8859_1)))
        .hasMessageContaining("line 2: is not UTF-8");
  }

  @Test
  void namesTheFormatOfABinaryFile() {
    assertThatThrownBy(() -> readRows("PK\3\4\24\0")).hasMessageContaining("is a workbook or ZIP");
    assertThatThrownBy(() -> readRows("PAR1\25\0")).hasMessageContaining("is a Parquet file");
  }

  @Test
  void readsOtherEncodingsByMarkOrOption() throws IOException {
    String text = "request_id,name\n1,\u00e9\n";
    assertThat(readRows(("\ufeff" + text).getBytes(StandardCharsets.UTF_16LE)))
        .containsExactly("1=\u00e9");
    encoding = Charset.forName("windows-1252");
    assertThat(readRows(text.getBytes(encoding))).containsExactly("1=\u00e9");
  }

  @Test
  void footerIsAnErrorThatNamesItsOption() throws IOException {
    String text = "request_id,name,amount\n1,a,5\n\"SF\",2\n\n\"FF\",2\n";
    assertThatThrownBy(() -> readRows(text))
        .hasMessageContaining("line 3")
        .hasMessageEndingWith("--footer-rows 2");
    dialect = new TableReader.Dialect(0, 2, false, false, null);
    assertThat(readRows(text)).containsExactly("1=a");
  }

  @Test
  void quoteErrorsNameTheLineWhereTheRowStarts() throws IOException {
    String start = "title\r\nrequest_id,name\r\n1,\"a\r\nb\"\r\n\r\n";
    assertThatThrownBy(() -> readRows(start + "2,\"c\r\n3,d\r\n"))
        .hasMessageContaining("line 6: has a quote that is not closed")
        .hasMessageEndingWith("If the file quotes no values, pass --literal-quotes");
    String escaped = start + "2,\"say \\\"c\\\"\"\r\n";
    assertThatThrownBy(() -> readRows(escaped))
        .hasMessageContainingAll("line 6:", "--backslash-escapes");
    dialect = new TableReader.Dialect(0, 0, true, false, null);
    assertThat(readRows(escaped)).containsExactly("1=a\r\nb", "2=say \"c\"");
  }

  @Test
  void aBackslashThatStartsNoEscapeSequenceIsText() throws IOException {
    dialect = new TableReader.Dialect(0, 0, true, false, null);
    assertThat(readRows("request_id,name\nC:\\data,a\\,\\\\d\n2,\\"))
        .containsExactly("C:\\data=a,\\d", "2=\\");
  }

  @Test
  void unclosedQuoteOrEndlessLineIsRefusedAtTheRecordLimit() {
    String rows = "2,b\n".repeat(LineReader.MAX_RECORD_CHARS / 2);
    assertThatThrownBy(() -> readRows("request_id,name\n1,\"a\n" + rows))
        .hasMessageContainingAll("line 2: has a quote that is not closed", "a row of more than");
    assertThatThrownBy(() -> readRows("request_id,name\n" + rows.replace('\n', ',') + "\n"))
        .hasMessageContainingAll("line 2:", "a row of more than");
    assertThatThrownBy(() -> readRows(rows.replace('\n', ',')))
        .hasMessageContaining("line 1: is longer than");
  }

  @Test
  void readsAnUnquotedTsvValueThatStartsWithAQuote() throws IOException {
    String text = "request_id\tname\n1\t\"a\n2\t\"b\" c\n";
    assertThatThrownBy(() -> readRows(text)).hasMessageContaining("--literal-quotes");
    dialect = new TableReader.Dialect(0, 0, false, true, null);
    assertThat(readRows(text)).containsExactly("1=\"a", "2=\"b\" c");
  }

  @Test
  void dropsADosEndOfFileMarkAfterTheLastValue() throws IOException {
    assertThat(readRows("request_id,name\r\n1,a\032\r\n2,b\032")).containsExactly("1=a\032", "2=b");
  }

  @Test
  void readsAPipeTwice() throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    FutureTask<Path> writer = new FutureTask<>(() -> Files.writeString(pipe, "request_id\n7\n"));
    Thread.ofPlatform().start(writer);
    try (TextFile text = TextFile.open(pipe, encoding)) {
      for (int pass = 0; pass < 2; pass++) {
        try (TableReader reader = TableReader.open(text, dialect, List.of("request_id"))) {
          assertThat(reader.readRow().getCell(0).text()).isEqualTo("7");
        }
      }
    }
    writer.get();
  }
}
