package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import labeljoin.testkit.PlantedBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the invariants can fail. Each bug runs under the faults that expose it, until a seed
 * detects it.
 */
class PlantedBugTest {
  private static final int MAX_SEED_COUNT = 300;

  @ParameterizedTest
  @CsvSource({
    "REPLY_BEFORE_FSYNC, POWER_LOSS_EVERYWHERE SLOW_DISK, NO_LOST_|CUTS",
    "NO_BARRIER, SLOW_DISK ONE_WAY_PARTITION LOSSY_NETWORK, CUTS|WATERMARKS",
    "TRUST_WIPED_REPLICA, WIPE ISOLATION PAUSE, NO_LOST_|CUTS",
    "STALE_CHECKPOINT_OWNER, PAUSE ISOLATION, MONOTONIC_PROGRESS",
    "REPEATED_TRAINING_ROUND, KILL, MANIFEST_COUNTS|REPRODUCIBLE_MODEL"
  })
  void detects(PlantedBug bug, String faultNames, String invariants) {
    OptionalLong failingSeed = bug.call(() -> findFailingSeed(0, faultNames, invariants));
    assertThat(failingSeed).isPresent();
    assertThat(findFailure(failingSeed.orElseThrow(), faultNames)).isEmpty();
  }

  @Test
  void detectsALostSealInAStalePartition() {
    OptionalLong failingSeed =
        PlantedBug.IGNORE_LOST_SEAL.call(
            () ->
                findFailingSeed(
                    Simulation.FIRST_STALE_PARTITION_SEED, "SLOW_DISK", "NO_LOST_|CUTS"));
    assertThat(failingSeed).isPresent();
    assertThat(findFailure(failingSeed.orElseThrow(), "SLOW_DISK")).isEmpty();
  }

  private static OptionalLong findFailingSeed(
      long firstSeed, String faultNames, String invariants) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    return LongStream.range(0, MAX_SEED_COUNT)
        .parallel()
        .map(index -> nextSeed.getAndIncrement())
        .filter(
            seed ->
                findFailure(seed, faultNames)
                    .filter(Pattern.compile(invariants).asPredicate())
                    .isPresent())
        .findAny();
  }

  private static Optional<String> findFailure(long seed, String faultNames) {
    List<Fault> faults = Stream.of(faultNames.split(" ")).map(Fault::valueOf).toList();
    return new Simulation(seed, faults, message -> {}).findFailure();
  }
}
