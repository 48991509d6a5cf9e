package labeljoin.learning.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Schema;
import labeljoin.learning.importer.SourceModel.Leaf;
import labeljoin.learning.importer.SourceModel.Node;
import labeljoin.learning.importer.SourceModel.Split;
import labeljoin.learning.model.Forest;
import labeljoin.learning.model.Input;

/**
 * Compiles a {@link SourceModel} to a {@link Forest}. A split whose sides are not one range of keys
 * and its complement becomes a binary search over its ranges, whose ends share the two subtrees.
 */
final class ForestCompiler {
  private static final int MAX_NODE_COUNT = 2_000_000;

  /** A node of the forest. {@code child} is an index in {@link #reversedNodes}. */
  private record ForestNode(
      int inputIndex, long lowKey, long highKey, int child, float value, float weight) {
    ForestNode withoutWeight() {
      return new ForestNode(inputIndex, lowKey, highKey, child, value, 0);
    }
  }

  private record Binding(int inputIndex, FeatureKeys keys) {}

  private final List<Input> inputs = new ArrayList<>();
  private final Map<Integer, Binding> bindingsByFeature = new HashMap<>();

  /** Children are compiled before their parents, and must follow them in the forest. */
  private final List<ForestNode> reversedNodes = new ArrayList<>();

  private final ModelHeap heap;

  private ForestCompiler(ModelHeap heap) {
    this.heap = heap;
  }

  static Forest compileModel(SourceModel model, Schema schema, ModelHeap heap) {
    ForestCompiler compiler = new ForestCompiler(heap);
    compiler.bindFeatures(model, schema);
    return compiler.compileTrees(model);
  }

  private void bindFeatures(SourceModel model, Schema schema) {
    NavigableSet<Integer> usedFeatures = new TreeSet<>();
    model.trees().forEach(tree -> collectFeatures(tree, usedFeatures));
    Map<String, ModelColumn> columns = ModelColumn.indexColumns(schema, model.featureNames());
    List<String> absentNames = new ArrayList<>();
    for (int feature : usedFeatures) {
      String name = model.featureNames().get(feature);
      ModelColumn column = columns.get(name);
      if (column == null || column.feature().retired() || column.feature().retiring()) {
        absentNames.add(column == null ? name : name + " (retired)");
        continue;
      }
      FeatureKeys keys =
          new FeatureKeys(
              column, model.categoriesByFeature().get(feature), model.roundsToFloat32());
      bindingsByFeature.put(feature, new Binding(inputs.size(), keys));
      inputs.add(keys.getInput());
    }
    if (!absentNames.isEmpty()) {
      throw ServiceException.invalid(
          "the model splits on features that the cluster lacks: " + String.join(", ", absentNames));
    }
  }

  static void collectFeatures(Node node, NavigableSet<Integer> features) {
    if (node instanceof Split split) {
      features.add(split.feature());
      collectFeatures(split.left(), features);
      collectFeatures(split.right(), features);
    }
  }

  private Forest compileTrees(SourceModel model) {
    List<Integer> reversedRoots = new ArrayList<>();
    for (Node tree : model.trees().reversed()) {
      reversedRoots.add(addNode(compileNode(tree)));
    }
    List<ForestNode> nodes = reversedNodes.reversed();
    int lastIndex = nodes.size() - 1;
    float[] values = new float[nodes.size()];
    float[] weights = new float[nodes.size()];
    for (int index = 0; index < nodes.size(); index++) {
      values[index] = nodes.get(index).value();
      weights[index] = nodes.get(index).weight();
    }
    return new Forest(
        model.intercept(),
        inputs,
        reversedRoots.reversed().stream().mapToInt(root -> lastIndex - root).toArray(),
        nodes.stream().mapToInt(ForestNode::inputIndex).toArray(),
        nodes.stream().mapToLong(ForestNode::lowKey).toArray(),
        nodes.stream().mapToLong(ForestNode::highKey).toArray(),
        nodes.stream()
            .mapToInt(node -> node.inputIndex() == Forest.LEAF ? 0 : lastIndex - node.child())
            .toArray(),
        values,
        weights);
  }

  /** Adds the descendants of {@code node}, and returns the node for its parents to add. */
  private ForestNode compileNode(Node node) {
    return switch (node) {
      case Leaf leaf ->
          new ForestNode(Forest.LEAF, 0, 0, 0, (float) leaf.value(), (float) leaf.weight());
      case Split split -> {
        Binding binding = Objects.requireNonNull(bindingsByFeature.get(split.feature()));
        List<ForestNode> sides = List.of(compileNode(split.left()), compileNode(split.right()));
        long[] starts = binding.keys().findRangeStarts(split);
        sides = split.goesLeft().test(Double.NaN) ? sides : sides.reversed();
        // A side that no key reaches still counts in an explanation.
        yield starts.length == 1
            ? addTest(
                binding.inputIndex(), Input.MISSING, Long.MAX_VALUE, sides.get(0), sides.get(1))
            : compileRanges(binding.inputIndex(), starts, 0, starts.length, sides);
      }
    };
  }

  /** Decides among the ranges from {@code from} to before {@code to}; range i has side i mod 2. */
  private ForestNode compileRanges(
      int inputIndex, long[] starts, int from, int to, List<ForestNode> sides) {
    ForestNode firstSide = getSide(sides, from);
    ForestNode secondSide = getSide(sides, from + 1);
    return switch (to - from) {
      case 1 -> firstSide;
      case 2 -> addTest(inputIndex, Input.MISSING, starts[from + 1] - 1, firstSide, secondSide);
      case 3 -> addTest(inputIndex, starts[from + 1], starts[from + 2] - 1, secondSide, firstSide);
      default -> {
        int middle = (from + to) >>> 1;
        yield addTest(
            inputIndex,
            Input.MISSING,
            starts[middle] - 1,
            compileRanges(inputIndex, starts, from, middle, sides),
            compileRanges(inputIndex, starts, middle, to, sides));
      }
    };
  }

  /** A side's first range has all of its weight, so the weights of a search add up. */
  private static ForestNode getSide(List<ForestNode> sides, int range) {
    return range < sides.size() ? sides.get(range) : sides.get(range % 2).withoutWeight();
  }

  private ForestNode addTest(
      int inputIndex, long lowKey, long highKey, ForestNode inside, ForestNode outside) {
    addNode(outside);
    return new ForestNode(
        inputIndex, lowKey, highKey, addNode(inside), 0, inside.weight() + outside.weight());
  }

  private int addNode(ForestNode node) {
    if (reversedNodes.size() == MAX_NODE_COUNT) {
      throw ServiceException.invalid(
          "the model compiles to more than %d nodes; use fewer trees or categories"
              .formatted(MAX_NODE_COUNT));
    }
    heap.checkNodeCount(reversedNodes.size() + 1);
    reversedNodes.add(node);
    return reversedNodes.size() - 1;
  }
}
