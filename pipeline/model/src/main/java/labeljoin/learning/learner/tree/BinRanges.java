package labeljoin.learning.learner.tree;

import labeljoin.learning.model.Input;

/** Enumerates the conditions on one column, and says what choosing among them costs. */
public final class BinRanges {
  private static final double COLUMN_PENALTY = 4;
  private static final double BOUND_PENALTY = 0.8;

  /** Adjacent bounds select nearly the same rows, so more bins add no further chance. */
  private static final int MAX_INDEPENDENT_BOUND_COUNT = 24;

  /** Receives the bins {@code [lowBin, highBin]}. */
  public interface Visitor {
    void visitRange(int lowBin, int highBin);
  }

  private BinRanges() {}

  /**
   * Returns whether a pattern may have a condition on {@code column}, besides its period. Derived
   * features and risk levels drift, so a value that few rows have may be that of all new payments.
   */
  public static boolean isEligible(Column column) {
    Input input = column.input();
    return column.upperKeys().length > 2
        && input.riskTable() == null
        && (input.kind() == Input.Kind.FEATURE || input.kind() == Input.Kind.MERCHANT);
  }

  /**
   * Visits each single category, or each range that is open at one end. None has missing values.
   */
  public static void visitRanges(Column column, Visitor visitor) {
    int lastBin = column.upperKeys().length - 1;
    for (int bin = 1; bin < lastBin; bin++) {
      if (column.categorical()) {
        visitor.visitRange(bin, bin);
      } else {
        visitor.visitRange(1, bin);
        visitor.visitRange(bin + 1, lastBin);
      }
    }
  }

  /** Returns the log-likelihood that the best condition on {@code column} can gain by chance. */
  public static double computePenalty(Column column) {
    int boundCount = Math.min(column.upperKeys().length - 1, MAX_INDEPENDENT_BOUND_COUNT);
    return COLUMN_PENALTY + BOUND_PENALTY * StrictMath.log(boundCount);
  }
}
