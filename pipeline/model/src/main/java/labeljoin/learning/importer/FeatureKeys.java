package labeljoin.learning.importer;

import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.model.CategoryCodes;
import labeljoin.learning.model.Input;
import org.jspecify.annotations.Nullable;

/** Relates the {@link Input} keys of one feature to the values that a library's trees see. */
final class FeatureKeys {
  /** The key of positive infinity. Its complement is that of negative infinity. */
  private static final long INFINITY_KEY = Double.doubleToLongBits(Double.POSITIVE_INFINITY);

  private final Schema.Feature feature;
  private final boolean floating;
  private final boolean roundsToFloat32;
  private final Input input;

  /** {@code categories} is null if the trees see the value itself. */
  FeatureKeys(ModelColumn column, @Nullable List<JsonNode> categories, boolean roundsToFloat32) {
    this.roundsToFloat32 = roundsToFloat32;
    feature = column.feature();
    floating =
        categories == null
            && (feature.type() == FeatureType.FLOAT32 || feature.type() == FeatureType.FLOAT64);
    if (categories == null && feature.type() == FeatureType.STRING) {
      throw ServiceException.invalid(
          ("feature %s is a string, but the model has no category names for it; train on a pandas"
                  + " category column, with LightGBM or with XGBoost 3.1 or later")
              .formatted(feature.name()));
    }
    input =
        new Input(
            column.kind(),
            column.index(),
            null,
            true,
            categories == null ? null : indexCategories(categories));
  }

  Input getInput() {
    return input;
  }

  /** Returns what the trees see for {@code key}: NaN if it is missing or an unknown category. */
  private double getValue(long key) {
    if (key == Input.MISSING) {
      return Double.NaN;
    }
    if (!floating) {
      return roundsToFloat32 ? (double) (float) key : (double) key;
    }
    long finiteKey = Math.clamp(key, ~INFINITY_KEY, INFINITY_KEY);
    double value = Double.longBitsToDouble(finiteKey ^ (finiteKey >> 63 >>> 1));
    return roundsToFloat32 ? (float) value : value;
  }

  /**
   * Returns the first key of each range on which {@code split} changes its decision, ascending from
   * {@link Input#MISSING}. Successive ranges go to opposite sides.
   */
  long[] findRangeStarts(SourceModel.Split split) {
    LongArrayList candidates = LongArrayList.of(Input.MISSING + 1);
    for (double breakpoint : split.breakpoints()) {
      candidates.add(findFirstKey(value -> value >= breakpoint));
      candidates.add(findFirstKey(value -> value > breakpoint));
    }
    candidates.sort(null);
    LongArrayList starts = LongArrayList.of(Input.MISSING);
    boolean left = split.goesLeft().test(Double.NaN);
    for (long key : candidates.toLongArray()) {
      if (split.goesLeft().test(getValue(key)) != left) {
        starts.add(key);
        left = !left;
      }
    }
    return starts.toLongArray();
  }

  /** Returns the lowest key whose value meets the monotonic {@code condition}, or the highest. */
  private long findFirstKey(DoublePredicate condition) {
    long low = Input.MISSING + 1;
    long high = Long.MAX_VALUE;
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (condition.test(getValue(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private CategoryCodes indexCategories(List<JsonNode> categories) {
    Map<Long, Integer> codes = new TreeMap<>();
    for (JsonNode category : categories) {
      Integer other = codes.put(computeKey(category), codes.size());
      if (other != null) {
        throw ServiceException.invalid(
            "categories %s and %s of feature %s have the same key; merge or rename one"
                .formatted(categories.get(other), category, feature.name()));
      }
    }
    return new CategoryCodes(
        codes.keySet().stream().mapToLong(Long::longValue).toArray(),
        codes.values().stream().mapToInt(Integer::intValue).toArray());
  }

  private long computeKey(JsonNode category) {
    FeatureType type = feature.type();
    PredictionRecord record = new PredictionRecord(new FeatureType[] {type});
    if (type == FeatureType.STRING && category.isTextual()) {
      record.setString(0, category.asText());
    } else if (type == FeatureType.FLOAT32 && category.isNumber()) {
      record.setFloat32(0, category.floatValue());
    } else if (type == FeatureType.FLOAT64 && category.isNumber()) {
      record.setFloat64(0, category.doubleValue());
    } else if ((type == FeatureType.INT64 && category.canConvertToExactIntegral())
        || (type == FeatureType.BOOL && (category.isBoolean() || category.isIntegralNumber()))) {
      record.setBits(0, category.asLong());
    } else {
      throw ServiceException.invalid(
          "feature %s is %s, but the model has the category %s for it"
              .formatted(feature.name(), type.getPublicName(), category));
    }
    return new Input(Input.Kind.IMPORTED_FEATURE, 0, null).computeKey(record, 0);
  }
}
