package labeljoin.cli.connector;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.ProgressLine;
import labeljoin.cli.common.TableOptions;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.JsonObjects;
import labeljoin.connectors.label.LabelFile;
import labeljoin.connectors.label.LabelImport;
import labeljoin.connectors.label.LabelMapping;
import labeljoin.connectors.label.LabelMatches;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.label.LabelValues;
import labeljoin.connectors.table.Table;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Imports a file of labels. */
@Command(
    name = "import",
    description = {
      "Imports labels from a Parquet file, or a CSV or NDJSON file, plain or gzip.",
      "Every row is checked before any is sent. Importing a file again changes nothing."
    })
final class ImportLabelsCommand extends ConnectorCommand {

  @Parameters(
      paramLabel = "FILE",
      description = "The file of labels, a directory of part files, or - for the standard input.")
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
      paramLabel = "N",
      description =
          "The source partitions that the file covers. Each gets the watermark. Default: 0.")
  private List<Integer> namedPartitions = new ArrayList<>();

  @Option(names = "--id-column", paramLabel = "NAME", description = "The column of request ids.")
  private String idColumn = "request_id";

  @Option(
      names = "--alias-column",
      paramLabel = "NAME",
      description = "The column of aliases, for a file without request ids.")
  private @Nullable String aliasColumn;

  @Option(
      names = "--mapping",
      paramLabel = "FILE",
      description =
          "A YAML file that converts another system's NDJSON events to labels. It replaces the column options.")
  private @Nullable Path mappingFile;

  @Spec private @Nullable CommandSpec commandSpec;

  @Option(
      names = "--time-column",
      paramLabel = "NAME",
      defaultValue = "label_time",
      description =
          "The column of label times. Repeat it if the date, time of day or zone has its own column.")
  private List<String> timeColumns = new ArrayList<>();

  @Option(
      names = "--label-column",
      paramLabel = "NAME",
      description = "The column of labels: fraud, legit, declined, withdrawn, 1 or 0.")
  private String labelColumn = "label";

  @Option(
      names = "--revision-column",
      paramLabel = "NAME",
      description = "The column of revisions. Default: revision, if the file has it.")
  private @Nullable String revisionColumn;

  @Option(
      names = "--label-id-column",
      paramLabel = "NAME",
      description =
          "The column of ids that a label shares with its corrections, such as disputes'.")
  private @Nullable String labelIdColumn;

  @Option(
      names = "--event-time-column",
      paramLabel = "NAME",
      description = "The column of the payments' times, to the millisecond.")
  private @Nullable String eventTimeColumn;

  @Option(
      names = "--label",
      paramLabel = "VALUE",
      description = "The label of every row, for a file without a label column.")
  private @Nullable String fixedLabel;

  @Option(
      names = "--exclude",
      split = ",",
      paramLabel = "NAME",
      description = "label_id or event_time, if that column means something else in this file.")
  private List<String> excludedColumns = new ArrayList<>();

  @Mixin private final TableOptions table = new TableOptions();

  @Mixin private final ImportOptions options = new ImportOptions();

  @Override
  void runCommand() throws IOException {
    Long watermarkTime = options.parseWatermark();
    LabelFile.Mapping mapping = createMapping();
    try (Table input = table.openTable(file);
        LabeljoinClient client = connect()) {
      LabelSink sink = new LabelSink(client, source);
      List<Integer> partitions = namedPartitions.isEmpty() ? List.of(0) : namedPartitions;
      partitions.forEach(sink::checkPartition);
      LabelFile.TimeRange range = sink.readLabelTimeRange(options.skipsExpired);
      options.checkWatermark(range.maxTime());
      LabelFile labels = new LabelFile(input, mapping, range);
      try (ProgressLine progress = new ProgressLine()) {
        LabelImport.run(
            labels,
            sink,
            partitions,
            /* isOnePartitionNamed= */ namedPartitions.size() == 1,
            watermarkTime,
            sentCount -> progress.updateCount(sentCount, labels.getRowCount()));
      }
      System.out.println(
          "Imported "
              + labels.getRowCount()
              + " labels"
              + (watermarkTime == null
                  ? ""
                  : ", then watermark " + Times.formatTime(watermarkTime)));
      if (labels.getExpiredRowCount() > 0) {
        System.out.println("Skipped " + labels.getExpiredRowCount() + " expired labels");
      }
      if (labels.getSkippedLineCount() > 0) {
        System.out.println(
            "Skipped " + labels.getSkippedLineCount() + " events by the mapping's rules");
      }
      printMatches(labels, mapping.aliased());
    }
  }

  private LabelFile.Mapping createMapping() throws IOException {
    if (mappingFile != null) {
      refuseOptions(
          "--mapping",
          "--id-column",
          "--alias-column",
          "--time-column",
          "--time-format",
          "--time-zone",
          "--label-column",
          "--revision-column",
          "--label-id-column",
          "--event-time-column",
          "--exclude",
          "--label");
      return LabelFile.Mapping.createForEvents(LabelMapping.readFile(mappingFile));
    }
    if (aliasColumn != null) {
      refuseOptions("--alias-column", "--id-column");
    }
    return new LabelFile.Mapping(
        aliasColumn == null ? idColumn : aliasColumn,
        table.createTimeColumns(timeColumns),
        labelColumn,
        revisionColumn,
        labelIdColumn,
        eventTimeColumn == null ? null : table.createTimeColumns(List.of(eventTimeColumn)),
        fixedLabel == null ? null : LabelValues.parseValue(fixedLabel),
        aliasColumn != null,
        null,
        excludedColumns);
  }

  private void refuseOptions(String givenName, String... excludedNames) {
    CommandLine commandLine = Objects.requireNonNull(commandSpec).commandLine();
    for (String name : excludedNames) {
      if (commandLine.getParseResult().hasMatchedOption(name)) {
        throw new ConnectorException(name + " cannot be used with " + givenName);
      }
    }
  }

  /** The labels are stored by now, so a join that is down does not fail the command. */
  private void printMatches(LabelFile labels, boolean aliased) throws IOException {
    String keyName = aliased ? "alias" : "request_id";
    String path = "/v1/held-labels?flush=true&source=" + OperatorClient.encodeSegment(source);
    LabelMatches matches;
    try (OperatorClient http = connectOverHttp()) {
      matches =
          LabelMatches.count(
              labels,
              consumer ->
                  http.readLines(
                      path, line -> consumer.test(JsonObjects.parse(line).path(keyName).asText())));
    } catch (ClusterException e) {
      System.out.println("How many of them matched a payment is unknown: " + e.getMessage());
      return;
    }
    System.out.println(
        (labels.getRowCount() - matches.getHeldCount())
            + " of "
            + labels.getRowCount()
            + (aliased ? " name a known alias" : " matched a payment"));
    LabelFile.Row held = matches.getFirstHeldRow();
    if (held != null) {
      System.out.println(
          "The others are held until %s arrives. The first is %s, on line %d of %s"
              .formatted(
                  aliased ? "their alias" : "a payment with their id",
                  ServiceException.quoteName(held.getKey()),
                  held.lineNumber(),
                  held.path()));
    }
  }
}
