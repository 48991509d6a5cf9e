package labeljoin.core.join;

import java.util.List;

/**
 * Contains predictions that {@code declare-data-lost} has removed from the join, and may contain
 * others. Its bounds are inclusive, and those of the id hash are unsigned.
 */
public record LostRange(long minIdHash, long maxIdHash, long minEventTime, long maxEventTime) {
  /** Those of all declarations. The list only grows. */
  public record History(List<LostRange> ranges) {
    public static final History EMPTY = new History(List.of());
  }

  public boolean containsPrediction(long idHash, long eventTime) {
    return eventTime >= minEventTime
        && eventTime <= maxEventTime
        && Long.compareUnsigned(idHash, minIdHash) >= 0
        && Long.compareUnsigned(idHash, maxIdHash) <= 0;
  }
}
