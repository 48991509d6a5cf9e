package labeljoin.control.cut;

import static org.assertj.core.api.Assertions.assertThat;

import labeljoin.core.config.ConfigParser;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExpiryLagTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final String CONFIG =
      "{features: [{name: a, type: bool}], label_sources: [{name: s}]}";

  private final ClusterClock clock =
      new Simulator(1, TestClusters.createSpec(3, ConfigParser.parse(CONFIG)))
          .getMachine("n1")
          .start()
          .getClusterClock();
  private ExpiryLag lag = ExpiryLag.NONE;
  private CutSummary cut = new CutSummary(1, 0, new long[0], new double[0], new long[0]);

  @Test
  void followsAShortOutageAndAnyObservedTime() {
    addCut(10 * MINUTE, 0);
    addCut(100 * HOUR, 100 * HOUR);
    assertThat(cut.expiryLag()).isZero();
  }

  @Test
  void holdsAStepForADayAndThenCatchesUpAtTwiceTheRate() {
    addCut(72 * HOUR, 0);
    runFor(24 * HOUR - MINUTE);
    assertThat(cut.expiryLag()).isEqualTo(72 * HOUR);
    runFor(36 * HOUR);
    assertThat(cut.expiryLag()).isEqualTo(36 * HOUR);
    runFor(36 * HOUR);
    assertThat(cut.expiryLag()).isZero();
  }

  @Test
  void aSecondStepStartsANewHold() {
    addCut(72 * HOUR, 0);
    runFor(30 * HOUR - MINUTE);
    addCut(HOUR, 0);
    runFor(23 * HOUR);
    assertThat(cut.expiryLag()).isEqualTo(67 * HOUR);
  }

  @Test
  @ExpectedToFail(
      value = "X22: a step that lasts for a day is taken for the end of an outage",
      withExceptions = AssertionError.class)
  void neverFollowsAWrongStep() {
    addCut(72 * HOUR, 0);
    runFor(26 * HOUR);
    assertThat(cut.getDeletionTime()).isEqualTo(26 * HOUR);
  }

  private void runFor(long durationMillis) {
    for (long elapsed = 0; elapsed < durationMillis; elapsed += MINUTE) {
      addCut(MINUTE, MINUTE);
    }
  }

  private void addCut(long clockMillis, long elapsedMillis) {
    long time = cut.time() + clockMillis;
    lag = lag.advance(cut, time, elapsedMillis, clock);
    CutSummary next =
        new CutSummary(cut.number() + 1, time, new long[0], new double[0], new long[0], lag.lag());
    assertThat(next.getDeletionTime()).isGreaterThanOrEqualTo(cut.getDeletionTime());
    cut = next;
  }
}
