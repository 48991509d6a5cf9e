package labeljoin.log.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import labeljoin.core.limits.LogLimits;
import labeljoin.testkit.ManualClock;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Checks the delay of each commit against the bounds of {@link LogLimits.Pacing}. */
class CommitSchedulerPropertyTest {
  private static final long INTERVAL_MICROS = 4000;
  private static final long MAX_WAIT_MICROS = 1000;
  private static final LogLimits.Pacing PACING =
      new LogLimits.Pacing(INTERVAL_MICROS, MAX_WAIT_MICROS);

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void delaysNoChunkBeyondItsBoundAndNoneWithoutABusyWriter(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ManualClock clock = new ManualClock();
    CommitScheduler scheduler = new CommitScheduler(clock, PACING);
    long deadlineMicros = Long.MAX_VALUE;
    long lastPredictionMicros = -10 * INTERVAL_MICROS;
    long nowMicros = 0;
    for (int step = 0; step < 500; step++) {
      nowMicros += random.nextLong(1L << random.nextInt(6, 15));
      clock.nowNanos = 1000 * nowMicros;
      boolean idle = nowMicros - lastPredictionMicros > 2 * INTERVAL_MICROS;
      if (random.nextInt(4) == 0) {
        scheduler.recordOtherData();
        deadlineMicros = Math.min(deadlineMicros, nowMicros + INTERVAL_MICROS + MAX_WAIT_MICROS);
      } else {
        scheduler.recordPredictions("stream" + random.nextInt(3), 0);
        deadlineMicros = Math.min(deadlineMicros, nowMicros + MAX_WAIT_MICROS);
        lastPredictionMicros = nowMicros;
      }
      long delayMicros = scheduler.getDelayMicros();
      assertThat(delayMicros).isBetween(0L, idle ? 0 : Math.max(0, deadlineMicros - nowMicros));
      if (delayMicros == 0) {
        scheduler.recordCommitStart();
        deadlineMicros = Long.MAX_VALUE;
      }
    }
  }

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void takesOneCommitForTheBatchesOfEachTick(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ManualClock clock = new ManualClock();
    CommitScheduler scheduler = new CommitScheduler(clock, PACING);
    long[] offsetsMicros =
        random.longs(random.nextInt(2, 8), 0, MAX_WAIT_MICROS).sorted().toArray();
    for (int tick = 0; tick < 20; tick++) {
      for (int writer = 0; writer < offsetsMicros.length; writer++) {
        clock.nowNanos = 1000 * (tick * INTERVAL_MICROS + offsetsMicros[writer]);
        scheduler.recordPredictions("stream" + writer, 0);
        boolean commits = scheduler.getDelayMicros() == 0;
        if (commits) {
          scheduler.recordCommitStart();
        }
        // Two ticks show that a writer is periodic.
        assertThat(commits).isEqualTo(tick < 2 || writer == offsetsMicros.length - 1);
      }
    }
  }

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void theLocalBatchWaitsForThePeersOnlyWithinItsSlack(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ManualClock clock = new ManualClock();
    CommitScheduler scheduler = new CommitScheduler(clock, PACING);
    long peerOffsetMicros = random.nextLong(MAX_WAIT_MICROS + 1, 2 * MAX_WAIT_MICROS);
    long slackMicros = random.nextLong(2 * MAX_WAIT_MICROS + peerOffsetMicros / 2);
    for (int tick = 0; tick < 20; tick++) {
      clock.nowNanos = 1000L * tick * INTERVAL_MICROS;
      scheduler.recordPredictions("local", slackMicros);
      boolean waits = tick >= 2 && slackMicros > peerOffsetMicros;
      assertThat(scheduler.getDelayMicros()).isEqualTo(waits ? slackMicros : 0);
      if (!waits) {
        scheduler.recordCommitStart();
      }
      clock.nowNanos += 1000 * peerOffsetMicros;
      scheduler.recordPredictions("peer", 0);
      assertThat(scheduler.getDelayMicros()).isZero();
      scheduler.recordCommitStart();
    }
  }

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void aDistantWriterNeitherStartsNorDelaysACommit(@ForAll long seed) {
    long distantOffsetMicros = new SplittableRandom(seed).nextLong(1, INTERVAL_MICROS);
    ManualClock clock = new ManualClock();
    CommitScheduler scheduler = new CommitScheduler(clock, PACING);
    for (int tick = 0; tick < 20; tick++) {
      clock.nowNanos = 1000L * tick * INTERVAL_MICROS;
      scheduler.recordPredictions("near", 0);
      assertThat(scheduler.getDelayMicros()).isZero();
      scheduler.recordCommitStart();
      clock.nowNanos += 1000 * distantOffsetMicros;
      scheduler.recordPredictions("distant", 15_000);
      assertThat(scheduler.getDelayMicros())
          .isEqualTo(tick == 0 ? 0 : INTERVAL_MICROS + MAX_WAIT_MICROS);
    }
  }
}
