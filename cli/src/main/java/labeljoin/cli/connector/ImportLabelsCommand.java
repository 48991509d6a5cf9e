package labeljoin.cli.connector;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.api.v1.LabelValue;
import labeljoin.cli.TimeOptions;
import labeljoin.cli.UsageException;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.label.LabelFile;
import labeljoin.connectors.label.LabelImport;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.label.LabelValues;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports a file of labels. */
@Command(
    name = "import",
    description = {
      "Imports labels from a CSV or NDJSON file, plain or gzip.",
      "Every row is checked before any is sent. Importing a file again changes nothing."
    })
final class ImportLabelsCommand extends ConnectorCommand {
  private static final int PROGRESS_BAR_WIDTH = 30;

  @Parameters(paramLabel = "FILE", description = "The file of labels.")
  private Path file;

  @Option(
      names = "--source",
      required = true,
      paramLabel = "NAME",
      description = "The label source.")
  private String source;

  @Option(
      names = "--partition",
      split = ",",
      defaultValue = "0",
      paramLabel = "N",
      description = "The source partitions that the file covers. Each gets the watermark.")
  private List<Integer> partitions = new ArrayList<>();

  @Option(names = "--id-column", paramLabel = "NAME", description = "The column of request ids.")
  private String idColumn = "request_id";

  @Option(names = "--time-column", paramLabel = "NAME", description = "The column of label times.")
  private String timeColumn = "label_time";

  @Option(
      names = "--label-column",
      paramLabel = "NAME",
      description = "The column of labels: fraud, legit, declined, 1 or 0.")
  private String labelColumn = "label";

  @Option(
      names = "--revision-column",
      paramLabel = "NAME",
      description = "The column of revisions, if the file has it.")
  private String revisionColumn = "revision";

  @Option(
      names = "--label",
      paramLabel = "VALUE",
      description = "The label of every row, for a file without a label column.")
  private @Nullable String fixedLabel;

  @Mixin private final TimeOptions times = new TimeOptions();

  @Option(
      names = "--watermark",
      paramLabel = "TIME",
      description =
          "Declares, once the whole file is stored, that no label up to this RFC 3339 time is still to come.")
  private @Nullable String watermark;

  @Override
  void runCommand() throws IOException {
    Long watermarkTime = watermark == null ? null : Times.parseTime("--watermark", watermark);
    LabelValue fixedValue =
        fixedLabel == null
            ? null
            : LabelValues.find(fixedLabel)
                .orElseThrow(() -> new UsageException("--label must be fraud, legit or declined"));
    LabelFile labels =
        new LabelFile(
            file,
            new LabelFile.Mapping(idColumn, timeColumn, labelColumn, revisionColumn, fixedValue),
            times.createParser());
    try (LabeljoinClient client = connect()) {
      LabelImport.run(
          labels,
          new LabelSink(client, source),
          partitions,
          watermarkTime,
          sentCount -> printProgress(sentCount, labels.getRowCount()));
    } finally {
      System.err.println();
    }
    System.out.println(
        "Imported "
            + labels.getRowCount()
            + " labels"
            + (watermarkTime == null ? "" : ", then watermark " + Times.formatTime(watermarkTime)));
  }

  private static void printProgress(long sentCount, long rowCount) {
    int filledWidth = (int) (PROGRESS_BAR_WIDTH * sentCount / Math.max(1, rowCount));
    System.err.printf(
        Locale.ROOT,
        "\r[%s%s] %,d of %,d",
        "#".repeat(filledWidth),
        " ".repeat(PROGRESS_BAR_WIDTH - filledWidth),
        sentCount,
        rowCount);
  }
}
