package labeljoin.learning.learner;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Dataset;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Input;
import labeljoin.learning.model.RiskTable;

/**
 * Scores the new and the unseen values of a string as the expectation over its values, until their
 * labels show otherwise. The trees alone would score them like the values that no split names,
 * which are usually the safest.
 */
final class NewCategories {
  private NewCategories() {}

  /**
   * Appends a tree to {@code trees} for each string feature of which they name a value.
   *
   * @param columns those of all rows; it gets the columns that the new trees read
   * @param training has the margins of {@code trees}, and gets the offsets
   */
  static void addOffsets(
      List<TreeNode> trees, List<Column> columns, Dataset training, MissingValues missingValues) {
    BitSet readColumns = new BitSet();
    trees.stream()
        .flatMap(TreeNode::streamSplits)
        .forEach(split -> readColumns.set(split.columnIndex()));
    boolean[] labels = training.observations().labels;
    int[] fraudRows = IntStream.range(0, labels.length).filter(row -> labels[row]).toArray();
    for (int index = 0; index < training.columns().size(); index++) {
      Column column = training.columns().get(index);
      if (!column.categorical()
          || column.input().kind() != Input.Kind.FEATURE
          || !readColumns.get(index)) {
        continue;
      }
      // A value is known if it precedes the newer half of the frauds.
      BitSet knownBins = new BitSet();
      for (int row = 0; fraudRows.length > 0 && row < fraudRows[fraudRows.length / 2]; row++) {
        knownBins.set(column.bins()[row] & 0xFF);
      }
      knownBins.clear(column.upperKeys().length - 1);
      knownBins.set(0);
      double offset =
          training
              .observations()
              .fitOffset(
                  IntStream.range(0, labels.length)
                      .filter(row -> !knownBins.get(column.bins()[row] & 0xFF))
                      .toArray(),
                  missingValues.solveNewValueOffset(index, knownBins));
      trees.add(
          new TreeNode.Split(
              columns.size(), 1, 1, new TreeNode.Leaf((float) offset), new TreeNode.Leaf(0)));
      columns.add(createVocabularyColumn(columns.get(index), knownBins));
    }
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
