package labeljoin.core.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map on the local disk, for state that can be computed again. A crash loses the last
 * writes, but never part of one, or one before a write that it keeps. Calls block, and throw {@link
 * java.io.UncheckedIOException} on a failure. A store with damage is empty when it is next opened.
 * Keys begin with a byte below 255.
 */
public interface KeyValueStore extends AutoCloseable {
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
