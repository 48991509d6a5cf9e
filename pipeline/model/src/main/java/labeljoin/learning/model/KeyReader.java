package labeljoin.learning.model;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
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
            .flatMap(index -> IntStream.of(index, sources[index].index()))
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

  void readKeys(PredictionRecord record, long[] keys) {
    for (int pair = 0; pair < featurePairs.length; pair += 2) {
      keys[featurePairs[pair]] = Input.computeFeatureKey(record, featurePairs[pair + 1], true);
    }
    for (int index : computedIndexes) {
      keys[index] = sources[index].computeKey(record, Long.MAX_VALUE);
    }
    for (int pair = 0; pair < copyPairs.length; pair += 2) {
      keys[copyPairs[pair]] = keys[copyPairs[pair + 1]];
    }
    for (Lookup lookup : lookups) {
      keys[lookup.index] = lookup.table.get(keys[lookup.index]);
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
