package labeljoin.learning.importer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;

/**
 * Another library's trees, whose leaves and intercept sum to the log-odds of fraud.
 *
 * @param categoriesByFeature the values of each feature that the trees see as an index in that list
 * @param roundsToFloat32 whether the library rounds each input to a float32
 */
record SourceModel(
    String format,
    List<String> featureNames,
    Map<Integer, List<JsonNode>> categoriesByFeature,
    boolean roundsToFloat32,
    double intercept,
    List<Node> trees) {
  /** Bounds the recursion over a tree. */
  static final int MAX_DEPTH = 200;

  sealed interface Node {}

  /** {@code weight} is that of the training rows, by which the library explains a score. */
  record Leaf(double value, double weight) implements Node {}

  /**
   * A decision on one feature.
   *
   * @param goesLeft the library's own rule. A missing value is NaN
   * @param breakpoints {@code goesLeft} is constant on each open interval between these values
   */
  record Split(int feature, DoublePredicate goesLeft, double[] breakpoints, Node left, Node right)
      implements Node {}
}
