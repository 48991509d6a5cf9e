package labeljoin.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.workload.replay.RankingQuality.Scored;
import org.junit.jupiter.api.Test;

class RankingQualityTest {
  @Test
  void matchesValuesComputedByHand() {
    RankingQuality quality =
        RankingQuality.measure(
            List.of(
                    new Scored(0.8f, true),
                    new Scored(0.4f, false),
                    new Scored(0.35f, true),
                    new Scored(0.1f, false))
                .iterator());
    assertThat(quality.rocAuc()).isEqualTo(0.75);
    assertThat(quality.averagePrecision()).isCloseTo((1 + 2.0 / 3) / 2, within(1e-12));
  }

  @Test
  void constantScoresRankAtChance() {
    List<Scored> rows =
        IntStream.range(0, 10).mapToObj(index -> new Scored(0.5f, index < 2)).toList();
    assertThat(RankingQuality.measure(rows.iterator()))
        .isEqualTo(new RankingQuality(10, 2, 0.5, 0.2));
    assertThat(RankingQuality.measure(rows.subList(2, 10).iterator()).rocAuc()).isNaN();
  }
}
