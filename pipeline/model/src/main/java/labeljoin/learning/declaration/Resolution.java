package labeljoin.learning.declaration;

import org.jspecify.annotations.Nullable;

/**
 * The operator's statement of why the labels have changed.
 *
 * @param source the only source that it concerns; null for every source that has changed
 * @param sinceDay the day from the epoch on which a {@code FAULT} began; null if the gate has found
 *     the change itself
 */
public record Resolution(Cause cause, @Nullable String source, @Nullable Integer sinceDay) {
  public static final Resolution ACCEPTED = new Resolution(Cause.UNSTATED, null, null);

  /** Why the labels have changed. */
  public enum Cause {
    /** The feeds are accepted as they are, with the cause that their labels make probable. */
    UNSTATED,
    /** The labels are right, so the level follows them. */
    REAL,
    /** The labels are wrong, so the level stays where the earlier ones put it. */
    FAULT
  }

  public boolean acceptsLabels() {
    return cause != Cause.FAULT;
  }

  public boolean concernsSource(String name) {
    return source == null || source.equals(name);
  }
}
