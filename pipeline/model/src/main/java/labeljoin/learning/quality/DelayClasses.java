package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides payments into classes whose frauds have different delays, so a model that finds slowly
 * reported fraud gets credit for it. The classes are the leaves of a tree on the features, the
 * {@link DelayPredictor} and whether a payment was explored. Only a significant split is made.
 *
 * <p>No split reads a score. A model that was trained on the older frauds scores those that it knew
 * above those that were reported later, which would make all new fraud look slow.
 */
final class DelayClasses {
  private static final int MAX_CLASS_COUNT = 32;
  private static final int MIN_CLASS_SIZE = 10;

  /** The chi-square that a split needs, before the correction for the number of features. */
  private static final double MIN_CHI_SQUARE = 11;

  private static final int MIN_FRAUD_LIMIT = 4000;
  private static final int MAX_CODE_COUNT = 1_000_000;

  /** The columns before the features'. */
  private static final int PREDICTION_COLUMN = -2;

  private static final int EXPLORED_COLUMN = -1;

  /** Selects the codes from {@code minCode} to {@code maxCode}. {@code gain} is over the limit. */
  private record Split(Node node, int column, int minCode, int maxCode, double gain) {
    boolean containsCode(int code) {
      return code >= minCode && code <= maxCode;
    }
  }

  private static final class Node {
    final int classIndex;
    @Nullable Branch branch;

    Node(int classIndex) {
      this.classIndex = classIndex;
    }
  }

  private record Branch(Split split, Node inside, Node outside) {}

  private record Leaf(Split split, int[] rows) {}

  private final Node root = new Node(0);
  private final @Nullable DelayPredictor predictor;
  private int classCount = 1;

  /** Fits the tree on {@code allFrauds}, the payments that have had a fraud label. */
  DelayClasses(List<Payment> allFrauds) {
    predictor = allFrauds.isEmpty() ? null : new DelayPredictor(allFrauds);
    if (!allFrauds.isEmpty()) {
      int featureCount = allFrauds.getFirst().featureCodes().length;
      int maxCount = Math.max(MIN_FRAUD_LIMIT, MAX_CODE_COUNT / Math.max(1, featureCount));
      new TreeFit(DelayPredictor.sampleFrauds(allFrauds, maxCount), featureCount).growTree();
    }
  }

  int getCount() {
    return classCount;
  }

  int findClass(Payment payment) {
    Node node = root;
    int prediction = node.branch == null ? 0 : encodePrediction(payment);
    for (Branch branch = node.branch; branch != null; branch = node.branch) {
      node =
          branch.split.containsCode(getCode(payment, prediction, branch.split.column))
              ? branch.inside
              : branch.outside;
    }
    return node.classIndex;
  }

  private int encodePrediction(Payment payment) {
    return predictor == null ? 0 : Payment.encodeNumber(predictor.predictDelay(payment));
  }

  private static int getCode(Payment payment, int prediction, int column) {
    return switch (column) {
      case PREDICTION_COLUMN -> prediction;
      case EXPLORED_COLUMN -> payment.mayBeDeclined() ? 1 : 0;
      default -> payment.featureCodes()[column];
    };
  }

  /** Splits the leaf with the highest gain first. */
  private final class TreeFit {
    private final List<Payment> frauds;
    private final int featureCount;
    private final int[] predictions;

    /** By fraud, two uncorrelated functions of its delay's rank in its leaf, with variance 1. */
    private final double[] locations;

    private final double[] spreads;

    private final PriorityQueue<Leaf> leaves =
        new PriorityQueue<>(Comparator.comparingDouble(leaf -> -leaf.split.gain));

    TreeFit(List<Payment> frauds, int featureCount) {
      this.frauds = frauds;
      this.featureCount = featureCount;
      predictions = frauds.stream().mapToInt(DelayClasses.this::encodePrediction).toArray();
      locations = new double[frauds.size()];
      spreads = new double[frauds.size()];
    }

