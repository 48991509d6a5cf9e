package labeljoin.control.completeness;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The cells of one window's delay histograms. A cell is a feed (or any feed of its source), a class
 * of event (fraud or other) and a range of delays. Ranges are geometric up to a quarter of the
 * window and linear above, since a lagging feed first loses the delays just below the window's
 * length.
 */
final class DelayCells {
  private static final int LINEAR_STEP_COUNT = 32;
  private static final int GEOMETRIC_BIN_COUNT = 56;
  private static final int BINS_PER_OCTAVE = 4;
  private static final int BIN_BITS = 7;
  private static final int UNATTRIBUTED_BIT = 1 << 30;

  private final long[] maxDelays;

  DelayCells(long windowMillis) {
    LongStream geometric =
        IntStream.rangeClosed(1, GEOMETRIC_BIN_COUNT)
            .mapToLong(
                step ->
                    (long)
                        (windowMillis / 4.0 * StrictMath.pow(2, (double) -step / BINS_PER_OCTAVE)));
    LongStream linear =
        IntStream.rangeClosed(LINEAR_STEP_COUNT / 4, LINEAR_STEP_COUNT)
            .mapToLong(step -> windowMillis * step / LINEAR_STEP_COUNT);
    maxDelays = LongStream.concat(geometric, linear).sorted().distinct().toArray();
  }

  int findCell(int feedIndex, boolean fraud, long delayMillis) {
    int position = Arrays.binarySearch(maxDelays, delayMillis);
    int bin = Math.min(maxDelays.length - 1, position >= 0 ? position : -position - 1);
    return (feedIndex << 1 | (fraud ? 1 : 0)) << BIN_BITS | bin;
  }

  static int getFeedIndex(int cell) {
    return (cell & ~UNATTRIBUTED_BIT) >>> (BIN_BITS + 1);
  }

  static int markUnattributed(int cell) {
    return cell | UNATTRIBUTED_BIT;
  }

  static boolean isUnattributed(int cell) {
    return (cell & UNATTRIBUTED_BIT) != 0;
  }

  static boolean isFraud(int cell) {
    return (cell >>> BIN_BITS & 1) == 1;
  }

  /** Returns the longest delay that {@code cell} holds. */
  long getMaxDelay(int cell) {
    return maxDelays[cell & ((1 << BIN_BITS) - 1)];
  }
}
