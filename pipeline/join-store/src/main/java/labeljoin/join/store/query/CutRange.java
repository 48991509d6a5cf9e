package labeljoin.join.store.query;

import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.record.Window;
import labeljoin.join.store.block.Extent;
import labeljoin.join.store.state.StoreState;

/** The cuts in {@code (afterCut, cut]}, and which examples they emit for the first time. */
final class CutRange {
  final long afterCut;
  final long cut;

  /** The store must keep what the cuts after this one need. A snapshot needs no earlier cut. */
  final long baseCut;

  final int windowCount;

  /** These cuts cannot change an earlier prediction. */
  final long startExpiryTime;

  private final StoreState state;
  private final long endExpiryTime;

  /** By window index: predictions up to this time have no example. */
  private final long[] startTimes;

  private final long[] startFrontiers;
  private final long[] endFrontiers;

  CutRange(StoreState state, long afterCut, long cut) {
    this(state, afterCut, cut, /* isSnapshot= */ false);
  }

  /**
   * Returns a range that emits every example of the predictions that are live after {@code cut}.
   */
  static CutRange createSnapshot(StoreState state, long cut) {
    return new CutRange(state, 0, cut, /* isSnapshot= */ true);
  }

  private CutRange(StoreState state, long afterCut, long cut, boolean isSnapshot) {
    this.state = state;
    this.afterCut = afterCut;
    this.cut = cut;
    baseCut = isSnapshot ? cut : afterCut;
    checkCutIsKept(state, baseCut);
    endFrontiers = state.cuts.getFrontiers(cut);
    startFrontiers =
        isSnapshot
            ? Times.extendArray(new long[0], endFrontiers.length)
            : state.cuts.getFrontiers(afterCut);
    startTimes = state.getWindows(cut).stream().mapToLong(Window::startTime).toArray();
    windowCount = startTimes.length;
    startExpiryTime = state.expiry.getTimeAfter(baseCut);
    endExpiryTime = Math.max(startExpiryTime, state.expiry.getTime(cut));
  }

  static void checkCutIsKept(StoreState state, long cut) {
    if (cut < state.cuts.getFirstCut()) {
      throw new ServiceException(
          ErrorCode.EXPIRED,
          "cut " + cut + " has expired; the oldest is " + state.cuts.getFirstCut());
    }
  }

  /**
   * Throws {@code EXPIRED} if a row from {@code fromTime} that these cuts touched may be gone.
   *
   * @param earliestPlannedTime the least event time of the rows that the caller is going to read
   */
  void checkRowsAreKept(long fromTime, long earliestPlannedTime) {
    checkCutIsKept(state, baseCut);
    long droppedTime = state.getDroppedTime();
    long earliestTime = earliestPlannedTime;
    for (int window = 0; window < windowCount; window++) {
      if (endFrontiers[window] > startFrontiers[window]) {
        earliestTime =
            Math.min(earliestTime, Math.max(startFrontiers[window], startTimes[window]) + 1);
      }
    }
    if (baseCut < state.blocks.getDroppedCut()
        || Math.max(earliestTime, Math.max(fromTime, startExpiryTime)) <= droppedTime) {
      throw new ServiceException(
          ErrorCode.EXPIRED,
          "predictions that the cuts after " + baseCut + " changed have expired");
    }
  }

  /** Returns whether the window's frontier passes a live event time before {@code endTime}. */
  boolean passesTimesBefore(int window, long endTime) {
    long fromTime =
        Math.max(Math.max(startFrontiers[window], startTimes[window]) + 1, startExpiryTime);
    return fromTime < endTime && fromTime <= endFrontiers[window];
  }

  /** Returns whether training gets no example of a row that {@code erasureCut} has erased. */
  boolean omitsRow(long erasureCut) {
    return erasureCut <= Math.max(cut, state.erasures.getPurgeCut());
  }

  boolean isAddedWindow(int window) {
    return startTimes[window] != Times.NONE;
  }

  boolean wasEmittedBefore(int window, long eventTime, long arrivalCut) {
    return arrivalCut <= afterCut
        && eventTime <= startFrontiers[window]
        && eventTime > startTimes[window];
  }

  /** A prediction gets no example only if it arrives expired and behind every frontier. */
  boolean emitsExample(int window, long eventTime, long arrivalCut) {
    return eventTime <= endFrontiers[window]
        && eventTime > startTimes[window]
        && arrivalCut <= cut
        && !wasEmittedBefore(window, eventTime, arrivalCut)
        && (eventTime >= endExpiryTime || wasLiveAtEmission(window, eventTime, arrivalCut));
  }

  boolean emitsAnyExample(long eventTime, long arrivalCut) {
    for (int window = 0; window < windowCount; window++) {
      if (emitsExample(window, eventTime, arrivalCut)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false only if no row in {@code rows} gets an example of the window. */
  boolean mayEmitFor(int window, Extent rows) {
    return rows.minCut() <= cut
        && rows.minTime() <= endFrontiers[window]
        && rows.maxTime() > startTimes[window]
        && rows.maxTime() >= startExpiryTime
        && (rows.maxCut() > afterCut
            || (rows.maxTime() > startFrontiers[window]
                && endFrontiers[window] > startFrontiers[window]));
  }

  boolean mayEmitFor(Extent rows) {
    for (int window = 0; window < windowCount; window++) {
      if (mayEmitFor(window, rows)) {
        return true;
      }
    }
    return false;
  }

  /** Returns true only if every row in {@code rows} gets an example of the window. */
  boolean emitsForAll(int window, Extent rows) {
    return rows.maxCut() <= cut
        && rows.maxTime() <= endFrontiers[window]
        && rows.minTime() > startTimes[window]
        && rows.minTime() >= endExpiryTime
        && (rows.minCut() > afterCut || rows.minTime() > startFrontiers[window]);
  }

  /** Returns true only if every row in {@code rows} gets an example of some window. */
  boolean emitsForAll(Extent rows) {
    for (int window = 0; window < windowCount; window++) {
      if (emitsForAll(window, rows)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the event times alone decide which rows of {@code miniblock} get examples. */
  boolean canCountExamples(Miniblock miniblock) {
    Extent rows = miniblock.extent;
    return miniblock.hasTimes()
        && rows.minTime() >= endExpiryTime
        && (rows.maxCut() <= afterCut || (rows.minCut() > afterCut && rows.maxCut() <= cut));
  }

  /** Returns how many rows get an example of the window, if it {@link #canCountExamples}. */
  int countExamples(int window, Miniblock miniblock) {
    long excludedTime =
        Math.max(
            startTimes[window],
            miniblock.extent.minCut() > afterCut ? Times.NONE : startFrontiers[window]);
    return Math.max(
        0, miniblock.countRowsUpTo(endFrontiers[window]) - miniblock.countRowsUpTo(excludedTime));
  }

  private boolean wasLiveAtEmission(int window, long eventTime, long arrivalCut) {
    if (eventTime < startExpiryTime) {
      return false;
    }
    long emissionCut = state.cuts.findEmissionCut(window, eventTime, arrivalCut);
    return eventTime >= state.expiry.getTime(emissionCut);
  }
}
