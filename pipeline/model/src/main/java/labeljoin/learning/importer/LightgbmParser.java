package labeljoin.learning.importer;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.DoublePredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.learning.importer.SourceModel.Leaf;
import labeljoin.learning.importer.SourceModel.Node;
import labeljoin.learning.importer.SourceModel.Split;

/** Reads the text that LightGBM's {@code save_model} writes. */
final class LightgbmParser {
  /** LightGBM reads a value of at most this magnitude as zero. */
  private static final double ZERO_THRESHOLD = 1e-35f;

  /** A threshold is the double after the mean of two doubles, which takes several roundings. */
  private static final int MAX_MIDPOINT_ERROR_ULPS = 4;

  private static final int CATEGORICAL_MASK = 1;
  private static final int DEFAULT_LEFT_MASK = 2;
  private static final int MISSING_TYPE_ZERO = 1;
  private static final int MISSING_TYPE_NAN = 2;

  private static final Pattern BINARY_OBJECTIVE = Pattern.compile("binary sigmoid:(\\S+)");
  private static final Pattern CATEGORICAL_PARAMETER =
      Pattern.compile("^\\[categorical_feature: ([0-9,]+)]$", Pattern.MULTILINE);
  private static final Pattern PANDAS_CATEGORIES = Pattern.compile("\npandas_categorical:([^\n]*)");
  static final String CATEGORY_ADVICE =
      "use the category dtype only for strings, unordered, and pass an int64 category as a plain"
          + " integer column; name both kinds in categorical_feature, and add the model's unused"
          + " features to the cluster";

  private final Map<String, String> fields;
  private final Map<String, double[]> arrays = new HashMap<>();
  private final TreeWalk walk;
  private final double leafScale;
  private final BitSet float32Features;

  private LightgbmParser(
      Map<String, String> fields, int treeIndex, double leafScale, BitSet float32Features) {
    this.float32Features = float32Features;
    this.fields = fields;
    this.leafScale = leafScale;
    walk = new TreeWalk(treeIndex);
  }

  static SourceModel parseModel(String text, Schema schema) throws JsonProcessingException {
    int treesEnd = text.indexOf("\nend of trees");
    if (treesEnd < 0 || (text.contains("\nparameters:") && !text.contains("\nend of parameters"))) {
      throw ServiceException.invalid("the LightGBM model is truncated");
    }
    List<Map<String, String>> stateEntries =
        Arrays.stream(text.substring(0, treesEnd).split("\nTree="))
            .map(LightgbmParser::parseFields)
            .toList();
    Map<String, String> header = stateEntries.getFirst();
    double leafScale =
        parseSigmoid(header.getOrDefault("objective", "custom"))
            / (header.containsKey("average_output") ? stateEntries.size() - 1 : 1);
    List<String> names = List.of(getField(header, "feature_names").split(" "));
    BitSet float32Features = new BitSet();
    Map<String, FeatureType> typesByName = new HashMap<>();
    ModelColumn.indexColumns(schema, names)
        .forEach((name, column) -> typesByName.put(name, column.feature().type()));
    IntStream.range(0, names.size())
        .filter(index -> typesByName.get(names.get(index)) == FeatureType.FLOAT32)
        .forEach(float32Features::set);
    List<Node> trees = new ArrayList<>();
    for (Map<String, String> stateKey : stateEntries.subList(1, stateEntries.size())) {
      if (!stateKey.getOrDefault("is_linear", "0").equals("0")) {
        throw ServiceException.invalid("linear_tree must be false, since leaves are constants");
      }
      int root = getField(stateKey, "num_leaves").equals("1") ? ~0 : 0;
      trees.add(
          new LightgbmParser(stateKey, trees.size(), leafScale, float32Features)
              .parseNode(root, 0));
    }
    return new SourceModel(
        "lightgbm",
        names,
        parseCategories(header, text.substring(treesEnd), typesByName, trees),
        /* roundsToFloat32= */ false,
        0,
        trees);
  }

  private static Map<String, String> parseFields(String stateKey) {
    Map<String, String> fields = new HashMap<>();
    stateKey
        .lines()
        .map(line -> line.split("=", 2))
        .forEach(parts -> fields.put(parts[0], parts.length == 2 ? parts[1] : ""));
    return fields;
  }

  private static String getField(Map<String, String> fields, String name) {
    String value = fields.get(name);
    if (value == null) {
      throw ServiceException.invalid("the LightGBM model lacks the field " + name);
    }
    return value;
  }

  private static double parseSigmoid(String objective) {
    Matcher binary = BINARY_OBJECTIVE.matcher(objective);
    if (binary.matches()) {
      return Double.parseDouble(binary.group(1));
    }
    if (objective.equals("cross_entropy")) {
      return 1;
    }
    throw ServiceException.invalid(
        "objective must be binary or cross_entropy, but is " + objective);
  }

