package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PolicySchedule.VersionThreshold;
import labeljoin.learning.importer.ImportedModel;
import labeljoin.learning.trainer.ModelAdmin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "policy-1: paused training publishes no new threshold",
      withExceptions = AssertionError.class)
  void followsADriftOfTheScoresWhileTrainingIsPaused() {
    TrainingFixture fixture = startWithStoppedFeeds();
    fixture.runAdminCommand(admin -> admin.importModel(createStepModel()));
    Policy policy = setDeclineRate(fixture);
    fixture.runAdminCommand(ModelAdmin::pause);

    assertThat(measureRateAfterDrift(fixture, policy)).isBetween(0.9 * RATE, 1.1 * RATE);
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

  /** Raises the scores, and returns the decline rate of a later day. */
  private static double measureRateAfterDrift(TrainingFixture fixture, Policy policy) {
    fixture.traffic.setFraudRate(0.4);
    fixture.simulator.runForMillis(DAY_WALL_MILLIS * 5 / 4);
    int startIndex = fixture.traffic.getScored().size();
    fixture.simulator.runForMillis(DAY_WALL_MILLIS);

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

  /** Its score rises with the amount in 200 steps, so that few payments are tied. */
  private static ImportedModel createStepModel() {
    String trees =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    """
        Tree=%d
        num_leaves=2
        split_feature=0
        decision_type=2
        threshold=%s
        left_child=-1
        right_child=-2
        leaf_value=-0.02 0
        """
                        .formatted(index, index / 40.0 - 1))
            .collect(Collectors.joining());
    return ImportedModel.compileFile(
        ("tree\nobjective=binary sigmoid:1\nfeature_names=amount\n" + trees + "end of trees\n")
            .getBytes(StandardCharsets.UTF_8),
        ConfigParser.parse(SteadyTraffic.CONFIG_YAML).initialSchema());
  }
}
