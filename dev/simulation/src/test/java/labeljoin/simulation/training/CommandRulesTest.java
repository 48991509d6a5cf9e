package labeljoin.simulation.training;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.control.admin.AdminService.Replacement;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.config.ColdStorage;
import labeljoin.core.join.EntryId;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Policy;
import labeljoin.core.record.Window;
import labeljoin.join.cold.ColdStorageProtocol;
import labeljoin.join.partition.Quarantine;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.simulation.training.CommandCluster.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every command acts once, before its deadline, with a valid token, and on the state that it
 * checked. The server's {@code CallAccessTest} shows that each call of the API sends one of them.
 */
class CommandRulesTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final boolean ALL_PAIRS = Boolean.getBoolean("commands.allPairs");

  private static final Map<String, Command> COMMANDS =
      new TreeMap<>(
          Map.<String, Command>ofEntries(
              entry("nodes drain", (admin, _) -> admin.drainNode("n5")),
              entry("nodes drain --cancel", (admin, _) -> admin.cancelDrain("n4")),
              entry("nodes remove", (admin, _) -> admin.removeNode("n4")),
              entry(
                  "nodes replace n2",
                  (admin, _) -> admin.replaceNode(new Replacement("n2", "b", null))),
              entry(
                  "nodes replace n3",
                  (admin, _) -> admin.replaceNode(new Replacement("n3", "c", null))),
              entry("nodes confirm", (admin, _) -> admin.confirmDisk("n5")),
              entry("upgrade finalize", (admin, _) -> admin.finalizeUpgrade()),
              entry("declare-data-lost", (admin, _) -> admin.declareDataLost()),
              entry("clock confirm", (admin, _) -> admin.confirmTime()),
              entry("features add", (admin, _) -> admin.addFeature("country", FeatureType.STRING)),
              entry("features retire", (admin, _) -> admin.retireFeature("age")),
              entry(
                  "aggregates add",
                  (admin, _) ->
                      admin.addAggregate(
                          "{name: age_1h, key: merchant_id, function: sum, feature: age, window: 1h}")),
              entry("aggregates retire", (admin, _) -> admin.retireAggregate("count_1h", true)),
              entry(
                  "policy set --threshold",
                  (_, models) -> models.setPolicy(new Policy(0.5f, 0, 0.05f, null))),
              entry(
                  "policy set --decline-rate",
                  (_, models) ->
                      models.setPolicy(new Policy(Policy.NO_THRESHOLD, 0.3, 0.05f, null))),
              entry("policy clear", (admin, _) -> admin.setPolicy(null)),
              entry(
                  "sources add",
                  (admin, _) -> admin.addSource(new LabelSource("issuer", 1, 0), null)),
              entry("sources resize", (admin, _) -> admin.resizeSource(0, 3)),
              entry("sources resume", (admin, _) -> admin.resumeSource(0, null, false, null)),
              entry(
                  "sources calendar",
                  (_, models) ->
                      models.declareCalendar(
                          "customer", new ReportCalendar(List.of(DayOfWeek.MONDAY), List.of()))),
              entry(
                  "sources coverage",
                  (_, models) ->
                      models.declareCoverage("customer", new Coverage(true, List.of("m1")))),
              entry(
                  "windows add", (admin, _) -> admin.addWindow(new Window("2h", 2 * HOUR_MILLIS))),
              entry("retention set", (admin, _) -> admin.setRetention(720 * HOUR_MILLIS)),
              entry(
                  "tokens add",
                  (admin, _) ->
                      admin.addToken("d".repeat(64), new Tokens.Token("new", List.of("score")))),
              entry("tokens revoke", (admin, _) -> admin.revokeToken("read")),
              entry(
                  "cold-storage enable",
                  (admin, _) ->
                      admin.sendSupportedForm(
                          ColdStorageProtocol.UPDATE,
                          new ColdStorage(
                              new BucketLocation("s3://bucket/cold", null, null),
                              48 * HOUR_MILLIS))),
              entry(
                  "erase",
                  (admin, _) ->
                      admin.sendSupportedForm(
                          ErasureProtocol.START,
                          new ErasureProtocol.Selection(null, List.of("unknown")))),
              entry(
                  "join quarantine",
                  (admin, _) -> admin.sendSupportedForm(Quarantine.ADD_ENTRY, new EntryId(1, 1))),
              entry("models pause", (_, models) -> models.pause()),
              entry("models resume", (_, models) -> models.resume()),
              entry("models pin", (_, models) -> models.pin(2)),
              entry("models unpin", (_, models) -> models.unpin()),
              entry("models rollback", (_, models) -> models.rollback(1)),
              entry("models import", (_, models) -> models.importModel(PinTest.CONSTANT_MODEL)),
              entry(
                  "models import --stage",
                  (_, models) -> models.stageModel("m3", PinTest.CONSTANT_MODEL)),
              entry(
                  "models promote",
                  (_, models) -> models.loadCandidate("m1").thenCompose(models::promote)),
              entry(
                  "models promote learner",
                  (_, models) -> models.loadCandidate("learner").thenCompose(models::promote)),
              entry("models delete", (_, models) -> models.deleteCandidate("m2"))));

  private static final Set<String> PUBLISHING_COMMANDS =
      Set.of("models pin", "models rollback", "models import", "models promote");

  private static final Set<String> QUEUED_COMMANDS =
      Set.of(
          "features add",
          "features retire",
          "aggregates add",
          "aggregates retire",
          "policy set --threshold",
          "policy set --decline-rate",
          "sources add",
          "windows add",
          "retention set");

  /** The settings after some commands, and those of the commands that succeeded. */
  private record Outcome(List<String> succeeded, Map<String, Object> settings) {}

  /** The simulation is deterministic, so this depends on nothing but the commands. */
  private static Outcome runInOrder(List<String> names) {
    CommandCluster cluster = new CommandCluster();
    List<String> succeeded =
        names.stream().filter(name -> cluster.runCommand(COMMANDS.get(name)) == null).toList();
    return new Outcome(succeeded.stream().distinct().toList(), cluster.readSettings());
  }

  private static String getSubject(String name) {
    return name.replace("aggregates", "features")
        .replace("policy set --decline-rate", "models")
        .replaceAll(" .*", "");
  }

  static Stream<String> listNames() {
    return COMMANDS.keySet().stream();
  }

  @Test
  void knowsEveryCommandThatANodeServes() {
    CommandCluster cluster = new CommandCluster();
    COMMANDS.forEach(
        (name, command) -> {
          if (!name.equals("nodes replace n3")) {
            cluster.runCommand(command);
          }
        });

    assertThat(cluster.simulator.getNetwork().listServedEndpoints())
        .filteredOn(name -> name.startsWith("timed."))
        .isNotEmpty()
        .isSubsetOf(cluster.simulator.getNetwork().getRequestCounts().keySet());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noCommandActsAfterItsDeadlineOrRevocation(boolean isRevoked) {
    CommandCluster cluster = new CommandCluster();
    if (isRevoked) {
      assertThat(cluster.runCommand((admin, _) -> admin.revokeToken("model"))).isNull();
    }
    Map<String, Object> settings = cluster.readSettings();

    COMMANDS.forEach(
        (name, command) -> {
          CommandGuard guard = cluster.createGuard(isRevoked ? 10_000 : -1000);
          assertThat(cluster.awaitFailure(cluster.startCommand(command, guard)))
              .as(name)
              .isNotNull()
              .hasMessageContaining(isRevoked ? "revoked" : "deadline")
              .extracting(failure -> ((ServiceException) failure).getCode())
              .isEqualTo(isRevoked ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE);
          assertThat(cluster.readSettings()).as(name).isEqualTo(settings);
        });
  }

  /** A change of the schema waits for an earlier one, and a version for the scorers to load it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noCommandActsAfterADeadlineOrRevocationDuringItsWait(boolean isRevoked) {
    for (String name :
        Stream.concat(QUEUED_COMMANDS.stream(), PUBLISHING_COMMANDS.stream()).sorted().toList()) {
      CommandCluster cluster = new CommandCluster();
      Map<String, Object> expected = cluster.readSettings();
      long endMillis = cluster.simulator.getNowMillis() + 2000;
      cluster
          .simulator
          .getNetwork()
          .setFilter(
              (_, _, endpoint, _) ->
                  endpoint.name().endsWith("confirm-staged")
                      && cluster.simulator.getNowMillis() < endMillis);
      var _ = cluster.startCommand(COMMANDS.get("policy clear"), CommandGuard.NONE);
      expected.put("policy", "none");
      cluster.simulator.runForMillis(100);

      CompletableFuture<?> command =
          cluster.startCommand(COMMANDS.get(name), cluster.createGuard(isRevoked ? 10_000 : 1000));
      cluster.simulator.runForMillis(500);
      assertThat(command).as(name).isNotDone();
      if (isRevoked) {
        var _ = cluster.startCommand((admin, _) -> admin.revokeToken("model"), CommandGuard.NONE);
        expected.remove("token model");
      }

      assertThat(cluster.awaitFailure(command))
          .as(name)
          .hasMessageContaining(isRevoked ? "revoked" : "deadline");
      cluster.simulator.runForMillis(5000);
      assertThat(cluster.readSettings()).as(name).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("listNames")
  void aRepetitionChangesNothing(String name) {
    CommandCluster cluster = new CommandCluster();
    ServiceException failure = cluster.runCommand(COMMANDS.get(name));
    assertThat(failure != null).as("%s", failure).isEqualTo(name.equals("join quarantine"));
    Map<String, Object> settings = cluster.readSettings();
    int version = cluster.fixture.getProgress().modelVersion();

    cluster.runCommand(COMMANDS.get(name));

    assertThat(cluster.readSettings()).isEqualTo(settings);
    assertThat(cluster.fixture.getProgress().modelVersion()).isEqualTo(version);
  }

  /** The replaced machine is refused, so its reply may be lost, and the command is repeated. */
  @ParameterizedTest
  @ValueSource(strings = {"n2", "n3"})
  void replacesTheControllersOwnNodeOnce(String nodeId) {
    String name = "nodes replace " + nodeId;
    CommandCluster cluster = new CommandCluster();
    cluster.moveController(nodeId);

    cluster.fixture.cluster.callUntilAvailable(
        scorer -> COMMANDS.get(name).send(scorer.admin(), null).thenApply(_ -> true));

    assertThat(cluster.readSettings().get("node " + nodeId))
        .isEqualTo(runInOrder(List.of(name)).settings().get("node " + nodeId));
  }

  @ParameterizedTest
  @MethodSource("listNames")
  void hasTheSameEffectBeforeTheUpgradeIsFinalized(String name) {
    CommandCluster cluster = new CommandCluster();
    cluster.awaitFailure(
        cluster.startInEarlierForm(COMMANDS.get(name), cluster.createGuard(10_000)));

    assertThat(cluster.readSettings()).isEqualTo(runInOrder(List.of(name)).settings());
  }

  /**
   * The commands that succeed have the effect of some order, and one that fails has none. A pair
   * costs two simulated clusters, so without {@code -Dcommands.allPairs=true} this runs those of
   * one subject and a seeded sample of the others.
   */
  @ParameterizedTest
  @MethodSource("listNames")
  void isSerializableBesideEveryOtherCommand(String name) {
    SplittableRandom random = new SplittableRandom(name.hashCode());
    Map<List<String>, Outcome> outcomes = new HashMap<>();
    for (String other : COMMANDS.keySet()) {
      boolean isSelected =
          ALL_PAIRS || getSubject(name).equals(getSubject(other)) || random.nextInt(20) == 0;
      if (other.compareTo(name) < 0 || !isSelected) {
        continue;
      }
      List<String> pair = random.nextBoolean() ? List.of(name, other) : List.of(other, name);
      boolean isNodeChange = name.startsWith("nodes") && other.startsWith("nodes");
      Outcome actual =
          runConcurrently(pair, isNodeChange ? 0 : random.nextInt(1 << random.nextInt(7)));

      assertThat(actual.succeeded())
          .as("%s", pair)
          .size()
          .isGreaterThanOrEqualTo(
              pair.equals(List.of("join quarantine", "join quarantine")) ? 0 : 1);
      Outcome forward = outcomes.computeIfAbsent(actual.succeeded(), CommandRulesTest::runInOrder);
      if (!forward.equals(actual)) {
        Outcome backward = runInOrder(actual.succeeded().reversed());
        assertThat(new Outcome(actual.succeeded().reversed(), actual.settings()))
            .as("%s, and not %s", pair, forward)
            .isEqualTo(backward);
      }
    }
  }

  private static Outcome runConcurrently(List<String> names, long delayMillis) {
    CommandCluster cluster = new CommandCluster();
    List<CompletableFuture<?>> commands = new ArrayList<>();
    for (String name : names) {
      commands.add(cluster.startCommand(COMMANDS.get(name), cluster.createGuard(10_000)));
      cluster.simulator.runForMillis(delayMillis);
    }
    List<String> succeeded = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      if (cluster.awaitFailure(commands.get(index)) == null) {
        succeeded.add(names.get(index));
      }
    }
    return new Outcome(succeeded.stream().distinct().toList(), cluster.readSettings());
  }
}
