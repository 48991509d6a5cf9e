package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.core.model.ServedModels;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.node.NodeServices;
import labeljoin.scoring.ScoreResult;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies and retirements take effect by event time, so that no retry gets another answer. */
class PolicyScenarioTest {
  private static final Policy EXPLORE_HALF = new Policy(0, 0, 0.5f, null);

  private record Answered(PredictionRecord payment, ScoreResult result) {}

  private final Scenario scenario = new Scenario(1, 9);
  private final Simulator simulator = scenario.simulator;
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<Answered> answers = new ArrayList<>();

  @Test
  void retriesKeepTheirDecisionsThroughChangesAndWithoutCoordinators() {
    assertThat(scorePayments(2)).noneMatch(result -> Decisions.isPresent(result.decision()));
    scoreDuring(scorer -> scorer.admin().setPolicy(EXPLORE_HALF));
    assertThat(scorePayments(20)).extracting(ScoreResult::decision).containsOnly(0.5f, -0.5f);
    scoreDuring(scorer -> scorer.admin().setPolicy(null));
    assertThat(scorePayments(2)).noneMatch(result -> Decisions.isPresent(result.decision()));
    scoreDuring(
        scorer ->
            scorer.admin().setPolicy(new Policy(0, 0, 0.5f, new Policy.ExploreLimit(0, 100))));
    simulator.runForMillis(15_000);

    scenario.listMachines(node -> node.hasRole(Role.COORDINATOR)).forEach(SimulatedMachine::kill);
    for (SimulatedMachine scorer : scenario.listMachines(node -> node.hasRole(Role.SCORER))) {
      scorer.kill();
      cluster.start(scorer.getId());
      simulator.runForMillis(3000);
    }

    assertThat(scorePayments(5)).extracting(ScoreResult::decision).containsOnly(-0f);
    assertRetriesAreEqual();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20, 1000})
  void retriesKeepTheirDecisionsIfTheControllerFailsDuringAChange(long delayMillis) {
    cluster.call(
        cluster.getScorerIds().getFirst(),
        1000,
        scorer -> scorer.admin().setPolicy(EXPLORE_HALF).thenApply(_ -> true));
    simulator.waitUntil(
        "the policy is committed",
        () -> simulator.getMetadata().getEntries().containsKey("control.schema"),
        Scenario.TIMEOUT_MILLIS);
    simulator.runForMillis(delayMillis);
    List<SimulatedMachine> coordinators =
        scenario.listMachines(node -> node.hasRole(Role.COORDINATOR));
    coordinators.forEach(SimulatedMachine::kill);
    scorePayments(30);
    coordinators.forEach(machine -> cluster.start(machine.getId()));
    cluster.flush();
    scorePayments(10);

    assertRetriesAreEqual();
  }

  @Test
  void eachVersionHasAThresholdAndARollbackWaitsForItsOwn() {
    int firstVersion = getServingVersion().number();
    setPolicyWithRate();
    scenario.waitForNewModel();
    scorePayments(20);
    assertThat(Objects.requireNonNull(getServingVersion().threshold()).score()).isBetween(0f, 1f);

    int rolledBack =
        cluster
            .callUntilAvailable(scorer -> createModelAdmin(scorer).rollback(firstVersion))
            .version();
    scorePayments(20);

    assertThat(getServingVersion().number()).isEqualTo(rolledBack);
    assertThat(getServingVersion().threshold()).isNotNull();
    assertRetriesAreEqual();
  }

  @Test
  void aPinnedVersionWithoutAThresholdGetsOneFromALaterRound() {
    int version = getServingVersion().number();
    cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).pin(version));
    cluster.callUntilAvailable(
        scorer -> scorer.admin().setPolicy(new Policy(Policy.NO_THRESHOLD, 0.7, 0.05f, null)));

    simulator.waitUntil(
        "the policy has a threshold",
        () -> Objects.requireNonNull(getPolicy()).threshold() < 1,
        Scenario.TIMEOUT_MILLIS);
  }

  @Test
  void aPinnedVersionKeepsItsThresholdAndRetriesKeepTheirDecisions() {
    int version = getServingVersion().number();
    int pinned =
        cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).pin(version)).version();
    cluster.callUntilAvailable(
        scorer -> scorer.admin().setPolicy(new Policy(Policy.NO_THRESHOLD, 0.7, 0.05f, null)));
    scorePayments(20);

    simulator.waitUntil(
        "the policy has a threshold",
        () -> Objects.requireNonNull(getPolicy()).threshold() < 1,
        Scenario.TIMEOUT_MILLIS);
    Policy policy = getPolicy();
    scorePayments(80);

    assertThat(getPolicy()).isEqualTo(policy);
    assertThat(getServingVersion().number()).isEqualTo(pinned);
    assertRetriesAreEqual();
  }

  @Test
  void aFeatureStaysUntilAModelWithoutItServes() {
    simulator.waitUntil(
        "the model reads amount",
        () -> scoreAmount(1) != scoreAmount(999),
        Scenario.TIMEOUT_MILLIS);
    int version = getServingVersion().number();
    cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).pin(version));
    cluster.callUntilAvailable(scorer -> scorer.admin().startRetirement("amount"));
    scorePayments(60);
    assertThat(getAmountFeature().retired()).isFalse();
    assertThat(cluster.readStatus().waitReasons())
        .extracting(WaitReason::code)
        .contains(WaitReason.Code.FEATURE_RETIRING);
    assertThat(answers.getLast().result().score()).isEqualTo(scoreAmount(900));

    cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).unpin());
    scorePayments(80);

    assertThat(getAmountFeature().retired()).isTrue();
    assertThat(getAmountFeature().retiring()).isFalse();
    assertThat(getServingVersion().number()).isGreaterThan(version);
    for (Answered answer : answers) {
      // No version has scored a payment without a feature that it reads.
      ServedModels.Version scoring =
          cluster.callUntilAvailable(
              scorer -> scorer.services().models().loadVersion(answer.result().modelVersion()));
      scoring.model().deriveFeatures(answer.payment());
      assertThat(scoring.model().score(answer.payment())).isEqualTo(answer.result().score());
    }
    assertRetriesAreEqual();
  }

  @Test
  void addingAFeatureAgainCancelsItsRetirement() {
    simulator.waitUntil(
        "the model reads amount",
        () -> scoreAmount(1) != scoreAmount(999),
        Scenario.TIMEOUT_MILLIS);
    cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).pause());
    cluster.callUntilAvailable(scorer -> scorer.admin().startRetirement("amount"));
    cluster.callUntilAvailable(
        scorer -> scorer.admin().addFeature("amount", getAmountFeature().type()));
    cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).resume());
    scenario.waitForNewModel();
    simulator.runForMillis(5000);

    assertThat(getAmountFeature())
        .isEqualTo(simulator.getCluster().config().initialSchema().features().getFirst());
  }

  /** After 0 ms, the controller does not show the two scorers as down yet. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5000})
  void retriesKeepTheirDecisionsIfTwoScorersMissAChange(long delayMillis) {
    cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).pause());
    simulator.runForMillis(3000);
    List<String> separatedIds = cluster.getScorerIds().subList(1, 3);
    scenario.partitionNodes(separatedIds);
    simulator.runForMillis(delayMillis);
    cluster.call(
        cluster.getScorerIds().getFirst(),
        20_000,
        scorer -> scorer.admin().setPolicy(EXPLORE_HALF).thenApply(_ -> true));
    simulator.runForMillis(8000);
    PredictionRecord payment = createPayment(900);
    ScoreResult first = scorePayment(payment, 1);

    simulator.getNetwork().heal();
    simulator.runForMillis(5000);

    assertThat(scorePayment(payment, 1)).isEqualTo(first);
  }

  private void setPolicyWithRate() {
    Policy policy = new Policy(Policy.NO_THRESHOLD, 0.7, 0.05f, null);
    cluster.callUntilAvailable(
        scorer ->
            createModelAdmin(scorer)
                .addThreshold(policy)
                .thenCompose(scorer.admin()::setPolicy)
                .thenApply(_ -> true));
  }

  private void scoreDuring(Function<SimulatedScorer, CompletableFuture<?>> command) {
    CompletableFuture<Boolean> done =
        cluster.call(
            cluster.getScorerIds().getFirst(),
            20_000,
            scorer -> command.apply(scorer).thenApply(_ -> true));
    while (!done.isDone()) {
      scorePayments(1);
    }
    assertThat(done).isCompleted();
  }

  /** Scores a payment every 100 ms, on each scorer in turn. */
  private List<ScoreResult> scorePayments(int count) {
    return Stream.generate(
            () -> {
              simulator.runForMillis(100);
              PredictionRecord payment = createPayment(900);
              answers.add(new Answered(payment, scorePayment(payment, answers.size())));
              return answers.getLast().result();
            })
        .limit(count)
        .toList();
  }

  private void assertRetriesAreEqual() {
    for (int index = 0; index < answers.size(); index++) {
      assertThat(scorePayment(answers.get(index).payment(), index + 1))
          .isEqualTo(answers.get(index).result());
    }
  }

  private PredictionRecord createPayment(float amount) {
    PredictionRecord payment =
        new PredictionRecord(simulator.getCluster().config().initialSchema());
    payment.setRequestId("decided-" + answers.size());
    payment.setMerchantId("m0");
    payment.eventTime = simulator.getEventTime();
    payment.setFloat32(0, amount);
    return payment;
  }

  private ScoreResult scorePayment(PredictionRecord payment, int scorerIndex) {
    List<String> scorerIds = cluster.getScorerIds();
    return simulator.await(
        cluster.call(
            scorerIds.get(scorerIndex % scorerIds.size()),
            Scenario.TIMEOUT_MILLIS,
            scorer -> scorer.batchScorer().score(payment)),
        Scenario.TIMEOUT_MILLIS);
  }

  private float scoreAmount(float amount) {
    PredictionRecord payment = createPayment(amount);
    getServingVersion().model().deriveFeatures(payment);
    return getServingVersion().model().score(payment);
  }

  private ServedModels.Version getServingVersion() {
    return getServices().models().getNewest();
  }

  private @Nullable Policy getPolicy() {
    return getServices().state().getSchema().policies().getNewest().policy();
  }

  private Schema.Feature getAmountFeature() {
    return getServices().state().getSchema().features().getFirst();
  }

  private NodeServices getServices() {
    return Objects.requireNonNull(cluster.getNode(cluster.getScorerIds().getFirst()).scorer());
  }

  static ModelAdmin createModelAdmin(SimulatedScorer scorer) {
    NodeServices services = scorer.services();
    return new ModelAdmin(
        services.context(), services.state(), services.cuts(), services.join(), services.archive());
  }
}
