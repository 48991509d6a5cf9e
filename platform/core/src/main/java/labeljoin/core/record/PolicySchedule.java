package labeljoin.core.record;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The policies by event time.
 *
 * @param entries in ascending order
 * @param changeCount rises with every change, an undone one too, and so tells which of two
 *     schedules is newer
 */
public record PolicySchedule(List<Entry> entries, int changeCount) {
  public static final PolicySchedule EMPTY = new PolicySchedule(List.of(), 0);

  /**
   * What applies from {@code effectiveFrom} on.
   *
   * @param number unique, and from 1
   * @param policy null after {@code policy clear}
   */
  public record Entry(int number, long effectiveFrom, @Nullable Policy policy) {
    /** Returns the policy of a version that has {@code threshold}. */
    public @Nullable Policy resolvePolicy(@Nullable VersionThreshold threshold) {
      return policy != null && threshold != null && threshold.policyNumber() == number
          ? policy.withThreshold(new Threshold(threshold.score()))
          : policy;
    }
  }

  /**
   * The {@link Threshold} at which one model version gives the decline rate of an {@link Entry}.
   */
  public record VersionThreshold(int policyNumber, float score) {}

  private static final Entry NO_POLICY = new Entry(0, Long.MIN_VALUE, null);

  public Entry findEntry(long eventTime) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).effectiveFrom() <= eventTime) {
        return entries.get(index);
      }
    }
    return NO_POLICY;
  }

  public Entry getNewest() {
    return findEntry(Long.MAX_VALUE);
  }

  /** Returns this schedule with {@code policy} from {@code eventTime} on. */
  public PolicySchedule appendPolicy(@Nullable Policy policy, long eventTime) {
    List<Entry> appended = new ArrayList<>();
    for (Entry entry : entries) {
      appended.add(new Entry(entry.number, Math.min(entry.effectiveFrom, eventTime), entry.policy));
    }
    appended.add(new Entry(changeCount + 1, eventTime, policy));
    return new PolicySchedule(List.copyOf(appended), changeCount + 1);
  }

  /** Drops the entries that no request with {@code eventTime} or a later one selects. */
  public PolicySchedule dropSupersededAt(long eventTime) {
    int firstNumber = findEntry(eventTime).number();
    return new PolicySchedule(
        entries.stream().filter(entry -> entry.number() >= firstNumber).toList(), changeCount);
  }
}
