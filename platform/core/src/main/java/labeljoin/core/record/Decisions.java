package labeljoin.core.record;

/**
 * Packs a policy's decision and its {@code approve_probability} into one float32, which is how
 * records and replies carry them. The magnitude is the probability, and the sign bit is set for a
 * decline, so -0.0 is a decline without a chance of approval.
 */
public final class Decisions {
  /** No policy applied to the request. */
  public static final float NONE = Float.NaN;

  /**
   * Marks a request that is to get {@link #NONE} whatever the policy. No decision has these bits.
   */
  public static final float SUPPRESSED = 0f;

  private Decisions() {}

  public static float pack(boolean approved, float approveProbability) {
    return approved ? approveProbability : -approveProbability;
  }

  public static boolean isPresent(float decision) {
    return !Float.isNaN(decision);
  }

  /** Returns false for {@link #NONE}. */
  public static boolean isApproval(float decision) {
    return decision > 0;
  }

  public static float getApproveProbability(float decision) {
    return Math.abs(decision);
  }

  /**
   * Returns whether explored payments can stand for a payment with {@code decision} that was
   * declined: it was declined by a draw that could have approved it.
   */
  public static boolean isRandomDecline(float decision) {
    return decision < 0;
  }
}
