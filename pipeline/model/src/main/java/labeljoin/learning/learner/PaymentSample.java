package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.model.Input;

/**
 * Weighted payments, declined ones included, for computing a model's mean score. It has no labels.
 *
 * @param weights by row: proportional to the number of payments that it stands for
 */
record PaymentSample(List<Column> columns, double[] weights) {
  private static final double RECENT_MILLIS = 7 * 86_400_000.0;

  /** Returns {@code rows}, whose weights fall with age, as requests that take the newest branch. */
  static PaymentSample create(TrainingSample sample, List<SampledRow> rows, List<Column> columns) {
    double[] weights = new double[rows.size()];
    for (int row = 0; row < weights.length; row++) {
      double age = (rows.getLast().eventTime() - rows.get(row).eventTime()) / RECENT_MILLIS;
      weights[row] = sample.getWeight(rows.get(row)) / (1 + age * age);
    }
    return new PaymentSample(
        columns.stream()
            .map(
                column ->
                    column.input().kind() == Input.Kind.EVENT_TIME
                        ? column.withConstantBin(column.upperKeys().length - 1)
                        : column)
            .toList(),
        weights);
  }

  int[] listRows() {
    return IntStream.range(0, weights.length).toArray();
  }

  double computeShare(int[] rows) {
    double sum = 0;
    for (int row : rows) {
      sum += weights[row];
    }
    return sum;
  }

  double[] computeMargins(double intercept, List<TreeNode> trees) {
    double[] margins = new double[weights.length];
    Arrays.fill(margins, intercept);
    int[] rows = listRows();
    trees.forEach(tree -> tree.addValues(columns, rows, margins));
    return margins;
  }

  /** Returns the weighted sum of the scores, with {@code offset} added to each margin. */
  double sumScores(double[] margins, double offset) {
    double sum = 0;
    for (int row = 0; row < weights.length; row++) {
      sum += weights[row] * Observations.computeSigmoid(margins[row] + offset);
    }
    return sum;
  }

  /**
   * Returns a systematic sample of up to {@code count} of {@code rows}, in proportion to weight
   * times importance. Its weights add up to 1, unless it is empty.
   */
  PaymentSample drawRows(int[] rows, double[] importances, int count) {
    double step =
        Arrays.stream(rows).mapToDouble(row -> weights[row] * importances[row]).sum() / count;
    IntArrayList drawnRows = new IntArrayList();
    DoubleArrayList drawnWeights = new DoubleArrayList();
    double position = step / 2;
    for (int row : rows) {
      double size = weights[row] * importances[row];
      position += Math.min(size, step);
      if (size > 0 && position >= step) {
        position -= step;
        drawnRows.add(row);
        drawnWeights.add(Math.max(size, step) / importances[row]);
      }
    }
    double weightSum = drawnWeights.doubleStream().sum();
    int[] selected = drawnRows.toIntArray();
    return new PaymentSample(
        columns.stream().map(column -> column.selectRows(selected)).toList(),
        drawnWeights.doubleStream().map(weight -> weight / weightSum).toArray());
  }
}
