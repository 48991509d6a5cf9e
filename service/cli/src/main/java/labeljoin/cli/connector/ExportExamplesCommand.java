package labeljoin.cli.connector;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.api.v1.AggregateInfo;
import labeljoin.api.v1.Discovery;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.ExampleChangesRequest;
import labeljoin.api.v1.ExamplesRequest;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.cli.common.UsageException;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.label.LabelSink;
import labeljoin.connectors.parquet.ParquetExport;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Exports examples as Parquet. */
@Command(
    name = "export",
    description =
        "Writes examples as of one cut, or their changes since another, to a Parquet file that appears whole or not at all.")
final class ExportExamplesCommand extends ConnectorCommand {
  @Option(
      names = "--window",
      paramLabel = "NAME",
      description =
          "A window, such as 60d; or `newest` for each prediction once, with the longest window that has its example.")
  private @Nullable String window;

  @Option(
      names = "--after-cut",
      paramLabel = "N",
      description =
          "Writes the change feed instead: each example or revision of the later cuts, of every window by default.")
  private @Nullable Long afterCut;

  @Option(
      names = "--for-training",
      description =
          "Leaves out the log-only and the retired features, and gives weight 0 to each payment whose decision is decline, or, except in the change feed, that any source labels declined.")
  private boolean forTraining;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The file to write or replace.")
  private Path output;

  @Option(names = "--cut", paramLabel = "N", description = "Default: the newest joined cut.")
  private @Nullable Long cut;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The earliest event time, inclusive (RFC 3339).")
  private @Nullable String fromTime;

  @Option(names = "--to", paramLabel = "TIME", description = "The latest event time, exclusive.")
  private @Nullable String toTime;

  @Option(names = "--shard", paramLabel = "N", description = "Which shard to write, from 0.")
  private @Nullable Integer shard;

  @Option(
      names = "--shard-count",
      paramLabel = "N",
      description = "Splits the examples among this many exports. Give each the same --cut.")
  private int shardCount = 1;

  @Override
  void runCommand() throws IOException {
    if (shardCount < 1) {
      throw new UsageException("--shard-count must be at least 1, but is " + shardCount);
    } else if (shard == null && shardCount > 1) {
      throw new UsageException("--shard-count needs --shard");
    }
    Function<LabeljoinClient, Iterator<ExampleBatch>> query =
        afterCut == null ? createExampleQuery() : createChangeQuery(afterCut);
    try (LabeljoinClient client = connect()) {
      ParquetExport.Result result =
          ParquetExport.export(
              client,
              () -> query.apply(client),
              forTraining
                  ? new ParquetExport.Options(
                      listUntrainableNames(LabelSink.await(client.getDiscovery())), true)
                  : ParquetExport.Options.NONE,
              output);
      System.out.println(
          "Wrote " + result.rowCount() + " examples as of cut " + result.cut() + " to " + output);
    }
  }

  private static Set<String> listUntrainableNames(Discovery discovery) {
    return Stream.concat(
            discovery.getFeaturesList().stream()
                .filter(
                    feature ->
                        feature.getLogOnly() || feature.getRetiring() || feature.getRetired())
                .map(FeatureInfo::getName),
            discovery.getAggregatesList().stream()
                .filter(aggregate -> Set.of("retiring", "retired").contains(aggregate.getState()))
                .map(AggregateInfo::getName))
        .collect(Collectors.toSet());
  }

  private Function<LabeljoinClient, Iterator<ExampleBatch>> createExampleQuery() {
    if (window == null) {
      throw new UsageException("--window or --after-cut is required");
    }
    ExamplesRequest.Builder request =
        ExamplesRequest.newBuilder()
            .setWindow(window)
            .setShard(shard == null ? 0 : shard)
            .setShardCount(shardCount);
    if (cut != null) {
      request.setCut(cut);
    }
    if (fromTime != null) {
      request.setFromTimeMs(Times.parseTime("--from", fromTime));
    }
    if (toTime != null) {
      request.setToTimeMs(Times.parseTime("--to", toTime));
    }
    return client ->
        client.readExamples(
            request.setOmitStoppedWeights(forTraining && isUpgradeFinalized(client)).build());
  }

  private static boolean isUpgradeFinalized(LabeljoinClient client) {
    boolean isFinalized =
        LabelSink.await(client.getStatus()).getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1;
    if (!isFinalized) {
      LoggerFactory.getLogger(ExportExamplesCommand.class)
          .warn(
              "until `labeljoin upgrade finalize`, a `declined` that another label overrides has weight 1");
    }
    return isFinalized;
  }

  private Function<LabeljoinClient, Iterator<ExampleBatch>> createChangeQuery(long firstCut) {
    if (fromTime != null || toTime != null) {
      throw new UsageException("--after-cut selects by cut, so it excludes --from and --to");
    }
    ExampleChangesRequest.Builder request =
        ExampleChangesRequest.newBuilder()
            .setAfterCut(firstCut)
            .setShard(shard == null ? 0 : shard)
            .setShardCount(shardCount);
    if (cut != null) {
      request.setCut(cut);
    }
    if (window != null) {
      request.setWindow(window);
    }
    return client -> client.readExampleChanges(request.build());
  }
}
