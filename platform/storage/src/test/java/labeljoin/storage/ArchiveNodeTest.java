package labeljoin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.storage.Archive;
import labeljoin.testkit.FakeClusterState;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveNodeTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final Simulator simulator = new Simulator(7, TestClusters.createSpec(9));
  private final List<String> coordinatorIds =
      simulator.getCluster().getInitialNodes(Role.COORDINATOR).stream().map(NodeSpec::id).toList();
  private final Map<String, FakeClusterState> statesByNode = new HashMap<>();
  private final Archive archive =
      startNode(simulator.getCluster().getInitialNodes(Role.SCORER).getFirst().id());

  ArchiveNodeTest() {
    coordinatorIds.forEach(this::startNode);
  }

  @Test
  void returnsFilesOfAnySizeOverALossyNetwork() {
    simulator.getNetwork().setFaults(0, 0.1, 0.1, 200);
    for (int size : new int[] {0, 1, 16 << 10, (16 << 10) + 1, 200_000}) {
      byte[] content = putFile("size-" + size, size);
      assertThat(getFile("size-" + size)).isEqualTo(content);
    }
  }

  @Test
  void keepsAnAcknowledgedFileThroughAPowerLossAndAWipe() {
    byte[] content = putFile("1", 50_000);
    coordinatorIds.forEach(id -> simulator.getMachine(id).losePower());
    getDisk(0).wipe("");
    coordinatorIds.forEach(this::startNode);
    simulator.runForMillis(100);
    assertThat(getFile("1")).isEqualTo(content);
  }

  @Test
  void refusesAWriteThatReachesOneZone() {
    simulator.getMachine(coordinatorIds.get(0)).kill();
    getDisk(1).setFull(true);
    assertFails(() -> putFile("1", 10), ErrorCode.UNAVAILABLE);
    getDisk(1).setFull(false);
    putFile("2", 10);
  }

  @Test
  void acknowledgesNoFileWhileThePositionCannotBeWritten() {
    putFile("1", 10);
    simulator.runForMillis(1000);
    simulator.getMachine(coordinatorIds.get(0)).kill();
    simulator.getMachine(coordinatorIds.get(1)).getIdentityDisk().setErrorProbability(1);
    assertFails(() -> putFile("2", 10), ErrorCode.UNAVAILABLE);

    simulator.getMachine(coordinatorIds.get(1)).getIdentityDisk().setErrorProbability(0);
    putFile("3", 10);
  }

  @Test
  void refusesOtherContentAndBadNames() {
    putFile("1", 10);
    assertFails(() -> putFile("1", 11), ErrorCode.CONFLICT);
    Envelope envelope = new Envelope("TEST", 1);
    simulator.await(archive.put("models", "2", envelope.wrap(new byte[] {1})), TIMEOUT_MILLIS);
    assertFails(
        () ->
            simulator.await(
                archive.put("models", "2", envelope.wrap(new byte[] {2})), TIMEOUT_MILLIS),
        ErrorCode.CONFLICT);
    assertFails(() -> putFile("../1", 10), ErrorCode.INVALID_ARGUMENT);
    assertFails(() -> getFile("absent"), ErrorCode.UNAVAILABLE);
  }

  @Test
  void readsAndWritesPastAPausedCoordinator() {
    simulator.getMachine(coordinatorIds.get(0)).setPaused(true);
    byte[] content = putFile("1", 40_000);
    assertThat(simulator.getNowMillis()).isLessThan(1000);
    assertThat(getFile("1")).isEqualTo(content);
  }

  @Test
  void refillsAWipedCoordinatorAndReportsItMeanwhile() {
    IntStream.range(100, 200).forEach(index -> putFile(String.valueOf(index), index * 100));
    simulator.getMachine(coordinatorIds.get(0)).kill();
    getDisk(0).wipe("");
    startNode(coordinatorIds.get(0));
    simulator.runForMillis(20);
    assertThat(statesByNode.get(coordinatorIds.get(0)).getHealth().underReplicatedCount())
        .isPositive();
    simulator.waitUntil(
        "the archive is healthy",
        () -> statesByNode.get(coordinatorIds.get(0)).getHealth().equals(Health.GOOD),
        TIMEOUT_MILLIS);
    assertThat(getDisk(0).listPaths()).hasSize(100).isEqualTo(getDisk(1).listPaths());
  }

  @Test
  void deletedFilesDoNotReturnFromAnOlderDisk() {
    IntStream.range(1, 6).forEach(index -> putFile(String.valueOf(index), 100));
    simulator.runForMillis(100);
    Map<String, byte[]> snapshot = getDisk(0).takeSnapshot();
    simulator.await(archive.deleteBefore("models", "4"), TIMEOUT_MILLIS);
    simulator.await(archive.deleteBefore("models", "2"), TIMEOUT_MILLIS);
    putFile("1", 100);
    simulator.getMachine(coordinatorIds.get(0)).kill();
    getDisk(0).restoreSnapshot(snapshot);
    startNode(coordinatorIds.get(0));
    simulator.runForMillis(10_000);
    for (int index = 0; index < coordinatorIds.size(); index++) {
      assertThat(getDisk(index).listPaths().stream().filter(path -> path.contains("models")))
          .hasSize(2);
    }
    assertFails(() -> getFile("3"), ErrorCode.EXPIRED);
    assertThat(getFile("4")).hasSize(100);
  }

  @Test
  void doesNotTakeUnreadableDeletionBoundsForAbsentOnes() {
    putFile("1", 100);
    simulator.await(archive.deleteBefore("models", "2"), TIMEOUT_MILLIS);
    simulator.runForMillis(5000);

    for (int index = 0; index < coordinatorIds.size(); index++) {
      getDisk(index).setUnreadable(_ -> true);
      startNode(coordinatorIds.get(index));
    }
    simulator.runForMillis(2000);
    IntStream.range(0, coordinatorIds.size())
        .forEach(index -> getDisk(index).setUnreadable(_ -> false));
    simulator.runForMillis(2000);

    assertFails(() -> getFile("1"), ErrorCode.EXPIRED);
  }

  @Test
  void deletesAFileThatIsUnreadableWhenItsBoundRises() {
    putFile("1", 100);
    simulator.runForMillis(5000);
    IntStream.range(0, coordinatorIds.size())
        .forEach(index -> getDisk(index).setUnreadable(path -> path.contains("models")));
    assertFails(() -> getFile("1"), ErrorCode.UNAVAILABLE);
    simulator.runForMillis(30_000);

    simulator.await(archive.deleteBefore("models", "2"), TIMEOUT_MILLIS);
    simulator.runForMillis(5000);

    assertThat(getDisk(0).listPaths()).noneMatch(path -> path.contains("models"));
  }

  @Test
  void neverReturnsDamagedContentAndRepairsIt() {
    byte[] small = putFile("small", 100);
    byte[] large = putFile("large", 100_000);
    putFile("unread", 100_000);
    simulator.runForMillis(1000);
    for (int index = 0; index < 2; index++) {
      getDisk(index).listPaths().forEach(getDisk(index)::flipBit);
    }
    assertThat(getFile("small")).isEqualTo(small);
    assertThat(getFile("large")).isEqualTo(large);
    simulator.runForMillis(20_000);
    for (int index = 0; index < 2; index++) {
      assertThat(getDisk(index).listPaths()).isEqualTo(getDisk(2).listPaths());
      for (String path : getDisk(2).listPaths()) {
        assertThat(getDisk(index).takeSnapshot().get(path))
            .isEqualTo(getDisk(2).takeSnapshot().get(path));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 60_000})
  void keepsAFileThroughReadErrorsOnEveryCoordinator(long failureMillis) {
    byte[] content = putFile("1", 100);
    simulator.runForMillis(1000);
    IntStream.range(0, 3).forEach(index -> getDisk(index).setUnreadable(_ -> true));
    assertFails(() -> getFile("1"), ErrorCode.UNAVAILABLE);
    simulator.runForMillis(failureMillis);
    IntStream.range(0, 3).forEach(index -> getDisk(index).setUnreadable(_ -> false));
    simulator.runForMillis(2000);

    assertThat(getFile("1")).isEqualTo(content);
  }

  @Test
  void writesFromACoordinatorWhoseDiskHangs() {
    Archive local = startNode(coordinatorIds.get(0));
    simulator.runForMillis(100);
    getDisk(0).setHang(SimulatedDisk.Hang.ALL_CALLS);

    for (int size : new int[] {10, 20, 200_000}) {
      simulator.await(local.put("models", "size-" + size, new byte[size]), 1000);
    }
    assertThat(simulator.await(local.get("models", "size-200000"), 5000)).hasSize(200_000);
  }

  @Test
  void equalCoordinatorsListNoFiles() {
    IntStream.range(0, 200).forEach(index -> putFile(String.valueOf(index), 10));
    simulator.runForMillis(5000);
    Long listCount = simulator.getNetwork().getRequestCounts().get(ArchiveProtocol.LIST.name());
    simulator.runForMillis(30_000);
    assertThat(simulator.getNetwork().getRequestCounts().get(ArchiveProtocol.LIST.name()))
        .isEqualTo(listCount);
  }

  enum Loss {
    EMPTY_DISK,
    EMPTY_MACHINE,
    OLDER_DISK,
    OLDER_DISK_AND_IDENTITY,
    MACHINE_SNAPSHOT,
    DAMAGED_FILE
  }

  /** Coordinators 0 and 1 hold file 2. Then 0 loses it, and 1 is down. */
  @ParameterizedTest
  @EnumSource
  void aListingDoesNotRelyOnACoordinatorThatLostFiles(Loss loss) {
    putFile("1", 100);
    simulator.runForMillis(1000);
    Map<String, byte[]> snapshot = getDisk(0).takeSnapshot();
    SimulatedMachine machine = simulator.getMachine(coordinatorIds.get(0));
    SimulatedMachine.Snapshot machineSnapshot = machine.takeSnapshot();
    killCoordinator(2);
    putFile("2", 100);
    simulator.runForMillis(6000);
    killCoordinator(1);
    killCoordinator(0);
    switch (loss) {
      case EMPTY_DISK -> getDisk(0).wipe("");
      case EMPTY_MACHINE -> {
        getDisk(0).wipe("");
        simulator.getMachine(coordinatorIds.get(0)).getIdentityDisk().wipe("");
      }
      case OLDER_DISK -> getDisk(0).restoreSnapshot(snapshot);
      case OLDER_DISK_AND_IDENTITY -> {
        getDisk(0).restoreSnapshot(snapshot);
        machine.getIdentityDisk().restoreSnapshot(machineSnapshot.identityFiles());
      }
      case MACHINE_SNAPSHOT -> machine.restoreSnapshot(machineSnapshot);
      case DAMAGED_FILE -> getDisk(0).listPaths().forEach(getDisk(0)::flipBit);
    }
    startNode(coordinatorIds.get(2));

    for (int round = 0; round < 2; round++) {
      startNode(coordinatorIds.get(0));
      assertFails(() -> getFile("2"), ErrorCode.UNAVAILABLE);
      putFile("later-" + round, 100);
      simulator.runForMillis(20_000);
      assertFails(this::listFiles, ErrorCode.UNAVAILABLE);
    }

    startNode(coordinatorIds.get(1));
    simulator.runForMillis(100);
    assertThat(listFiles()).hasSize(4);
    simulator.runForMillis(20_000);
    killCoordinator(1);
    assertThat(listFiles()).hasSize(4);
  }

  @Test
  void twoIntactCoordinatorsListTheFilesAfterAPowerLossAndARepair() {
    killCoordinator(2);
    List.of("2", "1").forEach(name -> putFile(name, 100));
    simulator.await(archive.deleteBefore("models", "2"), TIMEOUT_MILLIS);
    coordinatorIds.forEach(id -> simulator.getMachine(id).losePower());
    coordinatorIds.subList(0, 2).forEach(this::startNode);
    simulator.runForMillis(100);
    assertFails(this::listFiles, ErrorCode.UNAVAILABLE);
    coordinatorIds.subList(0, 2).forEach(this::confirmDisk);
    assertThat(listFiles()).hasSize(1);
    coordinatorIds.subList(0, 2).forEach(this::startNode);
    simulator.runForMillis(100);
    assertThat(listFiles()).hasSize(1);

    getDisk(0).flipBit(ArchiveNode.DIRECTORY + "/" + listFiles().getFirst().name());
    simulator.runForMillis(30_000);
    assertThat(listFiles()).hasSize(1);
  }

  @Test
  void theRepairOfAnOldFileDoesNotHideALaterRollback() {
    putFile("1", 100);
    simulator.runForMillis(1000);
    Map<String, byte[]> snapshot = getDisk(0).takeSnapshot();
    killCoordinator(2);
    putFile("2", 100);
    snapshot.keySet().forEach(getDisk(0)::wipe);
    startNode(coordinatorIds.get(0));
    simulator.runForMillis(10_000);
    killCoordinator(1);
    killCoordinator(0);
    getDisk(0).restoreSnapshot(snapshot);
    startNode(coordinatorIds.get(0));
    startNode(coordinatorIds.get(2));
    simulator.runForMillis(5000);

    assertFails(this::listFiles, ErrorCode.UNAVAILABLE);
  }

  @Test
  void aCopyWithAnEmptyArchiveIsListedWithoutItsThirdCoordinator() {
    startCopyWithoutThirdCoordinator();

    assertThatCode(this::listFiles).doesNotThrowAnyException();
  }

  @Test
  void aCopyWithAnEmptyArchiveIsListedOnceItsThirdCoordinatorStartsEmpty() {
    startCopyWithoutThirdCoordinator();
    getDisk(2).wipe("");
    startNode(coordinatorIds.get(2));
    simulator.runForMillis(10_000);

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void aCoordinatorThatACopyLacksCountsInNoListingUntilItIsRefilled() {
    startCopyWithoutThirdCoordinator();
    killCoordinator(1);
    startNode(coordinatorIds.get(2));
    confirmDisk(coordinatorIds.get(2));
    simulator.runForMillis(10_000);

    assertFails(this::listFiles, ErrorCode.UNAVAILABLE);
  }

  private void startCopyWithoutThirdCoordinator() {
    simulator.runForMillis(1000);
    for (String nodeId : coordinatorIds) {
      boolean isIntact = !nodeId.equals(coordinatorIds.get(2));
      ArchiveNode.resetPosition(simulator.getMachine(nodeId).start().getIdentityDisk(), isIntact);
      simulator.getMachine(nodeId).losePower();
    }
    coordinatorIds.subList(0, 2).forEach(this::startNode);
    // The agent of a marked copy does this.
    coordinatorIds.subList(0, 2).forEach(this::confirmDisk);
    simulator.runForMillis(10_000);
  }

  private List<FileRef> listFiles() {
    SimulatedProcess caller = simulator.getMachine(coordinatorIds.get(0)).getProcess();
    EventLoop loop = caller.createLoop("listing");
    return simulator.await(
        loop.submit(() -> ArchiveListing.listFiles(caller, loop)).thenCompose(files -> files),
        TIMEOUT_MILLIS);
  }

  private void confirmDisk(String nodeId) {
    statesByNode.get(nodeId).setValue(StateKeys.DISK_CONFIRMED, true);
    simulator.runForMillis(100);
  }

  private void killCoordinator(int coordinatorIndex) {
    simulator.getMachine(coordinatorIds.get(coordinatorIndex)).kill();
  }

  private byte[] putFile(String name, int size) {
    byte[] content = new byte[size];
    simulator.getRandom().nextBytes(content);
    simulator.await(archive.put("models", name, content), TIMEOUT_MILLIS);
    return content;
  }

  private byte[] getFile(String name) {
    return simulator.await(archive.get("models", name), TIMEOUT_MILLIS);
  }

  private SimulatedDisk getDisk(int coordinatorIndex) {
    return simulator.getMachine(coordinatorIds.get(coordinatorIndex)).getDisk();
  }

  private static void assertFails(Runnable action, ErrorCode code) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            ServiceException.class, failure -> assertThat(failure.getCode()).isEqualTo(code));
  }

  private Archive startNode(String nodeId) {
    FakeClusterState state = FakeClusterState.withMembers(simulator.getCluster().initialNodes());
    statesByNode.put(nodeId, state);
    SimulatedProcess process = simulator.getMachine(nodeId).start();
    if (coordinatorIds.contains(nodeId)) {
      ArchiveReplica.start(process, state);
    }
    return ArchiveNode.start(process, state);
  }
}
