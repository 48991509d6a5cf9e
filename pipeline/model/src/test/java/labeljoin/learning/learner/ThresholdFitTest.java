package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import labeljoin.core.model.Model;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;

class ThresholdFitTest {
  private static final Schema SCHEMA = new Schema(List.of());
  private static final int PAYMENT_COUNT = 20_000;

  /** Its scores are uniform, from a merchant feature. */
  private static final Model MODEL =
      new Model() {
        @Override
        public void deriveFeatures(PredictionRecord record) {
          Arrays.fill(
              record.derivedFeatures, Float.parseFloat(record.getMerchantId()) / PAYMENT_COUNT);
        }

        @Override
        public float score(PredictionRecord record) {
          return Float.isNaN(record.derivedFeatures[0]) ? 0.01f : record.derivedFeatures[0];
        }
      };

  @Test
  void derivesTheMerchantFeaturesThatImportedHistoryLacks() {
    assertThat(fitPayments(Policy.NO_THRESHOLD).getThreshold().score()).isBetween(0.799f, 0.801f);
  }

  @Test
  void revisesOnlyAThresholdThatIsClearlyOff() {
    assertThat(fitPayments(0.795f).reviseThreshold().score()).isEqualTo(0.795f);
    assertThat(fitPayments(0.79f).reviseThreshold().score()).isBetween(0.799f, 0.801f);
  }

  private static ThresholdFit fitPayments(float currentThreshold) {
    ThresholdFit fit = new ThresholdFit(new Policy(currentThreshold, 0.2, 0, null), MODEL, SCHEMA);
    PredictionRecord record = new PredictionRecord(SCHEMA);
    Arrays.fill(record.derivedFeatures, Float.NaN);
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      record.setMerchantId(Integer.toString(index));
      fit.addPayment(record.encode(), 1);
    }
    assertThat(fit.finishDay()).isFalse();
    assertThat(List.of(fit.finishRevisionDay(), fit.finishRevisionDay(), fit.finishRevisionDay()))
        .containsExactly(true, true, false);
    return fit;
  }
}
