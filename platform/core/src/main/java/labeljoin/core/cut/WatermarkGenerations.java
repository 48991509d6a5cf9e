package labeljoin.core.cut;

import labeljoin.core.config.Times;

/**
 * Lets a feed's watermarks count again after one from the future.
 *
 * <p>The log keeps each feed's highest value, which would hide every lower one. So a logged value
 * has a generation in its high bits, and the controller raises that when it has lowered a
 * watermark. A value of generation 0 is the time itself.
 *
 * @param generations by feed index
 */
public record WatermarkGenerations(int[] generations) {
  /** Leaves a signed time of 17,000 years. */
  private static final int TIME_BITS = 50;

  public static final int MAX_GENERATION = (1 << (Long.SIZE - 1 - TIME_BITS)) - 1;

  /** Returns 0 for a feed that no cut has yet. */
  public int getGeneration(int feedIndex) {
    return feedIndex < generations.length ? generations[feedIndex] : 0;
  }

  public static long encodeValue(int generation, long time) {
    return time == Times.NONE ? time : time + ((long) generation << TIME_BITS);
  }

  public static int decodeGeneration(long value) {
    return value < 0 ? 0 : (int) ((value + (1L << (TIME_BITS - 1))) >> TIME_BITS);
  }

  public static long decodeTime(long value) {
    return value - ((long) decodeGeneration(value) << TIME_BITS);
  }
}
