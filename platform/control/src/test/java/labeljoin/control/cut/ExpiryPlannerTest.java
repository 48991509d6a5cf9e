package labeljoin.control.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;
import labeljoin.core.record.ConfigChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryPlannerTest {
  private static final long DAY = 86_400_000;
  private static final long RETENTION = 10 * DAY;
  private static final PipelineConfig CONFIG =
      ConfigParser.parse(
          "{features: [{name: a, type: bool}], label_sources: [{name: s}], windows: [1h, 1d], retention: 10d}");

  private PipelineConfig config = CONFIG;
  private ExpiryPlanner planner = new ExpiryPlanner(() -> config);
  private long time = 100 * DAY;
  private long frontier = Times.NONE;
  private int protocolVersion;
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
    planner.recordJoinedCut(cut.number(), time, time);
    time += 5 * DAY;
    runSeconds(1, false);
    assertThat(cut.expiry().time()).isEqualTo(time - RETENTION);
    time += 5 * DAY;
    runSeconds(1, false);
    assertThat(cut.expiry().time()).isEqualTo(frontier + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongerRetentionKeepsThePredictionsWhoseExpiryWasPostponed(boolean isFinalized) {
    protocolVersion = isFinalized ? ProtocolVersions.RELEASE_0_4_1 : 0;
    frontier = time - 2 * RETENTION;
    runSeconds(20, true);
    long expiryTime = cut.expiry().time();
    config =
        CONFIG.applyChange(
            ConfigChange.setRetention(
                5 * RETENTION, time, false, isFinalized ? cut.expiry().completeTime() : null));
    frontier = time - DAY;
    runSeconds(60, true);
    assertThat(cut.expiry().time()).isEqualTo(expiryTime);
    time += 4 * RETENTION;
    runSeconds(1, true);
    assertThat(cut.expiry().time()).isEqualTo(time - 5 * RETENTION);
  }

  @Test
  void aLongerRetentionReturnsNothingThatOnlyAHoldHasKept() {
    frontier = time - DAY;
    runSeconds(20, true);
    time += 10_000;
    cut = createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time, time, true));
    long hiddenTime = time - RETENTION;
    assertThat(cut.expiry().time()).isLessThan(hiddenTime);

    config = CONFIG.applyChange(ConfigChange.setRetention(5 * RETENTION, time));
    runSeconds(1, true);

    assertThat(cut.expiry().time()).isEqualTo(hiddenTime);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 600})
  void aShorterRetentionExpiresNothingUntilTheRecordsFromBeforeItAreJoined(int outageSeconds) {
    frontier = time - DAY;
    runSeconds(20, true);
    long coveredTime = time;
    for (int count = 0; count < outageSeconds; count++) {
      if (count < 2) {
        config = config.applyChange(ConfigChange.setRetention(RETENTION / (2 + count), time));
      }
      time += 1000;
      cut =
          createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time, coveredTime, false));
      planner.recordJoinedCut(cut.number(), time, time);
    }
    time += 1000;
    cut = createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time, time, true));
    assertThat(cut.expiry().time()).isEqualTo(coveredTime - RETENTION);

    runSeconds(17, true);
    assertThat(cut.expiry().time()).isEqualTo(time - config.retentionMillis());
  }

  /** No failover returns what reads have hidden, and no change expires what waits for the join. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aLongerRetentionExpiresWhatTheEarlierOneHadPassedOnceThatIsJoined(int seed) {
    Random random = new Random(seed);
    protocolVersion = ProtocolVersions.RELEASE_0_4_1;
    frontier = time - DAY;
    runSeconds(20, true);
    long liveTime = time - RETENTION;
    time += 1000;
    cut = createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time, time, true));
    runSeconds(random.nextInt(30), false);
    long hiddenTime = time - RETENTION;

    for (int factor = 2; factor <= 2 + random.nextInt(2); factor++) {
      config =
          config.applyChange(
              ConfigChange.setRetention(
                  factor * RETENTION, time, false, cut.expiry().completeTime()));
      planner = random.nextBoolean() ? new ExpiryPlanner(() -> config) : planner;
      runSeconds(1 + random.nextInt(30), false);
      assertThat(cut.expiry().time()).isEqualTo(liveTime);
      assertThat(config.getExpirableTime(time)).isEqualTo(hiddenTime);
    }
    runSeconds(20, true);
    assertThat(cut.expiry().time()).isEqualTo(hiddenTime);
  }

  /** Rounds are late or uncovered, and controllers change, while records wait at the boundary. */
  @Test
  void anAcknowledgedRecordIsLiveInItsCutAndForAsLongAsItWaited() {
    Random random = new Random(1);
    frontier = time - DAY;
    runSeconds(20, true);
    long coveredTime = time;
    long acknowledgeTime = Times.NONE;
    long liveTime = Long.MAX_VALUE;
    long liveUntil = 0;
    for (int step = 0; step < 5000; step++) {
      long waitMillis = 1L + random.nextInt(random.nextInt(20) == 0 ? 60_000 : 1000);
      if (acknowledgeTime == Times.NONE && random.nextInt(4) == 0) {
        acknowledgeTime = time + random.nextLong(waitMillis);
      }
      time += waitMillis;
      if (time > liveUntil && random.nextInt(50) == 0) {
        planner = new ExpiryPlanner(() -> config);
        coveredTime = Times.NONE;
      }
      boolean isCovered = random.nextInt(5) > 0;
      boolean hasEntries = isCovered && acknowledgeTime != Times.NONE;
      coveredTime = isCovered ? time : coveredTime;
      cut =
          createCut(cut.number() + 1)
              .withExpiry(planner.planExpiry(cut, time, coveredTime, hasEntries));
      planner.recordJoinedCut(cut.number(), time, time);
      if (hasEntries) {
        liveTime = acknowledgeTime - RETENTION;
        liveUntil = time + Math.min(15_000, waitMillis);
        acknowledgeTime = Times.NONE;
      }
      if (time <= liveUntil) {
        assertThat(cut.expiry().time()).as("step %d", step).isLessThanOrEqualTo(liveTime);
      }
    }
    runSeconds(16, true);
    assertThat(cut.expiry().time()).isEqualTo(time - RETENTION);
  }

  /** The longest outage has more cuts with entries than the planner lists. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 60, 3000})
  void nothingExpiresUntilACutWithEntriesHasBeenJoinedForAsLongAsItWaited(int outageSeconds) {
    frontier = time - DAY;
    runSeconds(20, true);
    long liveTime = time - RETENTION;
    for (int count = 0; count < outageSeconds; count++) {
      time += 1000;
      cut = createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time, time, true));
    }
    planner.recordJoinedCut(cut.number(), time, time);

    runSeconds(Math.min(outageSeconds, 15), true);
    assertThat(cut.expiry().time()).isEqualTo(liveTime);
    runSeconds(1, true);
    assertThat(cut.expiry().time()).isEqualTo(time - RETENTION);
  }

  /** Makes one cut a second. */
  private void runSeconds(int count, boolean joinsCuts) {
    for (int index = 0; index < count; index++) {
      time += 1000;
      cut = createCut(cut.number() + 1).withExpiry(planner.planExpiry(cut, time, time, false));
      if (joinsCuts) {
        planner.recordJoinedCut(cut.number(), time, time);
      }
    }
  }

  private CutSummary createCut(long number) {
    return new CutSummary(
        number,
        time,
        new long[] {time - DAY, frontier},
        new double[2],
        new long[0],
        0,
        SourceProgress.NONE,
        null,
        0,
        protocolVersion);
  }
}
