package labeljoin.aggregates.store;

/**
 * Loads what a group of keys will need into the CPU's cache. Java has no prefetch instruction, but
 * the cache misses of independent loads in one loop overlap. So each step of a look-up is a loop
 * over all keys.
 */
final class Prefetcher {
  private static final int MAX_BUCKET_COUNT = 256;

  private final int[] runIndexes = new int[MAX_BUCKET_COUNT];
  private final int[] buckets = new int[MAX_BUCKET_COUNT];
  private final long[] positions = new long[MAX_BUCKET_COUNT];
  private final int[] lengths = new int[MAX_BUCKET_COUNT];

  /** It keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  void prefetchMemtable(Memtable memtable, long[] lows, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += memtable.touchSlot(lows[index]);
    }
    for (int index = 0; index < count; index++) {
      sum += memtable.touchRecord(lows[index]);
    }
    loadedSum += sum;
  }

  void prefetchRuns(Run[] runs, long[] lows, int count) {
    long sum = 0;
    for (Run run : runs) {
      for (int index = 0; index < count; index++) {
        sum += run.directory.getFilter(run.directory.findBucket(lows[index]));
      }
    }
    int bucketCount = 0;
    for (int index = 0; index < count; index++) {
      long filterBits = RunDirectory.getFilterBits(lows[index]);
      for (int runIndex = 0; runIndex < runs.length && bucketCount < MAX_BUCKET_COUNT; runIndex++) {
        RunDirectory directory = runs[runIndex].directory;
        int bucket = directory.findBucket(lows[index]);
        runIndexes[bucketCount] = runIndex;
        buckets[bucketCount] = bucket;
        bucketCount += (directory.getFilter(bucket) & filterBits) == filterBits ? 1 : 0;
      }
    }
    for (int index = 0; index < bucketCount; index++) {
      RunDirectory directory = runs[runIndexes[index]].directory;
      positions[index] = directory.getStartPosition(buckets[index]);
      lengths[index] = (int) (directory.getEndPosition(buckets[index]) - positions[index]);
    }
    // The first lines also load the TLB.
    for (int index = 0; index < bucketCount; index++) {
      sum += runs[runIndexes[index]].prefetchRange(positions[index], 1);
    }
    for (int index = 0; index < bucketCount; index++) {
      sum += runs[runIndexes[index]].prefetchRange(positions[index], lengths[index]);
    }
    loadedSum += sum;
  }
}
