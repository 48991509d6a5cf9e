package labeljoin.aggregates.placement;

import java.util.List;
import labeljoin.core.aggregate.SeriesKey;

/**
 * The keys whose {@link SeriesKey#getPosition position} is in {@code [fromPosition, toPosition)}. A
 * slot never changes: another range, scorer or aggregate takes a new slot, with new copies.
 *
 * @param id the {@link Placement#epoch} that created it, and its index in that layout
 * @param nodeIds the scorers that have a copy, one of each zone
 */
public record Slot(long id, long fromPosition, long toPosition, List<String> nodeIds) {
  private static final int INDEX_BITS = 20;

  static long createId(long epoch, int index) {
    return epoch << INDEX_BITS | index;
  }

  public long getEpoch() {
    return id >>> INDEX_BITS;
  }

  public String formatName() {
    return getEpoch() + "-" + (id & ((1 << INDEX_BITS) - 1));
  }

  public double getKeyShare() {
    return (double) (toPosition - fromPosition) / SeriesKey.POSITION_COUNT;
  }

  boolean hasSameCopies(Slot other) {
    return fromPosition == other.fromPosition
        && toPosition == other.toPosition
        && nodeIds.equals(other.nodeIds);
  }
}
