package labeljoin.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Collections;
import java.util.PriorityQueue;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.testkit.ManualClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LabelThrottleTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long BASE_RATE = LabelThrottle.BASE_LABELS_PER_SECOND;

  private final ManualClock clock = new ManualClock();
  private long scoringRate = 1000;
  private long scoredCount = 1;
  private long lagCutCount;
  private final LabelThrottle throttle =
      new LabelThrottle(clock, () -> scoredCount, () -> lagCutCount);

  @ParameterizedTest
  @CsvSource({"1, 100", "1, 50000", "10, 10000", "200, 100"})
  void limitsAReplayWhateverItsSendersAndBatches(int senderCount, int batchSize) {
    assertThat(measureReplayRate(senderCount, batchSize))
        .isCloseTo(BASE_RATE, withinPercentage(10));
  }

  @Test
  void delaysASmallBatchFarLessThanThoseOfAReplay() {
    measureReplayRate(10, 10_000);
    assertThat(admitAndGetDelayNanos(10_000)).isGreaterThan(SECOND_NANOS);
    assertThat(admitAndGetDelayNanos(100)).isLessThan(SECOND_NANOS / 20);
    assertThat(admitAndGetDelayNanos(0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"40, 10000", "80, 2500", "100000, 2500"})
  void slowsAReplayByTheLagOfTheJoinEvenWithoutScoring(long cutCount, long expectedRate) {
    scoringRate = 0;
    lagCutCount = cutCount;
    assertThat(measureReplayRate(4, 1000)).isCloseTo(expectedRate, withinPercentage(10));
  }

  @Test
  void admitsTheLargestBatchesOfOneSenderWhileTheJoinIsDown() {
    lagCutCount = 100_000;
    assertThat(measureReplayRate(1, 50_000)).isBetween(9000L, 15_000L);
  }

  @Test
  void admitsALargeBatchBesideAReplayOfSmallOnesWhileTheJoinIsDown() {
    lagCutCount = 100_000;
    measureReplayRate(8, 1000);
    assertThat(admitAndGetDelayNanos(10_000)).isEqualTo(LabelThrottle.MAX_DELAY_NANOS);
    assertThat(admitAndGetDelayNanos(10)).isLessThan(SECOND_NANOS / 10);
    assertThat(admitAndGetDelayNanos(0)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0", "100000"})
  void delaysNoFeedThatKeepsPaceWithScoring(long cutCount) {
    lagCutCount = cutCount;
    scoringRate = 10 * BASE_RATE;
    for (int index = 0; index < 1000; index++) {
      advanceTo(clock.nowNanos + SECOND_NANOS / 200);
      assertThat(admitAndGetDelayNanos((int) scoringRate / 200)).isZero();
    }
  }

  @Test
  void delaysNothingOnceScoringHasStopped() {
    assertThat(admitAndGetDelayNanos(50_000)).isPositive();
    scoringRate = 0;
    advanceTo(clock.nowNanos + LabelThrottle.IDLE_NANOS);
    assertThat(admitAndGetDelayNanos(50_000)).isZero();
  }

  @Test
  void refusesABatchThatWouldWaitTooLong() {
    for (int index = 0; index < 4; index++) {
      assertThat(admitAndGetDelayNanos(50_000)).isLessThan(LabelThrottle.MAX_DELAY_NANOS);
    }
    assertThat(admitAndGetDelayNanos(50_000)).isEqualTo(LabelThrottle.MAX_DELAY_NANOS);
    assertThatThrownBy(() -> throttle.admitBatch(50_000))
        .isInstanceOfSatisfying(
            ServiceException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    advanceTo(clock.nowNanos + 3 * SECOND_NANOS);
    assertThat(admitAndGetDelayNanos(50_000)).isPositive();
  }

  /** Each sender sends its next batch 1 ms after the reply to the previous one. */
  private long measureReplayRate(int senderCount, int batchSize) {
    int secondCount = 100;
    PriorityQueue<Long> sendTimesNanos = new PriorityQueue<>(Collections.nCopies(senderCount, 0L));
    long labelCount = 0;
    while (clock.nowNanos < secondCount * SECOND_NANOS) {
      advanceTo(sendTimesNanos.remove());
      sendTimesNanos.add(throttle.admitBatch(batchSize) + SECOND_NANOS / 1000);
      labelCount += batchSize;
    }
    return labelCount / secondCount;
  }

  private long admitAndGetDelayNanos(int labelCount) {
    return throttle.admitBatch(labelCount) - clock.nowNanos;
  }

  private void advanceTo(long timeNanos) {
    scoredCount +=
        timeNanos * scoringRate / SECOND_NANOS - clock.nowNanos * scoringRate / SECOND_NANOS;
    clock.nowNanos = timeNanos;
  }
}
