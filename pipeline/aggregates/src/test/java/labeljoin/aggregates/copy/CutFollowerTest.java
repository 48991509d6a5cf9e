package labeljoin.aggregates.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CutFollowerTest {
  @Test
  void copiesWithAnyLagShareFewRangesOfEachCut() {
    Set<List<Long>> ranges = new HashSet<>();
    for (long joinedCut = 1000; joinedCut < 1300; joinedCut += 7) {
      for (long startCut = 1; startCut <= joinedCut; startCut += 5) {
        long cut = startCut;
        int rangeCount = 0;
        for (; cut < joinedCut; rangeCount++) {
          long targetCut = CutFollower.chooseTargetCut(cut, joinedCut);
          ranges.add(List.of(cut, targetCut));
          cut = targetCut;
        }
        assertThat(cut).isEqualTo(joinedCut);
        assertThat(rangeCount).isLessThanOrEqualTo(4 * 15 + 4);
      }
    }

    // Each cut is in at most one range of each length: 1, 16 and 256.
    assertThat(ranges.stream().mapToLong(range -> range.getLast() - range.getFirst()).sum())
        .isLessThanOrEqualTo(3 * 1300);
  }

  @Test
  void emptyCopyReadsOneRange() {
    assertThat(CutFollower.chooseTargetCut(0, 1234)).isEqualTo(1234);
  }
}
