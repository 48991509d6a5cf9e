package labeljoin.join.store;

import labeljoin.core.join.LostRange;

/**
 * The id hashes whose slot is in {@code [startSlot, endSlot)}. A hash's slot is its high 16 bits.
 */
public record HashRange(int startSlot, int endSlot) {
  public static final int SLOT_COUNT = 1 << 16;
  public static final HashRange ALL = new HashRange(0, SLOT_COUNT);
  public static final int SLOT_SHIFT = 48;

  public HashRange {
    if (startSlot < 0 || startSlot >= endSlot || endSlot > SLOT_COUNT) {
      throw new IllegalArgumentException("invalid slot range [" + startSlot + ", " + endSlot + ")");
    }
  }

  public static int getSlot(long idHash) {
    return (int) (idHash >>> SLOT_SHIFT);
  }

  public int getSlotCount() {
    return endSlot - startSlot;
  }

  public boolean containsSlot(int slot) {
    return slot >= startSlot && slot < endSlot;
  }

  public boolean containsHash(long idHash) {
    return containsSlot(getSlot(idHash));
  }

  /** Returns this range's predictions within the inclusive range of event times. */
  public LostRange toLostRange(long minEventTime, long maxEventTime) {
    return new LostRange(
        (long) startSlot << SLOT_SHIFT,
        ((long) endSlot << SLOT_SHIFT) - 1,
        minEventTime,
        maxEventTime);
  }

  public int countCommonSlots(HashRange other) {
    return Math.max(0, Math.min(endSlot, other.endSlot) - Math.max(startSlot, other.startSlot));
  }

  public boolean containsRange(HashRange other) {
    return other.startSlot >= startSlot && other.endSlot <= endSlot;
  }
}
