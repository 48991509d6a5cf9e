package labeljoin.core.join;

/**
 * The label of one prediction for one window.
 *
 * @param label 0 or 1
 * @param weight 0 if the label that applies is {@code declined}, otherwise 1
 * @param sourceIndex {@link #NO_SOURCE} if no label applies
 */
public record Outcome(int label, int weight, int sourceIndex) {
  public static final int NO_SOURCE = -1;
  public static final Outcome UNLABELED = new Outcome(0, 1, NO_SOURCE);

  /**
   * Returns this label with a weight of 0, as a {@link TrainingChange} of a stopped payment has.
   */
  public Outcome withoutWeight() {
    return new Outcome(label, 0, sourceIndex);
  }

  /** Returns whether it has label 1 and was observed. */
  public boolean isObservedFraud() {
    return label == 1 && weight == 1;
  }
}
