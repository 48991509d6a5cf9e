package labeljoin.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.api.v1.FeatureKind;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's features. Within one client the index of a feature never changes, and is never
 * given to another. So a feature that a restore has lost keeps its index, cannot be set, and is
 * listed as retired if others follow it. Immutable.
 */
public final class FeatureSchema {
  /**
   * Each schema of one generation has all features of the previous. A restore may begin another.
   */
  final int generation;

  /** As the cluster lists them. */
  private final List<FeatureInfo> clusterFeatures;

  /** By index, every feature that the client has seen. */
  private final List<FeatureInfo> seenFeatures;

  private final List<FeatureInfo> features;

  /** By index, or null for a lost feature. */
  private final @Nullable FeatureKind[] kinds;

  private final Map<String, Integer> indexByName = new HashMap<>();

  FeatureSchema(List<FeatureInfo> clusterFeatures) {
    this(clusterFeatures, List.of(), 0);
  }

  private FeatureSchema(
      List<FeatureInfo> clusterFeatures, List<FeatureInfo> previous, int generation) {
    this.generation = generation;
    this.clusterFeatures = List.copyOf(clusterFeatures);
    seenFeatures = new ArrayList<>();
    Map<FeatureInfo, Integer> previousIndexes = new HashMap<>();
    for (FeatureInfo feature : previous) {
      previousIndexes.put(toRetired(feature), seenFeatures.size());
      seenFeatures.add(toRetired(feature));
    }
    kinds = new FeatureKind[previous.size() + clusterFeatures.size()];
    int listedCount = 0;
    for (FeatureInfo feature : clusterFeatures) {
      int index = previousIndexes.getOrDefault(toRetired(feature), seenFeatures.size());
      if (index == seenFeatures.size()) {
        seenFeatures.add(feature);
      } else {
        seenFeatures.set(index, feature);
      }
      kinds[index] = feature.getKind();
      indexByName.put(feature.getName(), index);
      listedCount = Math.max(listedCount, index + 1);
    }
    features = List.copyOf(seenFeatures.subList(0, listedCount));
  }

  /** Returns a value that is equal for features of one name and kind. */
  private static FeatureInfo toRetired(FeatureInfo feature) {
    return FeatureInfo.newBuilder()
        .setName(feature.getName())
        .setKind(feature.getKind())
        .setRetired(true)
        .build();
  }

  /** Returns the schema that follows this one when the cluster lists {@code newFeatures}. */
  FeatureSchema createSuccessor(List<FeatureInfo> newFeatures) {
    return new FeatureSchema(
        newFeatures, seenFeatures, generation + (isExtendedBy(newFeatures) ? 0 : 1));
  }

  boolean isExtendedBy(List<FeatureInfo> others) {
    return countCommonFeatures(others) == clusterFeatures.size();
  }

  /** Returns the features by index. */
  public List<FeatureInfo> getFeatures() {
    return features;
  }

  /**
   * Returns the index of a feature, or throws {@link IllegalArgumentException} for an unknown one.
   */
  public int getIndex(String name) {
    Integer index = indexByName.get(name);
    if (index == null) {
      throw new IllegalArgumentException("the cluster has no feature named " + name);
    }
    return index;
  }

  /**
   * Returns how many features, from the first on, have the same name and kind in {@code others}.
   */
  int countCommonFeatures(List<FeatureInfo> others) {
    int count = 0;
    while (count < Math.min(clusterFeatures.size(), others.size())
        && clusterFeatures.get(count).getKind() == others.get(count).getKind()
        && clusterFeatures.get(count).getName().equals(others.get(count).getName())) {
      count++;
    }
    return count;
  }

  void checkKind(int index, FeatureKind kind) {
    if (kinds[index] != kind) {
      throw new IllegalArgumentException(
          "feature "
              + seenFeatures.get(index).getName()
              + (kinds[index] == null
                  ? " is no longer in the cluster"
                  : " is " + kinds[index] + ", not " + kind));
    }
  }
}
