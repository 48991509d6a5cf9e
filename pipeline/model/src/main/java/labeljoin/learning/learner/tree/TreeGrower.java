package labeljoin.learning.learner.tree;

import java.util.Arrays;
import java.util.List;
import labeljoin.learning.model.Input;

/**
 * Grows one tree from histograms of the gradients.
 *
 * <p>A split's gain is a chi-squared statistic. The tree is grown to its full depth and then pruned
 * to the splits that gain more than a minimum.
 *
 * <p>In a tested tree, a split below the root must gain more than its column does at the root. So
 * only interactions deepen a tree. An effect that holds everywhere gets a tree of its own, where it
 * is estimated from all rows instead of once in each branch.
 *
 * <p>Missing values follow the larger side of a split on an ordered column. Letting them choose
 * would let a few immature rows decide every tree.
 *
 * <p>A gradient and its hessian share one long in fixed point: a histogram update is one exact
 * integer addition.
 */
public final class TreeGrower {
  private static final int COLUMNS_PER_PASS = 4;
  private static final int PASS_STRIDE = 1 << Byte.SIZE;
  public static final double RIDGE = 2;
  private static final double MIN_GAIN_TO_GROW = 4;

  /** Below this depth a split needs a significant parent, and {@code MIN_DEEP_GAIN}. */
  private static final int MAX_SHALLOW_DEPTH = 3;

  private static final double MIN_DEEP_GAIN = 16;

  /** Chance does not reach this gain, even as the best of all columns and bins. */
  public static final double MIN_STRONG_GAIN = 25;

  /** The gain that a tree pays for having been chosen among many halved roots. */
  private static final double HALVING_PENALTY = 14;

  private static final int MAX_HALVED_COLUMN_COUNT = 64;

  private static final TreeNode ZERO_LEAF = new TreeNode.Leaf(0);

  /** The extra gain that a split on time must reach: a false one affects every request. */
  private static final double TIME_PENALTY = 14;

  /** The same for the derived features, which drift with time in all merchants at once. */
  private static final double DERIVED_FEATURE_PENALTY = 8;

  /**
   * The limits on the splits of a tree.
   *
   * @param minGain the chi-squared statistic that a split must reach
   * @param ridge the L2 penalty on a leaf's step
   * @param tested whether gains are corrected for dispersion, and splits below the root need more
   * @param maxStepForTime a node below the root whose Newton step exceeds this does not split on
   *     the event time or a derived feature
   */
  public record Options(
      int maxDepth,
      double learningRate,
      double minGain,
      double ridge,
      boolean tested,
      double maxStepForTime) {
    public Options(
        int maxDepth, double learningRate, double minGain, double ridge, boolean tested) {
      this(maxDepth, learningRate, minGain, ridge, tested, Double.POSITIVE_INFINITY);
    }
  }

  private record Candidate(int activeIndex, int lowBin, int highBin, double gain, long insideSum) {}

  /**
   * A subtree, and the sum of its splits' gains beyond the minimum.
   *
   * @param strongSplits {@code root} pruned to the splits of at least {@code MIN_STRONG_GAIN} and
   *     their ancestors, with leaves of 0
   */
  public record Subtree(TreeNode root, double excessGain, TreeNode strongSplits) {}

  private final List<Column> columns;
  private final Options options;
  private boolean ignoresMissingValues;
  private final long[] packedGradients;
  private final long[] gatheredGradients;
  private final int[] rows;
  private final int[] rowBuffer;
  private final long[] passHistograms = new long[COLUMNS_PER_PASS * PASS_STRIDE];
  private int[] activeColumns = {};

  /** By active column: the gain of its best split of the root. */
  private double[] rootGains = {};

  private double unit;
  private long workCount;

  public TreeGrower(List<Column> columns, int rowCount, Options options) {
    this.columns = columns;
    this.options = options;
    packedGradients = new long[rowCount];
    gatheredGradients = new long[rowCount];
    rows = new int[rowCount];
    rowBuffer = new int[rowCount];
  }

