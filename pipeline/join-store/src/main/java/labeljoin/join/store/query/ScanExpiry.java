package labeljoin.join.store.query;

import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.join.store.state.StoreState;

/**
 * The predictions that a scan of examples shows. A frontier that has postponed the expiry can let
 * many expire at once, soon after their last examples. So a scan that starts during a postponement
 * shows all that were live then, or fails.
 */
final class ScanExpiry {
  private final StoreState state;
  private final long initialTime;
  private final long initialDroppedTime;
  private final boolean postponed;

  ScanExpiry(StoreState state) {
    this.state = state;
    initialTime = state.getMinVisibleTime();
    initialDroppedTime = state.getDroppedTime();
    postponed =
        initialTime < state.expiry.getExpirableTime(state.getAppliedCut())
            && initialTime >= state.expiry.getCompleteTime();
  }

  /** Returns the earliest event time that the next page may show. */
  long getMinTime() {
    if (postponed && state.getDroppedTime() > Math.max(initialDroppedTime, initialTime - 1)) {
      throw new ServiceException(
          ErrorCode.EXPIRED, "predictions have expired and were erased while they were read");
    }
    return postponed ? initialTime : state.getMinVisibleTime();
  }
}
