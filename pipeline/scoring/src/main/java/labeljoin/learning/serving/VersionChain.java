package labeljoin.learning.serving;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** An immutable sequence of versions, each of which is the parent of the next. */
final class VersionChain {
  private final List<PublishedVersion> versions;
  private final int newestNumber;

  /**
   * By index, the minimum {@code effective_from} from that version on. Unlike the times themselves,
   * which decrease after an undone clock step, these are sorted.
   */
  private final long[] minEffectiveTimes;

  /** Links {@code newestNumber} and its ancestors, up to the first that {@code known} lacks. */
  VersionChain(Map<Integer, PublishedVersion> known, int newestNumber) {
    this.newestNumber = newestNumber;
    List<PublishedVersion> descending = new ArrayList<>();
    for (PublishedVersion version = known.get(newestNumber);
        version != null;
        version = known.get(version.manifest().parentVersion())) {
      descending.add(version);
    }
    versions = List.copyOf(descending.reversed());
    minEffectiveTimes = new long[versions.size()];
    long minTime = Long.MAX_VALUE;
    for (int index = versions.size() - 1; index >= 0; index--) {
      minTime = Math.min(minTime, versions.get(index).getEffectiveFrom());
      minEffectiveTimes[index] = minTime;
    }
  }

  int getNewestNumber() {
    return newestNumber;
  }

  /**
   * Returns the highest ancestor that the chain lacks, or 0 if it starts with the first version.
   */
  int getMissingNumber() {
    return versions.isEmpty() ? newestNumber : versions.getFirst().manifest().parentVersion();
  }

  /**
   * Returns the highest version with {@code effective_from <= eventTime}, which is 0 before the
   * first; or nothing if that version precedes the chain.
   */
  OptionalInt selectNumber(long eventTime) {
    PublishedVersion version = selectVersion(eventTime);
    if (version != null) {
      return OptionalInt.of(version.getNumber());
    }
    return getMissingNumber() == 0 ? OptionalInt.of(0) : OptionalInt.empty();
  }

  private @Nullable PublishedVersion selectVersion(long eventTime) {
    int low = 0;
    int high = versions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (minEffectiveTimes[middle] <= eventTime) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : versions.get(low - 1);
  }
}
