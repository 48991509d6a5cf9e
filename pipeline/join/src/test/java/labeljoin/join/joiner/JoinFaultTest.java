package labeljoin.join.joiner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Role;
import labeljoin.core.format.FileVersion;
import labeljoin.testkit.SimulatedBucket;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random overlapping faults, with reads among them. {@code -Djoin.seeds=FIRST-LAST} runs other
 * seeds.
 */
class JoinFaultTest {
  private static final int STEP_COUNT = 25;

  private JoinFixture cluster;
  private Simulator simulator;
  private SplittableRandom random;
  private final Map<String, Map<String, byte[]>> snapshots = new HashMap<>();

  static LongStream listSeeds() {
    String[] bounds = System.getProperty("join.seeds", "1-4").split("-", 2);
    return LongStream.rangeClosed(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersCorrectlyOrNotAtAllAndRecovers(long seed) {
    cluster = new JoinFixture(seed, seed % 2 == 0 ? 3 : 13);
    runFaults(() -> {});
  }

  /**
   * {@link JoinFixture} checks at every cut that no committed checkpoint names a missing object.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void aFailingBucketCostsOnlyTime(long seed) {
    cluster =
        new JoinFixture(
            seed, TestClusters.createSpec(seed % 2 == 0 ? 3 : 13, ColdStorageTest.CONFIG));
    cluster.simulator.runForMillis(10_000);
    runFaults(this::injectBucketFault);
    assertThat(cluster.listNamedObjects()).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aliasesAreResolvedAsInOneStore(long seed) {
    cluster = new JoinFixture(seed, seed % 2 == 0 ? 3 : 13);
    cluster.log.hasAliases = true;
    runFaults(() -> {});
    assertThat(cluster.readAll(cluster.client.readAliasConflicts(cluster.getJoinedCut())))
        .isNotEmpty();
  }

  private void injectBucketFault() {
    SimulatedBucket bucket = simulator.getBucket();
    switch (random.nextInt(8)) {
      case 0 -> bucket.setAvailable(false);
      case 1 -> bucket.disconnectNode(chooseMachine().getId());
      case 2, 3 -> bucket.setFaultProbability(random.nextDouble(0.3));
      case 4 -> bucket.setLatencyMillis(random.nextInt(10, 500));
      default -> bucket.heal();
    }
  }

  private void runFaults(Runnable injectOtherFault) {
    simulator = cluster.simulator;
    random = simulator.getRandom();
    cluster.log.predictionsPerSegment = 3;
    simulator
        .getNetwork()
        .setFaults(random.nextDouble(0.01), random.nextDouble(0.05), random.nextDouble(0.03), 1500);
    for (int step = 0; step < STEP_COUNT; step++) {
      injectOtherFault.run();
      injectFault();
      simulator.runForMillis(random.nextInt(3000));
      if (random.nextInt(4) == 0) {
        tryRead();
      }
    }
    simulator.getNetwork().setFaults(0, 0, 0, 0);
    simulator.getBucket().heal();
    simulator.getBucket().setLatencyMillis(30);
    healCluster();
    simulator.runForMillis(15_000);
    cluster.waitUntilSettled();
    cluster.assertAllReadsMatch();
    simulator.runForMillis(10_000);
    cluster.listNodeIds(Role.JOINER).forEach(this::assertNoUnreferencedBytes);
  }

  /** Neither an erasure nor expiry would remove the records after a file's longest version. */
  private void assertNoUnreferencedBytes(String nodeId) {
    Map<String, byte[]> files = simulator.getMachine(nodeId).getDisk().takeSnapshot();
    Map<String, Long> maxSizesByBaseName = new HashMap<>();
    files.keySet().stream()
        .map(FileVersion::parseName)
        .filter(Objects::nonNull)
        .forEach(
            version -> maxSizesByBaseName.merge(version.baseName(), version.size(), Math::max));
    files.forEach(
        (path, content) -> {
          FileVersion version = FileVersion.parseName(path);
          // The base name exists while a store appends to the file.
          if (version != null && !files.containsKey(version.baseName())) {
            assertThat((long) content.length)
                .as("size of %s on %s", path, nodeId)
                .isLessThanOrEqualTo(maxSizesByBaseName.get(version.baseName()));
          }
        });
  }

  private void injectFault() {
    SimulatedMachine machine = chooseMachine();
    switch (random.nextInt(16)) {
      case 0 -> machine.kill();
      case 1 -> machine.losePowerAfterDiskOperations(random.nextInt(1, 30));
      case 2 -> machine.setPaused(true);
      case 3 -> simulator.getNetwork().isolate(machine.getId());
      case 4 -> simulator.getNetwork().block(machine.getId(), chooseMachine().getId());
      case 5 -> machine.getDisk().setFull(true);
      case 6, 7 -> cluster.control.startTerm();
      case 8 -> snapshots.put(machine.getId(), machine.getDisk().takeSnapshot());
      case 9, 10 -> damageDisk(machine);
      case 11 ->
          cluster.addJoiner("added-" + cluster.control.nodes.size(), machine.getSpec().zone());
      case 12 -> {
        cluster.control.nodes.keySet().forEach(id -> simulator.getMachine(id).losePower());
        healCluster();
      }
      default -> healCluster();
    }
  }

  /**
   * Damages one zone for the whole run, which is the most that the product survives without waiting
   * for repair.
   */
  private void damageDisk(SimulatedMachine machine) {
    String zone = machine.getSpec().zone();
    if (!cluster.damagedZones.isEmpty() && !cluster.damagedZones.contains(zone)) {
      return;
    }
    cluster.damagedZones.add(zone);
    if (random.nextBoolean()) {
      machine.getDisk().listPaths().stream()
          .filter(_ -> random.nextInt(4) == 0)
          .forEach(machine.getDisk()::flipBit);
    } else {
      machine.kill();
      machine.getDisk().restoreSnapshot(snapshots.getOrDefault(machine.getId(), Map.of()));
      cluster.startNode(machine.getId());
    }
  }

  private void tryRead() {
    long cut = cluster.getJoinedCut();
    try {
      cluster.assertReadMatches(random.nextInt(6), Math.max(0, cut - random.nextInt(60)), cut);
    } catch (ServiceException failure) {
      assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  private void healCluster() {
    simulator.getNetwork().heal();
    for (String nodeId : cluster.control.nodes.keySet()) {
      SimulatedMachine machine = simulator.getMachine(nodeId);
      machine.getDisk().setFull(false);
      machine.getDisk().cancelInterrupt();
      machine.setPaused(false);
      if (!machine.isRunning()) {
        cluster.startNode(nodeId);
      }
    }
  }

  private SimulatedMachine chooseMachine() {
    List<String> nodeIds = cluster.listNodeIds(random.nextInt(4) == 0 ? Role.SCORER : Role.JOINER);
    return simulator.getMachine(nodeIds.get(random.nextInt(nodeIds.size())));
  }
}
