package labeljoin.cli.connector;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import labeljoin.api.v1.Alias;
import labeljoin.api.v1.AliasBatch;
import labeljoin.cli.common.TableOptions;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.NamedRow;
import labeljoin.connectors.table.RowReader;
import labeljoin.connectors.table.Table;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that send aliases. */
@Command(
    name = "aliases",
    description = "Ties other systems' keys to request ids.",
    subcommands = AliasesCommand.ImportAliases.class)
public final class AliasesCommand {
  @Command(
      name = "import",
      description = {
        "Imports aliases from a CSV or Parquet file.",
        "Every row is checked before any is sent. Importing a file again changes nothing."
      })
  static final class ImportAliases extends ConnectorCommand {
    private static final int BATCH_SIZE = 10_000;

    @Parameters(paramLabel = "FILE", description = "The file, or - for the standard input.")
    private Path file;

    @Option(names = "--alias-column", paramLabel = "NAME", description = "The column of aliases.")
    private String aliasColumn = "alias";

    @Option(names = "--id-column", paramLabel = "NAME", description = "The column of request ids.")
    private String idColumn = "request_id";

    @Option(
        names = "--watermark",
        paramLabel = "TIME",
        description =
            "Declares, once the whole file is stored, that no alias of a payment up to this RFC 3339 time is still to come.")
    private @Nullable String watermark;

    @Mixin private final TableOptions tableOptions = new TableOptions();

    @Override
    void runCommand() throws IOException {
      Long watermarkTime = watermark == null ? null : Times.parseTime("--watermark", watermark);
      try (Table table = tableOptions.openTable(file);
          LabeljoinClient client = connect()) {
        long rowCount = readAliases(table, _ -> {});
        AliasBatch.Builder batch = AliasBatch.newBuilder();
        readAliases(
            table,
            alias -> {
              if (batch.addAliases(alias).getAliasesCount() == BATCH_SIZE) {
                sendBatch(client, batch);
              }
            });
        sendBatch(client, batch);
        System.out.println("Imported " + rowCount + " aliases");
        if (watermarkTime != null) {
          sendBatch(client, batch.setWatermarkMs(watermarkTime));
          System.out.println("Sent watermark " + Times.formatTime(watermarkTime));
        }
      }
    }

    private static void sendBatch(LabeljoinClient client, AliasBatch.Builder batch) {
      LabelSink.await(client.sendAliases(batch.build()));
      batch.clear();
    }

    /** Returns the number of rows. */
    private long readAliases(Table table, Consumer<Alias> consumer) throws IOException {
      try (RowReader rows = table.openRows(List.of(aliasColumn, idColumn))) {
        rows.checkTitles(
            row ->
                !row.getCell(aliasColumn).text().isEmpty()
                    && !row.getCell(idColumn).text().isEmpty());
        long rowCount = 0;
        for (NamedRow row = rows.readRow(); row != null; row = rows.readRow(), rowCount++) {
          consumer.accept(
              Alias.newBuilder()
                  .setAlias(parseKey(row.getStringCell(aliasColumn)))
                  .setRequestId(parseKey(row.getStringCell(idColumn)))
                  .build());
        }
        return rowCount;
      }
    }

    /** An alias is for good, so a key that an export has damaged must not become one. */
    private static String parseKey(Cell cell) {
      String key = cell.parseId();
      cell.checkExportedId("send it to /v1/aliases");
      return key;
    }
  }
}
