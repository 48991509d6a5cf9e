package labeljoin.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PolicyTest {
  private static final long KEY = 7;
  private static final IdHasher DRAW_HASHER = Policy.createDrawHasher(KEY);
  private static final Policy POLICY =
      new Policy(0.3f, 0, 0.05f, new Policy.ExploreLimit(0, 100.1));

  private final PredictionRecord record =
      new PredictionRecord(new FeatureType[] {FeatureType.FLOAT32});

  @Test
  void approvesBelowTheThresholdWhateverTheLimit() {
    record.setFloat32(0, 1e6f);
    assertThat(decidePayment("a", Math.nextDown(0.3f))).isEqualTo(Decisions.pack(true, 1));
  }

  @Test
  void exploresItsShareIndependentlyOfTheTrainingSample() {
    List<String> approvedIds =
        IntStream.range(0, 100_000)
            .mapToObj(index -> "id" + index)
            .filter(id -> Decisions.isApproval(decidePayment(id, 0.3f)))
            .toList();
    assertThat(approvedIds).hasSizeBetween(4800, 5200);
    IdHasher idHasher = new IdHasher(KEY);
    assertThat(approvedIds).filteredOn(id -> idHasher.hash(id) < 0).hasSizeBetween(2300, 2700);
    assertThat(approvedIds).filteredOn(id -> idHasher.hash(id) % 2 == 0).hasSizeBetween(2300, 2700);
  }

  @Test
  void exploresUpToTheLimitAsAFloat32() {
    record.setFloat32(0, 100.1f);
    assertThat(Decisions.getApproveProbability(decidePayment("a", 1))).isEqualTo(0.05f);
    record.setFloat32(0, Math.nextUp(100.1f));
    float decision = decidePayment("a", 1);
    assertThat(Decisions.getApproveProbability(decision)).isZero();
    assertThat(Decisions.isPresent(decision)).isTrue();
    assertThat(Decisions.isApproval(decision)).isFalse();
    assertThat(Decisions.isRandomDecline(decision)).isFalse();
  }

  @Test
  void aVersionsThresholdAppliesOnlyToThePolicyThatItWasComputedFor() {
    Policy byRate = new Policy(0.5f, 0.01, 0.05f, null);
    PolicySchedule schedule =
        PolicySchedule.EMPTY
            .appendPolicy(byRate, 100)
            .appendPolicy(POLICY, 200)
            .appendPolicy(null, 300);
    var threshold = new PolicySchedule.VersionThreshold(schedule.findEntry(100).number(), 0.7f);

    for (PolicySchedule pruned : List.of(schedule, schedule.dropSupersededAt(199))) {
      assertThat(pruned.findEntry(99).resolvePolicy(threshold)).isNull();
      assertThat(pruned.findEntry(199).resolvePolicy(null)).isEqualTo(byRate);
      assertThat(pruned.findEntry(199).resolvePolicy(threshold))
          .isEqualTo(byRate.withThreshold(new Threshold(0.7f)));
      assertThat(pruned.findEntry(200).resolvePolicy(threshold)).isEqualTo(POLICY);
      assertThat(pruned.findEntry(300).resolvePolicy(threshold)).isNull();
    }
    assertThat(schedule.dropSupersededAt(200).entries()).hasSize(2);
  }

  @Test
  void everyPaymentWithTheThresholdsScoreReachesIt() {
    Policy policy = new Policy(0, 0.1, 0.05f, null).withThreshold(new Threshold(0.3f));
    PredictionRecord record = new PredictionRecord(new FeatureType[0]);
    for (int id = 0; id < 1000; id++) {
      record.setRequestId("pay-" + id);
      record.score = 0.3f;
      assertThat(Decisions.getApproveProbability(policy.decidePayment(record, DRAW_HASHER)))
          .isEqualTo(0.05f);
      record.score = Math.nextDown(0.3f);
      assertThat(policy.decidePayment(record, DRAW_HASHER)).isEqualTo(Decisions.pack(true, 1));
    }
  }

  private float decidePayment(String requestId, float score) {
    record.setRequestId(requestId);
    record.score = score;
    return POLICY.decidePayment(record, DRAW_HASHER);
  }
}
