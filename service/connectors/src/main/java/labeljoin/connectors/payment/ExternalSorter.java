package labeljoin.connectors.payment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.storage.KeyValueStore;

/**
 * Sorts entries in a temporary store, with bounded memory. The first byte of a key names its table.
 * Not thread-safe.
 */
public final class ExternalSorter {
  private static final int WRITE_ENTRY_COUNT = 4096;
  private static final int PAGE_ENTRY_COUNT = 1024;

  /** A key, and its value. */
  public record Entry(byte[] key, byte[] value) {}

  private final KeyValueStore store;
  private final List<KeyValueStore.Entry> unwrittenEntries = new ArrayList<>();

  public ExternalSorter(KeyValueStore store) {
    this.store = store;
  }

  public static ByteWriter createKey(int table) {
    ByteWriter key = new ByteWriter(64);
    key.writeByte(table);
    return key;
  }

  /** Appends bytes whose unsigned order is that of {@code value}, and returns {@code key}. */
  public static ByteWriter appendLong(ByteWriter key, long value) {
    key.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(value ^ Long.MIN_VALUE).array());
    return key;
  }

  /** Returns the value that {@link #appendLong} wrote at {@code offset}. */
  public static long readLong(byte[] key, int offset) {
    return ByteBuffer.wrap(key).getLong(offset) ^ Long.MIN_VALUE;
  }

  public void putEntry(ByteWriter key, byte[] value) {
    unwrittenEntries.add(new KeyValueStore.Entry(key.toByteArray(), value));
    if (unwrittenEntries.size() == WRITE_ENTRY_COUNT) {
      writeEntries();
    }
  }

  /** Makes the earlier entries visible in the store. */
  public void writeEntries() {
    store.write(List.copyOf(unwrittenEntries));
    unwrittenEntries.clear();
  }

  /** Returns the entries of a table in key order. They are read one page at a time. */
  public Stream<Entry> readTable(int table) {
    writeEntries();
    return Stream.iterate(
            store.listEntries(new byte[] {(byte) table}, PAGE_ENTRY_COUNT),
            page -> !page.isEmpty() && page.getFirst().key()[0] == table,
            page -> {
              byte[] lastKey = page.getLast().key();
              return store.listEntries(
                  Arrays.copyOf(lastKey, lastKey.length + 1), PAGE_ENTRY_COUNT);
            })
        .flatMap(List::stream)
        .filter(entry -> entry.key()[0] == table)
        .map(entry -> new Entry(entry.key(), Objects.requireNonNull(entry.value())));
  }
}
