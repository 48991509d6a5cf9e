package labeljoin.core.storage;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map on the local disk, for state that can be computed again. A crash loses the last
 * writes, but never part of one, or one before a write that it keeps. Calls block, and throw {@link
 * java.io.UncheckedIOException} on a failure. A store with damage is empty when it is next opened.
 * Keys begin with a byte below 255.
 */
public interface KeyValueStore extends AutoCloseable {
  /**
   * The resources of a store.
   *
   * @param memoryBytes for its buffers and caches, outside the heap
   * @param maxFileAge files are rewritten at this age, so that deleted values leave the disk. Each
   *     {@link KeyValueStore#startSync} reads it again
   */
  record Settings(long memoryBytes, Supplier<Duration> maxFileAge) {
    public static final Duration MAX_FILE_AGE = Duration.ofDays(1);

    public Settings(long memoryBytes) {
      this(memoryBytes, () -> MAX_FILE_AGE);
    }
  }

  /** A null {@code value} deletes the key. */
  record Entry(byte[] key, byte @Nullable [] value) {}

  byte @Nullable [] get(byte[] key);

  /** Returns up to {@code maxCount} entries from {@code fromKey} on, in unsigned order. */
  List<Entry> listEntries(byte[] fromKey, int maxCount);

  void write(List<Entry> entries);

  void clear();

  /** Starts to make the earlier writes durable. */
  void startSync();

  /** May be called twice. */
  @Override
  void close();
}
