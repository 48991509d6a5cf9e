package labeljoin.learning.learner;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RiskTable;

/**
 * Scores the new and the unseen values of a string as the expectation over its values, until their
 * labels show otherwise. The trees alone would score them like the values that no split names,
 * which are usually the safest.
 */
final class NewCategories {
  /** The inverse variance of the prior on the offset, which is about a number of frauds. */
  private static final double PRIOR_STRENGTH = 10;

  private static final int ITERATION_COUNT = 6;

  private NewCategories() {}

  /**
   * Appends a tree to {@code trees} for each string feature of which they name a value.
   *
   * @param columns those of all rows; it gets the columns that the new trees read
   * @param training has the margins of {@code trees}, and gets the offsets
   */
  static void addOffsets(
      List<TreeNode> trees, List<Column> columns, Dataset training, MissingValues missingValues) {
    List<TreeNode.Split> splits = trees.stream().flatMap(TreeNode::streamSplits).toList();
    boolean[] labels = training.observations().labels;
    int[] fraudRows = IntStream.range(0, labels.length).filter(row -> labels[row]).toArray();
    for (int index = 0; index < training.columns().size(); index++) {
      Column column = training.columns().get(index);
      BitSet knownBins = new BitSet();
      for (TreeNode.Split split : splits) {
        if (split.columnIndex() == index) {
          knownBins.set(split.lowBin());
        }
      }
      if (!column.categorical()
          || column.input().kind() != Input.Kind.FEATURE
          || knownBins.isEmpty()) {
        continue;
      }
      // A value is known if a split names it, or if it precedes the newer half of the frauds.
      for (int row = 0; fraudRows.length > 0 && row < fraudRows[fraudRows.length / 2]; row++) {
        knownBins.set(column.bins()[row] & 0xFF);
      }
      knownBins.clear(column.upperKeys().length - 1);
      knownBins.set(0);
      double offset =
          fitOffset(
              training.observations(),
              IntStream.range(0, labels.length)
                  .filter(row -> !knownBins.get(column.bins()[row] & 0xFF))
                  .toArray(),
              missingValues.solveUnseenOffset(index));
      trees.add(
          new TreeNode.Split(
              columns.size(), 1, 1, new TreeNode.Leaf((float) offset), new TreeNode.Leaf(0)));
      columns.add(createVocabularyColumn(columns.get(index), knownBins));
    }
  }

  /** Returns the most probable offset of {@code rows}, and adds it to their margins. */
  private static double fitOffset(Observations observations, int[] rows, double priorOffset) {
    double offset = priorOffset;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      double gradient = PRIOR_STRENGTH * (priorOffset - offset);
      double hessian = PRIOR_STRENGTH;
      for (int row : rows) {
        double probability =
            observations.computeProbability(row, observations.margins[row] + offset);
        gradient += (observations.labels[row] ? 1 : 0) - probability;
        hessian += probability * (1 - probability);
      }
      offset += TreeGrower.computeLeafStep(gradient, hessian);
    }
    for (int row : rows) {
      observations.margins[row] += offset;
    }
    return offset;
  }

  /**
   * Returns a column whose bin 1 has the values outside {@code knownBins}, and bin 2 the others.
   */
  private static Column createVocabularyColumn(Column column, BitSet knownBins) {
    long[] hashes =
        knownBins.stream().skip(1).mapToLong(bin -> column.upperKeys()[bin]).sorted().toArray();
    byte[] levels = new byte[hashes.length];
    Arrays.fill(levels, (byte) 1);
    byte[] bins = column.bins().clone();
    for (int row = 0; row < bins.length; row++) {
      bins[row] = (byte) (bins[row] == 0 ? 0 : knownBins.get(bins[row] & 0xFF) ? 2 : 1);
    }
    Input input =
        new Input(Input.Kind.FEATURE, column.input().index(), new RiskTable(hashes, levels));
    return new Column(input, new long[] {Input.MISSING, 0, 1}, false, bins);
  }
}