  /** Returns the number of histogram updates and bins scanned so far. */
  public long getWorkCount() {
    return workCount;
  }

  /** From now on, rows that lack a column's value add nothing to the gain of a split on it. */
  public void ignoreMissingValues() {
    ignoresMissingValues = true;
  }

  public void setGradients(double[] gradients, double[] hessians) {
    double magnitude = 1;
    for (int row = 0; row < rows.length; row++) {
      magnitude += Math.abs(gradients[row]) + hessians[row];
    }
    unit = magnitude / (1 << 30);
    for (int row = 0; row < rows.length; row++) {
      packedGradients[row] =
          ((long) Math.rint(gradients[row] / unit) << 32) + (long) Math.rint(hessians[row] / unit);
    }
  }

  /** Returns a tree over the given columns; a leaf if no split gains enough. */
  public Subtree growTree(int[] columnIndexes) {
    long sum = beginTree(columnIndexes);
    return growNode(0, rows.length, sum, buildHistograms(0, rows.length), 1);
  }

  /**
   * Returns the best tree whose root halves one of the first columns, whatever that split gains.
   */
  Subtree growHalvedTree(int[] columnIndexes) {
    long sum = beginTree(columnIndexes);
    long[][] rootHistograms = buildHistograms(0, rows.length);
    Subtree best = createLeaf(sum);
    for (int index = 0; index < Math.min(MAX_HALVED_COLUMN_COUNT, columnIndexes.length); index++) {
      beginTree(columnIndexes);
      long[][] histograms = Arrays.stream(rootHistograms).map(long[]::clone).toArray(long[][]::new);
      Subtree tree =
          splitNode(
              findMedianSplit(index, histograms[index], sum),
              0,
              rows.length,
              sum,
              histograms,
              MAX_SHALLOW_DEPTH - 1);
      best = tree.excessGain() > Math.max(HALVING_PENALTY, best.excessGain()) ? tree : best;
    }
    return best;
  }

