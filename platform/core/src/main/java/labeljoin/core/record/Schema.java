package labeljoin.core.record;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * The caller's features and the aggregates. The list only grows and a type never changes, so a
 * feature's index is permanent and the newest schema decodes every record.
 *
 * @param policies are part of the schema because they change in the same way as retirements: at an
 *     event time of which every scorer has learned beforehand
 * @param configChanges only grow, as the features do; version n of the configuration has the first
 *     n
 */
public record Schema(
    List<Feature> features, PolicySchedule policies, List<ConfigChange> configChanges) {
  /** Applies to the caller's features. */
  public static final int MAX_FEATURE_COUNT = 2000;

  public static final int MAX_STRING_BYTES = 1024;

  private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,128}");

  public Schema {
    policies = policies == null ? PolicySchedule.EMPTY : policies;
    configChanges = configChanges == null ? List.of() : configChanges;
  }

  public Schema(List<Feature> features) {
    this(features, PolicySchedule.EMPTY, List.of());
  }

  /**
   * A feature. A retired one is missing in new records. A log-only one is never trained on.
   *
   * @param changeTimes the event times from which it was retired or restored, in ascending order.
   *     {@code retired} holds from the last. Releases up to 0.3.0 stored none
   * @param aggregate null for a feature that the caller sends
   * @param retiring whether it is no longer trained on, and is retired once no serving model reads
   *     it
   */
  public record Feature(
      String name,
      FeatureType type,
      boolean retired,
      boolean logOnly,
      List<Long> changeTimes,
      @Nullable Aggregate aggregate,
      boolean retiring) {
    public Feature {
      changeTimes = changeTimes == null ? List.of() : changeTimes;
    }

    public Feature(
        String name, FeatureType type, boolean retired, boolean logOnly, List<Long> changeTimes) {
      this(name, type, retired, logOnly, changeTimes, null, false);
    }

    public Feature(String name, FeatureType type, boolean retired, boolean logOnly) {
      this(name, type, retired, logOnly, List.of());
    }

    public Feature(String name, FeatureType type, boolean retired) {
      this(name, type, retired, false);
    }

    public static Feature createAggregate(String name, FeatureType type, Aggregate aggregate) {
      return new Feature(name, type, false, false, List.of(), aggregate, false);
    }

    public boolean isAggregate() {
      return aggregate != null;
    }

    public Feature withRetirement(boolean isRetired, List<Long> times) {
      return new Feature(name, type, isRetired, logOnly, times, aggregate, retiring && !isRetired);
    }

    public Feature withRetiring(boolean isRetiring) {
      return new Feature(name, type, retired, logOnly, changeTimes, aggregate, isRetiring);
    }

    public boolean isRetiredAt(long eventTime) {
      return retired == (countChangesAfter(eventTime) % 2 == 0);
    }

    public int countChangesAfter(long eventTime) {
      int count = 0;
      while (count < changeTimes.size()
          && changeTimes.get(changeTimes.size() - 1 - count) > eventTime) {
        count++;
      }
      return count;
    }
  }

  /** Returns whether a feature or a label source may have {@code name}. */
  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Returns whether it has a feature or a configuration version that {@code other} lacks. */
  public boolean extendsSchema(Schema other) {
    return features.size() > other.features.size()
        || configChanges.size() > other.configChanges.size();
  }

  /** Throws {@code UNAVAILABLE} if this schema is older than {@code version}. */
  public void checkConfigVersion(int version) {
    if (version > configChanges.size()) {
      throw ServiceException.unavailable(
          "configuration version %d is after version %d, which this node knows"
              .formatted(version, configChanges.size()));
    }
  }

  /** Returns the number of retirements, restorations and policy changes, which never falls. */
  public int countTimedChanges() {
    return features.stream().mapToInt(feature -> feature.changeTimes().size()).sum()
        + policies.changeCount();
  }

  /** Returns the features that the caller sends, retired ones included. */
  public List<Feature> listCallerFeatures() {
    return features.stream().filter(feature -> !feature.isAggregate()).toList();
  }

  public List<Feature> listAggregates() {
    return features.stream().filter(Feature::isAggregate).toList();
  }

  public int[] listCallerIndexes() {
    return IntStream.range(0, features.size())
        .filter(index -> !features.get(index).isAggregate())
        .toArray();
  }

  public int[] listAggregateIndexes() {
    return IntStream.range(0, features.size())
        .filter(index -> features.get(index).isAggregate())
        .toArray();
  }

  /** Returns the name of an aggregate's key or input, or null for {@link Aggregate#NO_INPUT}. */
  public @Nullable String findOperandName(int index) {
    return switch (index) {
      case Aggregate.NO_INPUT -> null;
      case Aggregate.MERCHANT_ID -> "merchant_id";
      default -> features.get(index).name();
    };
  }

  public FeatureType[] getTypes() {
    return features.stream().map(Feature::type).toArray(FeatureType[]::new);
  }
}
