package labeljoin.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import labeljoin.core.format.Envelope;
import labeljoin.core.storage.PositionFile;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** In this module because it needs the simulator, which depends on {@code core}. */
class PositionFilePropertyTest {
  private record Position(long value, String padding) {}

  private static final Envelope ENVELOPE = new Envelope("TEST", 1);

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void holdsTheLastSavedOrTheInterruptedPositionAfterAPowerLoss(@ForAll long seed) {
    Simulator simulator = new Simulator(seed, TestClusters.createSpec(3));
    SplittableRandom random = simulator.getRandom().split();
    SimulatedMachine machine = simulator.getMachine("n1");
    long[] savedAndAttempted = {0, 0};
    for (int restart = 0; restart < 20; restart++) {
      SimulatedProcess process = machine.start();
      PositionFile<Position> file =
          new PositionFile<>(
              process.getDisk(),
              "state/position",
              ENVELOPE,
              Position.class,
              Comparator.comparingLong(Position::value));
      long loaded = file.getSaved() == null ? 0 : file.getSaved().value();
      assertThat(loaded).isIn(savedAndAttempted[0], savedAndAttempted[1]);
      savedAndAttempted[0] = loaded;
      machine.losePowerAfterDiskOperations(random.nextInt(12));
      process
          .createLoop("writer")
          .execute(
              () -> {
                while (process.isAlive()) {
                  // The padding spans sectors, so that a write can be torn.
                  file.save(new Position(++savedAndAttempted[1], "x".repeat(random.nextInt(3000))));
                  savedAndAttempted[0] = savedAndAttempted[1];
                }
              });
      simulator.waitUntil("the power is lost", () -> !process.isAlive(), 10_000);
    }
    assertThat(savedAndAttempted[0]).isPositive();
  }
}
