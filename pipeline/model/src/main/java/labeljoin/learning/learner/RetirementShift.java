package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;

/**
 * Corrects the level after the retirement of a feature that decided declines.
 *
 * <p>The payments that it approved were safe by that feature alone, and without it they stand for
 * all payments. Knowing less about the same payments cannot change their mean, so the mean served
 * score before the retirement is the prior of the level, which the later labels update.
 */
final class RetirementShift {
  /** The weight of that prior, in frauds. */
  private static final double PRIOR_COUNT = 40;

  /** With this many sampled frauds after the retirement, the fit finds the level itself. */
  private static final int FINAL_FRAUD_COUNT = 1000;

  private static final int MIN_REFERENCE_ROW_COUNT = 500;
  private static final int ITERATION_COUNT = 4;
  private static final int MAX_TREE_COUNT = 20;
  private static final TreeGrower.Options OPTIONS =
      new TreeGrower.Options(4, 0.5, 11, TreeGrower.RIDGE, true);

  private RetirementShift() {}

  /**
   * Returns the non-negative shift of the log-odds of {@code intercept} and {@code trees}.
   *
   * @param endRow the result of {@link #findFirstRowAfterRetirement}
   */
  static double computeShift(
      int endRow,
      TrainingSample sample,
      List<SampledRow> rows,
      double[] exposures,
      List<Column> columns,
      List<TreeNode> trees,
      double intercept) {

    int[] referenceRows =
        IntStream.range(0, endRow)
            .filter(
                row ->
                    row >= endRow - MIN_REFERENCE_ROW_COUNT
                        || rows.get(row).eventTime()
                            > rows.get(endRow - 1).eventTime() - DailyCount.DAY_MILLIS)
            .toArray();
    int[] approvedRows =
        Arrays.stream(referenceRows).filter(row -> !rows.get(row).isDeclined()).toArray();
    if (approvedRows.length == 0 || approvedRows.length == referenceRows.length) {
      return 0;
    }
    double[] margins = computeCurrentMargins(columns, trees, intercept, referenceRows[0]);
    ToDoubleBiFunction<int[], IntToDoubleFunction> sumWeighted =
        (indexes, getValue) ->
            Arrays.stream(indexes)
                .mapToDouble(row -> sample.getWeight(rows.get(row)) * getValue.applyAsDouble(row))
                .sum();
    IntToDoubleFunction getServed = row -> rows.get(row).servedScore();
    IntToDoubleFunction getFitted = row -> Observations.computeSigmoid(margins[row]);
    double fittedCount = sumWeighted.applyAsDouble(referenceRows, getFitted);
    // If the remaining features explain the declines, the approved rows have the same ratio.
    double priorFactor =
        sumWeighted.applyAsDouble(referenceRows, getServed)
            / fittedCount
            / Math.max(
                1,
                sumWeighted.applyAsDouble(approvedRows, getServed)
                    / sumWeighted.applyAsDouble(approvedRows, getFitted));
    if (!(priorFactor > 1) || explainsDeclines(columns, rows, referenceRows)) {
      return 0;
    }
    int[] laterRows =
        IntStream.range(endRow, rows.size()).filter(row -> !rows.get(row).isDeclined()).toArray();
    double fraudCount =
        sumWeighted.applyAsDouble(laterRows, row -> rows.get(row).isFraud() ? 1 : 0);
    double expectedCount =
        sumWeighted.applyAsDouble(laterRows, row -> exposures[row] * getFitted.applyAsDouble(row));
    double factor =
        Math.clamp(
            (fraudCount + PRIOR_COUNT) / (expectedCount + PRIOR_COUNT / priorFactor),
            1,
            priorFactor);
    double shift = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      double previousShift = shift;
      shift +=
          StrictMath.log(
              factor
                  * fittedCount
                  / sumWeighted.applyAsDouble(
                      referenceRows,
                      row -> Observations.computeSigmoid(margins[row] + previousShift)));
    }
    return shift;
  }

  /** Returns whether {@code columns} predict most of the declines among {@code referenceRows}. */
  private static boolean explainsDeclines(
      List<Column> columns, List<SampledRow> rows, int[] referenceRows) {
    Observations declines = new Observations(referenceRows.length);
    for (int index = 0; index < referenceRows.length; index++) {
      declines.labels[index] = rows.get(referenceRows[index]).isDeclined();
    }
    int[] declinedIndexes =
        IntStream.range(0, referenceRows.length).filter(index -> declines.labels[index]).toArray();
    double share = (double) declinedIndexes.length / referenceRows.length;
    Arrays.fill(declines.margins, Observations.computeLogit(share));
    Booster booster =
        new Booster(
            columns.stream().map(column -> column.selectRows(referenceRows)).toList(),
            declines,
            OPTIONS);
    booster.addTrees(Booster.Scope.WITHOUT_TIME, MAX_TREE_COUNT);
    booster.finishTrees();
    return Arrays.stream(declinedIndexes)
            .mapToDouble(index -> Observations.computeSigmoid(declines.margins[index]))
            .average()
            .orElseThrow()
        > (1 + share) / 2;
  }

  /** Returns 0 without a retired feature, or if {@link #FINAL_FRAUD_COUNT} frauds follow it. */
  static int findFirstRowAfterRetirement(Schema schema, List<SampledRow> rows) {
    int[] retiredIndexes =
        IntStream.range(0, schema.features().size())
            .filter(index -> schema.features().get(index).retired())
            .toArray();
    PredictionRecord record = new PredictionRecord(schema);
    int fraudCount = 0;
    for (int row = rows.size() - 1;
        retiredIndexes.length > 0 && row >= 0 && fraudCount < FINAL_FRAUD_COUNT;
        row--) {
      record.decode(rows.get(row).record());
      if (Arrays.stream(retiredIndexes).anyMatch(record::isPresent)) {
        return row + 1;
      }
      fraudCount += rows.get(row).isFraud() ? 1 : 0;
    }
    return 0;
  }

  /**
   * Returns, by row from {@code firstRow} on, the log-odds that the trees give it at the newest
   * time.
   */
  private static double[] computeCurrentMargins(
      List<Column> columns, List<TreeNode> trees, double intercept, int firstRow) {
    int timeIndex = new TimeIndex(columns).getColumnIndex();
    Column times = columns.get(timeIndex);
    byte[] bins = new byte[times.bins().length];
    Arrays.fill(bins, times.bins()[bins.length - 1]);
    List<Column> currentColumns = new ArrayList<>(columns);
    currentColumns.set(
        timeIndex, new Column(times.input(), times.upperKeys(), times.categorical(), bins));
    double[] margins = new double[bins.length];
    Arrays.fill(margins, intercept);
    trees.forEach(
        tree ->
            tree.addValues(
                currentColumns, IntStream.range(firstRow, bins.length).toArray(), margins));
    return margins;
  }
}
