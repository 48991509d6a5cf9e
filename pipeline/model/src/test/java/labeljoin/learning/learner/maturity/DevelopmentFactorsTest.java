package labeljoin.learning.learner.maturity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.sample.SampledRow;
import org.junit.jupiter.api.Test;

class DevelopmentFactorsTest {
  private static final double OPEN_SHARE = 0.625;

  @Test
  void theFewClosedFraudsOfAPilotDoNotReplaceAnEstimateThatTheyAgreeWith() {
    assertThat(estimateEarlyShare(11, 24)).isBetween(OPEN_SHARE / 1.15, OPEN_SHARE);
  }

  @Test
  void closedFraudsReplaceAnEstimateThatTheyContradict() {
    assertThat(estimateEarlyShare(2, 24)).isLessThan(0.12);
  }

  /** A share near 0 would multiply the 40 young frauds, whose rate implies a share of 0.05. */
  @Test
  void youngFraudsKeepTheShareAboveZeroIfNoClosedFraudWasEarly() {
    assertThat(estimateEarlyShare(0, 100, new DevelopmentFactors.StepEvidence(0.5, 40, 0.05)))
        .isBetween(0.03, 0.05);
  }

  private static double estimateEarlyShare(int earlyCount, int fraudCount) {
    return estimateEarlyShare(
        earlyCount, fraudCount, new DevelopmentFactors.StepEvidence(OPEN_SHARE, 0, 0));
  }

  private static double estimateEarlyShare(
      int earlyCount, int fraudCount, DevelopmentFactors.StepEvidence evidence) {
    List<SampledRow> rows =
        IntStream.range(0, fraudCount)
            .mapToObj(
                row ->
                    new SampledRow(
                        row,
                        row,
                        new byte[0],
                        0,
                        0b11,
                        row < earlyCount ? 0b11 : 0b10,
                        0,
                        0,
                        0,
                        1,
                        1,
                        0,
                        0,
                        false))
            .toList();
    return new DevelopmentFactors(rows, List.of(evidence)).earlyShares[0];
  }
}
