package labeljoin.cli.load;

import java.util.List;
import labeljoin.cli.common.UsageException;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.bench.BenchmarkSettings;
import labeljoin.workload.bench.Fault;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.TrafficGenerator;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options of {@code bench} that select the workload, and size the network workload. */
final class WorkloadOptions {
  private static final List<String> NETWORK_OPTIONS =
      List.of("--cards", "--past-payments", "--no-aggregates");
  private static final List<String> REFERENCE_OPTIONS =
      List.of("--pending", "--features", "--speed");

  private enum Workload {
    REFERENCE,
    NETWORK
  }

  @Option(
      names = "--workload",
      paramLabel = "WORKLOAD",
      description =
          "reference, or network: 152 features, 48 aggregates and an imported model of 500 trees, on the wall clock.")
  private Workload workload = Workload.REFERENCE;

  @Option(names = "--cards", paramLabel = "N", description = "The network workload's cards.")
  private int cardCount = 20_000_000;

  @Option(
      names = "--past-payments",
      paramLabel = "N",
      description =
          "The imported payments of each card. Use 0 on a cluster that has the history of an earlier run.")
  private int pastCountPerCard = 4;

  @Option(
      names = "--no-aggregates",
      description =
          "Send the network workload to a cluster without aggregates, to measure their cost.")
  private boolean omitsAggregates;

  boolean isNetwork() {
    return workload == Workload.NETWORK;
  }

  void validate(CommandSpec command, BenchmarkSettings settings) {
    for (String option : isNetwork() ? REFERENCE_OPTIONS : NETWORK_OPTIONS) {
      if (command.commandLine().getParseResult().hasMatchedOption(option)) {
        throw new UsageException(
            option + " needs --workload " + (isNetwork() ? "reference" : "network"));
      }
    }
    if (!isNetwork()) {
      return;
    } else if (settings.fault() == Fault.BURST) {
      throw new UsageException("--fault burst needs --workload reference");
    }
    LoadCommand.requireRange("--cards", cardCount, 1, 1_000_000_000);
    LoadCommand.requireRange("--past-payments", pastCountPerCard, 0, 1000);
    // The audit indexes payments with 31 bits.
    long seconds = settings.secondCount() + settings.warmupSeconds() + 1L;
    LoadCommand.requireRange(
        "the number of payments, --cards times --past-payments plus --rate times --seconds,",
        (double) ((long) cardCount * pastCountPerCard + settings.rate() * seconds),
        1,
        2_000_000_000);
  }

  Pipeline createPipeline(int featureCount, int partitionCount) {
    return isNetwork()
        ? CardNetwork.createPipeline(partitionCount, !omitsAggregates)
        : TrafficGenerator.createPipeline(featureCount, partitionCount);
  }

  CardNetwork createNetwork(BenchmarkSettings settings) {
    return new CardNetwork(
        settings.seed(), cardCount, pastCountPerCard, settings.rate(), settings.share().count());
  }

  void requirePipeline(HttpCluster cluster) {
    if (!isNetwork()) {
      LoadCommand.requireGeneratedPipeline(cluster, "bench");
      return;
    }
    Pipeline actual = cluster.getPipeline();
    Pipeline expected = createPipeline(0, actual.sources().getFirst().partitionCount());
    if (!actual.hasSameSchema(expected)
        || !actual.aggregates().equals(expected.aggregates())
        || cluster.getInitialStatus().speed() != 1) {
      throw new UsageException(
          "the cluster's configuration does not fit the network workload; start it with the output of `labeljoin bench --workload network"
              + (omitsAggregates ? " --no-aggregates" : "")
              + " --print-config`");
    }
  }
}
