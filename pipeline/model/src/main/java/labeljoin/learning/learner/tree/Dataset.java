package labeljoin.learning.learner.tree;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Some of the sample's rows, ordered by event time: their inputs, labels and current margins. */
public record Dataset(List<Column> columns, Observations observations) {
  public void addTree(TreeNode tree) {
    tree.addValues(
        columns, IntStream.range(0, observations.getCount()).toArray(), observations.margins);
  }

  /** Sets the margins to those of {@code trees} alone. */
  public void resetMargins(double intercept, List<TreeNode> trees) {
    Arrays.fill(observations.margins, intercept);
    trees.forEach(this::addTree);
  }
}
