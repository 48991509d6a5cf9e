package labeljoin.cli.load;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import labeljoin.cli.common.ConnectionOptions;
import labeljoin.cli.common.PaymentOptions;
import labeljoin.cli.common.ProgressLine;
import labeljoin.cli.common.UsageException;
import labeljoin.cli.connector.TemporaryDisks;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.payment.FileAggregates;
import labeljoin.connectors.sort.ExternalSorter;
import labeljoin.connectors.table.Cell;
import labeljoin.connectors.table.SpreadsheetText;
import labeljoin.connectors.table.Table;
import labeljoin.connectors.table.TableException;
import labeljoin.connectors.table.TimeParser;
import labeljoin.core.config.Times;
import labeljoin.core.record.LabelValue;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.ImportClient;
import labeljoin.workload.replay.PastPayment;
import labeljoin.workload.replay.RankingQuality;
import labeljoin.workload.replay.Replay;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plays a table of past payments through a cluster. */
@Command(
    name = "replay",
    sortOptions = false,
    description = {
      "Plays a CSV or Parquet file of past payments through a cluster, with delayed labels. It writes the served scores, audits the run, and reports ROC AUC and average precision.",
      "It starts a cluster that fits the file, or uses the one at --url."
    })
public final class ReplayCommand extends LoadCommand {
  private static final int MAX_DEFAULT_BATCH_COUNT = 100;
  private static final int CHECKED_ID_COUNT = 200;
  private static final long[] BATCH_LENGTHS = {
    Pipeline.MINUTE,
    15 * Pipeline.MINUTE,
    Pipeline.HOUR,
    6 * Pipeline.HOUR,
    Pipeline.DAY,
    7 * Pipeline.DAY
  };

  @Parameters(paramLabel = "FILE", description = "The payments, in any order.")
  private Path file;

  @Mixin private PaymentOptions columns = new PaymentOptions();

  @Option(
      names = "--label-delay",
      paramLabel = "DURATION",
      description =
          "How long after a payment its label arrives, such as 7d. Give this or --label-time-column.")
  private @Nullable String labelDelay;

