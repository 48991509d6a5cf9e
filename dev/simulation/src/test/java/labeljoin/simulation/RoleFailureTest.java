package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Times;
import labeljoin.core.join.EntryId;
import labeljoin.core.record.LogEntries;
import labeljoin.join.partition.Quarantine;
import labeljoin.node.Node;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An exception on a loop of one role, on nodes that have every role. */
class RoleFailureTest {
  private final Scenario scenario = new Scenario(1, 3);

  @ParameterizedTest
  @CsvSource({
    "trainer, learner",
    "trainer, trainer",
    "joiner, join-store-0",
    "joiner, joiner",
    "joiner, join-files",
    "shuffle, shuffle",
    "archive, archive",
    "cut-client, cuts",
    "join-client, join-look-up",
    "join-client, join-scan",
    "controller, controller"
  })
  void leavesEveryScorerServingWhileTheRoleFailsOnEveryNode(String role, String loopName) {
    for (int second = 0; second < 20; second++) {
      for (SimulatedMachine machine : scenario.simulator.getMachines()) {
        machine.getProcess().throwOnLoop(loopName);
        scenario.probeScorer(machine.getId());
      }
      scenario.simulator.runForMillis(1000);
    }

    // The delays of 1, 2, 4, 8 and 16 s leave time for at most five failures.
    assertThat(countFailures("n1", role)).isBetween(2.0, 5.0);
    scenario.waitUntilReplicated();
    assertThat(scenario.cluster.readStatus().health().formatReasons())
        .anyMatch(
            reason ->
                reason.startsWith("the " + role + " of node n1 failed")
                    && reason.contains("injected on loop " + loopName));
    scenario.cluster.waitForStatus(
        "the failures are forgotten",
        status -> status.health().formatReasons().isEmpty(),
        Scenario.TIMEOUT_MILLIS);
    scenario.assertAuditPasses();
  }

  @ParameterizedTest
  @CsvSource({"trainer, learner", "joiner, joiner", "controller, controller"})
  void isTakenOverWhileItKeepsFailingOnOneNode(String role, String loopName) {
    SimulatedMachine machine = scenario.findMachine(role);
    throwRepeatedly(machine.getProcess(), loopName);

    Scenario.Gaps gaps = scenario.measureGaps(60_000);

    assertThat(countFailures(machine.getId(), role)).isGreaterThan(4);
    assertThat(gaps.cutMillis()).isLessThanOrEqualTo(15_000);
    assertThat(gaps.modelMillis()).isLessThanOrEqualTo(15_000);
    scenario.assertAuditPasses();
  }

  @ParameterizedTest
  @CsvSource({"cuts, true", "cuts, false", "join-look-up, true", "join-look-up, false"})
  void aFailedClientEndsItsPendingCallsAndAnOldRetryKeepsItsAnswer(
      String loopName, boolean onController) {
    scenario.simulator.runForMillis(15_000);
    String nodeId =
        scenario
            .listMachines(node -> scenario.isController(node) == onController)
            .getFirst()
            .getId();
    long oldTime = scenario.simulator.getEventTime() - 12 * 3_600_000;
    ScoreRequest request = new ScoreRequest("old", oldTime, "m0", Map.of(), 0);
    var first = scenario.simulator.await(scenario.cluster.score(nodeId, request, 2000), 3000);
    assertThat(first.modelVersion()).isPositive();
    scenario.waitForNewModel();
    scenario.simulator.runForMillis(2000);
    long cut = scenario.cluster.flush().number();
    Node node = scenario.cluster.getNode(nodeId);
    scenario.simulator.getMachine(nodeId).getProcess().throwOnLoop(loopName);
    CompletableFuture<?> pendingCall =
        loopName.equals("cuts") ? node.cuts().flush(30_000) : node.join().lookUp("old", cut, 1024);
    assertThat(pendingCall).isNotDone();

    assertThatThrownBy(() -> scenario.simulator.await(pendingCall, 500))
        .hasMessageContaining("-client of this node has failed");
    var retry = scenario.cluster.score(nodeId, request, 500);
    var unlogged =
        scenario.cluster.score(
            nodeId, new ScoreRequest("unlogged", oldTime, "m0", Map.of(), 0), 500);
    scenario.probeScorer(nodeId);
    assertThat(scenario.simulator.await(retry, 2000)).isEqualTo(first);
    assertThat(scenario.simulator.await(unlogged, 2000).modelVersion())
        .isEqualTo(first.modelVersion());

    scenario.simulator.runForMillis(2000);
    scenario.cluster.flush();
    for (String requestId : new String[] {"old", "unlogged"}) {
      var history =
          scenario.cluster.call(
              nodeId, 2000, scorer -> scorer.reads().readHistory(requestId, 1 << 20));
      assertThat(scenario.simulator.await(history, 2000).records()).hasSize(1);
    }
  }

