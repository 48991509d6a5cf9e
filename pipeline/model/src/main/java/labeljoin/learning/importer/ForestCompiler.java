package labeljoin.learning.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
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
  private record ForestNode(int inputIndex, long lowKey, long highKey, int child, float value) {}

  private record Binding(int inputIndex, FeatureKeys keys) {}

  private final List<Input> inputs = new ArrayList<>();
  private final Map<Integer, Binding> bindingsByFeature = new HashMap<>();

  /** Children are compiled before their parents, and must follow them in the forest. */
  private final List<ForestNode> reversedNodes = new ArrayList<>();

  private ForestCompiler() {}

  static Forest compileModel(SourceModel model, Schema schema) {
    ForestCompiler compiler = new ForestCompiler();
    compiler.bindFeatures(model, schema);
    return compiler.compileTrees(model);
  }

  private void bindFeatures(SourceModel model, Schema schema) {
    NavigableSet<Integer> usedFeatures = new TreeSet<>();
    model.trees().forEach(tree -> collectFeatures(tree, usedFeatures));
    List<String> absentNames = new ArrayList<>();
    for (int feature : usedFeatures) {
      String name = model.featureNames().get(feature);
      int index = schema.features().stream().map(Schema.Feature::name).toList().indexOf(name);
      if (index < 0
          || schema.features().get(index).retired()
          || schema.features().get(index).retiring()) {
        absentNames.add(index < 0 ? name : name + " (retired)");
        continue;
      }
      FeatureKeys keys =
          new FeatureKeys(
              schema.features().get(index),
              model.categoriesByFeature().get(feature),
              model.roundsToFloat32());
      bindingsByFeature.put(feature, new Binding(inputs.size(), keys));
      inputs.add(new Input(Input.Kind.IMPORTED_FEATURE, index, null));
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
    IntStream.range(0, values.length).forEach(index -> values[index] = nodes.get(index).value());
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
        values);
  }

  /** Adds the descendants of {@code node}, and returns the node for its parents to add. */
  private ForestNode compileNode(Node node) {
    return switch (node) {
      case Leaf leaf -> new ForestNode(Forest.LEAF, 0, 0, 0, (float) leaf.value());
      case Split split -> {
        Binding binding = Objects.requireNonNull(bindingsByFeature.get(split.feature()));
        List<ForestNode> sides = List.of(compileNode(split.left()), compileNode(split.right()));
        long[] starts = binding.keys().findRangeStarts(split);
        yield compileRanges(
            binding.inputIndex(),
            starts,
            0,
            starts.length,
            split.goesLeft().test(Double.NaN) ? sides : sides.reversed());
      }
    };
  }

  /** Decides among the ranges from {@code from} to before {@code to}; range i has side i mod 2. */
  private ForestNode compileRanges(
      int inputIndex, long[] starts, int from, int to, List<ForestNode> sides) {
    ForestNode firstSide = sides.get(from % 2);
    ForestNode secondSide = sides.get((from + 1) % 2);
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

  private ForestNode addTest(
      int inputIndex, long lowKey, long highKey, ForestNode inside, ForestNode outside) {
    addNode(outside);
    return new ForestNode(inputIndex, lowKey, highKey, addNode(inside), 0);
  }

  private int addNode(ForestNode node) {
    if (reversedNodes.size() == MAX_NODE_COUNT) {
      throw ServiceException.invalid(
          "the model compiles to more than %d nodes; use fewer trees or categories"
              .formatted(MAX_NODE_COUNT));
    }
    reversedNodes.add(node);
    return reversedNodes.size() - 1;
  }
}