  @Option(
      names = "--batch",
      paramLabel = "DURATION",
      description = "The event time between waits for a new model. Default: at most 100 batches.")
  private @Nullable String batch;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "A CSV of each row's served score.")
  private @Nullable Path outputFile;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Report the ranking quality from this time on.")
  private @Nullable String fromTime;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Report the ranking quality before this time.")
  private @Nullable String toTime;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description = "The label source. Default: the cluster's last whose min_delay fits.")
  private @Nullable String source;

  @Option(
      names = "--print-config",
      description = "Print a cluster configuration that fits the file, and exit.")
  private boolean printsConfig;

  @Mixin private TemporaryCluster.Options local = new TemporaryCluster.Options();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  private final ProgressLine progress = new ProgressLine();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (outputFile != null
        && Files.exists(outputFile)
        && Files.exists(file)
        && Files.isSameFile(outputFile, file)) {
      throw new UsageException("--output must not be the input file, " + file);
    }
    if ((labelDelay != null) == columns.hasLabelTimes()) {
      throw new UsageException("give either --label-delay or --label-time-column");
    }
    try (ExternalSorter sorter = ReplayFile.createSorter()) {
      return connection.isGiven() && !printsConfig
          ? runOnGivenCluster(sorter)
          : runOnOwnCluster(sorter);
    }
  }

  private ReplayFile readTable(
      @Nullable List<Pipeline.Feature> clusterFeatures, ExternalSorter sorter) throws IOException {
    try (Table table = columns.getTableOptions().openTable(file)) {
      return new ReplayFile(
          table,
          columns.createReplayMapping(),
          clusterFeatures,
          labelDelay == null ? null : Times.parseDuration("--label-delay", labelDelay),
          sorter);
    }
  }

  private int runOnGivenCluster(ExternalSorter sorter) throws IOException, InterruptedException {
    try (HttpCluster cluster = new HttpCluster(connection.getEndpoints())) {
      ReplayFile table = readTable(cluster.getPipeline().features(), sorter);
      String sourceName = chooseSource(cluster.getPipeline(), table);
      return replay(cluster, table, createSettings(table, sourceName));
    }
  }

  private int runOnOwnCluster(ExternalSorter sorter) throws IOException, InterruptedException {
    ReplayFile table = readTable(null, sorter);
    Replay.Settings settings = createSettings(table, source == null ? "file" : source);
    String config = Replay.formatConfig(table.getFeatures(), table, settings);
    if (printsConfig) {
      printConfig(config);
      return 0;
    }
    try (TemporaryCluster nodes = new TemporaryCluster(local, config)) {
      return nodes.run(cluster -> replay(cluster, table, settings));
    }
  }

  private String chooseSource(Pipeline pipeline, ReplayFile table) {
    long delay = table.getMinDelayMillis();
    if (delay > pipeline.getLongestWindow().lengthMillis()) {
      throw new UsageException(
          "the labels' delay exceeds the cluster's longest window, "
              + pipeline.getLongestWindow().name());
    }
    return pipeline.sources().reversed().stream()
        .filter(candidate -> candidate.minDelayMillis() <= delay)
        .map(Pipeline.Source::name)
        .filter(name -> source == null || name.equals(source))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "the cluster has no label source"
                        + (source == null ? "" : " " + source)
                        + " with a min_delay of at most the labels' delay"));
  }

  private Replay.Settings createSettings(ReplayFile table, String sourceName) {
    long span = table.getLastEventTime() - table.getFirstEventTime();
    long batchMillis =
        batch != null
            ? Times.parseDuration("--batch", batch)
            : Arrays.stream(BATCH_LENGTHS)
                .filter(length -> span / length < MAX_DEFAULT_BATCH_COUNT)
                .findFirst()
                .orElse(span / MAX_DEFAULT_BATCH_COUNT);
    if (batchMillis == 0) {
      throw new UsageException("--batch must be longer than 0");
    }
    return new Replay.Settings(
        sourceName, table.getMinDelayMillis(), table.getMaxDelayMillis(), batchMillis);
  }

  private int replay(HttpCluster cluster, ReplayFile table, Replay.Settings settings)
      throws IOException, InterruptedException {
    long from = parseBound("--from", fromTime, Long.MIN_VALUE);
    long to = parseBound("--to", toTime, Long.MAX_VALUE);
    String replayedId = findStoredId(cluster, table);
    Set<Integer> modelVersions = new HashSet<>();
    AuditReport audit;
    try (Writer output =
            outputFile == null ? Writer.nullWriter() : Files.newBufferedWriter(outputFile);
        CsvWriter scores = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output)) {
      scores.writeRecord("request_id", "event_time", "label", "score", "model_version");
      Replay replay =
          new Replay(
              cluster,
              settings,
              table,
              Runtime.getRuntime().maxMemory() / 3,
              (payment, reply) -> {
                writeScore(scores, payment, reply);
                modelVersions.add(reply.modelVersion());
                if (!payment.isDeclined()
                    && payment.getEventTime() >= from
                    && payment.getEventTime() < to) {
                  table.addScore(reply.score(), payment.isFraud());
                }
              },
              progress::update);
      describeReplay(table, settings, replay);
      audit =
          cluster.getPipeline().aggregates().isEmpty()
              ? replay.run()
              : replayWithAggregates(cluster, table, replay);
    }
    progress.printMessage("Scored by " + modelVersions.size() + " model versions");
    System.out.print(audit);
    RankingQuality quality = table.measureQuality();
    System.out.printf(
        Locale.ROOT, "%,d rows, %,d fraud: ", quality.rowCount(), quality.fraudCount());
    if (replayedId != null) {
      System.out.println(
          "the quality is unknown, since the cluster already had request id "
              + replayedId
              + ", and its models may have learned these labels; replay on a new cluster");
    } else {
      System.out.printf(
          Locale.ROOT,
          "ROC AUC %.4f, average precision %.4f%s%n",
          quality.rocAuc(),
          quality.averagePrecision(),
          cluster.getInitialStatus().hasData()
              ? "; too high if the cluster's earlier data had these payments under other ids"
              : "");
    }
    return audit.isPassed() ? 0 : 1;
  }

  /** Returns one of a sample of the file's ids for which the cluster has a record, or null. */
  private static @Nullable String findStoredId(HttpCluster cluster, ReplayFile table) {
    if (!cluster.getInitialStatus().hasData()) {
      return null;
    }
    cluster.flush();
    long stride = Math.ceilDiv(table.getCount(), CHECKED_ID_COUNT);
    Iterator<PastPayment> payments = table.readPayments().iterator();
    for (long index = 0; payments.hasNext(); index++) {
      String requestId = payments.next().request().requestId();
      if (index % stride == 0 && !cluster.getPrediction(requestId).records().isEmpty()) {
        return requestId;
      }
    }
    return null;
  }

  private AuditReport replayWithAggregates(HttpCluster cluster, ReplayFile table, Replay replay)
      throws IOException, InterruptedException {
    try (ImportClient client = new ImportClient(cluster);
        TemporaryDisks disks = new TemporaryDisks();
        FileAggregates aggregates =
            new FileAggregates(
                client.getClient(),
                LabelSink.await(client.getClient().getDiscovery()),
                disks::createDisk)) {
      progress.printMessage("Computing each row's aggregates");
      aggregates.addRows(
          0, table.readPayments().map(payment -> toRow(payment, replay.getTimeShift())));
      aggregates.computeValues(cluster.flush());
      AuditReport audit = replay.run(client, aggregates::readValuesByName);
      aggregates.waitUntilApplied(cluster.flush());
      return audit;
    }
  }

  private static FileAggregates.Row toRow(PastPayment payment, long timeShift) {
    ScoreRequest request = payment.request();
    return new FileAggregates.Row(
        request.requestId(),
        request.eventTime() + timeShift,
        request.merchantId(),
        request.features()::get,
        payment.isFraud()
            ? FileAggregates.createLabelEvent(
                request.requestId(),
                payment.labelTime() + timeShift,
                LabelValue.FRAUD,
                0,
                payment.dateOnly())
            : null);
  }

  private void describeReplay(ReplayFile table, Replay.Settings settings, Replay replay) {
    progress.printMessage(
        String.format(
            Locale.ROOT,
            "%,d rows from %s to %s, in batches of %s; %d features, of which strings: %s",
            table.getCount(),
            Times.formatTime(table.getFirstEventTime()),
            Times.formatTime(table.getLastEventTime()),
            Pipeline.formatDuration(settings.batchMillis()),
            table.getFeatures().size(),
            table.getFeatures().stream()
                .filter(f -> f.type().equals("string"))
                .map(Pipeline.Feature::name)
                .toList()));
    if (replay.getTimeShift() != 0) {
      progress.printMessage(
          "Times are sent shifted by "
              + replay.getTimeShift() / Pipeline.DAY
              + " days, to fit the cluster's clock and retention");
    }
    if (!replay.waitsForModels()) {
      progress.printMessage(
          "The cluster trains too rarely to learn between batches; --print-config shows a faster clock");
    }
  }

  private long parseBound(String option, @Nullable String text, long defaultTime) {
    if (text == null) {
      return defaultTime;
    }
    Cell cell = new Cell(text, file, 0, option);
    TimeParser parser = columns.getTableOptions().createTimeParser();
    try {
      parser.observe(cell);
      return parser.parse(cell);
    } catch (TableException e) {
      throw new UsageException(
          option + " must be a time such as 2026-01-31 or 2026-01-31T14:30:00Z", e);
    }
  }

  private static void writeScore(CsvWriter writer, PastPayment payment, ScoreReply reply) {
    writer.writeRecord(
        SpreadsheetText.escapeFormula(payment.request().requestId()),
        Times.formatTime(payment.getEventTime()),
        payment.isDeclined() ? "declined" : payment.isFraud() ? "1" : "0",
        String.valueOf(reply.score()),
        String.valueOf(reply.modelVersion()));
  }
}
