package labeljoin.aggregates.index;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Objects;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Counts distinct hashes of 48 bits: exactly while there are few, and then with a sketch. */
final class DistinctCounter {
  /** Above this, a request's own value is under 0.4% of the count, and is taken for unique. */
  static final int MAX_EXACT_COUNT = 256;

  /** The standard error is 0.86%, so the promised 5% is almost six of them. */
  private static final int PRECISION = 13;

  private static final int MIN_SLOT_COUNT = 4;
  private static final int MULTIPLICITY_BITS = 2;
  private static final int MULTIPLICITY_MASK = 3;
  private static final long[] NO_SLOTS = {};

  /** A hash table of each hash, and 1 if it was added once or 2 if more often. */
  private long[] slots = new long[MIN_SLOT_COUNT];

  /** The used part of {@link #slots}. It is 0 while the sketch counts. */
  private int slotCount = MIN_SLOT_COUNT;

  private int exactCount;

  /** Null in sketch mode once {@link #estimator} has packed the registers. */
  private @Nullable UltraLogLog sketch;

  /** Null until the first count of a new or merged sketch. */
  private @Nullable SketchEstimator estimator;

  /** Forgets all hashes, and prepares for about {@code expectedCount}. */
  void clear(long expectedCount) {
    int count = (int) Math.min(expectedCount, MAX_EXACT_COUNT);
    slotCount = Math.max(MIN_SLOT_COUNT, HashCommon.nextPowerOfTwo(2 * count));
    if (slots.length < slotCount) {
      slots = new long[slotCount];
    } else {
      Arrays.fill(slots, 0, slotCount, 0);
    }
    exactCount = 0;
    estimator = null;
  }

  void addHash(long hash) {
    if (hash != Series.MISSING) {
      addHash(hash, 1);
    }
  }

  private void addHash(long hash, long multiplicity) {
    if (slotCount == 0 && estimator != null) {
      estimator.addHash(HashCommon.murmurHash3(hash));
      return;
    } else if (slotCount == 0) {
      getSketch().add(HashCommon.murmurHash3(hash));
      return;
    }
    int slot = findSlot(hash);
    long previous = slots[slot];
    slots[slot] = hash << MULTIPLICITY_BITS | (previous == 0 ? multiplicity : 2);
    if (previous != 0) {
      return;
    } else if (++exactCount > MAX_EXACT_COUNT) {
      convertToSketch();
    } else if (exactCount > slotCount / 4 * 3) {
      long[] oldSlots = slots;
      int oldSlotCount = slotCount;
      slotCount *= 2;
      slots = new long[slotCount];
      exactCount = 0;
      addSlots(oldSlots, oldSlotCount);
    }
  }

  void addCounter(DistinctCounter other) {
    if (other.slotCount == 0) {
      addRegisters(other.getRegisters(), 0);
    }
    addSlots(other.slots, other.slotCount);
  }

  /** Adds a counter that {@link #encode} has written. */
  void addEncoded(ByteReader reader) {
    int count = reader.readInt();
    if (count < 0) {
      addRegisters(reader.getArray(), reader.skip(1 << PRECISION));
    }
    for (; count > 0; count--) {
      long content = reader.readLong();
      addHash(content >>> MULTIPLICITY_BITS, content & MULTIPLICITY_MASK);
    }
  }

  static void skipEncoded(ByteReader reader) {
    int count = reader.readInt();
    reader.skip(count < 0 ? 1 << PRECISION : Long.BYTES * count);
  }

  private void addRegisters(byte[] source, int offset) {
    convertToSketch();
    sketch = sketch == null ? UltraLogLog.wrap(getRegisters()) : sketch;
    SketchRegisters.mergeRegisters(source, offset, getSketch().getState());
    estimator = null;
  }

  /** Returns the count without one occurrence of {@code ownHash}, which may be missing. */
  long countOthers(long ownHash) {
    if (slotCount > 0) {
      return ownHash != Series.MISSING && (slots[findSlot(ownHash)] & MULTIPLICITY_MASK) == 1
          ? exactCount - 1
          : exactCount;
    }
    if (estimator == null) {
      estimator = new SketchEstimator(getSketch());
    }
    return estimator.getCount() - (ownHash == Series.MISSING ? 0 : 1);
  }

  /**
   * Returns what {@link #countOthers} will once {@code ownHash} has been added, so that a request
   * and its retry agree. A sketch cannot leave a hash out, so it gets this one now.
   */
  long countOthersBeforeAdding(long ownHash) {
    if (slotCount > 0
        && (ownHash == Series.MISSING
            || exactCount < MAX_EXACT_COUNT
            || slots[findSlot(ownHash)] != 0)) {
      return exactCount;
    }
    addHash(ownHash);
    return countOthers(ownHash);
  }

  /** Saves memory, at the cost of a new array when it next starts a sketch. Count it first. */
  void packRegisters() {
    if (slotCount == 0 && estimator != null && estimator.tryPackRegisters()) {
      sketch = null;
    }
  }

  private byte[] getRegisters() {
    return estimator == null ? getSketch().getState() : estimator.getRegisters();
  }

  boolean hasSketch() {
    return sketch != null;
  }

  int getByteCount() {
    int registerBytes = sketch == null ? 0 : 1 << PRECISION;
    return 128
        + Long.BYTES * slots.length
        + (estimator == null
            ? registerBytes
            : SketchEstimator.BYTE_COUNT + estimator.getRegisterByteCount());
  }

  private int findSlot(long hash) {
    int slot = (int) hash & (slotCount - 1);
    while (slots[slot] != 0 && slots[slot] >>> MULTIPLICITY_BITS != hash) {
      slot = (slot + 1) & (slotCount - 1);
    }
    return slot;
  }

  private void addSlots(long[] added, int count) {
    for (int slot = 0; slot < count; slot++) {
      if (added[slot] != 0) {
        addHash(added[slot] >>> MULTIPLICITY_BITS, added[slot] & MULTIPLICITY_MASK);
      }
    }
  }

  private UltraLogLog getSketch() {
    return Objects.requireNonNull(sketch);
  }

  private void convertToSketch() {
    if (slotCount == 0) {
      return;
    }
    sketch = sketch == null ? UltraLogLog.create(PRECISION) : sketch.reset();
    estimator = null;
    int oldSlotCount = slotCount;
    slotCount = 0;
    addSlots(slots, oldSlotCount);
    slots = NO_SLOTS;
  }

  void encode(ByteWriter writer) {
    writer.writeInt(slotCount == 0 ? -1 : exactCount);
    if (slotCount == 0) {
      writer.writeBytes(getRegisters());
    }
    for (int slot = 0; slot < slotCount; slot++) {
      if (slots[slot] != 0) {
        writer.writeLong(slots[slot]);
      }
    }
  }

  static DistinctCounter decode(ByteReader reader) {
    DistinctCounter counter = new DistinctCounter();
    counter.addEncoded(reader);
    return counter;
  }
}
