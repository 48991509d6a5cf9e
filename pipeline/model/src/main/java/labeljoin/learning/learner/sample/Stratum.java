package labeljoin.learning.learner.sample;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The sampling rate of one class of rows. A row's inclusion probability is its importance times the
 * rate at its event time. The rate at a given event time never rises, so a row that was dropped is
 * never needed again, while the rate for new event times follows the traffic.
 */
public final class Stratum {
  private static final int MAX_LEVEL = 255;
  private static final int LEVELS_PER_DOUBLING = 8;

  /** At level 0 the rate is high enough to keep rows of any importance. */
  private static final double MAX_RATE = 0x1p14;

  private static final double FILL_AFTER_THINNING = 0.9;
  private static final double[] RATES =
      IntStream.rangeClosed(0, MAX_LEVEL + 128)
          .mapToDouble(level -> MAX_RATE * StrictMath.pow(2, -level / (double) LEVELS_PER_DOUBLING))
          .toArray();

  public record State(LevelHistory history, int minLevel) {}

  private final LevelHistory history;
  private final long[] costByLastLevel = new long[RATES.length];
  private int minLevel;

  /**
   * The level that was looked up last. Rows come in time order, so the next is usually the same.
   */
  private int recentLevel;

  Stratum(State state) {
    this.history = state.history();
    this.minLevel = state.minLevel();
  }

  static State createState() {
    return new State(LevelHistory.create(RATES.length - 1), 0);
  }

  State getState() {
    return new State(history, minLevel);
  }

  double getRate(long eventTime) {
    if (!history.hasLevel(eventTime, recentLevel)) {
      recentLevel = history.getLevel(eventTime);
    }
    return RATES[Math.max(minLevel, recentLevel)];
  }

  /** Counts a row toward the next {@link #lowerRate}; it is kept above {@code requiredRate}. */
  void countRow(double requiredRate, int cost) {
    // The exponent of the eighth power is 8 times the binary logarithm, rounded down.
    double square = (MAX_RATE / requiredRate) * (MAX_RATE / requiredRate);
    int level = Math.getExponent((square * square) * (square * square));
    costByLastLevel[Math.clamp(level, 0, RATES.length - 1)] += cost;
  }

  /** Lowers the rate up to {@code newestTime} until the counted rows fit, and forgets them. */
  void lowerRate(long newestTime, long capacity) {
    int level = RATES.length - 1;
    long keptCost = costByLastLevel[level];
    while (level > 0 && keptCost + costByLastLevel[level - 1] <= capacity * FILL_AFTER_THINNING) {
      keptCost += costByLastLevel[--level];
    }
    Arrays.fill(costByLastLevel, 0);
    history.applyLevel(Math.max(level, minLevel), newestTime);
    // Newer rows enter at twice the rate, so that it can recover after a burst.
    minLevel = Math.max(0, level - LEVELS_PER_DOUBLING);
  }
}
