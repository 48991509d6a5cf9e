package labeljoin.core.join;

import java.util.Collections;
import java.util.List;
import labeljoin.core.record.PredictionRecord;
import org.jspecify.annotations.Nullable;

/**
 * Divides records into groups by one feature: one for each of {@code values} or of {@code
 * rangeStarts}, and a last one for a missing value. At most one of the lists has elements.
 *
 * @param featureIndex or {@link #MERCHANT_ID}
 * @param values the ascending strings of {@link #readValue}'s results
 * @param rangeStarts ascending. The first range also has the numbers below its start
 */
public record Grouping(int featureIndex, List<String> values, List<Double> rangeStarts) {
  public static final int MERCHANT_ID = -1;

  /** Returns a string, a boolean or a number of the feature's type, or null if it is missing. */
  public static @Nullable Object readValue(PredictionRecord record, int featureIndex) {
    if (featureIndex == MERCHANT_ID) {
      return record.getMerchantId();
    }
    if (!record.isPresent(featureIndex)) {
      return null;
    }
    return switch (record.getType(featureIndex)) {
      case STRING -> record.getString(featureIndex);
      case BOOL -> Boolean.valueOf(record.getBits(featureIndex) != 0);
      case INT64 -> Long.valueOf(record.getBits(featureIndex));
      case FLOAT32 -> Float.valueOf((float) record.getNumber(featureIndex));
      case FLOAT64 -> Double.valueOf(record.getNumber(featureIndex));
    };
  }

  public int countGroups() {
    return values.size() + rangeStarts.size() + 1;
  }

  /** Returns the group of a result of {@link #readValue}, or a negative number if it has none. */
  public int findGroup(@Nullable Object value) {
    if (value == null) {
      return countGroups() - 1;
    }
    if (rangeStarts.isEmpty()) {
      return Collections.binarySearch(values, value.toString());
    }
    int group = rangeStarts.size() - 1;
    while (group > 0 && rangeStarts.get(group) > ((Number) value).doubleValue()) {
      group--;
    }
    return group;
  }
}
