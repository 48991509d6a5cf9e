package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule.VersionThreshold;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A version that no round replaces keeps its decline rate. */
class DeclineRateTest {
  private static final long DAY_WALL_MILLIS = 24_000;
  private static final double RATE = 0.3;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsADriftOfTheScores(boolean pinned) {
    TrainingFixture fixture = startWithStoppedFeeds();
    Manifest imported = fixture.runAdminCommand(admin -> admin.importModel(createStepModel()));
    if (!pinned) {
      fixture.runAdminCommand(admin -> admin.unpin().thenApply(_ -> true));
    }
    Policy policy = setDeclineRate(fixture);

    assertThat(measureRateAfterDrift(fixture, policy)).isBetween(0.9 * RATE, 1.1 * RATE);
    assertThat(fixture.reader.getManifests(0).getLast().sha256()).isEqualTo(imported.sha256());
    double ageSeconds =
        fixture
            .simulator
            .getMachine("n1")
            .getProcess()
            .getMetrics()
            .getValue("served_model_age_seconds");
    assertThat(ageSeconds)
        .isCloseTo(
            (fixture.simulator.getEventTime() - imported.effectiveFrom()) / 1000.0,
            withinPercentage(1));
    List<SteadyTraffic.Scored> scored = List.copyOf(fixture.traffic.getScored());
    for (int index = 0; index < scored.size(); index += 100) {
      SteadyTraffic.Scored first = scored.get(index);
      assertThat(fixture.simulator.await(fixture.cluster.score("n1", first.request(), 5000), 5000))
          .isEqualTo(first.reply());
    }
  }

  @Test
  void followsADriftOfTheScoresWhileTrainingIsPaused() {
    TrainingFixture fixture = startWithStoppedFeeds();
    fixture.runAdminCommand(admin -> admin.importModel(createStepModel()));
    Policy policy = setDeclineRate(fixture);
    fixture.runAdminCommand(ModelAdmin::pause);

    assertThat(measureRateAfterDrift(fixture, policy)).isBetween(0.9 * RATE, 1.1 * RATE);
  }

  @Test
  void aRollbackGetsAThresholdWhileTheJoinIsDown() {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 2);
    Manifest imported = fixture.runAdminCommand(admin -> admin.importModel(createStepModel()));
    setDeclineRate(fixture);
    fixture.traffic.stopPayments();
    fixture.getNodeIds(Role.JOINER).forEach(id -> fixture.simulator.getMachine(id).kill());

    Manifest restored = fixture.runAdminCommand(admin -> admin.rollback(imported.version()));

