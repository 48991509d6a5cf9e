package labeljoin.workload.api;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of feature values by name, which stores no entries. A null value is a missing
 * feature and has no entry. Iteration is in schema order; {@code get} takes linear time.
 */
public final class FeatureMap extends AbstractMap<String, Object> {
  /** The values, by index in the schema. */
  public interface Values {
    /** Returns null for a missing feature. */
    @Nullable Object getValue(int index);

    /**
     * Returns a float32 without boxing it. NaN means that the caller must use {@link #getValue}.
     */
    default float getFloat(int index) {
      return Float.NaN;
    }
  }

  private final List<Pipeline.Feature> features;
  private final Values values;

  public FeatureMap(List<Pipeline.Feature> features, Values values) {
    this.features = features;
    this.values = values;
  }

  public List<Pipeline.Feature> getFeatures() {
    return features;
  }

  public Values getValuesByIndex() {
    return values;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super Object> action) {
    for (int index = 0; index < features.size(); index++) {
      Object value = values.getValue(index);
      if (value != null) {
        action.accept(features.get(index).name(), value);
      }
    }
  }

  @Override
  public Set<Entry<String, Object>> entrySet() {
    List<Entry<String, Object>> entries = new ArrayList<>(features.size());
    forEach((name, value) -> entries.add(Map.entry(name, value)));
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, Object>> iterator() {
        return entries.iterator();
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }
}
