package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.model.Model;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.model.Artifacts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColdStartTest {
  private static final long DAY = DailyCount.DAY_MILLIS;
  private static final long NOW = 100 * DAY;
  private static final int PAYMENT_COUNT = 45_000;
  private static final double FRAUD_RATE = 0.05;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          """
          features: [{name: amount, type: float32}]
          label_sources: [{name: issuer}]
          windows: [1h, 1d, 7d, 30d, 60d]
          """);

  private final long[] reportedCounts = new long[5];
  private final List<TrainingChange> changes = new ArrayList<>();

  @Test
  void oneOldPaymentDoesNotCancelTheDelayPrior() {
    addPayment(NOW - 60 * DAY, 0);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = PAYMENT_COUNT; index > 0; index--) {
      addPayment(NOW - 3 * DAY * index / PAYMENT_COUNT, random.nextDouble());
    }
    Model model = Artifacts.load(trainRound().candidate().artifact(), List.of());
    double score = model.score(new PredictionRecord(CONFIG.initialSchema()));
    assertThat(score / (FRAUD_RATE * CONFIG.delayPrior().computeShare(60.0 * DAY)))
        .isBetween(0.85, 1.15);
  }

  @Test
  void historyWithFraudInEveryStepEndsTheColdStart() {
    assertThat(trainOnHistory(/* hasEarlyFraud= */ true).notes()).doesNotContainKey("cold_start");
  }

  @Test
  void historyOfChargebacksAloneEndsTheColdStart() {
    assertThat(trainOnHistory(/* hasEarlyFraud= */ false).notes()).doesNotContainKey("cold_start");
  }

  @ParameterizedTest
  @CsvSource({"20, '7d to 30d, 30d to 60d'", "45, 30d to 60d"})
  void aShortHistoryOfChargebacksNamesOnlyTheStepsThatNoFraudHasCompleted(
      int dayCount, String expectedSteps) {
    SplittableRandom random = new SplittableRandom(dayCount);
    double minUniform = FRAUD_RATE * CONFIG.delayPrior().computeShare((double) DAY);
    for (int index = PAYMENT_COUNT; index >= 0; index--) {
      addPayment(NOW - dayCount * DAY * index / PAYMENT_COUNT, random.nextDouble(minUniform, 1));
    }

    assertThat(trainRound().notes().get("cold_start"))
        .contains("reported from " + expectedSteps + " after");
  }

  /** Trains on 100 days of payments. Early fraud is reported within a day. */
  private RoundResult trainOnHistory(boolean hasEarlyFraud) {
    SplittableRandom random = new SplittableRandom(1);
    double maxEarlyUniform = FRAUD_RATE * CONFIG.delayPrior().computeShare((double) DAY);
    for (int index = PAYMENT_COUNT; index >= 0; index--) {
      addPayment(
          NOW - NOW * index / PAYMENT_COUNT,
          random.nextDouble(hasEarlyFraud ? 0 : maxEarlyUniform, 1));
    }
    return trainRound();
  }

  private RoundResult trainRound() {
    long[] frontiers =
        CONFIG.windows().stream().mapToLong(window -> NOW - window.lengthMillis()).toArray();
    Learner learner = new Learner(CONFIG);
    learner.beginRound(
        new CutSummary(1, NOW, frontiers, new double[5], new long[] {NOW}),
        CONFIG.initialSchema(),
        new JoinActivity(PAYMENT_COUNT + 1, new long[5], reportedCounts, List.of()));
    learner.train(changes);
    return learner.finishRound();
  }

  /** Adds a payment whose label and delay follow from {@code uniform} and the delay prior. */
  private void addPayment(long eventTime, double uniform) {
    Outcome[] outcomes = new Outcome[5];
    for (int window = 0; window < outcomes.length; window++) {
      long lengthMillis = CONFIG.windows().get(window).lengthMillis();
      boolean fraud =
          uniform
              < FRAUD_RATE
                  * CONFIG
                      .delayPrior()
                      .computeShare((double) Math.min(lengthMillis, NOW - eventTime));
      reportedCounts[window] += fraud ? 1 : 0;
      if (eventTime <= NOW - lengthMillis) {
        outcomes[window] = fraud ? LearnerDriver.FRAUD : Outcome.UNLABELED;
      }
    }
    if (outcomes[0] != null) {
      PredictionRecord record = new PredictionRecord(CONFIG.initialSchema());
      record.eventTime = eventTime;
      changes.add(
          new TrainingChange(
              HashCommon.murmurHash3(changes.size() + 1L),
              eventTime,
              1,
              record.encode(),
              null,
              new Outcome[5],
              outcomes));
    }
  }
}
