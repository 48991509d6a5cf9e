package labeljoin.learning.gate;

/**
 * Evidence that a source's reporting has changed.
 *
 * @param ratio its joined labels over the usual number
 * @param description a code, a colon and details
 */
record SourceFinding(int sourceIndex, Kind kind, double ratio, String description) {
  enum Kind {
    /** Its labels have changed, and a change of fraud would explain that too. */
    AMBIGUOUS,
    /** They have changed in a way that fraud does not. */
    CHANGED,
    /** The operator has declared them faulty. */
    DECLARED,
    UNMATCHED,
    /** It retracts more of its fraud labels. */
    RETRACTED,
    /** It sends other labels for many more payments, which override or exclude other sources'. */
    FLOODED
  }

  /** Returns whether the source can have removed fraud labels. */
  boolean losesLabels() {
    return ratio <= 1;
  }

  boolean isDeclared() {
    return kind == Kind.DECLARED;
  }

  /** Returns whether the source's labels are wrong, rather than fewer, more or later. */
  boolean isBroken() {
    return kind != Kind.AMBIGUOUS && kind != Kind.CHANGED;
  }
}
