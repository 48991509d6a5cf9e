package labeljoin.aggregates.index;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import labeljoin.core.format.ByteReader;
import org.jspecify.annotations.Nullable;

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

  /** With more used registers than this part of all, packing saves too little. */
  private static final int MAX_PACKED_DIVISOR = 3;

  private static final byte[] NO_REGISTERS = {};

  private final int precision;

  /** Empty while {@link #packed} has them. */
  private byte[] registers;

  private @Nullable PackedRegisters packed;
  private int usedCount;

  /** By rank, the registers in which it is known to have occurred. */
  private final int[] presentCounts = new int[Long.SIZE];

  /** The sum over all registers of the probabilities of the ranks that are known to be absent. */
  private long absentWeight;

  /** Negative after a change. */
  private long count = -1;

  /** {@code sketch} must have a hash, and change only through {@link #addHash} from now on. */
  SketchEstimator(UltraLogLog sketch) {
    precision = sketch.getP();
    int[] countsByRegister = new int[1 << Byte.SIZE];
    registers = sketch.getState();
    countsByRegister[0] = registers.length;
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

  /** Releases the sketch's array if few registers are used, and returns whether it has. */
  boolean tryPackRegisters() {
    if (packed == null && usedCount <= registers.length / MAX_PACKED_DIVISOR) {
      packed = new PackedRegisters(registers, usedCount);
      registers = NO_REGISTERS;
    }
    return packed != null;
  }

  /** Returns the state of the sketch, which the caller must not change. */
  byte[] getRegisters() {
    return packed == null ? registers : packed.toArray();
  }

  int getRegisterByteCount() {
    return packed == null ? registers.length : packed.getByteCount();
  }

  void addHash(long hash) {
    int index = (int) (hash >>> (Long.SIZE - precision));
    byte previous = packed == null ? registers[index] : packed.getRegister(index);
    byte register = SketchRegisters.addHash(previous, hash, precision);
    if (register != previous) {
      usedCount += previous == 0 ? 1 : 0;
      setRegister(index, register);
      addRegisters(previous & 0xFF, -1);
      addRegisters(register & 0xFF, 1);
      count = -1;
    }
  }

  private void setRegister(int index, byte register) {
    if (packed != null && usedCount > (1 << precision) / 2) {
      registers = packed.toArray();
      packed = null;
    }
    if (packed == null) {
      registers[index] = register;
    } else {
      packed.setRegister(index, register);
    }
  }

  private void addRegisters(int register, int registerCount) {
    int maxRank = register == 0 ? -1 : (register >>> 2) - precision + 1;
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

  long getCount() {
    if (count < 0) {
      count = Math.round(computeLoad() * (1 << precision));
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
