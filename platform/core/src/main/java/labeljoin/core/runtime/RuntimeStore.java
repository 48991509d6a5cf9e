package labeljoin.core.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Small immutable values that outlast the process, but no reboot, and are in no snapshot of a disk.
 * So a value is either the last one that was written, or absent. Calls wait for no device.
 * Thread-safe.
 */
public interface RuntimeStore {
  /** Returns a store that lasts as long as the returned object. */
  static RuntimeStore createInMemory() {
    Map<String, Object> valuesByName = new ConcurrentHashMap<>();
    return new RuntimeStore() {
      @Override
      public <T> @Nullable T readValue(String name, Class<T> type) {
        return type.cast(valuesByName.get(name));
      }

      @Override
      public void writeValue(String name, Object value) {
        valuesByName.put(name, value);
      }
    };
  }

  <T> @Nullable T readValue(String name, Class<T> type);

  /** Replaces the value. If that fails, the value becomes absent. */
  void writeValue(String name, Object value);
}
