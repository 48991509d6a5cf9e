package labeljoin.aggregates;

import labeljoin.core.runtime.Clock;

/**
 * Which of a slot's three copies a scorer uses as the reader, the witness and the standby. Copies
 * are named by their index in the slot. Not thread-safe.
 *
 * <p>By default the reader is in the scorer's zone, and the others follow in the order of the
 * zones, which spreads the work evenly. A copy that was late or has failed becomes the standby.
 */
final class CopyRoles {
  static final int COPY_COUNT = 3;

  /** A copy keeps a lesser role for at least this long. */
  private static final long DEMOTION_MILLIS = 1000;

  private final Clock clock;
  private final int zoneIndex;
  private int standbyIndex;
  private long standbyUntilMillis = Long.MIN_VALUE;
  private int laggingIndex;
  private long laggingUntilMillis = Long.MIN_VALUE;

  CopyRoles(Clock clock, int zoneIndex) {
    this.clock = clock;
    this.zoneIndex = zoneIndex;
    standbyIndex = getDefaultIndex(2);
  }

  /** Returns the copy that is neither of the two. */
  static int getThirdIndex(int firstIndex, int secondIndex) {
    return COPY_COUNT - firstIndex - secondIndex;
  }

  private int getDefaultIndex(int rank) {
    return (zoneIndex + rank) % COPY_COUNT;
  }

  int getReaderIndex() {
    int index = getDefaultIndex(standbyIndex == getDefaultIndex(0) ? 1 : 0);
    return index == laggingIndex && clock.getMonotonicMillis() < laggingUntilMillis
        ? getThirdIndex(index, standbyIndex)
        : index;
  }

  int getStandbyIndex() {
    return standbyIndex;
  }

  /** Records that the other two copies have answered a batch first. */
  void recordSilent(int index) {
    if (index != standbyIndex) {
      standbyIndex = index;
      standbyUntilMillis = clock.getMonotonicMillis() + DEMOTION_MILLIS;
    }
  }

  /** Records that a reader lacked what its witness had assumed. */
  void recordLagging(int index) {
    laggingIndex = index;
    laggingUntilMillis = clock.getMonotonicMillis() + DEMOTION_MILLIS;
  }

  /** Records that a standby is in sync, and has stored a batch in time. */
  void recordPrompt(int index) {
    if (index == standbyIndex && clock.getMonotonicMillis() >= standbyUntilMillis) {
      standbyIndex = getDefaultIndex(2);
    }
  }
}