  /** The file lists the values of pandas' category columns in order, without the columns' names. */
  private static Map<Integer, List<JsonNode>> parseCategories(
      Map<String, String> header,
      String trailer,
      Map<String, FeatureType> typesByName,
      List<Node> trees)
      throws JsonProcessingException {
    Matcher pandas = PANDAS_CATEGORIES.matcher(trailer);
    JsonNode lists = new ObjectMapper().readTree(pandas.find() ? pandas.group(1) : "null");
    Map<Integer, List<JsonNode>> categoriesByFeature = new HashMap<>();
    if (lists.isEmpty()) {
      return categoriesByFeature;
    }
    NavigableSet<Integer> features = new TreeSet<>();
    Matcher parameter = CATEGORICAL_PARAMETER.matcher(trailer);
    if (parameter.find()) {
      Arrays.stream(parameter.group(1).split(",")).map(Integer::valueOf).forEach(features::add);
    }
    List<String> ranges = List.of(getField(header, "feature_infos").split(" "));
    IntStream.range(0, ranges.size())
        .filter(index -> !ranges.get(index).startsWith("[") && !ranges.get(index).equals("none"))
        .forEach(features::add);
    List<String> names = List.of(getField(header, "feature_names").split(" "));
    NavigableSet<Integer> owners = new TreeSet<>(features);
    if (lists.size() < owners.size()) {
      // A plain integer column has no list, and a string cannot be one.
      owners.removeIf(feature -> typesByName.get(names.get(feature)) != FeatureType.STRING);
    }
    if (owners.size() != lists.size()) {
      throw ServiceException.invalid(
          "pandas_categorical has %d lists for %d categorical features; %s"
              .formatted(lists.size(), features.size(), CATEGORY_ADVICE));
    }
    List<List<JsonNode>> categoryLists =
        lists.valueStream().map(list -> list.valueStream().toList()).toList();
    for (int feature : owners) {
      categoriesByFeature.put(feature, categoryLists.get(categoriesByFeature.size()));
    }
    NavigableSet<Integer> usedFeatures = new TreeSet<>();
    trees.forEach(tree -> ForestCompiler.collectFeatures(tree, usedFeatures));
    new CategoryAssignment(names, ranges, features, categoryLists, typesByName)
        .checkUnique(owners, usedFeatures);
    return categoriesByFeature;
  }

  /** A negative {@code node} is the complement of a leaf's index. */
  private Node parseNode(int node, int depth) {
    walk.visitNode(node, depth);
    if (node < 0) {
      return new Leaf(
          getNumber("leaf_value", ~node) * leafScale,
          depth > 0 && fields.containsKey("leaf_count") ? getNumber("leaf_count", ~node) : 1);
    }
    int feature = (int) getNumber("split_feature", node);
    int decisionType = (int) getNumber("decision_type", node);
    double threshold = getNumber("threshold", node);
    Node left = parseNode((int) getNumber("left_child", node), depth + 1);
    Node right = parseNode((int) getNumber("right_child", node), depth + 1);
    if ((decisionType & CATEGORICAL_MASK) == 0) {
      threshold = float32Features.get(feature) ? alignToFloat32(threshold) : threshold;
      return new Split(
          feature,
          createNumericalRule(decisionType, threshold),
          new double[] {threshold, -ZERO_THRESHOLD, ZERO_THRESHOLD},
          left,
          right);
    }
    BitSet categories = parseCategorySet((int) threshold);
    // The cast truncates, so category 0 starts above -1.
    return new Split(
        feature,
        value -> value > -1 && categories.get((int) value),
        categories.stream()
            .flatMap(category -> IntStream.of(category == 0 ? -1 : category, category + 1))
            .asDoubleStream()
            .toArray(),
        left,
        right);
  }

  /**
   * A model of float64 amounts has thresholds such as 12.34, and the float32 that stands for that
   * amount may be on the other side. Returns a threshold that puts it on the side of the decimal. A
   * model of float32 values has no such threshold, and is unchanged.
   */
  private static double alignToFloat32(double threshold) {
    float nearest = (float) threshold;
    double decimal = Double.parseDouble(Float.toString(nearest));
    if (Math.abs(decimal - threshold) <= MAX_MIDPOINT_ERROR_ULPS * Math.ulp(threshold)) {
      return decimal <= threshold ? nearest : Math.nextDown((double) nearest);
    }
    return threshold;
  }

  private static DoublePredicate createNumericalRule(int decisionType, double threshold) {
    int missingType = (decisionType >> 2) & 3;
    boolean defaultLeft = (decisionType & DEFAULT_LEFT_MASK) != 0;
    return value -> {
      if (Double.isNaN(value) && missingType == MISSING_TYPE_NAN) {
        return defaultLeft;
      }
      if (Double.isNaN(value) || Math.abs(value) <= ZERO_THRESHOLD) {
        return missingType == MISSING_TYPE_ZERO ? defaultLeft : threshold >= 0;
      }
      return value <= threshold;
    };
  }

  private BitSet parseCategorySet(int setIndex) {
    int start = (int) getNumber("cat_boundaries", setIndex);
    int end = (int) getNumber("cat_boundaries", setIndex + 1);
    BitSet categories = new BitSet();
    for (int index = start; index < end; index++) {
      for (long word = (long) getNumber("cat_threshold", index); word != 0; word &= word - 1) {
        categories.set((index - start) * Integer.SIZE + Long.numberOfTrailingZeros(word));
      }
    }
    return categories;
  }

  private double getNumber(String arrayName, int index) {
    double[] array =
        arrays.computeIfAbsent(
            arrayName,
            name ->
                Arrays.stream(getField(fields, name).split(" "))
                    .mapToDouble(word -> Double.parseDouble(word.replace("inf", "Infinity")))
                    .toArray());
    if (index < 0 || index >= array.length) {
      throw ServiceException.invalid(arrayName + " of a tree has no number at index " + index);
    }
    return array[index];
  }
}
