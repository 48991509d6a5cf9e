package labeljoin.learning.model;

import static org.assertj.core.api.Assertions.assertThat;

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
          new Input(Input.Kind.FEATURE, 1, null));

  @Property(tries = 3000, seed = "1")
  void marginEqualsThatOfTheForest(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Forest forest = createForest(random);
    ServingForest serving = new ServingForest(forest);

    PredictionRecord[] records = new PredictionRecord[random.nextInt(1, Model.MAX_BATCH_SIZE + 1)];
    for (int row = 0; row < records.length; row++) {
      records[row] = new PredictionRecord(SCHEMA);
      records[row].setBits(0, KEYS[random.nextInt(KEYS.length)]);
      if (random.nextBoolean()) {
        records[row].setBits(1, KEYS[random.nextInt(KEYS.length)]);
      }
    }
    double[] margins = new double[records.length];

    serving.computeMargins(records, records.length, margins);

    for (int row = 0; row < records.length; row++) {
      double expected = forest.computeMargin(records[row], Long.MAX_VALUE, new long[INPUTS.size()]);
      assertThat(margins[row]).isEqualTo(expected);
      assertThat(serving.computeMargin(records[row])).isEqualTo(expected);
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
