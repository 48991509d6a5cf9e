package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;

class RetirementShiftTest {
  private static final double FRAUD_RATE = 0.02;

  @Test
  void retiringAnIrrelevantFeatureIgnoresAPinnedModelsInflatedScores() {
    LearnerDriver driver = new LearnerDriver();
    List<TrainingChange> changes =
        driver.createChanges(20_000, _ -> FRAUD_RATE).stream()
            .map(RetirementShiftTest::applyPinnedModel)
            .toList();
    driver.schema =
        new Schema(
            List.of(
                LearnerDriver.SCHEMA.features().getFirst(),
                new Schema.Feature("text", FeatureType.STRING, true)));

    assertThat(driver.trainRound(changes).candidate()).isNotNull();

    driver.schema = LearnerDriver.SCHEMA; // createRecord sets both features.
    assertThat(driver.computeMeanScore(_ -> {})).isCloseTo(FRAUD_RATE, withinPercentage(25));
  }

  /** Declines a payment with a score of 0.7 if its feature {@code number} is 90 or more. */
  private static TrainingChange applyPinnedModel(TrainingChange change) {
    PredictionRecord record = new PredictionRecord(LearnerDriver.SCHEMA);
    record.decode(change.record());
    boolean declined = record.getBits(0) >= 90;
    record.score = declined ? 0.7f : (float) FRAUD_RATE;
    return new TrainingChange(
        change.idHash(),
        change.eventTime(),
        1,
        record.encode(),
        null,
        change.before(),
        declined ? new Outcome[] {new Outcome(0, 0, 0)} : change.after());
  }
}
