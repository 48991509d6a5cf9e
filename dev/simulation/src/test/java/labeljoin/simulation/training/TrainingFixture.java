package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;
import labeljoin.core.model.TrainingProgress;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.Reproduction;
import labeljoin.node.NodeServices;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.simulation.SimulatedReader;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.ModelManifest;

/** A simulated cluster under {@link SteadyTraffic}. */
final class TrainingFixture {
  static final long TIMEOUT_MILLIS = 30_000;

  final Simulator simulator;
  final SimulatedCluster cluster;
  final SimulatedReader reader;
  final SteadyTraffic traffic;

  TrainingFixture(long seed, int nodeCount) {
    this(seed, nodeCount, SteadyTraffic.CONFIG_YAML);
  }

  TrainingFixture(long seed, int nodeCount, String configYaml) {
    this(seed, TestClusters.createSpec(nodeCount, ConfigParser.parse(configYaml)));
  }

  TrainingFixture(long seed, ClusterSpec spec) {
    this(new Simulator(seed, spec));
  }

  private TrainingFixture(Simulator simulator) {
    this.simulator = simulator;
    cluster = new SimulatedCluster(simulator);
    reader = new SimulatedReader(cluster);
    traffic = new SteadyTraffic(cluster);
  }

  /** Returns a cluster that has the protocol version of release 0.4.0. */
  static TrainingFixture createUnfinalized(long seed, int nodeCount, String configYaml) {
    Simulator simulator =
        new Simulator(seed, TestClusters.createSpec(nodeCount, ConfigParser.parse(configYaml)));
    simulator
        .getMetadata()
        .putEntry(
            "control.protocol-version",
            new Envelope("LJPV", 1).encode(ProtocolVersions.RELEASE_0_4));
    return new TrainingFixture(simulator);
  }

  /** Returns the most advanced progress that a responsive node knows. */
  TrainingProgress getProgress() {
    return simulator.getMachines().stream()
        .filter(SimulatedMachine::isResponsive)
        .map(machine -> cluster.getNode(machine.getId()).state().get(StateKeys.TRAINING_PROGRESS))
        .filter(Objects::nonNull)
        .max(
            Comparator.comparingInt(TrainingProgress::modelVersion)
                .thenComparingLong(TrainingProgress::trainedCut))
        .orElse(TrainingProgress.NONE);
  }

  void waitForProgress(
      String description, Predicate<TrainingProgress> condition, long timeoutMillis) {
    for (long waitedMillis = 0; !condition.test(getProgress()); waitedMillis += 50) {
      assertThat(waitedMillis)
          .as("waiting until %s: %s", description, getProgress())
          .isLessThan(timeoutMillis);
      simulator.runForMillis(50);
    }
  }

  void waitForVersions(int count, long timeoutMillis) {
    int version = getProgress().modelVersion() + count;
    waitForProgress(
        "version " + version + " is published",
        progress -> progress.modelVersion() >= version,
        timeoutMillis);
  }

  List<String> getNodeIds(Role role) {
    return simulator.getCluster().getInitialNodes(role).stream().map(NodeSpec::id).toList();
  }

  <T> T runAdminCommand(Function<ModelAdmin, CompletableFuture<T>> command) {
    return cluster.callUntilAvailable(scorer -> command.apply(createAdmin(scorer.services())));
  }

  <T> CompletableFuture<T> startAdminCommand(Function<ModelAdmin, CompletableFuture<T>> command) {
    return cluster.call(
        cluster.chooseScorer(),
        TIMEOUT_MILLIS,
        scorer -> command.apply(createAdmin(scorer.services())));
  }

  private static ModelAdmin createAdmin(NodeServices services) {
    return new ModelAdmin(
        services.context(), services.state(), services.cuts(), services.join(), services.archive());
  }

  void assertReproducible(int version) {
    Reproduction reproduction = runAdminCommand(admin -> admin.reproduce(version));
    assertThat(reproduction.actualSha256()).isEqualTo(reproduction.expectedSha256());
  }

  List<String> listFilesContaining(String text) {
    List<String> paths = new ArrayList<>();
    for (SimulatedMachine machine : simulator.getMachines()) {
      machine
          .getDisk()
          .takeSnapshot()
          .forEach(
              (path, content) -> {
                if (new String(content, StandardCharsets.ISO_8859_1).contains(text)) {
                  paths.add(machine.getId() + "/" + path);
                }
              });
    }
    return paths;
  }

  /** Compares the manifest's counts with the examples as of its cut. */
  void assertExactCounts(ModelManifest manifest) {
    for (int window = 0; window < manifest.windows().size(); window++) {
      List<Integer> labels = new ArrayList<>();
      String name = simulator.getCluster().config().windows().get(window).name();
      reader.readExamples(
          new ClusterReader.ExampleQuery(name, manifest.cut(), null, null),
          example -> labels.add(example.outcome().label()));
      assertThat(manifest.windows().get(window).exampleCount()).isEqualTo(labels.size());
      assertThat(manifest.windows().get(window).positiveCount())
          .isEqualTo(Collections.frequency(labels, 1));
    }
  }

  /** Checks that each reply names the highest version that was effective at its request's time. */
  void assertVersionRule() {
    NavigableMap<Long, Integer> versionsByTime = new TreeMap<>(Map.of(Times.NONE, 0));
    reader
        .getManifests(0)
        .forEach(manifest -> versionsByTime.put(manifest.effectiveFrom(), manifest.version()));
    assertThat(traffic.getScored()).isNotEmpty();
    for (SteadyTraffic.Scored scored : traffic.getScored()) {
      assertThat(scored.reply().modelVersion())
          .as("%s", scored)
          .isEqualTo(versionsByTime.floorEntry(scored.request().eventTime()).getValue());
    }
  }
}
