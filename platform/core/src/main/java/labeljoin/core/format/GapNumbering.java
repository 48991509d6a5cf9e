package labeljoin.core.format;

import java.util.List;

/**
 * Maps numbers that skip a range after each restore, as those of cuts and of model versions do, to
 * consecutive indexes. Before the first gap, an index equals its number. The implementations are
 * stored records.
 */
public interface GapNumbering {
  /** {@link #getNextNumber} directly follows {@link #getLastNumber}. */
  interface Gap {
    long getLastNumber();

    long getNextNumber();
  }

  /** Returns the gaps in ascending order. */
  List<? extends Gap> gaps();

  /** Returns the index of the highest number that is at most {@code number} and not skipped. */
  default long getIndex(long number) {
    long index = number;
    for (int gapIndex = 0; gapIndex < gaps().size(); gapIndex++) {
      Gap gap = gaps().get(gapIndex);
      index -=
          Math.clamp(number, gap.getLastNumber(), gap.getNextNumber() - 1) - gap.getLastNumber();
    }
    return index;
  }

  /** Returns the index of the lowest number that is at least {@code number} and not skipped. */
  default long getCeilingIndex(long number) {
    return getIndex(number - 1) + 1;
  }

  default long getNumber(long index) {
    long number = index;
    for (int gapIndex = 0; gapIndex < gaps().size(); gapIndex++) {
      Gap gap = gaps().get(gapIndex);
      if (number > gap.getLastNumber()) {
        number += gap.getNextNumber() - gap.getLastNumber() - 1;
      }
    }
    return number;
  }

  /** Returns the lowest number above {@code number} that is not skipped. */
  default long getNextNumber(long number) {
    return getNumber(getIndex(number) + 1);
  }

  default boolean isSkipped(long number) {
    return getNumber(getIndex(number)) != number;
  }
}
