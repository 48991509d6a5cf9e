package labeljoin.learning.learner.pattern;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.TreeNode;

/**
 * A kind of fraud that began within the sample: rows that meet every condition get {@code
 * addedOdds} on top of the odds that the trees give.
 *
 * @param conditions the first is on the event time
 */
public record FraudPattern(List<Condition> conditions, double addedOdds) {
  /** Holds for the rows whose bin in the column is in {@code [lowBin, highBin]}. */
  public record Condition(int columnIndex, int lowBin, int highBin) {
    boolean containsRow(List<Column> columns, int row) {
      int bin = columns.get(columnIndex).bins()[row] & 0xFF;
      return bin >= lowBin && bin <= highBin;
    }

    /** Returns those of {@code rows} that meet this condition, in their order. */
    int[] filterRows(List<Column> columns, int[] rows) {
      int[] kept = rows.clone();
      int count =
          columns
              .get(columnIndex)
              .partitionRows(kept, 0, kept.length, lowBin, highBin, new int[kept.length]);
      return Arrays.copyOf(kept, count);
    }
  }

  /** Returns the rows that meet every condition. */
  public int[] selectRows(List<Column> columns) {
    int[] rows = IntStream.range(0, columns.getFirst().bins().length).toArray();
    for (Condition condition : conditions) {
      rows = condition.filterRows(columns, rows);
    }
    return rows;
  }

  FraudPattern withConditions(List<Condition> newConditions) {
    return new FraudPattern(List.copyOf(newConditions), addedOdds);
  }

  FraudPattern withoutCondition(int index) {
    List<Condition> remaining = new ArrayList<>(conditions);
    remaining.remove(index);
    return withConditions(remaining);
  }

  FraudPattern withCondition(int index, Condition condition) {
    List<Condition> extended = new ArrayList<>(conditions);
    extended.add(index, condition);
    return withConditions(extended);
  }

  public TreeNode createLeaf() {
    return new TreeNode.AdditiveLeaf((float) StrictMath.log(addedOdds));
  }

  /** Returns a tree that applies {@code inside} to the rows that meet every condition. */
  public TreeNode createTree(TreeNode inside) {
    TreeNode node = inside;
    for (Condition condition : conditions.reversed()) {
      node =
          new TreeNode.Split(
              condition.columnIndex(),
              condition.lowBin(),
              condition.highBin(),
              node,
              new TreeNode.Leaf(0));
    }
    return node;
  }
}