  /** No request is known to produce such an entry, so the test appends it to the log itself. */
  @ParameterizedTest
  @ValueSource(ints = {LogEntries.LABEL, LogEntries.BATCH})
  void theJoinPassesAnEntryThatThrowsOnceItIsQuarantined(int kind) {
    Node node = scenario.cluster.getNode("n1");
    appendEntryWithoutBody(kind);
    scenario.simulator.runForMillis(2000);
    long cut = node.state().get(StateKeys.NEWEST_CUT).number();

    Matcher reason = Pattern.compile("cannot apply entry (\\S+),").matcher("");
    scenario.simulator.waitUntil(
        "the status names the entry",
        () -> reason.reset(node.state().get(StateKeys.HEALTH).formatReasons().toString()).find(),
        Scenario.TIMEOUT_MILLIS);
    EntryId entry = EntryId.parseId(reason.group(1));
    scenario.simulator.runForMillis(5000);
    assertThat(node.state().get(StateKeys.JOIN_PROGRESS).joinedCut()).isLessThan(entry.cut());
    assertThatThrownBy(() -> quarantineEntry(new EntryId(1, entry.hash())))
        .hasMessageContaining("does not stop the join");
    assertThatThrownBy(() -> quarantineEntry(new EntryId(entry.cut(), entry.hash() + 1)))
        .hasMessageContaining("its failure on 0 joiners");

    assertThat(quarantineEntry(entry).entries()).containsExactly(entry);
    scenario.simulator.waitUntil(
        "the cut is joined",
        () -> node.state().get(StateKeys.JOIN_PROGRESS).joinedCut() >= cut,
        Scenario.TIMEOUT_MILLIS);

    // The restart replays the cut, under a new controller.
    scenario.simulator.getMachines().forEach(SimulatedMachine::kill);
    scenario.simulator.getMachines().forEach(machine -> scenario.cluster.start(machine.getId()));
    scenario.cluster.flush();
    assertThat(quarantineEntry(entry).entries()).containsExactly(entry);
    assertThat(scenario.simulator.getMachines())
        .anyMatch(
            machine ->
                machine.getDisk().listPaths().stream()
                    .anyMatch(path -> path.endsWith("quarantine/" + entry.formatId())));
    scenario.assertAuditPasses();
  }

  @Test
  void theStatusNamesAnEntryThatThrowsInTheShuffle() {
    Node node = scenario.cluster.getNode("n1");
    appendEntryWithoutBody(LogEntries.BATCH);
    scenario.simulator.runForMillis(10_000);

    assertThat(node.state().get(StateKeys.HEALTH).formatReasons())
        .anyMatch(reason -> reason.contains("cannot apply entry"));
  }

  @Test
  @ExpectedToFail(
      value = "K36: an erasure must never be skipped, and the trainer has no quarantine",
      withExceptions = AssertionError.class)
  void theJoinPassesAnErasureThatThrows() {
    long cut = scenario.cluster.flush().number();
    appendEntryWithoutBody(LogEntries.ERASURE);
    scenario.simulator.runForMillis(10_000);

    assertThat(scenario.cluster.getNode("n1").state().get(StateKeys.JOIN_PROGRESS).joinedCut())
        .isGreaterThan(cut + 10);
  }

  private void appendEntryWithoutBody(int kind) {
    byte[] entry = LogEntries.createPadding(LogEntries.HEADER_BYTES);
    entry[Integer.BYTES] = (byte) kind;
    scenario.simulator.await(
        scenario.cluster.getNode("n1").scorer().log().appendLabels(entry, 0, Times.NONE), 2000);
  }

  private Quarantine quarantineEntry(EntryId entry) {
    return scenario.cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(Quarantine.ADD_ENTRY, entry, 2000, scorer.loop()));
  }

  private void throwRepeatedly(SimulatedProcess process, String loopName) {
    process.throwOnLoop(loopName);
    scenario.simulator.scheduleMillis(700, () -> throwRepeatedly(process, loopName));
  }

  private double countFailures(String nodeId, String role) {
    return scenario
        .simulator
        .getMachine(nodeId)
        .getProcess()
        .getMetrics()
        .getValue("role_failures_total", "role", role);
  }
}
