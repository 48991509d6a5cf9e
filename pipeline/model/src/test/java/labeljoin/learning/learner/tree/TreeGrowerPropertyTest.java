package labeljoin.learning.learner.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.learning.model.Input;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares the histogram search with a search of every split over the rows themselves. */
class TreeGrowerPropertyTest {
  private static final TreeGrower.Options OPTIONS =
      new TreeGrower.Options(3, 0.5, 2, TreeGrower.RIDGE, false);
  private static final int ROW_COUNT = 300;
  private static final double TOLERANCE = 1e-3;

  private record Rows(List<Column> columns, double[] gradients, double[] hessians) {
    double sumValues(double[] values, int[] rows) {
      return Arrays.stream(rows).mapToDouble(row -> values[row]).sum();
    }

    double computeScore(int[] rows) {
      return Math.pow(sumValues(gradients, rows), 2)
          / (sumValues(hessians, rows) + OPTIONS.ridge());
    }

    int[] selectSide(int[] rows, int columnIndex, int lowBin, int highBin, boolean inside) {
      byte[] bins = columns.get(columnIndex).bins();
      return Arrays.stream(rows)
          .filter(row -> inside == (bins[row] >= lowBin && bins[row] <= highBin))
          .toArray();
    }

    double computeGain(int[] rows, int columnIndex, int lowBin, int highBin) {
      return computeScore(selectSide(rows, columnIndex, lowBin, highBin, true))
          + computeScore(selectSide(rows, columnIndex, lowBin, highBin, false))
          - computeScore(rows);
    }

    /**
     * A split takes one category, or the bins up to one, with the missing values on the larger
     * side.
     */
    double findBestGain(int[] rows) {
      double bestGain = 0;
      for (int index = 0; index < columns.size(); index++) {
        Column column = columns.get(index);
        for (int bin = 0; bin < column.upperKeys().length - 1; bin++) {
          int lastBin = column.upperKeys().length - 1;
          boolean insideIsLarger =
              sumValues(hessians, selectSide(rows, index, 1, bin, true))
                  > sumValues(hessians, selectSide(rows, index, bin + 1, lastBin, true));
          int lowBin = column.categorical() || bin == 0 ? bin : insideIsLarger ? 0 : 1;
          bestGain = Math.max(bestGain, computeGain(rows, index, lowBin, bin));
        }
      }
      return bestGain;
    }
  }

  @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
  void takesTheBestSplitOfEachNodeAndTheNewtonStepOfEachLeaf(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Column> columns = new ArrayList<>();
    double[] gradients = random.doubles(ROW_COUNT, -0.5, 0.5).toArray();
    for (int count = random.nextInt(1, 10); count > 0; count--) {
      double[] effects = random.doubles(random.nextInt(3, 12), -0.3, 0.3).toArray();
      int firstBin = random.nextInt(2);
      byte[] bins = new byte[ROW_COUNT];
      for (int row = 0; row < ROW_COUNT; row++) {
        bins[row] = (byte) random.nextInt(firstBin, effects.length);
        gradients[row] += effects[bins[row]];
      }
      columns.add(
          new Column(
              new Input(Input.Kind.FEATURE, count, null),
              new long[effects.length],
              random.nextBoolean(),
              bins));
    }
    Rows data = new Rows(columns, gradients, random.doubles(ROW_COUNT, 0.05, 0.25).toArray());
    TreeGrower grower = new TreeGrower(columns, ROW_COUNT, OPTIONS);
    grower.setGradients(gradients, data.hessians());
    checkNode(
        data,
        grower.growTree(IntStream.range(0, columns.size()).toArray()).root(),
        IntStream.range(0, ROW_COUNT).toArray(),
        0);
  }

  private static void checkNode(Rows data, TreeNode node, int[] rows, int depth) {
    if (node
        instanceof
        TreeNode.Split(int column, int lowBin, int highBin, TreeNode inside, TreeNode outside)) {
      assertThat(depth).isLessThan(OPTIONS.maxDepth());
      assertThat(data.computeGain(rows, column, lowBin, highBin))
          .isCloseTo(data.findBestGain(rows), within(TOLERANCE))
          .isGreaterThan(OPTIONS.minGain() - TOLERANCE);
      checkNode(data, inside, data.selectSide(rows, column, lowBin, highBin, true), depth + 1);
      checkNode(data, outside, data.selectSide(rows, column, lowBin, highBin, false), depth + 1);
      return;
    }
    if (depth < OPTIONS.maxDepth()) {
      assertThat(data.findBestGain(rows)).isLessThan(OPTIONS.minGain() + TOLERANCE);
    }
    double step =
        data.sumValues(data.gradients(), rows)
            / (data.sumValues(data.hessians(), rows) + OPTIONS.ridge());
    assertThat((double) ((TreeNode.Leaf) node).value())
        .isCloseTo(
            OPTIONS.learningRate() * Math.signum(step) * Math.log1p(Math.abs(step)),
            within(TOLERANCE));
  }
}
