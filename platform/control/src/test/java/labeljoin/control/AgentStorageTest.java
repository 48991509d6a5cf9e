package labeljoin.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.PositionFile;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AgentStorageTest {
  /** As release 0.3.0 writes it. */
  private record EarlierPosition(long value) {}

  private final Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
  private final SimulatedMachine machine = simulator.getMachine("n1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyWithAnEmptiedPositionKeepsTheTokensAndAcceptsItsFormerNodes(boolean hasStarted) {
    AgentStorage storage = new AgentStorage(machine.start());
    storage.raisePosition(5);
    storage.saveStateEntries(
        List.of(
            new StateEntry(StateKeys.TOKENS.name(), new Version(9, 1), true, new byte[1]),
            new StateEntry(StateKeys.REMOVED_NODES.name(), new Version(9, 2), true, new byte[1])));
    simulator.runForMillis(1000);
    machine.kill();
    if (!hasStarted) {
      machine.getDisk().wipe("");
    }

    markCopy();

    assertThat(new AgentStorage(machine.start()).loadStateEntries())
        .extracting(StateEntry::name)
        .containsOnly(StateKeys.TOKENS.name());
  }

  @Test
  void keepsTheTokensOutsideTheDataDirectoryUntilAnEarlierReleaseHasRun() {
    AgentStorage storage = new AgentStorage(machine.start());
    storage.raisePosition(5);
    storage.saveStateEntries(
        List.of(new StateEntry(StateKeys.TOKENS.name(), new Version(9, 1), true, new byte[1])));
    simulator.runForMillis(1000);
    machine.kill();
    machine.getDisk().wipe("");
    assertThat(new AgentStorage(machine.start()).loadStateEntries()).hasSize(1);

    new PositionFile<>(
            machine.start().getIdentityDisk(),
            AgentStorage.POSITION_PATH,
            new Envelope("LJPO", 2),
            EarlierPosition.class,
            Comparator.comparingLong(EarlierPosition::value))
        .save(new EarlierPosition(6));

    AgentStorage upgraded = new AgentStorage(machine.start());
    assertThat(upgraded.loadStateEntries()).isEmpty();
    upgraded.raisePosition(7);
    simulator.runForMillis(1000);
    assertThat(new AgentStorage(machine.start()).loadStateEntries()).isEmpty();
  }

  /** An earlier release wrote neither a history nor the tokens in the identity directory. */
  @Test
  void stateEntriesAloneShowThatThePositionIsMissing() {
    AgentStorage storage = new AgentStorage(machine.start());
    storage.saveStateEntries(
        List.of(new StateEntry(StateKeys.TOKENS.name(), new Version(9, 1), true, new byte[1])));
    simulator.runForMillis(1000);
    assertThat(isPositionMissing()).isFalse();
    storage.raisePosition(5);
    simulator.runForMillis(1000);
    assertThat(isPositionMissing()).isFalse();

    machine.kill();
    machine.getIdentityDisk().wipe("");
    machine.start();

    assertThat(isPositionMissing()).isTrue();
    machine.start().getIdentityDisk().writeAtomically(AgentStorage.POSITION_PATH, new byte[0]);
    assertThat(isPositionMissing()).isTrue();
    markCopy();
    assertThat(isPositionMissing()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewCopyUndoesOnlyTheHistoryThatNoControllerConfirmed(boolean reachesController) {
    MetadataHistory copied = MetadataHistory.NONE.addCommit(7);
    MetadataHistory later = copied.addCommit(8);
    storeHistory(copied, true);
    storeHistory(later, false);
    later = later.addCommit(8);
    storeHistory(later, reachesController);
    assertThat(new AgentStorage(machine.start()).getHistory()).isEqualTo(later);
    markCopy();

    for (int round = 0; round < 2; round++) {
      AgentStorage storage = new AgentStorage(machine.start());
      assertThat(storage.getHistory()).isEqualTo(reachesController ? later : copied);
      assertThat(storage.loadStateEntries()).hasSize(reachesController ? 1 : 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aNewCopyTakesNoHistoryFromALaterLogDirectory(boolean isLogNewer, boolean hasStarted) {
    MetadataHistory copied = MetadataHistory.NONE.addCommit(7);
    MetadataHistory later = copied.addCommit(8);
    storeHistory(startWithLogDisk(), copied, true);
    if (isLogNewer) {
      Map<String, byte[]> copy = machine.getDisk().takeSnapshot();
      storeHistory(startWithLogDisk(), later, true);
      machine.kill();
      machine.getDisk().restoreSnapshot(copy);
    }
    if (hasStarted) {
      storeHistory(startWithLogDisk(), later, false);
    }
    assertThat(isLogNewerThanCopy(startWithLogDisk())).isFalse();
    markCopy();

    NodeContext context = startWithLogDisk();
    assertThat(isLogNewerThanCopy(context)).isEqualTo(isLogNewer);
    if (isLogNewer) {
      AgentStorage.forgetNewerLog(context.getLogDisk());
    }

    assertThat(new AgentStorage(context).getHistory()).isEqualTo(copied);
    assertThat(isLogNewerThanCopy(context)).isFalse();
  }

  /** Before {@code recover-copy}, an operator restores directories and starts, in any order. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void judgesThePresentLogDirectoryAfterPrematureStarts(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedMachine logMachine = simulator.getMachine("n2");
    MetadataHistory copied = MetadataHistory.NONE.addCommit(7);
    MetadataHistory later = copied.addCommit(8);
    storeHistory(startWithLogDisk(), copied, true);
    Map<String, byte[]> dataCopy = machine.getDisk().takeSnapshot();
    Map<String, byte[]> logCopy = logMachine.getDisk().takeSnapshot();
    storeHistory(startWithLogDisk(), later, true);
    restoreDisk(machine, dataCopy);
    boolean isLogNewer = true;
    for (int stepCount = random.nextInt(2, 7); stepCount > 0; stepCount--) {
      switch (random.nextInt(5)) {
        case 0 -> restoreDisk(machine, dataCopy);
        case 1 -> {
          restoreDisk(logMachine, logCopy);
          isLogNewer = false;
        }
        default -> {
          later = random.nextBoolean() ? later : later.addCommit(9 + stepCount);
          storeHistory(startWithLogDisk(), later, false);
        }
      }
    }
    markCopy();

    for (int startCount = 0; startCount < 2; startCount++) {
      NodeContext context = startWithLogDisk();
      assertThat(isLogNewerThanCopy(context)).isEqualTo(isLogNewer && startCount == 0);
      if (isLogNewerThanCopy(context)) {
        AgentStorage.forgetNewerLog(context.getLogDisk());
      }
      assertThat(new AgentStorage(context).getHistory()).isEqualTo(copied);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 100);
  }

  private static void restoreDisk(SimulatedMachine owner, Map<String, byte[]> files) {
    owner.kill();
    owner.getDisk().restoreSnapshot(files);
  }

  /** Starts a process whose log directory is the disk of another machine. */
  private NodeContext startWithLogDisk() {
    NodeContext context = machine.start();
    Disk logDisk = simulator.getMachine("n2").start().getDisk();
    return (NodeContext)
        Proxy.newProxyInstance(
            NodeContext.class.getClassLoader(),
            new Class<?>[] {NodeContext.class},
            (_, method, arguments) ->
                method.getName().equals("getLogDisk")
                    ? logDisk
                    : method.invoke(context, arguments));
  }

  private static boolean isLogNewerThanCopy(NodeContext context) {
    return AgentStorage.isLogNewerThanCopy(
        context.getDisk(), context.getLogDisk(), context.getIdentityDisk());
  }

  private void storeHistory(MetadataHistory history, boolean isFromController) {
    storeHistory(machine.start(), history, isFromController);
  }

  private void storeHistory(
      NodeContext context, MetadataHistory history, boolean isFromController) {
    AgentStorage storage = new AgentStorage(context);
    if (isFromController) {
      storage.recordControllerReply();
    }
    storage.raisePosition(history.commitCount());
    storage.extendHistory(history);
    storage.saveStateEntries(
        List.of(
            new StateEntry(StateKeys.REPLICA_GROUPS.name(), new Version(9, 1), true, new byte[1])));
    simulator.runForMillis(1000);
  }

  private void markCopy() {
    Disk identityDisk = machine.start().getIdentityDisk();
    identityDisk.writeAtomically(NodeContext.COPY_MARKER, new byte[0]);
    PositionFile.clearFile(identityDisk, AgentStorage.POSITION_PATH);
  }

  private boolean isPositionMissing() {
    return AgentStorage.isPositionMissing(
        machine.getProcess().getDisk(), machine.getProcess().getIdentityDisk());
  }
}
