package labeljoin.learning.learner.tree;

import java.util.List;
import java.util.stream.Stream;
import labeljoin.learning.model.Forest;

/** A node of a tree over binned columns. */
public sealed interface TreeNode {
  /** A contribution to the log-odds. */
  record Leaf(float value) implements TreeNode {}

  /** Adds {@code exp(logOdds)} to the odds that the earlier trees give. */
  record AdditiveLeaf(float logOdds) implements TreeNode {}

  /** Sends a row to {@code inside} if its bin in the column is in {@code [lowBin, highBin]}. */
  record Split(int columnIndex, int lowBin, int highBin, TreeNode inside, TreeNode outside)
      implements TreeNode {}

  /**
   * Adds this tree's value for each of {@code rows} to {@code margins}, by row. It reorders {@code
   * rows}.
   */
  default void addValues(List<Column> columns, int[] rows, double[] margins) {
    addValues(columns, rows, 0, rows.length, new int[rows.length], margins);
  }

  /** Returns this tree with each {@link Leaf} multiplied by {@code factor}. */
  default TreeNode scaleLeaves(double factor) {
    return switch (this) {
      case Leaf leaf -> new Leaf((float) (factor * leaf.value()));
      case AdditiveLeaf leaf -> leaf;
      case Split split ->
          new Split(
              split.columnIndex(),
              split.lowBin(),
              split.highBin(),
              split.inside().scaleLeaves(factor),
              split.outside().scaleLeaves(factor));
    };
  }

  /** Returns the splits of this tree, each before those below it. */
  default Stream<Split> streamSplits() {
    return this instanceof Split split
        ? Stream.of(Stream.of(split), split.inside().streamSplits(), split.outside().streamSplits())
            .flatMap(splits -> splits)
        : Stream.of();
  }

  private void addValues(
      List<Column> columns, int[] rows, int start, int end, int[] buffer, double[] margins) {
    switch (this) {
      case Leaf leaf -> {
        for (int index = start; index < end; index++) {
          margins[rows[index]] += leaf.value();
        }
      }
      case AdditiveLeaf leaf -> {
        for (int index = start; index < end; index++) {
          margins[rows[index]] = Forest.addOdds(margins[rows[index]], leaf.logOdds());
        }
      }
      case Split split -> {
        int middle =
            columns
                .get(split.columnIndex())
                .partitionRows(rows, start, end, split.lowBin(), split.highBin(), buffer);
        split.inside().addValues(columns, rows, start, middle, buffer, margins);
        split.outside().addValues(columns, rows, middle, end, buffer, margins);
      }
    }
  }
}
