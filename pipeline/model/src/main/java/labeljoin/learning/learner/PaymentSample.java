package labeljoin.learning.learner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.model.Input;

/**
 * Weighted payments, declined ones included, for computing a model's mean score. It has no labels.
 *
 * @param rows the payments among those of {@code columns}
 * @param weights by row of {@code columns}: proportional to the payments that it stands for
 */
record PaymentSample(List<Column> columns, int[] rows, double[] weights) {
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
        IntStream.range(0, weights.length).filter(row -> weights[row] > 0).toArray(),
        weights);
  }

  double sumWeights(int[] selectedRows) {
    double sum = 0;
    for (int row : selectedRows) {
      sum += weights[row];
    }
    return sum;
  }

  /** Returns the mean score, with {@code offset} added to {@code margins}, which are by row. */
  double computeMeanScore(double[] margins, double offset) {
    double sum = 0;
    for (int row : rows) {
      sum += weights[row] * Observations.computeSigmoid(margins[row] + offset);
    }
    return sum / sumWeights(rows);
  }

  /**
   * Returns a systematic sample of about {@code count} of {@code candidates}, in proportion to
   * weight times importance. It has fewer if some are certain to be drawn.
   */
  PaymentSample drawRows(int[] candidates, double[] importances, int count) {
    double step = 0;
    for (int row : candidates) {
      step += weights[row] * importances[row] / count;
    }
    IntArrayList drawnRows = new IntArrayList();
    double[] drawnWeights = new double[weights.length];
    double position = step / 2;
    for (int row : candidates) {
      double size = weights[row] * importances[row];
      position += Math.min(size, step);
      if (position >= step) {
        position -= step;
        drawnRows.add(row);
        drawnWeights[row] = Math.max(size, step) / importances[row];
      }
    }
    return new PaymentSample(columns, drawnRows.toIntArray(), drawnWeights);
  }
}
