package labeljoin.learning.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServingForestTest {
  private static final long[] KEYS = {
    Long.MIN_VALUE, Long.MIN_VALUE + 1, -5, -1, 0, 1, 7, Long.MAX_VALUE - 1, Long.MAX_VALUE
  };
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Schema.Feature("first", FeatureType.INT64, false),
              new Schema.Feature("second", FeatureType.INT64, false)));
  private static final List<Input> INPUTS =
      List.of(
          new Input(Input.Kind.EVENT_TIME, 0, null),
          new Input(Input.Kind.FEATURE, 0, null),
          new Input(Input.Kind.FEATURE, 1, null),
          new Input(Input.Kind.FEATURE, 1, null, false),
          new Input(
              Input.Kind.FEATURE, 1, new RiskTable(new long[] {-5, 0, 7}, new byte[] {7, -1, 1})),
          new Input(
              Input.Kind.IMPORTED_FEATURE,
              1,
              null,
              true,
              new CategoryCodes(new long[] {-1, 0, 7}, new int[] {7, 1, 0})));

  @Property(tries = 3000, seed = "1")
  void marginEqualsThatOfTheForest(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Forest forest = createForest(random);

    PredictionRecord[] records = new PredictionRecord[random.nextInt(1, Model.MAX_BATCH_SIZE + 1)];
    for (int row = 0; row < records.length; row++) {
      records[row] = new PredictionRecord(SCHEMA);
      records[row].setBits(0, KEYS[random.nextInt(KEYS.length)]);
      if (random.nextBoolean()) {
        records[row].setBits(1, KEYS[random.nextInt(KEYS.length)]);
      }
    }

    assertSameMargins(forest, records);
  }

  /** The forests span several blocks and groups of splits, and their paths several heaps. */
  @Property(tries = 25, seed = "1")
  void largeForestHasTheSameMargins(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int keyCount = random.nextBoolean() ? 40 : 100_000;
    RandomTrees trees = new RandomTrees(random, keyCount, random.nextInt(1, 15));
    for (int count = random.nextInt(1, 1200); count > 0; count--) {
      trees.addTree();
    }

    assertSameMargins(trees.createForest(), createRecords(random, keyCount));
  }

  /** The lanes of a thread are numbered anew for each batch, and keep their earlier contents. */
  @Test
  void marginDoesNotDependOnTheBatchSize() {
    SplittableRandom random = new SplittableRandom(1);
    RandomTrees trees = new RandomTrees(random, 1000, 14);
    IntStream.range(0, 700).forEach(_ -> trees.addTree());
    ServingForest serving = new ServingForest(trees.createForest());
    PredictionRecord[] records = createRecords(random, 1000);
    double[] expected = new double[records.length];
    Arrays.setAll(
        expected,
        row ->
            serving
                .getForest()
                .computeMargin(records[row], Long.MAX_VALUE, new long[INPUTS.size()]));

    for (int step = 0; step < Model.MAX_BATCH_SIZE; step++) {
      double[] margins = new double[1 + step * 27 % Model.MAX_BATCH_SIZE];
      serving.computeMargins(records, margins.length, margins);
      assertThat(margins).isEqualTo(Arrays.copyOf(expected, margins.length));
    }
  }

  /** The three sizes fill one operand's ranks, exceed them, and exceed the operands. */
  @ParameterizedTest
  @CsvSource({"262142, false", "262143, false", "150000, true"})
  void manySplitsOfOneInputHaveTheSameMargins(int treeCount, boolean hasRanges) {
    SplittableRandom random = new SplittableRandom(1);
    RandomTrees trees = new RandomTrees(random, treeCount, 1);
    for (int key = 0; key < treeCount; key++) {
      trees.addStump(hasRanges ? key : Input.MISSING + key % 2, key);
    }
    PredictionRecord[] records = createRecords(random, treeCount);
    records[0].setBits(0, treeCount);
    records[1].setMissing(0);

    assertSameMargins(trees.createForest(), records);
  }

  @Test
  void searchWithTwoOutcomesIsOneSplit() {
    // Keys 1 and 5 lead to the value 1, and all others to 2.
    Forest forest =
        new Forest(
            0,
            INPUTS,
            new int[] {0},
            new int[] {1, 1, 1, Forest.LEAF, Forest.LEAF, Forest.LEAF, Forest.LEAF},
            new long[] {Input.MISSING, 1, 5, 0, 0, 0, 0},
            new long[] {3, 1, 5, 0, 0, 0, 0},
            new int[] {1, 3, 5, 0, 0, 0, 0},
            new float[] {0, 0, 0, 1, 2, 1, 2});

    DecisionNode root = DecisionNode.convertTrees(forest).getFirst();

    assertThat(root.depth).isEqualTo(1);
    assertThat(root.rangeStarts).containsExactly(Input.MISSING, 1, 2, 5, 6);
  }

  private static void assertSameMargins(Forest forest, PredictionRecord[] records) {
    ServingForest serving = new ServingForest(forest);
    double[] margins = new double[records.length];

    serving.computeMargins(records, records.length, margins);

    for (int row = 0; row < records.length; row++) {
      double expected = forest.computeMargin(records[row], Long.MAX_VALUE, new long[INPUTS.size()]);
      assertThat(margins[row]).isEqualTo(expected);
      assertThat(serving.computeMargin(records[row])).isEqualTo(expected);
    }
  }

  private static PredictionRecord[] createRecords(SplittableRandom random, int keyCount) {
    PredictionRecord[] records = new PredictionRecord[Model.MAX_BATCH_SIZE];
    for (int row = 0; row < records.length; row++) {
      records[row] = new PredictionRecord(SCHEMA);
      for (int feature = 0; feature < SCHEMA.features().size(); feature++) {
        if (random.nextInt(8) > 0) {
          records[row].setBits(feature, random.nextInt(keyCount));
        }
      }
    }
    return records;
  }

  /** Builds trees without shared nodes, whose splits are thresholds of both kinds and ranges. */
  private static final class RandomTrees {
    private record Node(int inputIndex, long lowKey, long highKey, int child, float value) {}

    private final SplittableRandom random;
    private final int keyCount;
    private final int maxDepth;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Integer> roots = new ArrayList<>();

    RandomTrees(SplittableRandom random, int keyCount, int maxDepth) {
      this.random = random;
      this.keyCount = keyCount;
      this.maxDepth = maxDepth;
    }

    void addTree() {
      roots.add(nodes.size());
      growNode(addLeaf(), random.nextInt(maxDepth + 1));
    }

    void addStump(long lowKey, long highKey) {
      roots.add(nodes.size());
      splitLeaf(addLeaf(), 1, lowKey, highKey);
    }

    Forest createForest() {
      float[] values = new float[nodes.size()];
      IntStream.range(0, values.length).forEach(node -> values[node] = nodes.get(node).value);
      return new Forest(
          -5,
          INPUTS,
          roots.stream().mapToInt(Integer::intValue).toArray(),
          nodes.stream().mapToInt(Node::inputIndex).toArray(),
          nodes.stream().mapToLong(Node::lowKey).toArray(),
          nodes.stream().mapToLong(Node::highKey).toArray(),
          nodes.stream().mapToInt(Node::child).toArray(),
          values);
    }

    private void growNode(int node, int depth) {
      if (depth > 0 && random.nextInt(5) > 0) {
        long highKey = random.nextInt(keyCount);
        long lowKey =
            random.nextInt(4) == 0
                ? random.nextLong(highKey + 1)
                : Input.MISSING + random.nextInt(2);
        splitLeaf(node, random.nextInt(1, INPUTS.size()), lowKey, highKey);
        growNode(nodes.get(node).child, depth - 1);
        growNode(nodes.get(node).child + 1, depth - 1);
      }
    }

    private void splitLeaf(int node, int inputIndex, long lowKey, long highKey) {
      nodes.set(node, new Node(inputIndex, lowKey, highKey, addLeaf(), 0));
      addLeaf();
    }

    private int addLeaf() {
      int kind = random.nextInt(1000) == 0 ? Forest.ADDITIVE_LEAF : Forest.LEAF;
      nodes.add(new Node(kind, 0, 0, 0, random.nextFloat(-1, 1)));
      return nodes.size() - 1;
    }
  }

  @Property(tries = 200, seed = "1")
  void riskTableFindsExactlyItsHashes(@ForAll Set<Long> hashes, @ForAll long otherHash) {
    long[] sorted = hashes.stream().mapToLong(Long::longValue).sorted().toArray();
    byte[] levels = new byte[sorted.length];
    IntStream.range(0, sorted.length).forEach(index -> levels[index] = (byte) (1 + index % 100));
    RiskTable table = new RiskTable(sorted, levels);
    for (int index = 0; index < sorted.length; index++) {
      assertThat(table.findLevel(sorted[index])).isEqualTo(levels[index]);
    }
    assertThat(table.findLevel(otherHash) != 0).isEqualTo(hashes.contains(otherHash));
  }

  /** Returns any valid forest, including one whose trees share nodes. */
  private static Forest createForest(SplittableRandom random) {
    int nodeCount = random.nextInt(1, 60);
    double leafShare = random.nextDouble(0.4);
    // Short steps give trees with thousands of paths.
    int maxStep = random.nextBoolean() ? 4 : nodeCount;
    int[] inputIndexes = new int[nodeCount];
    long[] lowKeys = new long[nodeCount];
    long[] highKeys = new long[nodeCount];
    int[] children = new int[nodeCount];
    float[] values = new float[nodeCount];
    for (int node = 0; node < nodeCount; node++) {
      boolean isLeaf = node >= nodeCount - 2 || random.nextDouble() < leafShare;
      inputIndexes[node] =
          isLeaf ? random.nextInt(Forest.ADDITIVE_LEAF, 0) : random.nextInt(INPUTS.size());
      children[node] =
          isLeaf ? 0 : random.nextInt(node + 1, Math.min(nodeCount - 1, node + 1 + maxStep));
      int lowIndex = random.nextInt(KEYS.length);
      lowKeys[node] = KEYS[lowIndex];
      highKeys[node] = KEYS[random.nextInt(lowIndex, KEYS.length)];
      values[node] = random.nextFloat(-3, 3);
    }
    int[] roots = random.ints(random.nextInt(8), 0, nodeCount).toArray();
    return new Forest(-5, INPUTS, roots, inputIndexes, lowKeys, highKeys, children, values);
  }
}
