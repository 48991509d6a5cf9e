package labeljoin.core.record;

/**
 * Packs the identity of one send of a client's call into an integer that is exact as a float. The
 * call tag is random, and equal in all sends of that call. The resend number counts the earlier
 * ones.
 */
public final class SendIds {
  /** The caller does not number its sends. */
  public static final int NONE = 0;

  private static final int PART_BITS = 12;

  /** The highest call tag, and the highest resend number. */
  public static final int MAX_PART = (1 << PART_BITS) - 1;

  private SendIds() {}

  /** Returns {@link #NONE} for the {@code callTag} 0. */
  public static int pack(int callTag, int resendNumber) {
    return callTag == 0 ? NONE : resendNumber << PART_BITS | callTag;
  }

  public static int getResendNumber(int sendId) {
    return sendId >>> PART_BITS;
  }

  public static boolean isSameCall(int firstSendId, int secondSendId) {
    return firstSendId != NONE && (firstSendId & MAX_PART) == (secondSendId & MAX_PART);
  }
}
