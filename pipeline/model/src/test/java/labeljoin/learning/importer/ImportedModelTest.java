package labeljoin.learning.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.model.Explanation;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Schema.Feature;
import labeljoin.learning.model.Artifacts;
import labeljoin.learning.model.Forest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fixtures come from {@code make_imported_models.py}. The property selects larger ones. */
class ImportedModelTest {
  private static final Path FIXTURES =
      Path.of(System.getProperty("labeljoin.imported", "src/test/fixtures/imported"));

  /** The order differs from the models'. */
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Feature("country", FeatureType.STRING, false),
              new Feature("mcc", FeatureType.INT64, false),
              new Feature("amount", FeatureType.FLOAT32, false),
              new Feature("distance", FeatureType.FLOAT64, false),
              new Feature("count", FeatureType.INT64, false),
              new Feature("is_new", FeatureType.BOOL, false),
              new Feature("channel", FeatureType.INT64, false)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "xgboost-pandas",
        "xgboost-codes",
        "lightgbm-pandas",
        "lightgbm-zero-as-missing",
        "lightgbm-forest"
      })
  void scoresAndContributionsMatchTheLibrary(String name) throws IOException {
    byte[] artifact = compileText(readFixture(name + ".model.gz"), SCHEMA).artifact();
    Model model = Artifacts.load(artifact, List.of());
    List<String> lines = readFixture(name + ".rows.gz").lines().toList();
    ObjectMapper mapper = new ObjectMapper();
    double maxError = 0;
    double maxContributionError = 0;
    for (String line : lines) {
      JsonNode row = mapper.readTree(line);
      double error =
          Math.abs(model.score(createRecord(row.path("features"))) - row.path("score").asDouble());
      maxError = Math.max(maxError, error);
      Explanation explanation = model.explainScore(createRecord(row.path("features")), SCHEMA);
      Map<String, Double> terms = new HashMap<>(explanation.contributions());
      terms.put("base", explanation.baseLogit());
      for (Map.Entry<String, JsonNode> expected : row.required("contributions").properties()) {
        double term = terms.getOrDefault(expected.getKey(), 0.0);
        maxContributionError =
            Math.max(maxContributionError, Math.abs(term - expected.getValue().asDouble()));
      }
    }
    System.out.printf(
        "%s: %d rows, %d artifact bytes, max error %.2g, of a contribution %.2g%n",
        name, lines.size(), artifact.length, maxError, maxContributionError);
    assertThat(lines).hasSizeGreaterThanOrEqualTo(300);
    assertThat(maxError).isLessThan(1e-6);
    assertThat(maxContributionError).isLessThan(1e-5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          xgboost-codes   | binary:logistic        | multi:softprob    | but is multi:softprob
          xgboost-codes   | "gbtree"               | "dart"            | booster must be gbtree
          xgboost-codes   | "num_target":"1"       | "num_target":"2"  | num_target must be 1
          xgboost-codes   | "feature_names"        | "other"           | no feature_names
          xgboost-codes   | "attributes":{}        | "attributes":{"best_iteration":"2"} | booster[:3]
          xgboost-codes   | "left_children":[1,    | "left_children":[0, | more than one parent
          xgboost-codes   | "split_conditions"     | "other"           | split_conditions of tree 0
          xgboost-codes   | "learner"              | "other"           | not dump_model
          xgboost-codes   | "learner"              | learner           | invalid JSON
          xgboost-codes   | "amount"               | "price"           | the cluster lacks: price
          xgboost-codes   | "channel"              | "country"         | no category names
          xgboost-pandas  | "version":[3,          | "version":[2,     | must be ASCII
          lightgbm-pandas | binary sigmoid:0.7     | regression        | but is regression
          lightgbm-pandas | is_linear=0            | is_linear=1       | linear_tree
          lightgbm-pandas | end of trees           | other             | truncated
          lightgbm-pandas | leaf_value=            | leaf_value=x      | malformed
          lightgbm-pandas | pandas_categorical:[   | pandas_categorical:[[1], | 3 lists for 2
          lightgbm-pandas | 5411,                  | "5411",           | feature mcc is int64
          lightgbm-pandas | "c1",                  | "c0",             | the same key
          lightgbm-pandas | tree                   | other             | neither XGBoost JSON nor
          """)
  void refusesByCause(String name, String original, String replacement, String expectedMessage)
      throws IOException {
    String text = readFixture(name + ".model.gz");
    assertThat(text).contains(original);
    assertRefused(text.replace(original, replacement), SCHEMA, expectedMessage);
  }

  @Test
  void aFloat32AmountIsOnTheSideOfALightgbmThresholdThatItsDecimalIs() throws IOException {
    String template =
        """
        tree
        objective=binary sigmoid:1
        feature_names=amount
        Tree=0
        num_leaves=2
        split_feature=0
        decision_type=2
        threshold=THRESHOLD
        left_child=-1
        right_child=-2
        leaf_value=-1 1
        end of trees
        """;
    ObjectMapper mapper = new ObjectMapper();
    for (int cents = -1000; cents < 6_500_000; cents += 3001) {
      double threshold = Math.nextUp(((cents - 1) / 100.0 + (cents + 1) / 100.0) / 2);
      byte[] artifact =
          compileText(template.replace("THRESHOLD", Double.toString(threshold)), SCHEMA).artifact();
      Model model = Artifacts.load(artifact, List.of());
      for (int offset = -1; offset <= 1; offset++) {
        double amount = (cents + offset) / 100.0;
        assertThat(model.score(createRecord(mapper.createObjectNode().put("amount", amount))) < 0.5)
            .as("amount %s, threshold %s", amount, threshold)
            .isEqualTo(amount <= threshold);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"amount, merchant_fraud_rate", "feature_amount, derived_merchant_fraud_rate"})
  void readsTheMerchantAndDerivedFeaturesByTheirOwnOrTheirExportedNames(
      String amount, String rate) {
    String text =
        """
        tree
        objective=binary sigmoid:1
        feature_names=%s %s merchant_id
        feature_infos=[0:9.5] [0:0.5] -1:0:1
        Tree=0
        num_leaves=4
        split_feature=0 1 2
        decision_type=2 2 1
        threshold=5.5 0.125 0
        left_child=-1 -2 -3
        right_child=1 2 -4
        leaf_value=1 2 3 4
        cat_boundaries=0 1
        cat_threshold=2
        end of trees
        pandas_categorical:[["first", "second"]]
        """
            .formatted(amount, rate);
    Forest forest = Artifacts.readForest(compileText(text, SCHEMA).artifact());
    PredictionRecord record = new PredictionRecord(SCHEMA);
    long[] keys = new long[3];
    record.setFloat32(2, 6);
    record.derivedFeatures[1] = 0.125f;
    assertThat(forest.computeMargin(record, 0, keys)).isEqualTo(2);
    record.derivedFeatures[1] = 0.25f;
    record.setMerchantId("second");
    assertThat(forest.computeMargin(record, 0, keys)).isEqualTo(3);
    record.setMerchantId("unlisted");
    assertThat(forest.computeMargin(record, 0, keys)).isEqualTo(4);
    assertThat(compileText(text, SCHEMA).loadModel().explainScore(record, SCHEMA).contributions())
        .containsOnlyKeys("amount", "merchant_fraud_rate", "merchant_id");
  }

  /**
   * Unlisted values go left and missing ones right, so a search over hashes would list them all.
   */
  @Test
  void aSplitsSizeDoesNotDependOnTheCategoriesThatItOmits() throws IOException {
    ObjectNode model =
        (ObjectNode)
            JsonMapper.builder()
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .build()
                .readTree(readFixture("xgboost-pandas.model.gz"));
    int expectedNodeCount = countNodes(model.toString());
    ArrayNode mccs = (ArrayNode) model.at("/learner/gradient_booster/model/cats/enc/6/values");
    IntStream.range(10_000, 140_000).forEach(mccs::add);

    assertThat(countNodes(model.toString())).isEqualTo(expectedNodeCount);
  }

  private static int countNodes(String text) {
    return Artifacts.readForest(compileText(text.replace("\"NaN\"", "NaN"), SCHEMA).artifact())
        .values()
        .length;
  }

  @Test
  void refusesARetiredFeature() throws IOException {
    List<Feature> features = new ArrayList<>(SCHEMA.features());
    features.set(0, new Feature("country", FeatureType.STRING, true));
    assertRefused(
        readFixture("lightgbm-pandas.model.gz"), new Schema(features), "country (retired)");
  }

  private static void assertRefused(String text, Schema schema, String expectedMessage) {
    assertThatThrownBy(() -> compileText(text, schema))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining(expectedMessage);
  }

  private static ImportedModel compileText(String text, Schema schema) {
    return ImportedModel.compileFile(text.getBytes(StandardCharsets.UTF_8), schema);
  }

  private static String readFixture(String name) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(FIXTURES.resolve(name)))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static PredictionRecord createRecord(JsonNode features) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    for (int index = 0; index < SCHEMA.features().size(); index++) {
      JsonNode value = features.get(SCHEMA.features().get(index).name());
      if (value != null) {
        switch (record.getType(index)) {
          case FLOAT32 -> record.setFloat32(index, value.floatValue());
          case FLOAT64 -> record.setFloat64(index, value.doubleValue());
          case INT64, BOOL -> record.setBits(index, value.longValue());
          case STRING -> record.setString(index, value.asText());
        }
      }
    }
    return record;
  }

  @Test
  void refusesAModelThatTheHeapCannotServe() {
    String tree =
        "Tree=0\nnum_leaves=2\nsplit_feature=0\ndecision_type=2\nthreshold=0.5\nleft_child=-1\nright_child=-2\nleaf_value=-1 0\n";
    byte[] file =
        ("tree\nobjective=binary sigmoid:1\nfeature_names=merchant_volume\n"
                + tree.repeat(1000)
                + "end of trees\n")
            .getBytes(StandardCharsets.UTF_8);
    Schema schema = new Schema(List.of());

    assertThat(ImportedModel.compileFile(file, schema, new ModelHeap(1 << 20, 0)).artifact())
        .isNotEmpty();
    assertThatThrownBy(() -> ImportedModel.compileFile(file, schema, new ModelHeap(1 << 19, 0)))
        .hasMessageContaining("more than 2912 nodes");
    assertThatThrownBy(() -> ImportedModel.compileFile(file, schema, new ModelHeap(1 << 20, 6000)))
        .hasMessageContaining("the limit for a heap of 1 MiB that holds 6000 nodes");
  }

  /** Release 0.3.1 served these on that heap. */
  @Test
  void aHeapOf512MibReplacesOneLargeModelByAnother() {
    assertThatCode(() -> new ModelHeap(512 << 20, 1_900_000).checkNodeCount(1_900_000))
        .doesNotThrowAnyException();
  }

  /** Release 3.2 omits the category names from {@code booster[:N]}. */
  @Test
  void refusesAnXgboostSliceThatHasLostItsCategories() {
    String text =
        """
        {"version": [3, 2, 0], "learner": {
          "feature_names": ["mcc"], "feature_types": ["c"],
          "objective": {"name": "binary:logistic"},
          "learner_model_param": {"base_score": "[5E-1]"},
          "gradient_booster": {"name": "gbtree", "model": {
            "cats": {"enc": [], "feature_segments": [], "sorted_idx": []},
            "trees": [{
              "left_children": [1, -1, -1], "right_children": [2, -1, -1],
              "split_indices": [0, 0, 0], "split_conditions": [0, -1, 1],
              "split_type": [1, 0, 0], "default_left": [0, 0, 0],
              "categories_nodes": [0], "categories_segments": [0],
              "categories_sizes": [1], "categories": [1]}]}}}}
        """;

    assertThatThrownBy(() -> compileText(text, SCHEMA)).isInstanceOf(ServiceException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 20, 63, 126, SourceModel.MAX_DEPTH})
  void theContributionsOfATreeOfAnyDepthAddUpToTheLogit(int depth) {
    assertThat(computeExplanationError(depth)).isLessThan(1e-5);
  }

  /** Explains a tree that splits one value of a one-hot encoding off at each level. */
  private static double computeExplanationError(int depth) {
    Function<IntFunction<Object>, String> formatSplits =
        getValue ->
            IntStream.range(0, depth)
                .mapToObj(split -> getValue.apply(split).toString())
                .collect(Collectors.joining(" "));
    String text =
        """
        tree
        objective=binary sigmoid:1
        feature_names=%s
        Tree=0
        num_leaves=%d
        split_feature=%s
        decision_type=%s
        threshold=%s
        left_child=%s
        right_child=%s
        leaf_value=%s -1
        leaf_count=%s 2400
        end of trees
        """
            .formatted(
                formatSplits.apply(split -> "f" + split),
                depth + 1,
                formatSplits.apply(split -> split),
                formatSplits.apply(_ -> 2),
                formatSplits.apply(_ -> 0.5),
                formatSplits.apply(split -> split + 1 < depth ? split + 1 : ~depth),
                formatSplits.apply(split -> ~split),
                formatSplits.apply(split -> split % 3),
                formatSplits.apply(_ -> 100));
    Schema schema =
        new Schema(
            IntStream.range(0, depth)
                .mapToObj(index -> new Feature("f" + index, FeatureType.INT64, false))
                .toList());
    PredictionRecord record = new PredictionRecord(schema);
    IntStream.range(0, depth).forEach(index -> record.setBits(index, 0));
    Model model = Artifacts.load(compileText(text, schema).artifact(), List.of());
    Explanation explanation = model.explainScore(record, schema);
    double score = model.score(record);
    double sum = explanation.contributions().values().stream().mapToDouble(term -> term).sum();
    return Math.abs(explanation.baseLogit() + sum - Math.log(score / (1 - score)));
  }
}
