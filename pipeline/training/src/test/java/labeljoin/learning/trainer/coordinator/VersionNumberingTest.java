package labeljoin.learning.trainer.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VersionNumberingTest {
  @Test
  void skipsNothingUnlessAHigherNumberWasUsed() {
    assertThat(VersionNumbering.CONSECUTIVE.skipPast(7, 7).getNextVersion(7)).isEqualTo(8);
    VersionNumbering restored = VersionNumbering.CONSECUTIVE.skipPast(7, 9);
    assertThat(restored.getNextVersion(7)).isEqualTo(109);
    assertThat(restored.skipPast(7, 9)).isEqualTo(restored);
    assertThat(restored.skipPast(7, 120).gaps()).containsExactly(new VersionNumbering.Gap(7, 220));
    assertThat(restored.getNextVersion(109)).isEqualTo(110);
  }

  @Test
  void mapsNumbersAcrossTwoGapsToConsecutiveIndexes() {
    VersionNumbering numbering = VersionNumbering.CONSECUTIVE.skipPast(7, 9).skipPast(110, 111);
    assertThat(
            Stream.of(1, 7, 8, 108, 109, 110, 111, 211, 212)
                .map(number -> (int) numbering.getCeilingIndex(number)))
        .containsExactly(1, 7, 8, 8, 8, 9, 10, 10, 11);
  }
}
