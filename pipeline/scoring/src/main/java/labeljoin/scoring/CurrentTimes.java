package labeljoin.scoring;

import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.model.ServedModels.Version;
import org.jspecify.annotations.Nullable;

/**
 * A range of event times that are all valid and current, and that one version scores. Each rule
 * accepts an interval of times, so checking the range's ends checks all of it. The result holds
 * only for requests that had arrived before the check.
 */
record CurrentTimes(long minTime, long maxTime, Version version) {
  /** Returns null if the requests must be checked one by one. */
  static @Nullable CurrentTimes tryCreate(ScoringService service, long minTime, long maxTime) {
    CutSummary cut = service.state.get(StateKeys.NEWEST_CUT);
    try {
      service.rules.checkEventTime(minTime, cut);
      service.rules.checkEventTime(maxTime, cut);
    } catch (ServiceException refusal) {
      return null;
    }
    Version first = service.models.isFresh() ? service.models.select(minTime) : null;
    Version last = first == null ? null : service.models.select(maxTime);
    return first != null && last != null && first.number() == last.number()
        ? new CurrentTimes(minTime, maxTime, last)
        : null;
  }

  boolean containsTime(long eventTime) {
    return eventTime >= minTime && eventTime <= maxTime;
  }
}
