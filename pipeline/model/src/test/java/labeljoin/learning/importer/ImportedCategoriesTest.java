package labeljoin.learning.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Schema.Feature;
import labeljoin.learning.model.Artifacts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportedCategoriesTest {
  @ParameterizedTest
  @CsvSource({"-1:4111:5411,has the code 5411", "-1:0:1,also fits feature tier"})
  void refusesAListThatMayBelongToAnOrderedColumn(String codes, String expectedMessage) {
    assertThatThrownBy(() -> compileModel(createSchema(FeatureType.INT64), codes, "[1, 2, 3]"))
        .isInstanceOf(ServiceException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[0:2]", "[1:3]", "none"})
  void refusesAListThatFitsAnOrderedColumnWithUnusedCategories(String tierRange) {
    assertThatThrownBy(
            () ->
                compileModel(createSchema(FeatureType.INT64), tierRange, "-1:0:1", "[1, 2, 3, 4]"))
        .hasMessageContaining("also fits feature tier");
  }

  @ParameterizedTest
  @CsvSource({"INT64,[0:4]", "INT64,[-1:2]", "FLOAT32,[0:2.5]", "BOOL,[0:1]"})
  void acceptsANumericListThatFitsNoOtherFeature(FeatureType tierType, String tierRange) {
    Schema schema =
        new Schema(
            List.of(
                new Feature("tier", tierType, false),
                new Feature("category", FeatureType.INT64, false)));
    PredictionRecord record = new PredictionRecord(schema);
    record.setBits(1, 1);
    assertThat(compileModel(schema, tierRange, "-1:0:1", "[1, 2, 3, 4]").score(record))
        .isGreaterThan(0.7f);
  }

  @Test
  void refusesEveryAmbiguousList() {
    Schema schema = createSchema(FeatureType.INT64);
    assertThatThrownBy(() -> compileModel(schema, "[0:2]", "-1:0:1", "[0, 1, 2]"))
        .isInstanceOf(ServiceException.class);
    assertThatThrownBy(() -> compileModel(schema, "[0:1]", "-1:0:1:2", "[1, 2, 3]"))
        .isInstanceOf(ServiceException.class);
  }

  @Test
  void refusesAListOfStringsThatMayBelongToAnUnusedFeature() {
    Schema schema = createSchema(FeatureType.STRING);
    String lists = "[\"app\", \"web\"], [\"DE\", \"FR\"]";
    assertThatThrownBy(
            () -> compileFile(schema, "channel category tier", "[0:1] -1:0:1 -1:0:1", lists))
        .hasMessageContaining("also fits feature category");
  }

  /** The two names have the same 32-bit hash. */
  @ParameterizedTest
  @ValueSource(strings = {"merchant-16187", "other"})
  void separatesCategoriesWithEqualShortHashes(String secondCategory) {
    Schema schema = createSchema(FeatureType.STRING);
    Model model =
        compileModel(schema, "-1:0:1", "[\"merchant-12186\", \"%s\"]".formatted(secondCategory));
    PredictionRecord record = new PredictionRecord(schema);

    record.setString(1, "merchant-12186");
    assertThat(model.score(record)).isGreaterThan(0.7f);
    record.setString(1, "merchant-16187");
    assertThat(model.score(record)).isLessThan(0.3f);
  }

  /** The first file is also that of a plain {@code category} and an ordered {@code tier}. */
  @Test
  void acceptsTheAdvisedFormOfAnIntegerCategoryBetweenAStringCategoryAndACount() {
    Schema schema =
        new Schema(
            List.of(
                new Feature("channel", FeatureType.STRING, false),
                new Feature("category", FeatureType.INT64, false),
                new Feature("tier", FeatureType.INT64, false)));
    String lists = "[\"app\", \"web\"], [4111, 5411, 5812]";

    assertThatThrownBy(
            () -> compileFile(schema, "channel category tier", "-1:0:1 -1:0:1:2 [0:2]", lists))
        .hasMessageContaining("pass an int64 category as a plain integer column");

    Model model =
        compileFile(
            schema, "channel category tier", "-1:0:1 -1:0:4111:5411 [0:2]", "[\"app\", \"web\"]");
    PredictionRecord record = new PredictionRecord(schema);
    record.setBits(1, 0);
    assertThat(model.score(record)).isGreaterThan(0.7f);
    record.setBits(1, 4111);
    assertThat(model.score(record)).isLessThan(0.3f);
  }

  private static Schema createSchema(FeatureType categoryType) {
    return new Schema(
        List.of(
            new Feature("tier", FeatureType.INT64, false),
            new Feature("category", categoryType, false)));
  }

  private static Model compileModel(Schema schema, String codes, String categories) {
    return compileModel(schema, "[0:2]", codes, categories);
  }

  private static Model compileModel(
      Schema schema, String tierRange, String codes, String categories) {
    return compileFile(schema, "tier category", tierRange + " " + codes, categories);
  }

  /** Returns a model that gives the code 0 a high score, and has a slight split on the tier. */
  private static Model compileFile(Schema schema, String names, String ranges, String categories) {
    String text =
        """
        tree
        objective=binary sigmoid:1
        feature_names=%s
        feature_infos=%s
        Tree=0
        num_leaves=2
        split_feature=1
        decision_type=1
        threshold=0
        left_child=-1
        right_child=-2
        leaf_value=1 -1
        cat_boundaries=0 1
        cat_threshold=1
        Tree=1
        num_leaves=2
        split_feature=%d
        decision_type=0
        threshold=0.5
        left_child=-1
        right_child=-2
        leaf_value=0 0.01

        end of trees
        pandas_categorical:[%s]
        """
            .formatted(names, ranges, List.of(names.split(" ")).indexOf("tier"), categories);
    return Artifacts.load(
        ImportedModel.compileFile(text.getBytes(StandardCharsets.UTF_8), schema).artifact(),
        List.of());
  }
}
