package labeljoin.learning.trainer.coordinator;

import java.util.List;
import java.util.stream.Stream;

/**
 * Maps version numbers, which skip some after a restore, to the consecutive indexes of the history.
 *
 * @param gaps in ascending order
 */
record VersionNumbering(List<Gap> gaps) {
  static final VersionNumbering CONSECUTIVE = new VersionNumbering(List.of());

  /** Covers the versions that were published too shortly before the loss to be recorded. */
  private static final int MARGIN = 100;

  /** Version {@code nextVersion} follows {@code lastVersion}. */
  record Gap(int lastVersion, int nextVersion) {}

  int getNextNumber(int newestVersion) {
    return !gaps.isEmpty() && gaps.getLast().lastVersion == newestVersion
        ? gaps.getLast().nextVersion
        : newestVersion + 1;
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

  /** Returns the index, from 1, of the lowest version that is not below {@code number}. */
  int getIndex(int number) {
    int index = number;
    for (Gap gap : gaps) {
      index -= Math.max(0, Math.min(number, gap.nextVersion) - gap.lastVersion - 1);
    }
    return index;
  }
}
