package labeljoin.learning.trainer.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.format.Envelope;

/** One value of the coordinator in the metadata store. Use it on the term's loop. */
final class StoredValue<T> {
  static final Envelope ENVELOPE = new Envelope("LJTC", 1);
  static final String KEY_PREFIX = "training.";

  private final ControllerTerm term;
  private final String key;
  private T latest;
  private T committed;
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);

  StoredValue(
      ControllerTerm term, Map<String, byte[]> stored, String name, Class<T> type, T initial) {
    this.term = term;
    key = KEY_PREFIX + name;
    byte[] bytes = stored.get(key);
    latest = bytes == null ? initial : ENVELOPE.decode(bytes, type);
    committed = latest;
  }

  /**
   * Returns the last value set, on which further changes build. It must not be shown to other
   * nodes.
   */
  T getLatest() {
    return latest;
  }

  T getCommitted() {
    return committed;
  }

  /** Completes once {@code value} is committed. */
  CompletableFuture<?> set(T value) {
    if (!latest.equals(value)) {
      latest = value;
      lastWrite =
          term.write(Map.of(key, ENVELOPE.encode(value)), Set.of())
              .thenRun(() -> committed = value);
    }
    return lastWrite;
  }
}
