package labeljoin.core.cut;

import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;

/**
 * Which predictions have expired in a cut. Neither time ever decreases, and both are {@link
 * Times#NONE} until every window has a frontier.
 *
 * @param time earlier predictions have expired: no read shows them, they take no label, and their
 *     records are erased
 * @param completeTime earlier predictions have all of their examples, and consumers have had time
 *     to read those
 */
public record Expiry(long time, long completeTime) {
  public static final Expiry NONE = new Expiry(Times.NONE, Times.NONE);

  /** Returns the event time before which predictions have the examples of all windows. */
  public static long computeCompleteTime(PipelineConfig config, long[] frontiers) {
    long frontier =
        IntStream.range(0, frontiers.length)
            .mapToLong(
                window -> Math.max(frontiers[window], config.windows().get(window).startTime()))
            .min()
            .orElseThrow();
    return frontier == Times.NONE ? Times.NONE : frontier + 1;
  }

  /** Returns that of a later cut, in which predictions before {@code retainedTime} may expire. */
  public Expiry advance(long retainedTime, long newCompleteTime) {
    long complete = Math.max(completeTime, newCompleteTime);
    return new Expiry(Math.max(time, Math.min(retainedTime, complete)), complete);
  }
}
