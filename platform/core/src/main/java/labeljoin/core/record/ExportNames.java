package labeljoin.core.record;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/**
 * Names the columns of features in a Parquet export, under which an imported model may read them.
 * Prefixes keep them apart from the fixed columns. Add each kind in the order of the schema.
 */
public final class ExportNames {
  private final Set<String> usedNames = new HashSet<>();

  public String addCallerFeature(String name) {
    return reserveName("feature_" + name);
  }

  /** The {@link DerivedFeatures} precede the aggregates. */
  public String addDerivedFeature(String name) {
    return reserveName("derived_" + name);
  }

  /**
   * DuckDB, Spark and most SQL engines ignore the case of column names, so a name that repeats an
   * earlier one in another case gets a number. Features are only appended, so no column is renamed
   * later.
   */
  private String reserveName(String name) {
    String candidate = name;
    for (int number = 2; !usedNames.add(candidate.toLowerCase(Locale.ROOT)); number++) {
      candidate = name + "_" + number;
    }
    return candidate;
  }
}
