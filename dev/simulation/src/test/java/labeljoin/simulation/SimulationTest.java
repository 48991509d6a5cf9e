package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import labeljoin.testkit.SimulatedBucket;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 36;

  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    assertThat(
            LongStream.range(0, SEED_COUNT)
                .parallel()
                .mapToObj(seed -> new Simulation(seed, message -> {}).findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void keepsEveryInvariantWithAFailingBucket() {
    LongStream.range(0, 6)
        .parallel()
        .forEach(
            index -> {
              Simulation simulation =
                  new Simulation(Simulation.FIRST_COLD_SEED + index, message -> {});
              simulation.run();
              assertThat(
                      simulation
                          .getSimulator()
                          .getBucket()
                          .getRequestCount(SimulatedBucket.Operation.READ))
                  .isPositive();
            });
  }

  @Test
  void keepsEveryInvariantWithAliases() {
    assertThat(
            LongStream.range(0, 8)
                .parallel()
                .mapToObj(
                    index ->
                        new Simulation(Simulation.FIRST_ALIAS_SEED + index, message -> {})
                            .findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void keepsEveryInvariantWithAggregates() {
    assertThat(
            LongStream.range(0, 4)
                .parallel()
                .mapToObj(
                    index ->
                        new Simulation(Simulation.FIRST_AGGREGATE_SEED + index, message -> {})
                            .findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void keepsEveryInvariantWhileTheConfigurationChanges() {
    assertThat(
            LongStream.range(0, 5)
                .parallel()
                .mapToObj(
                    index ->
                        new Simulation(Simulation.FIRST_CONFIG_SEED + index, message -> {})
                            .findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void keepsEveryInvariantWhileMachinesAreReplaced() {
    assertThat(
            LongStream.of(1, 2, 13, 14)
                .parallel()
                .mapToObj(
                    index ->
                        new Simulation(Simulation.FIRST_REPLACEMENT_SEED + index, message -> {})
                            .findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void keepsEveryInvariantWhileCardholdersAreErased() {
    assertThat(
            LongStream.of(4, 5)
                .parallel()
                .mapToObj(
                    index ->
                        new Simulation(Simulation.FIRST_ERASURE_SEED + index, message -> {})
                            .findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  @Test
  void keepsEveryInvariantWhileANodeWithoutItsStateReachesOnlyAStalePeer() {
    assertThat(
            LongStream.of(2, 5)
                .parallel()
                .mapToObj(
                    index ->
                        new Simulation(Simulation.FIRST_STALE_PARTITION_SEED + index, message -> {})
                            .findFailure())
                .flatMap(Optional::stream))
        .isEmpty();
  }

  /** A copy that was behind for longer than the retention once read a deleted attempt. */
  @Test
  void aScanForAggregatesSkipsRowsWhoseAttemptsAreDeleted() {
    assertThat(new Simulation(Simulation.FIRST_AGGREGATE_SEED + 59, message -> {}).findFailure())
        .isEmpty();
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