  /** Returns the sum of all rows' gradients. */
  private long beginTree(int[] columnIndexes) {
    activeColumns = columnIndexes;
    rootGains = new double[columnIndexes.length];
    long sum = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
      sum += packedGradients[row];
    }
    return sum;
  }

  private Candidate findMedianSplit(int activeIndex, long[] histogram, long sum) {
    boolean categorical = columns.get(activeColumns[activeIndex]).categorical();
    Candidate best = new Candidate(activeIndex, 0, 0, 0, histogram[0]);
    long insideSum = histogram[0];
    for (int bin = 1; bin < histogram.length - 1; bin++) {
      insideSum = (categorical ? 0 : insideSum) + histogram[bin];
      if (Math.abs(getHessian(insideSum) - getHessian(sum) / 2)
          < Math.abs(getHessian(best.insideSum()) - getHessian(sum) / 2)) {
        best = new Candidate(activeIndex, categorical ? bin : 0, bin, 0, insideSum);
      }
    }
    return best;
  }

  private Subtree growNode(int start, int end, long sum, long[][] histograms, int depth) {
    Candidate best = findBestSplit(histograms, sum, depth == 1);
    double minGain =
        !options.tested()
            ? options.minGain()
            : depth > MAX_SHALLOW_DEPTH ? MIN_DEEP_GAIN : MIN_GAIN_TO_GROW;
    return best.gain() <= minGain
        ? createLeaf(sum)
        : splitNode(best, start, end, sum, histograms, depth);
  }

  private Subtree splitNode(
      Candidate best, int start, int end, long sum, long[][] histograms, int depth) {
    int columnIndex = activeColumns[best.activeIndex()];
    Subtree inside = createLeaf(best.insideSum());
    Subtree outside = createLeaf(sum - best.insideSum());
    if (depth < options.maxDepth()
        && (depth < MAX_SHALLOW_DEPTH || best.gain() >= options.minGain())) {
      int middle =
          columns
              .get(columnIndex)
              .partitionRows(rows, start, end, best.lowBin(), best.highBin(), rowBuffer);
      boolean insideSmaller = middle - start < end - middle;
      long[][] smaller =
          insideSmaller ? buildHistograms(start, middle) : buildHistograms(middle, end);
      subtractHistograms(histograms, smaller);
      inside =
          growNode(
              start, middle, best.insideSum(), insideSmaller ? smaller : histograms, depth + 1);
      outside =
          growNode(
              middle, end, sum - best.insideSum(), insideSmaller ? histograms : smaller, depth + 1);
    }
    double excessGain =
        best.gain() - options.minGain() + inside.excessGain() + outside.excessGain();
    return excessGain <= 0
        ? createLeaf(sum)
        : new Subtree(
            new TreeNode.Split(
                columnIndex, best.lowBin(), best.highBin(), inside.root(), outside.root()),
            excessGain,
            best.gain() >= MIN_STRONG_GAIN
                    || inside.strongSplits() instanceof TreeNode.Split
                    || outside.strongSplits() instanceof TreeNode.Split
                ? new TreeNode.Split(
                    columnIndex,
                    best.lowBin(),
                    best.highBin(),
                    inside.strongSplits(),
                    outside.strongSplits())
                : ZERO_LEAF);
  }

  private Subtree createLeaf(long sum) {
    double step = computeLeafStep(getGradient(sum), getHessian(sum) + options.ridge());
    return new Subtree(new TreeNode.Leaf((float) (options.learningRate() * step)), 0, ZERO_LEAF);
  }

  /**
   * The logarithm keeps a Newton step from overshooting where labels 1 are far above expectation.
   */
  static double computeLeafStep(double gradient, double penalizedHessian) {
    double step = gradient / penalizedHessian;
    return Math.copySign(StrictMath.log1p(Math.abs(step)), step);
  }

  private long[][] buildHistograms(int start, int end) {
    for (int index = start; index < end; index++) {
      gatheredGradients[index] = packedGradients[rows[index]];
    }
    long[][] histograms = new long[activeColumns.length][];
    for (int activeIndex = 0; activeIndex < histograms.length; activeIndex++) {
      Column column = columns.get(activeColumns[activeIndex]);
      int offset = activeIndex % COLUMNS_PER_PASS * PASS_STRIDE;
      if (offset == 0) {
        accumulatePass(activeIndex, start, end);
      }
      histograms[activeIndex] =
          Arrays.copyOfRange(passHistograms, offset, offset + column.upperKeys().length);
      workCount += end - start + 16L * column.upperKeys().length;
    }
    return histograms;
  }

  /**
   * Fills {@link #passHistograms} for the active columns from {@code firstIndex}. Consecutive rows
   * often share a bin, so the updates of one column alone would wait for each other.
   */
  private void accumulatePass(int firstIndex, int start, int end) {
    long[] sums = passHistograms;
    Arrays.fill(sums, 0);
    byte[] first = getActiveBins(firstIndex);
    byte[] second = getActiveBins(firstIndex + 1);
    byte[] third = getActiveBins(firstIndex + 2);
    byte[] fourth = getActiveBins(firstIndex + 3);
    for (int index = start; index < end; index++) {
      int row = rows[index];
      long gradient = gatheredGradients[index];
      sums[first[row] & 0xFF] += gradient;
      sums[PASS_STRIDE + (second[row] & 0xFF)] += gradient;
      sums[2 * PASS_STRIDE + (third[row] & 0xFF)] += gradient;
      sums[3 * PASS_STRIDE + (fourth[row] & 0xFF)] += gradient;
    }
  }

  /** The last pass repeats the last column. */
  private byte[] getActiveBins(int activeIndex) {
    return columns.get(activeColumns[Math.min(activeIndex, activeColumns.length - 1)]).bins();
  }

  private static void subtractHistograms(long[][] histograms, long[][] subtrahends) {
    for (int index = 0; index < histograms.length; index++) {
      for (int bin = 0; bin < histograms[index].length; bin++) {
        histograms[index][bin] -= subtrahends[index][bin];
      }
    }
  }

  private Candidate findBestSplit(long[][] histograms, long sum, boolean isRoot) {
    // The hessians are variances only if the margins are right. In a node with several times the
    // expected labels 1, chance gains are that many times higher.
    double dispersion =
        options.tested() ? 1 + Math.max(0, getGradient(sum)) / (getHessian(sum) + RIDGE) : 1;
    boolean postponesTime =
        !isRoot
            && Math.abs(getGradient(sum)) > options.maxStepForTime() * (getHessian(sum) + RIDGE);
    Candidate best = new Candidate(0, 0, 0, 0, 0);
    for (int activeIndex = 0; activeIndex < histograms.length; activeIndex++) {
      if (postponesTime && dependsOnTime(columns.get(activeColumns[activeIndex]))) {
        continue;
      }
      Candidate candidate = findColumnSplit(activeIndex, histograms[activeIndex], sum, dispersion);
      if (candidate.gain() > Math.max(best.gain(), rootGains[activeIndex])) {
        best = candidate;
      }
      if (isRoot && options.tested()) {
        rootGains[activeIndex] = candidate.gain();
      }
    }
    return best;
  }

  private static boolean dependsOnTime(Column column) {
    return column.input().kind() == Input.Kind.EVENT_TIME
        || column.input().kind() == Input.Kind.DERIVED_FEATURE;
  }

  private Candidate findColumnSplit(
      int activeIndex, long[] histogram, long sum, double dispersion) {
    Column column = columns.get(activeColumns[activeIndex]);
    double penalty =
        switch (column.input().kind()) {
          case EVENT_TIME -> TIME_PENALTY;
          case DERIVED_FEATURE -> DERIVED_FEATURE_PENALTY;
          case FEATURE, IMPORTED_FEATURE, MERCHANT, PAYMENT_HASH -> 0;
        };
    long missingSum = histogram[0];
    long ignoredSum = ignoresMissingValues ? missingSum : 0;
    double baseScore = computeScore(sum - ignoredSum) + penalty * dispersion;
    Candidate best = new Candidate(activeIndex, 0, 0, 0, 0);
    long prefixSum = 0;
    for (int bin = ignoresMissingValues ? 1 : 0; bin < histogram.length - 1; bin++) {
      if (histogram[bin] == 0) {
        continue;
      }
      prefixSum += bin == 0 ? 0 : histogram[bin];
      boolean hasOneBin = bin == 0 || column.categorical();
      boolean missingInside =
          !hasOneBin && 2 * getHessian(prefixSum) > getHessian(sum - missingSum);
      long insideSum = hasOneBin ? histogram[bin] : prefixSum + (missingInside ? missingSum : 0);
      long testedSum = insideSum - (missingInside ? ignoredSum : 0);
      double gain =
          computeScore(testedSum) + computeScore(sum - ignoredSum - testedSum) - baseScore;
      if (gain > best.gain()) {
        int lowBin = hasOneBin ? bin : missingInside ? 0 : 1;
        best = new Candidate(activeIndex, lowBin, bin, gain, insideSum);
      }
    }
    return new Candidate(
        activeIndex, best.lowBin(), best.highBin(), best.gain() / dispersion, best.insideSum());
  }

  private double computeScore(long sum) {
    return getGradient(sum) * getGradient(sum) / (getHessian(sum) + options.ridge());
  }

  private double getGradient(long sum) {
    return (sum >> 32) * unit;
  }

  private double getHessian(long sum) {
    return (int) sum * unit;
  }
}
