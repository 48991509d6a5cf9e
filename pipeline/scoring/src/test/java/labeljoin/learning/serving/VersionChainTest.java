package labeljoin.learning.serving;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeMap;
import labeljoin.core.model.Manifest;
import org.junit.jupiter.api.Test;

class VersionChainTest {
  /** Numbers skip as after a restore, and times decrease as after an undone clock step. */
  @Test
  void selectsTheHighestEffectiveVersionUnlessALaterOneIsUnknown() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TreeMap<Integer, PublishedVersion> published = new TreeMap<>();
      Map<Integer, PublishedVersion> known = new TreeMap<>();
      int newestNumber = 0;
      int highestUnknown = -1;
      for (int index = 0, count = random.nextInt(20); index < count; index++) {
        int parent = newestNumber;
        newestNumber += random.nextInt(10) == 0 ? 100 : 1;
        long effectiveFrom = 10L * index + random.nextInt(random.nextInt(5) == 0 ? 60 : 10);
        PublishedVersion version =
            new PublishedVersion(
                new Manifest(
                    newestNumber, parent, 1, effectiveFrom, "", 1, List.of(), Map.of(), null),
                new ModelFiles(0, "", List.of()),
                index,
                index);
        published.put(newestNumber, version);
        if (random.nextInt(15) == 0) {
          highestUnknown = newestNumber;
        } else {
          known.put(newestNumber, version);
        }
      }
      VersionChain chain = new VersionChain(known, newestNumber);

      for (long time = -1; time < 260; time++) {
        int expected = 0;
        for (PublishedVersion version : published.values()) {
          expected = version.getEffectiveFrom() <= time ? version.getNumber() : expected;
        }
        assertThat(chain.selectNumber(time))
            .as("seed %d, time %d", seed, time)
            .isEqualTo(expected > highestUnknown ? OptionalInt.of(expected) : OptionalInt.empty());
      }
    }
  }
}
