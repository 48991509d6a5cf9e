package labeljoin.workload.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import labeljoin.workload.api.Pipeline;

/**
 * Generates the network workload's imported model, in LightGBM's text format: full trees over every
 * feature and aggregate. Each split divides the sample rows that reach it, so payments take all
 * paths. The leaves are random, and the scores carry no signal.
 */
public final class NetworkModel {
  public static final int TREE_COUNT = 500;
  public static final int DEPTH = 8;

  private static final int SPLIT_COUNT = (1 << DEPTH) - 1;
  private static final int ROW_COUNT = 4096;

  /** A split leaves at least one in this many rows on each side. */
  private static final int MAX_IMBALANCE = 20;

  private static final int MAX_CATEGORIES_PER_SPLIT = 8;
  private static final double BASE_LOG_ODDS = -7;
  private static final double MAX_LEAF_VALUE = 0.05;
  private static final int MAX_RUN_SECONDS = 180;

  // LightGBM's decision types. Both send NaN to the right.
  private static final int NUMERICAL = 8;
  private static final int CATEGORICAL = 9;

  /** The arrays of one tree. Its splits are in breadth-first order. */
  private static final class Tree {
    final int[] features = new int[SPLIT_COUNT];
    final int[] decisionTypes = new int[SPLIT_COUNT];
    final String[] thresholds = new String[SPLIT_COUNT];
    final List<Integer> categoryBoundaries = new ArrayList<>(List.of(0));
    final List<Long> categoryWords = new ArrayList<>();
  }

  private final SplittableRandom random;
  private final List<String> names = new ArrayList<>();

  /** By string feature: its values in pandas' order. */
  private final List<List<String>> categories = new ArrayList<>();

  /** By input and row. A string is its index in {@link #categories}. */
  private final float[][] columns;

  private NetworkModel(long seed, CardNetwork network, boolean hasAggregates) {
    random = new SplittableRandom(seed);
    Pipeline pipeline = CardNetwork.createPipeline(1, hasAggregates);
    pipeline.features().subList(0, CardNetwork.FEATURE_COUNT).forEach(f -> names.add(f.name()));
    pipeline.aggregates().forEach(aggregate -> names.add(aggregate.name()));
    for (int index = 0; index < TrafficGenerator.STRING_COUNT; index++) {
      categories.add(ReferenceRecord.getVocabulary(index).stream().distinct().sorted().toList());
    }
    columns = new float[names.size()][ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row++) {
      long key = random.nextLong();
      drawFeatures(row, key);
      if (hasAggregates) {
        drawAggregates(row, key, network);
      }
    }
  }

  /** Without {@code hasAggregates}, the trees read the caller's features alone. */
  public static String formatModel(long seed, CardNetwork network, boolean hasAggregates) {
    return new NetworkModel(seed, network, hasAggregates).formatModel();
  }

  /** Returns rows like those that the splits divide. A number is a Float, and NaN if missing. */
  public static List<Map<String, Object>> drawRows(long seed, CardNetwork network) {
    return IntStream.range(0, ROW_COUNT)
        .mapToObj(new NetworkModel(seed, network, true)::getRow)
        .toList();
  }

