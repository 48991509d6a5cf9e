package labeljoin.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.record.Policy;
import org.junit.jupiter.api.Test;

/** A caller follows the policy, and the learner trains on what it approves. */
class PolicyLoopTest {
  private static final Policy POLICY = new Policy(0.3f, 0, Policy.DEFAULT_EXPLORE_SHARE, null);

  @Test
  void anAttackIsBlockedApartFromTheExploredShareAndApprovedAgainAfterItsEnd() {
    PolicyRun run = new PolicyRun(new PolicyStream(1, 6000, 10, 22), 10);
    run.policy = POLICY;
    run.playDays(5);

    assertThat(run.playDays(7))
        .allSatisfy(
            day -> {
              assertThat(day.getRegionDeclineRate()).isGreaterThan(0.85);
              // The alert FraudRateMismatch fires beyond 1.5.
              assertThat(day.getPredictedOverObserved()).isBetween(0.8, 1.25);
            });
    assertThat(run.playDays(20).getLast().getRegionDeclineRate()).isLessThan(0.05);
  }

  @Test
  void keepsTheLevelAfterBothFeaturesOfABlockedAttackAreRetired() {
    PolicyRun run = new PolicyRun(new PolicyStream(2, 3000, 10, 99), 20);
    run.policy = POLICY;
    run.playDays(7);

    run.setRetired("device", true);
    run.playDays(1);
    run.setRetired("country", true);

    assertThat(run.playDays(4))
        .allSatisfy(day -> assertThat(day.getScoreRatio()).isBetween(0.8, 1.25));
  }

  @Test
  void keepsTheDeclineRateThroughRetraining() {
    PolicyRun run = new PolicyRun(new PolicyStream(3, 30_000, 0, 0), 8);
    run.policy = new Policy(Policy.NO_THRESHOLD, 0.05, Policy.DEFAULT_EXPLORE_SHARE, null);

    List<PolicyRun.Day> days = run.playDays(5);

    assertThat(days).allSatisfy(day -> assertThat(day.getDeclineRate()).isBetween(0.045, 0.055));
  }

  @Test
  void keepsTheDeclineRateOfAPinnedModelWhoseScoresDrift() {
    assertThat(
            DeclineRateRuns.measureRatios(
                DeclineRateRuns.Served.DRIFTING, new PolicyStream(5, 30_000, 0, 0), 0.05, 6))
        .allSatisfy(ratio -> assertThat(ratio).isBetween(0.9, 1.1));
  }

  @Test
  void aModelWithFourDistinctScoresGetsTheClosestDeclineRate() {
    // Its thresholds decline about 2%, 19% and 65%.
    assertThat(measureTiedRate(0.05)).isBetween(0.01, 0.025);
    assertThat(measureTiedRate(0.15)).isBetween(0.17, 0.21);
  }

  private static double measureTiedRate(double rate) {
    var stream = new PolicyStream(4, 15_000, 0, 0);
    return rate
        * DeclineRateRuns.measureRatios(DeclineRateRuns.Served.TIED, stream, rate, 1).getFirst();
  }
}
