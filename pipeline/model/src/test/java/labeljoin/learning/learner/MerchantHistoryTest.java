package labeljoin.learning.learner;

import static labeljoin.learning.learner.LearnerDriver.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.join.TrainingChange;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.MerchantCodes;
import org.junit.jupiter.api.Test;

/** Version 0 scores all of these payments, so none has a derived feature. */
class MerchantHistoryTest {
  private static final int MERCHANT_COUNT = 1000;

  private final LearnerDriver driver = new LearnerDriver();

  /** Returns 60 days in which 20 merchants at a time are compromised, each for 12 days. */
  private List<TrainingChange> createHistory(double compromisedRisk, double otherRisk) {
    List<TrainingChange> changes = new ArrayList<>();
    for (int day = 0; day < 60; day++) {
      int firstMerchant = day / 12 * 20;
      changes.addAll(
          driver.createChanges(
              700,
              record -> {
                int merchant = driver.random.nextInt(MERCHANT_COUNT);
                record.setMerchantId("m" + merchant);
                return merchant >= firstMerchant && merchant < firstMerchant + 20
                    ? compromisedRisk
                    : otherRisk;
              }));
      driver.advanceTime(24 * HOUR - 700_000);
    }
    return changes;
  }

  private double scoreWithFraudRate(float rate) {
    var record = driver.createRecord();
    record.setMerchantId("unknown");
    driver.model.deriveFeatures(record);
    record.derivedFeatures[MerchantCodes.FRAUD_RATE_INDEX] = rate;
    return driver.model.score(record);
  }

  @Test
  void learnsTheMerchantFraudRateFromImportedPayments() {
    RoundResult result = driver.trainRound(createHistory(0.9, 0.002));
    assertThat(Artifacts.listInputs(result.candidate().artifact()))
        .contains(new Input(Input.Kind.DERIVED_FEATURE, MerchantCodes.FRAUD_RATE_INDEX, null));
    assertThat(scoreWithFraudRate(0.5f)).isGreaterThan(3 * scoreWithFraudRate(0));
  }

  @Test
  void noRowSeesItsOwnLabel() {
    driver.trainRound(createHistory(0.02, 0.02));
    assertThat(scoreWithFraudRate(0.125f)).isLessThan(1.3 * scoreWithFraudRate(0));
  }
}
