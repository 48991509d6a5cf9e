package labeljoin.aggregates.index;

import com.dynatrace.hash4j.distinctcount.MartingaleEstimator;
import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Counts distinct hashes: exactly while there are few, and then with a sketch. */
final class DistinctCounter {
  /** Above this, a request's own value is under 0.4% of the count, and is not subtracted. */
  private static final int MAX_EXACT_COUNT = 256;

  /** The standard error is 0.86%, so the promised 5% is almost six of them. */
  private static final int PRECISION = 13;

  /** Whether each hash was added once or more often. Empty once there is a sketch. */
  private final Long2IntOpenHashMap multiplicities = new Long2IntOpenHashMap(4);

  private @Nullable UltraLogLog sketch;

  /** Follows the sketch in constant time. Null until the first count after a merge. */
  private @Nullable MartingaleEstimator estimator;

  void addHash(long hash) {
    addHash(hash, 1);
  }

  private void addHash(long hash, int multiplicity) {
    if (hash == Series.MISSING) {
      return;
    } else if (sketch != null) {
      sketch.add(hash, estimator);
      return;
    }
    multiplicities.put(hash, Math.min(2, multiplicities.get(hash) + multiplicity));
    if (multiplicities.size() > MAX_EXACT_COUNT) {
      convertToSketch();
    }
  }

  void addCounter(DistinctCounter other) {
    if (other.sketch != null) {
      convertToSketch().add(other.sketch);
      estimator = null;
    }
    for (Long2IntMap.Entry entry : other.multiplicities.long2IntEntrySet()) {
      addHash(entry.getLongKey(), entry.getIntValue());
    }
  }

  /** Returns the count without one occurrence of {@code ownHash}, which may be missing. */
  long countOthers(long ownHash) {
    if (sketch == null) {
      return multiplicities.size() - (multiplicities.get(ownHash) == 1 ? 1L : 0L);
    }
    if (estimator == null) {
      estimator =
          new MartingaleEstimator(
              sketch.getDistinctCountEstimate(), sketch.getStateChangeProbability());
    }
    return Math.round(estimator.getDistinctCountEstimate());
  }

  int getByteCount() {
    return 128 + (sketch == null ? 32 * multiplicities.size() : 1 << PRECISION);
  }

  private UltraLogLog convertToSketch() {
    if (sketch == null) {
      UltraLogLog created = UltraLogLog.create(PRECISION);
      multiplicities.keySet().forEach(created::add);
      multiplicities.clear();
      multiplicities.trim();
      sketch = created;
    }
    return sketch;
  }

  void encode(ByteWriter writer) {
    writer.writeInt(sketch == null ? multiplicities.size() : -1);
    if (sketch != null) {
      writer.writeBytes(sketch.getState());
    }
    for (Long2IntMap.Entry entry : multiplicities.long2IntEntrySet()) {
      writer.writeLong(entry.getLongKey());
      writer.writeByte(entry.getIntValue());
    }
  }

  static DistinctCounter decode(ByteReader reader) {
    DistinctCounter counter = new DistinctCounter();
    int count = reader.readInt();
    if (count < 0) {
      counter.sketch = UltraLogLog.wrap(reader.readBytes(1 << PRECISION));
    }
    for (; count > 0; count--) {
      counter.addHash(reader.readLong(), reader.readUnsignedByte());
    }
    return counter;
  }
}
