package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.DailyCount;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.Outcome;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.PredictionRecord;
import org.junit.jupiter.api.Test;

/** The estimate of a cluster's first days. */
class YoungGateTest {
  @Test
  void theFirstWeeksCountsDoNotScaleAModel() {
    GateDriver driver = new GateDriver(1, 30_000);
    driver.labelFactor = (_, eventDay, _) -> eventDay == 0 ? 8 : 1;
    assertThat(driver.playDays(6, 1, 1)).allMatch(verdict -> verdict.notes().isEmpty());
  }

  /** The labels of a day's last payments have a delay of one day, which the prior does not have. */
  @Test
  void aLongestWindowOfAFewHoursGivesTheFraudRate() {
    PipelineConfig config =
        ConfigParser.parse(
            "{features: [{name: amount, type: float32}], label_sources: [{name: issuer}], windows: [3h]}");
    PublicationGate gate = new PublicationGate(config, Times.NONE);
    byte[] record = new PredictionRecord(config.initialSchema()).encode();
    for (int day = 0; day < 10; day++) {
      List<DailyCount> counts = new ArrayList<>();
      counts.add(new DailyCount(new DailyCount.Key(DailyCount.Kind.PREDICTION, 0, day, 0), 1000));
      counts.add(new DailyCount(new DailyCount.Key(DailyCount.Kind.FRAUD_ADDED, 0, day, day), 90));
      counts.add(
          new DailyCount(new DailyCount.Key(DailyCount.Kind.FRAUD_ADDED, 0, day, day + 1), 10));
      gate.addActivity(new JoinActivity(1000, new long[1], new long[] {100}, List.of(), counts));
      long time = (day + 1) * DailyCount.DAY_MILLIS;
      CutSummary cut =
          new CutSummary(day + 1, time, new long[] {time}, new double[1], new long[] {time});
      gate.addChanges(
          cut,
          IntStream.range(0, 1000)
              .mapToObj(
                  row ->
                      new TrainingChange(
                          row,
                          time - 1 - row,
                          1,
                          record,
                          null,
                          new Outcome[1],
                          new Outcome[] {Outcome.UNLABELED}))
              .toList(),
          config.initialSchema(),
          0);
      Verdict verdict = gate.reviewRound(cut, config.initialSchema(), 0, List.of(), null, false);
      assertThat(verdict.interval().estimate()).as("day %d", day).isBetween(0.08, 0.12);
    }
  }
}
