package labeljoin.cli.connector;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.SourceInfo;
import labeljoin.cli.common.PaymentOptions;
import labeljoin.cli.common.ProgressLine;
import labeljoin.cli.common.UsageException;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.payment.PaymentImport;
import labeljoin.connectors.payment.PaymentTable;
import labeljoin.connectors.table.Table;
import labeljoin.core.config.Times;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports a table of past payments and their labels. */
@Command(
    name = "import",
    sortOptions = false,
    description = {
      "Imports past payments and their labels from a CSV or Parquet file, so that the first models know the true fraud rate and the labels' delays.",
      "Every row is checked before any is sent. Importing a file again changes nothing."
    })
final class ImportPaymentsCommand extends ConnectorCommand {
  @Parameters(
      paramLabel = "FILE",
      description = "The payments, in any order, or - for CSV on the standard input.")
  private Path file;

  @Mixin private PaymentOptions columns = new PaymentOptions();

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "The source of every label. Default: each row's, in --source-column.")
  private @Nullable String source;

  @Option(
      names = "--source-column",
      paramLabel = "NAME",
      description = "The column that names each label's source.")
  private String sourceColumn = "label_source";

  @Mixin private final ImportOptions options = new ImportOptions();

  @Override
  void runCommand() throws IOException {
    Long watermarkTime = options.parseWatermark();
    try (Table table = columns.getTableOptions().openTable(file);
        LabeljoinClient client = connect()) {
      List<SourceInfo> sources = LabelSink.await(client.getDiscovery()).getSourcesList();
      List<String> sourceNames = sources.stream().map(SourceInfo::getName).toList();
      if (source != null && !sourceNames.contains(source)) {
        throw new UsageException(
            "--source " + source + " is unknown; the sources are " + sourceNames);
      }
      try (PaymentImport paymentImport =
          new PaymentImport(
              client,
              table,
              columns.createImportMapping(source == null ? sourceColumn : null),
              new PaymentImport.Settings(source, options.skipsExpired),
              sourceNames)) {
        options.checkWatermark(paymentImport.getTimeRange().maxTime());
        describeColumns(paymentImport.getPayments(), client);
        sendPayments(paymentImport);
      }
      if (watermarkTime == null) {
        System.out.println(
            "Training waits for each source's watermark; pass --watermark once every past label is stored");
      } else {
        sendWatermarks(client, sources, watermarkTime);
      }
    }
  }

  private static void describeColumns(PaymentTable payments, LabeljoinClient client) {
    List<String> found = payments.getFeatures().stream().map(Schema.Feature::name).toList();
    List<String> absent =
        client.getSchema().getFeatures().stream()
            .filter(feature -> !feature.getRetired() && !found.contains(feature.getName()))
            .map(FeatureInfo::getName)
            .toList();
    if (!absent.isEmpty()) {
      System.out.println("These features have no column, and are stored as missing: " + absent);
    }
    if (!payments.getIgnoredColumns().isEmpty()) {
      System.out.println(
          "These columns are no feature of the cluster, and are left out: "
              + payments.getIgnoredColumns());
    }
  }

  private static void sendPayments(PaymentImport paymentImport) throws IOException {
    long rowCount = paymentImport.getPayments().getRowCount();
    PaymentImport.Counts counts;
    try (TemporaryDisks disks = new TemporaryDisks();
        ProgressLine progress = new ProgressLine()) {
      counts =
          paymentImport.run(
              disks::createDisk,
              sent -> progress.updateCount(sent.paymentCount() + sent.expiredCount(), rowCount));
    }
    System.out.println(
        "Imported " + counts.paymentCount() + " payments and " + counts.labelCount() + " labels");
    if (counts.expiredCount() > 0) {
      System.out.println("Skipped " + counts.expiredCount() + " expired payments");
    }
  }

  /**
   * Puts the fastest source last. It counts for every window, so no model is trained on the short
   * windows alone.
   */
  static List<SourceInfo> orderForWatermarks(List<SourceInfo> sources) {
    return sources.stream()
        .sorted(Comparator.comparingLong(SourceInfo::getMinDelayMs).reversed())
        .toList();
  }

  private static void sendWatermarks(LabeljoinClient client, List<SourceInfo> sources, long time) {
    for (SourceInfo source : orderForWatermarks(sources)) {
      new LabelSink(client, source.getName())
          .sendWatermark(IntStream.range(0, source.getPartitionCount()).boxed().toList(), time);
    }
    System.out.println("Sent the watermark " + Times.formatTime(time) + " for every source");
  }
}
