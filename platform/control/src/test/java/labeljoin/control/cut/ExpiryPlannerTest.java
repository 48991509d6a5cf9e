package labeljoin.control.cut;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import org.junit.jupiter.api.Test;

class ExpiryPlannerTest {
  private static final long DAY = 86_400_000;
  private static final long RETENTION = 10 * DAY;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          "{features: [{name: a, type: bool}], label_sources: [{name: s}], windows: [1h, 1d], retention: 10d}");

  private ExpiryPlanner planner = new ExpiryPlanner(() -> CONFIG);
  private long time = 100 * DAY;
  private long frontier = Times.NONE;
  private CutSummary cut = createCut(0);

  @Test
  void aPredictionExpiresAtTheRetentionWhileTheFrontiersAreCurrent() {
    frontier = time - DAY;
    runSeconds(20, true);
    assertThat(cut.expiry().time()).isEqualTo(time - RETENTION);
  }

  @Test
  void aLateExampleStaysForFifteenSecondsAfterItsCutIsJoined() {
    runSeconds(60, true);
    assertThat(cut.expiry().time()).isEqualTo(Times.NONE);
    frontier = time - 2 * RETENTION;
    runSeconds(5000, false);
    runSeconds(15, true);
    assertThat(cut.expiry().time()).isEqualTo(Times.NONE);
    runSeconds(2, true);
    assertThat(cut.expiry().time()).isEqualTo(frontier + 1);
  }

  @Test
  void anOutageOfTheJoinTakesAtMostHalfOfThatTime() {
    frontier = time - 2 * RETENTION;
    runSeconds(2, true);
    runSeconds(600, false);
    runSeconds(7, true);
    assertThat(cut.expiry().time()).isEqualTo(Times.NONE);
    runSeconds(3, true);
    assertThat(cut.expiry().time()).isEqualTo(frontier + 1);
  }

  @Test
  void aNewControllerExpiresAtOnceWhatWasCompleteBeforeAnOutage() {
    frontier = time - DAY;
    runSeconds(20, true);
    planner = new ExpiryPlanner(() -> CONFIG);
    time += 5 * DAY;
    runSeconds(1, false);
    assertThat(cut.expiry().time()).isEqualTo(time - RETENTION);
    time += 5 * DAY;
    runSeconds(1, false);
    assertThat(cut.expiry().time()).isEqualTo(frontier + 1);
  }

  /** Makes one cut a second. */
  private void runSeconds(int count, boolean joinsCuts) {
    for (int index = 0; index < count; index++) {
      time += 1000;
      cut = createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time));
      if (joinsCuts) {
        planner.recordJoinedCut(cut.number(), time);
      }
    }
  }

  private CutSummary createCut(long number) {
    return new CutSummary(
        number, time, new long[] {time - DAY, frontier}, new double[2], new long[0]);
  }
}
