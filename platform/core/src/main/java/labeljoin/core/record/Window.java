package labeljoin.core.record;

/**
 * An attribution window.
 *
 * @param name as the user wrote it
 * @param startTime only later predictions have its examples; {@link ConfigChange#INITIAL_TIME} in
 *     version 0
 */
public record Window(String name, long lengthMillis, long startTime) {
  public Window(String name, long lengthMillis) {
    this(name, lengthMillis, ConfigChange.INITIAL_TIME);
  }
}
