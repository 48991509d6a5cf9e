package labeljoin.learning.model;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.core.record.PredictionRecord;

/**
 * Computes {@link Input#computeKey} of several inputs at the present time. It reads each value of
 * the record once, and finds a level or a code in a hash table. Immutable.
 */
final class KeyReader {
  /** The key at {@code index} is replaced by its value in {@code table}. */
  private record Lookup(int index, Long2LongOpenHashMap table) {}

  /** The inputs without their tables. */
  private final Input[] sources;

  /** Pairs of an index and the feature whose plain key it gets. */
  private final int[] featurePairs;

  /** The other indexes whose source is the first of its kind. */
  private final int[] computedIndexes;

  /** Pairs of an index and an earlier one with the same source. */
  private final int[] copyPairs;

  private final Lookup[] lookups;

  KeyReader(List<Input> inputs) {
    sources =
        inputs.stream()
            .map(input -> new Input(input.kind(), input.index(), null, input.fullHash()))
            .toArray(Input[]::new);
    Map<Input, Integer> firstIndexes = new HashMap<>();
    int[] firsts = new int[sources.length];
    Arrays.setAll(firsts, index -> firstIndexes.computeIfAbsent(sources[index], _ -> index));
    featurePairs =
        IntStream.range(0, sources.length)
            .filter(index -> firsts[index] == index && isPlainFeature(sources[index]))
            .boxed()
            .sorted(Comparator.comparingInt(index -> sources[index].index()))
            .flatMapToInt(index -> IntStream.of(index, sources[index].index()))
            .toArray();
    computedIndexes =
        IntStream.range(0, sources.length)
            .filter(index -> firsts[index] == index && !isPlainFeature(sources[index]))
            .toArray();
    copyPairs =
        IntStream.range(0, sources.length)
            .filter(index -> firsts[index] != index)
            .flatMap(index -> IntStream.of(index, firsts[index]))
            .toArray();
    lookups =
        IntStream.range(0, sources.length)
            .filter(index -> !inputs.get(index).equals(sources[index]))
            .mapToObj(index -> new Lookup(index, createTable(inputs.get(index))))
            .toArray(Lookup[]::new);
  }

  /** Sets element {@code input * rowCount + row} of {@code keys}. */
  void readKeys(PredictionRecord[] records, int rowCount, long[] keys) {
    for (int row = 0; row < rowCount; row++) {
      readSources(records[row], keys, row, rowCount);
    }
    for (int pair = 0; pair < copyPairs.length; pair += 2) {
      System.arraycopy(
          keys, copyPairs[pair + 1] * rowCount, keys, copyPairs[pair] * rowCount, rowCount);
    }
    for (Lookup lookup : lookups) {
      for (int lane = lookup.index * rowCount; lane < (lookup.index + 1) * rowCount; lane++) {
        keys[lane] = lookup.table.get(keys[lane]);
      }
    }
  }

  private void readSources(PredictionRecord record, long[] keys, int row, int rowCount) {
    for (int pair = 0; pair < featurePairs.length; pair += 2) {
      keys[featurePairs[pair] * rowCount + row] =
          Input.computeFeatureKey(record, featurePairs[pair + 1], true);
    }
    for (int index : computedIndexes) {
      keys[index * rowCount + row] = sources[index].computeKey(record, Long.MAX_VALUE);
    }
  }

  private static boolean isPlainFeature(Input source) {
    return source.kind() == Input.Kind.IMPORTED_FEATURE
        || (source.kind() == Input.Kind.FEATURE && source.fullHash());
  }

  private static Long2LongOpenHashMap createTable(Input input) {
    CategoryCodes categories = input.categories();
    long[] listedKeys =
        categories == null ? Objects.requireNonNull(input.riskTable()).hashes() : categories.keys();
    Long2LongOpenHashMap table =
        new Long2LongOpenHashMap(listedKeys.length, Hash.VERY_FAST_LOAD_FACTOR);
    table.defaultReturnValue(categories == null ? 0 : Input.MISSING);
    table.put(Input.MISSING, input.applyTable(Input.MISSING));
    for (long key : listedKeys) {
      table.put(key, input.applyTable(key));
    }
    return table;
  }
}
