package labeljoin.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PollScheduleTest {
  private static final long INTERVAL_NANOS = 4_000_000;

  private final PollSchedule schedule = new PollSchedule();
  private long nowNanos = 1_000_000_123;

  @ParameterizedTest
  @ValueSource(longs = {100_000, 600_000, 3_900_000})
  void pollsOnceAtEveryTick(long pollNanos) {
    listPollTimes(10, pollNanos);

    List<Long> times = listPollTimes(10, pollNanos);

    assertThat(times.getLast() - times.getFirst()).isEqualTo(9 * INTERVAL_NANOS);
    assertThat(times).allMatch(time -> time % INTERVAL_NANOS == 0);
  }

  @Test
  void pollsAtOnceAfterAPollThatPassedATick() {
    listPollTimes(5, INTERVAL_NANOS + 1);

    assertThat(schedule.getDelayNanos(nowNanos, INTERVAL_NANOS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000_000_000L, 3_600_000_000_000L})
  void aStepOfTheClockDelaysNoPoll(long stepNanos) {
    listPollTimes(5, 100_000);

    assertThat(schedule.getDelayNanos(nowNanos + stepNanos, INTERVAL_NANOS)).isZero();
  }

  private List<Long> listPollTimes(int pollCount, long pollNanos) {
    List<Long> times = new ArrayList<>();
    while (times.size() < pollCount) {
      nowNanos += schedule.getDelayNanos(nowNanos, INTERVAL_NANOS);
      times.add(nowNanos);
      schedule.recordPoll(nowNanos, INTERVAL_NANOS);
      nowNanos += pollNanos;
    }
    return times;
  }
}
