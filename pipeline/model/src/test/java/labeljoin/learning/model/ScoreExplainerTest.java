package labeljoin.learning.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.model.Explanation;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ScoreExplainerTest {
  private static final int FEATURE_COUNT = 3;
  private static final Schema SCHEMA =
      new Schema(
          IntStream.range(0, FEATURE_COUNT)
              .mapToObj(index -> new Schema.Feature("f" + index, FeatureType.INT64, false))
              .toList());

  /** Two inputs read the first feature, as a string's hash and its risk level do. */
  private static final List<Input> INPUTS =
      List.of(
          new Input(Input.Kind.FEATURE, 0, null),
          new Input(Input.Kind.FEATURE, 0, new RiskTable(new long[] {1}, new byte[] {3})),
          new Input(Input.Kind.FEATURE, 1, null),
          new Input(Input.Kind.IMPORTED_FEATURE, 2, null),
          new Input(Input.Kind.EVENT_TIME, 0, null));

  @Property(tries = 1000, seed = "1")
  void contributionsAreTheShapleyValuesOverAllCoalitions(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Forest forest = createForest(random, Forest.LEAF, 0.5f);
    PredictionRecord record = createRecord(random);

    Explanation explanation = ScoreExplainer.explainScore(forest, record, SCHEMA);

    double[] weightsBySize = {1 / 3.0, 1 / 6.0, 1 / 3.0};
    for (int feature = 0; feature < FEATURE_COUNT; feature++) {
      int bit = 1 << feature;
      double expected =
          IntStream.range(0, 1 << FEATURE_COUNT)
              .filter(coalition -> (coalition & bit) == 0)
              .mapToDouble(
                  coalition ->
                      weightsBySize[Integer.bitCount(coalition)]
                          * (computeMean(forest, record, coalition | bit)
                              - computeMean(forest, record, coalition)))
              .sum();
      assertThat(explanation.contributions().get("f" + feature)).isCloseTo(expected, within(1e-9));
    }
    assertThat(explanation.baseLogit()).isCloseTo(computeMean(forest, record, 0), within(1e-9));
  }

  @Property(tries = 1000, seed = "1")
  void termsAddUpToTheLogitOfTheScoreWithAdditiveLeavesAndClamping(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Forest forest = createForest(random, Forest.ADDITIVE_LEAF, 12);
    PredictionRecord record = createRecord(random);

    Explanation explanation = ScoreExplainer.explainScore(forest, record, SCHEMA);

    double score = new ForestModel(forest, List.of()).score(record);
    double sum = explanation.contributions().values().stream().mapToDouble(term -> term).sum();
    assertThat(explanation.baseLogit() + sum)
        .isCloseTo(Math.log(score / (1 - score)), within(2e-4));
  }

  @Property(tries = 300, seed = "1")
  void everyRecordHasTheSameBaseWithAdditiveLeaves(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Forest forest = createForest(random, Forest.ADDITIVE_LEAF, 0.5f);

    assertThat(ScoreExplainer.explainScore(forest, createRecord(random), SCHEMA).baseLogit())
        .isCloseTo(
            ScoreExplainer.explainScore(forest, createRecord(random), SCHEMA).baseLogit(),
            within(1e-9));
  }

  /** Returns the mean log-odds if only the features with a bit in {@code coalition} are known. */
  private static double computeMean(Forest forest, PredictionRecord record, int coalition) {
    long[] keys = new long[INPUTS.size()];
    forest.computeMargin(record, Long.MAX_VALUE, keys);
    double[] means = new double[forest.values().length];
    for (int node = means.length - 1; node >= 0; node--) {
      if (forest.inputIndexes()[node] == Forest.LEAF) {
        means[node] = forest.values()[node];
        continue;
      }
      Input input = INPUTS.get(forest.inputIndexes()[node]);
      int child = forest.children()[node];
      float[] weights = forest.weights();
      double sum = weights == null ? 0 : (double) weights[child] + weights[child + 1];
      double share = weights == null || sum == 0 ? 0.5 : weights[child] / sum;
      means[node] =
          input.kind() == Input.Kind.EVENT_TIME || (coalition >> input.index() & 1) == 1
              ? means[forest.findChild(node, keys)]
              : share * means[child] + (1 - share) * means[child + 1];
    }
    return forest.intercept() + Arrays.stream(forest.roots()).mapToDouble(i -> means[i]).sum();
  }

  private static PredictionRecord createRecord(SplittableRandom random) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    IntStream.range(0, FEATURE_COUNT)
        .filter(_ -> random.nextInt(5) > 0)
        .forEach(feature -> record.setBits(feature, random.nextInt(4)));
    return record;
  }

  /** Returns trees whose splits have copies, with weights of which some are 0, or without any. */
  private static Forest createForest(SplittableRandom random, int lowestLeafKind, float maxValue) {
    int nodeCount = 2 * random.nextInt(1, 20);
    int[] inputIndexes = new int[nodeCount];
    long[] lowKeys = new long[nodeCount];
    long[] highKeys = new long[nodeCount];
    int[] children = new int[nodeCount];
    float[] values = new float[nodeCount];
    float[] weights = new float[nodeCount];
    int[] parents = new int[nodeCount];
    Arrays.fill(parents, -1);
    for (int node = 0; node < nodeCount; node++) {
      values[node] = random.nextFloat(-maxValue, maxValue);
      weights[node] = random.nextInt(4);
      if (node >= nodeCount - 2 || random.nextInt(3) == 0) {
        inputIndexes[node] = random.nextInt(lowestLeafKind, 0);
        continue;
      }
      int child = 2 * random.nextInt(node / 2 + 1, nodeCount / 2);
      int original = parents[child];
      parents[child] = node;
      children[node] = child;
      inputIndexes[node] = original < 0 ? random.nextInt(INPUTS.size()) : inputIndexes[original];
      lowKeys[node] = original < 0 ? random.nextInt(3) : lowKeys[original];
      highKeys[node] = original < 0 ? lowKeys[node] + random.nextInt(2) : highKeys[original];
    }
    int[] roots = random.ints(random.nextInt(6), 0, nodeCount).toArray();
    return new Forest(
        -3,
        INPUTS,
        roots,
        inputIndexes,
        lowKeys,
        highKeys,
        children,
        values,
        random.nextInt(4) == 0 ? null : weights);
  }
}
