package labeljoin.core.record;

/**
 * A stream of labels.
 *
 * @param startTime when it was added; {@link ConfigChange#INITIAL_TIME} in version 0
 */
public record LabelSource(String name, int partitionCount, long minDelayMillis, long startTime) {
  public LabelSource(String name, int partitionCount, long minDelayMillis) {
    this(name, partitionCount, minDelayMillis, ConfigChange.INITIAL_TIME);
  }
}