  private Map<String, Object> getRow(int row) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (int input = 0; input < names.size(); input++) {
      float value = columns[input][row];
      values.put(
          names.get(input),
          isCategorical(input)
              ? categories.get(input - CardNetwork.FLOAT_COUNT).get((int) value)
              : (Object) value);
    }
    return values;
  }

  private void drawFeatures(int row, long key) {
    for (int input = 0; input < CardNetwork.FEATURE_COUNT; input++) {
      int string = input - CardNetwork.FLOAT_COUNT;
      columns[input][row] =
          string < 0
              ? ReferenceRecord.drawFloat(key, input)
              : categories.get(string).indexOf(ReferenceRecord.drawString(key, string));
    }
  }

  /** Approximates the values of a payment at a random time of the run. */
  private void drawAggregates(int row, long paymentKey, CardNetwork network) {
    double elapsedSeconds = random.nextDouble(MAX_RUN_SECONDS);
    for (CardNetwork.KeyKind key : CardNetwork.KeyKind.values()) {
      double share =
          switch (key) {
            case CARD -> 1.0 / network.getCardCount();
            case DEVICE -> 1.0 / network.getDeviceCount();
            case MERCHANT ->
                ReferenceRecord.getMerchantShare(ReferenceRecord.drawMerchantIndex(paymentKey));
          };
      for (int window = 0; window < CardNetwork.WINDOW_MILLIS.size(); window++) {
        double millis = CardNetwork.WINDOW_MILLIS.get(window);
        double paymentCount =
            network.getRate() * Math.min(millis / 1000, elapsedSeconds)
                + network.getPastCount() * millis / CardNetwork.WINDOW_MILLIS.getLast();
        long count =
            (long) (share * paymentCount * random.nextDouble(0.5, 1.5) + random.nextFloat());
        int drawCount = (int) Math.min(count, 64);
        var amounts =
            random.longs(drawCount).mapToDouble(CardNetwork::getAmount).summaryStatistics();
        int first = CardNetwork.FEATURE_COUNT + key.getAggregateIndex(window, 0);
        columns[first][row] = (float) count;
        columns[first + 1][row] = (float) (amounts.getAverage() * count);
        columns[first + 2][row] = count == 0 ? Float.NaN : (float) amounts.getMax();
        columns[first + 3][row] = (float) count;
      }
    }
  }

  private String formatModel() {
    StringBuilder text = new StringBuilder("tree\nversion=v4\nnum_class=1\n");
    text.append("num_tree_per_iteration=1\nlabel_index=0\nobjective=binary sigmoid:1\n");
    text.append("max_feature_idx=").append(names.size() - 1).append('\n');
    appendField(text, "feature_names", names);
    appendField(
        text,
        "feature_infos",
        IntStream.range(0, names.size()).mapToObj(this::formatRange).toList());
    for (int index = 0; index < TREE_COUNT; index++) {
      Tree tree = new Tree();
      addSplits(tree, 0, IntStream.range(0, ROW_COUNT).toArray());
      appendTree(text, tree, index);
    }
    String lists =
        categories.stream()
            .map(words -> words.stream().collect(Collectors.joining("\", \"", "[\"", "\"]")))
            .collect(Collectors.joining(", "));
    return text + "\nend of trees\n\npandas_categorical:[" + lists + "]\n";
  }

  private String formatRange(int input) {
    return isCategorical(input)
        ? IntStream.range(-1, categories.get(input - CardNetwork.FLOAT_COUNT).size())
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(":"))
        : "[0:1e9]";
  }

  private static boolean isCategorical(int input) {
    return input >= CardNetwork.FLOAT_COUNT && input < CardNetwork.FEATURE_COUNT;
  }

  /** {@code rows} has at least as many elements as the subtree of {@code node} has leaves. */
  private void addSplits(Tree tree, int node, int[] rows) {
    int height = Integer.numberOfLeadingZeros(node + 1) - Integer.numberOfLeadingZeros(SPLIT_COUNT);
    int minCount = Math.max(rows.length / MAX_IMBALANCE, Math.min(rows.length / 4, 2 << height));
    while (node < SPLIT_COUNT) {
      int input = random.nextInt(names.size());
      float[] column = columns[input];
      float threshold = column[rows[random.nextInt(rows.length)]];
      BitSet codes = new BitSet();
      if (isCategorical(input)) {
        random
            .ints(random.nextInt(MAX_CATEGORIES_PER_SPLIT) + 1, 0, rows.length)
            .forEach(index -> codes.set((int) column[rows[index]]));
      }
      int[] sorted = new int[rows.length];
      int leftCount = 0;
      int rightStart = rows.length;
      for (int row : rows) {
        boolean isLeft = codes.isEmpty() ? column[row] <= threshold : codes.get((int) column[row]);
        sorted[isLeft ? leftCount++ : --rightStart] = row;
      }
      if (Math.min(leftCount, rows.length - leftCount) >= Math.max(minCount, 1 << height)) {
        setSplit(tree, node, input, threshold, codes);
        addSplits(tree, 2 * node + 1, Arrays.copyOf(sorted, leftCount));
        addSplits(tree, 2 * node + 2, Arrays.copyOfRange(sorted, leftCount, rows.length));
        return;
      }
    }
  }

  private static void setSplit(Tree tree, int node, int input, float threshold, BitSet codes) {
    tree.features[node] = input;
    if (codes.isEmpty()) {
      tree.decisionTypes[node] = NUMERICAL;
      tree.thresholds[node] =
          Double.toString(threshold + Math.max(1e-9, Math.ulp(threshold) / 2.0));
      return;
    }
    tree.decisionTypes[node] = CATEGORICAL;
    tree.thresholds[node] = Integer.toString(tree.categoryBoundaries.size() - 1);
    for (long word : codes.toLongArray()) {
      tree.categoryWords.add(word & 0xFFFFFFFFL);
      tree.categoryWords.add(word >>> Integer.SIZE);
    }
    tree.categoryBoundaries.add(tree.categoryWords.size());
  }

  private void appendTree(StringBuilder text, Tree tree, int index) {
    text.append("\nTree=").append(index).append("\nnum_leaves=").append(SPLIT_COUNT + 1);
    text.append("\nnum_cat=").append(tree.categoryBoundaries.size() - 1).append('\n');
    appendField(text, "split_feature", Arrays.stream(tree.features).boxed().toList());
    appendField(text, "threshold", List.of(tree.thresholds));
    appendField(text, "decision_type", Arrays.stream(tree.decisionTypes).boxed().toList());
    appendField(text, "left_child", listChildren(1));
    appendField(text, "right_child", listChildren(2));
    double base = index == 0 ? BASE_LOG_ODDS : 0;
    appendField(
        text,
        "leaf_value",
        random
            .doubles(SPLIT_COUNT + 1, base - MAX_LEAF_VALUE, base + MAX_LEAF_VALUE)
            .mapToObj(value -> (float) value)
            .toList());
    if (!tree.categoryWords.isEmpty()) {
      appendField(text, "cat_boundaries", tree.categoryBoundaries);
      appendField(text, "cat_threshold", tree.categoryWords);
    }
    text.append("shrinkage=1\n\n");
  }

  /** A leaf is the complement of its index. */
  private static List<Integer> listChildren(int offset) {
    return IntStream.range(0, SPLIT_COUNT)
        .map(node -> 2 * node + offset)
        .mapToObj(child -> child < SPLIT_COUNT ? child : ~(child - SPLIT_COUNT))
        .toList();
  }

  private static void appendField(StringBuilder text, String name, List<?> values) {
    text.append(
        values.stream().map(Object::toString).collect(Collectors.joining(" ", name + "=", "\n")));
  }
}
