package labeljoin.aggregates.index;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import labeljoin.core.format.ByteReader;

/**
 * The maximum-likelihood estimate of an {@link UltraLogLog}, which follows each insertion without
 * reading the other registers. It depends only on the set of hashes, so two copies agree. The
 * library's incremental estimate depends on their order.
 *
 * <p>A hash has the rank k with the probability 2^-(k+1). A register has its highest rank, and
 * whether the two below it have occurred.
 */
final class SketchEstimator {
  static final int BYTE_COUNT = 320;

  /** Probabilities are multiples of 2 to the minus this, so their sum is exact in any order. */
  private static final int SCALE_BITS = 48;

  private static final double MAX_RELATIVE_STEP = 1e-4;

  private final UltraLogLog sketch;

  /** By rank, the registers in which it is known to have occurred. */
  private final int[] presentCounts = new int[Long.SIZE];

  /** The sum over all registers of the probabilities of the ranks that are known to be absent. */
  private long absentWeight;

  /** Negative after a change. */
  private long count = -1;

  /** {@code sketch} must have a hash, and change only through {@link #addHash} from now on. */
  SketchEstimator(UltraLogLog sketch) {
    this.sketch = sketch;
    int[] countsByRegister = new int[1 << Byte.SIZE];
    byte[] registers = sketch.getState();
    countsByRegister[0] = registers.length;
    int usedCount = 0;
    for (int index = 0; index < registers.length; index += Long.BYTES) {
      // Most registers of a small sketch are empty, and their increments would wait for each other.
      for (long word = ByteReader.getLong(registers, index); word != 0; usedCount++) {
        int shift = Long.numberOfTrailingZeros(word) & -Byte.SIZE;
        countsByRegister[(int) (word >>> shift) & 0xFF]++;
        word &= ~(0xFFL << shift);
      }
    }
    countsByRegister[0] -= usedCount;
    for (int register = 0; register < countsByRegister.length; register++) {
      if (countsByRegister[register] > 0) {
        addRegisters(register, countsByRegister[register]);
      }
    }
  }

  void addHash(long hash) {
    byte[] registers = sketch.getState();
    int index = (int) (hash >>> (Long.SIZE - sketch.getP()));
    byte previous = registers[index];
    sketch.add(hash);
    if (registers[index] != previous) {
      addRegisters(previous & 0xFF, -1);
      addRegisters(registers[index] & 0xFF, 1);
      count = -1;
    }
  }

  private void addRegisters(int register, int registerCount) {
    int maxRank = register == 0 ? -1 : (register >>> 2) - sketch.getP() + 1;
    // The higher ranks together are as probable as the highest that has occurred.
    absentWeight += registerCount * getWeight(maxRank);
    for (int rank = maxRank; rank >= Math.max(0, maxRank - 2); rank--) {
      if (rank == maxRank || (register & (4 >>> (maxRank - rank))) != 0) {
        presentCounts[rank] += registerCount;
      } else {
        absentWeight += registerCount * getWeight(rank);
      }
    }
  }

  private static long getWeight(int rank) {
    return 1L << SCALE_BITS >>> (rank + 1);
  }

  /** See {@link SeriesTree#prefetchAnswer}. */
  int touchContent() {
    return presentCounts[0] + sketch.getState().length;
  }

  long getCount() {
    if (count < 0) {
      count = Math.round(computeLoad() * sketch.getState().length);
    }
    return count;
  }

  /**
   * Returns the hashes per register at which the sum of x / (e^x - 1) over the present ranks equals
   * that of x over the absent ones, where x is the expected number of hashes of a rank. The
   * difference is convex, so Newton's method converges from below.
   */
  private double computeLoad() {
    int minRank = Long.SIZE;
    int maxRank = 0;
    long presentCount = 0;
    long presentWeight = 0;
    for (int rank = 0; rank < presentCounts.length; rank++) {
      if (presentCounts[rank] > 0) {
        minRank = Math.min(minRank, rank);
        maxRank = rank;
        presentCount += presentCounts[rank];
        presentWeight += presentCounts[rank] * getWeight(rank);
      }
    }
    double absentProbability = Math.scalb((double) absentWeight, -SCALE_BITS);
    double load = presentCount / Math.scalb(absentWeight + presentWeight / 2.0, -SCALE_BITS);
    for (double relativeStep = 1; relativeStep > MAX_RELATIVE_STEP; load *= 1 + relativeStep) {
      double difference = -absentProbability * load;
      double slope = difference;
      double expectedCount = Math.scalb(load, -(maxRank + 1));
      double exponential = StrictMath.expm1(expectedCount);
      for (int rank = maxRank; rank >= minRank; rank--) {
        double term = expectedCount / exponential;
        difference += presentCounts[rank] * term;
        slope += presentCounts[rank] * term * (1 - term - expectedCount);
        expectedCount *= 2;
        exponential *= exponential + 2;
      }
      relativeStep = -difference / slope;
    }
    return load;
  }
}
