package labeljoin.learning.trainer.coordinator;

import java.util.List;
import java.util.stream.Stream;
import labeljoin.core.format.GapNumbering;

/**
 * The numbers of the model versions. Their indexes are those of the history, from 1.
 *
 * @param gaps in ascending order
 */
record VersionNumbering(List<Gap> gaps) implements GapNumbering {
  static final VersionNumbering CONSECUTIVE = new VersionNumbering(List.of());

  /** Covers the versions that were published too shortly before the loss to be recorded. */
  private static final int MARGIN = 100;

  /** Version {@code nextVersion} follows {@code lastVersion}. */
  record Gap(int lastVersion, int nextVersion) implements GapNumbering.Gap {
    @Override
    public long getLastNumber() {
      return lastVersion;
    }

    @Override
    public long getNextNumber() {
      return nextVersion;
    }
  }

  int getNextVersion(int newestVersion) {
    return Math.toIntExact(getNextNumber(newestVersion));
  }

  /** Returns a numbering whose next number is above {@code highestUsed}. */
  VersionNumbering skipPast(int newestVersion, int highestUsed) {
    if (highestUsed < getNextNumber(newestVersion)) {
      return this;
    }
    return new VersionNumbering(
        Stream.concat(
                gaps.stream().filter(gap -> gap.lastVersion < newestVersion),
                Stream.of(new Gap(newestVersion, highestUsed + MARGIN)))
            .toList());
  }
}
