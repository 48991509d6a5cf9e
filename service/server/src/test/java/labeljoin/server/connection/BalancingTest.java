package labeljoin.server.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.server.connection.MovePlanner.Placement;
import org.junit.jupiter.api.Test;

class BalancingTest {
  private final ActiveLoopCount policy = new ActiveLoopCount(8);

  @Test
  void theCountFallsOnlyAfterASteadyPeriod() {
    assertThat(addSamples(ActiveLoopCount.STEADY_SAMPLE_COUNT - 1, 0.3)).isEqualTo(8);
    assertThat(addSamples(1, 0.3)).isEqualTo(1);
    assertThat(addSamples(100, 0.55)).isEqualTo(1);
  }

  @Test
  void theCountRisesAtOnceAndToAllLoopsIfTheyAreSaturated() {
    addSamples(ActiveLoopCount.STEADY_SAMPLE_COUNT, 0.3);
    assertThat(addSamples(1, 0.7)).isEqualTo(2);
    assertThat(addSamples(1, 1.9)).isEqualTo(8);
    assertThat(addSamples(ActiveLoopCount.STEADY_SAMPLE_COUNT, 1.5)).isEqualTo(4);
  }

  @Test
  void anIdleScorerKeepsAllLoops() {
    assertThat(addSamples(100, 0.01)).isEqualTo(8);
  }

  @Test
  void plansEmptyTheInactiveLoopsEvenOutTheOthersAndEnd() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 500; count++) {
      int activeCount = random.nextInt(1, 9);
      int usedCount = random.nextInt(1, 9);
      List<Placement<Integer>> placements = new ArrayList<>();
      long maxWeight = 0;
      for (int connection = 0, end = random.nextInt(1, 100); connection < end; connection++) {
        long weight = 1L + random.nextInt(1 << random.nextInt(8, 14));
        maxWeight = Math.max(maxWeight, weight);
        placements.add(new Placement<>(connection, random.nextInt(usedCount), weight));
      }
      for (int round = 0; round < 5; round++) {
        MovePlanner.planMoves(placements, 8, activeCount)
            .forEach(move -> placements.set(move.connection(), move));
      }
      assertThat(MovePlanner.planMoves(placements, 8, activeCount)).isEmpty();
      long[] loads = new long[activeCount];
      placements.forEach(placement -> loads[placement.loopIndex()] += placement.weight());
      double meanLoad = Arrays.stream(loads).average().orElseThrow();
      assertThat((double) Arrays.stream(loads).max().orElseThrow())
          .isLessThanOrEqualTo(1.2 * (meanLoad + maxWeight));
    }
  }

  private int addSamples(int sampleCount, double load) {
    for (int count = 1; count < sampleCount; count++) {
      policy.addSample(load);
    }
    return policy.addSample(load);
  }
}
