package labeljoin.learning.model;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.model.Explanation;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.jspecify.annotations.Nullable;

/** Turns the {@link TreeShap} values of a forest's inputs into an {@link Explanation}. */
final class ScoreExplainer {
  /** Less than this between the logits of a margin and of its float32 score is ignored. */
  private static final double MAX_ROUNDING_ERROR = 1e-4;

  private ScoreExplainer() {}

  /** Explains the score that {@code forest} serves for {@code record}. */
  static Explanation explainScore(Forest forest, PredictionRecord record, Schema schema) {
    List<@Nullable String> inputNames =
        forest.inputs().stream().<@Nullable String>map(input -> findName(input, schema)).toList();
    List<String> names = inputNames.stream().flatMap(Stream::ofNullable).distinct().toList();
    long[] keys = new long[inputNames.size()];
    double margin = forest.computeMargin(record, Long.MAX_VALUE, keys);
    int[] features =
        inputNames.stream()
            .mapToInt(name -> name == null ? TreeShap.CONSTANT : names.indexOf(name))
            .toArray();
    TreeShap shap = new TreeShap(forest, keys, features, names.size());
    Map<String, Double> contributions = new LinkedHashMap<>();
    IntStream.range(0, names.size())
        .boxed()
        .sorted(Comparator.comparingDouble(index -> -Math.abs(shap.getContribution(index))))
        .forEach(index -> contributions.put(names.get(index), shap.getContribution(index)));
    // A score near 0 or 1 is clamped or coarsely rounded, and the sum must be its own logit.
    double score = ForestModel.toProbability(margin);
    double error = StrictMath.log(score / (1 - score)) - margin;
    return new Explanation(
        shap.getBase() + (Math.abs(error) > MAX_ROUNDING_ERROR ? error : 0), contributions);
  }

  /** Returns null for an input that is no feature. */
  private static @Nullable String findName(Input input, Schema schema) {
    return switch (input.kind()) {
      case FEATURE, IMPORTED_FEATURE -> schema.features().get(input.index()).name();
      case DERIVED_FEATURE -> DerivedFeatures.NAMES.get(input.index());
      case MERCHANT -> "merchant_id";
      case EVENT_TIME, PAYMENT_HASH -> null;
    };
  }
}
