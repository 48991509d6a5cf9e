package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.Codec;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.storage.PositionFile;
import labeljoin.node.backup.CopyRecovery;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.LabelBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes start after `recover-copy`. n1 to n3 are scorers, and n7 to n9 coordinators. */
class CopyRecoveryTest {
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
      PositionFile.clearFile(
          simulator.getMachine(nodeId).start().getIdentityDisk(), AgentStorage.POSITION_PATH);
      cluster.start(nodeId);
    }
    simulator.runForMillis(10_000);
    List.of("n1", "n2", "n3", "n4", "n5", "n6").forEach(cluster::start);

    assertThat(cluster.flush().watermarks())
        .as("the watermarks of the flushed cut")
        .containsExactly(watermark);
  }

  @Test
  void aCopyAdoptsARevocationThatOnlyItsScorersStored() {
    simulator.getMachines().forEach(SimulatedMachine::kill);
    Tokens expected = Tokens.createInitial(Map.of("kept", List.of(Tokens.ADMIN_SCOPE)));
    for (String nodeId : cluster.getScorerIds()) {
      AgentStorage storage = new AgentStorage(simulator.getMachine(nodeId).start());
      List<StateEntry> entries = new ArrayList<>(storage.loadStateEntries());
      entries.add(
          new StateEntry(StateKeys.TOKENS.name(), new Version(3, 1), true, Codec.encode(expected)));
      storage.saveStateEntries(entries);
      simulator.runForMillis(1000);
      simulator.getMachine(nodeId).kill();
    }

    List.of("n4", "n5", "n6", "n7", "n8", "n9").forEach(this::startAsCopy);
    simulator.runForMillis(10_000);
    cluster.getScorerIds().forEach(this::startAsCopy);
    cluster.flush();

    // Only the metadata store can bring the tokens back.
    for (SimulatedMachine machine : simulator.getMachines()) {
      machine.kill();
      machine.getIdentityDisk().wipe("access-state");
      machine.getDisk().wipe("cluster/sections");
    }
    simulator.getMachines().forEach(machine -> cluster.start(machine.getId()));
    cluster.flush();
    assertThat(cluster.getNode("n1").state().get(StateKeys.TOKENS)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n7", "n8", "n9"})
  void aCopySkipsCutNumbersWhicheverCoordinatorStartsEmpty(String emptyId) {
    long lastCut = cluster.flush().number();
    simulator.getMachines().forEach(SimulatedMachine::kill);
    simulator.runForMillis(10_000);
    simulator.getMachine(emptyId).getDisk().wipe("");

    startAsCopy(emptyId);
    simulator.getMachines().stream()
        .filter(machine -> !machine.isRunning())
        .forEach(machine -> startAsCopy(machine.getId()));

    assertThat(cluster.flush().number()).isGreaterThan(lastCut + 10_000);
  }

  @Test
  void aCopyThatLacksAZoneNeedsNoConfirmation() {
    long lastCut = cluster.flush().number();
    simulator.getMachines().forEach(SimulatedMachine::kill);

    List.of("n1", "n2", "n4", "n5", "n7", "n8").forEach(this::startAsCopy);

    assertThat(cluster.flush().number()).isGreaterThan(lastCut);
  }

  /** When the scorers of a copy start, relative to its coordinators. */
  enum ScorerStart {
    SIMULTANEOUS,
    LATE,
    LATE_AFTER_OTHER_SCORER,
    EARLY_AND_RESTARTED
  }

  @ParameterizedTest
  @EnumSource
  void aCopyAdoptsAFeatureThatOnlyItsScorersReceivedFromANewerNode(ScorerStart scorerStart) {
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
    List<String> otherIds = List.of("n4", "n5", "n6", "n7", "n8", "n9");
    switch (scorerStart) {
      case SIMULTANEOUS -> simulator.getMachines().forEach(machine -> startAsCopy(machine.getId()));
      case LATE -> {
        otherIds.forEach(this::startAsCopy);
        simulator.runForMillis(10_000);
        cluster.getScorerIds().forEach(this::startAsCopy);
      }
      case LATE_AFTER_OTHER_SCORER -> {
        otherIds.forEach(this::startAsCopy);
        startAsCopy("n3");
        simulator.runForMillis(10_000);
        List.of("n1", "n2").forEach(this::startAsCopy);
      }
      case EARLY_AND_RESTARTED -> {
        cluster.getScorerIds().forEach(this::startAsCopy);
        simulator.runForMillis(5000);
        cluster.getScorerIds().forEach(cluster::start);
        otherIds.forEach(this::startAsCopy);
      }
    }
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

  private void startAsCopy(String nodeId) {
    SimulatedMachine machine = simulator.getMachine(nodeId);
    machine.losePower();
    SimulatedProcess process = machine.start();
    CopyRecovery.markCopy(process.getDisk(), process.getIdentityDisk(), "copy");
    cluster.start(nodeId);
  }

  private List<String> listFeatureNames(String nodeId) {
    return cluster.getNode(nodeId).state().getSchema().features().stream()
        .map(Schema.Feature::name)
        .toList();
  }
}
