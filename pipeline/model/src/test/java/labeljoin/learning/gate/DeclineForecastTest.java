package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Decisions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeclineForecastTest {
  private static final Outcome DECLINED = new Outcome(0, 0, 0);

  private final DeclineForecast forecast = new DeclineForecast(GateDriver.CONFIG, null);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSourceOfDeclinesIsIdleOnlyIfTheHighScoresHaveEnded(boolean attackEnds) {
    for (int day = 0; day < 40; day++) {
      addChanges(2000, 0.01f, Outcome.UNLABELED);
      addChanges(day >= 10 && attackEnds ? 0 : 150, 0.9f, day < 10 ? DECLINED : Outcome.UNLABELED);
      assertThat(forecast.finishRound(day))
          .as("day %d", day)
          .isEqualTo(day >= 10 && attackEnds ? List.of(0) : List.of());
    }
  }

  /** The feed monitor reports {@code feed_silent} once 100 labels are missing. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void ignoresThePaymentsBeforeTheFirstLabel(boolean historyHasScores, boolean highScoresEnd) {
    for (int day = 0; day < 60; day++) {
      addChanges(2700, 0.01f, Outcome.UNLABELED);
      addChanges(300, historyHasScores ? 0.9f : 0.01f, Outcome.UNLABELED);
      forecast.finishRound(day);
    }
    for (int round = 0; round < 48; round++) {
      addChanges(450, 0.01f, Outcome.UNLABELED);
      addChanges(50, 0.9f, DECLINED);
      assertThat(forecast.finishRound(60 + round / 6)).isEmpty();
    }

    for (int round = 1; round <= 12; round++) {
      addChanges(450, 0.01f, Outcome.UNLABELED);
      addChanges(50, highScoresEnd ? 0.03f : 0.9f, Outcome.UNLABELED);
      int missingCount = 50 * round;
      assertThat(forecast.finishRound(68 + round / 6))
          .as("%d missing labels", missingCount)
          .isEqualTo(highScoresEnd ? List.of(0) : List.of());
    }
  }

  @Test
  void aSourceIsIdleSoonAfterItsRisenDeclinesEnd() {
    for (int day = 0; day < 68; day++) {
      addChanges(2700, 0.01f, Outcome.UNLABELED);
      addChanges(day < 60 ? 10 : 300, 0.9f, DECLINED);
      forecast.finishRound(day);
    }

    // This round would have had 150 labels on the day before.
    addChanges(1500, 0.03f, Outcome.UNLABELED);
    assertThat(forecast.finishRound(68)).containsExactly(0);
  }

  @Test
  void aSourceIsAdditiveUnlessItDeclinesOrOverrides() {
    addChanges(100, 0.9f, DECLINED);
    addChanges(100, 0.01f, new Outcome(0, 1, 1));
    Outcome[] before = {new Outcome(1, 1, 0), null};
    Outcome[] after = {new Outcome(0, 1, 2), null};
    forecast.addChange(
        new TrainingChange(0, 0, 100, new byte[0], null, before, after), 0.01f, Decisions.NONE);
    assertThat(forecast.listAdditiveSources()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void halfAsManyDeclinesAreExpectedOnlyOfHalfAsManyHighScores(boolean losesLabels) {
    for (int day = 0; day < 25; day++) {
      addChanges(2000, 0.01f, Outcome.UNLABELED);
      addChanges(day < 20 ? 200 : 100, 0.6f, DECLINED);
      addChanges(day >= 20 && losesLabels ? 100 : 0, 0.6f, Outcome.UNLABELED);
      assertThat(forecast.finishRound(day))
          .isEqualTo(day < 20 || losesLabels ? List.of() : List.of(0));
    }
  }

  @Test
  void aSourceOfDeclinesIsIdleOnceThePolicyHasEnded() {
    for (int day = 0; day < 20; day++) {
      addChanges(2000, 0.01f, Outcome.UNLABELED);
      if (day < 10) {
        addChanges(150, 0.3f, DECLINED, Decisions.pack(false, 0.05f));
      } else {
        addChanges(150, 0.3f, Outcome.UNLABELED);
      }
      assertThat(forecast.finishRound(day)).isEqualTo(day < 10 ? List.of() : List.of(0));
    }
  }

  private void addChanges(int count, float score, Outcome outcome) {
    addChanges(count, score, outcome, Decisions.NONE);
  }

  private void addChanges(int count, float score, Outcome outcome, float decision) {
    forecast.addChange(
        new TrainingChange(
            0, 0, count, new byte[0], null, new Outcome[2], new Outcome[] {outcome, null}),
        score,
        decision);
  }
}