    void growTree() {
      addLeaf(root, IntStream.range(0, frauds.size()).toArray());
      while (classCount < MAX_CLASS_COUNT && !leaves.isEmpty()) {
        Leaf leaf = leaves.remove();
        Split split = leaf.split;
        Branch branch = new Branch(split, new Node(classCount++), new Node(split.node.classIndex));
        split.node.branch = branch;
        addLeaf(branch.inside, filterRows(leaf, true));
        addLeaf(branch.outside, filterRows(leaf, false));
      }
    }

    private int[] filterRows(Leaf leaf, boolean isInside) {
      return Arrays.stream(leaf.rows)
          .filter(row -> leaf.split.containsCode(getRowCode(row, leaf.split.column)) == isInside)
          .toArray();
    }

    private int getRowCode(int row, int column) {
      return getCode(frauds.get(row), predictions[row], column);
    }

    private void addLeaf(Node node, int[] rows) {
      rankRows(rows);
      IntStream.range(PREDICTION_COLUMN, featureCount)
          .mapToObj(column -> listSplits(node, rows, column))
          .flatMap(List::stream)
          .max(Comparator.comparingDouble(Split::gain))
          .ifPresent(split -> leaves.add(new Leaf(split, rows)));
    }

    /** Ranks among all frauds would differ between a quick leaf's young and old ones. */
    private void rankRows(int[] rows) {
      double[] ranks =
          DelayPredictor.rankDelays(Arrays.stream(rows).mapToObj(frauds::get).toList());
      double[] logRanks = DelayPredictor.computeLogRanks(ranks);
      double slope =
          IntStream.range(0, rows.length).mapToDouble(index -> ranks[index] * logRanks[index]).sum()
              / rows.length;
      Arrays.setAll(ranks, index -> ranks[index] - slope * logRanks[index]);
      double[] residuals = DelayPredictor.standardize(ranks);
      for (int index = 0; index < rows.length; index++) {
        locations[rows[index]] = logRanks[index];
        spreads[rows[index]] = residuals[index];
      }
    }

    /** Returns the significant splits at a limit or by one code. The last is the best. */
    private List<Split> listSplits(Node node, int[] rows, int column) {
      long[] keys = new long[rows.length];
      Arrays.setAll(keys, index -> (long) getRowCode(rows[index], column) << 32 | rows[index]);
      Arrays.sort(keys);
      double[] locationSums = accumulateValues(keys, locations);
      double[] spreadSums = accumulateValues(keys, spreads);
      double limit = MIN_CHI_SQUARE + (column < 0 ? 0 : 2 * StrictMath.log(10.0 * featureCount));
      List<Split> splits = new ArrayList<>();
      for (int start = 0, end = 0; start < keys.length; start = end) {
        int code = (int) (keys[start] >> 32);
        while (end < keys.length && keys[end] >> 32 == code) {
          end++;
        }
        for (int first : new int[] {0, start}) {
          double gain =
              computeChiSquare(locationSums, first, end)
                  + computeChiSquare(spreadSums, first, end)
                  - limit;
          if (gain > (splits.isEmpty() ? 0 : splits.getLast().gain)) {
            splits.add(new Split(node, column, first == 0 ? Short.MIN_VALUE : code, code, gain));
          }
        }
      }
      return splits;
    }

    /** Returns the prefix sums of {@code values}, in the order of the rows in {@code keys}. */
    private static double[] accumulateValues(long[] keys, double[] values) {
      double[] sums = new double[keys.length + 1];
      for (int index = 0; index < keys.length; index++) {
        sums[index + 1] = sums[index] + values[(int) keys[index]];
      }
      return sums;
    }

    /** Compares the mean of the rows in {@code [start, end)} with that of the others. */
    private static double computeChiSquare(double[] sums, int start, int end) {
      int rowCount = sums.length - 1;
      int count = end - start;
      if (Math.min(count, rowCount - count) < MIN_CLASS_SIZE) {
        return 0;
      }
      double excess = sums[end] - sums[start] - sums[rowCount] * count / rowCount;
      return excess * excess * rowCount / count / (rowCount - count);
    }
  }
}
