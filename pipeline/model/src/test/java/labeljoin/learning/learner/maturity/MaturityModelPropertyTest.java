package labeljoin.learning.learner.maturity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the exposures with each segment's ratio of early to final fraud labels. */
class MaturityModelPropertyTest {
  private static final int FLAGGED_COUNT = 6000;

  @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
  void givesAYoungRowTheLabelRatioOfItsSegment(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    // The segments differ by far more than chance, so that a tree separates them.
    double[] earlyShares = {random.nextDouble(0.15, 0.35), random.nextDouble(0.65, 0.85)};
    double[] falseAlarmShares = {0, random.nextBoolean() ? 0 : random.nextDouble(0.2, 0.5)};
    List<SampledRow> rows = new ArrayList<>();
    byte[] bins = new byte[FLAGGED_COUNT + 2];
    double[] earlyCounts = new double[2];
    double[] finalCounts = new double[2];
    for (int row = 0; row < bins.length; row++) {
      int segment = row % 2;
      bins[row] = (byte) (1 + segment);
      if (row >= FLAGGED_COUNT) {
        rows.add(createRow(0b01, 0));
        continue;
      }
      int fraudMask =
          random.nextDouble() < falseAlarmShares[segment]
              ? 0b01
              : random.nextDouble() < earlyShares[segment] ? 0b11 : 0b10;
      rows.add(createRow(0b11, fraudMask));
      earlyCounts[segment] += fraudMask & 1;
      finalCounts[segment] += fraudMask >> 1;
    }
    Column column = new Column(new Input(Input.Kind.FEATURE, 0, null), new long[4], true, bins);
    DevelopmentFactors factors =
        new DevelopmentFactors(
            rows.subList(0, FLAGGED_COUNT),
            List.of(new DevelopmentFactors.StepEvidence(0.5, 0, 0)));

    double[] exposures =
        new MaturityModel(
                rows, List.of(column), IntStream.range(0, FLAGGED_COUNT).toArray(), factors)
            .computeExposures();

    assertThat(Arrays.copyOf(exposures, FLAGGED_COUNT)).containsOnly(1);
    for (int segment = 0; segment < 2; segment++) {
      assertThat(exposures[FLAGGED_COUNT + segment] * finalCounts[segment] / earlyCounts[segment])
          .isCloseTo(1, within(0.2));
    }
  }

  private static SampledRow createRow(int emittedMask, int fraudMask) {
    return new SampledRow(0, 0, new byte[0], 0, emittedMask, fraudMask, 0, 0, 0, 1, 1, 0, 0, false);
  }
}
