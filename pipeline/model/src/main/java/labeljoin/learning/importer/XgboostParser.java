package labeljoin.learning.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.learning.importer.SourceModel.Leaf;
import labeljoin.learning.importer.SourceModel.Node;
import labeljoin.learning.importer.SourceModel.Split;

/** Reads the JSON that XGBoost's {@code save_model} writes. */
final class XgboostParser {
  private static final Set<String> OBJECTIVES = Set.of("binary:logistic", "reg:logistic");

  private final JsonNode tree;
  private final TreeWalk walk;
  private final Map<Integer, int[]> categoriesByNode = new HashMap<>();

  private XgboostParser(JsonNode tree, int treeIndex) {
    this.tree = tree;
    walk = new TreeWalk(treeIndex);
    for (int index = 0; index < tree.path("categories_nodes").size(); index++) {
      int start = getNumber("categories_segments", index).intValue();
      categoriesByNode.put(
          getNumber("categories_nodes", index).intValue(),
          IntStream.range(start, start + getNumber("categories_sizes", index).intValue())
              .map(offset -> getNumber("categories", offset).intValue())
              .sorted()
              .toArray());
    }
  }

  static SourceModel parseModel(JsonNode root) {
    JsonNode learner = root.path("learner");
    if (!learner.isObject()) {
      throw ServiceException.invalid(
          "the JSON has no member learner; write it with XGBoost's save_model, not dump_model");
    }
    requireSupported(learner);
    JsonNode model = learner.path("gradient_booster").path("model");
    List<Node> trees = new ArrayList<>();
    for (JsonNode tree : model.required("trees")) {
      trees.add(new XgboostParser(tree, trees.size()).parseNode(0, 0));
    }
    int[] version = root.path("version").valueStream().mapToInt(JsonNode::asInt).toArray();
    boolean hasCategoryFixes = Arrays.compare(version, new int[] {3, 4, 2}) >= 0;
    Map<Integer, List<JsonNode>> categoriesByFeature =
        parseCategories(model.path("cats").path("enc"), hasCategoryFixes);
    if (Arrays.compare(version, new int[] {3, 1}) >= 0
        && !hasCategoryFixes
        && categoriesByFeature.isEmpty()
        && learner
            .path("feature_types")
            .valueStream()
            .anyMatch(type -> type.asText().equals("c"))) {
      throw ServiceException.invalid(
          "feature_types has a categorical feature, but cats has no category values, which"
              + " booster[:N] and save_best drop before XGBoost 3.4.2; train on pandas category"
              + " columns for exactly N rounds, or train with a later release");
    }
    // From release 3.1 on, it is a list of one number.
    double baseScore =
        Float.parseFloat(
            learner
                .requiredAt("/learner_model_param/base_score")
                .asText()
                .replaceAll("[\\[\\]]", ""));
    return new SourceModel(
        "xgboost",
        learner.path("feature_names").valueStream().map(JsonNode::asText).toList(),
        categoriesByFeature,
        /* roundsToFloat32= */ true,
        StrictMath.log(baseScore / (1 - baseScore)),
        trees);
  }

  private static void requireSupported(JsonNode learner) {
    String objective = learner.at("/objective/name").asText();
    if (!OBJECTIVES.contains(objective)) {
      throw ServiceException.invalid(
          "objective must be binary:logistic or reg:logistic, but is " + objective);
    }
    JsonNode booster = learner.path("gradient_booster");
    String boosterName =
        booster.findPath("weight_drop").isEmpty() ? booster.path("name").asText() : "dart";
    if (!boosterName.equals("gbtree")) {
      throw ServiceException.invalid("booster must be gbtree, but is " + boosterName);
    }
    int targetCount = learner.at("/learner_model_param/num_target").asInt(1);
    if (targetCount != 1) {
      throw ServiceException.invalid("num_target must be 1, but is " + targetCount);
    }
    if (learner.path("feature_names").isEmpty()) {
      throw ServiceException.invalid(
          "the model has no feature_names; set booster.feature_names before save_model");
    }
    int roundCount =
        booster.at("/model/trees").size()
            / Math.max(1, booster.at("/model/gbtree_model_param/num_parallel_tree").asInt());
    int bestRoundCount = learner.at("/attributes/best_iteration").asInt(roundCount - 1) + 1;
    if (bestRoundCount < roundCount) {
      throw ServiceException.invalid(
          ("best_iteration selects %d of %d rounds, which XGBClassifier obeys and Booster.predict"
                  + " ignores; save booster[:%d] or booster[:%d] to choose. With category columns and"
                  + " XGBoost before 3.4.2, train for that many rounds without early stopping instead")
              .formatted(bestRoundCount, roundCount, bestRoundCount, roundCount));
    }
  }

