package labeljoin.workload.audit;

import static labeljoin.workload.api.Label.Value.DECLINED;
import static labeljoin.workload.api.Label.Value.FRAUD;
import static labeljoin.workload.api.Label.Value.LEGIT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.SourcedLabel;
import org.junit.jupiter.api.Test;

class NaiveJoinTest {
  private static final List<Pipeline.Source> SOURCES =
      List.of(new Pipeline.Source("low", 1, 0), new Pipeline.Source("high", 1, 0));

  private static SourcedLabel createEvent(
      String source, long time, Label.Value value, int revision) {
    return new SourcedLabel(source, new Label("id", time, value, revision));
  }

  private static Outcome resolve(long windowEnd, SourcedLabel... events) {
    return NaiveJoin.resolveOutcome(SOURCES, List.of(events), 0, windowEnd);
  }

  private static ScoreRequest createRequest(long time, int attempt) {
    return new ScoreRequest("id", time, "merchant", Map.of(), attempt);
  }

  @Test
  void windowEndIsInclusive() {
    assertThat(resolve(10, createEvent("low", 10, FRAUD, 0))).isEqualTo(new Outcome(1, "low", 1));
    assertThat(resolve(10, createEvent("low", 11, FRAUD, 0))).isEqualTo(Outcome.UNLABELLED);
  }

  @Test
  void reversalIsBackdatedAndFraudIsNot() {
    assertThat(resolve(10, createEvent("low", 5, FRAUD, 0), createEvent("low", 99, LEGIT, 1)))
        .isEqualTo(new Outcome(0, "low", 1));
    assertThat(resolve(10, createEvent("low", 5, LEGIT, 0), createEvent("low", 99, FRAUD, 1)))
        .isEqualTo(Outcome.UNLABELLED);
  }

  @Test
  void higherSourceWinsOnlyWithinTheWindow() {
    SourcedLabel[] events = {createEvent("low", 5, DECLINED, 0), createEvent("high", 20, FRAUD, 0)};
    assertThat(resolve(10, events)).isEqualTo(new Outcome(0, "low", 0));
    assertThat(resolve(20, events)).isEqualTo(new Outcome(1, "high", 1));
  }

  @Test
  void eachLabelIdIsResolvedAloneAndAnEventWithoutOneAppliesToAll() {
    SourcedLabel first = new SourcedLabel("low", new Label("id", 1, FRAUD, 0, "a", null, false));
    SourcedLabel second = new SourcedLabel("low", new Label("id", 2, LEGIT, 0, "b", null, false));
    assertThat(resolve(9, first, second).label()).isOne();
    assertThat(resolve(9, first, second, createEvent("low", 3, LEGIT, 0)).label()).isZero();
  }

  @Test
  void aDateEntersNoWindowBelowADay() {
    SourcedLabel event = new SourcedLabel("low", new Label("id", 0, FRAUD, 0, null, null, true));
    assertThat(resolve(Pipeline.DAY - 1, event)).isEqualTo(Outcome.UNLABELLED);
    assertThat(resolve(Pipeline.DAY, event).label()).isOne();
  }

  @Test
  void aLabelIsHeldIfItIsTooEarlyOrNamesAnotherEventTime() {
    NavigableMap<Long, String> predictions = new TreeMap<>(Map.of(0L, "", 20L, ""));
    long maxLead = 2 * Pipeline.DAY;
    assertThat(NaiveJoin.findOwner(predictions, new Label("id", -maxLead, FRAUD, 0), 10)).isZero();
    assertThat(NaiveJoin.findOwner(predictions, new Label("id", -maxLead - 1, FRAUD, 0), 10))
        .isNull();
    assertThat(NaiveJoin.findOwner(predictions, new Label("id", 30, FRAUD, 0, null, 0L, false), 10))
        .isZero();
    assertThat(NaiveJoin.findOwner(predictions, new Label("id", 30, FRAUD, 0, null, 1L, false), 10))
        .isNull();
  }

  @Test
  void tiesPreferFraudThenLegit() {
    assertThat(resolve(9, createEvent("low", 5, FRAUD, 0), createEvent("low", 5, LEGIT, 0)).label())
        .isOne();
    assertThat(resolve(9, createEvent("low", 5, DECLINED, 0), createEvent("low", 5, LEGIT, 0)))
        .isEqualTo(new Outcome(0, "low", 1));
  }

  @Test
  void attemptJoinsTheEarlierOfTwoPredictionsAndLabelsGoToTheLatest() {
    List<ScoreRequest> records =
        List.of(
            createRequest(20, 0), createRequest(0, 0), createRequest(10, 1), createRequest(21, 0));
    NavigableMap<Long, ScoreRequest> predictions = NaiveJoin.groupAttempts(records, r -> r, 10);
    assertThat(predictions).isEqualTo(Map.of(0L, records.get(2), 20L, records.get(0)));
    List<SourcedLabel> events =
        List.of(createEvent("low", -5, FRAUD, 0), createEvent("low", 20, FRAUD, 0));
    assertThat(NaiveJoin.selectLabels(predictions, 0, events, 10)).containsExactly(events.get(0));
    assertThat(NaiveJoin.selectLabels(predictions, 20, events, 10)).containsExactly(events.get(1));
  }
}
