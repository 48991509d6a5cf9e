package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Schema;
import labeljoin.learning.learner.tree.Dataset;
import labeljoin.learning.learner.tree.TreeNode;
import labeljoin.learning.model.Input;
import org.jspecify.annotations.Nullable;

/**
 * Learns the risk of a payment whose key has no other one in a window, such as a card's first.
 *
 * <p>Its mean, maximum and ratio are missing, as in an outage. But an outage also removes the key's
 * counts and sums, or else the aggregated feature. So where those are present, the rows with and
 * without the value each get an offset. Any other row keeps the average of {@link MissingValues}.
 */
final class EmptyWindows {
  private final Schema schema;
  private final Dataset training;
  private final Map<Integer, Integer> columnsByFeature = new HashMap<>();
  private int timeColumn;

  private EmptyWindows(Schema schema, Dataset training) {
    this.schema = schema;
    this.training = training;
    for (int index = 0; index < training.columns().size(); index++) {
      Input input = training.columns().get(index).input();
      if (input.kind() == Input.Kind.FEATURE) {
        columnsByFeature.putIfAbsent(input.index(), index);
      } else if (input.kind() == Input.Kind.EVENT_TIME) {
        timeColumn = index;
      }
    }
  }

  /** Returns a tree for each such aggregate that matters, and adds it to the margins. */
  static List<TreeNode> fitTrees(Schema schema, Dataset training) {
    EmptyWindows windows = new EmptyWindows(schema, training);
    List<TreeNode> trees = new ArrayList<>();
    for (int feature = 0; feature < schema.features().size(); feature++) {
      windows.fitTree(feature).ifPresent(trees::add);
    }
    return trees;
  }

  private Optional<TreeNode> fitTree(int feature) {
    Aggregate aggregate = schema.features().get(feature).aggregate();
    Integer valueColumn = columnsByFeature.get(feature);
    if (aggregate == null || valueColumn == null || hasEmptyValue(aggregate)) {
      return Optional.empty();
    }
    Integer inputColumn = columnsByFeature.get(aggregate.inputIndex());
    Integer countColumn = findCountColumn(aggregate.keyIndex());
    int[] valueRows = selectPresentRows(valueColumn);
    if (inputColumn == null || countColumn == null || valueRows.length == 0) {
      return Optional.empty();
    }
    // Earlier rows may predate the aggregate.
    int firstTimeBin = getBin(timeColumn, valueRows[0]);
    int[] knownRows =
        Arrays.stream(selectPresentRows(countColumn))
            .filter(row -> getBin(inputColumn, row) > 0 && getBin(timeColumn, row) >= firstTimeBin)
            .toArray();
    int[] emptyRows =
        Arrays.stream(knownRows).filter(row -> getBin(valueColumn, row) == 0).toArray();
    if (!MissingValues.hasStrongResidual(training.observations(), emptyRows)) {
      return Optional.empty();
    }
    int[] otherRows =
        Arrays.stream(knownRows).filter(row -> getBin(valueColumn, row) > 0).toArray();
    TreeNode zero = new TreeNode.Leaf(0);
    TreeNode tree = new TreeNode.Split(valueColumn, 0, 0, fitLeaf(emptyRows), fitLeaf(otherRows));
    tree = new TreeNode.Split(inputColumn, 0, 0, zero, tree);
    tree = new TreeNode.Split(countColumn, 0, 0, zero, tree);
    return Optional.of(
        firstTimeBin == 0 ? tree : new TreeNode.Split(timeColumn, 0, firstTimeBin - 1, zero, tree));
  }

  /** Returns the most complete column of the key's aggregates that are 0 for an empty window. */
  private @Nullable Integer findCountColumn(int keyIndex) {
    return IntStream.range(0, schema.features().size())
        .filter(
            feature -> {
              Aggregate other = schema.features().get(feature).aggregate();
              return other != null && other.keyIndex() == keyIndex && hasEmptyValue(other);
            })
        .mapToObj(columnsByFeature::get)
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(column -> selectPresentRows(column).length))
        .orElse(null);
  }

  private static boolean hasEmptyValue(Aggregate aggregate) {
    return !aggregate.function().isArithmetic() || aggregate.function() == Aggregate.Function.SUM;
  }

  private TreeNode fitLeaf(int[] rows) {
    return new TreeNode.Leaf((float) training.observations().fitOffset(rows, 0));
  }

  private int[] selectPresentRows(int column) {
    return IntStream.range(0, training.observations().getCount())
        .filter(row -> getBin(column, row) > 0)
        .toArray();
  }

  private int getBin(int column, int row) {
    return training.columns().get(column).bins()[row] & 0xFF;
  }
}