  /** Strings are stored as one array of UTF-8 bytes, with offsets. */
  private static Map<Integer, List<JsonNode>> parseCategories(
      JsonNode encodings, boolean supportsUtf8) {
    Map<Integer, List<JsonNode>> categoriesByFeature = new HashMap<>();
    for (int feature = 0; feature < encodings.size(); feature++) {
      JsonNode values = encodings.path(feature).path("values");
      JsonNode offsets = encodings.path(feature).path("offsets");
      if (!offsets.isEmpty()) {
        categoriesByFeature.put(feature, decodeStrings(values, offsets, supportsUtf8));
      } else if (!values.isEmpty()) {
        categoriesByFeature.put(feature, values.valueStream().toList());
      }
    }
    return categoriesByFeature;
  }

  private static List<JsonNode> decodeStrings(
      JsonNode values, JsonNode offsets, boolean supportsUtf8) {
    byte[] bytes = new byte[values.size()];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) values.path(index).asInt();
      if (bytes[index] < 0 && !supportsUtf8) {
        throw ServiceException.invalid(
            "category names must be ASCII before XGBoost 3.4.2, which may store others with wrong"
                + " offsets; rename them, or train with a later release");
      }
    }
    List<JsonNode> strings = new ArrayList<>();
    for (int index = 1; index < offsets.size(); index++) {
      int start = offsets.path(index - 1).asInt();
      int length = offsets.path(index).asInt() - start;
      strings.add(new TextNode(new String(bytes, start, length, StandardCharsets.UTF_8)));
    }
    return strings;
  }

  private Node parseNode(int node, int depth) {
    walk.visitNode(node, depth);
    float condition = getNumber("split_conditions", node).floatValue();
    int leftChild = getNumber("left_children", node).intValue();
    if (leftChild == -1) {
      return new Leaf(condition, tree.path("sum_hessian").path(node).asDouble(1));
    }
    int feature = getNumber("split_indices", node).intValue();
    boolean defaultLeft = tree.required("default_left").required(node).asBoolean();
    Node left = parseNode(leftChild, depth + 1);
    Node right = parseNode(getNumber("right_children", node).intValue(), depth + 1);
    if (tree.path("split_type").path(node).asInt() == 0) {
      return new Split(
          feature,
          value -> Double.isNaN(value) ? defaultLeft : value < condition,
          new double[] {condition},
          left,
          right);
    }
    int[] categories = categoriesByNode.getOrDefault(node, new int[0]);
    return new Split(
        feature,
        value ->
            Double.isNaN(value)
                ? defaultLeft
                : value < 0 || Arrays.binarySearch(categories, (int) value) < 0,
        Arrays.stream(categories)
            .flatMap(category -> IntStream.of(category, category + 1))
            .asDoubleStream()
            .toArray(),
        left,
        right);
  }

  private Number getNumber(String arrayName, int index) {
    JsonNode element = tree.path(arrayName).path(index);
    if (!element.isNumber()) {
      throw ServiceException.invalid(
          "%s of tree %s has no number at index %d".formatted(arrayName, tree.path("id"), index));
    }
    return element.numberValue();
  }
}
