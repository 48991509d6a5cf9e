package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.join.Example;
import labeljoin.core.join.JoinReader.TrainingQuery;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TrainingDecisionTest {
  private final StoreFixture fixture = new StoreFixture();

  @ParameterizedTest
  @CsvSource({
    "0.05, 1, true",
    "1, 1, false",
    "NaN, 1, false",
    "0.05, 0, true",
    "1, 0, false",
    "NaN, 0, true"
  })
  void trainingGetsADecisionOnlyIfAllRecordsHaveItsProbability(
      float otherDecision, int carriedAttempt, boolean measured) {
    PredictionRecord carried = fixture.createRecord("pay", ORIGIN, carriedAttempt, 1);
    carried.decision = Decisions.pack(true, 0.05f);
    PredictionRecord other = fixture.createRecord("pay", ORIGIN, 0, 2);
    other.decision = otherDecision;
    fixture.applyCut(List.of(carriedAttempt == 0 ? carried : other));
    fixture.applyCut(List.of(carriedAttempt == 0 ? other : carried));
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(List.of());

    var query = new TrainingQuery(0, fixture.cut, Long.MIN_VALUE, Long.MAX_VALUE, 0);
    List<TrainingChange> changes = fixture.readAll(store -> store.readTrainingChanges(query));

    assertThat(fixture.readExamples(0).getFirst().record()).isEqualTo(carried.encode());
    carried.decision = measured ? carried.decision : Decisions.NONE;
    assertThat(changes).extracting(TrainingChange::record).containsExactly(carried.encode());
  }

  @Test
  @ExpectedToFail(
      value = "workflow-2b: rule 5 gives an example the weight of the label that applies",
      withExceptions = AssertionError.class)
  void theChangeFeedShowsADeclineThatAnotherSourceOverrides() {
    fixture.applyCut(
        List.of(
            fixture.createRecord("pay", ORIGIN, 0, 1),
            new LabelEvent("pay", ORIGIN, 0, LabelValue.DECLINED, 0, 0),
            new LabelEvent("pay", ORIGIN, 0, LabelValue.LEGIT, 1, 0)));
    fixture.setTime(ORIGIN + HOUR);
    fixture.applyCut(List.of());

    List<Example> changes = fixture.readChanges(fixture.stores.getFirst(), 0, fixture.cut);

    assertThat(changes.getFirst().outcome().weight()).isZero();
  }
}
