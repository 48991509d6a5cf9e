package labeljoin.control.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  @Test
  void delayedFirstSamplesLowerTheKnownOffsetOnlyOnceTheyPersist() {
    ClockOffset offset = new ClockOffset();
    for (long monotonicMillis = 0; monotonicMillis < 4500; monotonicMillis += 300) {
      offset.addSample(monotonicMillis - 40, monotonicMillis);
      assertThat(offset.getEstimateMillis(OptionalLong.of(0))).isZero();
      assertThat(offset.getEstimateMillis(OptionalLong.of(5000))).isEqualTo(-40);
      assertThat(offset.getEstimateMillis(OptionalLong.of(-100))).isEqualTo(-40);
      assertThat(offset.getEstimateMillis(OptionalLong.empty())).isEqualTo(-40);
    }
    offset.addSample(4500 - 40, 4500);
    assertThat(offset.getEstimateMillis(OptionalLong.of(0))).isEqualTo(-40);
  }

  @Test
  void aFirstSampleThatWasQueuedIsCorrectedAtOnce() {
    ClockOffset offset = new ClockOffset();
    offset.addSample(0, 3000);

    offset.addSample(3100, 3100);

    assertThat(offset.isStepping()).isFalse();
    assertThat(offset.getEstimateMillis(OptionalLong.empty())).isZero();
  }
}
