package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.Codec;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.LabelBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes start with an empty position file. n1 to n3 are scorers, and n7 to n9 coordinators. */
class EmptiedPositionTest {
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: customer, partitions: 1}]
      windows: [1h]
      retention: 30d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);

  @BeforeEach
  void waitForController() {
    cluster.flush();
    simulator.runForMillis(3000);
  }

  @Test
  @ExpectedToFail(
      value =
          "copies-42: every emptied position is treated as a copy, whose watermarks are ignored",
      withExceptions = AssertionError.class)
  void aFlushCoversAWatermarkAfterTheCoordinatorsLoseTheirIdentityDirectories() {
    List<String> coordinatorIds = List.of("n7", "n8", "n9");
    coordinatorIds.forEach(nodeId -> simulator.getMachine(nodeId).kill());
    simulator.runForMillis(5000);
    long watermark = simulator.getEventTime() - 1000;
    LabelBatch batch = new LabelBatch("customer", 0, List.of(), watermark);
    simulator.await(cluster.sendLabels("n1", batch, 5000), 6000);

    // A running peer would raise the coordinators' positions before the election.
    simulator.getMachines().forEach(SimulatedMachine::kill);
    for (String nodeId : coordinatorIds) {
      simulator.getMachine(nodeId).getIdentityDisk().wipe("");
      startWithEmptyPosition(nodeId);
    }
    simulator.runForMillis(10_000);
    List.of("n1", "n2", "n3", "n4", "n5", "n6").forEach(cluster::start);

    assertThat(cluster.flush().watermarks())
        .as("the watermarks of the flushed cut")
        .containsExactly(watermark);
  }

  @Test
  @ExpectedToFail(
      value = "copies-45: a copy adopts only the schema that its controller's node has discarded",
      withExceptions = AssertionError.class)
  void aCopyAdoptsAFeatureThatOnlyItsScorersReceivedFromANewerNode() {
    simulator.getMachines().forEach(SimulatedMachine::kill);
    SimulatedDisk newerDisk = simulator.getMachine("n3").getDisk();
    Map<String, byte[]> snapshot = newerDisk.takeSnapshot();
    storeAddedFeature("n3", "device");
    cluster.getScorerIds().forEach(cluster::start);
    simulator.runForMillis(5000);
    if (!listFeatureNames("n1").contains("device")) {
      throw new IllegalStateException("n1 has not fetched the feature device from n3");
    }

    simulator.getMachines().forEach(SimulatedMachine::kill);
    newerDisk.restoreSnapshot(snapshot);
    simulator.getMachines().forEach(machine -> startWithEmptyPosition(machine.getId()));
    simulator.runForMillis(10_000);
    cluster.flush();

    assertThat(listFeatureNames("n1"))
        .as("the features after the recovery")
        .containsExactly("amount", "device");
  }

  /** Stores a schema change on {@code nodeId} alone, as a commit that the metadata store lacks. */
  private void storeAddedFeature(String nodeId, String featureName) {
    List<Schema.Feature> features =
        new ArrayList<>(simulator.getCluster().config().initialSchema().features());
    features.add(new Schema.Feature(featureName, FeatureType.STRING, false, false));
    AgentStorage storage = new AgentStorage(simulator.getMachine(nodeId).start());
    storage.recordControllerReply();
    storage.raisePosition(storage.getPosition() + 10);
    storage.extendHistory(
        storage.getHistory().withCommitCount(storage.getHistory().commitCount() + 10));
    List<StateEntry> entries = new ArrayList<>(storage.loadStateEntries());
    entries.replaceAll(
        entry ->
            entry.name().equals(StateKeys.SCHEMA.name())
                ? new StateEntry(
                    entry.name(),
                    new Version(entry.version().epoch(), entry.version().sequence() + 1),
                    true,
                    Codec.encode(new Schema(features)))
                : entry);
    storage.saveStateEntries(entries);
    simulator.runForMillis(1000);
  }

  private void startWithEmptyPosition(String nodeId) {
    SimulatedMachine machine = simulator.getMachine(nodeId);
    machine.start().getIdentityDisk().writeAtomically(AgentStorage.POSITION_PATH, new byte[0]);
    cluster.start(nodeId);
  }

  private List<String> listFeatureNames(String nodeId) {
    return cluster.getNode(nodeId).state().getSchema().features().stream()
        .map(Schema.Feature::name)
        .toList();
  }
}
