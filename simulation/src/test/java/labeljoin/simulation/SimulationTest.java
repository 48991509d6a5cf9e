package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEED_COUNT = 36;

  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> new Simulation(seed, message -> {}).findFailure(null))
                .flatMap(Optional::stream))
        .isEmpty();
  }

  /**
   * In the first, queued heartbeats set the cut time back. In the second, a deposed controller
   * denied a member. In the third, a new write failed with the expired ones of its stream. In the
   * next eight, the controller clamped a correct watermark to the slower of two clocks. In the
   * next, the status went back after restarts. In the last three, a scorer followed a wrong
   * reference time.
   */
  @ParameterizedTest
  @ValueSource(
      longs = {
        242_020, 251_096, 278_187, 500_697, 500_798, 502_104, 502_662, 515_449, 518_653, 519_987,
        538_749, 543_765, 665_294, 670_808, 672_854
      })
  void passesASeedThatOnceFailed(long seed) {
    new Simulation(seed, message -> {}).run();
  }

  @Test
  void oneSeedGivesOneTrace() {
    List<Long> hashes =
        LongStream.of(7, 7, 16)
            .parallel()
            .mapToObj(
                seed -> {
                  Simulation simulation =
                      new Simulation(seed, List.of(Fault.values()), message -> {});
                  simulation.run();
                  return simulation.getSimulator().getTraceHash();
                })
            .toList();
    assertThat(hashes.get(0)).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
  }
}
