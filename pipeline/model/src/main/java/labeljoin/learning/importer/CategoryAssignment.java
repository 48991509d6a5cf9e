package labeljoin.learning.importer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import labeljoin.core.record.FeatureType;

/**
 * Checks the assignment of a LightGBM file's category lists to its categorical features.
 *
 * <p>The lists are those of pandas' category columns, in order and without names. Such a column is
 * a numerical feature if it is ordered or not in {@code categorical_feature}, and a categorical
 * feature may be a plain integer column. So every order-preserving assignment that fits the
 * features' ranges and types must give the same scores.
 */
final class CategoryAssignment {
  private static final Pattern INTEGER_RANGE = Pattern.compile("\\[\\d+:(\\d{1,9})]");

  private final List<String> names;
  private final NavigableSet<Integer> categoricalFeatures;
  private final List<List<JsonNode>> lists;
  private final Map<String, FeatureType> typesByName;

  /** By feature: its highest value, or {@link Integer#MAX_VALUE} if its values are no codes. */
  private final int[] maxCodes;

  CategoryAssignment(
      List<String> names,
      List<String> ranges,
      NavigableSet<Integer> categoricalFeatures,
      List<List<JsonNode>> lists,
      Map<String, FeatureType> typesByName) {
    this.names = names;
    this.categoricalFeatures = categoricalFeatures;
    this.lists = lists;
    this.typesByName = typesByName;
    maxCodes = ranges.stream().mapToInt(CategoryAssignment::parseMaxCode).toArray();
  }

  /**
   * Refuses the file if another assignment than that to {@code listOwners} changes the values of
   * one of {@code usedFeatures}.
   */
  void checkUnique(NavigableSet<Integer> listOwners, NavigableSet<Integer> usedFeatures) {
    if (!usedFeatures.stream().map(names::get).allMatch(typesByName::containsKey)) {
      // The compiler refuses the file, and names the absent features.
      return;
    }
    int[] owners = listOwners.stream().mapToInt(Integer::intValue).toArray();
    for (int list = 0; list < owners.length; list++) {
      if (maxCodes[owners[list]] >= lists.get(list).size()) {
        throw ServiceException.invalid(
            "feature %s has the code %d, but its list in pandas_categorical has %d values; %s"
                .formatted(
                    names.get(owners[list]),
                    maxCodes[owners[list]],
                    lists.get(list).size(),
                    LightgbmParser.CATEGORY_ADVICE));
      }
    }
    // Bit k of an element: the features from its index on can own exactly the lists from k on.
    BitSet[] suffixes = new BitSet[maxCodes.length + 1];
    Arrays.setAll(suffixes, _ -> new BitSet());
    suffixes[maxCodes.length].set(lists.size());
    for (int feature = maxCodes.length - 1; feature >= 0; feature--) {
      for (int list : suffixes[feature + 1].stream().toArray()) {
        if (canBePlainColumn(feature)) {
          suffixes[feature].set(list);
        }
        if (list > 0 && (owners[list - 1] == feature || canOwnList(feature, list - 1))) {
          suffixes[feature].set(list - 1);
        }
      }
    }
    BitSet prefixes = new BitSet();
    prefixes.set(0);
    for (int feature = 0; feature < maxCodes.length; feature++) {
      int ownList = Arrays.binarySearch(owners, feature);
      BitSet nextPrefixes = new BitSet();
      boolean ambiguous = false;
      for (int list : prefixes.stream().toArray()) {
        if (suffixes[feature + 1].get(list) && canBePlainColumn(feature)) {
          nextPrefixes.set(list);
          ambiguous |= !getMapping(feature, ownList).isEmpty();
        }
        if (suffixes[feature + 1].get(list + 1) && (list == ownList || canOwnList(feature, list))) {
          nextPrefixes.set(list + 1);
          ambiguous |= !getMapping(feature, list).equals(getMapping(feature, ownList));
        }
      }
      if (ambiguous && usedFeatures.contains(feature)) {
        throw ServiceException.invalid(
            "another assignment of the lists in pandas_categorical also fits feature %s; %s"
                .formatted(names.get(feature), LightgbmParser.CATEGORY_ADVICE));
      }
      prefixes = nextPrefixes;
    }
  }

  /** A feature that is nearly constant has the range {@code none}. */
  private static int parseMaxCode(String range) {
    if (range.startsWith("[")) {
      Matcher bounds = INTEGER_RANGE.matcher(range);
      return bounds.matches() ? Integer.parseInt(bounds.group(1)) : Integer.MAX_VALUE;
    }
    return range.equals("none")
        ? -1
        : Arrays.stream(range.split(":")).mapToInt(Integer::parseInt).max().orElse(-1);
  }

  private boolean canBePlainColumn(int feature) {
    return !categoricalFeatures.contains(feature)
        || typesByName.get(names.get(feature)) != FeatureType.STRING;
  }

  private boolean canOwnList(int feature, int list) {
    FeatureType type = typesByName.get(names.get(feature));
    return maxCodes[feature] < lists.get(list).size()
        && (type == null || lists.get(list).stream().allMatch(category -> hasType(category, type)));
  }

  private static boolean hasType(JsonNode category, FeatureType type) {
    return category.isTextual()
        ? type == FeatureType.STRING
        : type != FeatureType.STRING
            && (type != FeatureType.BOOL || category.asDouble() == 0 || category.asDouble() == 1);
  }

  /** Returns no categories if {@code list} is negative, or changes no decision on the feature. */
  private List<JsonNode> getMapping(int feature, int list) {
    List<JsonNode> categories = list < 0 ? List.of() : lists.get(list);
    // A list makes its unlisted values missing, which only a numerical split distinguishes.
    boolean ignoresUnlisted =
        categoricalFeatures.contains(feature)
            || (typesByName.get(names.get(feature)) == FeatureType.BOOL && categories.size() == 2);
    return ignoresUnlisted
            && IntStream.range(0, categories.size())
                .allMatch(
                    code ->
                        !categories.get(code).isTextual()
                            && categories.get(code).asDouble() == code)
        ? List.of()
        : categories;
  }
}
