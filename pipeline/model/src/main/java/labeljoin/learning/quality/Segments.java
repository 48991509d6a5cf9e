package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.core.join.Grouping;
import org.jspecify.annotations.Nullable;

/** Numbers the segments of a period by size. A number with many values is divided into deciles. */
public final class Segments {
  static final int MAX_COUNT = 256;
  static final int NONE = -1;

  private static final int MAX_FLOAT_VALUE_COUNT = 16;
  private static final int RANGE_COUNT = 10;

  /** The lowest value of each range, ascending; empty if each value is a segment. */
  private final Number[] rangeStarts;

  private final List<@Nullable Object> values;
  private final Map<@Nullable Object, Integer> indexes = new HashMap<>();
  private final String[] rangeNames;
  private final int omittedCount;

  public Segments(List<Payment> period) {
    rangeStarts = findRangeStarts(period);
    rangeNames = new String[rangeStarts.length];
    Arrays.setAll(rangeNames, this::formatRange);
    Map<@Nullable Object, Double> weights = new HashMap<>();
    period.forEach(payment -> weights.merge(getValue(payment), payment.weight(), Double::sum));
    List<Map.Entry<@Nullable Object, Double>> entries = new ArrayList<>(weights.entrySet());
    entries.sort(
        Comparator.comparingDouble((Map.Entry<@Nullable Object, Double> entry) -> -entry.getValue())
            .thenComparing(entry -> String.valueOf(entry.getKey())));
    values = new ArrayList<>();
    for (var entry : entries.subList(0, Math.min(MAX_COUNT, entries.size()))) {
      indexes.put(entry.getKey(), values.size());
      values.add(entry.getKey());
    }
    omittedCount = entries.size() - values.size();
  }

  /** Returns the grouping that has a group for each segment. */
  public Grouping createGrouping(int featureIndex) {
    return rangeStarts.length > 0
        ? new Grouping(
            featureIndex, List.of(), Arrays.stream(rangeStarts).map(Number::doubleValue).toList())
        : new Grouping(
            featureIndex,
            values.stream().filter(Objects::nonNull).map(String::valueOf).sorted().toList(),
            List.of());
  }

  /**
   * Returns each segment's element of {@code counts}, which is by group of {@link #createGrouping}.
   */
  public long[] selectCounts(Grouping grouping, long[] counts) {
    List<String> names = List.of(rangeNames);
    return values.stream()
        .mapToLong(
            value ->
                counts[
                    value == null || names.isEmpty()
                        ? grouping.findGroup(value)
                        : names.indexOf(value.toString())])
        .toArray();
  }

  List<@Nullable Object> listValues() {
    return values;
  }

  int getOmittedCount() {
    return omittedCount;
  }

  /** Returns the position of the payment's segment in {@link #listValues}, or {@link #NONE}. */
  int findIndex(Payment payment) {
    return indexes.getOrDefault(getValue(payment), NONE);
  }

  private @Nullable Object getValue(Payment payment) {
    if (rangeStarts.length == 0 || !(payment.segmentValue() instanceof Number number)) {
      return payment.segmentValue();
    }
    int index = rangeStarts.length - 1;
    while (index > 0 && rangeStarts[index].doubleValue() > number.doubleValue()) {
      index--;
    }
    return rangeNames[index];
  }

  private String formatRange(int index) {
    return "[%s, %s)"
        .formatted(
            rangeStarts[index], index + 1 < rangeStarts.length ? rangeStarts[index + 1] : "inf");
  }

  private static Number[] findRangeStarts(List<Payment> period) {
    // Frauds are oversampled, so they would move the deciles.
    List<Number> numbers =
        period.stream()
            .filter(payment -> !payment.hasHadFraudLabel())
            .map(Payment::segmentValue)
            .filter(Number.class::isInstance)
            .map(Number.class::cast)
            .toList();
    int maxValueCount =
        !numbers.isEmpty() && numbers.getFirst() instanceof Long
            ? MAX_COUNT
            : MAX_FLOAT_VALUE_COUNT;
    if (numbers.stream().distinct().limit(maxValueCount + 1L).count() <= maxValueCount) {
      return new Number[0];
    }
    List<Number> sorted =
        numbers.stream().sorted(Comparator.comparingDouble(Number::doubleValue)).toList();
    return IntStream.range(0, RANGE_COUNT)
        .mapToObj(index -> sorted.get((int) ((long) index * sorted.size() / RANGE_COUNT)))
        .distinct()
        .toArray(Number[]::new);
  }
}
