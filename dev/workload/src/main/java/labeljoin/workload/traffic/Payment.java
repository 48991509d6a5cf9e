package labeljoin.workload.traffic;

import java.util.UUID;

/**
 * A generated payment and its ground truth. Feature values are computed on each call.
 *
 * @param key the seed of this payment's random draws
 * @param subMillisNanos how far into the millisecond of {@code eventTime} it is due
 * @param merchantIndex 0 for the hot merchant, and otherwise a Zipf rank
 * @param trueProbability the probability of {@code isFraud}, given features, merchant and time
 * @param isFraud unless {@code isDeclined}, equal to the final label in a window of 60 days
 * @param isDeclined the only label is {@code declined}; independent of {@code isFraud} given the
 *     features
 * @param isInNewPattern whether the new pattern or a {@link Disturbance.Attack} applies
 */
public record Payment(
    long sequence,
    long key,
    long eventTime,
    int subMillisNanos,
    int merchantIndex,
    double trueProbability,
    boolean isFraud,
    boolean isDeclined,
    boolean isInNewPattern) {
  public String getRequestId() {
    return formatRequestId(key);
  }

  public String getMerchantId() {
    return Integer.toString(merchantIndex);
  }

  public boolean isHotMerchant() {
    return merchantIndex == 0;
  }

  public Segment getSegment() {
    return FraudModel.getSegment(key);
  }

  /** Returns float feature {@code index}, below {@link TrafficGenerator#getFloatCount}. */
  public float getFloat(int index) {
    return ReferenceRecord.drawFloat(key, index);
  }

  /** Returns string feature {@code index}, below {@link TrafficGenerator#STRING_COUNT}. */
  public String getString(int index) {
    return ReferenceRecord.drawString(key, index);
  }

  /** Inverts {@link #formatRequestId}. */
  static long parseKey(UUID requestId) {
    return (requestId.getMostSignificantBits() & ~0xF000L)
        | (requestId.getLeastSignificantBits() & 0xF000L);
  }

  /** Returns a version 4 UUID that contains all 64 bits of {@code key}, so ids never collide. */
  static String formatRequestId(long key) {
    long high = (key & ~0xF000L) | 0x4000L;
    long low = (Hashes.drawLong(~key, 0) >>> 2 & ~0xF000L) | (key & 0xF000L) | Long.MIN_VALUE;
    return new UUID(high, low).toString();
  }
}
