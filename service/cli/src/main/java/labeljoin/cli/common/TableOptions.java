package labeljoin.cli.common;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import labeljoin.connectors.parquet.ParquetTable;
import labeljoin.connectors.table.DirectoryTable;
import labeljoin.connectors.table.FileSnapshot;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableReader;
import labeljoin.connectors.table.TextFile;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that state what a file's content leaves ambiguous. */
public final class TableOptions {
  private static final int MAX_FOOTER_ROW_COUNT = 100;

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description =
          "For ambiguous times: dmy, mdy, ymd, epoch_seconds, epoch_millis or spreadsheet.")
  private TimeParser.Format format = TimeParser.Format.AUTO;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times without an offset. Default: UTC.")
  private @Nullable ZoneId zone;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The encoding of a file without a byte-order mark, such as windows-1252.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--title-rows",
      paramLabel = "N",
      description =
          "How many lines at the start of a CSV file are titles, although they look like data.")
  private int titleLineCount;

  @Option(
      names = "--footer-rows",
      paramLabel = "N",
      description = "How many rows at the end of a CSV file hold totals, and not data.")
  private int footerRowCount;

  @Option(
      names = "--backslash-escapes",
      description = "For a CSV file that puts a backslash before a quote inside a value.")
  private boolean backslashEscapes;

  @Option(
      names = "--literal-quotes",
      description = "For a file that quotes no values, so that one may start with a quote.")
  private boolean literalQuotes;

  @Option(
      names = "--padding",
      paramLabel = "ACTION",
      description = "For white space inside the quotes of an id or a string: keep or strip.")
  private TableReader.@Nullable Padding padding;

  /**
   * Opens a directory of part files, or a Parquet or text file, which its first bytes tell apart.
   */
  public Table openTable(Path path) throws IOException {
    TableReader.Dialect dialect = getDialect();
    if (Files.isDirectory(path)) {
      return new DirectoryTable(path, this::openFile);
    }
    return Files.isRegularFile(path) && !path.toString().equals("-")
        ? openFile(FileSnapshot.open(path))
        : new Table.Delimited(TextFile.open(path, encoding), dialect);
  }

  private Table openFile(FileSnapshot file) throws IOException {
    return ParquetTable.isParquet(file)
        ? new ParquetTable(file)
        : new Table.Delimited(new TextFile(file, encoding), getDialect());
  }

  private TableReader.Dialect getDialect() {
    if (footerRowCount < 0 || footerRowCount > MAX_FOOTER_ROW_COUNT) {
      throw new UsageException("--footer-rows must be from 0 to " + MAX_FOOTER_ROW_COUNT);
    } else if (titleLineCount < 0) {
      throw new UsageException("--title-rows must not be negative");
    }
    return new TableReader.Dialect(
        titleLineCount, footerRowCount, backslashEscapes, literalQuotes, padding);
  }

  public TimeColumns createTimeColumns(List<String> names) {
    return new TimeColumns(names, format, zone);
  }

  public TimeParser createTimeParser() {
    return new TimeParser(format, Objects.requireNonNullElse(zone, ZoneOffset.UTC));
  }
}