    assertThat(Objects.requireNonNull(restored.threshold()).score()).isLessThan(1);
  }

  /** The controller's call has 10 s, and {@code policy set} makes only one. */
  @Test
  void aPolicyGetsAThresholdWhileTheJoinsScanDoesNotEnd() {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 2);
    fixture.runAdminCommand(admin -> admin.importModel(createStepModel()));
    fixture
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.name().startsWith("join.scan"));

    var result =
        fixture.startAdminCommand(
            admin -> admin.setPolicy(new Policy(Policy.NO_THRESHOLD, RATE, 0.05f, null)));

    fixture.simulator.await(result, TrainingFixture.TIMEOUT_MILLIS);
    assertThat(fixture.cluster.getNode("n1").state().getSchema().policies().getNewest().policy())
        .matches(policy -> policy.threshold() < 1);
  }

  @Test
  void aSecondRollbackRestoresTheMerchantTablesOfAPinnedModel() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 2);
    ImportedModel model =
        createStepModel(List.of("amount", "merchant_fraud_rate"), SteadyTraffic.CONFIG_YAML);
    int version = fixture.runAdminCommand(admin -> admin.importModel(model)).version();
    int firstRollback = fixture.runAdminCommand(admin -> admin.rollback(version)).version();
    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS);
    fixture.runAdminCommand(ModelAdmin::pause);
    int newest = fixture.reader.getManifests(0).getLast().version();

    assertThat(newest).isGreaterThan(firstRollback);
    assertThat(fixture.runAdminCommand(admin -> admin.rollback(version)).version())
        .isGreaterThan(newest);
  }

  /** The trainer repeats the dropped call, so its round outlasts the rollback. */
  @ParameterizedTest
  @ValueSource(strings = {"stage-learner", "publish-tables"})
  void aRoundInProgressPublishesNoMerchantTablesAfterARollback(String delayedEndpoint) {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 2);
    ImportedModel model =
        createStepModel(List.of("amount", "merchant_fraud_rate"), SteadyTraffic.CONFIG_YAML);
    int version = fixture.runAdminCommand(admin -> admin.importModel(model)).version();
    fixture.waitForVersions(2, TrainingFixture.TIMEOUT_MILLIS);
    AtomicBoolean hasDroppedCall = new AtomicBoolean();
    fixture
        .simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) -> {
              boolean isDelayed = endpoint.name().endsWith(delayedEndpoint);
              hasDroppedCall.compareAndSet(false, isDelayed);
              return isDelayed;
            });
    fixture.simulator.waitUntil(
        "the trainer calls " + delayedEndpoint, hasDroppedCall::get, DAY_WALL_MILLIS);

    int rollback = fixture.runAdminCommand(admin -> admin.rollback(version)).version();
    fixture.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS);

    assertThat(fixture.reader.getManifests(0).getLast().version()).isEqualTo(rollback);
  }

  @Test
  void theLearnersVersionsFollowADrift() {
    assertThat(measureRateOfLearner("[1h, 12h]", 1)).isBetween(0.8 * RATE, 1.2 * RATE);
  }

  @Test
  void theLearnersVersionsFollowADriftWhileTheNewestFrontierLags() {
    assertThat(measureRateOfLearner("[3d]", 4)).isBetween(0.8 * RATE, 1.2 * RATE);
  }

  @Test
  void aFirstImportGetsAThresholdAfterARound() {
    assertThat(findFirstThreshold("1h")).isLessThan(1);
  }

  @Test
  void aFirstImportGetsAThresholdBeforeTheNextRound() {
    assertThat(findFirstThreshold("1d")).isLessThan(1);
  }

  @Test
  void anImportedModelOfAnEstablishedFeatureKeepsTheRate() {
    assertThat(measureRateAfterImport(List.of("amount"))).isBetween(0.7 * RATE, 1.3 * RATE);
  }

  @Test
  void anImportedModelOfANewFeatureKeepsTheRate() {
    assertThat(measureRateAfterImport(List.of("amount", "risk"))).isBetween(0.7 * RATE, 1.3 * RATE);
  }

  private static double measureRateOfLearner(String windows, int warmUpDayCount) {
    String configYaml =
        SteadyTraffic.CONFIG_YAML
            .replace("[1h, 12h]", windows)
            .replace("speed: 3600", "speed: 14400")
            .replace("interval: 1h", "interval: 6h");
    long dayWallMillis = DAY_WALL_MILLIS / 4;
    var fixture = new TrainingFixture(1, 3, configYaml);
    fixture.simulator.runForMillis(warmUpDayCount * dayWallMillis);
    return measureRateAfterDrift(fixture, setDeclineRate(fixture), dayWallMillis);
  }

  /** Returns the threshold of a model that is imported when 700 payments have an example. */
  private static float findFirstThreshold(String trainingInterval) {
    var fixture =
        new TrainingFixture(
            1,
            3,
            SteadyTraffic.CONFIG_YAML
                .replace("interval: 1h", "interval: " + trainingInterval)
                .replace("retention: 20d", "retention: 200d"));
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 3);
    fixture.runAdminCommand(admin -> admin.importModel(createStepModel()));
    return setDeclineRate(fixture).threshold();
  }

  /** Starts to send {@code risk}, and returns the decline rate of a model of {@code features}. */
  private static double measureRateAfterImport(List<String> features) {
    String configYaml =
        SteadyTraffic.CONFIG_YAML.replace("float32}", "float32}, {name: risk, type: float32}");
    var fixture = new TrainingFixture(1, 3, configYaml);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 2);
    Policy policy = setDeclineRate(fixture);
    fixture.traffic.stopPayments();
    SplittableRandom random = new SplittableRandom(1);
    scorePaymentsWithRisk(fixture, random, "before");
    Manifest imported =
        fixture.runAdminCommand(admin -> admin.importModel(createStepModel(features, configYaml)));
    fixture.simulator.waitUntil(
        "the import is effective",
        () -> fixture.simulator.getEventTime() > imported.effectiveFrom(),
        TrainingFixture.TIMEOUT_MILLIS);

    List<ScoreReply> replies = scorePaymentsWithRisk(fixture, random, "after");
    long declinedCount =
        replies.stream()
            .filter(reply -> reply.score() >= readThreshold(fixture, reply.modelVersion(), policy))
            .count();
    return declinedCount * (1.0 - policy.exploreShare()) / replies.size();
  }

  private static List<ScoreReply> scorePaymentsWithRisk(
      TrainingFixture fixture, SplittableRandom random, String idPrefix) {
    List<ScoreReply> replies = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      var request =
          new ScoreRequest(
              idPrefix + index,
              fixture.simulator.getEventTime(),
              "m0",
              Map.of(
                  "amount", (float) random.nextGaussian(),
                  "risk", (float) random.nextGaussian(2, 1)),
              0);
      replies.add(fixture.simulator.await(fixture.cluster.score("n1", request, 5000), 5000));
    }
    return replies;
  }

  /** No frontier advances afterwards, so the trainer sees no later payment. */
  private static TrainingFixture startWithStoppedFeeds() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 2);
    fixture.traffic.stopFeeds();
    fixture.simulator.runForMillis(DAY_WALL_MILLIS / 4);
    return fixture;
  }

  private static Policy setDeclineRate(TrainingFixture fixture) {
    Policy policy =
        fixture.runAdminCommand(
            admin -> admin.addThreshold(new Policy(Policy.NO_THRESHOLD, RATE, 0.05f, null)));
    fixture.cluster.callUntilAvailable(scorer -> scorer.admin().setPolicy(policy));
    return policy;
  }

  private static double measureRateAfterDrift(TrainingFixture fixture, Policy policy) {
    return measureRateAfterDrift(fixture, policy, DAY_WALL_MILLIS);
  }

  /** Raises the scores, and returns the decline rate of a later day. */
  private static double measureRateAfterDrift(
      TrainingFixture fixture, Policy policy, long dayWallMillis) {
    fixture.traffic.setFraudRate(0.4);
    fixture.simulator.runForMillis(dayWallMillis * 5 / 4);
    int startIndex = fixture.traffic.getScored().size();
    fixture.simulator.runForMillis(dayWallMillis);

    List<SteadyTraffic.Scored> scored = List.copyOf(fixture.traffic.getScored());
    List<SteadyTraffic.Scored> lastDay = scored.subList(startIndex, scored.size());
    Map<Integer, Float> thresholds = new HashMap<>();
    double declinedCount = 0;
    for (SteadyTraffic.Scored payment : lastDay) {
      float threshold =
          thresholds.computeIfAbsent(
              payment.reply().modelVersion(), version -> readThreshold(fixture, version, policy));
      declinedCount += payment.reply().score() >= threshold ? 1 - policy.exploreShare() : 0;
    }
    return declinedCount / lastDay.size();
  }

  private static float readThreshold(TrainingFixture fixture, int version, Policy policy) {
    VersionThreshold own =
        fixture
            .cluster
            .callUntilAvailable(scorer -> scorer.services().models().loadVersion(version))
            .threshold();
    return own == null ? policy.threshold() : own.score();
  }

  private static ImportedModel createStepModel() {
    return createStepModel(List.of("amount"), SteadyTraffic.CONFIG_YAML);
  }

  /** Its score rises with {@code features} in 200 steps, so that few payments are tied. */
  private static ImportedModel createStepModel(List<String> features, String configYaml) {
    String trees =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    """
        Tree=%d
        num_leaves=2
        split_feature=%d
        decision_type=2
        threshold=%s
        left_child=-1
        right_child=-2
        leaf_value=-0.02 0
        """
                        .formatted(index, index % features.size(), index / 40.0 - 1))
            .collect(Collectors.joining());
    return ImportedModel.compileFile(
        ("tree\nobjective=binary sigmoid:1\nfeature_names="
                + String.join(" ", features)
                + "\n"
                + trees
                + "end of trees\n")
            .getBytes(StandardCharsets.UTF_8),
        ConfigParser.parse(configYaml).initialSchema());
  }
}
