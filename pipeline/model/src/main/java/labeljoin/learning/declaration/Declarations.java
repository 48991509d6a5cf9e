package labeljoin.learning.declaration;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has stated about the label sources, by source name. Labels show these facts
 * late or never. They apply to past payments too.
 */
public record Declarations(Map<String, ReportCalendar> calendars, Map<String, Coverage> coverages) {
  public static final Declarations NONE = new Declarations(Map.of(), Map.of());

  /** Sorts the maps, so that equal declarations have the same bytes. */
  public Declarations {
    calendars = Collections.unmodifiableMap(new TreeMap<>(calendars));
    coverages = Collections.unmodifiableMap(new TreeMap<>(coverages));
  }

  /** Replaces the calendar of {@code source}; null removes it. */
  public Declarations withCalendar(String source, @Nullable ReportCalendar calendar) {
    return new Declarations(replaceEntry(calendars, source, calendar), coverages);
  }

  /** Replaces the coverage of {@code source}; null removes it. */
  public Declarations withCoverage(String source, @Nullable Coverage coverage) {
    return new Declarations(calendars, replaceEntry(coverages, source, coverage));
  }

  /** Adds {@code merchantId} to the merchants that {@code source} is declared to omit. */
  public Declarations withOmission(String source, String merchantId) {
    Coverage coverage = coverages.getOrDefault(source, new Coverage(false, List.of()));
    return withCoverage(
        source,
        new Coverage(
            false, Stream.concat(coverage.merchantIds().stream(), Stream.of(merchantId)).toList()));
  }

  /** Returns false if {@code source} is declared not to report the fraud of {@code merchantId}. */
  public boolean coversMerchant(String source, String merchantId) {
    Coverage coverage = coverages.get(source);
    return coverage == null || coverage.coversMerchant(merchantId);
  }

  private static <V> Map<String, V> replaceEntry(
      Map<String, V> map, String key, @Nullable V value) {
    Map<String, V> copy = new TreeMap<>(map);
    copy.compute(key, (_, _) -> value);
    return copy;
  }
}
