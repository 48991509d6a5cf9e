package labeljoin.learning.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * Boosted trees, with their nodes in parallel arrays. A node whose key lies in {@code [lowKeys,
 * highKeys]} continues at {@code children}, and otherwise at the next index.
 *
 * @param inputIndexes by node: an index in {@code inputs}, {@link #LEAF} or {@link #ADDITIVE_LEAF}
 * @param values by node: a leaf's contribution to the log-odds
 * @param weights by node: the share of recent payments that reach it, with splits on time resolved
 *     for the present; or in an imported model its training rows, which only one copy of a shared
 *     node has. No score depends on it. Null before release 0.4
 */
public record Forest(
    double intercept,
    List<Input> inputs,
    int[] roots,
    int[] inputIndexes,
    long[] lowKeys,
    long[] highKeys,
    int[] children,
    float[] values,
    float @Nullable [] weights) {
  public static final int LEAF = -1;

  /** A leaf that applies its value with {@link #addOdds}. */
  public static final int ADDITIVE_LEAF = -2;

  /** The fraud rate of version 0, and the prior mean of every later version. */
  public static final double PRIOR_FRAUD_RATE = 0.005;

  public Forest {
    int nodeCount = inputIndexes.length;
    boolean valid =
        lowKeys.length == nodeCount
            && highKeys.length == nodeCount
            && children.length == nodeCount
            && values.length == nodeCount
            && (weights == null || weights.length == nodeCount)
            && Arrays.stream(roots).allMatch(root -> root >= 0 && root < nodeCount)
            && inputs.stream().allMatch(input -> input.kind() != null && input.index() >= 0);
    for (int node = 0; valid && node < nodeCount; node++) {
      // Children follow their parent, so that every traversal ends.
      valid =
          inputIndexes[node] == LEAF
              || inputIndexes[node] == ADDITIVE_LEAF
              || (inputIndexes[node] >= 0
                  && inputIndexes[node] < inputs.size()
                  && children[node] > node
                  && children[node] < nodeCount - 1);
    }
    if (!valid) {
      throw new CorruptDataException("forest of " + nodeCount + " nodes has an index out of range");
    }
  }

  public Forest(
      double intercept,
      List<Input> inputs,
      int[] roots,
      int[] inputIndexes,
      long[] lowKeys,
      long[] highKeys,
      int[] children,
      float[] values) {
    this(intercept, inputs, roots, inputIndexes, lowKeys, highKeys, children, values, null);
  }

  /** Returns a forest without trees that predicts {@link #PRIOR_FRAUD_RATE}. */
  public static Forest createPrior() {
    return new Forest(
        StrictMath.log(PRIOR_FRAUD_RATE / (1 - PRIOR_FRAUD_RATE)),
        List.of(),
        new int[0],
        new int[0],
        new long[0],
        new long[0],
        new int[0],
        new float[0]);
  }

  /** Returns the logarithm of the sum of two odds, given their logarithms. */
  public static double addOdds(double first, double second) {
    return Math.max(first, second) + StrictMath.log1p(StrictMath.exp(-Math.abs(first - second)));
  }

  /**
   * Returns this forest with a last tree that adds {@code offset} to one merchant's log-odds.
   *
   * @param merchantKey see {@link Input#hashMerchant}
   * @param share the merchant's share of the recent payments
   */
  public Forest withMerchantOffset(long merchantKey, float offset, float share) {
    Input merchant = new Input(Input.Kind.MERCHANT, 0, null);
    List<Input> newInputs = new ArrayList<>(inputs);
    if (!newInputs.contains(merchant)) {
      newInputs.add(merchant);
    }
    int root = values.length;
    int nodeCount = root + 3;
    Forest forest =
        new Forest(
            intercept,
            List.copyOf(newInputs),
            IntStream.concat(Arrays.stream(roots), IntStream.of(root)).toArray(),
            IntStream.concat(
                    Arrays.stream(inputIndexes),
                    IntStream.of(newInputs.indexOf(merchant), LEAF, LEAF))
                .toArray(),
            Arrays.copyOf(lowKeys, nodeCount),
            Arrays.copyOf(highKeys, nodeCount),
            IntStream.concat(Arrays.stream(children), IntStream.of(root + 1, 0, 0)).toArray(),
            Arrays.copyOf(values, nodeCount),
            weights == null ? null : Arrays.copyOf(weights, nodeCount));
    forest.lowKeys[root] = merchantKey;
    forest.highKeys[root] = merchantKey;
    forest.values[root + 1] = offset;
    if (forest.weights != null) {
      System.arraycopy(new float[] {1, share, 1 - share}, 0, forest.weights, root, 3);
    }
    return forest;
  }

  public boolean isFinite() {
    double sum = intercept;
    for (float value : values) {
      sum += value;
    }
    return Double.isFinite(sum);
  }

  /**
   * Returns the log-odds of fraud for {@code record} at {@code eventTime}. Trees are summed in
   * order, so the result is bit-reproducible.
   *
   * @param keys a buffer with an element for each input
   */
  public double computeMargin(PredictionRecord record, long eventTime, long[] keys) {
    for (int index = 0; index < inputs.size(); index++) {
      keys[index] = inputs.get(index).computeKey(record, eventTime);
    }
    return computeMargin(keys);
  }

  /** Returns the log-odds of fraud for {@code keys}, which are by input. */
  public double computeMargin(long[] keys) {
    double margin = intercept;
    for (int root : roots) {
      margin = applyTree(root, keys, margin);
    }
    return margin;
  }

  /** Returns {@code margin} with the leaf that {@code keys} reach from {@code root}. */
  double applyTree(int root, long[] keys, double margin) {
    int node = root;
    while (inputIndexes[node] >= 0) {
      node = findChild(node, keys);
    }
    return inputIndexes[node] == LEAF ? margin + values[node] : addOdds(margin, values[node]);
  }

  int findChild(int split, long[] keys) {
    long key = keys[inputIndexes[split]];
    return children[split] + (key < lowKeys[split] || key > highKeys[split] ? 1 : 0);
  }
}
